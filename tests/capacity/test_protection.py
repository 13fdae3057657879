"""Statements that ask for too much are refused or contained, and workers that only take scans."""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import pyarrow as pa
import pytest
from harness import in_background, known_issue, refused, shows_bug, until
from harness.cluster import BINARY, patiently
from harness.loads import USUAL, hashed, stream_steadily
from harness.processes import spawn
from harness.staleness import Pulse, answers_within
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


@pytest.mark.timed
@pytest.mark.parametrize(
    "rounds, read",
    [
        (4, "series"),
        pytest.param(20, "series", marks=known_issue("a flood's sorting takes a core more", strict=False)),
        pytest.param(20, "cross join", marks=known_issue("a flood's sorting takes a core more", strict=False)),
    ],
)
def test_a_worker_computes_on_no_more_cores_than_it_has_threads(launch, rounds, read):
    """A flood, a backfill and a long read could each fill a core."""
    cluster, costly = launch(**USUAL | {"workers": 1, "threads": 1}), hashed(rounds, "(a.id + b.id)::text")
    load_hot_key(cluster, 10_000)
    cluster.sql("CREATE TABLE events (n bigint)")
    cluster.sql(f"CREATE MATERIALIZED VIEW live AS SELECT count(*) FROM events WHERE {hashed(rounds, 'n::text')} < '1'")
    batch, query = pa.record_batch({"n": range(5000)}), f"SELECT count(*) FROM hot a, hot b WHERE {costly} < '1'"
    stream_steadily(cluster, "events", lambda _: batch, 1000)
    cluster.create_view("v", query)
    series = f"SELECT id FROM generate_series(1, 90000000) AS ids (id) WHERE {hashed(rounds, 'id::text')} < '0001'"
    in_background(cluster.sql, {"series": series, "cross join": query}[read])

    cores = cores_in_use(cluster)
    assert cores > 0.3
    with shows_bug():
        assert cores < 1.25


@pytest.mark.timed
def test_one_long_batch_of_a_cross_join_takes_no_core_beyond_the_threads(launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    load_hot_key(cluster, 10_000)
    query = f"SELECT count(*) FROM hot a, hot b WHERE {hashed(20, '(a.id + b.id)::text')} < '1'"
    cluster.create_view("v", query)
    in_background(cluster.sql, query)
    assert 0.3 < cores_in_use(cluster) < 1.25


def cores_in_use(cluster):
    """By the first worker, over eight seconds that begin in two."""
    time.sleep(2)
    began, before_s = time.monotonic(), processor_s(cluster.workers[0].pid)
    time.sleep(8)
    return (processor_s(cluster.workers[0].pid) - before_s) / (time.monotonic() - began)


def processor_s(pid, thread_name=None):
    """The time that a process has run, or its threads of one name."""
    threads = [it for it in Path(f"/proc/{pid}/task").iterdir() if thread_name and name_of(it) == thread_name]
    stats = [(it / "stat").read_text() for it in (threads if thread_name else [Path(f"/proc/{pid}")])]
    return sum(int(ticks) for it in stats for ticks in it.rpartition(")")[2].split()[11:13]) / os.sysconf("SC_CLK_TCK")


def name_of(thread):
    with contextlib.suppress(OSError):
        return (thread / "comm").read_text().strip()


def endless_backfill(cluster):
    cluster.create_view("endless", "SELECT count(*) FROM hot WHERE md5(repeat(id::text, 100000)) < '1'")
    until(lambda: processor_s(cluster.workers[0].pid, "backfills") > 0.2, "the backfill runs")


@pytest.mark.timed
def test_a_backfill_competes_with_other_programs_that_fill_the_machine(launch):
    """Its fair share is as much as the other program gets. At the lowest priority it would get a three-hundredth of that."""
    cluster = launch(workers=2, threads=1)
    # The kernel shares a core among sessions first, so the worker has to be in ours.
    cluster.stop(worker := cluster.workers[0], signal.SIGKILL)
    cluster.revive(worker)
    patiently(cluster.sql, "FLUSH")
    load_hot_key(cluster)
    hog = cluster.spawn_node([sys.executable, "-c", "while True: pass"], "hog")
    for thread in [hog.pid, *map(int, os.listdir(f"/proc/{worker.pid}/task"))]:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, [max(os.sched_getaffinity(0))])
    cluster.create_view("v", "SELECT md5(id::text), count(*) FROM hot GROUP BY 1")
    cluster.await_ready("v")

    endless_backfill(cluster)
    backfill_s, hog_s = processor_s(worker.pid, "backfills"), processor_s(hog.pid)
    until(lambda: processor_s(hog.pid) > hog_s + 2, "the other program has run for two seconds")
    assert processor_s(worker.pid, "backfills") - backfill_s > 1


