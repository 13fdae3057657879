"""Nodes that are not who, or not where, they seem: on a copy of the store, at another's address, or behind a path that changes bits."""

import contextlib
import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import RESUME_S, Stream, in_background, patiently, seamline, seconds_until, until
from harness.bucket import Bucket
from harness.cluster import BINARY, with_flags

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


def await_notes(cluster):
    until(lambda: all(os.path.exists(f"{node.dir}/served") for node in cluster.nodes), "the nodes have noted their cluster")


def forget_notes(nodes):
    for node in nodes:
        os.remove(f"{node.dir}/served")


def crash_all(cluster):
    """Kills the nodes, and waits until `up` has started them again."""
    starts = len(cluster.logged(" port=")) + len(cluster.nodes)
    for node in cluster.nodes:
        os.kill(node.pid, signal.SIGKILL)
    until(lambda: len(cluster.logged(" port=")) >= starts, "the nodes have their ports again")
    until(lambda: not {it.pid for it in cluster.nodes} & {it.pid for it in cluster.listed()}, "they are listed")
    cluster.nodes = cluster.listed()


def start_by_hand(cluster, *flags):
    starts = len(cluster.logged(" port=")) + len(cluster.nodes)
    for node in cluster.nodes:
        node.pid = cluster.spawn_node([*node.argv, *flags], node.name).pid
    until(lambda: len(cluster.logged(" port=")) >= starts, "the nodes have their ports")


class Disk:
    """A `folder` that can be mounted `at` another."""

    def __init__(self, parent):
        self.folder, self.at = parent / "disk", parent / "mount point"
        self.folder.mkdir(), self.at.mkdir()

    def mount(self):
        if subprocess.run(["mount", "--bind", self.folder, self.at]).returncode:
            pytest.skip("needs the right to mount")

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.at], capture_output=True)


@pytest.fixture
def disk(tmp_path):
    yield (disk := Disk(tmp_path))
    disk.unmount()


def launch_over_an_old_copy(launch, disk):
    """The store has been copied to the disk, which was then mounted over it. Only there does `t` have rows."""
    cluster = launch(workers=1, store=disk.at / "store", restart=True)
    cluster.sql(TABLE)
    await_notes(cluster)
    cluster.kill()
    forget_notes(cluster.nodes)
    shutil.copytree(disk.at / "store", disk.folder / "store")
    disk.mount()
    cluster.start()
    patiently(cluster.sql, UPSERT)
    await_notes(cluster)
    return cluster


def assert_refuses(cluster, complaint):
    """A node makes the `complaint`, and nothing is acknowledged."""
    until(lambda: cluster.logged(complaint), "a node says what it waits for")
    with pytest.raises(psycopg.OperationalError):
        cluster.sql("CREATE TABLE u (n int)")


def assert_up_refuses(cluster):
    with pytest.raises(AssertionError, match="has exited"):
        cluster.start()
    assert "--accept-rollback" in (cluster.folder / "up.log").read_text().splitlines()[-1]


def assert_has_rows(cluster):
    patiently(cluster.sql, "FLUSH")
    assert patiently(cluster.value, "SELECT count(*) FROM t") == 100
    cluster.nodes = cluster.listed()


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
    """A coordinator that has lost its own folder waits too."""
    cluster = launch(workers=1, restart=True, **({"meta": tmp_path / "log"} if case == "without its log" else {}))
    cluster.sql(TABLE, UPSERT)
    await_notes(cluster)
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


def test_a_worker_with_a_note_stays_out_of_a_cluster_that_nodes_without_have_founded(launch):
    """Those exit once the store is back, and must be told to give up what they have committed."""
    cluster = launch(workers=2)
    cluster.sql(TABLE, UPSERT)
    await_notes(cluster)
    coordinator, (wiped, kept) = cluster.leader(), cluster.workers
    cluster.kill()
    forget_notes([coordinator, wiped])
    coordinator.argv.remove("--resume")
    (store := cluster.folder / "store").rename(cluster.folder / "volume")
    seamline("init", "--store", store, check=True)

    def start(node, **flags):
        process = cluster.spawn_node(with_flags(node.argv, flags), node.name)
        node.pid = process.pid
        cluster.nodes.append(node)
        return process

    starts = len(cluster.logged(" port="))
    founders = start(coordinator, workers=1), start(wiped)
    await_notes(cluster)
    start(kept)
    until(lambda: len(cluster.logged(" port=")) == starts + 3, "all have their ports")
    with pytest.raises(psycopg.OperationalError, match="no longer holds"), psycopg.connect(kept.sql) as connection:
        connection.execute("SELECT * FROM t")

    mount_again(cluster)
    until(lambda: all(it.poll() is not None for it in founders), "the founders have exited")
    cluster.nodes = [kept]
    start(coordinator, accept_rollback=True)
    wiped.argv.append("--accept-rollback")
    cluster.revive(wiped)
    patiently(cluster.sql, "FLUSH")
    assert patiently(cluster.value, "SELECT count(*) FROM t") == 100


