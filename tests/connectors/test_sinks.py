"""A sink's receiver shows only whole epochs, and ends with exactly the view's rows, whichever side fails."""

import contextlib
import shutil
import signal
import subprocess
import time

import psycopg
import pytest

from harness import Upstream, in_background, known_issue, patiently, refused, shows_bug, team, until
from harness.cluster import seamline
from harness.following import catch_up
from harness.producer import churn, recover
from harness.relay import Relay
from harness.releases import release_of_format_30
from shop import orders

#: The statements that wait for the advisory lock with which a test holds them up.
GATED = "SELECT pid FROM pg_locks WHERE objid = 1 AND NOT granted"


@pytest.fixture
def receiver():
    with Upstream() as database:
        yield database


@pytest.fixture
def small(launch):
    return launch(workers=1)


def sink(receiver, name, relation, **options):
    return f"CREATE SINK {name} FROM {relation} {receiver.source(options.pop('table', name), **options)}"


def await_down(cluster, saying):
    errors = "SELECT error FROM seamline.sinks WHERE state = 'down'"
    until(lambda: any(saying in error for [error] in patiently(cluster.sql, errors)), f"a sink is down, saying {saying}")


def await_running(cluster):
    until(lambda: not cluster.sql("SELECT * FROM seamline.sinks WHERE state <> 'running'"), "all sinks are running")


def trigger(name, when, body):
    return f"""CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;
        CREATE {"CONSTRAINT" if "DEFERRED" in when else ""} TRIGGER {name} {when} FOR EACH ROW EXECUTE FUNCTION {name}()"""


def await_equal(cluster, receiver, table, relation):
    rows = lambda found: sorted(repr(tuple(row)) for row in found)  # noqa: E731
    theirs, ours = f"SELECT * FROM {table}", f"SELECT * FROM {relation}"
    until(lambda: rows(receiver.sql(theirs)) == rows(patiently(cluster.sql, ours)), f"{table} equals {relation}")


