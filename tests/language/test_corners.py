"""Corners of PostgreSQL's statements and protocol in which another reading would silently give other rows."""

import asyncio
import contextlib
import json
import urllib.request

import asyncpg
import psycopg
import pytest

from capacity.test_hostile_clients import bare_socket, message
from harness import known_issue, outcome, refused, shows_bug


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


def copy(cluster, data):
    with (
        cluster.connect() as connection,
        connection.cursor().copy("COPY t FROM STDIN") as copying,
    ):
        copying.write(data)


def test_control_ordinary_strings_alterations_and_escapes(cluster):
    cluster.sql(
        "CREATE TABLE t (id int, a int)",
        "INSERT INTO t VALUES (1, 5); INSERT INTO t VALUES (2, 6)",
    )
    cluster.sql("ALTER TABLE t ADD IF NOT EXISTS b text, DROP a")
    copy(cluster, b"3\tx\\\\.y\\tz\n\\.\n")
    assert cluster.sql("SELECT * FROM t ORDER BY 1") == [
        (1, None),
        (2, None),
        (3, "x\\.y\tz"),
    ]


def test_adding_and_dropping_a_column_in_one_statement_leaves_a_new_one(cluster):
    cluster.sql("CREATE TABLE t (id int, a int)", "INSERT INTO t VALUES (1, 5)")
    assert cluster.sql("ALTER TABLE t ADD IF NOT EXISTS a int, DROP a", "SELECT * FROM t") == [(1, None)]


def test_the_parts_of_an_alter_table_take_effect_in_postgresqls_order(oracle):
    for parts in [
        "ADD a text DEFAULT 'x', DROP a",
        "ADD b int, DROP b",
        "ADD b int, DROP IF EXISTS b",
        "ALTER a TYPE bigint, DROP a",
        "ADD b int, ALTER b TYPE bigint",
        "DROP a, DROP id, ADD b int DEFAULT 2",
        "ADD c int, ALTER id TYPE bigint, ADD a int DEFAULT 3, DROP a, ADD b int",
    ]:
        oracle.run(
            "DROP TABLE IF EXISTS t",
            "CREATE TABLE t (id int, a int)",
            "INSERT INTO t VALUES (1, 5)",
        )
        oracle.same(f"ALTER TABLE t {parts}")
        oracle.same("SELECT * FROM t")


def test_copy_refuses_an_end_marker_inside_a_value(cluster):
    cluster.sql("CREATE TABLE t (v text)")
    for value in [b"x\\.y", b"x\\.", b"\\.y"]:
        with refused("22P04", "end-of-copy marker"):
            copy(cluster, b"one\n" + value + b"\nthree\n")
    assert cluster.sql("SELECT * FROM t") == []


def test_no_string_continues_a_dollar_quoted_one(oracle):
    assert oracle.same("SELECT $$a$$\n'b'").sqlstate == "42601"


def test_a_parameter_of_a_missing_type_is_not_read_as_another(cluster):
    """As `inet` and as `timetz` the first value is the lesser, and as text it isn't."""
    with cluster.connect() as connection:
        for oid, values in [
            (869, [b"9.0.0.1", b"10.0.0.1"]),
            (1266, [b"9:00", b"10:00"]),
        ]:
            result = connection.pgconn.exec_params(b"SELECT $1 < $2", values, [oid, oid])
            assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"0A000"
            assert connection.pgconn.exec_params(b"SELECT $1 IS NULL", [None], [oid]).get_value(0, 0) == b"t"


def test_a_portal_has_the_rows_of_the_moment_at_which_it_was_bound(cluster):
    """asyncpg binds a cursor's portal at once, and executes it at the first fetch."""
    cluster.sql("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1), (2)")

    async def fetched():
        connection = await asyncpg.connect(cluster.workers[0].sql)
        async with connection.transaction():
            cursor = await connection.cursor("SELECT id FROM t WHERE id > $1 ORDER BY id", 0)
            cluster.sql("DELETE FROM t")
            await connection.execute("SAVEPOINT s")
            with pytest.raises(asyncpg.DivisionByZeroError):
                await connection.execute("SELECT 1 / 0")
            with pytest.raises(asyncpg.InFailedSQLTransactionError):
                await cursor.fetch(9)
            await connection.execute("ROLLBACK TO s")
            rows = await cursor.fetch(9)
        await connection.close()
        return [tuple(row) for row in rows]

    assert asyncio.run(fetched()) == [(1,), (2,)]


