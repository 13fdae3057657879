// The views that aren't ready: how far each partition has been scanned, and what is in the way.

import { $, TONES, bar, count, duration, html, several } from "./draw.js";

const MOST_WAITING = 5;
/** Of all of one view's partitions, in pixels. */
const HEIGHT = 84;
const LARGEST_CELL = 22;

const HINDRANCES = { paused: "paused", upstream: "waits for a view that it reads" };
const hindrance = (view) => view.throttled_by && (HINDRANCES[view.throttled_by] ?? `throttled by ${view.throttled_by}`);

export function drawBackfills({ views, backfills, scans }) {
  const waiting = views.filter((view) => (view.state !== "ready" || view.throttled_by) && !backfills.includes(view));
  const note = (view) =>
    html("p", {}, html("b", {}, view.name), " ", html("span", { class: `pill ${TONES[view.state]}` }, view.state), " ",
      html("span", { class: "muted" }, view.error ?? hindrance(view) ?? ""));
  const notes = waiting.slice(0, MOST_WAITING).map(note);
  const remark = (words) => notes.push(html("p", { class: "muted" }, words));
  if (waiting.length > MOST_WAITING) remark(`and ${waiting.length - MOST_WAITING} more`);
  if (!backfills.length && !waiting.length) remark("None now. Create a materialized view, and watch it fill in here.");

  const byView = Map.groupBy(scans, (scan) => scan.view_name);
  const cards = backfills.map((view) => card(view, byView.get(view.name) ?? []));
  $("backfills").replaceChildren(...cards.map(({ element }) => element), ...notes);
  cards.forEach(({ paint }) => paint());
}

function card(view, scans) {
  const fraction = view.rows_total > 0 ? view.rows_scanned / view.rows_total : 0;
  const left = view.eta_seconds === null ? "" : ` · ${duration(+view.eta_seconds)} left`;
  const doing = fraction < 1 ? `${Math.floor(100 * fraction)}% of ${count(view.rows_total)} rows` : "scanned, now building";
  const grids = [...Map.groupBy(scans, (scan) => scan.upstream)].map(([upstream, partitions]) => {
    const done = partitions.filter((scan) => scan.done === "t").length;
    const words = `${upstream}: ${done.toLocaleString("en")} of ${several(partitions.length, "partition")} done`;
    return { partitions, words, canvas: html("canvas", { role: "img", "aria-label": words }) };
  });
  const element = html("div", { class: "backfill" },
    html("h3", {}, view.name, hindrance(view) && html("span", { class: "pill warn" }, hindrance(view)),
      html("span", {}, doing + left)),
    bar(fraction, "busy"),
    grids.flatMap(({ words, canvas }) => [html("p", { class: "muted" }, words), canvas]));
  const paint = () => grids.forEach((grid) => fill(grid, HEIGHT / grids.length, view.rows_total / scans.length));
  return { element, paint };
}

/** Hashing makes a table's partitions alike in size, so those that are done show how far the others have come. */
function fill({ canvas, partitions }, height, guess) {
  const done = partitions.filter((scan) => scan.done === "t");
  const size = done.length ? done.reduce((sum, scan) => sum + +scan.rows_scanned, 0) / done.length : guess;
  const width = canvas.clientWidth;
  // There are mostly a power of two of them, and then each row is full.
  const fitting = 2 ** Math.round(Math.log2(Math.sqrt((partitions.length * width) / height)));
  const columns = Math.max(fitting, Math.ceil(width / LARGEST_CELL));
  const across = (width * devicePixelRatio) / columns;
  const down = Math.ceil(Math.min(across, (height * devicePixelRatio) / Math.ceil(partitions.length / columns)));
  const gap = Math.floor(down / 4) && Math.ceil(down / 10);
  [canvas.width, canvas.height] = [width * devicePixelRatio, down * Math.ceil(partitions.length / columns)];

  const [empty, busy, good] = ["line", "busy", "good"].map((name) => {
    canvas.style.color = `var(--${name})`;
    return getComputedStyle(canvas).color;
  });
  const pen = canvas.getContext("2d");
  partitions.forEach((scan, index) => {
    const [left, right] = [0, 1].map((side) => Math.round(across * ((index % columns) + side)));
    const [top, full] = [down * Math.floor(index / columns), right - left - gap];
    pen.fillStyle = scan.done === "t" ? good : empty;
    pen.fillRect(left, top, full, down - gap);
    pen.fillStyle = busy;
    if (scan.done !== "t") pen.fillRect(left, top, Math.ceil(full * Math.min(1, scan.rows_scanned / size || 0)), down - gap);
  });
}
