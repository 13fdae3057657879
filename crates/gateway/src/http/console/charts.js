// Staleness and throughput, from the commits that the leader remembers and those that this page has seen since.
// The periods in which views trailed come from the latest commit, so they outlast every node.

import { $, count, duration, show, svg } from "./draw.js";

export const PROMISED_S = 5;
const LONGEST_S = 600;
/** Commits come at any time and changes in bursts, so a point stands for at least this long. */
const STEP_S = 2;
/** Two times of one barrier differ by less. */
const ROUNDING_S = 0.001;
const MARGIN = { left: 38, top: 8, bottom: 20 };

let history = [];

/** The trailing view that is furthest behind, if any trails. */
export function stalestView(views) {
  return views.filter((view) => view.trailing === "t").toSorted((a, b) => b.staleness_seconds - a.staleness_seconds)[0];
}

/** Draws both. Returns the seconds since the last commit's barrier, and those for which writers had been held back by then. */
export function drawCharts({ now, commits, views, trailed }) {
  const known = history.at(-1)?.epoch ?? -1;
  for (const { epoch, barrier, committed, row_count, held_back_seconds } of commits.filter((commit) => +commit.epoch > known)) {
    history.push({ epoch: +epoch, barrier: +barrier, committed: +committed, rows: +row_count, heldBack: +held_back_seconds, trailedBy: 0 });
  }
  history = history.filter((commit, index) => commit.committed > now - LONGEST_S || index === history.length - 1);
  if (!history.length) return { age: 0, heldBack: 0 };
  const last = history.at(-1);
  const age = Math.max(0, now - last.barrier);
  const periods = trailed.map(({ since, until }) => ({ since: +since, until: +until }));
  for (const commit of history) {
    const period = periods.find(({ since, until }) => since < commit.barrier && commit.barrier <= until + ROUNDING_S);
    if (period) commit.trailedBy = commit.barrier - period.since;
  }
  last.trailedBy = Math.max(0, (stalestView(views)?.staleness_seconds ?? 0) - age);
  const stalenessAt = (time, { barrier, trailedBy, heldBack }) => Math.max(0, time - barrier) + trailedBy + heldBack;

  // What reads see is at its oldest just before the next commit.
  const [staleness, throughput] = [[], []];
  let [start, worst, rows] = [history[0], 0, 0];
  history.slice(1).forEach((commit, index) => {
    [worst, rows] = [Math.max(worst, stalenessAt(commit.committed, history[index])), rows + commit.rows];
    if (commit.barrier - start.barrier < STEP_S) return;
    staleness.push([commit.committed - now, worst]);
    throughput.push([commit.committed - now, rows / (commit.barrier - start.barrier)]);
    [start, worst, rows] = [commit, 0, 0];
  });
  const latest = Math.max(stalenessAt(now, last), worst, staleness.at(-1)?.[1] ?? 0);
  const rate = age > PROMISED_S ? 0 : (throughput.at(-1)?.[1] ?? 0);
  const span = +$("span").value;

  const tone = latest > PROMISED_S ? "bad" : "good";
  const earlier = trailingBefore(periods, now - span, history[0].barrier).map(([time, value]) => [time - now, value]);
  chart($("staleness"), [...earlier, ...staleness, [0, latest]], { span, tone, limit: PROMISED_S, label: (s) => `${count(s)} s` });
  chart($("throughput"), [...throughput, [0, rate]], { span, tone: "busy", label: count });
  $("staleness-now").textContent = duration(latest);
  $("throughput-now").textContent = count(Math.round(rate));
  return { age, heldBack: last.heldBack };
}

/** Times and stalenesses that outline the `periods` between `start` and `end`, for when no commits are known. */
function trailingBefore(periods, start, end) {
  const points = [];
  for (const { since, until } of periods) {
    const [from, to] = [Math.max(since, points.at(-1)?.[0] ?? start), Math.min(until, end)];
    if (from < to) points.push([from, from - since], [to, to - since], [to, 0]);
  }
  return points;
}

/** `points` are seconds from now, and values. */
function chart(element, all, { span, tone, limit = 0, label }) {
  const points = all.filter(([at]) => at > -span - STEP_S);
  const { width, height } = element.getBoundingClientRect();
  const highest = Math.max(2, 1.1 * limit, ...points.map(([, value]) => value));
  const unit = 10 ** Math.floor(Math.log10(highest));
  const top = unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= highest);
  const x = (at) => MARGIN.left + Math.max(0, 1 + at / span) * (width - MARGIN.left - 1);
  const y = (value) => MARGIN.top + (1 - value / top) * (height - MARGIN.top - MARGIN.bottom);
  const rule = (value, kind) => svg("path", { class: kind, d: `M${MARGIN.left} ${y(value)}H${width}` });
  const text = (x, y, anchor, words, kind = "") => svg("text", { x, y, "text-anchor": anchor, class: kind }, words);
  const line = "M" + points.map(([at, value]) => `${x(at)} ${y(value)}`).join("L");
  show(
    element,
    [0, top / 2, top].flatMap((value) => [rule(value, "grid"), text(MARGIN.left - 6, y(value) + 4, "end", label(value))]),
    text(MARGIN.left, height - 3, "start", `${span / 60} min ago`),
    text(width, height - 3, "end", "now"),
    svg("path", { class: `area ${tone}`, d: `${line}V${y(0)}H${x(points[0][0])}Z` }),
    svg("path", { class: `line ${tone}`, d: line }),
    limit ? [rule(limit, "limit"), text(width, y(limit) - 4, "end", "promised", "bad")] : [],
  );
}
