"""Statements that ask for too much are refused or contained, and workers that only take scans."""

import os
import signal
import subprocess
import sys
import time

import pytest
from harness import known_issue, refused, until
from harness.cluster import BINARY, patiently
from harness.processes import spawn
from harness.staleness import answers_within
from shop import ORDERS, WITNESSES

#: Ten billion pairs.
HOSTILE = "SELECT a.id AS one, b.id AS other FROM hot a JOIN hot b USING (key)"


def load_hot_key(cluster, rows=100_000):
    cluster.sql("CREATE TABLE hot (id int PRIMARY KEY, key int)")
    with cluster.connect() as connection, connection.cursor().copy("COPY hot FROM STDIN") as copy:
        copy.write("".join(f"{number}\t7\n" for number in range(rows)))


def test_a_join_with_billions_of_rows_is_refused_and_leaves_nothing_behind(cluster):
    load_hot_key(cluster)
    with refused("53000", "more selective key"):
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {HOSTILE}")
    assert cluster.view("v") is None
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM hot")
    assert cluster.value("SELECT * FROM v") == 100_000


def test_in_the_background_it_fails_with_the_views_queued_behind_it_and_stays_so_across_a_restart(cluster):
    load_hot_key(cluster)
    cluster.create_view("v", HOSTILE, rate=0)
    cluster.create_view("w", "SELECT count(*) FROM v")
    cluster.set_rate("DEFAULT", "v")
    until(lambda: cluster.view("w").state == "failed", "the views have failed")
    cluster.kill()
    cluster.start()
    assert "billions" in cluster.view("v").error
    with refused("55000", "has failed"):
        cluster.sql("SELECT * FROM w")
    cluster.sql("DROP MATERIALIZED VIEW v CASCADE")


def test_refresh_builds_a_failed_view_again_and_the_views_on_it_follow(cluster):
    load_hot_key(cluster)
    cluster.create_view("v", HOSTILE, rate=0)
    cluster.create_view("w", "SELECT count(*) FROM v")
    cluster.set_rate("DEFAULT", "v")
    until(lambda: cluster.view("w").state == "failed", "the views have failed")
    with refused("53000", "billions"):
        cluster.sql("REFRESH MATERIALIZED VIEW v")
    cluster.sql("DELETE FROM hot WHERE id >= 10", "REFRESH MATERIALIZED VIEW v")
    assert cluster.value("SELECT count(*) FROM v") == 100
    cluster.await_ready("w")
    assert cluster.value("SELECT * FROM w") == 100
    listed = cluster.sql("SELECT trailing, staleness_seconds < 60 FROM seamline.views WHERE NOT trailing")
    assert listed == [(False, True)] * 2


def test_a_sort_that_is_larger_than_memory_spills(launch):
    cluster = launch(workers=1, memory="128MiB")
    load_hot_key(cluster, rows=2000)
    pairs = "SELECT a.id * 2000 + b.id AS n FROM hot a JOIN hot b USING (key)"
    assert cluster.value(f"{pairs} ORDER BY n DESC OFFSET 3999999") == 0


def test_a_backfill_only_worker_takes_scans_and_can_be_stopped_in_their_midst(cluster, oracle):
    oracle.load(ORDERS)
    folder = cluster.folder / "extra"
    flags = ["--name", "extra", "--dir", folder, "--store", cluster.folder / "store", "--port", "0"]
    extra = spawn([BINARY, "worker", "--backfill-only", "--threads", "1", *flags], cluster.folder / "extra.log")
    cluster.clients.callback(extra.kill)
    listing = "SELECT state, partitions FROM seamline.nodes WHERE name = 'extra'"
    until(lambda: cluster.sql(listing) == [("backfill-only", 0)], "it has joined")

    oracle.create_views({"totals": WITNESSES["totals"]}, rate=50)
    until(lambda: any(scan.worker == "extra" for scan in cluster.scans("totals")), "it has scanned")
    os.kill(extra.pid, signal.SIGTERM)
    assert extra.wait() == 0
    cluster.set_rate("DEFAULT", "totals")
    cluster.await_ready("totals")
    oracle.check()


