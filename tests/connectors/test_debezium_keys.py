"""Debezium's changes of key and deletions: late halves, concurrent transactions, repeats, and keys of zeros."""

import pytest

from harness import refused
from harness.debezium import INT, KEEPS_NULLS, OMITTED, TEXT, Debezium
from harness.kafka import Topic

FLOATS = {"type": "array", "items": {"type": "double"}}
LARGE = [n / 7 for n in range(1536)]


@pytest.fixture
def topic(launch, mock):
    return Topic(launch(workers=1), mock, format="debezium-json")


@pytest.mark.parametrize("headers", [None, {"__debezium.newkey": "2"}], ids=["bare", "marked"])
@pytest.mark.parametrize("cuts", [[5], [6], [1, 5, 6], [2, 3, 5]], ids=str)
def test_a_change_of_key_keeps_its_large_value_however_late_its_second_half_is(topic, cuts, headers):
    """The key changes twice. Each of the `cuts` is a commit between two messages."""
    events = Debezium(v=TEXT)
    messages = [events.at(1).insert(id=1, v="long")]
    for id in 2, 3:
        messages += [*events.at(id).delete(id=id - 1, v=None), events.insert(id=id, v=OMITTED)]
    topic.follow("id int PRIMARY KEY, v text")
    topic.cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*), max(v) FROM t")
    for start, end in zip([0, *cuts], [*cuts, None], strict=True):
        topic.send(*messages[start:end], headers=headers)
    assert topic.rows() == [(3, "long")]
    assert topic.cluster.sql("SELECT * FROM v") == [(1, "long")]


def test_a_late_second_half_takes_no_value_from_a_row_that_was_out_of_date(topic):
    events = Debezium(n=INT, v=TEXT)
    topic.follow("id int PRIMARY KEY, n int, v text")
    topic.send(events.at(1).insert(id=1, n=1, v="old"), events.at(2).update(id=1, n="unfit", v="new"))
    topic.send(*events.at(3).delete(id=1, n=None, v=None))
    topic.send(events.insert(id=2, n=2, v=OMITTED))
    with refused("22000", "omitted"):
        topic.rows()


@pytest.mark.parametrize("lsn", [50, 105], ids=["wrote first", "wrote in between"])
def test_changes_of_key_that_commit_in_one_millisecond_are_no_repeats(topic, lsn):
    events = Debezium(v=TEXT)

    def change(id, lsn, transaction):
        return [*events.at(lsn, 1, transaction).delete(id=id, v=None), events.insert(id=id + 100, v=OMITTED)]

    topic.follow("id int PRIMARY KEY, v text")
    topic.send(*(events.at(1).insert(id=id, v=str(id)) for id in range(1, 31)))
    topic.send(*(message for id in range(1, 30) for message in change(id, 100 + 2 * id, transaction=7)))
    topic.restart()
    topic.send(*change(30, lsn, transaction=8))
    assert topic.rows() == [(id + 100, str(id)) for id in range(1, 31)]


@pytest.mark.parametrize("loaded", [LARGE, [0.5]], ids=["large", "small"])
def test_a_large_array_does_not_turn_null_by_a_change_of_key_before_an_attach(topic, loaded):
    events = Debezium(a=FLOATS)
    topic.cluster.sql("CREATE TABLE t (id int PRIMARY KEY, a float8[])", f"INSERT INTO t VALUES (1, ARRAY{loaded})")
    topic.queue(*events.at(1).delete(id=1, a=None), events.insert(id=2, a=None))
    topic.attach()
    assert topic.cluster.sql("SELECT source_offset FROM t_rejected") == [(2,)]


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize(
    "others, options, is_rejected",
    [
        ([], {}, False),
        (["new", "new"], {}, False),
        (["new"], {"replica_identity": "default"}, False),
        (["new"], {}, True),
    ],
)
def test_without_schemas_the_deletion_of_key_zero_is_doubted_only_if_it_names_one_other_row(
    topic, others, options, is_rejected, together
):
    """Debezium makes up the default `new`; or else the key, under an identity that uses a unique index on `state`."""
    events, kept = Debezium(schemas=False), list(enumerate(others, 1))
    topic.follow("id int PRIMARY KEY, state text", **options, **KEEPS_NULLS)
    rows = [events.at(1).insert(id=id, state=state) for id, state in [(0, "done"), *kept]]
    (topic.queue if together else topic.send)(*rows)
    topic.send(*events.at(2).delete(id=0, state="new"))
    if is_rejected:
        with refused("22000", "USING INDEX"):
            topic.rows()
    else:
        assert topic.rows() == kept


@pytest.mark.parametrize("restarts", [False, True])
def test_a_repeated_deletion_blocks_nothing_though_a_later_commit_wrote_first(topic, restarts):
    events = Debezium(n=INT)
    topic.follow("id int PRIMARY KEY, n int")
    repeated = [*events.at(20, later_ms=100).delete(id=0, n=5), events.at(10, later_ms=200).insert(id=1, n=1)]
    topic.send(events.at(1).insert(id=0, n=5), *repeated)
    if restarts:
        topic.restart()
    topic.send(*repeated)
    assert topic.rows() == [(1, 1)]


@pytest.mark.parametrize(
    "rows, unlisted",
    [
        ([(10, 10, 1), (11, 11, 1)], {}),
        ([(10, 10, 1), (11, 11, 1), (11, 12, 1), (12, 11, 1)], {}),
        ([(10, 10, 1), (11, 11, 1), (11, 11, 1)], {"z": 5}),
        ([(10, 10, 1), (12, 12, 1)], {"z": 5}),
    ],
    ids=["one holder", "an index of two columns", "an index with a column that isn't listed", "an unlisted index"],
)
def test_without_schemas_a_made_up_default_does_not_hide_a_made_up_key(topic, rows, unlisted):
    events = Debezium(schemas=False)
    topic.follow("id int PRIMARY KEY, x int, y int, m int", **KEEPS_NULLS)
    topic.send(*(events.at(1).insert(id=id, x=x, y=y, m=m) for id, (x, y, m) in enumerate(rows)))
    topic.send(*events.at(2).delete(id=0, x=11, y=11, m=7, **unlisted))
    with refused("22000", "USING INDEX"):
        topic.rows()


def test_a_large_value_survives_a_crash_of_debezium_between_the_halves(topic):
    events = Debezium(v=TEXT)
    topic.follow("id int PRIMARY KEY, v text")
    topic.send(events.at(1).insert(id=1, v="long"), *events.at(2).delete(id=1, v=None))
    topic.send(*events.delete(id=1, v=None), events.insert(id=2, v=OMITTED))
    assert topic.rows() == [(2, "long")]


@pytest.mark.parametrize("repeated", [slice(1, None), slice(None)], ids=["the deletion", "an earlier event too"])
def test_a_loaded_array_does_not_turn_null_by_a_crash_between_the_halves(topic, repeated):
    events = Debezium(a=FLOATS)
    topic.cluster.sql("CREATE TABLE t (id int PRIMARY KEY, a float8[])", f"INSERT INTO t VALUES (1, ARRAY{LARGE})")
    topic.queue(events.at(1).insert(id=7, a=[1.0]))
    topic.attach()
    messages = [events.at(2).insert(id=8, a=[1.0]), *events.at(3).delete(id=1, a=None)]
    topic.send(*messages)
    topic.send(*messages[repeated], events.insert(id=2, a=None))
    with refused("22000", "may not be NULL"):
        topic.rows()
