"""Whose clocks count when the nodes outvote the leader's."""

import signal
import time

import pytest

from harness import patiently, until
from harness.clocks import wrong_clock
from views.test_time import faked


@pytest.mark.parametrize("workers", [1, 2, 3, 6])
def test_a_jump_of_the_leaders_clock_changes_no_view_however_few_workers_are_left(launch, tmp_path, workers):
    cluster, offset = launch(workers=workers), tmp_path / "offset"
    offset.write_text("+0")
    cluster.stop(leader := cluster.leader(), signal.SIGKILL)
    cluster.revive(leader, faked(FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_NO_CACHE="1"))
    patiently(cluster.pass_commits, 20)
    cluster.sql(
        "CREATE TABLE events AS SELECT now() AS at",
        "CREATE MATERIALIZED VIEW today AS SELECT at FROM events WHERE at > now() - interval '1 day'",
    )
    for worker in cluster.workers[2:]:
        cluster.stop(worker, signal.SIGTERM)
    patiently(cluster.pass_commits, 3)
    offset.write_text("+365d")
    patiently(cluster.pass_commits, 20)
    assert cluster.value("SELECT count(*) FROM today") == 1


def test_a_slow_machine_whose_coordinator_has_taken_over_dates_no_row_early(launch, tmp_path):
    """One machine, with a standby and a worker, is two days behind. A retention would delete rows that it had dated."""
    cluster, slow = launch(workers=3, coordinators=2, threads=1), wrong_clock(tmp_path, -2 * 86400)
    cluster.sql("CREATE TABLE t (at timestamptz)")
    leader = cluster.leader()
    [standby] = [node for node in cluster.nodes if node.role == "coordinator" and node is not leader]
    for node in cluster.workers[0], standby:
        cluster.restart(node.name, slow)
    until(lambda: len(cluster.shares()) == 3, "all workers have partitions")
    cluster.stop(leader, signal.SIGKILL)
    patiently(cluster.sql, "FLUSH")
    cluster.revive(leader)
    patiently(cluster.sql, "FLUSH", "INSERT INTO t VALUES (now())")
    assert time.time() - cluster.value("SELECT at FROM t").timestamp() < 3600


def test_a_purge_goes_by_no_other_machines_clock_during_a_drain(launch, tmp_path):
    """Three machines each have a coordinator and a worker. The leader's has started a year ahead."""
    cluster, fast = launch(workers=3, coordinators=3, threads=1), wrong_clock(tmp_path, 365 * 86400)
    cluster.sql("CREATE TABLE t (at timestamptz)", "INSERT INTO t VALUES (now())")
    leader = cluster.leader()
    ahead, other = [node for node in cluster.nodes if node.role == "coordinator" and node is not leader]
    for node in cluster.workers[2], ahead:
        cluster.restart(node.name, fast)
    for node in other, leader:
        cluster.stop(node, signal.SIGKILL)
    patiently(cluster.sql, "FLUSH")
    for node in other, leader:
        cluster.revive(node)
    until(lambda: len(cluster.shares()) == 3, "all workers have partitions")
    cluster.stop(cluster.workers[1], signal.SIGTERM)
    until(
        lambda: abs(patiently(cluster.sql, "FLUSH", "SELECT now()")[0][0].timestamp() - time.time()) < 3600,
        "it is outvoted",
    )
    patiently(cluster.sql, "DELETE FROM t WHERE at < now() - interval '90 days'")
    assert patiently(cluster.value, "SELECT count(*) FROM t") == 1
