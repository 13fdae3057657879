"""Nodes that are not who, or not where, they seem: on a copy of the store, at another's address, or behind a path that changes bits."""

import contextlib
import os
import shutil
import signal
import time

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import RESUME_S, Stream, in_background, patiently, seconds_until, until
from harness.cluster import with_flags

TABLE = "CREATE TABLE t (id bigint PRIMARY KEY, v text)"
SCHEMA = pa.schema([("id", pa.int64()), ("v", pa.string())])
#: It can safely be sent again.
UPSERT = "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 100) AS n ON CONFLICT (id) DO UPDATE SET v = excluded.v"


def send_one(url, producer, offset):
    """Opens a stream, sends a batch, and waits for its acknowledgement."""
    writer, reader = flight.connect(url).do_put(flight.FlightDescriptor.for_path("t", producer), SCHEMA)
    writer.write_with_metadata(pa.record_batch({"id": [offset], "v": [producer]}, SCHEMA), b'{"offset": %d}' % offset)
    writer.done_writing()
    answer = reader.read()
    writer.close()
    assert answer is not None


def snapshot(cluster, folder, copy):
    """Copies a folder as of one moment, as a snapshot of the file system would."""
    with cluster.paused(*cluster.nodes):
        time.sleep(0.2)
        return shutil.copytree(folder, copy)


def await_row(cluster, name, condition):
    query = f"SELECT * FROM seamline.nodes WHERE name = '{name}' AND {condition}"
    return until(lambda: patiently(cluster.sql, query), f"{name} is listed with {condition}")[0]


def assert_commits(cluster):
    assert seconds_until(lambda: cluster.sql(UPSERT), RESUME_S) is not None, f"nothing commits: {cluster.states()}"


def rows_in_the_store(cluster):
    """What `t` has once all nodes have lost their caches."""
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    return patiently(cluster.value, "SELECT count(v) FROM t")


def swap_store(cluster, away, back):
    with cluster.paused(*cluster.nodes):
        time.sleep(0.2)
        (cluster.folder / "store").rename(cluster.folder / away)
        (cluster.folder / back).rename(cluster.folder / "store")


def unmount(cluster):
    (cluster.folder / "mount-point").mkdir()
    swap_store(cluster, "volume", "mount-point")


def mount_again(cluster):
    swap_store(cluster, "mount-point", "volume")


@pytest.mark.parametrize("has_own_log", [False, True], ids=["with its log", "without its log"])
def test_a_store_folder_that_is_away_for_a_moment_loses_nothing(launch, tmp_path, has_own_log):
    """Unmounting leaves an empty folder at its path. That is an outage: nothing is written there, and no node gives up."""
    cluster = launch(barrier_interval="250ms", **({"meta": tmp_path / "log"} if has_own_log else {}))
    cluster.sql(TABLE)
    stream = Stream(cluster, "t", SCHEMA)

    stream.send(1, [(0, "first")])
    stream.await_offset(1)
    unmount(cluster)
    stream.send(2, [(key, os.urandom(16).hex()) for key in range(1, 200)])
    time.sleep(3)
    mount_again(cluster)
    counts = [2, 201]
    with contextlib.suppress(flight.FlightUnavailableError):
        stream.await_offset(2)
        counts = [201]
    assert seconds_until(lambda: cluster.sql("INSERT INTO t VALUES (-1, 'last')"), RESUME_S) is not None
    assert rows_in_the_store(cluster) in counts


@pytest.mark.parametrize("case", ["with its log", "without its log", "with a wiped coordinator"])
def test_nodes_that_restart_while_their_store_is_unmounted_wait_for_it(launch, tmp_path, case):
    """A coordinator that has lost its own folder founds a cluster, but no worker joins that."""
    cluster = launch(workers=1, restart=True, **({"meta": tmp_path / "log"} if case == "without its log" else {}))
    cluster.sql(TABLE, UPSERT)
    until(lambda: all(os.path.exists(f"{node.dir}/served") for node in cluster.nodes), "the nodes have noted their cluster")
    if case == "with a wiped coordinator":
        os.remove(cluster.folder / "coordinator-0/served")
    unmount(cluster)
    for node in cluster.nodes:
        os.kill(node.pid, signal.SIGKILL)
    until(lambda: cluster.logged("no longer holds the cluster"), "a node says what it waits for")
    until(lambda: len(cluster.logged(" port=")) == 4, "both nodes have their ports again")
    with pytest.raises(psycopg.OperationalError, match="still starting|no longer holds"):
        cluster.sql(TABLE)

    cluster.nodes = cluster.listed()
    mount_again(cluster)
    patiently(cluster.sql, "FLUSH")
    assert cluster.value("SELECT count(*) FROM t") == 100
    cluster.nodes = cluster.listed()


