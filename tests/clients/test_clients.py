"""The PostgreSQL protocol as stock clients use it: parameters, binary formats, COPY, psql. And as they don't."""

import contextlib
import random
import socket
import struct
import subprocess
from datetime import date, datetime
from decimal import Decimal
from urllib.parse import urlsplit

import psycopg
import pytest

from harness import PATIENCE_S, churn, refused
from harness.postgres import program
from shop import ORDERS, WITNESSES

EVERY_TYPE = """CREATE TABLE t (id int PRIMARY KEY, flag boolean, big bigint, ratio double precision,
    amount numeric(20,4), note text, day date, moment timestamp)"""

ROWS = [
    (
        1,
        True,
        2**63 - 1,
        0.1,
        Decimal("1234567890123456.7891"),
        'it\'s\ta\\ "é😀",\n',
        date(9999, 12, 31),
        datetime.max,
    ),
    (2, False, -(2**63), -1e-300, Decimal("-0.0001"), "", date(1, 1, 1), datetime(1969, 12, 31, 23, 59, 59, 500)),
    (3, False, 0, float("inf"), Decimal("10000"), "\\N", date(2000, 1, 1), datetime(2000, 1, 1)),
    (4, None, None, None, None, None, None, None),
]


@pytest.mark.parametrize("placeholder", ["%t", "%b"], ids=["text", "binary"])
@pytest.mark.parametrize("prepare", [False, True], ids=["unnamed", "prepared"])
def test_parameters_and_results_of_every_type(oracle, placeholder, prepare):
    def same(statement, *parameters):
        statement = statement.replace("?", placeholder)
        assert oracle.same(statement, parameters, prepare=prepare, binary=placeholder == "%b").sqlstate is None

    oracle.run(EVERY_TYPE)
    for row in ROWS:
        same("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?)", *row)
    for column, value in zip(["id", "flag", "big", "ratio", "amount", "note", "day", "moment"], ROWS[1]):
        same(f"SELECT * FROM t WHERE {column} = ?", value)
        same("SELECT ?", value)
    same("UPDATE t SET amount = amount + ?, note = ? WHERE id = ?", Decimal("0.5"), None, 3)
    same("DELETE FROM t WHERE day < ?", date(1000, 1, 1))
    same("SELECT sum(amount), avg(amount), sum(big), count(*) FROM t WHERE id > ?", 0)
    same("SELECT * FROM t ORDER BY id LIMIT ?", 2)


def with_character(connection, statement, value, oid=1042, format=0):
    """The SQLSTATE of a statement, or its first column. JDBC sends this type for `setObject(i, value, Types.CHAR)`."""
    result = connection.pgconn.exec_params(statement.encode(), [value], [oid], [format])
    return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or sorted(result.get_value(row, 0) for row in range(result.ntuples))


def test_a_parameter_of_type_character_has_padding_that_does_not_count(cluster, oracle):
    oracle.run("CREATE TABLE t (v varchar(4), bare varchar(4), s text)", "INSERT INTO t VALUES ('LA  ', 'LA', 'LA  '), ('NY', 'NY', 'NY')")
    tests = ["v = $1", "$1 < v", "v IN ($1, 'x')", "v IN (SELECT $1)", "v = coalesce($1, v)", "$1 = 'LA '", "s <> $1", "bare = $1"]
    tests += ["nullif(v, $1) IS NULL", "CASE v WHEN $1 THEN true END", "(v, 1) = ($1, 1)", "v IS DISTINCT FROM $1"]
    tests += ["bare = coalesce($1, v)", "$1 = ANY (ARRAY[v] || v)"]
    statements = [f"SELECT concat(v) FROM t WHERE {test}" for test in tests] + ["INSERT INTO t VALUES ($1) RETURNING concat(v)"]
    cases = [(statement, value, 1042, format) for statement in statements for value in [b"LA", b"NY ", None] for format in (0, 1)]
    arrays = [b"{x,LA}", b'{NULL,"NY "}', None]
    cases += [(f"SELECT concat(v) FROM t WHERE v {test} ($1)", array, 1014) for test in ["= ANY", "<> ALL"] for array in arrays]
    with cluster.connect() as connection:
        for case in [*cases, ("DELETE FROM t WHERE v <> $1", b"LA"), ("SELECT concat(v, $1) FROM t", b" ")]:
            assert with_character(connection, *case) == with_character(oracle.postgres, *case), case


