// One relation's page: its SQL, owner, plan, cost and staleness.

import { details } from "./cluster.js";
import { $, TONES, bytes, duration, html, show } from "./draw.js";

/** The relation that is shown, and what has been learnt of it. That is asked again only if its state changes. */
let shown = {};

/** Draws the page of the relation with this `name`, or hides it if there is none. A click on a neighbour calls `choose`. */
export function drawPage(state, name, choose) {
  const relation = state.relations.get(name);
  $("page").hidden = !relation;
  if (!relation) return void (shown = {});
  if (shown.name !== name || shown.state !== relation.state) {
    if (shown.name !== name) $("page").scrollIntoView({ block: "nearest" });
    const asking = (shown = { name, state: relation.state });
    details(relation).then((found) => shown === asking && Object.assign(shown, found).redraw());
  }
  shown.redraw = () => drawPage(state, name, choose);

  const cost = state.costs.find((it) => it.name === name) ?? {};
  const fact = (title, value, format = String) =>
    value == null ? [] : html("div", {}, html("dt", {}, title), html("dd", {}, format(value)));
  const link = (other) => html("button", { class: "quiet", onclick: () => choose([other]) }, other);
  show($("page-title"), name, html("small", {}, relation.kind),
    relation.state ? html("span", { class: `pill ${TONES[relation.state]}` }, relation.state) : []);
  show($("facts"),
    fact("Owner", shown.owner),
    fact("Staleness", cost.staleness_seconds, (seconds) => duration(+seconds)),
    fact("Throttled by", cost.throttled_by),
    fact("CPU", cost.cpu_cores, (cores) => `${(100 * cores).toFixed(1)}% of a core`),
    fact("CPU in all", cost.cpu_seconds, (seconds) => duration(+seconds)),
    fact("Stored", cost.stored_bytes, (size) => bytes(+size)),
    fact("Reads", relation.upstream.length ? relation.upstream : null, (names) => names.map(link)),
    fact("Comment", shown.comment),
    fact("Error", cost.error ?? relation.error));
  show($("definition"), shown.definition ?? "…");
  show($("plan"), shown.plan ?? "");
  $("plan").hidden = !shown.plan;
}
