"""A commit log that is emptied, or restored from a backup, is noticed, costs no acknowledged write, and can be rebuilt."""

import base64
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import urllib.request

import psycopg
import pytest

from harness import Cluster, in_background, known_issue, patiently, refused, seamline, shows_bug, until
from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.processes import is_running
from harness.relay import Relay

SITE_IS_OFF = "--old-site-is-off"


def rebuild_log(cluster, *switches, **flags):
    flags = {"store": cluster.flags.get("store", cluster.folder / "store"), "meta": cluster.flags.get("meta")} | flags
    argv = [text for name, value in flags.items() if value for text in (f"--{name}", value)]
    return subprocess.run([BINARY, "rebuild-log", *argv, *switches], env=cluster.environment, capture_output=True, text=True)


def etcd(bucket, call, **fields):
    body = json.dumps({"key": base64.b64encode(b"/cluster/commit").decode(), **fields}).encode()
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{bucket.etcd_port}/v3/kv/{call}", body))


@pytest.mark.parametrize("emptied", [False, True], ids=["restored", "emptied"])
def test_etcd_goes_back_under_a_running_cluster(emptied):
    with Bucket() as bucket, Cluster(**bucket.flags()) as cluster:
        cluster.sql("CREATE TABLE t (n int)", "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
        [backup] = etcd(bucket, "range")["kvs"]
        cluster.sql(*(f"INSERT INTO t VALUES ({n})" for n in range(1, 5)))
        leader = cluster.leader()
        etcd(bucket, "deleterange") if emptied else etcd(bucket, "put", value=backup["value"])

        with refused("57P03", "rebuild-log"):
            cluster.sql("SELECT * FROM v")
        until(lambda: not is_running(leader.pid, cluster.folder), "the coordinator has given up")
        assert cluster.logged("error: the commit log")

        assert "every acknowledged write" in rebuild_log(cluster).stdout
        cluster.nodes.remove(leader)
        cluster.revive(leader)
        patiently(cluster.sql, "INSERT INTO t VALUES (5)")
        assert cluster.value("SELECT * FROM v") == 15


@pytest.mark.parametrize("lost", ["meta", "meta/log"])
def test_a_lost_log_in_a_folder_names_the_remedy(launch, lost):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    cluster.nodes.remove(leader := cluster.leader())
    with cluster.paused(leader):
        (cluster.folder / "store" / lost).rename(cluster.folder / "lost")
        (cluster.folder / "store" / lost).mkdir()

    with refused("57P03", "rebuild-log"):
        cluster.sql("SELECT * FROM t")
    until(lambda: not is_running(leader.pid, cluster.folder), "the coordinator has given up")
    assert "rebuild-log" in cluster.logged("error: the commit log")[0]

    assert rebuild_log(cluster).returncode == 0
    cluster.revive(leader)
    patiently(cluster.sql, "INSERT INTO t VALUES (2)")
    assert cluster.value("SELECT sum(n) FROM t") == 3


def test_a_cluster_does_not_start_from_an_old_log_and_deletes_nothing(launch):
    cluster = launch()
    cluster.sql("CREATE TABLE t (n int)")
    meta, backup = cluster.folder / "store/meta", cluster.folder / "backup"
    cluster.kill()
    shutil.copytree(meta, backup)
    cluster.start()
    cluster.sql("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)")
    cluster.kill()
    shutil.rmtree(meta)
    backup.rename(meta)

    objects = set((cluster.folder / "store/objects").iterdir())
    with pytest.raises(AssertionError, match="has exited"):
        cluster.start()
    assert "rebuild-log" in (cluster.folder / "up.log").read_text()
    assert objects == set((cluster.folder / "store/objects").iterdir())

    assert rebuild_log(cluster).returncode == 0
    cluster.start()
    assert cluster.value("SELECT sum(n) FROM t") == 3


@pytest.mark.parametrize("count", [1, 2])
def test_a_store_that_has_lost_its_copy_of_the_logs_latest_entry_keeps_that_commit(launch, count):
    """The log, and every object that it names, are sound."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "ALTER SYSTEM SET hold_commits = on")
    cluster.kill()
    cluster.nodes, store = [], cluster.folder / "store"
    latest = max(int(folder.name) for folder in (store / "meta/log").iterdir())
    for behind in range(count):
        [copy] = (store / "commits").glob(f"{latest - behind:020}-*")
        copy.unlink()
    rebuild = rebuild_log(cluster)
    assert rebuild.returncode == 0, rebuild.stderr
    cluster.start()
    assert patiently(cluster.sql, "SELECT * FROM t") == [(1,)]


def test_a_copy_of_a_store_that_is_behind_does_not_take_the_log_over(launch, tmp_path):
    """It lacks only one entry of the log, but also the objects of that entry's commit."""
    cluster = launch(workers=1, meta=tmp_path / "log")
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "ALTER SYSTEM SET hold_commits = on")
    cluster.kill()
    copy = shutil.copytree(cluster.folder / "store", tmp_path / "copy")
    for file in [max((copy / "commits").iterdir()), *copy.glob("objects/*"), *copy.glob("spares/*")]:
        file.unlink()
    assert "is missing" in rebuild_log(cluster, store=copy).stderr
    cluster.start()
    assert patiently(cluster.sql, "SELECT * FROM t") == [(1,)]


