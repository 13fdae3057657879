"""Draws runs of `seamline bench --trace` side by side: plot.py OUT.png TITLE=TRACE.csv ...  It needs matplotlib."""

import csv
import sys

from matplotlib.figure import Figure

PROMISE_S = 5
#: Rates are averaged over this many lines, which are a fifth of a second apart.
SPAN = 10
BLUE, GREY, RED = "#0b6e99", "#b9c0c7", "#c0392b"


def rates(seconds, totals):
    """Millions a second, from running totals."""
    earlier = [max(0, line - SPAN) for line in range(len(seconds))]
    return [(totals[at] - totals[was]) / (seconds[at] - seconds[was] or 1) / 1e6 for at, was in enumerate(earlier)]


def membership_change(before, line):
    """A label for a change of the leader or of the number of workers between two lines, if there is one."""
    if line.get("leader") != before.get("leader"):
        return "new leader"
    if line.get("workers") != before.get("workers"):
        return f"{line['workers']} workers"


def draw(top, bottom, title, path):
    with open(path) as file:
        lines = list(csv.DictReader(file))
    column = lambda name: [float(line[name]) for line in lines]
    seconds = column("seconds")
    top.plot(seconds, column("staleness_s"), color=BLUE, linewidth=1)
    top.axhline(PROMISE_S, color=RED, linewidth=1, linestyle="--")
    for before, line in zip(lines, lines[1:]):
        if event := membership_change(before, line):
            top.axvline(float(line["seconds"]), color=GREY, linewidth=1, zorder=0)
            place = {"transform": top.get_xaxis_transform(), "ha": "right", "va": "top"}
            top.text(float(line["seconds"]), 1, event, rotation=90, size=7, **place)
    top.set_title(title, loc="left", size=10, weight="bold")
    bottom.fill_between(seconds, rates(seconds, column("changes_due")), color=GREY, label="live changes")
    bottom.plot(seconds, rates(seconds, column("rows_scanned")), color=BLUE, linewidth=1, label="rows scanned")
    bottom.set_xlabel("seconds")


def main(out, *runs):
    figure = Figure(figsize=(max(3.6 * len(runs), 8), 4.6), layout="constrained")
    tops, bottoms = figure.subplots(2, len(runs), sharex="col", sharey="row", squeeze=False)
    for top, bottom, run in zip(tops, bottoms, runs):
        draw(top, bottom, *run.rsplit("=", 1))
    for axes in [*tops, *bottoms]:
        axes.spines[["top", "right"]].set_visible(False)
    tops[0].set(ylabel="staleness, s", ylim=0)
    bottoms[0].set(ylabel="millions a second", yscale="symlog", ylim=0)
    bottoms[0].legend(frameon=False, fontsize=8)
    figure.savefig(out, dpi=110)


if __name__ == "__main__":
    main(*sys.argv[1:])