@pytest.fixture
def half_a_core():
    """The file that takes processes into a control group with this CPU quota. Ask for it before `launch`, so that it outlasts them."""
    hierarchies = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    name = next((name for name in hierarchies if "cpu" in name.split(",")), "")
    group = Path(f"/sys/fs/cgroup/{name}/{hierarchies[name]}/seamline-test-{os.getpid()}")
    with contextlib.ExitStack() as cleanup:
        try:
            group.mkdir()
            cleanup.callback(group.rmdir)
            (group / ("cpu.cfs_quota_us" if name else "cpu.max")).write_text("50000")
        except OSError as error:
            pytest.skip(f"this machine lets us set no CPU quota: {error}")
        yield group / "cgroup.procs"
        until(lambda: not (group / "cgroup.procs").read_text(), "its processes have ended")


@pytest.mark.timed
def test_under_a_cpu_quota_backfills_advance_and_ready_views_stay_fresh(half_a_core, launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    load_hot_key(cluster)
    half_a_core.write_text(str(worker := cluster.workers[0].pid))
    pulse = Pulse(cluster)
    pulse.control()
    endless_backfill(cluster)
    began, all_s, backfill_s = time.monotonic(), processor_s(worker), processor_s(worker, "backfills")
    pulse.assert_fresh(8)
    all_s, backfill_s = processor_s(worker) - all_s, processor_s(worker, "backfills") - backfill_s
    assert all_s / 2 < backfill_s <= all_s + 0.1 < 0.6 * (time.monotonic() - began)
    assert answers_within(20, cluster, "CREATE MATERIALIZED VIEW v AS SELECT md5(id::text), count(*) FROM hot GROUP BY 1")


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
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, [max(os.sched_getaffinity(0))])
    assert answers_within(20, cluster, "CREATE MATERIALIZED VIEW v AS SELECT md5(id::text), count(*) FROM hot GROUP BY 1")


@pytest.mark.timed
def test_a_backfill_competes_with_so_many_programs_that_epochs_wait_too(launch):
    """A fair share of the core would be two seconds in the minute."""
    cluster = launch(workers=2, threads=1)
    cluster.stop(worker := cluster.workers[0], signal.SIGKILL)
    cluster.revive(worker)
    patiently(cluster.sql, "FLUSH")
    load_hot_key(cluster)
    cluster.sql("CREATE TABLE live (id int PRIMARY KEY, n int)", "INSERT INTO live SELECT id, 0 FROM generate_series(1, 1000) ids (id)")
    hogs = [cluster.spawn_node([sys.executable, "-c", "while True: pass"], f"hog{it}") for it in range(30)]
    for thread in [*(hog.pid for hog in hogs), *map(int, os.listdir(f"/proc/{worker.pid}/task"))]:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, [max(os.sched_getaffinity(0))])
    cluster.create_view("v", "SELECT md5(id::text), count(*) FROM hot GROUP BY 1")
    deadline = time.monotonic() + 60
    while (view := cluster.view("v")).state != "ready":
        assert time.monotonic() < deadline, view
        cluster.sql("UPDATE live SET n = n + 1")