def test_up_refuses_an_empty_mount_point_but_starts_afresh_once_its_default_store_is_removed(launch):
    cluster = launch(workers=1)
    cluster.sql(TABLE)
    cluster.kill()
    shutil.rmtree(store := cluster.folder / "store")
    store.mkdir()
    with pytest.raises(AssertionError, match="has exited"):
        cluster.start()
    assert cluster.logged("mount it again") and not list(store.iterdir())

    store.rmdir()
    cluster.start()
    cluster.sql(TABLE)


def launch_with_a_replica(launch, tmp_path, part):
    """A `part` of one worker's mount comes to show a replica, which has all that the store had."""
    store, mount = tmp_path / "store", tmp_path / "mount"
    cluster = launch(store=store, meta=tmp_path / "log")
    cluster.sql(TABLE)
    mount.mkdir()
    for path in store.iterdir():
        (mount / path.name).symlink_to(path)
    cluster.restart("worker-2", store=mount)
    cluster.pass_commits(2)
    with cluster.paused(*cluster.nodes):
        time.sleep(0.2)
        (mount / part).unlink() if part else shutil.rmtree(mount)
        shutil.copytree(store / part, mount / part)
    return cluster


def test_nothing_is_acknowledged_that_a_worker_has_written_to_a_copy_of_the_store(launch, tmp_path):
    cluster = launch_with_a_replica(launch, tmp_path, "")
    assert_commits(cluster)
    assert rows_in_the_store(cluster) == 100


def test_a_worker_whose_objects_alone_go_to_a_copy_is_left_out(launch, tmp_path):
    cluster = launch_with_a_replica(launch, tmp_path, "objects")
    assert_commits(cluster)
    assert rows_in_the_store(cluster) == 100


