"""Many seeds side by side, and the sum of their verdicts. From the folder `tests`:

    SEAMLINE=path/to/seamline python -m outside.campaign FOLDER --seeds 1 40 --at-once 3 [flags of each run]
    python -m outside.campaign FOLDER       # only the sum of the runs that have ended

The seed chooses the cluster's shape. A file `stop` in the folder keeps further runs from starting.
"""

import argparse
import json
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checks.verdict import PROMISES

SHAPES = [
    "--workers 3 --mix towers --partitions 16",
    "--workers 2 --bucket",
    "--workers 8",
    "--workers 3 --bucket --mix towers --partitions 16",
    "--workers 2 --small-disk",
    "--workers 8 --bucket --mix towers",
    "--workers 2 --small-disk --mix towers --partitions 4",
    "--workers 3 --bucket",
]


def run(folder, seed, flags):
    if not (folder / "stop").exists():
        argv = [sys.executable, "-m", "outside", "--seed", str(seed), "--folder", folder / str(seed), *SHAPES[seed % len(SHAPES)].split()]
        with open(folder / f"{seed}.txt", "x") as report:
            status = subprocess.run(argv + flags, stdout=report, stderr=subprocess.STDOUT).returncode
        print(f"seed {seed} ended with {status}", flush=True)


def summary(folder):
    """Two tables in Markdown: of the runs, and of the promises."""
    checks, broken, times, late = Counter(), Counter(), Counter(), Counter()
    yield "| seed | flags | faults | calls | rows broken | rows with missed times |\n|-|-|-|-|-|-|"
    for report in sorted(folder.glob("*.txt")):
        if not (path := folder / report.stem / "verdict.json").exists():
            yield f"| {report.stem} | | | | no verdict | |"
            continue
        it = json.loads(path.read_text())
        for total, name in (checks, "checks"), (broken, "broken"), (times, "times"), (late, "late"):
            total.update({int(row): count for row, count in it[name].items()})
        rows = [", ".join(row for row, count in it[name].items() if count) or "none" for name in ("broken", "late")]
        yield f"| {report.stem} | {it['flags']} | {it['faults']} | {it['calls']:,} | {' | '.join(rows)} |"
    yield "\n| row | checks | broken | times | missed |\n|-|-|-|-|-|"
    yield from (f"| {row} | {checks[row]:,} | {broken[row]:,} | {times[row]:,} | {late[row]:,} |" for row in PROMISES)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="outside.campaign", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", type=int, nargs=2, default=[1, 0], metavar=("FIRST", "LAST"))
    parser.add_argument("--at-once", type=int, default=3)
    options, flags = parser.parse_known_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.at_once) as pool:
        list(pool.map(lambda seed: run(options.folder.resolve(), seed, flags), range(options.seeds[0], options.seeds[1] + 1)))
    print("\n".join(summary(options.folder)))
