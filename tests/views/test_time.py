"""Rows expire with no write at all, at each epoch a view agrees with that epoch's `now()`, and a wrong clock deletes nothing."""

import glob
import signal
import time
from datetime import datetime, timedelta, timezone

import pytest

from harness import patiently, until

ROWS, APART = 400, timedelta(milliseconds=20)


def test_rows_expire_by_themselves_through_a_backfill_and_a_crash(cluster):
    cluster.sql(
        "CREATE TABLE events (id int PRIMARY KEY, at timestamptz)",
        f"INSERT INTO events SELECT n, now() + n * interval '{APART}' FROM generate_series(1, {ROWS}) n",
    )
    times = [at for [at] in cluster.sql("SELECT at FROM events")]
    cluster.create_view("live", "SELECT at FROM events WHERE at > now() - interval '3 seconds'", rate=300)
    cluster.create_view("live_count", "SELECT count(*) FROM live")
    cluster.await_ready("live", "live_count")

    def check():
        [[now, count, kept]] = patiently(cluster.sql, "SELECT now(), count, (SELECT array_agg(at) FROM live) FROM live_count")
        expected = sorted(at for at in times if at > now - timedelta(seconds=3))
        assert (count, sorted(kept or [])) == (len(expected), expected)
        return count

    until(lambda: check() < ROWS, "the first row has expired")
    cluster.stop(cluster.workers[-1], signal.SIGKILL)
    until(lambda: check() == 0, "the last row has expired")


def faked(**settings):
    """The variables that give a process a wrong wall clock."""
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return {"LD_PRELOAD": library, "FAKETIME_DONT_FAKE_MONOTONIC": "1"} | settings


def create_events(cluster):
    cluster.sql(
        "CREATE TABLE events (id int PRIMARY KEY, at timestamptz) WITH (retention = '90 days', retention_column = 'at')",
        "INSERT INTO events SELECT n, now() FROM generate_series(1, 1000) AS n",
    )


def await_expiry(cluster):
    """Waits until two passes of the retention have run, one after the other."""
    for _ in range(2):
        patiently(cluster.sql, "INSERT INTO events VALUES (0, now() - interval '10 years')")
        until(lambda: not patiently(cluster.sql, "SELECT id FROM events WHERE id = 0"), "an old row has expired")


def years_ahead(cluster):
    return round((patiently(cluster.value, "SELECT now()") - datetime.now(timezone.utc)) / timedelta(days=365))


@pytest.mark.parametrize("workers", [1, 2])
def test_a_leader_with_a_wrong_clock_deletes_no_rows_that_have_not_expired(launch, workers):
    cluster = launch(workers=workers)
    create_events(cluster)
    leader = cluster.leader()
    for environment, years in (faked(FAKETIME="+365d"), 1), ({}, 0):
        cluster.stop(leader, signal.SIGKILL)
        cluster.revive(leader, environment)
        time.sleep(6)
        await_expiry(cluster)
        patiently(cluster.sql, "DELETE FROM events WHERE at < now() - interval '90 days'")
        # Of two clocks, neither can outvote the other.
        assert years_ahead(cluster) == (years if workers == 1 else 0)
    assert patiently(cluster.value, "SELECT count(*) FROM events") == 1000


@pytest.mark.parametrize(("offset", "workers", "coordinators"), [("+365d", 2, 1), ("-365d", 1, 2)])
def test_a_leaders_wrong_clock_changes_no_view(launch, offset, workers, coordinators):
    cluster = launch(workers=workers, coordinators=coordinators)
    create_events(cluster)
    today = "at > now() - interval '1 day' AND at < now() + interval '1 day'"
    cluster.sql(f"CREATE MATERIALIZED VIEW today AS SELECT id FROM events WHERE {today}")
    wrong, *others = [node for node in cluster.nodes if node.role == "coordinator"]
    for node in wrong, *others:
        cluster.stop(node, signal.SIGKILL)
    cluster.revive(wrong, faked(FAKETIME=offset))
    for node in others:
        cluster.revive(node)
    for _ in range(20):
        assert patiently(cluster.sql, "FLUSH", "SELECT count(*) FROM today") == [(1000,)]
        time.sleep(0.1)
    assert cluster.sql("INSERT INTO events VALUES (1001, now())", "SELECT count(*) FROM today") == [(1001,)]


