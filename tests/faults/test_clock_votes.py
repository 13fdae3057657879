"""Whose clocks count when the nodes outvote the leader's."""

import signal

import pytest

from harness import patiently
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
