"""No statement takes a worker past its memory, and none goes on working once its client has given up."""

import contextlib
import os
import re
import socket
import time
from pathlib import Path

import psycopg
import pytest

from harness import in_background, outcome, refused, until
from capacity.test_memory import peak_of

MEMORY_MIB = 512
TOO_LARGE = {"53200", "54000"}
#: Each takes minutes or more: while it is planned, in a projection, in an aggregate, in a scan's filter, in a lookup's.
QUADRATIC = "regexp_count(repeat('a', {}), 'a*b|a')".format
ENDLESS = [
    f"SELECT {QUADRATIC(1000000)}",
    f"SELECT {QUADRATIC('n')} FROM t",
    f"SELECT sum({QUADRATIC('n')}) FROM t",
    f"SELECT id FROM t WHERE {QUADRATIC('n')} = 0",
    f"SELECT id FROM t WHERE id = 1 AND {QUADRATIC('n')} = 0",
    f"INSERT INTO t SELECT 2, {QUADRATIC('n')} FROM t",
    "SELECT repeat('a', n) LIKE '%' || repeat('_a', n / 4) || 'b' FROM t",
    "SELECT translate(repeat('a', n), repeat('b', n), '') FROM t",
    "SELECT string_to_array(repeat('a', n / 10), NULL) && string_to_array(repeat('b', n / 10), NULL) FROM t",
]


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=2, threads=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1000000)")
    statuses = [Path(f"/proc/{worker.pid}/status") for worker in cluster.workers]
    with peak_of(lambda: max(int(re.search(r"RssAnon:\s*(\d+)", it.read_text())[1]) >> 10 for it in statuses)) as peak:
        yield cluster
    print(f"at most {peak[0]} MiB")
    assert peak[0] <= MEMORY_MIB


def await_idle(cluster):
    def processor_seconds():
        stats = [Path(f"/proc/{worker.pid}/stat").read_text().rsplit(")", 1)[1].split() for worker in cluster.workers]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def is_idle():
        before = processor_seconds()
        time.sleep(1)
        return processor_seconds() - before < 0.1

    until(is_idle, "the workers are idle")


def test_large_values_fail_their_statement(cluster):
    many = lambda value: ", ".join(value.format(index) for index in range(100))  # noqa: E731
    statements = [
        "SELECT cardinality(string_to_array(repeat('a', 260000000), null))",
        "SELECT cardinality(string_to_array(repeat('a', 20000000), null))",
        "SELECT cardinality(string_to_array(repeat('a', 20 * n), null)) FROM t",
        "SELECT 'a' ~ repeat('vxx.0.0-rc.4 (5b079d80c)', 2600000)",
        "SELECT 'a' ~ '((a{255}){255}){255}'",
        "SELECT ('[' || repeat('1,', 30000000) || '0]')::jsonb IS NULL",
        "SELECT unnest(regexp_split_to_array(repeat('a', 20 * n), '')) FROM t",
        f"SELECT {many('repeat(chr(33 + {}), 20000000)')}",
        f"SELECT {many('repeat(chr(33 + {}), 20 * n)')} FROM t",
        f"SELECT {many('repeat(chr(33 + {}), 20 * max(n))')} FROM t",
        "SELECT CASE WHEN g > 0 THEN repeat('a', 1000000) END FROM generate_series(1, 8000) g",
        "UPDATE t SET n = cardinality(string_to_array(repeat('a', 20 * n), null)) WHERE id = 1",
        f"UPDATE t SET n = {QUADRATIC('n')} WHERE id = 1",
    ]
    with cluster.connect() as connection:
        for statement in statements:
            assert outcome(connection, statement).sqlstate in TOO_LARGE, statement
        assert connection.execute("SELECT length(repeat('a', 10 * n)) FROM t").fetchone() == (10_000_000,)
        wide = "SELECT sum(length(repeat('x', 40000 + g % 2))) FROM generate_series(1, 8000) g"
        assert connection.execute(wide).fetchone() == (320_004_000,)


def test_many_large_values_at_once_share_one_limit(cluster):
    def attempt():
        with cluster.connect() as connection:
            return outcome(connection, "SELECT length(upper(repeat('a', 30000000)))").sqlstate

    assert {attempt.result() for attempt in [in_background(attempt) for _ in range(32)]} <= {None, "53200"}


@pytest.mark.parametrize("kind", ["cursors", "constants", "statements"])
def test_what_sessions_keep_is_limited_and_given_back(cluster, kind):
    def keep(connection, name):
        if kind == "statements":
            result = connection.pgconn.prepare(name.encode(), b"SELECT 1" + b" " * 2_000_000)
            return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"").decode()
        rows = "repeat(g::text, 200) FROM generate_series(1, 1000000) g"
        rows = rows if kind == "cursors" else "strpos(repeat('a', 2000000), g::text) FROM generate_series(1, 1) g"
        return outcome(connection, f"DECLARE {name} CURSOR WITH HOLD FOR SELECT {rows}").sqlstate

    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in range(4)]
        assert "53200" in (keep(connections[index % 4], f"c{index}") for index in range(500))
        assert cluster.sql("SELECT n FROM t") == [(1000000,)]
    with cluster.connect() as connection:
        until(lambda: not keep(connection, "again"), "the memory is free again")


def test_work_stops_at_a_timeout(cluster):
    for worker in range(2):
        with cluster.connect(worker) as connection:
            connection.execute("SET statement_timeout = '200ms'")
            for statement in ENDLESS:
                with refused("57014"):
                    connection.execute(statement)
    await_idle(cluster)


def test_work_stops_when_its_client_has_gone_and_holds_up_no_commit_meanwhile(cluster):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect(worker)) for worker in range(2) for _ in ENDLESS]
        for connection, statement in zip(connections, 2 * ENDLESS):
            connection.pgconn.send_query(statement.encode())
        time.sleep(1)
        cluster.sql("FLUSH")
        for connection in connections:
            with socket.socket(fileno=os.dup(connection.fileno())) as raw:
                raw.shutdown(socket.SHUT_RDWR)
            connection.close()
    await_idle(cluster)


def test_a_row_that_is_too_large_fails_its_view_until_it_is_deleted(cluster):
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, length(repeat('a', n)) FROM t")
    cluster.sql("INSERT INTO t VALUES (2, 260000000), (3, 5)")
    with refused("54000"):
        cluster.sql("SELECT * FROM v")
    cluster.sql("DELETE FROM t WHERE id = 2")
    assert cluster.sql("SELECT * FROM v ORDER BY id") == [(1, 1000000), (3, 5)]
