"""A serializable string that has read is refused a commit in its middle, unless it asks for one with FLUSH."""

import collections
import json
import threading

import pytest

from clients.test_watching import fetch
from harness import PATIENCE_S, Upstream, in_background, outcome, refused, until
from harness.answers import rows
from harness.pipelines import pipeline

SERIALIZABLE = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"
TABLES = """DROP MATERIALIZED VIEW IF EXISTS waiting, done, new; DROP TABLE IF EXISTS q, archive, copy;
    CREATE TABLE q (k int {}, n int); CREATE TABLE archive (k int);
    INSERT INTO q VALUES (1, 1), (2, 2); CREATE MATERIALIZED VIEW waiting AS SELECT k FROM q;
    CREATE MATERIALIZED VIEW done AS SELECT count(*) FROM archive"""
#: Each is a string's start, which reads `q` or its view, and changes `archive`.
STARTS = [
    "DELETE FROM q WHERE k < 0; INSERT INTO archive SELECT k FROM q",
    "INSERT INTO archive SELECT k FROM q; UPDATE q SET n = 0 WHERE k < 0",
    "INSERT INTO archive SELECT k FROM q; INSERT INTO q VALUES (3, 3)",
    "INSERT INTO archive SELECT k FROM q WHERE n > 0; UPDATE q SET n = n - 1",
    "INSERT INTO archive SELECT k FROM q; DELETE FROM q WHERE k = 1",
    "INSERT INTO archive SELECT count(*) FROM q; TRUNCATE q; INSERT INTO q VALUES (3, 3)",
    "TRUNCATE q; INSERT INTO q VALUES (3, 3); INSERT INTO archive SELECT k FROM q",
    "DROP TABLE q CASCADE; CREATE TABLE q AS SELECT 3 AS k, 3 AS n; INSERT INTO archive SELECT k FROM q",
    "INSERT INTO archive SELECT k FROM q; ALTER TABLE q ADD m int DEFAULT 7",
    "INSERT INTO archive SELECT k FROM q WHERE n > 0; ALTER TABLE q DROP n",
    "INSERT INTO archive SELECT k FROM q; ALTER TABLE q ALTER n TYPE bigint",
    "INSERT INTO archive SELECT k FROM waiting; DELETE FROM q WHERE k = 1",
    "INSERT INTO archive SELECT k FROM waiting; DROP MATERIALIZED VIEW waiting",
    "SELECT * FROM waiting; DROP MATERIALIZED VIEW waiting; INSERT INTO archive VALUES (0)",
    "TRUNCATE q; SELECT * FROM q; INSERT INTO archive VALUES (0)",
    "SELECT * FROM q WHERE k = 1; INSERT INTO archive VALUES (0)",
    "DELETE FROM q WHERE k = 9; INSERT INTO archive VALUES (0)",
]
#: Each is a string's start that reads, and then a statement that needs a commit.
EARLY_COMMITS = [
    ("INSERT INTO archive SELECT k FROM q", "SELECT * FROM done"),
    ("INSERT INTO archive SELECT k FROM q", "INSERT INTO archive SELECT * FROM done"),
    ("INSERT INTO archive SELECT k FROM q", "CREATE TABLE copy AS SELECT * FROM done"),
    ("INSERT INTO archive SELECT k FROM q", "VERIFY MATERIALIZED VIEW waiting"),
    ("INSERT INTO archive SELECT k FROM q", "CREATE MATERIALIZED VIEW new AS SELECT k FROM q"),
    ("INSERT INTO archive SELECT k FROM waiting", "CREATE OR REPLACE MATERIALIZED VIEW waiting AS SELECT 1 AS k"),
    ("INSERT INTO q VALUES (1, 5) ON CONFLICT DO NOTHING", "SELECT * FROM waiting"),
    ("SELECT * FROM q", "CREATE MATERIALIZED VIEW new AS SELECT k FROM q"),
    ("SELECT * FROM q", "CREATE OR REPLACE MATERIALIZED VIEW waiting AS SELECT 1 AS k"),
    ("CREATE TABLE copy AS SELECT * FROM q", "CREATE MATERIALIZED VIEW new AS SELECT * FROM copy"),
    ("CREATE TABLE copy AS SELECT * FROM q", "SELECT * FROM seamline.views"),
    ("UPDATE q SET n = 0 RETURNING k", "SELECT * FROM waiting"),
]


