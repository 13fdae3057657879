"""A Kafka sink mends what its topic loses, fits its limits, and deletes no live key when it is cut off."""

import contextlib
import socket
import threading
import time
from pathlib import Path

import psycopg
import pytest

from harness import PATIENCE_S, in_background, patiently, seconds_until, until
from harness.kafka import Tansu
from harness.limited_broker import LimitedBroker
from harness.readback import Readback
from harness.relay import Relay


def poll_for(topic, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        topic.poll()


def await_ids(broker, ids):
    """As a new consumer sees them."""
    with Readback(broker, "out") as topic:
        topic.await_rows((id,) for id in ids)


def send_three_rows(launch, mock):
    cluster = launch(workers=1)
    mock.create("out", 1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)")
    cluster.sql(f"CREATE SINK s FROM t {mock.source('out', primary_key='id')}")
    await_ids(mock, [1, 2, 3])
    until(lambda: cluster.value("SELECT lag_seconds FROM seamline.sinks") is not None, "its round has ended")
    time.sleep(1)
    cluster.pass_commits(3)
    return cluster


def test_a_sink_sends_again_what_its_topic_has_lost_at_the_front(mock, launch):
    cluster = send_three_rows(launch, mock)
    mock.trim("out", 3)
    cluster.sql("INSERT INTO t VALUES (4)")
    await_ids(mock, [1, 2, 3, 4])


def test_a_sink_sends_again_what_its_topic_has_lost_although_other_messages_have_taken_those_offsets(mock, launch):
    mock.hide_ids()
    cluster = send_three_rows(launch, mock)
    cluster.kill()
    mock.delete("out")
    mock.create("out", 1)
    mock.send("out", [(b'{"id":%d}' % id,) * 2 for id in (7, 8, 9, 10)])
    cluster.start()
    await_ids(mock, [1, 2, 3])


def test_rows_of_one_kilobyte_reach_a_topic_that_takes_a_hundred(stack, tmp_path, launch):
    tansu = stack.enter_context(Tansu(tmp_path, stack.enter_context(LimitedBroker(100_000))))
    tansu.create("out", 1)
    launch(workers=1).sql(
        "CREATE TABLE t (id int PRIMARY KEY, note text)",
        """INSERT INTO t SELECT id, string_agg(md5(id || '-' || part), '')
            FROM generate_series(1, 3000) id, generate_series(1, 32) part GROUP BY id""",
        f"CREATE SINK s FROM t {tansu.source('out', primary_key='id')}",
    )
    topic = stack.enter_context(Readback(tansu, "out"))
    until(lambda: topic.poll() and len(topic.rows) == 3000, "the topic has all rows")


def runs_a_kafka_client(node):
    with contextlib.suppress(OSError):
        return any(name.read_text().startswith("rdk:") for name in Path(f"/proc/{node.pid}/task").glob("*/comm"))


def with_a_relay_to_the_leader(stack, launch):
    """A cluster, and a way to cut a worker off: the leader sees the connection end, and the worker hears nothing."""
    cluster, said, silenced = launch(workers=2), {}, set()
    leader = stack.enter_context(Relay(int(cluster.node("coordinator-0").peer.rpartition(":")[2])))

    def note_or_drop(connection, data, is_request):
        if is_request and len(said.get(connection.client, b"")) < 1000:
            said[connection.client] = said.get(connection.client, b"") + data
        return connection.client in silenced

    leader.drops = note_or_drop
    cluster.restart("coordinator-0", peer_advertise=leader.address)
    until(lambda: len(cluster.shares()) == 2, "both workers have partitions")

    def cut_off(worker):
        silenced.update(client for client, data in said.items() if worker.name.encode() in data)
        time.sleep(0.15)
        for end, connection in leader.connections.copy().items():
            if connection.client in silenced and end is not connection.client:
                end.shutdown(socket.SHUT_RDWR)

    return cluster, cut_off


def test_a_worker_that_is_cut_off_sends_no_rows_for_its_successor_to_undo(stack, mock, launch):
    """Its clients' reads tell it of later commits."""
    cluster, cut_off = with_a_relay_to_the_leader(stack, launch)
    mock.create("out", 4)
    patiently(cluster.sql, "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
    cluster.sql(f"CREATE SINK s FROM t {mock.source('out', primary_key='id')}")
    topic = stack.enter_context(Readback(mock, "out"))
    until(topic.poll, "the topic has a row")
    [sender] = until(
        lambda: len(found := list(filter(runs_a_kafka_client, cluster.workers))) == 1 and found, "one sends"
    )
    own, deadline = cluster.workers.index(sender), time.monotonic() + 6

    def repeat(statement, worker):
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.Error):
                cluster.sql(statement, worker=worker)
            time.sleep(0.03)

    clients = [
        in_background(repeat, "SELECT current_epoch()", own),
        in_background(repeat, "INSERT INTO t DEFAULT VALUES", 1 - own),
    ]
    poll_for(topic, 1)
    cut_off(sender)
    for client in clients:
        client.result()
    topic.await_rows(patiently(cluster.sql, "SELECT * FROM t"))
    assert all(it.value for it in topic.messages), "no row was ever deleted"


@pytest.mark.parametrize("is_cut_off", [False, True], ids=["slow", "cut off"])
def test_a_sink_whose_worker_is_cut_off_sends_no_tombstone_for_a_live_key(stack, tmp_path, launch, is_cut_off):
    brokers = stack.enter_context(Relay())
    tansu = stack.enter_context(Tansu(tmp_path, brokers))
    cluster, cut_off = with_a_relay_to_the_leader(stack, launch)
    tansu.create("out", 1)
    patiently(cluster.sql, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    cluster.sql(f"CREATE SINK s FROM t {tansu.source('out', primary_key='id')}")
    topic = stack.enter_context(Readback(tansu, "out"))
    topic.await_rows([(1,)])
    cluster.pass_commits(10)
    [sender] = until(
        lambda: len(found := list(filter(runs_a_kafka_client, cluster.workers))) == 1 and found, "one sends"
    )
    is_held, is_open = threading.Event(), threading.Event()

    def hold_the_sinks_fetch(_connection, data, is_request):
        if is_request and data[4:6] == b"\0\1" and b"rdkafka" not in data and not is_held.is_set():
            is_held.set()
            is_open.wait(10)

    brokers.drops = hold_the_sinks_fetch
    tansu.send("out", [(b'{"id":1}', b'{"id":1}')])  # As a retry that landed twice, it is read back.
    until(lambda: cluster.sql("FLUSH") or is_held.is_set(), "the sink reads its topic back")
    if is_cut_off:
        cut_off(sender)
    other = 1 - cluster.workers.index(sender)
    assert seconds_until(lambda: cluster.sql("INSERT INTO t VALUES (2)", worker=other), PATIENCE_S) is not None
    poll_for(topic, 1)
    is_open.set()
    poll_for(topic, 4)
    assert all(it.value for it in topic.messages), "no row was ever deleted"