def may_raise_priorities():
    """Not even root may, in most containers."""
    attempt = "import os; [os.sched_setscheduler(0, it, os.sched_param(0)) for it in (os.SCHED_IDLE, os.SCHED_BATCH)]"
    return subprocess.run([sys.executable, "-c", attempt], capture_output=True).returncode == 0


@pytest.mark.skipif(not may_raise_priorities(), reason="raising a thread's priority takes privileges")
def test_a_backfill_competes_with_other_programs_that_fill_the_machine(launch):
    cluster = launch(workers=2, threads=1)
    # The kernel shares a core among sessions first, so the worker has to be in ours.
    worker = cluster.workers[0]
    cluster.stop(worker, signal.SIGKILL)
    cluster.revive(worker)
    patiently(cluster.sql, "FLUSH")
    load_hot_key(cluster)
    threads = [int(thread) for thread in os.listdir(f"/proc/{worker.pid}/task")]
    background = [thread for thread in threads if os.sched_getscheduler(thread) == os.SCHED_IDLE]
    hog = spawn([sys.executable, "-c", "while True: pass"], os.devnull)
    try:
        for thread in [hog.pid, *background]:
            os.sched_setaffinity(thread, [max(os.sched_getaffinity(0))])
        cluster.create_view("v", "SELECT md5(id::text), count(*) FROM hot GROUP BY 1")
        until(lambda: os.sched_getscheduler(background[0]) == os.SCHED_BATCH, "the background is raised")
        cluster.await_ready("v")
    finally:
        hog.kill()
        hog.wait()
    until(lambda: os.sched_getscheduler(background[0]) == os.SCHED_IDLE, "it is lowered again")


@pytest.mark.timed
def test_a_backfill_competes_with_other_programs_without_privileges_too(launch):
    cluster = launch(workers=2, threads=1)
    cluster.stop(worker := cluster.workers[0], signal.SIGKILL)
    worker.argv = ["setpriv", "--bounding-set=-sys_nice", *worker.argv] if os.geteuid() == 0 else worker.argv
    cluster.revive(worker)
    patiently(cluster.sql, "FLUSH")
    load_hot_key(cluster, 1_000_000)
    threads = [int(thread) for thread in os.listdir(f"/proc/{worker.pid}/task")]
    hog = cluster.spawn_node([sys.executable, "-c", "while True: pass"], "hog")
    for thread in [hog.pid, *threads]:
        os.sched_setaffinity(thread, [max(os.sched_getaffinity(0))])
    assert answers_within(20, cluster, "CREATE MATERIALIZED VIEW v AS SELECT md5(id::text), count(*) FROM hot GROUP BY 1")


@pytest.mark.timed
# LONG_DRILLS shows a known issue here: beside 30 busy programs, a backfill got 0.1 s of a core in a minute. Off because
# that crowd would slow other tests. Turn it on after a change to threads' priorities. See "Starved steps" in
# journal/long-runs.md.
@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it crowds a core: set LONG_DRILLS")
@known_issue("where other programs keep the epochs waiting for a core too, a backfill gets next to none", strict=False)
def test_a_backfill_competes_with_so_many_programs_that_epochs_wait_too(launch):
    """A fair share of the core would be two seconds in the minute, and it gets a tenth of one. Without the updates it passes."""
    cluster = launch(workers=2, threads=1)
    cluster.stop(worker := cluster.workers[0], signal.SIGKILL)
    cluster.revive(worker)
    patiently(cluster.sql, "FLUSH")
    load_hot_key(cluster)
    cluster.sql("CREATE TABLE live (id int PRIMARY KEY, n int)", "INSERT INTO live SELECT id, 0 FROM generate_series(1, 1000) ids (id)")
    hogs = [cluster.spawn_node([sys.executable, "-c", "while True: pass"], f"hog{it}") for it in range(30)]
    for thread in [*(hog.pid for hog in hogs), *map(int, os.listdir(f"/proc/{worker.pid}/task"))]:
        os.sched_setaffinity(thread, [max(os.sched_getaffinity(0))])
    cluster.create_view("v", "SELECT md5(id::text), count(*) FROM hot GROUP BY 1")
    deadline = time.monotonic() + 60
    while (view := cluster.view("v")).state != "ready":
        assert time.monotonic() < deadline, view
        cluster.sql("UPDATE live SET n = n + 1")
