"""Messages that Kafka removed before they were read, and histories other than the one that was read."""

import os
import re
import time

import pytest
from confluent_kafka import Producer

from harness import patiently, refused, until
from harness.kafka import Tansu, await_offsets, await_state, mend_markers, offsets
from harness.relay import Relay

ACCEPT = "ALTER TABLE t SET (history = 'partial')"


def await_stop(cluster, saying):
    assert saying in patiently(await_state, cluster, "stopped")
    with refused("55000", saying):
        cluster.sql("SELECT * FROM t")


def test_control_upserts_on_a_topic_that_is_trimmed_after_they_were_read(cluster, mock):
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v text) {mock.source('t', format='upsert-json')}")
    mock.send("t", [(1, {"v": "a"}), (2, {"v": "b"})])
    await_offsets(cluster, {"t/0": 1})
    cluster.kill()
    mock.send("t", [(1, None), (2, {"v": "c"})])
    mock.trim("t", 2)
    cluster.start()
    await_offsets(cluster, {"t/0": 3})
    assert cluster.sql("SELECT * FROM t") == [(2, "c")]


def test_a_new_keyed_table_on_a_trimmed_topic_is_not_silently_partial(cluster, mock):
    for id in range(5):
        mock.send("t", [{"id": id}])
    mock.trim("t", 4)
    with refused("22023", "history = 'partial'"):
        cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {mock.source('t')}")
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {mock.source('t', history='partial')}")
    cluster.sql(f"CREATE TABLE events (id int) {mock.source('t')}")
    assert cluster.sql("SELECT * FROM t") == cluster.sql("SELECT * FROM events") == [(4,)]


def test_a_row_whose_deletion_was_lost_to_retention_is_not_served(cluster, mock):
    """To accept one loss is not to accept the next."""
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {mock.source('t', format='upsert-json')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    mock.send("t", [(1, {"id": 1})])
    await_offsets(cluster, {"t/0": 0})
    for id, lost in (2, 1), (3, 3):
        cluster.kill()
        mock.send("t", [(1, None)])
        mock.send("t", [(id, {"id": id})])
        mock.trim("t", lost + 1)
        cluster.start()
        await_stop(cluster, f"deleted the offsets {lost} to {lost} of t/0")
        with refused("55000", "history = 'partial'"):
            cluster.sql("SELECT * FROM v")
        with refused("55000", "deleted the offsets"):
            cluster.sql("ALTER TABLE t SET (group_id = 'another')")
        cluster.sql(ACCEPT)
        assert cluster.value("SELECT * FROM v") == id
    cluster.sql("REFRESH TABLE t")
    assert cluster.sql("SELECT * FROM t, v") == [(3, 1)]


@pytest.mark.parametrize("read", [0, 1])
def test_messages_that_the_broker_deleted_unread_stop_the_table(cluster, mock, read):
    """Also before any of their partition was read. But a table misses nothing that was deleted before its creation."""
    mock.create("t", 4)
    mock.send("t", [{"n": 0}] * read)
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t')}")
    cluster.kill()
    for n in range(read, 40):
        mock.send("t", [{"n": n, "padding": os.urandom(300_000).hex()}])
    cluster.start()

    reason = patiently(await_state, cluster, "stopped")
    cluster.sql(ACCEPT)
    first = cluster.value("SELECT min(n) FROM t WHERE n > 0")
    assert f"deleted the offsets {read} to {first - 1} " in reason
    assert cluster.value("SELECT count(*) FROM t") == read + 40 - first
    cluster.sql(f"CREATE TABLE later (n int) {mock.source('t')}")
    assert cluster.value("SELECT count(*) FROM later") == 40 - first
    assert cluster.sql("SELECT * FROM later_rejected") == []


@pytest.mark.parametrize("key, format", [("", "json"), ("PRIMARY KEY", "upsert-json")])
def test_a_deleted_marker_is_no_lost_message(stack, cluster, mock, key, format):
    mend_markers(stack, mock, "t")
    producer = Producer(mock.settings | {"transactional.id": "p"})
    producer.init_transactions()
    for n in range(3):
        producer.begin_transaction()
        producer.produce("t", b'{"n": %d}' % n, partition=0)
        producer.commit_transaction()
        if n == 1:
            cluster.sql(f"CREATE TABLE t (n int {key}) {mock.source('t', format=format)}")
            assert cluster.value("SELECT count(*) FROM t") == 2
    until(lambda: mock.committed("seamline-t", "t", 0) == 6, "the position behind the last marker is committed")
    cluster.kill()
    mock.send("t", [{"n": 3}])
    mock.trim("t", 6)
    cluster.start()
    await_offsets(cluster, {"t/0": 6})
    assert cluster.sql("SELECT * FROM t ORDER BY n") == [(n,) for n in range(4)]
    assert cluster.sql("SELECT * FROM t_rejected") == []


@pytest.mark.parametrize(
    "policy, retention_ms, stops", [("compact", 4000, True), ("compact", 3_600_000, False), ("delete", 4000, False)]
)
def test_a_tombstone_that_was_compacted_away_leaves_no_row(cluster, tmp_path, policy, retention_ms, stops):
    """Neither broker compacts. So the relay serves the offsets 0 and 2 from a topic that never had a message at 1:
    it renumbers the second batch, which is known by its offset, its format and its count of messages.
    Only in the first case can the hole have been a tombstone."""
    with Relay() as relay, Tansu(tmp_path, relay) as broker:
        broker.create("t", 1, {"cleanup.policy": policy, "delete.retention.ms": str(retention_ms)})
        cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY, n int) {broker.source('t', format='upsert-json')}")
        broker.send("t", [("deleted", {"n": 1})])
        await_offsets(cluster, {"t/0": 0})
        cluster.kill()
        broker.send("t", [("kept", {"n": 2})])
        relay.change = lambda data: re.sub(rb"(?s)\x00{7}\x01(?=.{8}\x02.{40}\x00{3}\x01)", bytes(7) + b"\x02", data)
        time.sleep(4)
        cluster.start()
        if stops:
            await_stop(cluster, "compaction may have removed deletions")
            cluster.sql(ACCEPT)
        await_offsets(cluster, {"t/0": 2})
        assert cluster.value("SELECT sum(n) FROM t") == 3


