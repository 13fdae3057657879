"""Shows that the checks can fail: falsifies one call of a real history at a time, and expects its promise to break."""

import json

from . import checks
from .history import History


def one_more(rows):
    """The rows, with the last number of the first one raised."""
    return [[*rows[0][:-1], rows[0][-1] + 1], *rows[1:]]


def first_answer(change):
    return lambda call: {"answers": [call.answers[0] | {"rows": change(call.answers[0]["rows"])}]}


def other_digests(call):
    return {"digests": {name: [count, checksum + 1] for name, (count, checksum) in call.digests.items()}}


#: The promise, the kind of call, which of those will do, and the fields to put in.
LIES = [
    (1, "read", lambda it: it.progress, first_answer(lambda rows: rows[1:])),
    (2, "read", lambda it: it.progress, lambda it: {"last_epoch": it.epoch + 1}),
    (3, "audit", None, lambda it: {"offsets": it.offsets | {"s": 10**6}}),
    (4, "audit", None, lambda it: {"epoch": 1}),
    (5, "audit", None, lambda it: {"ledger": []}),
    (9, "bulk_read", lambda it: it.rows[0][-1], lambda it: {"rows": one_more(it.rows)}),
    (10, "increment", None, lambda it: {"error": "XX000"}),
    (12, "acknowledgement", None, lambda it: {"epoch": 1}),
    (13, "read", lambda it: it.view, lambda it: {"error": "42P01"}),
    (17, "read", lambda it: it.client == "analyst_0" and it.answers, first_answer(lambda rows: rows * 2)),
    (29, "flood", None, lambda it: {"status": "FlightInternalError"}),
    (30, "audit", None, lambda it: {"ledger": [[it.ledger[0][0], 6, 0], *it.ledger[1:]]}),
    (31, "insert", lambda it: it.how == "insert", lambda it: {"error": "57P03"}),
    (33, "audit", lambda it: any(n for [n] in it.counters), lambda it: {"counters": [[0]] * 8}),
    (34, "insert", lambda it: it.how == "commit", lambda it: {"how": "rollback"}),
    (36, "insert", lambda it: it.rows, lambda it: {"rows": it.rows[:1] * 3}),
    (37, "dequeue", lambda it: it.rows, lambda it: {"rows": it.rows * 2}),
    (38, "look", lambda it: it.promise == 38, lambda it: {"rows": [[1]]}),
    (40, "truncate", None, lambda it: {"error": "57P03"}),
    (41, "copied", None, lambda it: {"rows": one_more(it.rows)}),
    (42, "retained", None, lambda it: {"table": [it.table[0] - 1, *it.table[1:]], "in_view": it.in_view - 1}),
    (43, "replace", None, lambda it: {"version": 10**6}),
    (44, "read", lambda it: it.progress, lambda it: {"rollup": one_more(it.rollup)}),
    (45, "batch", lambda it: it.producer == "a", lambda it: {"rows": it.rows[-1:]}),
    (47, "topic", None, lambda it: {"last": it.last + 1}),
    (48, "followed", None, lambda it: {"balances": one_more(it.balances)}),
    (50, "followed", None, lambda it: {"confirmed": 1 << 60}),
    (51, "bulk_subscribed", None, lambda it: {"rows": it.rows[1:]}),
    (52, "subscribed", lambda it: it.since, lambda it: {"progress": it.progress + it.progress[:1]}),
    (54, "received", None, lambda it: {"epoch": it.epoch + 500}),
    (56, "restore", None, lambda it: {"calls": [call | {"counters": [[10**6]] * 8} for call in it.calls]}),
    (61, "recovery", None, lambda it: {"stuck": ["worker-0"]}),
    (68, "node", None, lambda it: {"peak_mib": it.limit_mib + 1}),
    (31, "look", lambda it: it.promise == 31, lambda it: {"rows": [[1, 1]]}),
    (74, "trespass", lambda it: it.promise == 74, lambda it: {"succeeded": True}),
    # These need the mix `towers`, which has no calls for some of the above.
    (9, "tower_read", lambda it: it.at and not it.key, other_digests),
    (44, "tower_read", lambda it: it.key and it.digests["lookup"][0], lambda it: {"at": it.at - 10**9}),
    (48, "tide_read", None, lambda it: {"view_row": [it.view_row[0] + 1, it.view_row[1]]}),
    (51, "tower_subscribed", None, other_digests),
    (54, "tower_received", None, other_digests),
    # These need the mix `features`.
    (2, "exported", None, lambda it: {"rows": one_more(it.rows)}),
    (87, "look", lambda it: it.promise == 87 and it.statements, lambda it: {"rows": [[it.rows[0][0] + 2]]}),
    (88, "look", lambda it: it.promise == 88, lambda it: {"rows": [[0, 0]]}),
    (89, "look", lambda it: it.promise == 89 and it.rows, lambda it: {"rows": one_more(it.rows)}),
    (90, "transferred", lambda it: it.committed, lambda it: {"committed": False}),
    (90, "messages", lambda it: it.topic == "progress_out" and it.messages, lambda it: {"messages": [[at, [0]] for at, _ in it.messages]}),
    # These need the mix `large`.
    (132, "look", lambda it: it.promise == 132 and it.rows[0][-1], lambda it: {"rows": one_more(it.rows)}),
    (169, "snapshot", lambda it: it.epoch, lambda it: {"progress": one_more(it.progress)}),
    (169, "snapshot", lambda it: it.epoch, lambda it: {"epoch": it.epoch + 500}),
    (169, "snapshot", None, lambda it: {"failure": "a file is missing"}),
    *((row, "read", lambda it, row=row: row in (it.promises or []), lambda it: {"rows": it.rows[1:]}) for row in (82, 170, 171, 172)),
    (5, "read", lambda it: it.script, lambda it: {"step": 1}),
]


def catches_all(history, honest):
    """Each lie costs a whole judgement, so give it a short history."""
    missed = 0
    for promise, op, suits, lie in LIES:
        victims = [call for call in history.ok(op) if not suits or suits(call)]
        outcome = "has no call to falsify"
        if victims:
            victim = victims[len(victims) // 2]
            false = json.loads(json.dumps(victim | lie(victim)))
            verdict = checks.judge(History(false if call is victim else call for call in history.calls), honest.is_timed)
            outcome = "caught" if len(verdict.broken[promise]) > len(honest.broken.get(promise, [])) else "MISSED"
        print(f"row {promise:2}: a false {op}: {outcome}", flush=True)
        missed += outcome == "MISSED"
    return not missed