def test_a_worker_that_still_names_the_old_copy_of_a_moved_store_gets_no_partitions(launch, tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    cluster = launch(store=old, meta=tmp_path / "log", workers=2)
    cluster.sql(TABLE, UPSERT)
    coordinator, (moved, forgotten) = cluster.leader(), cluster.workers
    for node in (coordinator, moved, forgotten):
        cluster.stop(node, signal.SIGKILL)
    shutil.copytree(old, new)

    for node, store in [(moved, new), (forgotten, old), (coordinator, new)]:
        time.sleep(3 * (node is coordinator))
        node.pid = cluster.spawn_node(with_flags(node.argv, {"store": store}), node.name).pid
        cluster.nodes.append(node)
    patiently(cluster.sql, "INSERT INTO t SELECT n, '' FROM generate_series(101, 200) AS n")
    assert await_row(cluster, forgotten.name, "error LIKE '%--store%'").partitions == 0

    cluster.flags["store"] = new
    assert rows_in_the_store(cluster) == 200


def test_a_worker_of_a_snapshot_of_the_store_does_not_stop_the_original(cluster, tmp_path):
    """The copied log names the original's leader."""
    cluster.sql(TABLE, UPSERT)
    cluster.start_newcomer("worker-3", store=snapshot(cluster, cluster.folder / "store", tmp_path / "copy"))
    assert await_row(cluster, "worker-3", "error LIKE '%--store%'").partitions == 0
    assert_commits(cluster)


@pytest.mark.parametrize("has_new_leader", [True, False], ids=["under a new leader", "under the same leader"])
def test_a_delete_in_a_copy_of_the_store_spares_the_original(cluster, tmp_path, has_new_leader):
    """So do a DROP and a stream, although the copy's last commit names the original's workers, and its log their leader."""
    cluster.sql(TABLE, UPSERT, "CREATE TABLE u (n int)")
    copy = snapshot(cluster, cluster.folder / "store", tmp_path / "copy")
    if has_new_leader:
        cluster.stop(leader := cluster.leader(), signal.SIGKILL)
        cluster.revive(leader)
    scanner = cluster.start_newcomer("scanner", store=copy, backfill_only=True)

    def in_the_copy(statement):
        with psycopg.connect(scanner.sql, autocommit=True) as connection:
            connection.execute(statement)

    attempts = [lambda: in_the_copy("DELETE FROM t"), lambda: in_the_copy("DROP TABLE u"), lambda: send_one(scanner.flight, "p", 1)]
    assert [it.result() for it in [in_background(seconds_until, attempt, 8) for attempt in attempts]] == [None] * 3
    assert patiently(cluster.value, "SELECT count(*) FROM t WHERE v = md5(id::text)") == 100
    assert cluster.sql("SELECT * FROM u") == []


def test_the_coordinator_of_a_copy_takes_over_although_the_originals_leader_answers(cluster, tmp_path):
    cluster.sql(TABLE, UPSERT)
    copy = snapshot(cluster, cluster.folder / "store", tmp_path / "copy")
    flags = {"name": "of-the-copy", "dir": cluster.folder / "of-the-copy", "port": 0, "store": copy}
    cluster.spawn_node(with_flags(cluster.leader().argv, flags), "of-the-copy")
    worker = cluster.start_newcomer("worker-0", folder="its-worker", store=copy)

    def delete_in_the_copy():
        with psycopg.connect(worker.sql, autocommit=True) as connection:
            connection.execute("DELETE FROM t WHERE id > 10")
            assert connection.execute("SELECT count(*) FROM t").fetchall() == [(10,)]

    assert seconds_until(delete_in_the_copy, 3 * RESUME_S) is not None
    assert cluster.value("SELECT count(*) FROM t") == 100


def test_a_newcomer_that_advertises_another_workers_address_stops_nothing(cluster):
    cluster.sql(TABLE, UPSERT)
    cluster.start_newcomer("worker-3", peer_advertise=cluster.node("worker-1").peer)
    assert "can't dial worker-3" in await_row(cluster, "worker-3", "state = 'unreachable'").error
    assert_commits(cluster)


def test_a_producer_is_fenced_although_a_newcomer_advertises_another_workers_address(cluster):
    """Its name sorts first, so nobody would dial it for frames. A batch that is sent again, to another worker, applies once."""
    cluster.sql("CREATE TABLE t (id bigint, v text)")
    newcomer = cluster.start_newcomer("a-worker", peer_advertise=cluster.node("worker-1").peer)
    await_row(cluster, "a-worker", "state <> 'joining'")
    producers, sound = [f"p{number}" for number in range(16)], cluster.workers[0].flight

    def produce(producer):
        for url, offset in [(sound, 1), (newcomer.flight, 2), (sound, 2)]:
            took = seconds_until(lambda: send_one(url, producer, offset), RESUME_S)
            assert took is not None or url != sound, "a sound worker takes no stream"

    for sending in [in_background(produce, producer) for producer in producers]:
        sending.result()
    rows = patiently(cluster.sql, "SELECT v, id FROM t")
    assert sorted(map(tuple, rows)) == sorted((producer, offset) for producer in producers for offset in (1, 2))


def test_a_second_process_with_a_workers_name_and_address_stops_no_stream(launch):
    """As on a cloned machine. It waits for the first to go, also when a new leader hears of it first."""
    cluster = launch(barrier_interval="250ms")
    cluster.sql(TABLE)
    leader, original = cluster.leader(), cluster.node("worker-2")
    cluster.start_newcomer("worker-2", folder="clone", peer_advertise=original.peer)

    def send(offsets):
        time.sleep(2)
        for offset in offsets:
            took = seconds_until(lambda: send_one(cluster.workers[0].flight, "p", offset), RESUME_S)
            assert took is not None, f"no acknowledgement, after {len(cluster.logged('starts from epoch'))} generations"

    send(range(1, 4))
    cluster.stop(leader, signal.SIGKILL)
    with cluster.paused(original):
        cluster.revive(leader)
    send(range(4, 7))


@pytest.mark.parametrize("path", ["between workers", "to the leader"])
def test_a_bit_that_flips_between_two_workers_changes_no_row(cluster, path):
    relay = cluster.put_behind_relay("worker-2" if path == "between workers" else cluster.leader().name)
    flipped = []

    def flip_once(data):
        if flipped or b"pay 100 dollars" not in data:
            return data
        flipped.append(True)
        return data.replace(b"pay 100 dollars", b"pay 900 dollars", 1)

    relay.change = flip_once
    # A row goes to its owner, and a column's default to the leader.
    value, default = ("'pay 100 dollars'", "''") if path == "between workers" else ("DEFAULT", "'pay 100 dollars'")
    create = f"CREATE TABLE IF NOT EXISTS t (id bigint PRIMARY KEY, v text DEFAULT {default})"
    insert = "INSERT INTO t VALUES " + ", ".join(f"({key}, {value})" for key in range(100))

    def write():
        with contextlib.suppress(psycopg.errors.StatementCompletionUnknown):
            return cluster.sql(create, insert, "SELECT true")

    until(lambda: patiently(write), "the rows are written")
    assert flipped
    assert [tuple(row) for row in patiently(cluster.sql, "SELECT v, count(*) FROM t GROUP BY v")] == [("pay 100 dollars", 100)]