def test_a_prepared_statement_reads_the_latest_epoch_and_outlives_an_error(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
        query = "SELECT count(*) / %s, current_epoch() FROM t"
        epochs = set()
        for n in range(1, 5):
            connection.cursor().executemany("INSERT INTO t VALUES (%s)", [(n,), (-n,)])
            count, epoch = connection.execute(query, [2], prepare=True).fetchone()
            assert count == n
            epochs.add(epoch)
            with refused("22012"):
                connection.execute(query, [0], prepare=True)
        assert len(epochs) == 4


@pytest.mark.parametrize(
    "options", ["(FORMAT text)", "(FORMAT csv)", "(FORMAT csv, HEADER, DELIMITER '|', NULL 'nil')", "(FORMAT binary)"]
)
def test_copy_takes_what_postgresql_writes_in_pieces_of_any_size(cluster, oracle, options):
    oracle.run(EVERY_TYPE)
    with oracle.postgres.cursor() as cursor:
        cursor.executemany("INSERT INTO t VALUES (%s, %s, %s, %s, %s, %s, %s, %s)", ROWS)
        with cursor.copy(f"COPY t TO STDOUT {options}") as copy:
            data = b"".join(copy)
    with cluster.connect() as connection, connection.cursor() as cursor:
        with cursor.copy(f"COPY t FROM STDIN {options}") as copy:
            for start in range(0, len(data), 7):
                copy.write(data[start : start + 7])
        assert cursor.statusmessage == "COPY 4"
    oracle.check("t")


@pytest.mark.parametrize("rows", [1, 26_213], ids=["short", "ending with a piece"])
def test_a_binary_copy_that_goes_on_behind_its_trailer_is_refused(cluster, rows):
    file = b"PGCOPY\n\xff\r\n\0" + bytes(8) + struct.pack(">hii", 1, 4, 7) * rows + b"\xff\xff"
    cluster.sql("CREATE TABLE t (n int)")
    with refused("22P04"), cluster.connect() as connection, connection.cursor().copy("COPY t FROM STDIN (FORMAT binary)") as copy:
        copy.write(file)
        copy.write(file)
    assert cluster.value("SELECT count(*) FROM t") == 0


def test_no_insert_of_a_pipeline_is_called_skipped_if_it_may_have_been_written(cluster):
    cluster.sql("CREATE TABLE t (n int)")
    with cluster.connect() as connection, cluster.commits_held():
        connection.execute("SET statement_timeout = '5s'")
        raw, results = connection.pgconn, []
        raw.enter_pipeline_mode()
        for statement in [b"SHOW TimeZone", *[b"INSERT INTO t VALUES (1)"] * 3]:
            raw.send_query_params(statement, None)
        raw.pipeline_sync()
        while len(results) < 2:
            results += filter(None, [raw.get_result()])
        connection.close()
    assert results[0].status == psycopg.pq.ExecStatus.TUPLES_OK
    assert [results[1].error_field(ord(field)) for field in "SC"] == [b"FATAL", b"40003"]


def test_a_copy_with_one_bad_line_names_it_and_changes_nothing(cluster):
    good_lines = b"".join(b"%d\t1\tx\n" % n for n in range(100_000))
    with cluster.connect() as connection, connection.cursor() as cursor:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int, note text)")
        for bad_line, sqlstate in {
            b"-1\tmany\tx\n": "22P02",
            b"-1\t3000000000\tx\n": "22003",
            b"-1\t1\n": "22P04",
            b"-1\t1\tx\textra\n": "22P04",
            b"\\N\t1\tx\n": "23502",
            b"-1\t1\t\xff\n": "22021",
        }.items():
            with refused(sqlstate, "line 100001"), cursor.copy("COPY t FROM STDIN") as copy:
                copy.write(good_lines + bad_line + b"-2\t1\tx\n")
        with pytest.raises(KeyboardInterrupt), cursor.copy("COPY t FROM STDIN") as copy:
            copy.write(good_lines)
            raise KeyboardInterrupt
        assert cluster.sql("FLUSH", "SELECT count(*) FROM t") == [(0,)]

        with cursor.copy("COPY t FROM STDIN") as copy:
            copy.write(good_lines)
        assert cluster.value("SELECT count(*) FROM t", worker=1) == 100_000


