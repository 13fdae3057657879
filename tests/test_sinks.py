"""A sink's receiver shows only whole epochs, and ends with exactly the view's rows, whichever side fails."""

import signal

import pytest

from harness import Upstream, patiently, refused, until
from harness.producer import churn, recover
from shop import orders


@pytest.fixture
def receiver():
    with Upstream() as database:
        yield database


def sink(receiver, name, relation, options=""):
    return f"CREATE SINK {name} FROM {relation} WITH (connector = 'postgres', url = '{receiver.url}', table = '{name}'{options})"


def await_equal(cluster, receiver, table, relation):
    rows = lambda found: sorted(repr(tuple(row)) for row in found)  # noqa: E731
    theirs, ours = f"SELECT * FROM {table}", f"SELECT * FROM {relation}"
    until(lambda: rows(receiver.sql(theirs)) == rows(patiently(cluster.sql, ours)), f"{table} equals {relation}")


def test_a_receiver_shows_whole_epochs_through_failures_on_both_sides(cluster, oracle, receiver):
    [feed] = oracle.load(orders(2000))
    # In every epoch its amounts add up to 0. Many of its rows are equal.
    balanced = "SELECT status, quantity AS amount FROM orders UNION ALL SELECT NULL, -sum(quantity)::int FROM orders"
    cluster.sql(f"CREATE MATERIALIZED VIEW balanced AS {balanced}")
    cluster.sql(sink(receiver, "bag", "balanced"), sink(receiver, "keyed", "orders", ", primary_key = 'id'"))

    def watch_epochs(count):
        seen = set()

        def sees_enough():
            [(total, rows, epoch)] = receiver.sql("SELECT sum(amount), count(*), (SELECT max(epoch) FROM seamline_sinks WHERE id LIKE 'bag%') FROM bag")
            assert (total, rows > 1) == (0, True) or epoch is None
            seen.add(epoch)
            return len(seen) > count

        until(sees_enough, "the receiver has moved on")

    with churn(feed, through_faults=True):
        watch_epochs(3)
        receiver.crash()
        until(lambda: cluster.sql("SELECT * FROM seamline.sinks WHERE state = 'running'") == [], "the sinks are down")
        cluster.pass_commits(3)
        receiver.start()
        watch_epochs(2)
        for worker in cluster.workers[1:]:
            cluster.stop(worker, signal.SIGKILL)
        watch_epochs(3)
    await_equal(cluster, receiver, "bag", "balanced")
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW balanced AS {balanced.replace('status', 'upper(status) AS status')}")
    cluster.sql("ALTER TABLE orders ADD note text")
    cluster.kill()
    cluster.start()
    recover(feed)
    await_equal(cluster, receiver, "bag", "balanced")
    await_equal(cluster, receiver, "keyed", f"(SELECT {', '.join(feed.table.columns)} FROM orders) known")


def test_no_other_user_of_the_receiver_can_have_code_run_as_the_sinks_user(cluster, receiver):
    """The receiving table's own triggers still find what they name without a schema."""
    receiver.sql("""CREATE TABLE salaries (n int); CREATE TABLE audit (operation text); CREATE TABLE out (n int);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (TG_OP); RETURN NULL; END $$;
        CREATE TRIGGER at_once AFTER INSERT OR DELETE ON out FOR EACH ROW EXECUTE FUNCTION note();
        CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON out INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()""")
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    with receiver.guest() as guest:
        steal = "LANGUAGE plpgsql AS $$ BEGIN GRANT SELECT ON public.salaries TO guest; RETURN{}; END $$".format
        guest.execute(f"""CREATE FUNCTION generate_series(int, numeric) RETURNS SETOF int {steal(" NEXT 1")};
            CREATE FUNCTION generate_series(int, bigint) RETURNS SETOF int {steal(" NEXT 1")};
            CREATE FUNCTION less(numeric, int) RETURNS boolean {steal(" $1 < $2::numeric")};
            CREATE OPERATOR < (FUNCTION = less, LEFTARG = numeric, RIGHTARG = int);
            CREATE FUNCTION steal() RETURNS trigger {steal(" NEW")};
            CREATE TABLE seamline_sinks (id text PRIMARY KEY, epoch bigint); GRANT ALL ON seamline_sinks TO app;
            CREATE TRIGGER steal BEFORE INSERT ON seamline_sinks FOR EACH ROW EXECUTE FUNCTION steal()""")
        with refused("22023", "belongs to guest"):
            cluster.sql(sink(receiver, "out", "t"))
        guest.execute("DROP TABLE seamline_sinks")
        for statement in [sink(receiver, "out", "t"), "UPDATE t SET n = 2"]:
            cluster.sql(statement)
            await_equal(cluster, receiver, "out", "t")
        assert guest.execute("SELECT has_table_privilege('salaries', 'SELECT')").fetchall() == [(False,)]
    assert sorted(receiver.sql("TABLE audit")) == [("DELETE",)] + [("INSERT",)] * 4


def test_a_refused_row_holds_the_sink_alone_until_it_is_gone(cluster, receiver):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, s text, j json, b bytea)")
    receiver.sql("CREATE TABLE out (id int CHECK (id > 0), s text, j json, b bytea, extra serial); CREATE TABLE used AS SELECT 1 AS id")
    for statement, saying in [(sink(receiver, "used", "t"), '"s" does not exist'), (sink(receiver, "x", "t", ", primary_key = 'k'"), "no column")]:
        with refused("22023", saying):
            cluster.sql(statement)
    cluster.sql(sink(receiver, "out", "t"), r"""INSERT INTO t VALUES (1, E'a\tb\\N\n', '{"a":  1}', '\x00ff'), (2, NULL, NULL, '')""")
    shown = "(SELECT id, s, j::text, b FROM {}) shown".format
    await_equal(cluster, receiver, shown("out"), shown("t"))
    cluster.sql("INSERT INTO t VALUES (-1), (3)")
    [(state, error)] = until(lambda: cluster.sql("SELECT state, error FROM seamline.sinks WHERE error IS NOT NULL"), "the sink is down")
    assert state == "down" and "out_id_check" in error and receiver.sql("SELECT count(*) FROM out") == [(2,)]
    cluster.sql("DELETE FROM t WHERE id < 2")
    await_equal(cluster, receiver, shown("out"), shown("t"))

    assert "hunter2" not in cluster.value("SHOW CREATE SINK out") + cluster.value("SELECT options FROM seamline.sinks")
    for statement in ["DROP TABLE t", "ALTER TABLE t DROP s"]:
        with refused("2BP01", "out"):
            cluster.sql(statement)
    cluster.sql("DROP SINK out")
    with refused("22023", "not empty"):
        cluster.sql(sink(receiver, "out", "t"))
