// What reads what, from left to right. However many views there are, a column has few boxes: views that read the same
// things share one, and the smallest such groups share the last.

import { $, TONES, several, show, svg } from "./draw.js";

const MOST_BOXES = 11;
const BOX = { width: 168, height: 26, step: 35, letters: 22 };
const GAP = { least: 44, most: 150 };

/** Draws the relations with these `names`. A click calls `choose` with the names in a box. */
export function drawGraph(relations, names, chosen, choose) {
  const [boxOf, columns] = [new Map(), []];
  for (const members of byDepth(relations, names)) {
    const sources = (relation) => relation.upstream.map((name) => boxOf.get(name)).filter(Boolean);
    const boxes = pack(members, sources).map((members) => ({ members, from: new Set(members.flatMap(sources)) }));
    // Beside the middle of what it reads, a box has the fewest edges crossing its own.
    const middle = ({ from }) => [...from].reduce((sum, box) => sum + box.row, 0) / (from.size || 1);
    boxes.sort((a, b) => middle(a) - middle(b));
    boxes.forEach((box, index) => {
      Object.assign(box, { column: columns.length, row: (index + 0.5) / boxes.length });
      box.members.forEach(({ name }) => boxOf.set(name, box));
    });
    columns.push(boxes);
  }

  const element = $("graph");
  const room = (element.parentElement.clientWidth - 4 - columns.length * BOX.width) / Math.max(1, columns.length - 1);
  const stride = BOX.width + Math.max(GAP.least, Math.min(GAP.most, room));
  const height = BOX.step * Math.max(3, ...columns.map((boxes) => boxes.length));
  const at = (box) => [2 + box.column * stride, box.row * height];
  const edge = (from, to) => {
    const [[left, y1], [x2, y2]] = [at(from), at(to)];
    const [x1, bend] = [left + BOX.width, (stride - BOX.width) / 2];
    const isFilling = to.members.some((member) => member.state === "backfilling");
    return svg("path", { class: isFilling ? "busy" : "", d: `M${x1} ${y1}C${x1 + bend} ${y1} ${x2 - bend} ${y2} ${x2} ${y2}` });
  };
  const boxes = columns.flat();
  element.setAttribute("width", Math.max(1, columns.length - 1) * stride + BOX.width + 4);
  element.setAttribute("height", height);
  show(
    element,
    boxes.flatMap((box) => [...box.from].map((from) => edge(from, box))),
    boxes.map((box) => draw(box.members, at(box), chosen, choose)),
    boxes.length ? [] : svg("text", { x: "50%", y: "50%", "text-anchor": "middle" }, "There are none."),
  );
}

function byDepth(relations, names) {
  const [depths, columns] = [new Map(), []];
  for (const relation of [...relations.values()].filter(({ name }) => names.has(name))) {
    // An index stands beside what it is on, so that views aren't pushed apart by whether they use one.
    const deepest = Math.max(-1, ...relation.upstream.map((name) => depths.get(name) ?? -1));
    const depth = Math.max(0, deepest + (relation.kind === "index" ? 0 : 1));
    depths.set(relation.name, depth);
    (columns[depth] ??= []).push(relation);
  }
  return columns;
}

/** The members of each box. Those that aren't ready, and then the largest groups, come first. */
function pack(members, sources) {
  if (members.length <= MOST_BOXES) return members.map((member) => [member]);
  const isBusy = ({ state }) => state !== undefined && state !== "ready";
  const reads = (member) => [...new Set(sources(member).map((box) => `${box.column} ${box.row}`))].sort().join();
  const groups = [...Map.groupBy(members, (member) => (!isBusy(member) && reads(member)) || member).values()];
  groups.sort((a, b) => isBusy(b[0]) - isBusy(a[0]) || b.length - a.length);
  return groups.length <= MOST_BOXES ? groups : [...groups.slice(0, MOST_BOXES - 1), groups.slice(MOST_BOXES - 1).flat()];
}

function draw(members, [x, y], chosen, choose) {
  const [{ name, kind, state, upstream }] = members;
  const names = members.map((member) => member.name);
  const isTable = kind === "table";
  const label = members.length > 1 ? several(members.length, isTable ? "table" : "view") : name;
  const hasBroken = members.some((member) => TONES[member.state] === "bad");
  const look = members.length > 1 ? `group ${hasBroken ? "bad" : "muted"}` : `${TONES[state] ?? "muted"} ${kind === "index" ? "index" : ""} ${name === chosen ? "chosen" : ""}`;
  const onclick = () => choose(names);
  const onkeydown = ({ key }) => void (key === "Enter" && onclick());
  return svg("g", { class: look, transform: `translate(${x} ${y})`, tabindex: 0, role: "button", onclick, onkeydown },
    svg("title", {}, members.length > 1 ? names.join(", ") : `${name}: ${kind === "index" ? `index on ${upstream}` : kind}${state ? `, ${state}` : ""}`),
    svg("rect", { y: -BOX.height / 2, width: BOX.width, height: BOX.height, rx: isTable ? 3 : BOX.height / 2 }),
    svg("text", { x: 12, y: 4 }, label.length > BOX.letters ? `${label.slice(0, BOX.letters - 1)}…` : label));
}
