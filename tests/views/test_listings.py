"""The system views tell of what is committed, so a client can learn from them how a statement has ended."""

from harness import Oracle, in_background, patiently, until
from shop import WITNESSES, orders


def pause_midway(cluster, oracle):
    """Returns how many rows the view `v` has scanned and committed."""
    oracle.load(orders(3000))
    oracle.create_views({"v": WITNESSES["totals"]}, rate=200)
    cluster.await_scanned("v", 100)
    cluster.set_rate(0, "v")
    cluster.pass_commits(2)
    return cluster.view("v").rows_scanned


def test_a_definition_shows_only_once_it_is_committed(cluster, oracle):
    scanned = pause_midway(cluster, oracle)
    cluster.sql("CREATE MATERIALIZED VIEW finished AS SELECT id FROM orders")
    cluster.kill()
    cluster.flags |= {"early_commit": "off", "commit_every": 1_000_000}  # Only a generation's first epoch commits.
    cluster.start()

    with cluster.commits_held():
        in_background(cluster.create_view, "new", "SELECT id FROM orders", 0)
        in_background(cluster.sql, "DROP MATERIALIZED VIEW v, finished")
        until(lambda: cluster.scans("new") and not cluster.scans("v"), "the workers have both definitions")
        assert cluster.view("new").state == "backfilling"
    listed = cluster.sql("SELECT name, state, rows_scanned FROM seamline.views ORDER BY name")
    assert listed == [("finished", "ready", 3000), ("v", "backfilling", scanned)]
    assert cluster.scans("new") == []


def test_a_new_leader_shows_the_committed_progress_before_any_worker_has_reported(launch, postgres):
    cluster = launch(coordinators=2)
    with Oracle(cluster, postgres) as oracle:
        scanned = pause_midway(cluster, oracle)
    old_leader = cluster.leader()

    # The new leader waits a while for the paused worker, and meanwhile runs no epoch.
    with cluster.paused(old_leader, cluster.workers[2]):
        view = patiently(cluster.view, "v")
        assert (view.state, view.rows_scanned, view.rows_total) == ("backfilling", scanned, 3000)
        assert sum(scan.rows_scanned for scan in patiently(cluster.scans, "v")) == scanned
        assert cluster.leader() != old_leader
