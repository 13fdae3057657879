"""The chart: a panel of bars for each contest of the standard variant, and one with a dot for each query of TPC-DS."""

import json
from pathlib import Path
from statistics import median

from matplotlib import rc_context
from matplotlib.figure import Figure

from table import SYSTEMS, medians, title, total

COLOURS = {"Seamline": "#0b6e99", "DuckDB": "#b9c0c7", "Flink": "#e08a3c"}
INK, FAINT = "#1f2328", "#59636e"


def panel(axes, contest):
    systems = [system for system in SYSTEMS if system in contest["runs"]]
    height = 0.8 / len(systems)
    for place, system in enumerate(systems):
        views = medians(contest["runs"][system])
        places = [view - 0.4 + (place + 0.5) * height for view in range(len(views))]
        label = f"{system}: {total(contest, system):.1f} s in all"
        bars = axes.barh(places, views.values(), height * 0.9, color=COLOURS[system], label=label)
        ours = system == "Seamline"
        axes.bar_label(bars, fmt="%.2f", padding=3, size=8, color=INK if ours else FAINT, weight=700 if ours else 400)
    axes.set_yticks(range(len(views)), views, color=INK)
    axes.set_ylim(len(views) - 0.5, -0.5)
    axes.margins(x=0.12)
    axes.set_xticks([])
    axes.tick_params(length=0)
    axes.spines[["top", "right", "bottom"]].set_visible(False)
    axes.spines["left"].set_color(FAINT)
    axes.set_title(title(contest), loc="left", size=11, weight="bold", color=INK)
    axes.legend(loc="lower right", frameon=False, labelcolor=INK, handlelength=1)


def tpcds_panel(axes, runs):
    """Each query's median over the runs in which views were dropped, against DuckDB's."""
    runs = [run["queries"] for run in runs if not run["kept"]]
    ours, theirs = ([median(run[query][key] for run in runs) for query in runs[0]] for key in ("seconds", "duckdb_s"))
    ends = [0.01, 10]
    for factor, label in [(1, "as fast"), (3, "3 times"), (10, "10 times")]:
        axes.plot(ends, [end * factor for end in ends], color=COLOURS["DuckDB"], linewidth=1, zorder=1)
        axes.text(1.4, factor * 1.4, label, size=8, color=FAINT, ha="right", va="bottom")
    axes.scatter(theirs, ours, s=14, color=COLOURS["Seamline"], zorder=2)
    axes.set(xscale="log", yscale="log", xlim=(0.01, 3), ylim=(0.03, 30), xlabel="DuckDB", ylabel="Seamline")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter("{x:g}")
    axes.spines[["top", "right"]].set_visible(False)
    axes.set_title(f"TPC-DS, scale 10: {sum(ours):.0f} s against {sum(theirs):.0f}", loc="left", size=11, weight="bold", color=INK)


def draw(contests, path):
    shown = [contest for contest in contests if contest["variant"] == "standard"] or contests
    figure = Figure(figsize=(5.2 * (len(shown) + 1), 5.4), layout="constrained", facecolor="white")
    *panels, last = figure.subplots(1, len(shown) + 1)
    for axes, contest in zip(panels, shown):
        panel(axes, contest)
    tpcds_panel(last, json.loads((Path(__file__).parent / "results/tpcds.json").read_text()))
    figure.suptitle("Seconds until a new view is ready, on 8 cores", x=0.01, ha="left", size=14, weight="bold", color=INK)
    note = (
        "Medians; shorter is better. Seamline also takes 100,000 changes a second and keeps 30 other views fresh; in TPC-DS, 20,000 and none.\n"
        "DuckDB computes each answer once, from its own tables, and can't maintain it."
    )
    figure.supxlabel(note, x=0.01, ha="left", size=9, color=FAINT)
    # The same results give the same file.
    with rc_context({"svg.hashsalt": "seamline"}):
        figure.savefig(path, metadata={"Date": None})
