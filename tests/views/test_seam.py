"""The seam between a backfill's scan and the live stream: each change must reach the view by one of them, never both.

These tests aim writes at the scan position. Their cluster has one partition, so a key's number alone says on which
side of the position it lies. Each runs with the scan on the partition's owner, and on the other worker.
"""

import pytest

from harness import LAGGING_COMMITS, Clock, Delete, churn, in_background, until
from shop import ORDERS, WITNESSES, orders


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=2, partitions=1, **LAGGING_COMMITS)
    yield cluster
    # A scan that fails on the other worker falls back to the owner, with a warning, and so would prove nothing.
    assert not cluster.logged(" WARN ")


@pytest.fixture(params=["owner", "other"])
def placement(request):
    return request.param


@pytest.fixture(params=WITNESSES)
def view(request):
    return {"v": WITNESSES[request.param]}


def position(cluster):
    return cluster.positions("v").get(0)


def pause_beyond(cluster, key):
    """Lets the scan run past `key`, pauses it, and returns the first of the table's original keys still to scan."""
    cluster.set_rate(100, "v")
    until(lambda: (position(cluster) or 0) > key, f"the scan has passed {key}")
    cluster.set_rate(0, "v")
    cluster.pass_commits(1)
    at = position(cluster)
    assert at is not None, "the scan ended before it could be paused"
    return at + at % 2


def is_scanned(cluster):
    view = cluster.view("v")
    return view and view.rows_scanned and all(scan.done for scan in cluster.scans("v"))


def test_inserts_updates_and_deletes_behind_at_and_ahead_of_the_position(cluster, oracle, view, placement):
    [feed] = oracle.load(orders(5000))
    oracle.create_views(view, rate=0, placement=placement)

    at = 0
    for writes_at_the_position in (["update"], ["delete"], ["delete", "insert"]):
        at = pause_beyond(cluster, at + 20)
        paused_at = position(cluster)
        # Odd keys are free, so putting one is an insert.
        feed.write(put=[at - 1, at - 2], delete=[at - 4])
        feed.write(put=[at + 1, at + 2], delete=[at + 4])
        for write in writes_at_the_position:
            feed.write(delete=[at]) if write == "delete" else feed.write(put=[at])
            feed.settle()
        assert position(cluster) == paused_at, "the writes didn't land where they were aimed"

    cluster.set_rate("DEFAULT", "v")
    oracle.check_at_rest()


def test_writes_all_around_a_moving_position(cluster, oracle, view, placement):
    """Whatever the scan has read ahead is stale by the time that it is used."""
    [feed] = oracle.load(ORDERS)
    oracle.create_views(view, rate=300, placement=placement)

    aimed_at = set()

    def chase():
        if at := position(cluster):
            feed.scramble(range(at - 10, at + 60, 3))
            aimed_at.add(at)
        return cluster.view("v").state == "ready"

    until(chase, "the view is ready")
    assert len(aimed_at) >= 3
    with churn(feed):
        oracle.check_as_writes_flow()


def test_a_scan_sees_uncommitted_writes_ahead_of_it(cluster, oracle, view, placement):
    """The store holds none of these writes when the scan passes them: only the replica does."""
    [feed] = oracle.load(orders(3000))
    oracle.create_views(view, rate=0, placement=placement)
    at = pause_beyond(cluster, 20)

    with cluster.commits_held():
        feed.write(put=[at - 1, at - 2, at], delete=[at - 4])
        feed.write(put=range(at + 1, 6000, 6))
        feed.write(put=range(at + 2, 6000, 6))
        feed.write(delete=range(at + 4, 6000, 6))
        resumed = in_background(cluster.set_rate, 1000, "v")
        until(lambda: is_scanned(cluster), "the scan has ended")
        assert cluster.value("SELECT last_offset FROM seamline.source_offsets") == 1
        assert cluster.view("v").state == "backfilling"

    resumed.result()
    oracle.check_at_rest()


@pytest.mark.parametrize("committed_rows", [0, 1500])
def test_a_view_sees_epochs_that_were_uncommitted_when_it_was_created(cluster, oracle, view, placement, committed_rows):
    """These writes are neither in the store nor in the view's live stream."""
    [feed] = oracle.load(orders(committed_rows))
    clock = Clock(cluster)

    with cluster.commits_held():
        for first in range(3):
            feed.scramble(range(first, 3100, 4))
            clock.pass_barriers(2)
        created = in_background(lambda: oracle.create_views(view, placement=placement))
        until(lambda: is_scanned(cluster), "the scan has ended")
        assert cluster.value("SELECT last_offset FROM seamline.source_offsets") == 1

    created.result()
    oracle.check_at_rest()


def test_inserts_while_the_scan_stands_still_arrive_once(cluster, oracle, view, placement):
    [feed] = oracle.load(ORDERS)
    oracle.create_views(view, rate=0, placement=placement)
    for first in (1, 3, 5):
        feed.write(put=range(first, 3200, 6))
        feed.settle()
    assert cluster.view("v").rows_scanned == 0

    cluster.set_rate("DEFAULT", "v")
    oracle.check_at_rest()


def test_updates_that_move_rows_across_the_position(cluster, oracle, view, placement):
    """One half of each update is covered and the other is not."""
    oracle.load(orders(3000))
    oracle.check()
    oracle.create_views(view, rate=0, placement=placement)
    at = pause_beyond(cluster, 40)
    paused_at = position(cluster)

    forwards = oracle.same(f"UPDATE orders SET id = id + 21 WHERE id BETWEEN {at - 20} AND {at - 10}")
    backwards = oracle.same(f"UPDATE orders SET id = id - 41 WHERE id BETWEEN {at + 20} AND {at + 30} AND id % 2 = 0")
    past_the_end = oracle.same("UPDATE orders SET id = id + 100000 WHERE id IN (0, 5998)")
    assert (forwards.tag, backwards.tag, past_the_end.tag) == ("UPDATE 6", "UPDATE 6", "UPDATE 2")
    assert position(cluster) == paused_at

    cluster.set_rate("DEFAULT", "v")
    oracle.check_at_rest()


def test_an_uncommitted_update_that_leaves_the_filter_hides_the_committed_row(cluster, oracle, placement):
    [feed] = oracle.load(ORDERS)
    oracle.create_views({"v": "SELECT id FROM orders WHERE rush"}, rate=0, placement=placement)

    with cluster.commits_held():
        feed.send((*row[:-1], not row[-1]) for row in feed.sent[0])
        resumed = in_background(cluster.set_rate, 1000, "v")
        until(lambda: is_scanned(cluster), "the scan has ended")

    resumed.result()
    oracle.check_at_rest()


def test_a_table_emptied_under_the_scan(cluster, oracle, view, placement):
    [feed] = oracle.load(orders(3000))
    oracle.create_views(view, rate=0, placement=placement)
    pause_beyond(cluster, 20)
    feed.send(map(Delete, feed.sent[0]))
    feed.settle()

    cluster.set_rate("DEFAULT", "v")
    oracle.check_at_rest()
    assert cluster.sql("SELECT * FROM v") == []


def test_the_position_passes_over_a_long_run_of_deleted_keys(cluster, oracle, view, placement):
    """At this rate, a scan that counted deleted rows, or read them again at each barrier, would not end in time."""
    [feed] = oracle.load(orders(50_000))
    feed.send(map(Delete, feed.sent[0][:49_500]))
    feed.settle()

    oracle.create_views(view, rate=200, placement=placement)
    oracle.check_at_rest()
    assert cluster.view("v").rows_scanned == 500
