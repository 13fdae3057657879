// The box that runs SQL.

import { run } from "./cluster.js";
import { $, html, several, table } from "./draw.js";

const MOST_ROWS = 500;

/** Cancels the statements that are running, if any are. */
let running = null;

export function startQueryBox() {
  $("run").onclick = () => (running ? running.abort() : submit());
  $("sql").onkeydown = ({ key, ctrlKey, metaKey }) => void (key === "Enter" && (ctrlKey || metaKey) && !running && submit());
}

async function submit() {
  running = new AbortController();
  $("run").textContent = "Cancel";
  const [sql, began] = [$("sql").value, performance.now()];
  const say = (tone, words) => html("p", { class: tone }, words);
  try {
    const { results, notices, error } = await run(sql, { limit: MOST_ROWS, signal: running.signal });
    $("results").replaceChildren(
      ...results.flatMap((result) => (result.columns.length ? grid(result) : say("good", result.tag))),
      ...notices.map((notice) => say("warn", notice)),
      ...(error ? [say("bad", `${error.message} (${error.sqlstate})`)] : []),
    );
    if (!error) $("results").lastChild?.append(` · ${Math.round(performance.now() - began)} ms`);
    if (error?.position) {
      const at = [...sql].slice(0, error.position - 1).join("").length;
      $("sql").focus();
      $("sql").setSelectionRange(at, at + sql.slice(at).search(/\s|$/));
    }
  } catch (error) {
    const cause = running.signal.aborted ? "Cancelled" : error.message.trim();
    $("results").replaceChildren(say("bad", `${cause}. A write that had begun may still take effect.`));
  }
  running = null;
  $("run").textContent = "Run";
}

function grid({ columns, rows, truncated }) {
  const cell = (value) => (value === null ? html("td", { class: "muted" }, "NULL") : html("td", { title: value }, value));
  const head = columns.map((name) => html("th", {}, name));
  return [
    html("div", { class: "scroll" }, table(head, rows.map((row) => html("tr", {}, row.map(cell))))),
    html("p", { class: "muted" }, `${truncated ? "The first " : ""}${several(rows.length, "row")}`),
  ];
}
