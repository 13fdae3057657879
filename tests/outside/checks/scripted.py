"""Each read of a script's view equals its query, run by DuckDB after the transactions up to that read's step."""

from collections import Counter

import duckdb

from ..scripts import TABLES
from .verdict import Highest


def check_script(history, verdict, script):
    steps = {call.step: call.statements for call in history.all("script", script=script)}
    acknowledged = Highest((call.end, call.step) for call in history.ok("step", script=script))
    reads = history.ok("read", script=script)
    seen = Highest((call.end, call.step) for call in reads)
    with duckdb.connect(config={"threads": 2}) as database:
        for name, columns in TABLES[script].items():
            database.execute(f"CREATE TABLE {name} ({columns.replace(' PRIMARY KEY', '')})")
        applied = 0
        for read in sorted(reads, key=lambda call: call.step):
            due = max(acknowledged.by(read.start), seen.by(read.start))
            verdict.check(
                5, read.step >= due and read.step in steps, read, f"step {read.step} of {script}, after {due}"
            )
            while applied < read.step and applied + 1 in steps:
                applied += 1
                database.execute("; ".join(steps[applied]))
            expected, got = Counter(database.execute(read.query).fetchall()), Counter(map(tuple, read.rows))
            why = f"{read.view} at step {read.step} has {[*got - expected][:2]}, lacks {[*expected - got][:2]}"
            for promise in read.promises:
                verdict.check(promise, got == expected, read, f"{why}: {read.query}")


def check(history, verdict):
    for script in TABLES:
        if history.ok("read", script=script):
            check_script(history, verdict, script)
