"""Nodes die, pause, come and go, while writes flow and backfills run. That may cost time, and nothing else."""

import contextlib
import os
import shutil
import signal
import threading
import time

import psycopg
import pytest

from harness import LAGGING_COMMITS, PATIENCE_S, Cluster, churn, in_background, patiently, seamline, until
from harness.bucket import Bucket, Relay
from harness.cluster import BINARY
from harness.loads import STAGING
from shop import CUSTOMERS, PLANS, WITNESSES, orders

#: Longer than it takes a node to give up on another.
OUTAGE_S = 6

on_both_logs = pytest.mark.parametrize("bucket", ["folder", "etcd"], indirect=True)


@pytest.fixture
def bucket(request):
    """SeaweedFS and etcd, for the tests that ask for "etcd"."""
    with Bucket() if getattr(request, "param", None) == "etcd" else contextlib.nullcontext() as bucket:
        yield bucket


@pytest.fixture
def cluster(request, bucket):
    flags = (bucket.flags() if bucket else {}) | getattr(request, "param", {})
    with Cluster(coordinators=2, **LAGGING_COMMITS, **flags) as cluster:
        yield cluster


@contextlib.contextmanager
def midway(oracle):
    """Runs the block amid writes, a ready view and backfills; then lets these finish, and checks everything."""
    cluster = oracle.cluster
    feeds = oracle.load(orders(6000), CUSTOMERS)
    oracle.create_views({"standing": WITNESSES["totals"]})
    cluster.await_ready("standing")
    oracle.create_views(PLANS, rate=60)
    with churn(*feeds, through_faults=True):
        cluster.await_scanned("grouped", 100)
        yield
        patiently(cluster.sql, "FLUSH")
        assert cluster.view("grouped").state == "backfilling"
    cluster.set_rate("DEFAULT", *PLANS)
    with churn(*feeds):
        oracle.check_as_writes_flow(epochs=3)


def check_that_commits_go_on(oracle):
    patiently(oracle.cluster.sql, "FLUSH")
    patiently(oracle.check, "orders", "standing")


@pytest.mark.parametrize("wipe", [False, True], ids=["with a stale folder", "with an empty folder"])
def test_a_killed_workers_partitions_go_to_the_others_until_it_is_back(cluster, oracle, wipe):
    with midway(oracle):
        victim = cluster.node("worker-1")
        cluster.stop(victim, signal.SIGKILL)
        check_that_commits_go_on(oracle)
        assert cluster.shares() == {"worker-0": 6, "worker-2": 6}
        if wipe:
            shutil.rmtree(victim.dir)
        cluster.revive(victim)
        assert cluster.shares() == {"worker-0": 4, "worker-1": 4, "worker-2": 4}


