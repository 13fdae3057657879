"""A Kafka sink that is created again takes its topic over as it is, and no reader loses a live row."""

import pytest
from confluent_kafka import Producer

from connectors.test_kafka_sinks import await_same_rows, sink
from harness import patiently, refused, until
from harness.clocks import wrong_clock
from harness.kafka import Tansu
from harness.limited_broker import LimitedBroker
from harness.readback import Readback
from harness.registry import Registry


def raw(data, _is_key):
    return data


@pytest.mark.parametrize("format", ["json", "avro"])
def test_a_sink_that_is_created_again_must_spell_its_keys_as_before(stack, mock, launch, format):
    options = {"format": format} | (
        {"schema_registry": stack.enter_context(Registry()).url} if format == "avro" else {}
    )
    cluster = launch(workers=1)
    mock.create("out", 2)
    cluster.sql(
        "CREATE TABLE t (a int, b numeric(5, 1), v text, PRIMARY KEY (a, b))",
        "INSERT INTO t VALUES (1, 2, 'x'), (3, 4, 'y')",
        "CREATE MATERIALIZED VIEW as_text AS SELECT a::text, b, v FROM t",
        "CREATE MATERIALIZED VIEW finer AS SELECT a, b::numeric(5, 2), v FROM t",
        "CREATE MATERIALIZED VIEW same AS SELECT upper(v) AS v, b, a FROM t",
        sink(mock, "t", "a, b", **options),
    )
    topic = stack.enter_context(Readback(mock, "out", raw))
    until(lambda: len(topic.poll()) == 2, "the topic has the rows")
    cluster.sql("DROP SINK s")
    for relation, key in [("t", "b, a"), ("t", "a"), ("t", "a, b, v"), ("as_text", "a, b"), ("finer", "a, b")]:
        with refused("22023", "use a new topic"):
            cluster.sql(sink(mock, relation, key, **options))
    cluster.sql(sink(mock, "same", "a, b", **options))
    until(lambda: len(topic.poll()) >= 4, "the topic has the new rows")
    assert len(topic.rows) == 2 and all(it.value for it in topic.messages)


def test_a_sink_that_is_created_again_after_partitions_were_added_moves_no_key(stack, tmp_path, launch):
    broker = stack.enter_context(LimitedBroker(partitions=2))
    tansu = stack.enter_context(Tansu(tmp_path, broker))
    tansu.create("out", 3)
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)", sink(tansu, "t"))
    with Readback(tansu, "out") as topic:
        topic.await_rows(cluster.sql("SELECT * FROM t"))
    broker.partitions = 3
    topic = stack.enter_context(Readback(tansu, "out"))
    for id in 101, 102:
        cluster.sql("DROP SINK s", sink(tansu, "t"), f"INSERT INTO t VALUES ({id})")
        topic.await_rows(cluster.sql("SELECT * FROM t"))
        assert len(topic.messages) == id and {it.raw.partition() for it in topic.messages} == {0, 1}


def test_a_sink_that_is_created_again_on_a_worker_whose_clock_is_behind_runs(stack, mock, tmp_path, launch):
    cluster = launch(workers=2)
    cluster.restart("worker-1", wrong_clock(tmp_path, -600))
    mock.create("out", 1)
    patiently(cluster.sql, "FLUSH")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", sink(mock, "t"))
    topic = stack.enter_context(Readback(mock, "out"))
    topic.await_rows([(1,)])
    cluster.sql("DROP SINK s", sink(mock, "t"), "INSERT INTO t VALUES (2)", worker=1)
    topic.await_rows([(1,), (2,)])


def test_a_key_that_only_changes_its_spelling_stays_for_a_reader(mock, launch):
    cluster = launch(workers=1)
    mock.create("out", 1)
    cluster.sql(
        "CREATE TABLE t (n int PRIMARY KEY, id numeric)",
        "INSERT INTO t SELECT n, n FROM generate_series(1, 20) n",
        sink(mock, "t"),
        f"CREATE TABLE back (n int, id numeric(9, 2) PRIMARY KEY) {mock.source('out', format='upsert-json')}",
    )
    until(lambda: cluster.value("SELECT count(*) FROM back") == 20, "the rows have come back")
    cluster.sql("UPDATE t SET id = round(id, 2)")
    for n in 21, 22:
        cluster.sql(f"INSERT INTO t VALUES ({n}, {n}.00)")
        until(lambda n=n: cluster.sql(f"SELECT * FROM back WHERE n = {n}"), "a later row has come back")
    await_same_rows(cluster, "back", "t")