def meet_another_history(cluster, mock, **options):
    """While the cluster is down, the topic is made anew, and trimmed to just after the table's offset."""
    mock.hide_ids()
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t', **options)}")
    mock.send("t", [{"n": 1}] * 3)
    await_offsets(cluster, {"t/0": 2})
    cluster.kill()
    mock.delete("t")
    for _ in range(6):
        mock.send("t", [{"n": 10}])
    mock.trim("t", 3)
    cluster.start()


def test_a_table_notices_another_history_whose_first_messages_are_gone(cluster, mock):
    meet_another_history(cluster, mock)
    await_stop(cluster, "topic_identity = 'name'")
    assert offsets(cluster) == {"t/0": 2}

    with refused("22023", "history = 'partial'"):
        cluster.sql("REFRESH TABLE t")
    cluster.sql("ALTER TABLE t SET (topic_identity = 'name')")
    assert cluster.value("SELECT sum(n) FROM t") == 33
    cluster.sql(ACCEPT, "REFRESH TABLE t")
    assert cluster.value("SELECT sum(n) FROM t") == 30


def stops_after_a_restore(cluster, mock, key, elections):
    """The topic goes back to before its leader's elections, gets other messages, and loses those that were read."""
    mock.hide_ids()
    mock.create("t", 4)
    for election in range(elections):
        mock.lead("t", 0, election % 3 + 1)
    mock.send("t", [{"n": 1}])
    cluster.sql(f"CREATE TABLE t (n int {key}) {mock.source('t', topic_identity='name')}")
    cluster.kill()
    mock.delete("t")
    for n in 10, 20:
        mock.send("t", [{"n": n}])
    mock.trim("t", 1)
    cluster.start()
    stopped = "SELECT true FROM seamline.sources WHERE state = 'stopped'"
    query = f"{stopped} UNION SELECT false FROM seamline.source_offsets WHERE last_offset = 1"
    return until(lambda: patiently(cluster.sql, query), "the table has met the other history")[0][0]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_table_notices_another_history_by_its_earlier_leader(cluster, mock, key):
    assert stops_after_a_restore(cluster, mock, key, elections=3)
    cluster.sql("SET background_ddl = true", ACCEPT)
    await_stop(cluster, "REFRESH TABLE")
    assert cluster.sql("REFRESH TABLE t", "SELECT * FROM t") == [(20,)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_refresh_brings_a_table_and_its_views_to_a_topic_that_was_made_anew(cluster, tansu, key):
    tansu.create("t", 3)
    cluster.sql(f"CREATE TABLE t (n int {key}) {tansu.source('t')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    for partition in range(3):
        tansu.send("t", [{"n": partition}, b"bad"], partition)
    await_offsets(cluster, {f"t/{partition}": 1 for partition in range(3)})
    tansu.delete("t")
    tansu.create("t", 2)
    tansu.send("t", [{"n": 10}])
    await_stop(cluster, "REFRESH TABLE")
    cluster.sql("REFRESH TABLE t")
    assert (cluster.value("SELECT * FROM v"), cluster.sql("SELECT * FROM t_rejected")) == (10, [])
    tansu.send("t", [{"n": 20}], partition=1)
    until(lambda: cluster.value("SELECT * FROM v") == 30, "the other partition is read from its start")


def test_refreshes_while_messages_flow_double_none(cluster, mock):
    mock.create("t", 4)
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    for round in range(1, 6):
        for partition in range(4):
            mock.send("t", [{"n": 1}] * 5000, partition)
        cluster.sql("REFRESH TABLE t")
        assert cluster.value("SELECT * FROM v") == round * 20_000
