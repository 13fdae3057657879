"""Contests as Markdown: the medians of each view, every run's total, and each target with whether it is met."""

from statistics import median

SYSTEMS = ["Seamline", "DuckDB", "Flink"]


def title(contest):
    variant = "" if contest["variant"] == "standard" else f", {contest['variant']}"
    return f"{contest['rows'] / 1e6:g}M rows{variant}"


def medians(runs):
    """Each view's median seconds."""
    return {name: median(run["views"][name] for run in runs) for name in runs[0]["views"]}


def totals(runs, combine=sum):
    return [combine(run["views"].values()) for run in runs]


def total(contest, system):
    return median(totals(contest["runs"][system]))


def ratio(contest):
    return total(contest, "Seamline") / total(contest, "DuckDB")


def grid(header, rows):
    lines = [header, ["---"] + ["--:"] * (len(header) - 1), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def times(contest):
    runs = contest["runs"]
    systems = [system for system in SYSTEMS if system in runs]
    columns = [{**medians(runs[system]), "**all eight**": total(contest, system)} for system in systems]
    rows = [
        [name, *(f"{column[name]:.2f}" for column in columns), f"{ours / columns[1][name]:.1f}"]
        for name, ours in columns[0].items()
    ]
    rows.append(["each run", *(", ".join(f"{took:.2f}" for took in totals(runs[system])) for system in systems), ""])
    return grid([f"seconds, {title(contest)}", *systems, "Seamline / DuckDB"], rows)


def targets(contest, contests):
    """(target, what was found, whether that meets it), for all that a contest can show."""
    runs = contest["runs"]
    ours, limit = medians(runs["Seamline"]), medians(runs["DuckDB"])
    ours_all = runs["Seamline"] + runs.get("together", [])
    stalest = max(run["staleness_max_s"] for run in ours_all)
    yield "staleness at most 5 s, in the worst run", f"{stalest:.2f} s", stalest <= 5

    standard = [other for other in contests if other["variant"] == "standard"]
    if contest["variant"] != "standard":
        for other in standard:
            if other["rows"] == contest["rows"]:
                worse = ratio(contest) / ratio(other)
                yield "ratio to DuckDB at most 2 times the standard's", f"{worse:.2f}", worse <= 2
        return

    yield "total at most 4 times DuckDB's", f"{ratio(contest):.2f}", ratio(contest) <= 4
    over = [name for name in ours if ours[name] > 8 * limit[name] + 1]
    yield "no view over 8 times DuckDB's time plus 1 s", ", ".join(over) or "none", not over
    if "together" in runs:
        last = totals(runs["together"], max)
        factor = median(last) / total(contest, "DuckDB")
        found = f"{factor:.2f} ({', '.join(f'{took:.2f}' for took in last)} s)"
        yield "created together, at most 3 times DuckDB's total", found, factor <= 3
    if "Flink" in runs:
        factor = total(contest, "Flink") / total(contest, "Seamline")
        yield "at least 10 times faster than Flink", f"{factor:.1f}", factor >= 10
    if all("loaded" in run for run in ours_all):
        loaded = median(run["loaded"] for run in ours_all)
        yield "loading at least 1M rows a second a core", f"{loaded / 1e6:.2f}M", loaded >= 1e6
    for other in standard:
        if other["rows"] * 8 == contest["rows"]:
            kept = 8 * total(other, "Seamline") / total(contest, "Seamline")
            yield f"rows a second at least 70% of those at {title(other)}", f"{kept:.0%}", kept >= 0.7


def markdown(contests):
    verdicts = [
        [f"{title(contest)}: {target}", found, "met" if is_met else "**missed**"]
        for contest in contests
        for target, found, is_met in targets(contest, contests)
    ]
    return "\n\n".join([*map(times, contests), grid(["target", "found", ""], verdicts)])