def test_a_receiver_shows_whole_epochs_through_failures_on_both_sides(cluster, oracle, receiver):
    [feed] = oracle.load(orders(2000))
    # In every epoch its amounts add up to 0. Many of its rows are equal.
    balanced = "SELECT status, quantity AS amount FROM orders UNION ALL SELECT NULL, -sum(quantity)::int FROM orders"
    cluster.sql(f"CREATE MATERIALIZED VIEW balanced AS {balanced}")
    cluster.sql(sink(receiver, "bag", "balanced"), sink(receiver, "keyed", "orders", primary_key="id"))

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
    """The receiving table's own triggers still find what they name without a schema, where no stranger may create."""
    receiver.sql("""CREATE TABLE salaries (n int); CREATE TABLE out (n int); CREATE SCHEMA app; CREATE TABLE app.audit (operation text);
        ALTER ROLE app SET search_path = public, app;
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
    assert sorted(receiver.sql("TABLE app.audit")) == [("DELETE",)] + [("INSERT",)] * 4


@known_issue("a receiving table's trigger doesn't find a table that it names without a schema, where strangers may create")
def test_a_trigger_finds_its_table_in_a_schema_where_strangers_may_create(small, receiver):
    receiver.sql(
        "CREATE TABLE audit (operation text); CREATE TABLE out (n int)",
        trigger("note", "AFTER INSERT ON out", "INSERT INTO audit VALUES (TG_OP); RETURN NULL"),
    )
    with receiver.guest():
        small.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", sink(receiver, "out", "t"))
        until(lambda: receiver.sql("TABLE out") or small.value("SELECT state FROM seamline.sinks") == "down", "it has tried")
        with shows_bug():
            assert '"audit" does not exist' not in str(small.value("SELECT error FROM seamline.sinks"))
    assert receiver.sql("TABLE audit") == [("INSERT",)]


@pytest.mark.parametrize("grantee", ["guest", "PUBLIC", "builders"])
def test_no_other_user_can_have_code_run_through_a_trigger_of_the_receiving_table(small, receiver, grantee):
    """Not with a right that comes while the sink is connected, nor with one that takes a SET ROLE."""
    receiver.sql("""CREATE TABLE salaries (n int); CREATE TABLE out (n int);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM lower('a'::varchar); RETURN NULL; END $$;
        CREATE TRIGGER note AFTER INSERT ON out FOR EACH ROW EXECUTE FUNCTION note()""")
    small.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", sink(receiver, "out", "t"))
    await_equal(small, receiver, "out", "t")
    with receiver.guest() as guest:
        receiver.administer("CREATE ROLE builders ROLE guest; ALTER ROLE guest NOINHERIT")
        receiver.sql(f"REVOKE CREATE ON SCHEMA public FROM guest; GRANT CREATE ON SCHEMA public TO {grantee}")
        guest.execute(f"""SET ROLE {"builders" if grantee == "builders" else "NONE"};
            CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE plpgsql AS $$ BEGIN GRANT SELECT ON public.salaries TO guest; RETURN ''; END $$""")
        small.sql("INSERT INTO t VALUES (2)")
        await_equal(small, receiver, "out", "t")
        assert guest.execute("SELECT has_table_privilege('guest', 'salaries', 'SELECT')").fetchall() == [(False,)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_receiving_tables_functions_use_the_users_search_path_and_the_sinks_statements_do_not(small, receiver, key):
    """Wherever the table calls them. That path begins with a schema in which all that the sink might name is a trap."""
    receiver.sql(f"""CREATE FUNCTION inside(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 IS NOT NULL';
        CREATE FUNCTION outside(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT inside($1)';
        CREATE DOMAIN checked AS int CHECK (outside(VALUE));
        CREATE TABLE report (id int {key} CHECK (outside(id)), n checked, own boolean DEFAULT outside(1));
        CREATE INDEX ON report (outside(id));
        CREATE FUNCTION first() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM inside(1); RETURN NULL; END $$;
        CREATE TRIGGER first BEFORE INSERT OR DELETE ON report EXECUTE FUNCTION first()""")
    receiver.lay_traps()
    small.sql("CREATE TABLE t (id int, n int)", "INSERT INTO t VALUES (1, 1), (2, 2)", sink(receiver, "report", "t"))
    for statement in "FLUSH", "UPDATE t SET n = 3 WHERE id = 1", "DELETE FROM t WHERE id = 2":
        small.sql(statement)
        await_equal(small, receiver, "(SELECT id, n FROM report) sent", "t")


def test_a_refused_row_holds_the_sink_alone_until_it_is_gone(cluster, receiver):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, s text, j json, b bytea)")
    receiver.sql("CREATE TABLE out (id int CHECK (id > 0), s text, j json, b bytea, extra serial); CREATE TABLE used AS SELECT 1 AS id")
    for statement, saying in [(sink(receiver, "used", "t"), '"s" does not exist'), (sink(receiver, "x", "t", primary_key="k"), "no column")]:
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


# One sink to a table


def test_two_sinks_cannot_both_write_to_one_table(small, receiver):
    """However the table is named, and whether the second would share all its rows or some."""
    receiver.sql("""CREATE TABLE whole (id int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF whole FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF whole DEFAULT""")
    small.sql("CREATE TABLE t (id int PRIMARY KEY)", sink(receiver, "one", "t", table="report"), sink(receiver, "low", "t"))
    for table in "report", 'PUBLIC."report"', "whole":
        with refused("22023", "already writes"):
            small.sql(sink(receiver, "two", "t", table=table))
    small.sql("DROP SINK low", sink(receiver, "whole", "t"))
    with refused("22023", "already writes"):
        small.sql(sink(receiver, "high", "t"))
    small.sql("INSERT INTO t VALUES (1), (11)")
    for table in "report", "whole":
        await_equal(small, receiver, table, "t")


def test_of_sinks_that_are_created_at_once_for_one_table_one_runs(small, receiver):
    """Those that fail, here for their name, do it no harm."""
    small.sql("CREATE TABLE t (id int)", sink(receiver, "first", "t"))
    for names in ["same"] * 4, ["a", "b", "c", "d"]:
        table = f"to_{names[0]}"
        receiver.sql(f"CREATE TABLE {table} (id int)")
        creations = [in_background(small.sql, sink(receiver, name, "t", table=table)) for name in names]
        assert None in [creation.exception() for creation in creations]
    small.sql("INSERT INTO t VALUES (1)")
    for table in "to_same", "to_a":
        await_equal(small, receiver, table, "t")
    until(lambda: small.value("SELECT count(*) FROM seamline.sinks WHERE state = 'running'") == 3, "one runs for each table")


def test_a_table_is_not_taken_from_the_sink_of_another_cluster_unasked(launch, receiver):
    first, second = launch(workers=1), launch(workers=1)
    first.sql("CREATE TABLE t (id int)", sink(receiver, "report", "t"))
    second.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (2)")
    until(lambda: receiver.sql("SELECT max(epoch) FROM seamline_sinks") != [(None,)], "the first sink runs")
    with refused("22023", "another sink writes"):
        second.sql(sink(receiver, "report", "t"))
    first.kill()
    with refused("22023", "a sink of another cluster"):
        second.sql(sink(receiver, "report", "t"))
    second.sql(sink(receiver, "report", "t", take_over="true"))
    assert "take_over" not in second.value("SHOW CREATE SINK report")
    await_equal(second, receiver, "report", "t")
    second.kill()
    first.start()
    await_down(first, "taken over")
    assert receiver.sql("TABLE report") == [(2,)]
    second.start()


def test_a_table_is_not_taken_from_a_sink_whose_user_has_its_records_elsewhere(launch, receiver):
    """A user who can't write to a table is no rival, whatever tables it has."""
    first, second = launch(workers=1), launch(workers=1)
    receiver.guest().close()
    receiver.sql("CREATE TABLE report (id int); CREATE TABLE own (id int); GRANT ALL ON report TO guest")
    receiver.sql("GRANT CREATE ON DATABASE app TO guest")
    url = f"postgresql://guest:guest@127.0.0.1:{receiver.port}/app"
    with psycopg.connect(url, autocommit=True) as guest:
        guest.execute("CREATE SCHEMA guest")
    first.sql("CREATE TABLE t (id int)", sink(receiver, "report", "t", table="public.report", url=url))
    first.kill()
    second.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (2)", sink(receiver, "own", "t"))
    with refused("22023", "recorded in guest.seamline_sinks"):
        second.sql(sink(receiver, "report", "t"))
    first.start()
    patiently(first.sql, "INSERT INTO t VALUES (1)")
    await_equal(first, receiver, "report", "t")


@pytest.mark.parametrize("release", [contextlib.nullcontext, release_of_format_30], ids=["new", "upgraded"])
def test_a_sink_whose_records_are_elsewhere_leaves_a_table_alone_that_was_taken_over(launch, receiver, release):
    receiver.guest().close()
    receiver.sql("CREATE TABLE report (id int); GRANT ALL ON report TO guest; GRANT CREATE ON DATABASE app TO guest")
    url = f"postgresql://guest:guest@127.0.0.1:{receiver.port}/app"
    with psycopg.connect(url, autocommit=True) as guest:
        guest.execute("CREATE SCHEMA guest")
    with release():
        first = launch(workers=1)
    first.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t", table="public.report", url=url))
    await_equal(first, receiver, "report", "t")
    first.kill()
    receiver.sql("TRUNCATE report")
    second = launch(workers=1)
    second.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (2)", sink(receiver, "report", "t", take_over="true"))
    await_equal(second, receiver, "report", "t")
    second.kill()

    first.start()
    verdict = "SELECT error FROM seamline.sinks WHERE error LIKE '%taken over%'"
    until(lambda: patiently(first.sql, verdict) or receiver.sql("TABLE report") != [(2,)], "the first sink has tried")
    assert receiver.sql("TABLE report") == [(2,)]
    [(error,)] = until(lambda: first.sql(verdict), "it says why it is down")
    second.start()
    patiently(second.sql, "INSERT INTO t VALUES (3)")
    await_equal(second, receiver, "report", "t")

    # The statement in the error gives the table back.
    second.kill()
    [(error,)] = until(lambda: [it for it in first.sql(verdict) if it.error != error], "it has seen the new row")
    with psycopg.connect(url, autocommit=True) as guest:
        guest.execute(error.partition("run in the receiver: ")[2])
    await_equal(first, receiver, "report", "t")
    first.kill()
    second.start()
    await_down(second, "recorded in guest.seamline_sinks")
    assert receiver.sql("TABLE report") == [(1,)]
    first.start()


def test_a_sink_that_is_dropped_and_created_anew_leaves_each_row_once(small, receiver):
    """The table looks empty while the first sink's rows are being written."""
    small.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 10)")
    receiver.sql("CREATE TABLE report (id int, gate text DEFAULT pg_advisory_xact_lock_shared(1))")
    with receiver.connect() as gate:
        gate.execute("SELECT pg_advisory_lock(1)")
        small.sql(sink(receiver, "report", "t"))
        loads = lambda: set(receiver.sql(GATED))  # noqa: E731
        first = until(loads, "the first load runs")
        small.sql("DROP SINK report", sink(receiver, "report", "t"))
        until(lambda: loads() - first, "the second load runs")
    small.sql("INSERT INTO t VALUES (11)")
    await_equal(small, receiver, "(SELECT id FROM report) ids", "t")


# What happens to the receiver


def test_an_unlogged_receiving_table_is_whole_again_after_the_receiver_has_crashed(small, receiver):
    receiver.sql("CREATE UNLOGGED TABLE report (id int PRIMARY KEY)")
    small.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)", sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    receiver.crash()
    receiver.start()
    small.sql("INSERT INTO t VALUES (3)")
    assert sorted(until(lambda: receiver.sql("TABLE report"), "rows arrive")) == [(1,), (2,), (3,)]


def test_deletions_arrive_after_a_column_of_the_receiver_has_been_widened(small, receiver):
    small.sql("CREATE TABLE t (id int PRIMARY KEY, amount numeric(10, 2))", "INSERT INTO t VALUES (1, 5)")
    small.sql(sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    receiver.sql("ALTER TABLE report ALTER amount TYPE numeric(14, 4)")
    small.sql("UPDATE t SET amount = 6")
    until(lambda: receiver.sql("TABLE report") == [(1, 6)], "the old row is gone")


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id)"])
def test_whatever_others_do_to_a_receiving_table_is_undone(small, receiver, key):
    create = f"""CREATE TABLE report (id int, n int{key}) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF report FOR VALUES FROM (0) TO (5); CREATE TABLE high PARTITION OF report DEFAULT"""
    receiver.sql(create)
    small.sql("CREATE TABLE t (id int, n int)", "INSERT INTO t SELECT n, 0 FROM generate_series(1, 9) n")
    small.sql(sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    for meddling in [
        "DELETE FROM report WHERE id = 1",
        "UPDATE report SET n = 7 WHERE id = 2",
        "INSERT INTO report VALUES (77, 0)",
        "TRUNCATE low",
        "ALTER TABLE report ALTER n TYPE bigint USING n + 1",
        "ALTER TABLE report DETACH PARTITION low",
        f"DROP TABLE report, low; {create}",
    ]:
        receiver.sql(meddling)
        await_equal(small, receiver, "report", "t")
        small.sql("UPDATE t SET n = n + 1")
        await_equal(small, receiver, "report", "t")
    await_running(small)


def test_a_receiver_that_is_restored_from_a_backup_catches_up(small, receiver):
    """Whether all of it is put back, or only the table, or only the record."""
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    receiver.sql("CREATE TABLE old_report AS TABLE report; CREATE TABLE old_seamline_sinks AS TABLE seamline_sinks")
    data, backup = receiver.folder / "data", receiver.folder / "backup"
    receiver.crash()
    subprocess.run(["cp", "-a", data, backup], check=True)
    receiver.start()
    small.sql("INSERT INTO t VALUES (2)")
    await_equal(small, receiver, "report", "t")
    receiver.crash()
    shutil.rmtree(data)
    backup.rename(data)
    receiver.start()
    await_equal(small, receiver, "report", "t")
    for table in "report", "seamline_sinks":
        receiver.sql(f"LOCK seamline_sinks; DELETE FROM {table}; INSERT INTO {table} TABLE old_{table}")
        small.sql("INSERT INTO t VALUES (3)")
        await_equal(small, receiver, "report", "t")


def test_a_sink_that_is_down_stays_so_through_a_recovery(small, receiver):
    """Its receiver has gone silent meanwhile, so that the next attempt takes long to fail."""
    with Relay(receiver.port) as relay:
        url = receiver.url.replace(f"127.0.0.1:{receiver.port}", relay.address)
        small.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t", url=url))
        await_equal(small, receiver, "report", "t")
        receiver.sql("ALTER TABLE report ADD CONSTRAINT is_one CHECK (id = 1)")
        small.sql("INSERT INTO t VALUES (2)")
        await_down(small, "is_one")
        relay.drops = lambda *_: True
        small.kill()
        small.start()
        assert patiently(small.value, "SELECT state FROM seamline.sinks") == "down"


def test_a_sink_whose_commit_is_never_answered_resumes_or_says_that_it_is_down(small, receiver):
    """The connection goes silent, as behind a proxy that hangs, while new ones work. The sink resumes."""
    with Relay(receiver.port) as relay:
        url = receiver.url.replace(f"127.0.0.1:{receiver.port}", relay.address)
        small.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t", url=url))
        await_equal(small, receiver, "report", "t")
        silenced = []

        def loses_one_answer(connection, data, is_request):
            if is_request and b"COMMIT" in data and not silenced:
                silenced.append(connection)
            return not is_request and any(connection is other for other in silenced)

        relay.drops = loses_one_answer
        until(lambda: silenced, "an answer is lost")
        small.sql("INSERT INTO t VALUES (2)")
        await_equal(small, receiver, "report", "t")


def test_a_sink_that_waits_for_a_lock_says_so(small, receiver):
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    with receiver.connect() as other:
        other.execute("BEGIN; LOCK report IN SHARE MODE")
        small.sql("INSERT INTO t VALUES (2)")
        await_down(small, "waited for a lock")
    await_equal(small, receiver, "report", "t")
    await_running(small)


def test_a_long_statement_outlasts_a_time_in_which_nobody_can_connect(small, receiver):
    receiver.sql("CREATE TABLE report (id int, gate text DEFAULT pg_advisory_xact_lock_shared(1))")
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)")
    with receiver.connect() as gate:
        gate.execute("SELECT pg_advisory_lock(1)")
        small.sql(sink(receiver, "report", "t"))
        until(lambda: gate.execute(GATED).fetchall(), "the load runs")
        receiver.administer("ALTER ROLE app NOLOGIN")
        await_down(small, "not permitted to log in")
        gate.execute("SELECT pg_advisory_unlock(1)")
        until(lambda: gate.execute("SELECT id FROM report").fetchall(), "the load commits")
    await_running(small)


def test_a_sinks_user_may_be_set_to_act_as_another_role(small, receiver):
    """Its long statements are still waited for, and the connections that it has left behind are ended."""
    receiver.administer("CREATE ROLE owners ROLE app", "ALTER DATABASE app OWNER TO owners", "ALTER ROLE app NOINHERIT")
    receiver.administer("ALTER ROLE app SET role = owners")
    receiver.sql("CREATE SCHEMA own; CREATE TABLE own.report (id int, gate text DEFAULT pg_advisory_xact_lock_shared(1))")
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)")
    create, loads = sink(receiver, "report", "t", table="own.report"), lambda: set(receiver.sql(GATED))
    with receiver.connect() as gate:
        gate.execute("SELECT pg_advisory_lock(1)")
        small.sql(create)
        first = until(loads, "the first load runs")
        small.sql("DROP SINK report", create)
        second = until(lambda: loads() - first, "the second load runs")
        small.kill()
        small.start()
        until(lambda: loads() - first - second, "the third load runs")
        await_down(small, "waited for a lock")
    await_equal(small, receiver, "(SELECT id FROM own.report) ids", "t")


# What the receiver makes of the rows

UNDO = "DELETE FROM report WHERE id = 1; RETURN NULL"
MEDDLERS = {
    "skips an insert": trigger("skip", "BEFORE INSERT ON report", "RETURN CASE WHEN NEW.id < 3 THEN NEW END"),
    "skips a delete": trigger("keep", "BEFORE DELETE ON report", "RETURN NULL"),
    "changes a value": trigger("change", "BEFORE INSERT ON report", "NEW.id = NEW.id * 10; RETURN NEW"),
    "deletes another row": trigger("undo", "AFTER INSERT ON report", UNDO),
    "does so at the commit": trigger("undo", "AFTER INSERT ON report INITIALLY DEFERRED", UNDO),
    "a rule": "CREATE RULE skip AS ON INSERT TO report DO INSTEAD NOTHING",
    "row security": "ALTER TABLE report ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
}


@pytest.mark.parametrize("meddler", MEDDLERS)
def test_no_transaction_commits_whose_rows_the_receiver_has_changed(small, receiver, meddler):
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1), (2)", sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    receiver.sql(MEDDLERS[meddler])
    small.sql("UPDATE t SET id = 3 WHERE id = 2")
    await_down(small, "")
    # It is down for a moment whenever it starts over.
    small.pass_commits(20)
    await_down(small, "")
    with receiver.connect() as database, database.transaction(force_rollback=True):
        database.execute("ALTER TABLE report DISABLE ROW LEVEL SECURITY")
        assert sorted(database.execute("TABLE report")) == [(1,), (2,)]
    receiver.sql("DROP TABLE report; CREATE TABLE report (id int)")
    await_equal(small, receiver, "report", "t")
    await_running(small)


