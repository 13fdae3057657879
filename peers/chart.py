"""Contests of the standard variant as a chart: a panel for each, a bar for each view and system, on linear scales."""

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


def draw(contests, path):
    shown = [contest for contest in contests if contest["variant"] == "standard"] or contests
    figure = Figure(figsize=(max(5.2 * len(shown), 8), 5.4), layout="constrained", facecolor="white")
    for axes, contest in zip(figure.subplots(1, len(shown), sharey=True, squeeze=False)[0], shown):
        panel(axes, contest)
    figure.suptitle("Seconds until a new view is ready, on 8 cores", x=0.01, ha="left", size=14, weight="bold", color=INK)
    note = (
        "Medians; shorter is better. Seamline also takes 100,000 changes a second and keeps 30 other views fresh.\n"
        "DuckDB computes each answer once, from its own tables, and can't maintain it."
    )
    figure.supxlabel(note, x=0.01, ha="left", size=9, color=FAINT)
    # The same results give the same file.
    with rc_context({"svg.hashsalt": "seamline"}):
        figure.savefig(path, metadata={"Date": None})
