"""Times Seamline beside DuckDB and Flink: the same rows, the same views, the same 8 cores, one system at a time.

A contest is one size and variant of the benchmark. Its history is exported once. Each round then runs every system.
Seamline carries the live load and the standing views, and commits what it builds; the peers have the cores to themselves.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import chart
import duck
import table

CORES = 8


def arguments():
    def numbers(text):
        return [int(number) for number in text.split(",")]

    parser = argparse.ArgumentParser(prog="peers/run", description=__doc__)
    add = parser.add_argument
    add("--rows", type=numbers, default=[200_000_000], metavar="N,...", help="the sizes of history (200M)")
    add("--variants", default="standard", metavar="NAME,...", help="as in `seamline bench --variant` (standard)")
    # Also times backfills that compete: 6.50 to 6.92 s for all eight, against 8.13 to 8.77 s in turn at `f26b46d`,
    # though no sooner at `fcbd6f1` (journal/past-runs.md). Off because it takes more runs. Turn it on to renew
    # journal/past-runs.md. See journal/vectors.md.
    add("--together", action="store_true", help="also create Seamline's eight views all at once")
    # Adds an engine that also maintains views: at 20M rows Flink took 36.80 s, and Seamline 1.48 (`f26b46d`,
    # journal/past-runs.md). Off because it needs Java 17 and a further package. Turn it on to renew that comparison.
    # See journal/benchmark.md.
    add("--flink", type=int, metavar="N", help="also run Flink, and the others beside it, on N rows")
    add("--runs", type=int, default=3, help="rounds of each contest (3)")
    add("--seed", type=int, default=random.getrandbits(32), help="decides all data (a fresh one)")
    add("--out", type=Path, default=Path("target/peers"), help="where results.json and chart.svg go (target/peers)")
    # Saves running again; the saving was not measured. Off because it measures nothing. Turn it on to draw the chart
    # from peers/results. No journal entry covers it; see BENCHMARKS.md.
    add("--show", type=Path, metavar="FILE", help="run nothing, but print and draw this results.json")
    return parser.parse_args()


def seamline(flags):
    """One run of the benchmark: each view's seconds, and the run's other figures. A wrong view raises."""
    run = subprocess.run([os.environ["SEAMLINE"], "bench", *flags], stdout=subprocess.PIPE, text=True)
    print(run.stdout, file=sys.stderr)
    run.check_returncode()
    figures = dict(pair.split("=") for pair in run.stdout.splitlines()[-1].split())
    return {
        "views": {name: float(took) for name, took in re.findall(r"^(\w+) +([\d.]+) .* exact$", run.stdout, re.M)},
        "staleness_max_s": float(figures["staleness_max_s"]),
        "peak_rss_mib": int(figures["peak_rss_mib"]),
        "loaded": int(re.search(r"([\d,]+) rows a second a core", run.stdout)[1].replace(",", "")),
    }


def peer(script, data):
    """One run of a peer, in a process of its own on the cores that the benchmark gives to its cluster."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-CORES:]))
    command = ["taskset", "--cpu-list", cores, sys.executable, Path(__file__).with_name(script), data]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    views = {name: round(took, 4) for name, took in json.loads(output.splitlines()[-1]).items()}
    print(script, views, file=sys.stderr)
    return {"views": views}


def contest(options, rows, variant):
    flags = ["--rows", str(rows), "--variant", variant, "--seed", str(options.seed)]
    with tempfile.TemporaryDirectory(prefix="seamline-peers-") as data:
        subprocess.run([os.environ["SEAMLINE"], "bench", *flags, "--export", data], check=True)
        duck.convert(Path(data))
        # What is still being written out would slow whoever goes first.
        os.sync()
        systems = {"DuckDB": lambda: peer("duck.py", data), "Seamline": lambda: seamline(flags)}
        if options.together and rows in options.rows:
            systems["together"] = lambda: seamline([*flags, "--together"])
        if rows == options.flink and variant == "standard":
            systems["Flink"] = lambda: peer("flink.py", data)
        rounds = [{name: run() for name, run in systems.items()} for _ in range(options.runs)]
    runs = {name: [each[name] for each in rounds] for name in systems}
    return {"rows": rows, "variant": variant, "seed": options.seed, "runs": runs}


def main():
    options = arguments()
    options.out.mkdir(parents=True, exist_ok=True)
    if options.show:
        contests = json.loads(options.show.read_text())
    else:
        wanted = [(rows, variant) for rows in options.rows for variant in options.variants.split(",")]
        if options.flink and (options.flink, "standard") not in wanted:
            wanted.append((options.flink, "standard"))
        contests = []
        for rows, variant in wanted:
            contests.append(contest(options, rows, variant))
            (options.out / "results.json").write_text(json.dumps(contests) + "\n")
    chart.draw(contests, options.out / "chart.svg")
    print(table.markdown(contests))


if __name__ == "__main__":
    main()