def test_an_older_copy_of_a_store_from_the_same_term_is_not_mended(launch, tmp_path):
    cluster = launch(workers=1, meta=tmp_path / "log")
    cluster.sql("CREATE TABLE t (n int)")
    with cluster.paused(*cluster.nodes):
        time.sleep(1)
        copy = shutil.copytree(cluster.folder / "store", tmp_path / "copy")
    patiently(cluster.sql, "INSERT INTO t VALUES (1)")
    patiently(cluster.pass_commits, 5)
    cluster.kill()
    cluster.nodes = []
    assert "is missing" in rebuild_log(cluster, store=copy).stderr


def test_no_second_log_is_built_for_a_running_cluster_nor_any_log_over_missing_objects(launch):
    cluster = launch()
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    assert "is committing" in rebuild_log(cluster, meta=cluster.folder / "other").stderr

    cluster.stop(leader := cluster.leader(), signal.SIGKILL)
    objects = cluster.folder / "store/objects"
    objects.rename(cluster.folder / "aside")
    assert "is missing" in rebuild_log(cluster, meta=cluster.folder / "other").stderr
    (cluster.folder / "aside").rename(objects)
    cluster.revive(leader)


def test_rebuild_log_builds_no_second_log_for_a_running_cluster_that_commits_seldom(launch):
    cluster = launch(workers=1, barrier_interval="2s", freshness="20s")
    cluster.sql("CREATE TABLE t (n int)")
    assert "is committing" in rebuild_log(cluster, meta=cluster.folder / "second").stderr


def test_a_leader_that_slept_while_its_log_was_rebuilt_elsewhere_commits_nothing_more(launch, tmp_path):
    cluster = launch(workers=1, meta=tmp_path / "first", barrier_interval="2s", freshness="20s")
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    cluster.nodes.remove(leader := cluster.leader())
    with cluster.paused(leader):
        assert rebuild_log(cluster, SITE_IS_OFF, meta=tmp_path / "second").returncode == 0
    with pytest.raises((psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown)):
        cluster.sql("INSERT INTO t VALUES (2)")
    until(lambda: not is_running(leader.pid, cluster.folder), "the coordinator has given up")

    cluster.kill()
    cluster.flags["meta"] = tmp_path / "second"
    cluster.start()
    assert cluster.value("SELECT sum(n) FROM t") == 1


@pytest.mark.parametrize("entry", ["commit", "claim"])
def test_a_coordinator_that_slept_over_the_copy_of_an_entry_is_fenced_by_a_rebuild_elsewhere(entry):
    """It has already looked at the store, and found all in order."""
    with Bucket() as bucket, Cluster(workers=1, **bucket.flags()) as cluster:
        cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
        second, leader = cluster.flags["meta"] + "-2", cluster.leader()
        held, is_held, is_rebuilt = {}, threading.Event(), threading.Event()

        def hold_one_copy(method, path):
            if method == "PUT" and "/commits/" in path and held.setdefault("path", path) == path:
                is_held.set()
                is_rebuilt.wait()

        if entry == "claim":
            cluster.stop(leader, signal.SIGKILL)
            bucket.delay = hold_one_copy
            leader.pid = cluster.spawn_node(leader.argv, leader.name).pid
        else:
            cluster.nodes.remove(leader)
            bucket.delay = hold_one_copy
        until(is_held.is_set, "the coordinator copies an entry")
        with cluster.paused(leader):
            rebuild = rebuild_log(cluster, SITE_IS_OFF, meta=second)
            last = etcd(bucket, "range")["kvs"]
            is_rebuilt.set()
        assert rebuild.returncode == 0, rebuild.stderr
        until(
            lambda: not is_running(leader.pid, cluster.folder) or etcd(bucket, "range")["kvs"] != last,
            "the coordinator has given up, or gone on",
        )
        assert etcd(bucket, "range")["kvs"] == last, "both logs go on from one store"

        cluster.kill()
        cluster.flags["meta"] = second
        cluster.start()
        assert cluster.value("SELECT sum(n) FROM t") == 1


