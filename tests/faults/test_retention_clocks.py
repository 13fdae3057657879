"""Nodes that start while their clock is ahead delete no live rows, and rows still expire after an outage."""

import signal

import pytest

from harness import patiently, seamline, until
from harness.clocks import wrong_clock
from harness.releases import release_of_format_30
from views.test_time import await_expiry, create_events, faked, years_ahead

DAY_S = 24 * 3600


def one_machine(launch, tmp_path, **flags):
    """A cluster whose nodes share one wall clock, as under `seamline up`, and what sets that clock."""
    (setting := tmp_path / "clock").write_text("+0d")
    cluster = launch(environment=faked(FAKETIME_TIMESTAMP_FILE=str(setting), FAKETIME_CACHE_DURATION="1"), **flags)

    def set_clock(years):
        (later := tmp_path / "later").write_text(f"+{365 * years}d")
        later.rename(setting)

    return cluster, set_clock


def rows_left(cluster):
    await_expiry(cluster)
    return patiently(cluster.value, "SELECT count(*) FROM events")


def rows_after_a_brief_jump(launch, tmp_path, meanwhile, **flags):
    """The machine's clock is a year ahead for some seconds. The rows are new, and are to be kept for 90 days."""
    cluster, set_clock = one_machine(launch, tmp_path, **flags)
    create_events(cluster)
    set_clock(1)
    until(lambda: years_ahead(cluster) == 1, "the clock has jumped")
    meanwhile(cluster)
    await_expiry(cluster)
    set_clock(0)
    until(lambda: years_ahead(cluster) == 0, "the clock is right again")
    return patiently(cluster.value, "SELECT count(*) FROM events")


def restart_one_by_one(cluster):
    """As the manual says to. The cluster is never down."""
    for node in list(cluster.nodes):
        cluster.restart(node.name)
        patiently(cluster.sql, "FLUSH")


def test_a_rolling_restart_while_one_machines_clock_is_ahead_deletes_no_live_row(launch, tmp_path):
    assert rows_after_a_brief_jump(launch, tmp_path, restart_one_by_one, workers=2, coordinators=2) == 1000


def test_control_the_same_jump_deletes_nothing_without_a_restart(launch, tmp_path):
    assert rows_after_a_brief_jump(launch, tmp_path, lambda _: None, workers=2, coordinators=2) == 1000


def test_control_a_rolling_restart_deletes_nothing_without_a_jump(launch, tmp_path):
    cluster, _ = one_machine(launch, tmp_path, workers=2, coordinators=2)
    create_events(cluster)
    restart_one_by_one(cluster)
    assert rows_left(cluster) == 1000


def restart_all_twice(cluster):
    """The second start finds a commit that was made under the wrong clock."""
    for _ in range(2):
        cluster.kill()
        cluster.start()
        patiently(cluster.pass_commits, 2)


def restart_all_on_empty_disks(cluster):
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()


def replace_the_worker_and_restart_the_leader(cluster):
    cluster.join("newcomer")
    cluster.stop(cluster.node("worker-0"), signal.SIGTERM)
    cluster.stop(leader := cluster.leader(), signal.SIGKILL)
    cluster.revive(leader)


@pytest.mark.parametrize(
    "start", [restart_all_twice, restart_all_on_empty_disks, replace_the_worker_and_restart_the_leader]
)
def test_no_kind_of_start_while_the_clock_is_ahead_deletes_a_live_row(launch, tmp_path, start):
    assert rows_after_a_brief_jump(launch, tmp_path, start, workers=1) == 1000


def test_a_backup_that_is_restored_while_the_clock_is_ahead_loses_no_live_row(launch, tmp_path):
    create_events(original := launch(workers=1))
    seamline("backup", "--dir", original.folder, "--to", tmp_path / "backups", check=True)
    seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store", check=True)
    assert (
        rows_left(launch(store=tmp_path / "store", workers=1, environment=wrong_clock(tmp_path, 365 * DAY_S))) == 1000
    )


def test_an_upgrade_while_the_clock_is_ahead_deletes_no_live_row(launch, tmp_path):
    with release_of_format_30():
        cluster = launch(workers=1)
    create_events(cluster)
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 365 * DAY_S)
    cluster.start()
    assert rows_left(cluster) == 1000


def test_a_cluster_that_was_created_under_a_wrong_clock_does_not_go_back_to_that_time(launch, tmp_path):
    ahead = wrong_clock(tmp_path, 365 * DAY_S)
    cluster = launch(workers=1, environment=ahead)
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 0)
    cluster.start()
    patiently(cluster.pass_commits, 2)
    create_events(cluster)
    cluster.kill()
    cluster.environment |= ahead
    cluster.start()
    assert rows_left(cluster) == 1000


def test_an_outage_that_the_machine_has_measured_counts_at_once(launch, tmp_path):
    create_events(cluster := launch(workers=2))
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 100 * DAY_S, uptime_s=100 * DAY_S)
    cluster.start()
    until(lambda: patiently(cluster.value, "SELECT count(*) FROM events") == 0, "they have expired")


def test_rows_that_have_expired_during_a_long_outage_are_deleted_after_an_hour_of_restarts(launch, tmp_path):
    """Nothing has measured the outage of 100 days. The cluster then restarts every 21 minutes."""
    create_events(cluster := launch(workers=2))
    for minutes in 0, 21, 42, 63:
        assert rows_left(cluster) == 1000
        cluster.kill()
        cluster.environment |= wrong_clock(tmp_path, 100 * DAY_S + 60 * minutes, uptime_s=60 * minutes)
        cluster.start()
    until(lambda: patiently(cluster.value, "SELECT count(*) FROM events") == 0, "they have expired")


def test_a_reject_is_not_dated_by_a_workers_slow_clock(launch, mock, tmp_path):
    cluster = launch(workers=2)
    mock.send("t", [{"n": 1}])
    cluster.sql(f"CREATE TABLE t (n int) {mock.source('t')}")
    cluster.restart("worker-1", wrong_clock(tmp_path, -365 * DAY_S))
    cluster.stop(cluster.node("worker-0"), signal.SIGTERM)
    mock.send("t", [{"n": "not a number"}])
    is_recent = "SELECT rejected_at > now() - interval '1 day' FROM t_rejected"
    assert until(lambda: patiently(cluster.sql, is_recent), "it has been rejected") == [(True,)]


def test_a_leader_that_starts_with_a_slow_clock_delays_no_expiry(launch, tmp_path):
    create_events(cluster := launch(workers=2))
    cluster.stop(leader := cluster.leader(), signal.SIGKILL)
    cluster.revive(leader, wrong_clock(tmp_path, -365 * DAY_S))
    patiently(cluster.pass_commits, 2)
    patiently(cluster.sql, "INSERT INTO events VALUES (0, now() - interval '91 days')")
    until(lambda: patiently(cluster.value, "SELECT count(*) FROM events") == 1000, "the old row has expired")
