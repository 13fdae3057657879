"""A backfill as its user meets it: watched, throttled, queued, cancelled and dropped, beside others and live writes."""

import itertools
import socket
import time

import psycopg
import pytest

from harness import LAGGING_COMMITS, PATIENCE_S, churn, in_background, known_issue, outcome, patiently, refused, until
from shop import CUSTOMERS, ORDERS, PLANS, WITNESSES, orders

TOTALS = WITNESSES["totals"]


@pytest.fixture
def cluster(launch):
    return launch(**LAGGING_COMMITS)


def begin_creating(cluster, rate):
    """Sends a CREATE of the view `v` that waits for its backfill. Returns its connection and its future."""
    connection = cluster.connect()
    connection.execute(f"SET backfill_rate_limit = {rate}")
    creation = in_background(connection.execute, f"CREATE MATERIALIZED VIEW v AS {TOTALS}")
    cluster.await_scanned("v", 1)
    return connection, creation


def test_create_reports_progress_and_returns_once_the_view_is_readable_everywhere(cluster, oracle):
    oracle.load(ORDERS)
    oracle.expect_views({"v": TOTALS})
    notices = []
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append((notice.severity, notice.message_primary)))
        connection.execute("SET backfill_rate_limit = 20")
        creation = in_background(connection.execute, f"CREATE MATERIALIZED VIEW v AS {TOTALS}")
        until(lambda: len(set(notices)) >= 2, "two different notices have come")
        assert not creation.done()
        cluster.set_rate("DEFAULT", "v")
        creation.result()
    assert {severity for severity, _ in notices} == {"NOTICE"}
    for worker in range(3):
        oracle.check(worker=worker)


def test_an_unfinished_view_is_unreadable_on_every_worker(cluster, oracle):
    oracle.load(ORDERS)
    oracle.create_views({"v": "SELECT * FROM orders"}, rate=20)
    cluster.await_scanned("v", 1)
    cluster.pass_commits(1)
    for worker, query in enumerate(
        ["SELECT * FROM v", "SELECT count(*) FROM v", "SELECT 1 FROM orders JOIN v USING (id)"]
    ):
        with refused("55000"):
            cluster.sql(query, worker=worker)


def test_the_first_read_that_succeeds_sees_the_whole_view(cluster, oracle):
    oracle.load(ORDERS)
    oracle.create_views({"v": "SELECT * FROM orders"}, rate=500)
    workers = itertools.count()

    def count():
        try:
            return cluster.sql("SELECT count(*) FROM v", worker=next(workers))
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return None

    assert until(count, "the view can be read") == [(ORDERS.size,)]


def test_system_views_show_a_backfill_from_start_to_end(cluster, oracle):
    oracle.load(ORDERS)
    oracle.create_views({"v": TOTALS}, rate=0)
    scans = until(lambda: cluster.scans("v"), "the scans are listed")
    assert [scan.partition_id for scan in scans] == list(range(12))
    assert {(s.upstream, s.scan_position, s.done, s.rows_scanned) for s in scans} == {("orders", None, False, 0)}
    assert {scan.worker for scan in scans} == {worker.name for worker in cluster.workers}

    cluster.set_rate(100, "v")
    cluster.await_scanned("v", 100)
    until(lambda: cluster.positions("v"), "a scan has a position")
    view = until(lambda: (view := cluster.view("v")).eta_seconds and view, "there is an estimate")
    assert (view.state, view.error) == ("backfilling", None)
    assert view.rows_total == pytest.approx(ORDERS.size, rel=0.1)
    assert view.throttled_by

    cluster.set_rate(0, "v")
    cluster.pass_commits(1)
    assert sum(scan.rows_scanned for scan in cluster.scans("v")) == cluster.view("v").rows_scanned

    cluster.set_rate("DEFAULT", "v")
    cluster.await_ready("v")
    assert cluster.view("v").rows_scanned == ORDERS.size
    assert cluster.scans("v") == []


def test_scans_can_run_on_workers_that_do_not_own_the_partition(cluster, oracle):
    oracle.load(ORDERS)
    oracle.create_views({"at_home": TOTALS}, rate=0)
    oracle.create_views({"away": TOTALS}, rate=0, placement="other")
    owners = [scan.worker for scan in until(lambda: cluster.scans("at_home"), "the scans are listed")]
    others = [scan.worker for scan in until(lambda: cluster.scans("away"), "the scans are listed")]
    assert len(owners) == 12
    assert all(owner != other for owner, other in zip(owners, others, strict=True))