def test_a_session_in_psql(cluster):
    script = r"""
        CREATE TABLE t (id int PRIMARY KEY, name text, n int); INSERT INTO t VALUES (1, 'a', 10);
        COPY t (name, id) FROM STDIN WITH CSV;
"a",2
"b,c",3
\.
        CREATE MATERIALIZED VIEW v AS SELECT name, count(*), sum(n) FROM t GROUP BY name;
        SELECT 1 / 0;
        \echo :SQLSTATE
        FLUSH;
        BEGIN READ ONLY \; SELECT * FROM v ORDER BY name \; COMMIT;
        DROP MATERIALIZED VIEW v;
    """
    psql = [program("psql"), "--no-psqlrc", "--no-align", cluster.workers[0].sql]
    session = subprocess.run(psql, input=script, capture_output=True, text=True, timeout=PATIENCE_S)
    assert session.stdout.splitlines() == [
        *["CREATE TABLE", "INSERT 0 1", "COPY 2", "CREATE MATERIALIZED VIEW", "22012", "FLUSH"],
        *["BEGIN", "name|count|sum", "a|2|10", "b,c|1|", "(2 rows)", "COMMIT", "DROP MATERIALIZED VIEW"],
    ], session.stderr
    assert "ERROR:  division by zero" in session.stderr


def test_psycopg_reads_in_its_default_transactions(cluster):
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    with psycopg.connect(cluster.workers[0].sql) as connection:
        assert connection.execute("SELECT n FROM t").fetchall() == [(1,)]
        with refused("42P01"):
            connection.execute("SELECT * FROM nowhere")
        with refused("25P02"):
            connection.execute("SELECT 1")
        connection.rollback()
        assert connection.execute("SELECT n FROM t").fetchall() == [(1,)]


def garbage():
    """Noise, other protocols, absurd lengths, and noise behind openings that each protocol would accept."""
    noise = random.Random(0).randbytes
    startup = b"\0\3\0\0user\0seamline\0database\0seamline\0\0"
    startup = struct.pack("!I", 4 + len(startup)) + startup
    openings = [b"", startup, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", b"GET / HTTP/1.1\r\n"]
    tails = [b"", b"\0" * 64, b"\xff" * 64, b"\x7f\xff\xff\xff", noise(3), noise(100_000)]
    yield from (opening + tail for opening in openings for tail in tails)
    for kind in b"BCDEFHPQSXcdfp?":
        for body in (b"", b"\0", b"\0\0\xff\xff", noise(40)):
            yield startup + struct.pack("!BI", kind, 4 + len(body)) + body
        yield from (startup + struct.pack("!BI", kind, length) for length in (0, 3, 2**31 - 1, 2**32 - 1))


def test_garbage_on_every_port_disturbs_nothing(cluster, oracle):
    [feed] = oracle.load(ORDERS)
    urls = [getattr(node, port, None) for node in cluster.nodes for port in ("sql", "flight", "http")]
    urls += [f"//{node.peer}" for node in cluster.nodes]
    addresses = [(urlsplit(url).hostname, urlsplit(url).port) for url in urls if url]
    with churn(feed):
        silent = [socket.create_connection(address) for address in addresses]
        oracle.create_views(WITNESSES, rate=500, placement="other")
        for address in addresses:
            for message in garbage():
                with socket.create_connection(address, PATIENCE_S) as connection, contextlib.suppress(OSError):
                    connection.sendall(message)
                    connection.shutdown(socket.SHUT_WR)
                    while connection.recv(65_536):
                        pass
        oracle.check_as_writes_flow(epochs=3)
    for connection in silent:
        connection.close()