def contents(cluster):
    """The definitions, and the rows of the two tables."""
    queries = ["table_name, column_name, data_type FROM information_schema.columns", "* FROM pg_matviews"]
    return [rows(cluster, f"SELECT {it}") for it in [*queries, "* FROM q", "* FROM archive"]]


def as_string(cluster, statements):
    with cluster.connect() as connection:
        return outcome(connection, "; ".join(statements)).sqlstate


def as_pipeline(cluster, statements):
    with cluster.connect() as connection:
        told = pipeline(connection, statements, {})
    return None if isinstance(told, list) else told


def over_http(cluster, statements):
    error = json.loads(fetch(cluster.workers[0].http + "/api/sql", "; ".join(statements))[1])["error"]
    return error and error["sqlstate"]


def run(cluster, statements, meanwhile):
    """What a serializable pipeline is told, if another session runs a statement before its last."""
    with cluster.connect() as connection:
        connection.execute("SET default_transaction_isolation = serializable")
        return pipeline(connection, statements, {len(statements) - 2: lambda: cluster.sql(meanwhile)})


@pytest.mark.parametrize("send", [as_string, as_pipeline, over_http])
@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ"])
def test_a_commit_after_a_read_is_refused_and_works_after_a_flush(cluster, send, level):
    for read, commit in EARLY_COMMITS:
        cluster.sql(TABLES.format("PRIMARY KEY"))
        before, mode = contents(cluster), f"SET TRANSACTION ISOLATION LEVEL {level}"
        assert send(cluster, [mode, read, commit, "TRUNCATE q"]) == "0A000", (read, commit)
        assert contents(cluster) == before, (read, commit)
        assert send(cluster, [mode, read, "FLUSH", commit, "TRUNCATE q"]) is None, (read, commit)
        assert not cluster.sql("SELECT * FROM q")


def test_read_committed_and_strings_that_have_not_read_may_commit_early(cluster):
    for read, commit in EARLY_COMMITS:
        cluster.sql(TABLES.format("PRIMARY KEY"))
        assert as_string(cluster, [read, commit, "TRUNCATE q"]) is None, (read, commit)
    cluster.sql(TABLES.format("PRIMARY KEY"))
    statements = ["TRUNCATE q", "INSERT INTO q VALUES (3, 3)", "CREATE MATERIALIZED VIEW new AS SELECT k FROM q"]
    statements += ["INSERT INTO q VALUES (4, 4)", "INSERT INTO archive SELECT k FROM new"]
    assert as_string(cluster, [SERIALIZABLE, *statements]) is None
    assert rows(cluster, "SELECT * FROM archive") == [(3,), (4,)]


