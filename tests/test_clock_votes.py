"""Whose clocks count when the nodes outvote the leader's."""

import signal

import pytest

from harness import known_issue, patiently, shows_bug
from test_time import faked

COUNTS = known_issue("workers that have been drained for good still count in the vote on clocks")


@pytest.mark.parametrize("workers", [2, pytest.param(3, marks=COUNTS)])
def test_two_workers_outvote_the_leaders_clock_after_a_third_was_drained(launch, tmp_path, workers):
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
    count = cluster.value("SELECT count(*) FROM today")
    with shows_bug():
        assert count == 1