def test_a_rate_limit_is_never_exceeded_whatever_the_plan(cluster, oracle):
    feeds = oracle.load(orders(3000), CUSTOMERS)
    oracle.create_views(PLANS, rate=0)

    def scanned():
        return dict(cluster.sql("SELECT name, rows_scanned FROM seamline.views"))

    with churn(*feeds):
        for rate in (1, 2, 100):
            paused = scanned()
            cluster.pass_commits(2)
            assert scanned() == paused, "a paused scan has moved"

            def has_run_for_three_seconds():
                rows = {name: count - paused[name] for name, count in scanned().items()}
                assert max(rows.values()) <= rate * (time.monotonic() - resumed_at), f"{rows} at {rate} a second"
                return min(rows.values()) >= 3 * rate

            resumed_at = time.monotonic()
            cluster.set_rate(rate, *PLANS)
            until(has_run_for_three_seconds, f"every view has moved at {rate} a second")
            cluster.set_rate(0, *PLANS)
            cluster.pass_commits(1)

        cluster.set_rate("DEFAULT", *PLANS)
        oracle.check_as_writes_flow(epochs=2)


def test_a_throttled_scan_ends_although_its_table_grows_faster(cluster, oracle):
    [feed] = oracle.load(orders(600))
    oracle.create_views({"v": TOTALS}, rate=200)
    started_at, new_keys = time.monotonic(), itertools.count(1200)

    def grow_until_ready():
        due = int(2000 * (time.monotonic() - started_at)) - sum(map(len, feed.sent[1:]))
        feed.write(put=itertools.islice(new_keys, due + 1))
        return cluster.view("v").state == "ready"

    until(grow_until_ready, "the view is ready")
    assert cluster.view("v").rows_scanned == 600
    oracle.check_at_rest()


