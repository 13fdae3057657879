"""The checks of `outside` pass a small true history, and catch each of some false ones."""

import pytest
from outside import checks, queries, scripts
from outside.checks import sizes
from outside.history import Call, History

TOTALS = queries.over("events")
TRUE = {
    "first": {"op": "batch", "producer": "a", "offset": 1, "rows": [[0, "a", 1, 7, 10, None, False]]},
    "second": {"op": "batch", "producer": "a", "offset": 2, "rows": [[3, "a", 2, 7, 5, None, False]]},
    "acknowledgement": {"op": "acknowledgement", "producer": "a", "offset": 2, "epoch": 20},
    "insert": {"op": "insert", "tag": "t", "how": "insert"},
    "increment": {"op": "increment", "expecting": []},
    "audit": {
        "op": "audit",
        "epoch": 21,
        "last_epoch": 21,
        "offsets": {"a": 2},
        "ledger": [["t", 3, 6]],
        "counters": [[1]] * 8,
    },
    "read": {"op": "read", "epoch": 22, "last_epoch": 22, "offsets": {"a": 2}}
    | {"answers": [{"promises": [1], "query": TOTALS, "rows": [[7, 2, 15]]}]},
}


def broken(calls):
    history = History(call | {"start": at, "end": at + 0.5} for at, call in enumerate(calls.values()))
    return set(checks.judge(history).broken)


def test_a_true_history_passes():
    assert not broken(TRUE)


@pytest.mark.parametrize(
    "promise, name, lie",
    [
        (1, "read", {"answers": [{"promises": [1], "query": TOTALS, "rows": [[7, 3, 20]]}]}),
        (2, "read", {"last_epoch": 23}),
        (4, "read", {"epoch": 20}),
        (5, "audit", {"ledger": []}),
        (10, "increment", {"error": "XX000"}),
        (12, "read", {"offsets": {"a": 1}}),
        (30, "audit", {"ledger": [["t", 2, 3]]}),
        (31, "insert", {"error": "57P03", "expecting": []}),
        (33, "audit", {"counters": [[2]] * 8}),
    ],
)
def test_a_false_history_breaks_its_promise(promise, name, lie):
    assert promise in broken(TRUE | {name: TRUE[name] | lie})


REACHED = scripts.VIEWS["graph"]["reached"].query
CYCLE = "INSERT INTO edges VALUES (1, 0, 1), (2, 1, 2), (3, 2, 1)"
LARGE = {name: TRUE[name] for name in ("first", "second", "acknowledgement")} | {
    "cycle": {"op": "script", "script": "graph", "step": 1, "statements": [CYCLE]},
    "cut": {"op": "script", "script": "graph", "step": 2, "statements": ["DELETE FROM edges WHERE id = 1"]},
    "step": {"op": "step", "script": "graph", "step": 2},
    "read": {"op": "read", "script": "graph", "step": 2, "promises": [170], "query": REACHED, "rows": [[0]]},
    "early": {"op": "snapshot", "table": "events", "epoch": 19, "progress": [["a", 1, 0, 1, 1, 10]]},
    "late": {"op": "snapshot", "table": "events", "epoch": 20, "progress": [["a", 2, 0, 1, 2, 15]]},
}


@pytest.mark.parametrize(
    "promises, name, lie",
    [
        (set(), "read", {}),
        ({170}, "read", {"rows": [[0], [1], [2]]}),
        ({5}, "read", {"step": 1, "rows": [[0], [1], [2]]}),
        ({169}, "late", {"progress": [["a", 2, 0, 1, 3, 20]]}),
        ({169}, "early", {"epoch": 21, "progress": [["a", 2, 0, 1, 2, 15]]}),
        ({169}, "early", {"failure": "a file is missing"}),
    ],
)
def test_scripted_views_and_snapshots_are_judged(promises, name, lie):
    assert broken(LARGE | {name: LARGE[name] | lie}) == promises


def test_an_iceberg_table_must_catch_up():
    calm = {"calm": {"op": "calm", "stuck": []}}
    assert not broken(LARGE | calm)
    assert broken(LARGE | {"late": LARGE["early"]} | calm) == {169}


def late(fault, streams=(), is_timed=True):
    """What is broken if, of two producers, one has no acknowledgement during a fault of the worker at port 1."""
    calls = [{"op": "fault", "kind": fault, "was_whole": True, "ports": [1], "start": 1, "end": 21}]
    calls += [{"op": "recovery", "start": 21, "end": 23}, *({"op": "stream", "producer": "b"} | it for it in streams)]
    for producer, moments in ("a", range(23)), ("b", [0, 22]):
        calls += [
            {"op": "acknowledgement", "producer": producer, "offset": at + 1, "start": at, "end": at, "epoch": 1}
            for at in moments
        ]
    return set(checks.judge(History(calls), is_timed).broken)


def test_each_producer_is_timed_while_a_fault_lasts():
    on_the_worker = [{"port": 1, "start": 0, "end": 21}]
    assert late("drop_large_packets") == late("drop_large_packets", on_the_worker) == {63}
    assert not late("drop_large_packets", is_timed=False)
    assert not late("pause_worker", on_the_worker), "a paused worker can't tell its clients"
    assert not late("outage"), "nothing can commit without the store"


@pytest.mark.parametrize("epoch, states", [(5, {None}), (11, {None, (1, 1)}), (12, {(1, 1)}), (99, {(1, 1), (1, 2)})])
def test_a_large_change_may_or_may_not_show_until_it_is_known_to_be_in(epoch, states):
    changes = [Call(state=[1, 1], before=10, after=12), Call(state=[1, 2], before=20)]
    assert sizes.states_at(changes, epoch) == states
