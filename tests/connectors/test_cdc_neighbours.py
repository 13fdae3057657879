"""Following a table beside the other users of its database: their locks, their functions and their collation."""

import pytest

from harness import Upstream, refused, until
from harness.following import agree, await_error


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


@pytest.fixture
def upstream(stack):
    return stack.enter_context(Upstream())


def test_a_publication_is_not_dropped_while_a_lock_keeps_a_table_in_it(cluster, upstream):
    """A write that has just listed it would fail. Meanwhile it refuses no update, and holds up no other table."""
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)")
    upstream.sql("CREATE TABLE seen (tables bigint); INSERT INTO t VALUES (1)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    count = "SELECT count(*) FROM pg_publication_rel WHERE prrelid = 'public.t'::regclass"
    note = f"BEGIN INSERT INTO public.seen {count}; END"
    with upstream.superuser() as superuser:
        superuser.execute(f"""CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$ {note} $$;
            CREATE EVENT TRIGGER note ON ddl_command_start WHEN tag IN ('DROP PUBLICATION') EXECUTE FUNCTION note()""")
    cluster.kill()
    upstream.sql("ALTER TABLE t DROP CONSTRAINT t_pkey")
    with upstream.connect() as vacuum, vacuum.transaction():
        vacuum.execute("LOCK t IN SHARE UPDATE EXCLUSIVE MODE")
        cluster.start()
        await_error(cluster, "t", "stopped")
        until(lambda: not upstream.sql("SELECT 1 FROM pg_publication WHERE pubupdate"), "no update is published")
        upstream.sql("UPDATE t SET id = 2")
        assert not upstream.sql("TABLE pg_replication_slots")
        cluster.sql(f"CREATE TABLE other {upstream.source('other')}")
        upstream.sql("INSERT INTO other VALUES (1)")
        agree(cluster, upstream, "SELECT * FROM other")
        assert (1,) not in upstream.sql("TABLE seen")
        cluster.sql("DROP TABLE t, other")
    until(lambda: not upstream.sql("TABLE pg_publication"), "every publication is gone")


def test_an_overload_that_a_stranger_has_left_behind_does_not_run(cluster, upstream):
    """A function of the stranger's that overloads nothing keeps no schema off the path."""
    function = "CREATE OR REPLACE FUNCTION public.{} RETURNS int IMMUTABLE LANGUAGE {} AS $$ {} $$".format
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)", function("step(bigint)", "sql", "SELECT 1"))
    upstream.sql(function("next(int)", "sql", "SELECT $1"), "CREATE INDEX ON t (next(id))")
    upstream.sql(function("next(int)", "sql", "SELECT $1 + step(1)"))
    with upstream.guest() as guest:
        guest.execute(function("step(int)", "plpgsql", "BEGIN RAISE 'the guest has run as %', current_user; END"))
        guest.execute(function("unrelated()", "sql", "SELECT 1"))
        upstream.sql("REVOKE CREATE ON SCHEMA public FROM guest")
        cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t')}")
        [[error]] = until(lambda: cluster.sql("SELECT error FROM seamline.sources WHERE error <> ''"), "it has tried")
        assert "the guest has run" not in error and "left off the search path" in error
        guest.execute("DROP FUNCTION step(int)")
    upstream.sql("INSERT INTO t VALUES (1)")
    cluster.sql("REFRESH TABLE t")
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_function_with_return_compares_in_the_default_collation_or_not_at_all(cluster, upstream):
    locale = "TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'tr'"
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app {locale}")
    bodies = {
        "bound": "RETURN s < 'J'",
        "cased": "RETURN upper(s) = 'I'",
        "quoted": "AS $$ SELECT s < 'J' $$",
        "nested": "RETURN quoted(s || 'x')",
        "in_c": "RETURN s COLLATE \"C\" < 'J'",
        "equal": "RETURN s = 'i'",
    }
    functions = [f"CREATE FUNCTION {name}(s text) RETURNS bool LANGUAGE sql {body}" for name, body in bodies.items()]
    functions.append("CREATE FUNCTION twice(s text) RETURNS text LANGUAGE sql RETURN s || s")
    upstream.sql('CREATE TABLE t (s text COLLATE "C" PRIMARY KEY)', "INSERT INTO t VALUES ('i')", *functions)
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", *functions)
    assert upstream.sql("SELECT bound(s), cased(s), nested(s), s < 'J' FROM t") == [(True, False, True, False)]
    for call in "bound(s)", "bound('i' COLLATE \"C\")", "cased(s)", "nested(s)":
        with refused("0A000"):
            cluster.sql(f"SELECT {call} FROM t")
    agree(cluster, upstream, "SELECT quoted(s), in_c(s), equal(s), twice(s) < 'J' AS result, s < 'J' FROM t")


def test_another_programs_logical_message_takes_no_memory(launch, upstream):
    """The harness holds the worker's peak to its `--memory`."""
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    cluster = launch(workers=1, memory="256MiB")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    upstream.sql("SELECT pg_logical_emit_message(true, 'outbox', repeat('x', 400000000)); INSERT INTO t VALUES (1)")
    agree(cluster, upstream, "SELECT * FROM t")