def test_one_machines_clock_does_not_outvote_the_leader_while_its_worker_restarts(launch):
    cluster = launch(workers=2, coordinators=2)
    leader = cluster.leader()
    [standby] = [node for node in cluster.nodes if node.role == "coordinator" and node is not leader]
    for name in standby.name, "worker-1":
        cluster.restart(name, faked(FAKETIME="+365d"))
    cluster.stop(cluster.node("worker-0"), signal.SIGTERM)
    patiently(cluster.pass_commits, 2)
    assert years_ahead(cluster) == 0


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_lone_worker_whose_clock_is_behind_loses_no_row_to_a_retention(launch, coordinators):
    cluster = launch(workers=2, coordinators=coordinators)
    create_events(cluster)
    cluster.restart("worker-1", faked(FAKETIME="-365d"))
    cluster.stop(sound := cluster.node("worker-0"), signal.SIGTERM)
    patiently(cluster.sql, "FLUSH", "INSERT INTO events VALUES (1001, now())")
    cluster.revive(sound)
    patiently(cluster.pass_commits, 2)
    await_expiry(cluster)
    assert patiently(cluster.value, "SELECT count(*) FROM events") == 1001


def test_a_clock_that_all_nodes_share_deletes_nothing_by_jumping_ahead(launch, tmp_path):
    (setting := tmp_path / "clock").write_text("+0d")
    cluster = launch(workers=2, environment=faked(FAKETIME_TIMESTAMP_FILE=str(setting), FAKETIME_CACHE_DURATION="1"))
    create_events(cluster)
    (later := tmp_path / "later").write_text("+365d")
    later.rename(setting)
    until(lambda: years_ahead(cluster) == 1, "the clock has jumped")
    await_expiry(cluster)
    assert patiently(cluster.value, "SELECT count(*) FROM events") == 1000


@pytest.mark.parametrize("offset", ["-365d", "+365d"])
def test_a_worker_with_a_wrong_clock_neither_stops_a_retention_nor_loses_rows_to_it(launch, offset):
    cluster = launch(workers=2)
    create_events(cluster)
    cluster.restart("worker-1", faked(FAKETIME=offset))
    patiently(lambda: cluster.sql("INSERT INTO events VALUES (1001, now())", worker=1))
    await_expiry(cluster)
    assert patiently(cluster.value, "SELECT count(*) FROM events") == 1001


def test_a_subscribers_changes_outlive_jumps_of_the_clock_either_way(launch, tmp_path):
    (setting := tmp_path / "clock").write_text("+0d")
    cluster = launch(workers=2, environment=faked(FAKETIME_TIMESTAMP_FILE=str(setting), FAKETIME_CACHE_DURATION="1"))
    cluster.sql("CREATE TABLE t (n int)")
    subscribe = "DECLARE changes CURSOR WITH HOLD FOR SUBSCRIBE t"
    [[epoch, *_]] = cluster.sql(subscribe, "FETCH 1 changes")
    for years in 1, -1, 1, 0:
        (later := tmp_path / "later").write_text(f"{365 * years:+}d")
        later.rename(setting)
        until(lambda: years_ahead(cluster) == years, "the clock has jumped")
        cluster.sql(f"INSERT INTO t VALUES ({years})")
    told = cluster.sql(f"{subscribe} SINCE {epoch}", "FETCH 8 changes")
    assert [n for _, weight, n in told if weight] == [1, -1, 1, 0]


def test_a_leader_whose_clock_is_a_little_ahead_forgets_no_subscribers_changes_too_soon(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)")
    subscribe = "DECLARE changes CURSOR WITH HOLD FOR SUBSCRIBE t"
    [[epoch, *_]] = cluster.sql("SET subscribe_retention = '25s'", subscribe, "FETCH 1 changes")
    cluster.sql("INSERT INTO t VALUES (1)")
    cluster.stop(leader := cluster.leader(), signal.SIGKILL)
    cluster.revive(leader, faked(FAKETIME="+26"))
    patiently(cluster.pass_commits, 3)
    assert cluster.sql(f"{subscribe} SINCE {epoch}", "FETCH 1 changes")[0][1:] == (1, 1)
