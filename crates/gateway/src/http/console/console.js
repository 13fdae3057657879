// The page: it asks for the cluster's state each second while it is visible, and draws all from that and from `focus`.

import { drawBackfills } from "./backfills.js";
import { PROMISED_S, drawCharts, stalestView } from "./charts.js";
import { Unauthenticated, account, overview } from "./cluster.js";
import { $, TONES, bar, bytes, count, duration, html, several, show, table } from "./draw.js";
import { drawGraph } from "./graph.js";
import { drawPage } from "./page.js";
import { startQueryBox } from "./query.js";

const REFRESH_MS = 1000;
const MOST_COSTS = 100;

const main = document.querySelector("main");
/** The names that were clicked on, if any; and the column by which costs are sorted. */
const focus = { names: null, order: "cpu_cores" };
let state = null;
/** An element that is replaced between a press and its release would lose the click. */
let isPressed = false;

async function refresh() {
  try {
    if (!document.hidden && $("sign-in").hidden) {
      state = await overview();
      if (!isPressed) draw();
    }
  } catch (error) {
    if (error instanceof Unauthenticated) {
      askForPassword(account.user() ? error.message : "");
    } else {
      main.classList.add("stale");
      announce("bad", error instanceof TypeError ? "This node doesn't answer" : error.message);
    }
  }
  setTimeout(refresh, REFRESH_MS);
}

function askForPassword(refusal) {
  account.signOut();
  [main.hidden, $("sign-in").hidden, $("refusal").textContent] = [true, false, refusal];
  announce("muted", "Signed out");
  $("sign-in").elements.user.focus();
}

function announce(tone, words) {
  Object.assign($("health"), { className: `pill dot ${tone}`, textContent: words });
}

function draw() {
  const { commits, nodes, views, relations, sources, connectors } = state;
  [main.hidden, main.className] = [false, ""];
  const [{ age, heldBack }, stalest] = [drawCharts(state), stalestView(views)];
  const broken = [...relations.values()].filter(({ state }) => state === "unreadable" || state === "failed");
  const troubles = [
    ...(age > PROMISED_S ? [`No commit for ${duration(age)}`] : []),
    ...(+stalest?.staleness_seconds + heldBack > PROMISED_S ? [`${stalest.name} trails by ${duration(+stalest.staleness_seconds)}`] : []),
    ...(age + heldBack > PROMISED_S ? [`Writers have been held back for ${duration(heldBack)}`] : []),
    ...nodes.filter((node) => node.error).map((node) => `${node.name}: ${node.error}`),
    ...connectors.filter((it) => it.error).map((it) => `${it.name}: ${it.error}`),
    ...broken.map((it) => `${it.name} can't be read${it.error ? `: ${it.error}` : ""}`),
    ...connectors
      .filter((it) => it.kind.startsWith("from") && it.state === "running" && +it.lag_seconds > PROMISED_S)
      .map((it) => `${it.name} is ${duration(+it.lag_seconds)} behind its source`),
    ...sources.filter((it) => +it.rejected).map((it) => `${it.table_name}: ${it.rejected} rejected, such as: ${it.rejected_example}`),
  ];
  announce(broken.length ? "bad" : troubles.length ? "warn" : "good", troubles[0] ?? "Healthy");
  const tables = [...relations.values()].filter(({ kind }) => kind === "table").length;
  const epoch = commits.length ? ` · epoch ${(+commits.at(-1).epoch).toLocaleString("en")}` : "";
  $("summary").textContent = `${several(tables, "table")} · ${several(views.length, "view")}${epoch}`;
  Object.assign($("sign-out"), { hidden: !account.user(), textContent: `Sign out ${account.user()}` });
  drawNodes(nodes);
  drawConnectors(connectors);
  drawBackfills(state);
  drawPhases(state.phases);
  drawRelations();
}

function drawNodes(nodes) {
  const row = (node) => {
    const tone = node.error || node.state === "unreachable" ? "bad" : node.state === "active" ? "good" : "muted";
    const name = node.http_address ? html("a", { href: `//${node.http_address}/` }, node.name) : node.name;
    return html("tr", { title: node.error ?? node.peer_address },
      html("td", {}, name),
      html("td", { class: "muted" }, node.is_leader === "t" ? "leader" : node.role),
      html("td", { class: `dot ${tone}` }, node.state),
      html("td", { class: "number" }, node.role === "worker" ? node.partitions : ""));
  };
  const head = ["Name", "Role", "State"].map((title) => html("th", {}, title));
  show($("nodes"), table([...head, html("th", { class: "number" }, "Partitions")], nodes.map(row)));
}

