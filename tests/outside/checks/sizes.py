"""Views under large changes are late but never wrong; a flood is slowed and not refused; a topic's table is its messages."""

import functools
import math
import sqlite3
from collections import Counter

from .. import queries

#: The promise that each way of seeing a view is under.
SIGHTINGS = {"bulk_read": 9, "bulk_subscribed": 51, "bulk_received": 54}


@functools.cache
def expected(state):
    """The rows of each view, and the table's size, with `bulk` in a state: None, or its version and its step of ids."""
    database = sqlite3.connect(":memory:")
    for name, columns in queries.BULK_TABLES.items():
        database.execute(f"CREATE TABLE {name} ({columns})")
    database.executemany("INSERT INTO bulk_groups VALUES (?, ?)", [(g, g % 4) for g in range(queries.BULK_GROUPS)])
    if state:
        version, step = state
        ids = f"WITH RECURSIVE ids (id) AS (SELECT {step} UNION ALL SELECT id + {step} FROM ids WHERE id < {queries.BULK_ROWS})"
        database.execute(f"INSERT INTO bulk {ids} SELECT {queries.bulk_columns(version)} FROM ids")
    for name, query in queries.BULK_VIEWS.items():
        database.execute(f"CREATE TABLE {name} AS {query}")
    views = {name: Counter(database.execute(f"SELECT * FROM {name}")) for name in queries.BULK_VIEWS}
    return views, database.execute("SELECT count(*) FROM bulk").fetchone()[0]


def states_at(changes, epoch):
    """The state of the last change that was surely in by then, and of each later one that may have been."""
    states = {None}
    for change in changes:
        state = change.state and tuple(change.state)
        if (change.after or math.inf) <= epoch:
            states = {state}
        elif change.before < epoch:
            states.add(state)
    return states


def check_bulk(history, verdict):
    changes, seen = history.all("bulk_change"), {}
    for op, promise in SIGHTINGS.items():
        for call in history.ok(op):
            possible, rows = seen.get(call.at) or states_at(changes, call.at), Counter(map(tuple, call.rows))
            fitting = {it for it in possible if expected(it)[0][call.view] == rows and call.in_table in (None, expected(it)[1])}
            verdict.check(promise, fitting, call, f"{call.view} is in none of the states {possible} at {call.at}: {call.rows}")
            seen[call.at] = fitting
            if op == "bulk_read" and not call.is_stale:
                due = max((change.after or 0 for change in changes if change.end < call.start), default=0)
                verdict.check(5, call.at >= due, call, f"{call.view} is read at epoch {call.at}, after {due}")
    for calm in history.ok("calm"):
        due = max((change.after or 0 for change in changes), default=0)
        for op, promise in ("bulk_subscribed", 52), ("bulk_received", 55):
            if reached := max((call.at for call in history.all(op)), default=0):
                verdict.check(promise, reached >= due, calm, f"{op} stays at {reached}, short of {due}")


def check_floods(history, verdict):
    for call in history.ok("flood"):
        holds = call.status == "FlightUnavailableError" if call.status else call.acknowledged == call.sent
        verdict.check(29, holds, call, f"{call.acknowledged} of {call.sent} batches were acknowledged: {call.message}")


def check_topic(history, verdict):
    reads = history.ok("topic")
    for call in reads:
        good = [n for n in range(call.last + 1) if n % 10 != 9]
        right = [len(good), sum(good), call.last + 1 - len(good)]
        verdict.check(47, call.table == right and call.last <= call.sent, call, f"{call.table} at {call.last}, not {right}")
    for calm in history.ok("calm") if reads else []:
        due = max((call.sent for call in reads if call.end < calm.start), default=-1)
        verdict.check(47, reads[-1].last >= due, calm, f"the table stays at offset {reads[-1].last}, short of {due}")


def check(history, verdict):
    for part in check_bulk, check_floods, check_topic:
        part(history, verdict)