def test_a_site_that_is_cut_off_from_the_bucket_serves_no_old_epoch_after_a_rebuild_elsewhere():
    """To that site it is an outage of the store, so it still shows its status."""
    with Bucket() as bucket, Relay(bucket.port) as path:
        flags = bucket.flags()
        with Cluster(workers=1, **flags | {"environment": flags["environment"] | {"AWS_ENDPOINT": path.endpoint}}) as old:
            old.sql("CREATE VIEW epochs AS SELECT current_epoch() FROM seamline.nodes")
            old.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "SELECT * FROM t")
            path.drops = lambda *_: True
            flags["meta"] += "-2"
            argv = ["rebuild-log", "--store", flags["store"], "--meta", flags["meta"], SITE_IS_OFF]
            # A write that was already on its way to the bucket is taken for a sign of life.
            until(lambda: seamline(*argv, env=os.environ | flags["environment"]).returncode == 0, "the log is rebuilt")
            with Cluster(workers=1, **flags) as new:
                patiently(new.sql, "INSERT INTO t VALUES (2)")
                patiently(new.sql, "CREATE TABLE u (n int)")
                epochs = ["SELECT current_epoch()", "SELECT current_epoch() FROM seamline.nodes", "SELECT * FROM epochs"]
                for query in ["SELECT * FROM t", "SELECT * FROM u", *epochs]:
                    with refused("57P03", "store"):
                        old.sql(query)
            assert "store" in old.value("SELECT error FROM seamline.nodes WHERE is_leader")


def test_a_snapshot_of_a_log_that_was_given_up_is_not_read_once_that_log_is_rebuilt_in_place():
    """One that was read before the cut is still good."""
    with Bucket() as bucket, Relay(bucket.port) as path:
        flags = bucket.flags()

        def rebuild(meta):
            argv = ["rebuild-log", "--store", flags["store"], "--meta", meta, SITE_IS_OFF]
            until(lambda: seamline(*argv, env=os.environ | flags["environment"]).returncode == 0, "the log is rebuilt")

        with (
            Cluster(workers=1, **flags | {"environment": flags["environment"] | {"AWS_ENDPOINT": path.endpoint}}) as old,
            psycopg.connect(old.workers[0].sql, autocommit=True) as early,
            psycopg.connect(old.workers[0].sql, autocommit=True) as late,
        ):
            old.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
            for connection in early, late:
                connection.execute("SET transaction_timeout = '10min'")
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            early.execute("SELECT 1")
            path.drops = lambda *_: True
            rebuild(flags["meta"] + "-2")
            with Cluster(workers=1, **flags | {"meta": flags["meta"] + "-2"}) as new:
                patiently(new.sql, "INSERT INTO t VALUES (2)")
            late.execute("SELECT * FROM seamline.nodes")
            rebuild(flags["meta"])
            path.drops = lambda *_: False
            assert patiently(old.value, "SELECT sum(n) FROM t") == 3
            early.execute("SELECT current_epoch()")
            with refused("57P03", "begin it again"):
                late.execute("SELECT current_epoch()")
            old.nodes = old.workers


def test_no_log_is_rebuilt_elsewhere_until_the_old_site_is_said_to_be_off():
    """A paused machine may have stopped all its clocks, and then its lease never lapses."""
    with Bucket() as bucket, Cluster(workers=1, **bucket.flags()) as old:
        old.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
        with old.paused(*old.nodes):
            time.sleep(1)  # What it had sent arrives, and so isn't taken for a sign of life.
            rebuild = rebuild_log(old, meta=old.flags["meta"] + "-2")
        assert rebuild.returncode != 0 and SITE_IS_OFF in rebuild.stderr
        assert patiently(old.sql, "FLUSH", "SELECT * FROM t") == [(1,)]


def test_no_log_is_rebuilt_at_the_same_address_while_the_old_site_is_paused():
    """To a second site, `localhost` or a service's name leads to an empty etcd of its own."""
    with Bucket() as bucket, Cluster(workers=1, **bucket.flags()) as old:
        old.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
        with old.paused(*old.nodes):
            time.sleep(1)  # What it had sent arrives, and so isn't taken for a sign of life.
            [entry] = etcd(bucket, "range")["kvs"]
            etcd(bucket, "deleterange")
            rebuild = rebuild_log(old)
            etcd(bucket, "put", value=entry["value"])
        assert rebuild.returncode != 0 and SITE_IS_OFF in rebuild.stderr
        assert patiently(old.sql, "FLUSH", "SELECT * FROM t") == [(1,)]


