"""A Kafka sink sends only committed rows, and each key's last message comes to be its row, whichever side fails."""

import json
import signal
import threading

import pytest
from confluent_kafka import Producer

from harness import in_background, patiently, refused, until
from harness.kafka import Tansu
from harness.producer import churn, recover
from harness.readback import Readback, avro_decoder
from harness.registry import Registry
from harness.relay import Relay
from shop import orders
from typed import TYPED, TYPED_ROWS


@pytest.fixture(params=["mock", "tansu"])
def broker(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def small(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')")
    return cluster


def sink(broker, relation, key="id", name="s", topic="out", **options):
    return f"CREATE SINK {name} FROM {relation} {broker.source(topic, primary_key=key, **options)}"


def start(stack, cluster, broker, relation, key="id", topic="out", name="s"):
    broker.create(topic, 3)
    cluster.sql(sink(broker, relation, key, name, topic))
    return stack.enter_context(Readback(broker, topic))


def await_equal(cluster, topic, relation="t"):
    topic.await_rows(patiently(cluster.sql, f"SELECT * FROM {relation}"))


def await_same_rows(cluster, copy, original):
    query = "SELECT to_json(it)::text FROM {} it ORDER BY 1"
    until(lambda: cluster.sql(query.format(copy)) == cluster.sql(query.format(original)), f"{copy} equals {original}")


def await_down(cluster, saying):
    errors = "SELECT error FROM seamline.sinks WHERE state = 'down'"
    until(
        lambda: any(saying in error for [error] in patiently(cluster.sql, errors)), f"a sink is down, saying {saying}"
    )


def test_each_commit_sends_one_message_for_each_key_that_it_changed(broker, stack, small):
    topic = start(stack, small, broker, "t")
    await_equal(small, topic)
    before = small.value("SELECT current_epoch()")
    with small.commits_held():
        change = "UPDATE t SET v = 'z' WHERE id = 1; DELETE FROM t WHERE id = 2; UPDATE t SET v = v WHERE id = 3"
        writing = in_background(small.sql, change)
        for _ in range(10):
            assert len(topic.poll()) == 3
    writing.result()
    await_equal(small, topic)
    sent = sorted(topic.messages[3:], key=lambda it: it.key["id"])
    assert [(it.key, it.value) for it in sent] == [({"id": 1}, {"id": 1, "v": "z"}), ({"id": 2}, None)]
    assert before < sent[0].epoch == sent[1].epoch <= small.value("SELECT current_epoch()")
    assert small.sql("SELECT name, connector, state FROM seamline.sinks") == [("s", "kafka", "running")]
    assert small.sql("SELECT * FROM seamline.source_offsets") == []

    # A restart repeats nothing.
    small.kill()
    small.start()
    patiently(small.sql, "DELETE FROM t WHERE id = 3")
    await_equal(small, topic)
    assert len(topic.messages) == 6


def test_topics_end_with_their_rows_through_failures_on_both_sides(mock, stack, cluster, oracle):
    [feed] = oracle.load(orders(2000))
    views = {
        "grouped": ("SELECT status, customer, count(*), sum(quantity) FROM orders GROUP BY 1, 2", "customer, status"),
        "filtered": ("SELECT quantity, id, status FROM orders WHERE rush", "id"),
        "indexed": ("SELECT id, status, customer FROM orders WHERE quantity > 10", "customer, id"),
    }
    cluster.sql(*(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, (query, _) in views.items()))
    cluster.sql("CREATE INDEX ON indexed (customer) INCLUDE (id, status)")
    topics = {name: start(stack, cluster, mock, name, key, name, f"{name}_out") for name, (_, key) in views.items()}

    def watch_epochs():
        for topic in topics.values():
            seen = len(topic.poll())
            until(lambda: len({it.epoch for it in topic.poll()[seen:]}) > 1, "the topic has moved on")  # noqa: B023

    with churn(feed, through_faults=True):
        watch_epochs()
        mock.lead("grouped", 0, 1)
        mock.set_up(1, False)
        await_down(cluster, "")
        cluster.stop(node := cluster.workers[1], signal.SIGKILL)
        mock.set_up(1, True)
        watch_epochs()
        cluster.revive(node)
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    feed.reconnect()
    recover(feed)
    for name, topic in topics.items():
        await_equal(cluster, topic, name)


def test_a_message_that_lands_after_its_senders_successor_has_moved_on_is_undone(stack, tmp_path, small):
    relay = stack.enter_context(Relay())
    topic = start(stack, small, stack.enter_context(Tansu(tmp_path, relay)), "t")
    await_equal(small, topic)
    is_held, may_pass = threading.Event(), threading.Event()

    def hold(_connection, data, is_request):
        if is_request and b"LATE" in data:
            is_held.set()
            may_pass.wait()

    relay.drops = hold
    small.sql("INSERT INTO t VALUES (1, 'LATE'), (4, 'LATE')")
    until(is_held.is_set, "a message is on its way")
    small.kill()
    relay.drops = lambda *_: False
    small.start()
    patiently(small.sql, "UPDATE t SET v = 'newer' WHERE id = 1; DELETE FROM t WHERE id = 4")
    await_equal(small, topic)
    seen = len(topic.messages)
    may_pass.set()
    until(lambda: any(it.value and it.value["v"] == "LATE" for it in topic.poll()[seen:]), "the message has landed")
    await_equal(small, topic)


def test_what_other_producers_do_to_keys_is_undone(broker, stack, small):
    topic = start(stack, small, broker, "t")
    await_equal(small, topic)
    like_java = Producer(broker.settings | {"partitioner": "murmur2"})
    like_java.produce("out", None, b'{"id":1}')
    for number in [2, 10, 100, 1000]:
        like_java.produce("out", b'{"id":0,"v":"wrong"}', b'{"id":%d}' % number)
    like_java.flush()
    until(lambda: len(topic.poll()) >= 3 + 2 * 5, "each has been answered")
    await_equal(small, topic)
    assert len({(it.key["id"], it.raw.partition()) for it in topic.messages}) == 6
    for partition in range(3):
        broker.send("out", [(b'{"id":3}', {"id": 3, "v": "wrong" * 9999})], partition)
    until(lambda: len(topic.poll()) >= 13 + 3, "those have come")
    await_equal(small, topic)


def test_a_sink_that_is_created_again_sends_only_the_difference_even_if_the_keys_exceed_its_memory(mock, stack, launch):
    cluster = launch(workers=1, memory="256MiB")
    cluster.sql("CREATE TABLE t (id int, v int)", "INSERT INTO t SELECT n, 0 FROM generate_series(1, 150000) n")
    topic = start(stack, cluster, mock, "t")
    await_equal(cluster, topic)
    cluster.sql("UPDATE t SET v = 1")
    await_equal(cluster, topic)
    cluster.sql("DROP SINK s", "DELETE FROM t WHERE id <= 100", "UPDATE t SET v = 2 WHERE id <= 300", sink(mock, "t"))
    await_equal(cluster, topic)
    assert len(topic.messages) == 300_300


def test_of_two_clusters_sinks_on_one_topic_the_older_gives_way(broker, stack, launch, small):
    topic = start(stack, small, broker, "t")
    await_equal(small, topic)
    other = launch(workers=1)
    other.sql("CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (3, 'x'), (4, 'y')")
    with refused("22023", "take_over"):
        other.sql(sink(broker, "t"))
    other.sql(sink(broker, "t", take_over="true"))
    await_down(small, "has taken over its topic")
    await_equal(other, topic)


def test_a_topic_that_is_made_anew_is_filled_again(tansu, stack, small):
    small.sql(sink(tansu, "t"))
    with Readback(tansu, "out") as topic:
        await_equal(small, topic)
    tansu.delete("out")
    await_down(small, "does not exist")
    tansu.create("out", 2)
    await_equal(small, stack.enter_context(Readback(tansu, "out")))


def test_a_sink_is_down_while_two_rows_have_one_key_or_its_view_fails(mock, stack, small):
    small.sql("CREATE MATERIALIZED VIEW v AS SELECT v, 12 / id AS part FROM t", "INSERT INTO t VALUES (4, 'a')")
    topic = start(stack, small, mock, "v", "v")
    await_down(small, "several rows have the primary_key (v)=(a)")
    assert topic.poll() == []
    small.sql("DELETE FROM t WHERE id = 1")
    await_equal(small, topic, "v")
    small.sql("INSERT INTO t VALUES (6, 'b')")
    await_down(small, "(v)=(b)")
    small.sql("DELETE FROM t WHERE id IN (3, 6); INSERT INTO t VALUES (0, 'zero')")
    await_down(small, "division by zero")
    small.sql("DELETE FROM t WHERE id = 0")
    await_equal(small, topic, "v")
    until(lambda: small.value("SELECT state FROM seamline.sinks") == "running", "the sink is running")


def test_a_sink_goes_on_when_its_relation_is_altered_truncated_or_replaced(mock, stack, small):
    small.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    of_table, of_view = start(stack, small, mock, "t"), start(stack, small, mock, "v", topic="viewed", name="viewed")
    for change in [
        "ALTER TABLE t ADD COLUMN more int DEFAULT 1",
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT max(v) || '!' AS v, id + 1 AS id FROM t GROUP BY 2",
        "TRUNCATE t",
        "INSERT INTO t VALUES (7, 'g')",
    ]:
        small.sql(change)
        of_table.await_rows(small.sql("SELECT id, v FROM t"))
        of_view.await_rows(small.sql("SELECT id, v FROM v"))


def test_values_are_those_of_to_json_and_a_table_reads_them_back(mock, stack, small):
    small.sql(f"CREATE TABLE typed ({TYPED})", f"INSERT INTO typed VALUES {TYPED_ROWS}")
    topic = start(stack, small, mock, "typed", "code, at")
    expected = [json.loads(row) for [row] in small.sql("SELECT to_json(typed)::text FROM typed")]
    topic.await_rows(row.values() for row in expected)
    assert {"code": "ab  ", "at": "23:59:59.999999"} in [it.key for it in topic.messages]
    small.sql(
        f"CREATE TABLE back ({TYPED}) {mock.source('out', format='upsert-json')}",
        "DELETE FROM typed WHERE code = 'none'",
    )
    await_same_rows(small, "back", "typed")


def test_avro_is_read_by_confluents_deserializer_and_by_a_table(mock, stack, small):
    registry = stack.enter_context(Registry())
    avro = {"format": "upsert-avro", "schema_registry": registry.url}
    mock.create("out", 3)
    small.sql(f"CREATE TABLE typed ({TYPED})", 'CREATE TABLE odd (id int, "a b" int)')
    with refused("22023", "no name in Avro"):
        small.sql(sink(mock, "odd", **avro))
    registry.failure = 409
    with refused("22023", 'refuses the schema of "out-value": 409'):
        small.sql(sink(mock, "t", **avro))
    registry.failure = None
    small.sql(sink(mock, "typed", "code, at", **avro), f"INSERT INTO typed VALUES {TYPED_ROWS}")
    assert sorted(registry.subjects) == ["out-key", "out-value"]

    topic = stack.enter_context(Readback(mock, "out", avro_decoder(registry, "out")))
    until(lambda: len(topic.poll()) == 3, "all rows have come")
    rows, texts = (
        small.sql(f"SELECT {it} FROM typed ORDER BY code")
        for it in ["*", "exact::text, span::text, document::text, written::text"]
    )
    expected = [row._asdict() | text._asdict() for row, text in zip(rows, texts, strict=True)]
    assert sorted(topic.rows.values(), key=lambda row: row["code"]) == expected
    small.sql(f"CREATE TABLE back ({TYPED}) {mock.source('out', **avro)}", "DELETE FROM typed WHERE code = 'none'")
    await_same_rows(small, "back", "typed")


def test_what_create_sink_refuses(mock, stack, small):
    await_equal(small, start(stack, small, mock, "t"))
    mock.create("theirs", 1)
    mock.send("theirs", [({"id": 9}, {"id": 9})])
    small.sql("CREATE TABLE documents (body jsonb)")
    for statement, saying in [
        (sink(mock, "t", name="other"), 'the sink "s" already writes'),
        (sink(mock, "t", name="other", topic="theirs"), "messages of another producer"),
        (sink(mock, "t", "", name="other"), '"primary_key" is required'),
        (sink(mock, "t", "nothing", name="other"), "no column"),
        (sink(mock, "t", "id, id", name="other"), "twice"),
        (sink(mock, "documents", "body", name="other"), "cast it to text"),
        (sink(mock, "t", name="other", format="xml"), "must be one of"),
        (sink(mock, "t", name="other", start_at="latest"), 'no option "start_at"'),
        (sink(mock, "t", name="other", sasl_username="ana"), "need a security_protocol"),
    ]:
        with refused("22023", saying):
            small.sql(statement)
    with refused("0A000", "dropped and created again"):
        small.sql("ALTER SINK s SET (primary_key = 'v')")
    with refused("22023", "messages of another producer"):
        small.sql(sink(mock, "t", name="other", topic="theirs", take_over="true"))
    with refused("22023", 'messages of a sink named "s"'):
        small.sql("DROP SINK s", sink(mock, "t", name="other"))


@pytest.mark.parametrize("format", ["json", "avro"])
def test_jsons_null_is_not_read_back_as_sqls(stack, mock, launch, format):
    options = {"format": f"upsert-{format}"}
    if format == "avro":
        options["schema_registry"] = stack.enter_context(Registry()).url
    cluster, columns = launch(workers=1), "(id int PRIMARY KEY, a jsonb[], j json, b jsonb)"
    mock.create("out", 1)
    cluster.sql(f"CREATE TABLE t {columns}", "INSERT INTO t VALUES (1)", sink(mock, "t", **options))
    cluster.sql(f"CREATE TABLE back {columns} {mock.source('out', **options)}")
    query = "SELECT a::text, j::text, b::text FROM "
    for null in "'null'", "NULL":
        cluster.sql(f"""UPDATE t SET a = ARRAY[{null}, NULL, '"null"', '[null]']::jsonb[], j = {null}, b = {null}""")
        until(lambda: cluster.sql(query + "back") == cluster.sql(query + "t"), f"{null} has come back")


def test_another_producers_null_is_sqls_however_it_is_aligned(mock, launch):
    cluster, spaces = launch(workers=1), [b"\t", b"\t\t", b" \t", b"\t  ", b"\n"]
    mock.create("t", 1)
    mock.send("t", [b'{"j": null%s, "a": [null%s]}' % (space, space) for space in spaces])
    cluster.sql(f"CREATE TABLE t (j jsonb, a jsonb[]) {mock.source('t')}")
    assert cluster.sql("SELECT j IS NULL AS j, a[1] IS NULL AS a FROM t") == [(True, True)] * len(spaces)