ADDED = "ALTER TABLE a ADD y int DEFAULT 0"


@pytest.mark.parametrize(
    ("query", "change"),
    [
        ("SELECT id, x FROM a NATURAL JOIN b", ADDED),
        ("SELECT * FROM a JOIN b USING (id)", "ALTER TABLE a ADD z int"),
        ("WITH c AS (SELECT 7 AS n) SELECT public.a.*, n FROM public.a, c", ADDED),
        ("SELECT id FROM b WHERE EXISTS (SELECT 1 FROM a WHERE x < y)", ADDED),
        ("SELECT * FROM TUMBLE(a, at, interval '1 day')", ADDED),
        ("SELECT q FROM a AS r (o, p, q)", "ALTER TABLE a DROP spare"),
        ("SELECT id, x FROM a NATURAL JOIN b", "ALTER TABLE a RENAME spare TO y"),
    ],
    ids=[
        "natural",
        "star",
        "with",
        "outer_column",
        "time_windows",
        "aliases",
        "renamed",
    ],
)
def test_show_create_makes_the_same_view_after_its_table_has_changed(cluster, query, change):
    cluster.sql(
        "CREATE TABLE a (id int, spare int, x int, at timestamp)",
        "CREATE TABLE b (id int, y int)",
    )
    cluster.sql("INSERT INTO a VALUES (1, 0, 2, '2026-01-01')", "INSERT INTO b VALUES (1, 3)")
    before = cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}", "SELECT * FROM v")
    cluster.sql(change)
    shown = cluster.value("SHOW CREATE MATERIALIZED VIEW v")
    assert before
    assert cluster.sql(cluster.value("SELECT pg_get_viewdef('v')")) == before
    assert cluster.sql("DROP MATERIALIZED VIEW v", shown, "SELECT * FROM v") == before


def test_show_create_keeps_the_text_of_a_view_that_a_new_column_cannot_change(cluster):
    query = "SELECT id, count(*) * 2 AS n FROM a GROUP BY id"
    cluster.sql("CREATE TABLE a (id int)", f"CREATE VIEW v AS {query}", ADDED)
    assert cluster.value("SHOW CREATE VIEW v") == f"CREATE VIEW v (id, n) AS\n{query}"


def test_the_select_list_fails_on_a_row_that_only_its_own_limit_discards(oracle):
    oracle.run("CREATE TABLE t (k int, n int)", "INSERT INTO t VALUES (1, 1), (2, 0)")
    queries = {
        "22012": "SELECT 1 / n FROM t ORDER BY k LIMIT 1",
        None: "SELECT 1 / n FROM (SELECT n FROM t ORDER BY k LIMIT 1) top",
    }
    with oracle.cluster.connect() as ours:
        for view, (sqlstate, query) in enumerate(queries.items()):
            ours.execute(f"CREATE MATERIALIZED VIEW v{view} AS {query}")
            for connection, read in (oracle.postgres, query), (ours, query), (ours, f"SELECT * FROM v{view}"):
                assert outcome(connection, read).sqlstate == sqlstate, read


@pytest.mark.parametrize("word", ["leading", "trailing", "both"])
def test_a_name_that_trim_also_uses_keeps_the_from_after_it(oracle, word):
    oracle.run(f'CREATE TABLE t ("{word}" text)', "CREATE TABLE empty (n int)", "INSERT INTO t VALUES ('x')")
    for query in [
        f"SELECT count(*) FROM t WHERE EXISTS (SELECT t.{word} FROM empty)",
        f"SELECT trim.{word} FROM t AS trim",
        f"SELECT 1 AS {word} FROM t",
        f"SELECT trim({word} t.{word} FROM 'xax') AS a, trim({word} FROM ' a ') AS b FROM t",
    ]:
        oracle.same_as_read_and_view(query)