def test_standing_views_go_on_beside_backfills_at_different_stages(cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    oracle.create_views({"standing": PLANS["joined"]})
    with churn(*feeds):
        oracle.create_views({"paused": TOTALS}, rate=0)
        oracle.create_views({"slow": PLANS["joined"]}, rate=5, placement="other")
        oracle.create_views({"quick": PLANS["ranked"]})
        oracle.check_as_writes_flow("standing", "quick")
        assert [cluster.view(name).state for name in ("paused", "slow")] == ["backfilling"] * 2
        cluster.set_rate("DEFAULT", "paused", "slow")
        oracle.check_as_writes_flow(epochs=2)


def test_views_on_an_unfinished_view_queue_behind_it(cluster, oracle):
    [feed] = oracle.load(ORDERS)
    with churn(feed):
        oracle.create_views({"first": "SELECT customer, count(*) AS n FROM orders GROUP BY customer"}, rate=0)
        oracle.create_views({"second": "SELECT n, count(*) AS customers FROM first GROUP BY n"})
        oracle.create_views({"third": "SELECT o.id, s.customers FROM orders o JOIN second s ON s.n = o.quantity"})
        assert [cluster.view(name).state for name in oracle.views] == ["backfilling", "queued", "queued"]
        with refused("55000"):
            cluster.sql("SELECT * FROM third")
        cluster.set_rate(1000, "first")
        oracle.check_as_writes_flow()


def test_cancelling_create_drops_the_half_built_view(cluster, oracle):
    oracle.load(ORDERS)
    connection, creation = begin_creating(cluster, rate=10)
    connection.cancel_safe()
    with refused("57014"):
        creation.result(PATIENCE_S)
    assert (cluster.view("v"), cluster.scans("v")) == (None, [])

    # The connection and the name can both be used again.
    connection.execute("SET backfill_rate_limit = DEFAULT")
    connection.execute(f"CREATE MATERIALIZED VIEW v AS {TOTALS}")
    oracle.expect_views({"v": TOTALS})
    oracle.check()


@pytest.mark.parametrize("dependent", ["VIEW w AS SELECT * FROM v", "MATERIALIZED VIEW w AS SELECT * FROM v", "INDEX w ON v (n)"])
def test_a_cancelled_create_leaves_what_others_have_created_on_it(cluster, dependent):
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    with cluster.connect() as connection:
        connection.execute("SET backfill_rate_limit = 0")
        creation = in_background(connection.execute, "CREATE MATERIALIZED VIEW v AS SELECT n FROM t")
        until(lambda: cluster.view("v"), "it is defined")
        cluster.sql("SET background_ddl = on", f"CREATE {dependent}", worker=1)
        connection.cancel_safe()
        with refused("40003", "has been created on it"):
            creation.result(PATIENCE_S)
    assert cluster.value("SELECT count(*) FROM pg_class WHERE relname IN ('v', 'w')") == 2
    assert cluster.view("v").state == "failed"
    cluster.sql("ALTER MATERIALIZED VIEW v SET backfill_rate_limit = DEFAULT", "REFRESH MATERIALIZED VIEW v")
    assert cluster.sql("SELECT * FROM v") == [(1,)]


def test_losing_the_connection_leaves_the_view_to_finish(cluster, oracle):
    oracle.load(ORDERS)
    oracle.expect_views({"v": TOTALS})
    connection, creation = begin_creating(cluster, rate=10)
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as wire:
        wire.shutdown(socket.SHUT_RDWR)
    with pytest.raises(psycopg.OperationalError):
        creation.result(PATIENCE_S)

    cluster.await_scanned("v", cluster.view("v").rows_scanned + 30)
    cluster.set_rate("DEFAULT", "v")
    oracle.check_at_rest()


@pytest.mark.parametrize("create", ["MATERIALIZED VIEW IF NOT EXISTS v AS SELECT n FROM t", "INDEX IF NOT EXISTS v ON t (n)"])
def test_if_not_exists_waits_for_an_unfinished_namesake_and_never_drops_it(cluster, create):
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    cluster.sql("SET background_ddl = on", "SET backfill_rate_limit = 0", f"CREATE {create}", f"CREATE {create}")
    with cluster.connect() as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for ends_well in (False, True):
            notices.clear()
            creation = in_background(connection.execute, f"CREATE {create}")
            until(lambda: creation.done() or any("waiting for its backfill" in it for it in notices), "it waits")
            assert not creation.done()
            if ends_well:
                cluster.set_rate("DEFAULT", "v")
                creation.result(PATIENCE_S)
            else:
                connection.cancel_safe()
                with refused("57014"):
                    creation.result(PATIENCE_S)
    assert cluster.view("v").state == "ready"


def waiting(connection, statement):
    """Sends a CREATE, and returns the future of its outcome and its notices, once it waits for a backfill."""
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    creation = in_background(outcome, connection, statement)
    until(lambda: any("waiting for its backfill" in it for it in notices), "it waits")
    return creation, notices


@pytest.mark.parametrize(
    "other, n", [("DROP MATERIALIZED VIEW v", 3), ("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n + 1 AS n FROM t", 2)]
)
def test_if_not_exists_goes_by_the_name_when_its_namesake_goes(cluster, other, n):
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    cluster.create_view("v", "SELECT n FROM t", rate=0)
    with cluster.connect() as connection:
        creation, _ = waiting(connection, "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT n + 2 AS n FROM t")
        cluster.sql(other)
        assert creation.result(PATIENCE_S).sqlstate is None
    assert cluster.value("SELECT n FROM v") == n


def test_a_lone_create_whose_view_is_dropped_warns_of_no_earlier_statement(cluster):
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    with cluster.connect() as connection:
        connection.execute("SET backfill_rate_limit = 0")
        creation, notices = waiting(connection, "CREATE MATERIALIZED VIEW v AS SELECT n FROM t")
        cluster.sql("DROP MATERIALIZED VIEW v")
        answer = creation.result(PATIENCE_S)
    assert answer.sqlstate == "40003" and "not undone" not in f"{answer.message} {notices}"


def test_an_index_that_is_cancelled_as_a_view_begins_to_share_it_exists_if_it_is_acknowledged(cluster):
    """The pauses only make it likely that all of this falls into one commit."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, k int)", "INSERT INTO t SELECT i, i % 70 FROM generate_series(1, 3000) i")
    cluster.sql("CREATE TABLE u (id int PRIMARY KEY, k int)", "INSERT INTO u SELECT i, i FROM generate_series(1, 50) i")
    with cluster.connect() as connection:
        connection.execute("SET backfill_rate_limit = 2000")
        creation, _ = waiting(connection, "CREATE INDEX i ON t (k)")
        with cluster.commits_held():
            time.sleep(3)
            view = in_background(outcome, cluster.connect(), "CREATE MATERIALIZED VIEW j AS SELECT t.id, u.id i FROM t JOIN u USING (k)")
            time.sleep(1)
            connection.cancel_safe()
            time.sleep(1)
        answer, _ = creation.result(PATIENCE_S), view.result(PATIENCE_S)
    assert bool(cluster.sql("SELECT 1 FROM pg_indexes WHERE indexname = 'i'")) == (answer.sqlstate is None), answer


def test_a_create_whose_view_was_read_and_then_failed_doesnt_say_that_nothing_happened(launch):
    cluster = launch(workers=2, memory="512MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)")
    texts = ", ".join(f"repeat(chr({65 + index}), n) AS c{index}" for index in range(25))
    other = lambda statement: patiently(lambda: cluster.sql(statement, worker=1))
    with cluster.connect() as connection:
        connection.execute("SET backfill_rate_limit = 0")
        creation, _ = waiting(connection, f"CREATE MATERIALIZED VIEW v AS SELECT {texts} FROM t")
        with cluster.paused(cluster.workers[0]):
            other("ALTER MATERIALIZED VIEW v SET backfill_rate_limit = DEFAULT")
            until(lambda: other("SELECT state FROM seamline.views") == [("ready",)], "it is ready")
            assert other("SELECT c0 FROM v") == [("A",)]
            other("UPDATE t SET n = 60000000")
            until(lambda: other("SELECT state FROM seamline.views") == [("failed",)], "it has failed")
        assert creation.result(PATIENCE_S).sqlstate in (None, "40003")


def test_dropping_a_view_ends_the_create_that_waits_for_it(cluster, oracle):
    oracle.load(ORDERS)
    _, creation = begin_creating(cluster, rate=10)
    cluster.sql("DROP MATERIALIZED VIEW v", worker=1)
    with pytest.raises(psycopg.Error) as ended:
        creation.result(PATIENCE_S)
    assert ended.value.sqlstate not in (None, "XX000")


@pytest.mark.parametrize("placement", ["owner", "other"])
def test_drops_mid_backfill_with_late_barriers_disturb_nothing_else(cluster, oracle, placement):
    """A recovery would end the feeds' streams, and so fail the test."""
    feeds = oracle.load(ORDERS, CUSTOMERS)
    with churn(*feeds):
        oracle.create_views({"survivor": PLANS["joined"]}, rate=20, placement=placement)
        for worker in range(3):
            cluster.create_view("doomed", PLANS["joined"], rate=50, placement=placement)
            cluster.await_scanned("doomed", 10)
            drop = in_background(cluster.sql, "DROP MATERIALIZED VIEW doomed")
            cluster.stall(worker)
            drop.result()
            assert (cluster.view("doomed"), cluster.scans("doomed")) == (None, [])
        cluster.set_rate("DEFAULT", "survivor")
        oracle.check_as_writes_flow(epochs=2)


def test_dropping_a_table_takes_cascade_to_drop_the_views_being_built_on_it(cluster, oracle):
    [feed] = oracle.load(ORDERS)
    cluster.sql("CREATE TABLE doomed (id bigint PRIMARY KEY)", "INSERT INTO doomed SELECT id FROM orders")
    with churn(feed):
        oracle.create_views({"survivor": TOTALS}, rate=20)
        cluster.create_view("scanning", "SELECT id, price FROM doomed JOIN orders USING (id)", rate=20)
        cluster.create_view("waiting", "SELECT count(*) FROM scanning")
        cluster.await_scanned("scanning", 10)
        for statement in ("DROP TABLE doomed", "DROP MATERIALIZED VIEW scanning"):
            with refused("2BP01"):
                cluster.sql(statement)

        cluster.sql("DROP TABLE doomed CASCADE")
        assert cluster.sql("SELECT name FROM seamline.views") == [("survivor",)]
        for name in ("doomed", "scanning", "waiting"):
            with refused("42P01"):
                cluster.sql(f"SELECT * FROM {name}")
        cluster.set_rate("DEFAULT", "survivor")
        oracle.check_as_writes_flow(epochs=2)


def test_a_create_that_has_timed_out_ends_although_commits_stall(cluster):
    """It first waits a minute for its definition, so as to drop the view."""
    cluster.sql("CREATE TABLE t (id int)")
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '1s'")
    with cluster.commits_held():
        creating = in_background(outcome, connection, "CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
        assert creating.result(60 + PATIENCE_S).sqlstate in ("40003", "57014")