@pytest.mark.parametrize("apart_s", [0, 5])
def test_of_two_rebuilds_at_once_only_one_succeeds(launch, tmp_path, apart_s):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    cluster.kill()
    rebuilds = {}
    for log in [tmp_path / "first", tmp_path / "second"]:
        rebuilds[log] = in_background(lambda log=log: rebuild_log(cluster, SITE_IS_OFF, meta=log))
        time.sleep(apart_s)
    [cluster.flags["meta"]] = [log for log, rebuild in rebuilds.items() if rebuild.result().returncode == 0]
    cluster.start()
    assert cluster.sql("SELECT * FROM t") == [(1,)]


def test_a_rebuild_elsewhere_gives_up_if_the_old_leader_wakes_meanwhile():
    with Bucket() as bucket, Cluster(workers=1, **bucket.flags()) as cluster, Relay(bucket.port) as relay:
        cluster.sql("CREATE TABLE t (n int)")
        second, leader = cluster.flags["meta"] + "-2", cluster.leader()
        is_held, has_committed = threading.Event(), threading.Event()
        relay.delay = lambda method, _: method == "PUT" and (is_held.set() or has_committed.wait())
        flags = ["--store", cluster.flags["store"], "--meta", second, SITE_IS_OFF]
        environment = cluster.environment | {"AWS_ENDPOINT": relay.endpoint}
        with cluster.paused(leader):
            time.sleep(1)  # What it had sent arrives, and so isn't taken for a sign of life.
            rebuild = in_background(lambda: seamline("rebuild-log", *flags, env=environment))
            until(is_held.is_set, "the rebuild has chosen its commit")
        patiently(cluster.sql, "FLUSH")
        cluster.sql("INSERT INTO t VALUES (1)")
        has_committed.set()
        assert "has written to this store meanwhile" in rebuild.result().stderr
        cluster.sql("INSERT INTO t VALUES (2)")


@pytest.mark.parametrize("other_is", ["running", "down", "a copy"])
def test_rebuild_log_leaves_the_log_of_another_running_cluster_alone(launch, tmp_path, other_is):
    """Its log has fewer entries, and so looks like one that has lost some."""
    ours = launch(workers=1, store=tmp_path / "store-a", meta=tmp_path / "log-a")
    ours.kill()
    if other_is == "a copy":
        shutil.copytree(tmp_path / "store-a", tmp_path / "store-b")
        shutil.copytree(tmp_path / "log-a", tmp_path / "log-b")
    ours.start()
    ours.pass_commits(400)
    ours.kill()
    ours.nodes = []
    other = launch(workers=1, store=tmp_path / "store-b", meta=tmp_path / "log-b")
    other.sql("CREATE TABLE t (n int)")
    if other_is != "running":
        other.kill()

    assert "check --store and --meta" in rebuild_log(ours, meta=tmp_path / "log-b").stderr
    if other_is != "running":
        other.start()
    other.sql("INSERT INTO t VALUES (1)")


def test_chaos_takes_etcd_back_under_load():
    with Bucket() as bucket:
        flags = bucket.flags()
        argv = [BINARY, "chaos", "--faults", "4", "--only", "OldLog", "--untimed"]
        argv += ["--store", flags["store"], "--meta", flags["meta"]]
        run = subprocess.run(argv, env=os.environ | flags["environment"], capture_output=True, text=True, timeout=900)
    # So short a run may leave promises untested, which the exit code would count.
    assert "commit logs that lost entries and were rebuilt" in run.stdout and "violations=0" in run.stdout, run


def test_a_copy_of_a_store_does_not_take_over_the_log_of_a_running_cluster(launch, tmp_path):
    """As `rsync` makes it: `commits/` is copied before `objects/`, and one commit comes in between."""
    cluster = launch(workers=1, meta=tmp_path / "log")
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "ALTER SYSTEM SET hold_commits = on")
    with cluster.paused(*cluster.nodes):
        copy = shutil.copytree(cluster.folder / "store", tmp_path / "copy")
    max((copy / "commits").iterdir()).unlink()
    rebuild = rebuild_log(cluster, store=copy)
    assert "check --store and --meta" in rebuild.stderr, rebuild.stdout
    patiently(cluster.sql, "ALTER SYSTEM SET hold_commits = off", "INSERT INTO t VALUES (2)")