def test_a_flush_settles_a_write_that_timed_out_during_a_recovery(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    for attempt in range(4):
        victim, count = cluster.node("worker-1"), f"SELECT count(*) FROM t WHERE id = {attempt}"
        with cluster.connect() as session:
            session.execute("SET statement_timeout = 50")
            cluster.stop(victim, signal.SIGKILL)
            with pytest.raises(psycopg.Error):
                session.execute(f"INSERT INTO t VALUES ({attempt})")
        patiently(cluster.sql, "FLUSH")
        settled = cluster.value(count)
        cluster.pass_commits(2)
        assert cluster.value(count) == settled
        cluster.revive(victim)


@pytest.mark.parametrize("cluster", [{"restart": True}], indirect=True, ids=["restart"])
def test_up_restarts_nodes_that_die(cluster, oracle):
    with midway(oracle):
        for victim in (cluster.node("worker-1"), cluster.leader()):
            os.kill(victim.pid, signal.SIGKILL)
            until(lambda: victim.pid not in [node.pid for node in cluster.listed()], f"{victim.name} runs again")
            cluster.nodes = cluster.listed()
            check_that_commits_go_on(oracle)
            until(lambda: len(cluster.shares()) == 3, "all workers have partitions")


def test_up_restarts_a_node_that_it_could_not_start_at_first(launch):
    cluster = launch(workers=1, restart=True)
    victim = cluster.leader()
    log = cluster.folder / f"{victim.name}.log"
    log.unlink()
    log.mkdir()
    os.kill(victim.pid, signal.SIGKILL)
    until(lambda: "can't start" in (cluster.folder / "up.log").read_text(), "a start has failed")
    log.rmdir()
    until(lambda: victim.pid not in [node.pid for node in cluster.listed()], f"{victim.name} runs again")
    cluster.nodes = cluster.listed()
    patiently(cluster.sql, "FLUSH")


@pytest.mark.parametrize("zeros", [0, 4096])
def test_up_restarts_a_node_that_died_while_the_binary_was_empty(launch, tmp_path, monkeypatch, zeros):
    """As a copy to a full disk leaves it."""
    binary = tmp_path / "seamline"
    shutil.copy(BINARY, binary)
    monkeypatch.setattr("harness.cluster.BINARY", binary)
    cluster = launch(workers=1, restart=True)
    victim = cluster.leader()
    binary.unlink()
    binary.write_bytes(bytes(zeros))
    binary.chmod(0o755)
    os.kill(victim.pid, signal.SIGKILL)
    until(lambda: (cluster.folder / "up.log").read_text().count(victim.name) >= 2, "a start has failed")
    shutil.copy(BINARY, tmp_path / "new")
    (tmp_path / "new").replace(binary)
    until(lambda: any(it.name == victim.name and it.running and it.pid != victim.pid for it in cluster.listed()), "it runs again")
    cluster.nodes = cluster.listed()
    patiently(cluster.sql, "FLUSH")


def test_the_status_of_a_cluster_that_was_killed_is_not_that_of_another_on_its_port(launch):
    cluster, other = launch(workers=1), launch(workers=1)
    cluster.kill()
    listing = cluster.folder / "cluster.json"
    listing.write_text(listing.read_text().replace(cluster.workers[0].sql, other.workers[0].sql))
    until(lambda: "no cluster is running" in seamline("status", "--dir", cluster.folder).stderr, "it is known to be down")
    cluster.start()


def test_the_status_of_a_killed_cluster_without_its_nodes_folders_is_not_that_of_another(launch):
    cluster, other = launch(workers=1), launch(workers=1)
    cluster.kill()
    cluster.wipe_node_folders()
    listing = cluster.folder / "cluster.json"
    listing.write_text(listing.read_text().replace(cluster.workers[0].sql, other.workers[0].sql))
    until(lambda: "no cluster is running" in seamline("status", "--dir", cluster.folder).stderr, "it is known to be down")
    cluster.start()


def test_a_load_leaves_nothing_if_its_worker_dies_and_had_no_partitions(launch):
    cluster = launch(workers=1)
    scanner = cluster.start_newcomer("scanner", backfill_only=True)
    until(lambda: patiently(cluster.sql, "SELECT * FROM seamline.nodes WHERE name = 'scanner'"), "the scanner has joined")
    tables = lambda: patiently(cluster.sql, STAGING)  # noqa: E731

    def connect():
        with contextlib.suppress(psycopg.OperationalError):
            return psycopg.connect(scanner.sql, autocommit=True)

    with contextlib.closing(until(connect, "the scanner takes sessions")) as connection:
        patiently(connection.execute, "FLUSH")
        loading = in_background(connection.execute, "CREATE TABLE big AS SELECT * FROM generate_series(1, 2000000000)")
        until(lambda: tables() or loading.done(), "the load has begun")
        scanner.process.kill()
        assert loading.exception()
    until(lambda: not tables(), "its staging table is gone")


def test_a_join_and_a_drain_move_few_partitions_and_scan_no_row_twice(cluster, oracle):
    oracle.load(orders(6000))
    oracle.create_views(WITNESSES, rate=200)

    def moves(change):
        """The old and the new owner of each partition that `change` moves."""
        cluster.await_scanned("totals", cluster.view("totals").rows_scanned + 200)
        before = cluster.scans("totals")
        change()
        after = patiently(cluster.scans, "totals")
        assert [scan.partition_id for scan in after] == list(range(12))
        assert all(new.rows_scanned >= old.rows_scanned for old, new in zip(before, after)), "a scan went back"
        return [(old.worker, new.worker) for old, new in zip(before, after) if old.worker != new.worker]

    assert sorted(moves(lambda: cluster.join("worker-3"))) == [(f"worker-{old}", "worker-3") for old in range(3)]
    drained = moves(lambda: cluster.stop(cluster.node("worker-1"), signal.SIGTERM))
    assert sorted(drained) == [("worker-1", f"worker-{new}") for new in (0, 2, 3)]
    assert not cluster.logged("without having handed over")

    cluster.set_rate("DEFAULT", *WITNESSES)
    oracle.check_at_rest()
    assert [cluster.view(name).rows_scanned for name in WITNESSES] == [6000, 6000]


@on_both_logs
def test_a_standby_takes_over_from_a_killed_leader(cluster, oracle):
    with midway(oracle):
        for _ in range(2):
            leader = cluster.leader()
            cluster.stop(leader, signal.SIGKILL)
            check_that_commits_go_on(oracle)
            assert cluster.leader() != leader
            cluster.revive(leader)


@on_both_logs
def test_a_deposed_leader_and_its_worker_wake_and_do_no_harm(cluster, oracle):
    with midway(oracle), cluster.connect(2) as sleeper:
        leader = cluster.leader()
        with cluster.paused(leader, cluster.workers[2]):
            until(lambda: patiently(cluster.leader) != leader, "the standby has taken over")
            check_that_commits_go_on(oracle)
            cluster.sql("CREATE TABLE news (n int)", "INSERT INTO news VALUES (1)")
            # It waits in the socket, so it is the first thing that the worker sees.
            first_read = in_background(patiently, lambda: sleeper.execute("SELECT n FROM news").fetchall())
            cluster.pass_commits(1)
        assert first_read.result(PATIENCE_S) == [(1,)]

        state = f"SELECT state FROM seamline.nodes WHERE name = '{leader.name}'"
        until(lambda: patiently(cluster.sql, state) == [("standby",)], "the old leader stands by")
        until(lambda: len(cluster.shares()) == 3, "the worker is back")
        assert cluster.sql("SELECT n FROM news", worker=2) == [(1,)]

    # Only the store has the rows now, so this shows an object that either should not have deleted.
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    oracle.check()


@pytest.mark.parametrize("bucket", ["etcd"], indirect=True)
@pytest.mark.parametrize("server", ["weed", "etcd"])
def test_commits_stall_in_an_outage_and_resume_by_themselves(bucket, cluster, oracle, server):
    with midway(oracle):
        with cluster.paused(next(process for process in bucket.servers if process.args[0] == server)):
            flush = in_background(patiently, cluster.sql, "FLUSH")
            time.sleep(OUTAGE_S)
            assert not flush.done()
        flush.result(PATIENCE_S)
        check_that_commits_go_on(oracle)


def restart_behind(relay, cluster, name):
    cluster.stop(worker := cluster.node(name), signal.SIGTERM)
    cluster.environment["AWS_ENDPOINT"] = relay.endpoint
    cluster.revive(worker)


@pytest.mark.parametrize("bucket", ["etcd"], indirect=True)
def test_a_worker_that_is_cut_off_from_the_store_is_left_out_until_it_has_it_again(bucket, cluster, oracle):
    with Relay(bucket.port) as relay, midway(oracle):
        restart_behind(relay, cluster, "worker-1")
        mended = threading.Event()
        relay.delay = lambda *_: mended.wait()
        in_background(check_that_commits_go_on, oracle).result(PATIENCE_S)
        assert cluster.shares() == {"worker-0": 6, "worker-2": 6}
        assert "store" in cluster.value("SELECT error FROM seamline.nodes WHERE name = 'worker-1'")
        mended.set()
        until(lambda: len(cluster.shares()) == 3, "the worker is back")


@pytest.mark.parametrize("bucket", ["etcd"], indirect=True)
def test_so_is_a_worker_that_can_read_the_store_but_not_write_it(bucket, cluster, oracle):
    with Relay(bucket.port) as relay, midway(oracle):
        restart_behind(relay, cluster, "worker-1")
        mended = threading.Event()
        relay.delay = lambda method, _: method == "PUT" and mended.wait()
        in_background(check_that_commits_go_on, oracle).result(PATIENCE_S)
        assert cluster.shares() == {"worker-0": 6, "worker-2": 6}
        mended.set()
        until(lambda: len(cluster.shares()) == 3, "the worker is back")


def test_a_rolling_restart_loses_nothing(cluster, oracle):
    cluster.sql("CREATE TABLE restarted (name text)")
    with midway(oracle):
        names = [node.name for node in cluster.nodes]
        for name in names:
            node = cluster.node(name)
            cluster.stop(node, signal.SIGTERM)
            patiently(cluster.sql, "FLUSH")
            cluster.sql(f"INSERT INTO restarted VALUES ('{name}')")
            cluster.revive(node)
            check_that_commits_go_on(oracle)
        assert not cluster.logged("without having handed over")
    assert cluster.sql("SELECT name FROM restarted ORDER BY name") == [(name,) for name in sorted(names)]
