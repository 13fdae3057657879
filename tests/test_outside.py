"""The checks of `outside` pass a small true history, and catch each of some false ones."""

import pytest
from outside import checks, queries
from outside.history import History

TOTALS = queries.over("events")
TRUE = {
    "first": {"op": "batch", "producer": "a", "offset": 1, "rows": [[0, "a", 1, 7, 10, None, False]]},
    "second": {"op": "batch", "producer": "a", "offset": 2, "rows": [[3, "a", 2, 7, 5, None, False]]},
    "acknowledgement": {"op": "acknowledgement", "producer": "a", "offset": 2, "epoch": 20},
    "insert": {"op": "insert", "tag": "t", "how": "insert"},
    "increment": {"op": "increment", "expecting": []},
    "audit": {"op": "audit", "epoch": 21, "last_epoch": 21, "offsets": {"a": 2}, "ledger": [["t", 3, 6]], "counters": [[1]] * 8},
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