def test_a_successor_with_another_key_is_refused_though_the_last_messages_are_tombstones(stack, mock, launch):
    cluster = launch(workers=1)
    mock.create("out", 2)
    cluster.sql("CREATE TABLE t (a int, b int)", "INSERT INTO t SELECT n, n FROM generate_series(1, 500) n")
    topic = stack.enter_context(Readback(mock, "out"))
    for statement in sink(mock, "t", "a, b"), "DELETE FROM t WHERE a > 100":
        topic.await_rows(cluster.sql(statement, "SELECT * FROM t"))
    with refused("22023", "use a new topic"):
        cluster.sql("DROP SINK s", sink(mock, "t", "b, a"))


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize("type, first, second", [("numeric", "1.0", "1.00"), ("float8", "0", "-0")])
def test_a_sink_is_down_while_two_rows_spell_one_key_differently(stack, mock, launch, type, first, second, has_index):
    cluster = launch(workers=1)
    mock.create("out", 2)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, k {type})", *["CREATE INDEX ON t (k) INCLUDE (id)"] * has_index)
    cluster.sql(f"INSERT INTO t VALUES (1, '{first}')", sink(mock, "t", "k"))
    topic = stack.enter_context(Readback(mock, "out", raw))
    until(topic.poll, "the topic has the row")
    cluster.sql(f"INSERT INTO t VALUES (2, '{second}')")
    assert "several rows" in until(lambda: cluster.value("SELECT error FROM seamline.sinks"), "the sink is down")
    cluster.sql("DELETE FROM t WHERE id = 1")
    until(lambda: len(topic.poll()) == 3, "the sink has gone on")
    cluster.sql(f"CREATE TABLE copy (id int, k numeric(9, 2) PRIMARY KEY) {mock.source('out', format='upsert-json')}")
    assert cluster.sql("SELECT id FROM copy") == [(2,)]


def test_a_sink_can_be_created_again_after_its_schema_was_renamed(stack, mock, launch):
    cluster = launch(workers=1)
    mock.create("out", 2)
    cluster.sql("CREATE SCHEMA next", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.sql(sink(mock, "t", name="next.s"))
    topic = stack.enter_context(Readback(mock, "out"))
    topic.await_rows([(1,)])
    cluster.sql("ALTER SCHEMA next RENAME TO live")
    with refused("22023", 'the sink "live.s" already writes'):
        cluster.sql(sink(mock, "t", name="live.other"))
    cluster.sql("DROP SINK live.s")
    with refused("22023", 'a sink named "next.s"'):
        cluster.sql(sink(mock, "t", name="live.other"))
    cluster.sql(sink(mock, "t", name="live.s"), "UPDATE t SET id = 2")
    topic.await_rows([(2,)])


def test_a_sink_does_not_take_the_topic_of_its_namesake_in_another_schema(stack, mock, launch):
    cluster = launch(workers=1)
    mock.create("out", 1)
    cluster.sql("CREATE SCHEMA staging", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.sql(sink(mock, "t", name="s"))
    stack.enter_context(Readback(mock, "out")).await_rows([(1,)])
    one_broker = mock.settings["bootstrap.servers"].split(",")[0]
    with refused("22023", 'the sink "s" already writes'):
        cluster.sql(sink(mock, "t", name="staging.s", brokers=one_broker))


def test_a_sink_does_not_take_the_topic_of_its_namesake_in_another_schema_of_another_cluster(stack, mock, launch):
    live, other = launch(workers=1), launch(workers=1)
    mock.create("out", 1)
    for cluster, schema in (live, "prod"), (other, "staging"):
        cluster.sql(f"CREATE SCHEMA {schema}", "CREATE TABLE t (id int PRIMARY KEY)")
    live.sql("INSERT INTO t VALUES (1)", sink(mock, "t", name="prod.s"))
    stack.enter_context(Readback(mock, "out")).await_rows([(1,)])
    with refused("22023", 'a sink named "prod.s"'):
        other.sql(sink(mock, "t", name="staging.s"))


def test_a_sink_knows_its_messages_in_batches_that_were_compressed_anew(stack, mock, launch):
    """A mirror does that, and so does a topic with its own `compression.type`."""
    cluster = launch(workers=1)
    mock.create("out", 1)
    mock.create("mirror", 1)
    rows = "SELECT n, repeat('terms ', 1000) FROM generate_series(1, 100) n"
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, note text)", f"INSERT INTO t {rows}", sink(mock, "t"))
    topic = stack.enter_context(Readback(mock, "out"))
    topic.await_rows(cluster.sql("SELECT * FROM t"))
    producer = Producer(mock.settings | {"compression.type": "zstd", "linger.ms": 10_000})
    producer.list_topics("mirror", timeout=30)
    for message in (it.raw for it in topic.messages):
        producer.produce("mirror", message.value(), message.key(), headers=message.headers())
    assert not producer.flush(30)
    cluster.sql("DROP SINK s", f"CREATE SINK s FROM t {mock.source('mirror', primary_key='id')}")
    cluster.sql("DELETE FROM t WHERE id > 1")
    stack.enter_context(Readback(mock, "mirror")).await_rows(cluster.sql("SELECT * FROM t"))


def test_a_sink_does_not_take_the_topic_of_a_live_one_that_has_had_its_name(stack, mock, launch):
    cluster = launch(workers=1)
    mock.create("out", 1)
    cluster.sql("CREATE SCHEMA live", "CREATE TABLE t AS SELECT 1 AS id", sink(mock, "t", name="live.s"))
    stack.enter_context(Readback(mock, "out")).await_rows([(1,)])
    cluster.sql("ALTER SCHEMA live RENAME TO old", "CREATE SCHEMA live", "CREATE TABLE u AS SELECT 2 AS id")
    first_broker = mock.settings["bootstrap.servers"].split(",")[0]
    with refused("22023", 'the sink "old.s" already writes'):
        cluster.sql(sink(mock, "u", name="live.s", brokers=first_broker))