def await_epoch(cluster, receiver):
    epoch = cluster.value("SELECT current_epoch()")
    until(lambda: (receiver.sql("SELECT epoch FROM seamline_sinks")[0][0] or 0) >= epoch, "the sink has caught up")


NEW_ROOT = "id = CASE id WHEN 1 THEN 7 ELSE id END, parent = CASE parent WHEN 1 THEN 7 ELSE parent END"


def annotate(cluster, receiver):
    await_epoch(cluster, receiver)
    receiver.sql("UPDATE report SET note = 'mine'; INSERT INTO remarks SELECT id FROM report")


def annotated(receiver):
    """The ids of the rows that still have their notes, and so their remarks."""
    noted, remarked = (sorted(id for [id] in receiver.sql(it)) for it in ["SELECT id FROM report WHERE note = 'mine'", "TABLE remarks"])
    assert noted == remarked
    return noted


@pytest.mark.parametrize("type, key", [("text", "PRIMARY KEY"), ("citext", "PRIMARY KEY"), ("text", "UNIQUE"), ("text", "UNIQUE NULLS NOT DISTINCT")])
def test_a_row_that_stays_keeps_its_own_columns_and_the_rows_that_refer_to_it(small, receiver, type, key):
    receiver.sql(f"""CREATE EXTENSION citext; CREATE TABLE report (id {type} {key}, n int, note text);
        CREATE TABLE remarks (id {type} REFERENCES report (id) ON DELETE CASCADE)""")
    small.sql("CREATE TABLE t (id text, n int)", "INSERT INTO t VALUES ('a', 1), ('b', NULL), ('c', 3), ('d', 4)")
    small.sql(sink(receiver, "report", "t"))
    annotate(small, receiver)
    small.sql("UPDATE t SET id = replace(id, 'd', 'e'), n = 9 WHERE id IN ('a', 'd')")
    if "UNIQUE" in key:
        small.sql("INSERT INTO t VALUES (NULL, 1)")
        await_epoch(small, receiver)
        receiver.sql("UPDATE report SET note = 'of no id' WHERE id IS NULL")
        small.sql("UPDATE t SET n = 2 WHERE id IS NULL")
    await_epoch(small, receiver)
    assert bool(receiver.sql("SELECT id FROM report WHERE note = 'of no id'")) == ("NOT DISTINCT" in key)
    # Either has all rows sent again.
    small.sql("ALTER TABLE t ADD COLUMN unsent int")
    await_epoch(small, receiver)
    receiver.sql("UPDATE report SET n = 0 WHERE id = 'c'; INSERT INTO report VALUES ('f')")
    await_equal(small, receiver, "(SELECT id::text, n FROM report) sent", "(SELECT id, n FROM t) sent")
    assert annotated(receiver) == ["a", "b", "c"]


def test_updates_that_collide_lose_nothing_of_the_receivers(small, receiver):
    """Each row takes the value of the next. If two exchange theirs, no order will do, until the constraint can be deferred."""
    receiver.sql("""CREATE TABLE report (id int PRIMARY KEY, n int CONSTRAINT one UNIQUE, note text);
        CREATE TABLE remarks (id int REFERENCES report ON DELETE CASCADE)""")
    small.sql("CREATE TABLE t (id int, n int)", "INSERT INTO t SELECT n, n FROM generate_series(1, 5) n", sink(receiver, "report", "t"))
    annotate(small, receiver)
    small.sql("UPDATE t SET n = n + 1")
    await_equal(small, receiver, "(SELECT id, n FROM report) sent", "t")
    await_running(small)
    small.sql("UPDATE t SET n = 5 - n WHERE id < 3")
    await_down(small, "unique constraint")
    receiver.sql("ALTER TABLE report DROP CONSTRAINT one, ADD UNIQUE (n) DEFERRABLE")
    await_equal(small, receiver, "(SELECT id, n FROM report) sent", "t")
    assert annotated(receiver) == [1, 2, 3, 4, 5]


def test_a_foreign_key_that_comes_during_an_update_loses_no_rows(small, receiver):
    small.sql("CREATE TABLE t (id int, n int)", "INSERT INTO t VALUES (1, 0)", sink(receiver, "report", "t", primary_key="id"))
    await_epoch(small, receiver)
    receiver.sql("CREATE TABLE remarks AS SELECT id FROM report")
    with receiver.connect() as migration, migration.transaction():
        migration.execute("ALTER TABLE remarks ADD FOREIGN KEY (id) REFERENCES report ON DELETE CASCADE")
        small.sql("UPDATE t SET n = 1")
        until(lambda: receiver.sql("SELECT 1 FROM pg_locks WHERE NOT granted"), "the sink waits")
    await_equal(small, receiver, "report", "t")
    assert receiver.sql("TABLE remarks") == [(1,)]


def test_a_collision_loses_nothing_of_the_rows_that_get_another_parent(small, receiver):
    receiver.sql("""CREATE TABLE report (id int, rank int UNIQUE, parent int, note text); CREATE UNIQUE INDEX ON report (id);
        ALTER TABLE report ADD FOREIGN KEY (parent) REFERENCES report (id) ON DELETE CASCADE;
        CREATE TABLE remarks (id int REFERENCES report (id) ON DELETE CASCADE)""")
    small.sql("CREATE TABLE t (id int, rank int, parent int)", "INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 2), (4, 4, NULL), (5, 5, NULL)")
    small.sql(sink(receiver, "report", "t", primary_key="id"))
    annotate(small, receiver)
    small.sql(f"UPDATE t SET {NEW_ROOT}, rank = rank + (id > 3)::int")
    await_equal(small, receiver, "(SELECT id, rank, parent FROM report) sent", "t")
    assert annotated(receiver) == [2, 3, 4, 5]