@known_issue("valid SQL gets an error that is not 0A000")
@pytest.mark.parametrize(
    "statement, sqlstate",
    [
        ("SELECT lead(100 / n, 600, 0) OVER (ORDER BY n) FROM t", "22012"),
        (
            "SELECT count(*) OVER (ORDER BY n + 1e308::float8 RANGE BETWEEN 0 PRECEDING AND 1e308 FOLLOWING) FROM t",
            "22003",
        ),
        ("INSERT INTO t VALUES (0), (0) ON CONFLICT (n) DO UPDATE SET n = 1 WHERE false", "21000"),
    ],
)
def test_what_postgresql_takes_runs_or_is_refused_as_not_built(cluster, oracle, statement, sqlstate):
    oracle.run("CREATE TABLE t (n int PRIMARY KEY)", "INSERT INTO t VALUES (0), (1)")
    with oracle.postgres.transaction(force_rollback=True):
        oracle.postgres.execute(statement)
    with shows_bug(sqlstate), contextlib.suppress(psycopg.errors.FeatureNotSupported):
        cluster.sql(statement)


def test_a_statement_that_is_skipped_raises_no_error(cluster, oracle):
    oracle.run(
        "CREATE TABLE t (n int)", "CREATE TABLE u (n int)", "CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS a, 2 AS a"
    )
    oracle.run("DROP TABLE IF EXISTS nowhere.t", "DROP VIEW IF EXISTS nowhere.t", "DROP TABLE IF EXISTS nowhere.t, u")
    assert [oracle.same(f"SELECT * FROM {table}").sqlstate for table in "tu"] == [None, "42P01"]


@pytest.mark.parametrize("kind", ["ALWAYS", "BY DEFAULT"])
def test_an_identity_columns_options_are_refused_as_not_built(cluster, kind):
    with refused("0A000"):
        cluster.sql(f"CREATE TABLE u (id int GENERATED {kind} AS IDENTITY (START WITH 5 INCREMENT BY 2))")


def test_a_table_can_be_moved_to_its_own_schema(oracle):
    oracle.run("CREATE TABLE t (n int)")
    assert oracle.cluster.sql("ALTER TABLE t SET SCHEMA public", "SELECT count(*) FROM public.t") == [(0,)]


def test_read_only_ends_with_its_savepoint(cluster, oracle):
    oracle.run("CREATE TABLE t (n int)")
    block = "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; INSERT INTO t VALUES (1); COMMIT"
    oracle.postgres.execute(block)
    cluster.sql(*block.split(";"))


@pytest.mark.parametrize("lock", ["UPDATE", "SHARE", "NO KEY UPDATE", "KEY SHARE"])
def test_every_kind_of_row_lock_is_refused_as_not_built(cluster, lock):
    with cluster.connect() as connection:
        assert outcome(connection, f"SELECT 1 FROM pg_class FOR {lock}").sqlstate == "0A000"


def test_http_prints_times_in_the_sessions_zone(cluster):
    body = json.dumps({"sql": "SET TimeZone = 'Asia/Tokyo'; SELECT timestamptz '2020-01-01 00:00+00', NULL"}).encode()
    request = urllib.request.Request(f"{cluster.workers[0].http}/api/sql", body, {"content-type": "application/json"})
    assert json.load(urllib.request.urlopen(request))["results"][1]["rows"] == [["2020-01-01 09:00:00+09", None]]


@pytest.mark.parametrize("last, count", [(b"SELECT 1 / 0", 0), (b"SELECT 1", 1), (None, 1)])
def test_a_sync_that_a_copy_ignores_commits_nothing(cluster, last, count):
    def run(sql):
        return message(b"P", b"\0" + sql + bytes(3)) + message(b"B", bytes(8)) + message(b"E", bytes(5)) if sql else b""

    cluster.sql("CREATE TABLE t (n int)")
    sync, heard = message(b"S"), b""
    with cluster.connect() as connection, bare_socket(connection) as bare:
        bare.sendall(run(b"COPY t FROM STDIN") + sync + message(b"d", b"1\n") + message(b"c") + run(last) + sync)
        while not heard.endswith(message(b"Z", b"I")):
            assert (more := bare.recv(4096))
            heard += more
    assert cluster.value("SELECT count(*) FROM t") == count