def test_a_last_statement_may_commit_only_if_nothing_else_has_to(cluster):
    cluster.sql(TABLES.format("PRIMARY KEY"))
    before, create = contents(cluster), "CREATE MATERIALIZED VIEW new AS SELECT k FROM q"
    for string in (
        "UPDATE q SET n = 0; SELECT * FROM waiting",
        "UPDATE q SET n = 0; BEGIN; SELECT * FROM waiting",
        "UPDATE q SET n = 0; COPY (SELECT * FROM waiting) TO STDOUT",
        "UPDATE q SET n = 0; SUBSCRIBE waiting",
        f"UPDATE q SET n = 0; {create}",
        "SELECT * FROM q; CREATE OR REPLACE MATERIALIZED VIEW waiting AS SELECT 1 AS k",
    ):
        with refused("0A000", "put a FLUSH before this statement"):
            cluster.sql(f"{SERIALIZABLE}; {string}")
        assert contents(cluster) == before, string
    cluster.sql(f"{SERIALIZABLE}; SELECT * FROM q; {create}")
    assert rows(cluster, "SELECT * FROM new") == [(1,), (2,)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_string_truncates_only_rows_that_it_has_read_or_written(launch, key):
    cluster = launch(workers=2)
    for start in STARTS:
        cluster.sql(TABLES.format(key))
        before, statements = contents(cluster), start.split("; ")
        assert as_pipeline(cluster, [SERIALIZABLE, *statements, "SELECT * FROM done", "TRUNCATE q"]) == "0A000", start
        assert contents(cluster) == before, start
        told = run(cluster, [*statements, "FLUSH", "SELECT * FROM done, q", "TRUNCATE q"], "INSERT INTO q VALUES (9)")
        assert (told, cluster.sql("SELECT k FROM q WHERE k = 9")) == ("40000", [(9,)]), start
        cluster.sql(TABLES.format(key))
        told = run(cluster, [*statements, "FLUSH", "SELECT * FROM done, q", "TRUNCATE q"], "FLUSH")
        assert isinstance(told, list) and not cluster.sql("SELECT * FROM q"), (start, told)


@pytest.mark.parametrize("own", ["INSERT INTO p VALUES (2, 2, 2)", "ALTER TABLE p ALTER m TYPE bigint"])
def test_a_read_by_a_keys_prefix_conflicts_only_with_its_own_rows(cluster, own):
    for read in "t = 1", "t = 1 AND k > 0", "t = 1 AND n > 0", "t = 1 AND n = 1", "t IN (1, 3)", "t < 2":
        for other, conflicts in ("99, 99, 99", False), ("1, 9, 1", True):
            cluster.sql(
                "DROP TABLE IF EXISTS p, log CASCADE",
                "CREATE TABLE p (t int, k int, n int, m int, PRIMARY KEY (t, k)); CREATE TABLE log (n int)",
                "INSERT INTO p VALUES (1, 1, 1), (1, 3, 3); CREATE MATERIALIZED VIEW v AS SELECT t, k FROM p",
            )
            statements = [f"SELECT * FROM p WHERE {read}", own, "INSERT INTO log VALUES (1)"]
            told = run(cluster, statements, f"INSERT INTO p VALUES ({other})")
            assert told in ("40000", "40001") if conflicts else isinstance(told, list), (read, told)
            assert cluster.value("SELECT count(*) FROM log") == (0 if conflicts else 1)


def test_a_rollback_says_that_it_does_not_undo_what_a_flush_has_committed(cluster):
    cluster.sql("CREATE TABLE t (n int)")
    with cluster.connect() as connection:
        connection.execute("INSERT INTO t VALUES (1); BEGIN; FLUSH; INSERT INTO t VALUES (2)")
        with refused("0A000", "not undone"):
            connection.execute("ROLLBACK")
    assert cluster.sql("SELECT * FROM t") == [(1,)]


def test_the_reads_after_an_early_commit_allow_no_write_skew(cluster):
    statements = ["INSERT INTO q VALUES (3, 3)", "SELECT * FROM waiting WHERE k < 2", "INSERT INTO archive VALUES (1)"]
    cluster.sql(TABLES.format("PRIMARY KEY"))
    assert isinstance(run(cluster, statements, "INSERT INTO q VALUES (9, 9)"), list)
    cluster.sql(TABLES.format("PRIMARY KEY"))
    assert run(cluster, statements, "DELETE FROM q WHERE k = 1 AND NOT EXISTS (SELECT FROM archive)") == "40000"
    assert not cluster.sql("SELECT * FROM archive")


@pytest.mark.parametrize("change", ["UPDATE q SET k = k + 100000", "UPDATE q SET body = random()", "DELETE FROM q"])
def test_a_bulk_statement_counts_as_a_read(launch, change):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE q (k int PRIMARY KEY, body text)")
    cluster.sql("INSERT INTO q SELECT k, repeat(md5(k::text), 10) FROM generate_series(1, 16000) k")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM q")
    before = cluster.sql(totals := "SELECT sum(k) AS keys, sum(length(body)) FROM q")
    assert as_string(cluster, [SERIALIZABLE, change, "SELECT * FROM v", "TRUNCATE q"]) == "0A000"
    assert cluster.sql(totals) == before
    statements = ["SELECT count(*) FROM q", change, "FLUSH", "SELECT * FROM v", "TRUNCATE q"]
    assert as_string(cluster, [SERIALIZABLE, *statements]) is None
    assert cluster.value("SELECT * FROM v") == 0


def test_a_source_is_not_created_or_copied_in_the_middle_of_a_string_that_has_read(stack, launch):
    upstream, cluster = stack.enter_context(Upstream()), launch(workers=1)
    upstream.sql("CREATE TABLE f (id int PRIMARY KEY); INSERT INTO f VALUES (7)")
    cluster.sql(TABLES.format("PRIMARY KEY"))
    for commit in f"CREATE TABLE f {upstream.source('f')}", "REFRESH TABLE f":
        before, rest = contents(cluster), f"{commit}; INSERT INTO archive SELECT * FROM f"
        with refused("0A000", "put a FLUSH before this statement") as failure:
            cluster.sql(f"{SERIALIZABLE}; SELECT * FROM q; {rest}")
        assert (failure.value.diag.message_detail, contents(cluster)) == (None, before)
        cluster.sql(f"{SERIALIZABLE}; SELECT * FROM q; FLUSH; {rest}")
    assert cluster.sql("SELECT * FROM archive") == [(7,), (7,)]


def test_a_refresh_that_has_nothing_to_do_leaves_a_string_at_its_epoch(cluster):
    cluster.sql(TABLES.format("PRIMARY KEY"))
    count = "SELECT count(*) FROM q"
    told = run(cluster, [count, "REFRESH MATERIALIZED VIEW done", count], "INSERT INTO q VALUES (9, 9)")
    assert told[0] == told[2] == (b"SELECT 1", [[b"2"]])


def test_a_mover_loses_and_repeats_no_row_that_comes_during_its_commit(cluster):
    cluster.sql(TABLES.format(""))
    stop, sent, codes = threading.Event(), [1, 2], collections.Counter()
    move = """SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; DELETE FROM q WHERE k = -1; INSERT INTO q VALUES (-1);
        INSERT INTO archive SELECT k FROM q WHERE k > 0; TRUNCATE q; FLUSH; SELECT * FROM done"""

    def write():
        while not stop.wait(0.02 * (len(sent) % 5)):
            cluster.sql(f"INSERT INTO q VALUES ({len(sent) + 1})")
            sent.append(len(sent) + 1)

    writer = in_background(write)
    with cluster.connect() as connection:
        try:
            while len(sent) < 25 and not writer.done():
                before = cluster.value("SELECT count(*) FROM archive")
                codes[code := outcome(connection, move).sqlstate] += 1
                assert code != "40001" or cluster.value("SELECT count(*) FROM archive") == before
        finally:
            stop.set()
    writer.result()
    assert set(codes) <= {None, "40001"}
    assert sorted(k for (k,) in cluster.sql("SELECT k FROM q WHERE k > 0 UNION ALL SELECT k FROM archive")) == sent


@pytest.mark.parametrize("level", ["SERIALIZABLE", "READ COMMITTED"])
@pytest.mark.parametrize("commit", ["SELECT * FROM done", "FLUSH"])
def test_a_half_committed_string_is_not_told_to_run_again(cluster, level, commit):
    cluster.sql(TABLES.format("PRIMARY KEY"))
    statements = [f"SET TRANSACTION ISOLATION LEVEL {level}", "INSERT INTO archive VALUES (1)", commit]
    with cluster.connect() as connection:
        told = pipeline(connection, [*statements, "UPDATE q SET n = 0"], {3: lambda: cluster.sql("DELETE FROM q")})
    assert (told, cluster.sql("SELECT * FROM archive")) == ("40000", [(1,)])


def test_a_string_is_run_again_although_it_has_waited_for_a_namesake(cluster):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    create = "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT n FROM t"
    cluster.sql("SET background_ddl = on", "SET backfill_rate_limit = 0", create)
    string = in_background(cluster.sql, f"CREATE TABLE IF NOT EXISTS u AS SELECT 1 AS n; {create}; SELECT 1")
    until(lambda: len(cluster.sql("SELECT name FROM seamline.storage WHERE name NOT IN ('t', 'v')")) == 1, "it stages")
    cluster.sql("CREATE TABLE u AS SELECT 2 AS n")
    cluster.set_rate("DEFAULT", "v")
    string.result(PATIENCE_S)
    assert cluster.sql("SELECT * FROM u") == [(2,)]