def test_a_store_that_is_named_by_a_link_on_its_own_disk_is_waited_for(launch, disk):
    (disk.folder / "v1").mkdir(), (disk.folder / "store").symlink_to("v1")
    disk.mount()
    cluster = launch(workers=1, store=disk.at / "store", restart=True)
    cluster.sql(TABLE, UPSERT)
    await_notes(cluster)
    disk.unmount()
    crash_all(cluster)
    assert_refuses(cluster, "no longer holds the cluster")
    disk.mount()
    assert_has_rows(cluster)


@pytest.mark.parametrize("has_crashed", [False, True], ids=["running", "restarted"])
def test_an_old_copy_beneath_the_mount_is_not_served(launch, disk, has_crashed):
    cluster = launch_over_an_old_copy(launch, disk)
    disk.unmount()
    if has_crashed:
        crash_all(cluster)
    assert_refuses(cluster, "mount it again")
    disk.mount()
    assert_has_rows(cluster)


def test_an_old_copy_that_is_itself_mounted_beneath_the_mount_is_not_served(launch, disk, tmp_path):
    (old_disk := tmp_path / "old disk").mkdir()
    if subprocess.run(["mount", "--bind", old_disk, disk.at]).returncode:
        pytest.skip("needs the right to mount")
    try:
        cluster = launch_over_an_old_copy(launch, disk)
        disk.unmount()
        crash_all(cluster)
        assert_refuses(cluster, "mount it again")
        disk.mount()
        assert_has_rows(cluster)
    finally:
        disk.unmount()


def test_running_workers_follow_no_leader_of_a_copy_from_earlier_in_the_same_term(launch):
    cluster = launch(workers=1)
    cluster.sql(TABLE)
    snapshot(cluster, cluster.folder / "store", cluster.folder / "mount-point")
    cluster.sql(UPSERT, "SELECT count(*) FROM t")
    swap_store(cluster, "volume", "mount-point")
    assert_refuses(cluster, "looking for the leader: the commit log has gone back")
    cluster.kill()
    mount_again(cluster)
    cluster.start()
    assert_has_rows(cluster)


@pytest.mark.parametrize("case", ["rolled back", "moved off its disk", "restored without its disk"])
def test_nodes_with_notes_serve_a_store_that_an_operator_has_put_in_place(launch, disk, tmp_path, case):
    cluster = launch_over_an_old_copy(launch, disk)
    subprocess.run([BINARY, "backup", "--dir", cluster.folder, "--to", tmp_path / "backups"], check=True)
    cluster.kill()
    disk.unmount()
    old, new = disk.at / "store", disk.folder / "store"
    if case == "rolled back":
        shutil.rmtree(new), old.rename(new), disk.mount()
        assert_up_refuses(cluster)
        cluster.flags["accept_rollback"] = True
    elif case == "moved off its disk":
        shutil.rmtree(old), new.rename(old)
    else:
        shutil.rmtree(old)
        subprocess.run([BINARY, "restore", "--from", tmp_path / "backups", "--store", old], check=True)
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    assert patiently(cluster.value, "SELECT count(*) FROM t") == (0 if case == "rolled back" else 100)


@pytest.mark.parametrize("kept", ["worker-0", "coordinator-0"])
def test_one_node_with_its_folder_keeps_a_copy_from_earlier_in_the_last_term_from_being_served(launch, kept):
    """No mount is seen to go, as in a container."""
    cluster = launch(workers=1)
    cluster.sql(TABLE)
    snapshot(cluster, store := cluster.folder / "store", cluster.folder / "old")
    cluster.sql(UPSERT, "FLUSH")
    cluster.kill()
    forget_notes(node for node in cluster.nodes if node.name != kept)
    shutil.rmtree(store), (cluster.folder / "old").rename(store)
    assert_up_refuses(cluster)

    start_by_hand(cluster)
    assert_refuses(cluster, "mount it again")
    cluster.kill()
    start_by_hand(cluster, "--accept-rollback")
    assert patiently(cluster.sql, "FLUSH", "SELECT count(*) FROM t") == [(0,)]


def test_nodes_that_have_all_lost_their_folders_found_no_cluster_on_the_mount_point(launch):
    cluster = launch(workers=1)
    cluster.sql(TABLE, UPSERT)
    cluster.kill()
    cluster.wipe_node_folders()
    (cluster.folder / "store").rename(cluster.folder / "volume")
    start_by_hand(cluster)
    assert_refuses(cluster, "no cluster to resume")
    mount_again(cluster)
    assert patiently(cluster.sql, "FLUSH", "SELECT count(*) FROM t") == [(100,)]


def start_with_bare_coordinators(cluster, *flags):
    """They lack `--resume`, as those of `deploy/` do."""
    for node in cluster.nodes:
        node.argv[:] = [word for word in node.argv if word != "--resume"]
    start_by_hand(cluster, *flags)


