"""A newer binary leaves a running cluster of an earlier release alone, as between the steps of an upgrade."""

import contextlib
import shutil
import signal
import time

import psycopg
import pytest

from harness import patiently, seamline, until
from harness.cluster import BINARY
from harness.processes import is_running
from harness.releases import previous_release, release_of_format_30


def restart_with_the_new_binary(cluster, node):
    cluster.stop(node, signal.SIGKILL)
    cluster.spawn_node([BINARY, *(word for word in node.argv[1:] if word != "--slow-store")], "newer")


@pytest.mark.parametrize("is_asked", [False, True], ids=["idle", "asked"])
def test_a_worker_of_a_newer_release_does_not_stop_the_cluster(launch, is_asked):
    """The old nodes' slow store widens the moment between a commit's copy in the store and its entry in the log."""
    with previous_release():
        cluster = launch(workers=2, slow_store=True)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    restart_with_the_new_binary(cluster, worker := cluster.workers[1])
    deadline = time.monotonic() + (15 if is_asked else 3)
    while time.monotonic() < deadline:
        if is_asked:
            with contextlib.suppress(psycopg.Error), psycopg.connect(worker.sql, connect_timeout=2) as connection:
                connection.execute("SELECT count(*) FROM t")
        time.sleep(0.02)
    assert is_running(cluster.node("coordinator-0").pid, cluster.folder), cluster.logged("another version's format")
    assert patiently(cluster.sql, "INSERT INTO t VALUES (2)", "SELECT count(*) FROM t") == [(2,)]


def test_a_leader_that_restarts_in_a_newer_release_leaves_the_cluster_to_the_old_standby(launch):
    with previous_release():
        cluster = launch(workers=2, coordinators=2)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    leader = cluster.leader()
    [standby] = [node for node in cluster.nodes if node.role == "coordinator" and node is not leader]
    with cluster.paused(standby):
        restart_with_the_new_binary(cluster, leader)
        log = cluster.folder / "newer.log"
        until(lambda: "earlier release" in log.read_text() or "leading" in log.read_text(), "the newer one has decided")
    time.sleep(12)
    assert patiently(cluster.leader) is standby
    assert patiently(cluster.sql, "INSERT INTO t VALUES (2)", "SELECT count(*) FROM t") == [(2,)]


def test_a_copy_of_a_store_is_upgraded_while_the_original_runs_the_earlier_release(launch, tmp_path):
    with previous_release():
        original = launch(workers=1)
    original.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    with original.paused(*original.nodes):
        time.sleep(1)
        shutil.copytree(original.folder / "store", tmp_path / "store")
    for cluster in launch(workers=1, store=tmp_path / "store"), original:
        until(lambda it=cluster: patiently(it.sql, "FLUSH", "SELECT * FROM t"), "it commits")
        assert patiently(cluster.sql, "SELECT * FROM t") == [(1,)]


def test_a_backup_by_a_newer_binary_is_a_way_back(launch, tmp_path):
    with release_of_format_30():
        cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups", check=True)
    with release_of_format_30():
        seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store", check=True)
        restored = launch(workers=1, store=tmp_path / "store")
    assert patiently(restored.sql, "SELECT * FROM t") == [(1,)]


def test_a_release_that_cannot_keep_a_commit_for_long_is_backed_up_by_its_own_binary(launch, tmp_path):
    with previous_release():
        cluster = launch(workers=1)
    back_up = "backup", "--dir", cluster.folder, "--to", tmp_path / "backups"
    refusal = seamline(*back_up)
    assert refusal.returncode != 0 and "use that one's binary" in refusal.stderr, refusal.stderr
    with previous_release():
        seamline(*back_up, check=True)


def test_a_newer_leader_leaves_the_cluster_to_the_old_standby_although_no_old_worker_answers(launch):
    with previous_release():
        cluster = launch(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    until(lambda: cluster.sql("SELECT * FROM seamline.nodes WHERE state = 'standby'"), "there is a standby")
    leader, [worker] = cluster.leader(), cluster.workers
    [standby] = [node for node in cluster.nodes if node.role == "coordinator" and node is not leader]
    cluster.stop(worker, signal.SIGKILL)
    restart_with_the_new_binary(cluster, leader)
    log = cluster.folder / "newer.log"
    until(lambda: "earlier release" in log.read_text() or "leading" in log.read_text(), "the newer one has decided")
    worker.pid = cluster.spawn_node(worker.argv, worker.name).pid
    cluster.nodes.append(worker)
    time.sleep(12)
    assert is_running(standby.pid, cluster.folder), cluster.logged("another version's format")
    assert patiently(cluster.sql, "INSERT INTO t VALUES (2)", "SELECT count(*) FROM t") == [(2,)]
