"""An Iceberg table can always be read, never goes back, and catches up. `answers` and `epochs` judge its rows."""

import itertools


def check(history, verdict):
    for call in history.ok("snapshot"):
        verdict.check(169, not call.failure, call, f"{call.table} can't be read: {call.failure}")
    for table in {call.table for call in history.all("snapshot")}:
        reads = [call for call in history.ok("snapshot", table=table) if not call.failure]
        for earlier, later in itertools.pairwise(reads):
            why = f"{table} is at epoch {later.epoch}, after {earlier.epoch}"
            verdict.check(169, (later.epoch or 0) >= (earlier.epoch or 0), later, why)
        for calm in history.ok("calm"):
            due = max((call.epoch for call in history.ok("acknowledgement") if call.end < calm.start), default=0)
            reached = max((call.epoch or 0 for call in reads), default=0)
            verdict.check(169, reached >= due, calm, f"{table} stays at epoch {reached}, short of {due}")
