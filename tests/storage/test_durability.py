"""What is committed survives the death of every process, and the store keeps little else."""

import contextlib
import signal
import sys
from pathlib import Path

import pytest
from pyarrow import flight

from harness import LAGGING_COMMITS, PATIENCE_S, Oracle, Stream, Table, churn, in_background, patiently, refused, until
from shop import CUSTOMERS, ORDERS, PLANS, WITNESSES, orders


@pytest.fixture
def cluster(launch):
    return launch(**LAGGING_COMMITS)


def crash(cluster, feeds, wipe=False):
    """Kills all nodes with writes in flight, and starts them again."""
    for feed in feeds:
        feed.scramble_anywhere(50)
    cluster.kill()
    for feed in feeds:
        with contextlib.suppress(flight.FlightError):
            feed.settle()  # Reads the acknowledgements that were sent in time.
    if wipe:
        cluster.wipe_node_folders()
    cluster.start()


def reconnect(feeds):
    for worker, feed in enumerate(feeds, start=1):
        feed.connect(worker)


@pytest.mark.parametrize("wipe", [False, True], ids=["with caches", "with wiped node folders"])
def test_tables_and_views_resume_from_the_last_commit(cluster, oracle, wipe):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    oracle.create_views(PLANS)
    for _ in range(3):
        with churn(*feeds):
            oracle.check_as_writes_flow(epochs=2)
            feeds[0].settle()
        epoch = cluster.value("SELECT current_epoch()")
        crash(cluster, feeds, wipe)
        assert cluster.value("SELECT current_epoch()") >= epoch
        oracle.check()
        reconnect(feeds)
    oracle.check_at_rest()


def test_acknowledged_statements_survive_and_unacknowledged_ones_leave_no_trace(cluster):
    cluster.sql("CREATE TABLE log (n int)", "CREATE TABLE gone (n int)", "INSERT INTO log VALUES (1), (1), (2)")
    cluster.sql("UPDATE log SET n = 3 WHERE n = 2", "DROP TABLE gone", "ALTER SYSTEM SET hold_commits = on")
    statements = ["DELETE FROM log", "CREATE MATERIALIZED VIEW v AS SELECT * FROM log"]
    pending = [in_background(cluster.sql, statement) for statement in statements]
    until(lambda: cluster.view("v"), "the view exists, uncommitted")
    crash(cluster, [])

    assert all(statement.exception(PATIENCE_S) for statement in pending)
    assert cluster.view("v") is None
    with refused("42P01"):
        cluster.sql("SELECT * FROM gone")
    # Hidden keys from before the crash must not be given out again.
    cluster.sql("INSERT INTO log VALUES (1), (1), (2)")
    assert sorted(cluster.sql("SELECT n FROM log")) == [(1,), (1,), (1,), (1,), (2,), (3,)]


@pytest.mark.parametrize("placement", ["owner", "other"])
def test_a_backfill_resumes_at_its_committed_position(cluster, oracle, placement):
    oracle.load(orders(3000))
    oracle.create_views({"v": WITNESSES["totals"]}, rate=200, placement=placement)
    cluster.await_scanned("v", 300)
    cluster.set_rate(0, "v")
    cluster.pass_commits(2)
    scans = cluster.scans("v")
    assert any(scan.scan_position for scan in scans)

    crash(cluster, [], wipe=True)
    cluster.pass_commits(2)
    assert cluster.scans("v") == scans

    cluster.set_rate("DEFAULT", "v")
    oracle.check_at_rest()
    assert cluster.view("v").rows_scanned == 3000


@pytest.mark.parametrize("placement", ["owner", "other"])
def test_backfills_come_out_exact_through_crash_after_crash(cluster, oracle, placement):
    feeds = oracle.load(orders(4000), CUSTOMERS)
    oracle.create_views(PLANS, rate=200, placement=placement)
    oracle.create_views({"waiting": "SELECT region, count(*) FROM joined GROUP BY region"})
    for round in (1, 2, 3):
        with churn(*feeds):
            cluster.await_scanned("grouped", 250 * round)
        assert cluster.view("grouped").state == "backfilling"
        crash(cluster, feeds, wipe=round == 2)
        reconnect(feeds)

    cluster.set_rate("DEFAULT", *PLANS)
    with churn(*feeds):
        oracle.check_as_writes_flow(epochs=2)


def test_a_crash_between_the_last_scanned_row_and_the_commit(cluster, oracle):
    [feed] = oracle.load(ORDERS)
    oracle.create_views({"v": WITNESSES["totals"]}, rate=300)
    cluster.sql("ALTER SYSTEM SET hold_commits = on")
    cluster.await_scanned("v", ORDERS.size)
    crash(cluster, [feed])
    reconnect([feed])
    oracle.check_at_rest()