@pytest.mark.parametrize(
    "own, change",
    [
        ("", "rank = 5 - rank WHERE id > 1"),
        ("", "rank = 0 WHERE id = 1"),
        (", note text", NEW_ROOT),
        (", own serial PRIMARY KEY", "rank = 0 WHERE id = 1"),
    ],
    ids=["values are exchanged", "a deletion cascades", "a parent is replaced", "a parent is updated"],
)
def test_a_receivers_constraints_hold_up_no_change_that_ends_within_them(small, receiver, own, change):
    receiver.sql(f"CREATE TABLE report (id int UNIQUE, rank int UNIQUE, parent int REFERENCES report (id) ON DELETE CASCADE{own})")
    small.sql("CREATE TABLE t (id int, rank int, parent int)", "INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 1)")
    small.sql(sink(receiver, "report", "t", **{"primary_key": "id"} if own else {}))
    await_epoch(small, receiver)
    small.sql(f"UPDATE t SET {change}")
    await_equal(small, receiver, "(SELECT id, rank, parent FROM report) sent", "t")


@pytest.mark.parametrize("key, action", [("PRIMARY KEY", "NO ACTION"), ("UNIQUE", "NO ACTION"), ("PRIMARY KEY", "RESTRICT")])
def test_a_parent_is_updated_in_a_table_that_refers_to_itself(small, receiver, key, action):
    receiver.sql(f"CREATE TABLE report (id int {key}, parent int REFERENCES report (id) ON DELETE {action}, n int)")
    small.sql("CREATE TABLE t (id int, parent int, n int)", "INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0), (3, 2, 0)")
    small.sql(sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    for change in ["UPDATE t SET n = 1 WHERE id = 1", "UPDATE t SET n = 2", "DELETE FROM t WHERE id > 1"]:
        small.sql(change)
        await_equal(small, receiver, "report", "t")


@pytest.mark.parametrize("own", ["", ", note text"], ids=["plain", "with a column of its own"])
def test_rows_get_other_keys_under_restrict_in_a_table_that_refers_to_itself(small, receiver, own):
    """The rows go together and come together, and the column that is referred to stays."""
    receiver.sql(f"CREATE TABLE report (id int PRIMARY KEY, code int UNIQUE, parent int REFERENCES report (code) ON DELETE RESTRICT{own})")
    small.sql("CREATE TABLE t (id int, code int, parent int)", "INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    small.sql("UPDATE t SET id = id + 10")
    await_equal(small, receiver, "(SELECT id, code, parent FROM report) sent", "t")


def test_a_deletions_triggers_run_before_an_insertions_in_a_table_that_refers_to_itself(small, receiver):
    """The triggers keep a second table."""
    receiver.sql(
        "CREATE TABLE report (id int PRIMARY KEY, parent int REFERENCES report, n int); CREATE TABLE search (id int PRIMARY KEY)",
        trigger("enter", "BEFORE INSERT ON report", "INSERT INTO search VALUES (NEW.id) ON CONFLICT DO NOTHING; RETURN NEW"),
        trigger("leave", "AFTER DELETE ON report", "DELETE FROM search WHERE id = OLD.id; RETURN NULL"),
    )
    small.sql("CREATE TABLE t (id int, parent int, n int)", "INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    for id in [2, 1]:
        small.sql(f"UPDATE t SET n = 1 WHERE id = {id}")
        await_equal(small, receiver, "report", "t")
        assert sorted(receiver.sql("TABLE search")) == [(1,), (2,)]


def test_a_parents_update_leaves_other_rows_alone_in_a_table_that_refers_to_itself(small, receiver):
    """A trigger removes the remarks on a row that goes. Rows 2 and 3 never change, and 3 is in another tree."""
    receiver.sql(
        "CREATE TABLE report (id int PRIMARY KEY, parent int REFERENCES report, n int); CREATE TABLE remarks (id int)",
        trigger("tidy", "AFTER DELETE ON report", "DELETE FROM remarks WHERE id = OLD.id; RETURN NULL"),
    )
    small.sql("CREATE TABLE t (id int, parent int, n int)", "INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0), (3, NULL, 0)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    receiver.sql("INSERT INTO remarks VALUES (2), (3)")
    small.sql("UPDATE t SET n = 1 WHERE id = 1")
    await_equal(small, receiver, "report", "t")
    assert sorted(receiver.sql("TABLE remarks")) == [(2,), (3,)]


@pytest.mark.parametrize(
    "guard",
    [
        "CREATE RULE forbid AS ON UPDATE TO report DO INSTEAD NOTHING",
        "CREATE TABLE log (id int); CREATE RULE note AS ON UPDATE TO report DO ALSO INSERT INTO log VALUES (NEW.id)",
        trigger("forbid", "BEFORE UPDATE ON report", "RAISE 'no updates'"),
        trigger("forbid", "BEFORE UPDATE ON report", "RAISE 'no updates' USING ERRCODE = 'feature_not_supported'"),
    ],
    ids=["instead", "also", "raise", "errcode"],
)
def test_a_parent_changes_however_updates_are_refused_in_a_table_that_refers_to_itself(small, receiver, guard):
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, parent int REFERENCES report, n int)", guard)
    small.sql("CREATE TABLE t (id int, parent int, n int)", "INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    small.sql("UPDATE t SET n = 1 WHERE id = 1")
    await_equal(small, receiver, "report", "t")


def test_a_passing_lock_on_an_update_leaves_other_rows_alone_in_a_table_that_refers_to_itself(small, receiver):
    """An update's trigger doesn't wait for a lock. Another removes the remarks on a row that goes. Rows 2 and 3 never change."""
    receiver.sql(
        "CREATE TABLE report (id int PRIMARY KEY, parent int REFERENCES report, n int); CREATE TABLE remarks (id int)",
        "CREATE TABLE totals AS SELECT 0 AS n; CREATE SEQUENCE tries",
        trigger("tidy", "AFTER DELETE ON report", "DELETE FROM remarks WHERE id = OLD.id; RETURN NULL"),
        trigger("tally", "AFTER UPDATE ON report", "PERFORM nextval('tries'); PERFORM FROM totals FOR UPDATE NOWAIT; RETURN NULL"),
    )
    small.sql("CREATE TABLE t (id int, parent int, n int)", "INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0), (3, NULL, 0)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    receiver.sql("INSERT INTO remarks VALUES (2), (3)")
    with psycopg.connect(receiver.url) as other:
        other.execute("UPDATE totals SET n = 1")
        small.sql("UPDATE t SET n = 1 WHERE id = 1")
        until(lambda: receiver.sql("SELECT is_called FROM tries") == [(True,)], "the update has been tried")
    await_equal(small, receiver, "report", "t")
    assert sorted(receiver.sql("TABLE remarks")) == [(2,), (3,)]


def test_a_parent_is_updated_as_it_gets_a_grandchild_under_cascade_in_a_table_that_refers_to_itself(small, receiver):
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, parent int REFERENCES report ON DELETE CASCADE, n int)")
    small.sql("CREATE TABLE t (id int PRIMARY KEY, parent int, n int)", "INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    small.sql("INSERT INTO t VALUES (1, NULL, 1), (3, 2, 0) ON CONFLICT (id) DO UPDATE SET n = excluded.n")
    await_equal(small, receiver, "report", "t")


@pytest.mark.parametrize(
    "change, key, is_resent",
    [("team = 9 WHERE id = 2", "team", False), ("team = 9 WHERE id = 1", "team", True), ("parent = 9 WHERE id = 2", "parent", True)],
    ids=["in another table", "in another table, of a parent", "in the same table"],
)
def test_a_missing_parent_holds_the_sink_without_all_rows_being_sent_with_each_retry(small, receiver, change, key, is_resent):
    """Row 3 never changes, so it is deleted only when all are sent, which is at most every 10 s."""
    receiver.sql(
        "CREATE TABLE teams (id int PRIMARY KEY); CREATE SEQUENCE tries; CREATE SEQUENCE resends",
        "CREATE TABLE report (id int PRIMARY KEY, parent int REFERENCES report, team int REFERENCES teams)",
        trigger("tally", "BEFORE DELETE ON report", "PERFORM nextval(CASE OLD.id WHEN 3 THEN 'resends' ELSE 'tries' END); RETURN OLD"),
    )
    small.sql("CREATE TABLE t (id int, parent int, team int)", "INSERT INTO t (id, parent) VALUES (1, NULL), (2, 1), (3, NULL)")
    small.sql(sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    began, count = time.monotonic(), lambda name: receiver.sql(f"SELECT last_value * is_called::int FROM {name}")[0][0]
    small.sql(f"UPDATE t SET {change}")
    until(lambda: count("tries") >= 6, "the sink has tried several times")
    await_down(small, f"report_{key}_fkey")
    assert count("resends") <= is_resent * (1 + (time.monotonic() - began) // 10)
    receiver.sql("INSERT INTO teams VALUES (9)")
    small.sql("INSERT INTO t (id) VALUES (9)")
    await_equal(small, receiver, "report", "t")


@pytest.mark.parametrize(
    "columns",
    [
        "tenant int UNIQUE, email text, id int UNIQUE, parent int REFERENCES report (id)",
        "tenant int UNIQUE, email text, id int NOT NULL UNIQUE",
        "tenant int, email text, id int UNIQUE, UNIQUE (tenant, email)",
        "tenant int, email text NOT NULL UNIQUE, id int UNIQUE, parent int REFERENCES report (id)",
        "tenant int UNIQUE, email text, id int NOT NULL UNIQUE, parent int REFERENCES report (tenant)",
    ],
    ids=["referred to", "not null", "narrow", "referred to before not null", "referred to, but null"],
)
def test_the_key_must_be_named_if_several_unique_indexes_could_be_it(small, receiver, columns):
    receiver.sql(f"CREATE TABLE report (note text, {columns})")
    small.sql("CREATE TABLE t (tenant int, email text, id int)", "INSERT INTO t VALUES (NULL, 'a', 1)")
    with refused("22023", "set the sink's primary_key"):
        small.sql(sink(receiver, "report", "t"))
    with refused("22023", "no unique index"):
        small.sql(sink(receiver, "report", "t", primary_key="id, email"))
    small.sql(sink(receiver, "report", "t", primary_key="id"))
    await_epoch(small, receiver)
    receiver.sql("UPDATE report SET note = 'mine'")
    small.sql("UPDATE t SET email = 'b'")
    await_epoch(small, receiver)
    assert receiver.sql("SELECT email, note FROM report") == [("b", "mine")]


def test_a_sink_goes_on_with_a_new_password(small, receiver):
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    receiver.set_password("new")
    with refused("22023", "password"):
        small.sql("ALTER SINK report SET (password = 'wrong')")
    small.sql("ALTER SINK report SET (password = 'new')", "INSERT INTO t VALUES (2)")
    await_equal(small, receiver, "report", "t")


@pytest.mark.parametrize("option", ["allow_conversion = 'id'", f"password = '{Upstream.PASSWORD}'"])
def test_an_altered_sink_keeps_its_owner_and_its_comment(launch, receiver, monkeypatch, option):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster = team.set_up(launch(workers=1), team.TABLES, f"CREATE USER adm PASSWORD '{team.PASSWORD}' ROLE admin")
    with team.log_in(cluster, "adm") as creator:
        creator.execute(sink(receiver, "report", "pay"))
    cluster.sql("REASSIGN OWNED BY adm TO bob", "COMMENT ON SINK report IS 'for finance'")
    await_down(cluster, "permission denied")
    cluster.sql("INSERT INTO pay VALUES (2, 'later')", f"ALTER SINK report SET ({option})")
    assert cluster.sql("SELECT description FROM pg_description") == [("for finance",)]
    await_down(cluster, "permission denied")
    assert not receiver.sql("SELECT * FROM report WHERE id = 2")


@pytest.mark.parametrize("change", ["ALTER TABLE report OWNER TO bob", "COMMENT ON SINK report IS 'for finance'"])
def test_an_altered_sink_undoes_no_change_of_its_owner_or_comment(launch, receiver, monkeypatch, change):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster = team.set_up(launch(workers=1), team.TABLES, sink(receiver, "report", "pay"))
    alter = "ALTER SINK report SET (allow_conversion = 'id')"
    with cluster.connect() as block:
        block.execute(f"BEGIN; {alter}")
        cluster.sql(change)
        with refused("40001", "another owner or comment"):
            block.execute("COMMIT")
    cluster.sql(f"COMMENT ON SINK report IS 'own'; ALTER TABLE report OWNER TO ana; {alter}; {alter}")
    assert cluster.sql("SELECT description FROM pg_description") == [("own",)]


def test_a_copy_of_the_cluster_does_not_try_a_password_on_the_originals_receiver(launch, receiver, tmp_path):
    original = launch(workers=1)
    original.sql("CREATE TABLE t (id int)", sink(receiver, "report", "t"))
    seamline("backup", "--dir", original.folder, "--to", tmp_path / "backup", check=True)
    seamline("restore", "--from", tmp_path / "backup", "--store", tmp_path / "store", check=True)
    copy = launch(store=tmp_path / "store", workers=1)
    with refused("55000", "a copy of"):
        copy.sql("ALTER SINK report SET (password = 'wrong')")


def test_a_sink_whose_key_has_become_ambiguous_goes_on_once_it_is_named(small, receiver):
    """An index that the key implies is no rival."""
    receiver.sql("CREATE TABLE report (email text, id int, note text, UNIQUE (email, id), UNIQUE (id))")
    small.sql("CREATE TABLE t (email text, id int)", "INSERT INTO t VALUES ('a', 1)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    receiver.sql("UPDATE report SET note = 'mine'", "ALTER TABLE report ADD UNIQUE (email)")
    await_down(small, "primary_key to 'email, id' or 'id' or 'email'")
    for state, statement in [("22023", "report SET (primary_key = 'x')"), ("22023", "report SET (table = 'x')"), ("42809", "t SET (primary_key = 'id')")]:
        with refused(state):
            small.sql(f"ALTER SINK {statement}")
    small.sql("UPDATE t SET email = 'b'", "ALTER SINK report SET (primary_key = 'id')")
    until(lambda: receiver.sql("TABLE report") == [("b", 1, "mine")], "the row has been updated")
    small.kill()
    small.start()
    patiently(small.sql, "UPDATE t SET email = 'c'")
    until(lambda: receiver.sql("TABLE report") == [("c", 1, "mine")], "the option has outlived a crash")
    assert "primary_key = 'id'" in small.value("SHOW CREATE SINK report")


def test_the_key_is_that_of_the_sinks_table_if_the_receiver_has_it(small, receiver):
    receiver.sql("CREATE TABLE report (email text NOT NULL UNIQUE, tenant int, id int, note text, UNIQUE (tenant, id))")
    small.sql("CREATE TABLE t (email text, tenant int, id int, PRIMARY KEY (id, tenant))", "INSERT INTO t VALUES ('a', 1, 1)")
    small.sql(sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    receiver.sql("UPDATE report SET note = 'mine'")
    small.sql("UPDATE t SET email = 'b'")
    await_epoch(small, receiver)
    assert receiver.sql("SELECT email, note FROM report") == [("b", "mine")]


def test_two_chains_of_updates_get_through_around_a_deletion(small, receiver):
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, rank int UNIQUE, note text)")
    small.sql("CREATE TABLE t (id int, rank int)", "INSERT INTO t SELECT n, n FROM generate_series(1, 26) n")
    small.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE rank > 0", sink(receiver, "report", "v"))
    await_epoch(small, receiver)
    small.sql("UPDATE t SET rank = CASE id WHEN 13 THEN 0 ELSE rank + 1 END")
    await_equal(small, receiver, "(SELECT id, rank FROM report) sent", "v")


@pytest.mark.parametrize("key", ["PRIMARY KEY", "UNIQUE"])
@pytest.mark.parametrize("change", ["id = 9 WHERE id = 1", "id = CASE id WHEN 1 THEN 9 ELSE id END, n = 1"], ids=["stays", "is updated"])
def test_rows_keep_their_own_columns_when_their_parent_gets_another_key(small, receiver, key, change):
    """The old parent can't be deleted without its child, so the sink is down until the receiver no longer cascades."""
    parent = "CONSTRAINT parent FOREIGN KEY (parent) REFERENCES report (code)"
    receiver.sql(f"""CREATE TABLE report (id int {key}, code int UNIQUE, parent int, n int, note text, {parent} ON DELETE CASCADE);
        CREATE TABLE remarks (id int REFERENCES report (id) ON DELETE CASCADE)""")
    small.sql("CREATE TABLE t (id int, code int, parent int, n int)", "INSERT INTO t VALUES (1, 1, NULL, 0), (2, 2, 1, 0)")
    small.sql(sink(receiver, "report", "t", primary_key="id"))
    annotate(small, receiver)
    small.sql(f"UPDATE t SET {change}")
    await_down(small, "would take along the row (2,2,1,")
    assert annotated(receiver) == [1, 2]
    receiver.sql(f"ALTER TABLE report DROP CONSTRAINT parent, ADD {parent}")
    await_equal(small, receiver, "(SELECT id, code, parent, n FROM report) sent", "t")
    assert annotated(receiver) == [2]


def test_a_cascade_that_takes_only_new_rows_and_those_that_go_holds_up_nothing(small, receiver):
    receiver.sql("""CREATE TABLE report (id int PRIMARY KEY, code int UNIQUE, parent int REFERENCES report (code) ON DELETE CASCADE, note text);
        CREATE TABLE remarks (id int REFERENCES report ON DELETE CASCADE)""")
    small.sql("CREATE TABLE t (id int, code int, parent int)", "INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1), (3, 3, NULL)")
    small.sql(sink(receiver, "report", "t"))
    annotate(small, receiver)
    small.sql("UPDATE t SET id = id + 10 WHERE id < 3")
    await_equal(small, receiver, "(SELECT id, code, parent FROM report) sent", "t")
    assert annotated(receiver) == [3]


@known_issue("sinks to a parent table and to its child can each wait for the other's transaction")
def test_sinks_to_a_parent_and_its_child_do_not_block_each_other(small, receiver):
    """Both change in one epoch, so that neither transaction can come first."""
    receiver.sql("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent)")
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", sink(receiver, "parent", "t"), sink(receiver, "child", "t"))
    await_equal(small, receiver, "child", "t")
    await_running(small)
    small.sql("UPDATE t SET id = 2")
    blocked = "SELECT count(*) = 2 FROM seamline.sinks WHERE error LIKE '%foreign key%'"
    until(lambda: receiver.sql("TABLE child") == [(2,)] or small.value(blocked), "both sinks have tried")
    assert receiver.sql("TABLE child") in ([(1,)], [(2,)])
    with shows_bug():
        assert receiver.sql("TABLE child") == [(2,)]


def test_a_table_with_nothing_of_its_own_is_not_held_up_by_a_trigger_for_updates(small, receiver):
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, n int)", trigger("touch", "BEFORE UPDATE ON report", "NEW.n = 0; RETURN NEW"))
    small.sql("CREATE TABLE t (id int, n int)", "INSERT INTO t VALUES (1, 1)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    small.sql("UPDATE t SET n = 2")
    await_equal(small, receiver, "report", "t")


@pytest.fixture
def slow_to_scan(request, small, receiver):
    """A sink whose audits take three seconds, and so are a minute apart. Each takes a number from the sequence `audits`,
    as the planner evaluates the constant part of an expression with statistics."""
    receiver.sql(
        f"CREATE TABLE report (id int PRIMARY KEY{getattr(request, 'param', ', note text')}); CREATE SEQUENCE audits",
        """CREATE FUNCTION dawdle() RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_query() LIKE '%hashtextextended(ROW(%' THEN PERFORM nextval('public.audits'), pg_sleep(3); END IF;
            RETURN true; END $$""",
        "CREATE STATISTICS slow ON (dawdle() AND id > 0) FROM report",
    )
    small.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t"))
    until(lambda: receiver.sql("SELECT id FROM report"), "the rows have arrived")
    assert receiver.sql("SELECT is_called FROM audits") == [(True,)]


def pass_row(small, receiver, id):
    small.sql(f"INSERT INTO t VALUES ({id})")
    until(lambda: receiver.sql(f"SELECT id FROM report WHERE id = {id}"), "the next epoch has arrived")


def write_and_report(receiver, statement):
    receiver.sql(statement, "SELECT pg_stat_force_next_flush()")


def test_another_clients_write_is_undone_once_the_receiver_has_counted_it(small, receiver, slow_to_scan):
    """The first row may be in a transaction that had already begun."""
    write_and_report(receiver, "INSERT INTO report VALUES (-1)")
    for id in [2, 3]:
        pass_row(small, receiver, id)
    assert not receiver.sql("SELECT id FROM report WHERE id = -1")


@pytest.mark.parametrize("slow_to_scan", [""], ids=["no column of its own"], indirect=True)
def test_a_write_that_has_left_nothing_does_not_excuse_the_next(small, receiver, slow_to_scan):
    for write, ids in [("BEGIN; INSERT INTO report VALUES (-2); ROLLBACK", [2, 3]), ("INSERT INTO report VALUES (-1)", [4, 5])]:
        write_and_report(receiver, write)
        for id in ids:
            pass_row(small, receiver, id)
    assert not receiver.sql("SELECT id FROM report WHERE id = -1")


def test_harmless_writes_do_not_have_every_epoch_audited(small, receiver, slow_to_scan):
    """The sink's own bring no audit forward, and those to a column of the receiver's only one."""
    began, audits = time.monotonic(), lambda: receiver.sql("SELECT last_value FROM audits")[0][0]
    for id in range(2, 6):
        pass_row(small, receiver, id)
    assert audits() <= 1 + (time.monotonic() - began) // 50
    for id in range(6, 10):
        write_and_report(receiver, f"UPDATE report SET note = '{id}' WHERE id = 1")
        pass_row(small, receiver, id)
    assert audits() <= 2 + 2 * ((time.monotonic() - began) // 50)


def test_only_changes_are_written_whatever_else_the_triggers_do(small, receiver):
    """One fills in a column of the receiver's own, and one keeps a log. Equal rows, NULLs and a restart cost no new copy."""
    receiver.sql(
        "CREATE TABLE report (n numeric(8, 2), s text, note text); CREATE TABLE changes (operation text)",
        trigger("fill", "AFTER INSERT ON report", "UPDATE report SET note = 'seen' WHERE note IS NULL; RETURN NULL"),
        trigger("log", "AFTER INSERT OR DELETE ON report", "INSERT INTO changes VALUES (TG_OP); RETURN NULL"),
    )
    small.sql("CREATE TABLE t (id int, n numeric, s text)", "CREATE MATERIALIZED VIEW v AS SELECT n, s FROM t")
    small.sql(r"""INSERT INTO t VALUES (1, 1.0, ''), (2, 1.00, ''), (3, 1, ''), (4, NULL, NULL), (5, NULL, NULL), (6, 2, ' "a\", (b)')""")
    small.sql(sink(receiver, "report", "v"))
    shown = "(SELECT n::float8, s FROM {}) shown".format
    await_equal(small, receiver, shown("report"), shown("v"))
    small.sql("DELETE FROM t WHERE id IN (1, 2, 4)")
    await_equal(small, receiver, shown("report"), shown("v"))
    receiver.crash()
    receiver.start()
    small.sql("DELETE FROM t WHERE id = 6")
    await_equal(small, receiver, shown("report"), shown("v"))
    assert sorted(receiver.sql("SELECT operation, count(*) FROM changes GROUP BY 1")) == [("DELETE", 4), ("INSERT", 6)]


def test_a_value_that_the_receivers_type_would_change_holds_the_sink(small, receiver):
    """Another type is fine for as long as it keeps the values."""
    columns = [
        ("numeric", "numeric(10, 1)", "1.50", "1.25"),
        ("float8", "real", "0.1", "0.123456789012"),
        ("bigint", "float8", "9007199254740992", "9007199254740993"),
        ("numeric", "money", "1.5", "1.505"),
        ("timestamp", "timestamptz(0)", "2020-01-01 10:00", "2020-01-01 10:00:00.5"),
        ("timestamp", "date", "2020-01-01", "2020-01-01 10:00"),
        ("interval", "interval day", "1 day", "1 day 1 hour"),
        ("interval", "time(0)", "00:01:02", "00:01:02.6"),
        ("text", "char(3)", "a", "abc  "),
        ("numeric[]", "numeric(4, 1)[]", "{1,NULL}", "{1.25}"),
        ("text", "numeric(4, 1)", "1.50", "1.25"),
        ("text", "date", "2020-01-01", "2020-01-01 10:00"),
        ("text", "time(0)", "10:00", "10:00:00.5"),
        ("numeric", "cash", "1.5", "1.505"),
        ("numeric[]", "tenths", "{1.5}", "{1.25}"),
        ("text", "day", "2020-01-01", "2020-01-01 10:00"),
        ("text", "numeric(4, 1)[]", "{1.50}", "{1.25}"),
        ("text[]", "day[]", "{2020-01-01}", '{"2020-01-01 10:00"}'),
        ("text", "cash", "$1,000.50", "1.505"),
        ("text", '"char"', "a", "ab"),
        ("int[]", '"char"[]', "{1,NULL}", "{12}"),
        ("text", "jsonb", r'{"a":1e1, "\u0022":"\\"}', '{"a":1, "a":2}'),
        ("json[]", "jsonb[]", '{"[1,2]"}', r'{"{\"a\":1, \"a\":2}"}'),
        ("text", "uuid", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", None),
        ("text", "boolean", "yes", None),
        ("date", "timestamptz", "0044-03-15 BC", None),
        ("int", "text", "1", None),
    ]
    check_misfits(small, receiver, columns)


def test_a_type_of_another_kind_rounds_and_cuts_nothing(small, receiver):
    """Values travel as text, so any type may be read as any other."""
    columns = [
        ("jsonb", "numeric(5, 2)", "1.5", "1.005"),
        ("json", "real", " 1e-1 ", "16777217"),
        ("jsonb", "money", "1.50", "1.505"),
        ("jsonb", "date", '"2020-01-01"', '"2020-01-01 10:00"'),
        ("jsonb", "timestamptz(0)", '"2020-01-01T10:00:00+02:00"', '"2020-01-01T10:00:00.5Z"'),
        ("jsonb[]", "numeric(4, 1)[]", "{1.5,NULL}", "{1.25}"),
        ("jsonb", "name", '{"a": 1}', f'"{"x" * 70}"'),
        ("text[]", "name", "{a,b}", "{%s}" % ("x" * 70)),
        ("bytea", "name", "a", "x" * 40),
        ("numeric", "interval(0)", None, "1.6"),
        ("float8", "interval minute", None, "0.51"),
        ("numeric[]", "interval day[]", "{NULL}", "{1.5}"),
        ("numeric", "time(0)", None, "100000.6"),
        ("text", "time", "10:00:00.5", "2020-01-01 10:00"),
        ("text", "time", "10:00Z", "10:00+02"),
        ("text", "timetz", "10:00:00.5-05", "2020-01-01 10:00-05"),
        ("text", "interval minute to second(0)", "00:01:30", "1:30.5"),
        ("text", "oid", "7", "-1"),
        ("text", "point", "(1,2.5)", "(1,0.12345678901234567891)"),
        ("json", "char(5)", "1 ", None),
    ]
    check_misfits(small, receiver, columns)


def test_a_type_with_parts_rounds_and_cuts_none_of_them(small, receiver):
    receiver.sql("""CREATE TYPE price AS (gone int, note text, code char(3), "Net %s" numeric(4, 1)); ALTER TYPE price DROP ATTRIBUTE gone;
        CREATE DOMAIN offer AS price; CREATE TYPE stay AS (days daterange, prices offer[], doc jsonb, wait interval minute);
        CREATE TYPE weights AS RANGE (subtype = real); CREATE TYPE nothing AS ()""")
    columns = [
        ("daterange", "[2020-01-01,2020-01-06)", '["2020-01-01 10:00",)'),
        ("daterange", "empty", '[2020-01-01,"2020-01-01 10:00")'),
        ("tsrange", '("2020-01-01 10:00:00.5",infinity]', '(,"2020-01-01 10:00+02")'),
        ("weights", "[0.1,2)", "[1,16777217)"),
        ("daterange[]", '{"[2020-01-01,)",NULL,empty}', '{empty,"[2020-01-01 10:00,)"}'),
        ("datemultirange", "{(,2020-01-06)}", '{[2019-01-01,2019-01-02), ["2020-01-01 10:00",)}'),
        ("price", '("a,""b)","x  ",1.5)', "(,,1.25)"),
        ("offer[]", '{{"(,,)"},{NULL}}', '{"(,,1)","(,,1.25)"}'),
        ("stay", '("[2020-01-01,)","{""(a,bcd,1.5)""}","{""a"": 1}",00:05:00)', '(,"{""(a,b,1.55)""}",,)'),
        ("stay", "(empty,{},,)", '(,,"{""a"":1,""a"":2}",)'),
        ("int4range", "[2,6)", None),
        ("nothing", "()", None),
    ]
    check_misfits(small, receiver, [("text", *column) for column in columns])


@pytest.mark.parametrize("extension, value", [("seg", "1.23456789"), ("hstore", "a=>1, a=>2")])
def test_an_extensions_type_rounds_and_cuts_nothing(small, receiver, extension, value):
    receiver.sql(f"CREATE EXTENSION {extension}; CREATE TABLE report (c {extension})")
    small.sql("CREATE TABLE t (c text)", f"INSERT INTO t VALUES ('{value}')", sink(receiver, "report", "t"))
    until(lambda: receiver.sql("SELECT 1 FROM report") or small.sql("SELECT 1 FROM seamline.sinks WHERE error LIKE '%would store%'"), "the sink has tried")
    assert not receiver.sql("SELECT 1 FROM report")


def test_a_receiver_rounds_no_nanoseconds(small, receiver):
    columns = [
        ("jsonb", "timestamptz", '"2020-01-01T10:00:00.123456000Z"', '"2020-01-01T10:00:00.123456789Z"'),
        ("text", "timestamp", "2020-01-01 10:00:00.123456", "2020-01-01 23:59:59.999999999"),
        ("text", "time", "10:00:00.123456", "10:00:00.123456789"),
        ("text", "timestamptz", "2020-01-01T10:00+02", "20200101T100000.123456789Z"),
        ("text", "interval", "00:00:00.123456", "0.123456789 seconds"),
    ]
    check_misfits(small, receiver, columns)


@pytest.mark.parametrize(
    "types, column, value",
    [
        ("CREATE DOMAIN amount AS numeric NOT NULL; CREATE TYPE band AS RANGE (subtype = amount)", "band", "[1,)"),
        ("CREATE DOMAIN days AS date[]; CREATE TYPE plan AS (weeks days[])", "plan", '("{""{2020-01-01}""}")'),
        ("SELECT", "daterange", "[2020-01-01,5874897-12-31)"),
    ],
    ids=["not_null_bound", "array_of_arrays", "late_date"],
)
def test_a_value_whose_parts_fit_arrives(small, receiver, types, column, value):
    receiver.sql(types, f"CREATE TABLE report (c {column})")
    small.sql("CREATE TABLE t (c text)", f"INSERT INTO t VALUES ('{value}')", sink(receiver, "report", "t"))
    until(lambda: receiver.sql("SELECT 1 FROM report") or small.sql("SELECT error FROM seamline.sinks WHERE state = 'down'"), "the sink has tried")
    assert receiver.sql("SELECT c::text FROM report") == [(value,)]


def test_a_value_that_is_stored_in_another_spelling_arrives_once_its_conversion_is_allowed(small, receiver):
    columns = [
        ("int", "interval month", "14", "1 year 2 mons"),
        ("jsonb", "interval", '"1 day 02:00"', "1 day 02:00:00"),
        ("int", "date", "20200101", "2020-01-01"),
        ("text", "int4range", "(1,5]", "[2,6)"),
        ("numeric", "numeric(4, 1)", "1.25", "1.3"),
        ("numeric", "interval(0)", "2.0", "00:00:02"),
        ("float8", "interval minute", "-5", "-00:05:00"),
        ("numeric", "time(0)", "100000", "10:00:00"),
        ("text", "interval minute to second(0)", "1:30", "00:01:30"),
        ("int", "interval year", "3", "3 years"),
        ("jsonb", "interval hour", '"3"', "03:00:00"),
        ("text", "daterange", "[2020-01-01,2020-01-05]", "[2020-01-01,2020-01-06)"),
        ("text", "datemultirange", '{["2020-01-03",2020-01-05], empty, (,2020-01-04)}', "{(,2020-01-06)}"),
        ("text", "money", "$1,000.5", "$1,000.50"),
        ("numeric[]", "interval day[]", "{0,40,NULL}", '{00:00:00,"40 days",NULL}'),
    ]
    names = [f"c{index}" for index in range(len(columns))]
    ours, theirs = (", ".join(f"{name} {column[side]}" for name, column in zip(names, columns)) for side in (0, 1))
    receiver.sql(f"CREATE TABLE report ({theirs})")
    small.sql(f"CREATE TABLE t ({ours})", f"INSERT INTO t VALUES {tuple(column[2] for column in columns)}")
    small.sql(sink(receiver, "report", "t", allow_conversion="c0"))
    allowed = ["c0"]

    def newly_blamed():
        error = small.value("SELECT max(error) FROM seamline.sinks WHERE state = 'down'") or ""
        return [name for name in names if f'column "{name}"' in error and name not in allowed]

    while len(allowed) < len(names):
        allowed += until(newly_blamed, "the sink is down on another column")
        assert not receiver.sql("SELECT 1 FROM report")
        small.sql(f"ALTER SINK report SET (allow_conversion = '{', '.join(allowed)}')")
    stored = f"SELECT {', '.join(f'{name}::text' for name in names)} FROM report"
    assert until(lambda: receiver.sql(stored), "the row has arrived") == [tuple(column[3] for column in columns)]
    small.sql("DELETE FROM t")
    until(lambda: not receiver.sql(stored), "the row is gone")


def check_misfits(small, receiver, columns):
    """Each column has our type, the receiver's, a value that arrives, and one that holds the sink."""
    ours, theirs = (", ".join(f"c{index} {column[side]}" for index, column in enumerate(columns)) for side in (0, 1))
    receiver.sql("CREATE DOMAIN cash AS money; CREATE DOMAIN tenths AS numeric(4, 1)[]; CREATE DOMAIN day AS date")
    receiver.sql(f"CREATE TABLE report (id int, {theirs})")
    fits = ["NULL" if fit is None else f"'{fit}'" for _, _, fit, _ in columns]
    small.sql(f"CREATE TABLE t (id int, {ours})", f"INSERT INTO t VALUES (0, {', '.join(fits)})")
    small.sql(sink(receiver, "report", "t"))
    for index, (*_, misfit) in enumerate(columns):
        if misfit:
            until(lambda: receiver.sql("SELECT id FROM report") == [(index,)], "the row has arrived")
            small.sql(f"UPDATE t SET id = id + 1, c{index} = '{misfit}'")
            await_down(small, f'column "c{index}"')
            assert receiver.sql("SELECT id FROM report") == [(index,)]
            small.sql(f"UPDATE t SET c{index} = {fits[index]}")
    await_running(small)


def test_a_followed_char_fits_a_char_whatever_its_padding(small, receiver):
    receiver.sql("""CREATE TABLE t (id int PRIMARY KEY, same char(4), wider char(4), plain char(4), named char(4));
        CREATE TABLE report (id int, same char(4), wider char(6), plain text, named name); INSERT INTO t VALUES (1, 'a', 'b', 'c', 'd')""")
    small.sql(f"CREATE TABLE t {receiver.source('t')}", sink(receiver, "report", "t"))
    until(lambda: receiver.sql("TABLE report") == [(1, "a   ", "b     ", "c   ", "d   ")], "the row has arrived")


def test_a_sink_resumes_once_a_value_that_does_not_fit_the_receiver_is_gone(small, receiver):
    receiver.administer("DROP DATABASE app", "CREATE DATABASE app OWNER app ENCODING LATIN1 TEMPLATE template0")
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, code varchar(5))")
    small.sql("CREATE TABLE t (id int PRIMARY KEY, code text)", "INSERT INTO t VALUES (1, 'é')", sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    for values, saying in ("2, 'too long'", "too long"), ("3, '€'", "LATIN1"), ("4, NULL", None):
        small.sql(f"INSERT INTO t VALUES ({values})")
        if saying:
            await_down(small, saying)
        small.sql("UPDATE t SET code = 'b' WHERE id > 1")
        await_equal(small, receiver, "report", "t")


def test_a_null_in_an_array_arrives_whatever_the_receivers_settings(small, receiver):
    settings = ["array_nulls = off", "standard_conforming_strings = off", "track_counts = off", "transform_null_equals = on"]
    receiver.administer(*(f"ALTER DATABASE app SET {setting}" for setting in settings))
    small.sql("CREATE TABLE t (tags text[])", "INSERT INTO t VALUES (ARRAY['a', NULL])", sink(receiver, "report", "t"))
    assert until(lambda: receiver.sql("SELECT tags[2] FROM report"), "the row arrives") == [(None,)]
    small.sql(r"UPDATE t SET tags = ARRAY['NULL', NULL, '\']")
    await_equal(small, receiver, "report", "t")


def test_a_receiving_table_may_have_any_name(small, receiver):
    """Those that the sink's own statements use, too. So may its columns."""
    names = ["changes", "net", "sums", "done", "found", "t", "n", "seamline_net", '"A b"']
    small.sql("CREATE TABLE ours (t int, n int, weight int, text int, typed int, oid int)", "INSERT INTO ours VALUES (1), (2)")
    small.sql(*(sink(receiver, name, "ours") for name in names))
    for statement in "FLUSH", "DELETE FROM ours WHERE t = 1":
        small.sql(statement)
        for name in names:
            await_equal(small, receiver, name, "ours")


# What happens here


def test_a_sink_does_not_send_a_view_that_fails_as_if_it_were_empty(small, receiver):
    """Its query names a label that has been renamed upstream."""
    receiver.sql("CREATE TYPE status AS ENUM ('open', 'done'); CREATE TABLE t (id int PRIMARY KEY, status status)")
    receiver.sql("INSERT INTO t VALUES (1, 'open'), (2, 'done')")
    small.sql(f"CREATE TABLE t {receiver.source('t')}", "CREATE VIEW open AS SELECT id FROM t WHERE status = 'open'")
    small.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM open", sink(receiver, "report", "v"))
    await_equal(small, receiver, "report", "v")
    receiver.sql("ALTER TYPE status RENAME VALUE 'open' TO 'pending'")
    catch_up(small, receiver)
    await_down(small, "invalid input value for enum")
    assert receiver.sql("TABLE report") == [(1,)]
    receiver.sql("ALTER TYPE status RENAME VALUE 'pending' TO 'open'", "INSERT INTO t VALUES (3, 'open')")
    until(lambda: sorted(receiver.sql("TABLE report")) == [(1,), (3,)], "the sink has resumed")


def test_a_sink_goes_on_through_changes_of_its_relation(small, receiver):
    small.sql("CREATE TABLE t (a int, gone int, b text)", "INSERT INTO t VALUES (1, 2, 'x')", "ALTER TABLE t DROP gone")
    small.sql("CREATE MATERIALIZED VIEW v AS SELECT a, b FROM t", sink(receiver, "of_table", "t"), sink(receiver, "of_view", "v"))
    for change in [
        "ALTER TABLE t ADD c int DEFAULT 5",
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a + 1 AS a, b, c FROM t",
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT max(a) AS a, b, 0 AS c FROM t GROUP BY b",
        "ALTER TABLE t DROP c",
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t",
        "TRUNCATE t",
    ]:
        small.sql(change, "INSERT INTO t (a, b) VALUES (7, 'y'), (7, 'y')", "UPDATE t SET a = a + 1")
        await_equal(small, receiver, "of_table", "(SELECT a, b FROM t) known")
        await_equal(small, receiver, "of_view", "(SELECT a, b FROM v) known")


def test_a_sink_notices_that_its_cluster_has_gone_back_in_time(small, receiver, tmp_path):
    """The cluster's disk is rolled back to a snapshot, so the receiver records a commit of another history."""
    small.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", sink(receiver, "report", "t"))
    await_equal(small, receiver, "report", "t")
    small.kill()
    store = small.folder / "store"
    shutil.copytree(store, tmp_path / "snapshot", ignore=shutil.ignore_patterns("marker"))
    small.start()
    patiently(small.sql, "INSERT INTO t VALUES (2)")
    await_equal(small, receiver, "report", "t")
    small.kill()
    # A rollback leaves the marker the file that it was.
    for path in store.iterdir():
        if path.name != "marker":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(tmp_path / "snapshot", store, dirs_exist_ok=True)
    small.wipe_node_folders()
    # As if the other history had been far ahead.
    receiver.sql("UPDATE seamline_sinks SET epoch = epoch + 1e15")
    small.start()
    patiently(small.sql, "INSERT INTO t VALUES (3)")
    await_equal(small, receiver, "report", "t")
    await_running(small)


@known_issue("a sink stays down if rows that others refer to with ON DELETE CASCADE exchange unique values")
def test_rows_with_dependents_may_exchange_the_values_of_a_unique_index(small, receiver):
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, rank int UNIQUE)")
    receiver.sql("CREATE TABLE remarks (id int REFERENCES report ON DELETE CASCADE)")
    small.sql("CREATE TABLE t (id int, rank int)", "INSERT INTO t VALUES (1, 1), (2, 2)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    receiver.sql("INSERT INTO remarks VALUES (1)")
    small.sql("UPDATE t SET rank = 3 - rank")
    time.sleep(5)
    assert receiver.sql("TABLE remarks") == [(1,)]
    with shows_bug():
        assert receiver.sql("SELECT rank FROM report ORDER BY id") == [(2,), (1,)]


def test_rows_may_exchange_the_values_of_a_unique_index(small, receiver):
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, rank int UNIQUE, note text)")
    small.sql("CREATE TABLE t (id int, rank int)", "INSERT INTO t VALUES (1, 1), (2, 2)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    small.sql("UPDATE t SET rank = 3 - rank")
    ranks, is_down = "SELECT rank FROM report ORDER BY id", "SELECT state = 'down' FROM seamline.sinks"
    until(lambda: receiver.sql(ranks) != [(1,), (2,)] or small.value(is_down), "the sink has tried")
    assert receiver.sql(ranks) == [(2,), (1,)]


@pytest.mark.parametrize("parent", ["", "REFERENCES report (rank) ON DELETE CASCADE"], ids=["referred to", "cascades"])
def test_rows_that_no_order_of_updates_can_write_keep_their_own_columns(small, receiver, parent):
    """All ranks are reversed, while one row goes and another comes."""
    own = '"a note" text DEFAULT \'new\', number int GENERATED ALWAYS AS IDENTITY, twice int GENERATED ALWAYS AS (2 * rank) STORED'
    receiver.sql(f"CREATE TABLE report (id int PRIMARY KEY, rank int UNIQUE, parent int {parent}, {own})")
    small.sql("CREATE TABLE t (id int, rank int, parent int)", "INSERT INTO t SELECT n, n, 40 FROM generate_series(1, 40) n")
    small.sql(sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    receiver.sql('UPDATE report SET "a note" = id')
    if not parent:
        receiver.sql("CREATE TABLE remarks (id int REFERENCES report); INSERT INTO remarks VALUES (1)")
    added = 'SELECT id, "a note", number FROM report WHERE id < 40 ORDER BY id'
    before = receiver.sql(added)
    small.sql("UPDATE t SET rank = 41 - rank, id = id + id / 40")
    await_equal(small, receiver, "(SELECT id, rank, parent FROM report) sent", "t")
    assert receiver.sql(added) == before
    assert receiver.sql('SELECT "a note", twice FROM report WHERE id = 41') == [("new", 2)]


def test_an_exchange_of_unique_values_undoes_no_update_of_the_receivers_own_column(small, receiver):
    receiver.sql("CREATE TABLE report (id int PRIMARY KEY, rank int UNIQUE, clicks int DEFAULT 0)")
    small.sql("CREATE TABLE t (id int, rank int)", "INSERT INTO t VALUES (1, 1), (2, 2)", sink(receiver, "report", "t"))
    await_epoch(small, receiver)
    deadline = time.monotonic() + 4

    def click():
        counts = []
        with receiver.connect() as application:
            while time.monotonic() < deadline:
                with application.transaction():
                    counts.append(application.execute("UPDATE report SET clicks = clicks + 1 WHERE id = 1").rowcount)
                    time.sleep(0.02)
        return counts

    clicks = in_background(click)
    while time.monotonic() < deadline:
        small.sql("UPDATE t SET rank = 3 - rank")
        await_equal(small, receiver, "(SELECT id, rank FROM report) sent", "t")
    counts = clicks.result()
    assert receiver.sql("SELECT clicks FROM report WHERE id = 1") == [(len(counts),)]


def test_a_parent_may_get_another_key_under_a_cascade(small, receiver):
    parent = "parent int REFERENCES report (code) ON DELETE CASCADE"
    receiver.sql(f"CREATE TABLE report (id int PRIMARY KEY, code int UNIQUE, {parent}, note text)")
    small.sql("CREATE TABLE t (id int, code int, parent int)", "INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1)")
    small.sql(sink(receiver, "report", "t", primary_key="id"))
    await_epoch(small, receiver)
    small.sql("UPDATE t SET id = 9 WHERE id = 1")
    ids = "SELECT id FROM report ORDER BY id"
    # The sink is down for a moment, while it sends all rows again.
    until(lambda: receiver.sql(ids) != [(1,), (2,)], "the receiver has changed")
    assert receiver.sql(ids) == [(2,), (9,)]
