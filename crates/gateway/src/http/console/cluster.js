// All that the console knows, it asks in SQL of the system views, as anyone could.

const MOST_BACKFILLS = 6;
const PATIENCE_MS = 10_000;

/** The cluster wants a password, or another one. */
export class Unauthenticated extends Error {}

/** The credentials last as long as the tab, and no other site's request carries them. */
export const account = {
  user: () => sessionStorage.user,
  signIn(user, password) {
    const utf8 = new TextEncoder().encode(`${user}:${password}`);
    Object.assign(sessionStorage, { user, authorization: `Basic ${btoa(String.fromCharCode(...utf8))}` });
  },
  signOut: () => sessionStorage.clear(),
};

export async function run(sql, { limit, signal = AbortSignal.timeout(PATIENCE_MS) } = {}) {
  const { authorization } = sessionStorage;
  const headers = { "content-type": "application/json", ...(authorization && { authorization }) };
  const response = await fetch("api/sql", { method: "POST", headers, body: JSON.stringify({ sql, limit }), signal });
  if (response.ok) return response.json();
  throw new (response.status === 401 ? Unauthenticated : Error)(await response.text());
}

/** The rows of each query, as objects. */
async function select(...queries) {
  const { results, error } = await run(queries.join("; "));
  if (error) throw new Error(error.message);
  const named = (columns, row) => Object.fromEntries(columns.map((name, index) => [name, row[index]]));
  return results.map(({ columns, rows }) => rows.map((row) => named(columns, row)));
}

export async function overview() {
  const [[{ now }], commits, nodes, views, indexes, edges, sources, connectors, unreadable, trailed, phases] = await select(
    "SELECT extract(epoch FROM clock_timestamp()) AS now FROM seamline.nodes LIMIT 1",
    `SELECT epoch, extract(epoch FROM barrier_at) AS barrier, extract(epoch FROM committed_at) AS committed, row_count,
     held_back_seconds FROM seamline.commits ORDER BY epoch`,
    "SELECT * FROM seamline.nodes ORDER BY role, length(name), name",
    "SELECT * FROM seamline.views",
    "SELECT * FROM seamline.indexes",
    "SELECT * FROM seamline.dependencies",
    "SELECT table_name, state, error, rejected, rejected_example FROM seamline.sources WHERE error IS NOT NULL OR rejected > 0",
    `SELECT table_name AS name, 'from ' || connector AS kind, state, error, lag_seconds, lag_messages FROM seamline.sources UNION ALL
     SELECT name, 'to ' || connector, state, error, lag_seconds, NULL FROM seamline.sinks ORDER BY error, kind, name`,
    "SELECT name, error FROM seamline.unreadable",
    "SELECT extract(epoch FROM whole_at) AS since, extract(epoch FROM trailed_until) AS until FROM seamline.trailing_history ORDER BY 2",
    "SELECT * FROM seamline.phases",
  );
  // Each comes after those that it reads.
  const relations = new Map();
  for (const { name, kind, upstream } of edges) {
    if (!relations.has(name)) relations.set(name, { name, kind, upstream: [] });
    if (upstream !== null) relations.get(name).upstream.push(upstream);
  }
  for (const { name, state } of views) Object.assign(relations.get(name) ?? {}, { state });
  for (const { table_name, state } of sources) {
    Object.assign(relations.get(table_name) ?? {}, { state: state === "running" ? "rejecting" : state });
  }
  // Any other state, such as `failed` or `copying`, already says that a relation can't be read, and why.
  const errors = new Map(unreadable.map(({ name, error }) => [name, error]));
  for (const it of [...relations.values(), ...views, ...connectors].filter(({ name }) => errors.has(name))) {
    it.error ??= errors.get(it.name);
    if ([undefined, "ready", "running", "rejecting"].includes(it.state)) it.state = "unreadable";
  }

  const backfills = views.filter((view) => view.state === "backfilling").slice(0, MOST_BACKFILLS);
  const names = backfills.map((view) => `'${view.name.replaceAll("'", "''")}'`);
  const partitions = `SELECT view_name, upstream, rows_scanned, done FROM seamline.backfill_partitions
    WHERE view_name IN (${names}) ORDER BY upstream, partition_id`;
  // Every worker has to answer this one, and the rest is worth showing without it.
  const [scans] = backfills.length ? await select(partitions).catch(() => [[]]) : [[]];
  const costs = [...views, ...indexes.filter((index) => !relations.get(index.name)?.state)];
  return { now: +now, commits, nodes, views, costs, relations, sources, connectors, backfills, scans, trailed, phases };
}

/** A relation's definition, owner, comment and plan. Where one can't be had, the reason stands in its place. */
export async function details({ name, kind, state }) {
  if (kind === "index" && / by \(.*\)$/.test(name)) return { definition: "-- An index that Seamline keeps for the views that read it." };
  // The first dot ends the name of a schema.
  const [, schema = "public", own] = name.match(/^(?:([^.]*)\.)?(.*)$/s);
  const quoted = [schema, own].map((part) => `"${part.replaceAll('"', '""')}"`).join(".");
  const text = (sql) => select(sql).then(([rows]) => rows.map((row) => Object.values(row).at(-1)).join("\n"), (error) => error.message);
  const about = `SELECT pg_get_userbyid(relowner) AS owner, obj_description(oid) AS comment FROM pg_class
    WHERE oid = to_regclass('${quoted.replaceAll("'", "''")}')`;
  const [definition, plan, [[row]]] = await Promise.all([
    text(`SHOW CREATE ${kind} ${quoted}`),
    kind === "materialized view" ? text(`EXPLAIN ${state === "ready" ? "ANALYZE" : ""} MATERIALIZED VIEW ${quoted}`) : null,
    select(about).catch((error) => [[{ owner: error.message }]]),
  ]);
  return { definition, plan, ...row };
}