def test_batches_that_are_sent_again_after_a_crash_apply_once(cluster):
    """The table has no key, so a batch that applied twice would show."""
    cluster.sql("CREATE TABLE log (n int)")
    schema = Table("log", {"n": "int"}, []).schema()
    for last in (10, 20, 30):
        stream = Stream(cluster, "log", schema, worker=last // 10 - 1)
        for offset in range(1, last + 1):
            stream.send(offset, [(offset,)])
        stream.await_offset(last)
        for offset in range(last + 1, last + 6):
            stream.send(offset, [(offset,)])
        crash(cluster, [])

        committed = cluster.value("SELECT last_offset FROM seamline.source_offsets")
        assert committed >= last
        assert cluster.sql("SELECT n FROM log ORDER BY n") == [(n,) for n in range(1, committed + 1)]


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_up_stops_all_its_nodes_when_asked_and_resumes_later(cluster, oracle, stop):
    oracle.load(ORDERS)
    cluster.up.send_signal(stop)
    assert cluster.up.wait(PATIENCE_S) == 0
    cluster.await_exit()
    cluster.start()
    oracle.check()


def blob(random, number):
    return (number, random.randbytes(500).hex())


def stored_bytes(cluster):
    cluster.sql("FLUSH")
    total = 0
    for path in cluster.files("store"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def test_a_node_restarts_although_its_last_process_is_slow_to_exit(launch):
    """Here one thread outlives the main one by five seconds, as an idle one may on a crowded machine."""
    cluster = launch(workers=2)
    cluster.stop(node := cluster.node("worker-1"), signal.SIGKILL)
    script = (
        "import ctypes, fcntl, os, sys, threading; fcntl.lockf(lock := open(sys.argv[1], 'a'), fcntl.LOCK_EX);"
        "threading.Timer(5, os._exit, [0]).start(); ctypes.CDLL(None).pthread_exit(0)"
    )
    straggler = cluster.spawn_node([sys.executable, "-c", script, f"{node.dir}/lock"], "straggler")
    until(lambda: ") Z " in Path(f"/proc/{straggler.pid}/stat").read_text(), "its main thread has ended")
    cluster.revive(node)


def test_the_store_follows_the_live_data_but_spares_the_epochs_being_read(launch, postgres):
    cluster = launch()
    with Oracle(cluster, postgres) as oracle, cluster.connect(1) as early_reader, cluster.connect(2) as late_reader:
        [feed] = oracle.load(Table("blobs", {"id": "int", "payload": "text"}, ["id"], 2000, blob))
        oracle.create_views({"copied": "SELECT * FROM blobs"})
        oracle.check_at_rest()
        live_bytes = stored_bytes(cluster)

        def rewrite_every_row(times):
            for _ in range(times):
                feed.write(put=range(0, 4000, 2))
                feed.settle()

        def begin(reader):
            reader.execute("BEGIN READ ONLY; SELECT current_epoch()")
            return feed.sent[-1]

        def end(reader, rows):
            for name in ("blobs", "copied"):
                assert reader.execute(f"SELECT * FROM {name} ORDER BY id").fetchall() == rows
            reader.execute("COMMIT")

        rewrite_every_row(15)
        until(lambda: stored_bytes(cluster) < 8 * live_bytes, "old versions of the rows are gone")
        oracle.check()

        early_rows = begin(early_reader)
        rewrite_every_row(15)
        late_rows = begin(late_reader)
        cluster.sql("DROP TABLE blobs CASCADE")
        end(early_reader, early_rows)
        until(lambda: stored_bytes(cluster) < 12 * live_bytes, "what only the early reader needed is gone")
        end(late_reader, late_rows)
        until(lambda: stored_bytes(cluster) < live_bytes / 4, "the dropped rows are gone")


@pytest.mark.parametrize("change_of_leader", [False, True], ids=["under one leader", "across a takeover"])
def test_an_open_transaction_keeps_its_own_epoch_and_no_garbage_made_since(launch, postgres, change_of_leader):
    cluster = launch(coordinators=2)
    with Oracle(cluster, postgres) as oracle, cluster.connect(1) as reader:
        [feed] = oracle.load(Table("blobs", {"id": "int", "payload": "text"}, ["id"], 2000, blob))
        oracle.create_views({"copied": "SELECT * FROM blobs"})
        oracle.check_at_rest()
        live_bytes, rows = stored_bytes(cluster), feed.sent[-1]
        reader.execute("BEGIN READ ONLY; SELECT current_epoch()")

        if change_of_leader:
            leader = cluster.leader()
            with cluster.paused(leader):
                until(lambda: patiently(cluster.leader) != leader, "the standby has taken over")
                patiently(cluster.sql, "FLUSH")
            feed.connect()
        for _ in range(30):
            feed.write(put=range(0, 4000, 2))
            feed.settle()
        until(lambda: stored_bytes(cluster) < 8 * live_bytes, "the versions that nobody reads are gone")
        oracle.check()

        cluster.sql("DROP TABLE blobs CASCADE")
        until(lambda: stored_bytes(cluster) < 2 * live_bytes, "only the reader's epoch is left")
        for name in ("blobs", "copied"):
            assert reader.execute(f"SELECT * FROM {name} ORDER BY id").fetchall() == rows
        assert stored_bytes(cluster) > live_bytes / 2, "the rows are in the store, and not merely in a cache"
