"""If two upstream tables that are routed to one topic have a row with one key, the table has a reject."""

import pytest

from harness import Upstream, debezium, patiently, refused, until
from harness.debezium import TEXT, Debezium
from harness.kafka import Topic
from harness.releases import release_of_format_33

COLUMNS = "id int PRIMARY KEY, s text"
OPTIONS = {"format": "debezium-json", "replace_null_with_default": "false"}


class Shard(Debezium):
    """The events of one table. If it `is_named_in_keys`, they have the field that Debezium's router adds."""

    def __init__(self, name, is_named_in_keys=True):
        super().__init__(schemas=False, s=TEXT)
        self.SOURCE = self.source = Debezium.SOURCE | {"table": name}
        self.routing = {"__dbz__physicalTableIdentifier": f"db.public.{name}"} if is_named_in_keys else {}

    def event(self, op, before=None, after=None):
        key, value = super().event(op, before, after)
        return key | self.routing, value


@pytest.fixture
def topic(launch, mock):
    topic = Topic(launch(workers=1), mock, **OPTIONS)
    topic.follow(COLUMNS)
    return topic


def assert_has_a_shared_key(topic):
    with refused("22000"):
        topic.rows()
    assert "routed to this topic" in topic.cluster.value("SELECT max(reason) FROM t_rejected")


@pytest.mark.parametrize(
    "op, partition, is_named_in_keys", [("c", 0, True), ("r", 1, True), ("u", 1, True), ("r", 0, False)]
)
def test_a_key_that_two_tables_have_is_rejected(topic, op, partition, is_named_in_keys):
    one, other = Shard("t_1", is_named_in_keys), Shard("t_2", is_named_in_keys)
    topic.send(one.at(10).event("r", after={"id": 1, "s": "a"}), other.at(10).event("r", after={"id": 2, "s": "b"}))
    topic.send(one.at(20, 1).event("r", after={"id": 1, "s": "a"}))
    assert topic.rows() == [(1, "a"), (2, "b")]
    topic.restart()
    topic.send(other.at(30, 2).event(op, after={"id": 1, "s": "c"}), partition=partition)
    assert_has_a_shared_key(topic)
    topic.send(other.at(40, 3).update(id=1, s="d"), partition=partition)
    assert_has_a_shared_key(topic)


def test_flattened_events_of_two_tables_with_one_key_are_rejected(launch, mock):
    topic = Topic(launch(workers=1), mock, **OPTIONS | {"format": "upsert-json"})
    topic.follow(COLUMNS)
    topic.send(*(({"id": 1} | Shard(name).routing, {"id": 1, "s": name}) for name in ("t_1", "t_2")))
    assert_has_a_shared_key(topic)
    topic.send(({"id": 1} | Shard("t_1").routing, None))
    assert topic.rows() == [(1, "t_2")]


@pytest.mark.parametrize("inserts_first", [False, True])
@pytest.mark.parametrize("partition", [0, 1])
def test_a_row_that_moves_between_two_tables_stays(topic, inserts_first, partition):
    one, other = Shard("t_1"), Shard("t_2")
    topic.send(one.at(10).insert(id=1, s="a"))
    halves = [
        (one.at(20 + 2 * inserts_first, 1).delete(id=1, s=None), 0),
        ([other.at(21, 1).insert(id=1, s="b")], partition),
    ]
    for messages, place in halves[::-1] if inserts_first else halves:
        for message in messages:
            topic.send(message, partition=place)
    assert topic.rows() == [(1, "b")]
    topic.send(*other.at(30, 2).delete(id=1, s=None), partition=partition)
    assert topic.rows() == []


def test_a_deletion_from_another_table_removes_no_row_in_silence(topic):
    topic.send(Shard("t_1").at(10).insert(id=1, s="a"), *Shard("t_2").at(20, 1).delete(id=1, s=None))
    assert_has_a_shared_key(topic)
    assert topic.cluster.sql("DELETE FROM t_rejected", "SELECT * FROM t") == [(1, "a")]


def test_a_table_from_format_33_notices_a_shared_key(launch, mock):
    with release_of_format_33():
        topic = Topic(launch(workers=1), mock, **OPTIONS)
    topic.follow(COLUMNS)
    one, other = Shard("t_1"), Shard("t_2")
    topic.send(one.at(10).insert(id=1, s="a"), other.at(20, 1).insert(id=2, s="b"))
    topic.restart()
    topic.send(one.at(30, 2).update(id=1, s="c"))
    topic.restart()
    assert topic.rows() == [(1, "c"), (2, "b")]
    topic.send(other.at(40, 3).insert(id=1, s="d"))
    assert_has_a_shared_key(topic)


def test_debeziums_router(tansu, launch, tmp_path):
    cluster = launch(workers=1)
    tansu.create("db.public.t", 1)
    cluster.sql(f"CREATE TABLE t ({COLUMNS}) {tansu.source('db.public.t', format='debezium-json', on_error='skip')}")
    route = {"type": "io.debezium.transforms.ByLogicalTableRouter", "topic.regex": "(.*)_.", "topic.replacement": "$1"}
    settings = {f"transforms.route.{name}": value for name, value in route.items()} | {"transforms": "route"}
    with Upstream() as upstream:
        upstream.sql(f"CREATE TABLE t_1 ({COLUMNS}); CREATE TABLE t_2 ({COLUMNS})")
        upstream.sql("INSERT INTO t_1 VALUES (1, 'a'), (2, 'b'); INSERT INTO t_2 VALUES (1, 'a')")
        with debezium.running(upstream, tansu, tmp_path, **settings):
            upstream.sql(
                "INSERT INTO t_2 VALUES (2, 'moved'); DELETE FROM t_1 WHERE id = 2; INSERT INTO t_1 VALUES (3, 'c')"
            )
            until(lambda: patiently(cluster.sql, "SELECT 1 FROM t WHERE id = 3"), "all events have been read")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, "a"), (2, "moved"), (3, "c")]
    assert cluster.value("SELECT count(*) FROM t_rejected") == 1


def test_a_lost_column_is_noticed_in_another_workers_partition(launch, mock):
    """With two workers, the partitions 0 and 1 have different readers."""
    topic = Topic(launch(workers=2), mock, format="debezium-json", key_partitioning="fixed")
    topic.follow(COLUMNS)
    topic.send(Debezium(s=TEXT).at(10).insert(id=1, s="x"))
    topic.send(Debezium(renamed=TEXT).at(20, 5).insert(id=2, renamed="y"), partition=1)
    with refused("22000", "field_aliases"):
        topic.rows()