function drawPhases(phases) {
  const longest = Math.max(1e-6, ...phases.map((it) => +it.max_seconds));
  const row = ({ phase, median_seconds, p90_seconds, max_seconds, slowest_worker }) =>
    html("tr", {},
      html("td", {}, phase),
      html("td", {}, bar(max_seconds / longest, "busy")),
      [median_seconds, p90_seconds, max_seconds].map((it) => html("td", { class: "number" }, `${Math.round(1000 * it)} ms`)),
      html("td", { class: "muted" }, slowest_worker));
  const numbers = ["Median", "90%", "Longest"].map((title) => html("th", { class: "number" }, title));
  show($("phases"), table([html("th", { colspan: 2 }, "Phase"), ...numbers, html("th", {}, "Slowest worker")], phases.map(row)));
}

function drawConnectors(connectors) {
  const row = ({ name, kind, state, error, lag_seconds, lag_messages }) =>
    html("tr", { title: error ?? "" },
      html("td", {}, name),
      html("td", { class: "muted" }, kind),
      html("td", { class: `dot ${TONES[state]}` }, state),
      html("td", { class: "number" }, lag_seconds === null ? "" : duration(+lag_seconds)),
      html("td", { class: "number" }, lag_messages === null ? "" : count(+lag_messages)));
  const head = ["Name", "Connector", "State"].map((title) => html("th", {}, title));
  const numbers = ["Lag", "Messages behind"].map((title) => html("th", { class: "number" }, title));
  $("connectors").parentElement.hidden = !connectors.length;
  show($("connectors"), table([...head, ...numbers], connectors.map(row)));
}

function drawRelations() {
  const all = [...state.relations.values()];
  const text = $("filter").value.toLowerCase();
  const wanted = new Set(focus.names ?? state.relations.keys());
  const matches = new Set(all.map(({ name }) => name).filter((name) => wanted.has(name) && name.toLowerCase().includes(text)));
  const chosen = focus.names?.length === 1 ? focus.names[0] : null;
  // With the matches goes all that they read; with a chosen one, also all that reads it.
  const shown = new Set(matches);
  if (chosen !== null) {
    all.forEach(({ name, upstream }) => upstream.some((it) => matches.has(it)) && matches.add(name));
  }
  all.toReversed().forEach(({ name, upstream }) => shown.has(name) && upstream.forEach((it) => shown.add(it)));
  drawGraph(state.relations, shown.union(matches), chosen, choose);
  drawCosts(state.costs.filter((view) => matches.has(view.name)), chosen);
  drawPage(state, chosen, choose);
  $("show-all").hidden = !focus.names;
}

function drawCosts(views, chosen) {
  const top = views.toSorted((a, b) => b[focus.order] - a[focus.order]).slice(0, MOST_COSTS);
  const most = Math.max(1e-6, ...top.map((view) => +view[focus.order]));
  const figure = (value, format) => html("td", { class: "number" }, value === null ? "–" : format(+value));
  const row = (view) =>
    html("tr", { class: view.name === chosen ? "chosen" : "" },
      html("td", {}, html("button", { class: "quiet", title: view.name, onclick: () => choose([view.name]) }, view.name)),
      html("td", {}, bar(view[focus.order] / most, TONES[view.state] ?? "muted")),
      figure(view.cpu_cores, (cores) => `${(100 * cores).toFixed(1)}%`),
      figure(view.stored_bytes, bytes));
  const sorter = (title, order, hint) => {
    const onclick = () => ((focus.order = order), drawRelations());
    const words = focus.order === order ? `${title} ↓` : title;
    return html("th", { class: "number", title: hint }, html("button", { class: "quiet", onclick }, words));
  };
  const head = [
    html("th", { colspan: 2 }, "View"),
    sorter("CPU", "cpu_cores", "Of one core, over the last seconds"),
    sorter("Stored", "stored_bytes", "Its rows, and the state that maintains them"),
  ];
  show($("costs"), table(head, top.map(row)));
  $("shown").textContent = views.length > top.length ? `the top ${top.length} of ${views.length}` : "";
}

/** One relation's page has an address of its own, which can be passed on. */
function choose(names) {
  [focus.names, $("filter").value] = [names, ""];
  history.pushState(null, "", names?.length === 1 ? `#${new URLSearchParams({ view: names[0] })}` : location.pathname);
  drawRelations();
}

function followAddress() {
  const name = new URLSearchParams(location.hash.slice(1)).get("view");
  focus.names = name === null ? null : [name];
  if (state) drawRelations();
}

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const { user, password } = event.target.elements;
  account.signIn(user.value, password.value);
  [password.value, event.target.hidden] = ["", true];
  announce("muted", "Connecting");
};
$("sign-out").onclick = () => (account.signOut(), location.reload());
$("show-all").onclick = () => choose(null);
$("span").onchange = () => state && drawCharts(state);
$("filter").oninput = drawRelations;
for (const [event, value] of [["pointerdown", true], ["pointerup", false], ["pointercancel", false], ["contextmenu", false]]) {
  addEventListener(event, () => (isPressed = value));
}
addEventListener("popstate", followAddress);
followAddress();
startQueryBox();
refresh();