def test_a_store_that_has_lost_its_copy_of_a_coordinators_claim_is_mended(launch):
    """That coordinator has died before its first commit, and before its first pulse."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "ALTER SYSTEM SET hold_commits = on")
    leader, store = cluster.leader(), cluster.folder / "store"
    cluster.kill()
    cluster.nodes = []

    def latest():
        return max(int(folder.name) for folder in (store / "meta/log").iterdir() if folder.name.isdigit())

    before, process = latest(), cluster.spawn_node(leader.argv, leader.name)
    until(lambda: latest() > before, "it has claimed the log")
    process.kill()
    process.wait()
    [copy] = (store / "commits").glob(f"{latest():020}-*")
    copy.unlink()
    rebuild = rebuild_log(cluster)
    assert rebuild.returncode == 0, rebuild.stderr
    cluster.start()
    assert patiently(cluster.sql, "SELECT * FROM t") == [(1,)]


def claim_the_log(cluster, coordinator):
    """Runs a coordinator, which finds no worker, until it has written an entry. Gives that entry's number."""

    def latest():
        return max(int(folder.name) for folder in (cluster.folder / "store/meta/log").iterdir() if folder.name.isdigit())

    before, process = latest(), cluster.spawn_node(coordinator.argv, coordinator.name)
    until(lambda: latest() > before, "it has claimed the log")
    process.kill()
    process.wait()
    return latest()


def test_a_read_ends_although_the_log_has_lost_a_coordinators_claim(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "ALTER SYSTEM SET hold_commits = on")
    cluster.stop(leader := cluster.leader(), signal.SIGKILL)
    time.sleep(11)  # The worker's lease lapses.
    with cluster.paused(*cluster.workers):
        backup = shutil.copytree(log := cluster.folder / "store/meta/log", cluster.folder / "backup")
        claim_the_log(cluster, leader)
    assert cluster.sql("SELECT * FROM t") == [(1,)]
    shutil.rmtree(log), backup.rename(log)
    with refused("57P03", "start a coordinator"):
        cluster.sql("SELECT * FROM t")
    cluster.revive(leader)
    assert patiently(cluster.sql, "SELECT * FROM t") == [(1,)]


def test_the_status_can_be_read_in_an_outage_of_the_store_that_begins_just_after_a_definition():
    with Bucket() as bucket, Cluster(workers=2, **bucket.flags()) as cluster:
        cluster.sql("CREATE TABLE t (n int)", "CREATE VIEW v AS SELECT * FROM t")
        bucket.drops = lambda *_: True
        assert len(cluster.sql("SELECT * FROM seamline.nodes", worker=1)) == 3


@known_issue("on a new link to its leader, a worker needs the store to check the log until a commit is announced", strict=False)
def test_the_status_can_be_read_in_an_outage_of_the_store_on_a_worker_that_was_paused():
    with Bucket() as bucket, Cluster(workers=2, **bucket.flags()) as cluster:
        cluster.sql("CREATE TABLE t (n int)", "SELECT * FROM seamline.nodes")
        bucket.drops = lambda *_: True
        with cluster.paused(cluster.workers[0]):
            time.sleep(3)
        time.sleep(2)
        with shows_bug("57P03"):
            cluster.sql("SELECT * FROM seamline.nodes")


def test_a_deposed_leader_leaves_its_successors_record_of_the_log(stack, launch):
    log = stack.enter_context(Relay(stack.enter_context(Bucket()).etcd_port))
    log.drops = lambda *_: time.sleep(0.02)
    cluster = launch(workers=1, coordinators=2, meta=f"etcd://{log.address}/cluster")

    def records():
        return {it for it in cluster.files("store/proofs") if it.name.endswith("-log")}

    earlier = records()
    with cluster.paused(first := cluster.leader()):
        time.sleep(11)  # Its first trim of the proofs falls due.
        until(lambda: patiently(cluster.leader) != first, "the standby leads")
    patiently(cluster.pass_commits, 3)
    time.sleep(2)
    assert records() - earlier


def test_a_worker_that_wakes_to_an_old_log_reads_no_old_epoch(launch, tmp_path):
    cluster = launch(workers=3, meta=tmp_path / "meta")
    cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 100) AS n")
    reader, log, count = cluster.connect(2), tmp_path / "meta/log", "SELECT count(*) FROM t"
    reader.execute(count)
    with cluster.paused(cluster.workers[2]):
        with cluster.paused(cluster.node("coordinator-0")):
            time.sleep(0.1)
            old = shutil.copytree(log, tmp_path / "old")
        patiently(cluster.sql, "DELETE FROM t WHERE n = 1")
        cluster.stop(cluster.node("coordinator-0"), signal.SIGKILL)
        log.rename(tmp_path / "lost")
        old.rename(log)
        read = in_background(lambda: reader.execute(count).fetchone())
        time.sleep(1.5)
    with refused("57P03"):
        print(read.result())