def test_a_coordinator_founds_a_cluster_only_in_a_store_that_was_initialized(launch):
    cluster = launch(workers=1)
    cluster.sql(TABLE, UPSERT)
    assert "holds a cluster already" in seamline("init", "--store", cluster.folder / "store").stderr
    cluster.kill()
    cluster.wipe_node_folders()
    (cluster.folder / "store").rename(cluster.folder / "volume")
    start_with_bare_coordinators(cluster)
    assert_refuses(cluster, "run `seamline init`")
    seamline("init", "--store", cluster.folder / "store", check=True)
    assert patiently(cluster.sql, TABLE, "SELECT count(*) FROM t") == [(0,)]


def assert_each_refuses(cluster):
    logs = [cluster.folder / f"{node.name}.log" for node in cluster.nodes]
    until(lambda: all("mount it again" in log.read_text() for log in logs), "each node says what it waits for")
    assert_refuses(cluster, "--accept-rollback")


@pytest.mark.parametrize("is_upgraded", [False, True], ids=["restarted", "upgraded"])
@pytest.mark.parametrize("beneath", ["nothing", "an old copy"])
def test_each_node_that_has_kept_its_folder_refuses_what_is_beneath_the_mount(launch, monkeypatch, beneath, is_upgraded):
    with monkeypatch.context() as earlier:
        if is_upgraded:
            if "SEAMLINE_RELEASED" not in os.environ:
                pytest.skip("set SEAMLINE_RELEASED to the first release's binary")
            earlier.setattr("harness.cluster.BINARY", Path(os.environ["SEAMLINE_RELEASED"]))
        cluster = launch(workers=2, coordinators=2)
        cluster.sql(TABLE)
        cluster.kill()
        forget_notes(node for node in cluster.nodes if os.path.exists(f"{node.dir}/served"))
        store, old = cluster.folder / "store", cluster.folder / "old"
        shutil.copytree(store, old) if beneath == "an old copy" else old.mkdir()
        cluster.start()
        patiently(cluster.sql, UPSERT)
        await_notes(cluster)
        cluster.kill()
    store.rename(cluster.folder / "volume"), old.rename(store)
    for node in cluster.nodes:
        node.argv[0] = str(BINARY)
    start_with_bare_coordinators(cluster)
    assert_each_refuses(cluster)
    mount_again(cluster)
    assert patiently(cluster.sql, "FLUSH", "SELECT count(*) FROM t") == [(100,)]


def test_each_node_that_has_kept_its_folder_refuses_an_empty_bucket_with_an_empty_etcd(stack, launch):
    """Their servers may have started without their disks."""
    real, empty = stack.enter_context(Bucket()), stack.enter_context(Bucket())
    cluster = launch(workers=1, **real.flags())
    cluster.sql(TABLE, UPSERT)
    await_notes(cluster)

    def restart(bucket, *flags):
        cluster.kill()
        cluster.environment |= bucket.flags()["environment"]
        for node in cluster.nodes:
            node.argv[:] = with_flags(node.argv, {"meta": bucket.flags()["meta"]})
        start_with_bare_coordinators(cluster, *flags)

    restart(empty)
    assert_each_refuses(cluster)
    restart(real)
    assert patiently(cluster.sql, "FLUSH", "SELECT count(*) FROM t") == [(100,)]

    cluster.kill()
    forget_notes(node for node in cluster.nodes if node.role == "coordinator")
    (cluster.folder / "worker-0.log").unlink()
    seamline("init", "--store", empty.flags()["store"], env=os.environ | empty.flags()["environment"], check=True)
    restart(empty)
    assert_refuses(cluster, "--accept-rollback")
    assert seconds_until(lambda: cluster.sql(TABLE), 3) is None, "the worker has joined a new cluster"
    restart(empty, "--accept-rollback")
    patiently(cluster.sql, TABLE)


def test_a_note_that_could_not_be_written_is_written_at_a_later_commit(launch):
    cluster = launch(workers=1)
    await_notes(cluster)
    cluster.kill()
    forget_notes(cluster.nodes)
    (note := cluster.folder / "worker-0/served").mkdir()
    cluster.start()
    until(lambda: cluster.logged("can't write"), "the write has failed")
    note.rmdir()
    await_notes(cluster)


@pytest.mark.parametrize("leaves_mount_point", [True, False], ids=["mounted", "automounted"])
def test_up_starts_afresh_where_its_store_was_only_if_it_is_told_to(launch, leaves_mount_point):
    cluster = launch(workers=1)
    cluster.sql(TABLE)
    cluster.kill()
    shutil.rmtree(store := cluster.folder / "store")
    if leaves_mount_point:
        store.mkdir()
    assert_up_refuses(cluster)
    assert not list(store.iterdir())

    cluster.flags["accept_rollback"] = True
    cluster.start()
    cluster.sql(TABLE)


def test_up_grows_again_after_a_fresh_start_with_fewer_workers(launch):
    cluster = launch(workers=2)
    await_notes(cluster)
    cluster.kill()
    shutil.rmtree(cluster.folder / "store")
    cluster.flags |= {"workers": 1, "accept_rollback": True}
    cluster.start()
    del cluster.flags["accept_rollback"]
    cluster.sql(TABLE, UPSERT)
    cluster.kill()
    cluster.flags["workers"] = 2
    cluster.start()
    assert_has_rows(cluster)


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
