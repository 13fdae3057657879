"""A serializable string keeps its reads across a commit of its own changes to what it has read."""

import collections
import threading

import pytest

from harness import PATIENCE_S, in_background, known_issue, outcome, shows_bug, until
from harness.pipelines import pipeline

TABLES = """DROP MATERIALIZED VIEW IF EXISTS waiting, done; DROP TABLE IF EXISTS q, archive;
    CREATE TABLE q (k int {}, n int); CREATE TABLE archive (k int);
    INSERT INTO q VALUES (1, 1), (2, 2); CREATE MATERIALIZED VIEW waiting AS SELECT k FROM q;
    CREATE MATERIALIZED VIEW done AS SELECT count(*) FROM archive"""
#: Each is a string's start, which the next statement has committed.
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
    "INSERT INTO archive SELECT k FROM waiting; CREATE OR REPLACE MATERIALIZED VIEW waiting AS SELECT 1 AS k",
    "INSERT INTO archive SELECT k FROM q; INSERT INTO q VALUES (3); SELECT * FROM waiting; INSERT INTO q VALUES (4)",
]


def run(cluster, statements, meanwhile):
    """What a serializable pipeline is told, if another session runs a statement before its last."""
    with cluster.connect() as connection:
        connection.execute("SET default_transaction_isolation = serializable")
        return pipeline(connection, statements, {len(statements) - 2: lambda: cluster.sql(meanwhile)})


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
@pytest.mark.parametrize("meanwhile", ["FLUSH", "INSERT INTO q VALUES (9, 9)"], ids=["alone", "beside"])
def test_a_string_truncates_only_rows_that_it_has_read_or_written(launch, key, meanwhile):
    cluster = launch(workers=2)
    for start in STARTS:
        cluster.sql(TABLES.format(key))
        other = meanwhile.replace(", 9", "") if "DROP n" in start else meanwhile
        told = run(cluster, [*start.split("; "), "SELECT * FROM done, archive", "SELECT 1", "TRUNCATE q"], other)
        if meanwhile == "FLUSH":
            assert isinstance(told, list) and not cluster.sql("SELECT * FROM q"), (start, told)
        else:
            assert (told, cluster.sql("SELECT k FROM q WHERE k = 9")) == ("40000", [(9,)]), start


def test_others_may_change_the_rows_that_a_string_has_not_read(cluster):
    cluster.sql(TABLES.format("PRIMARY KEY"))
    for read in "q WHERE k = 1", "waiting WHERE k = 1":
        statements = [f"SELECT * FROM {read}", "UPDATE q SET n = n + 1 WHERE k = 1", "SELECT * FROM waiting"]
        told = run(cluster, [*statements, "INSERT INTO archive VALUES (1)"], "UPDATE q SET n = n + 1 WHERE k = 2")
        assert isinstance(told, list), (read, told)


@pytest.mark.parametrize("own", ["UPDATE q SET n = 5 WHERE k = 2", "INSERT INTO q VALUES (0, 0)"])
def test_a_read_of_a_view_is_checked_after_the_string_has_changed_its_table(cluster, own):
    statements = ["SELECT * FROM waiting WHERE k < 2", own, "SELECT * FROM waiting WHERE k = 7"]
    statements += ["INSERT INTO archive VALUES (1)"]
    cluster.sql(TABLES.format("PRIMARY KEY"))
    assert isinstance(run(cluster, statements, "INSERT INTO q VALUES (9, 9)"), list)
    cluster.sql(TABLES.format("PRIMARY KEY"))
    assert run(cluster, statements, "DELETE FROM q WHERE k = 1 AND NOT EXISTS (SELECT FROM archive)") == "40000"


@known_issue("such reads are checked only by a commit that changes their tables")
@pytest.mark.parametrize(
    "start",
    [
        "SELECT * FROM waiting; DROP MATERIALIZED VIEW waiting; INSERT INTO archive VALUES (0)",
        "TRUNCATE q; SELECT * FROM q; INSERT INTO archive VALUES (0)",
    ],
    ids=["dropped", "truncated"],
)
def test_a_read_of_what_the_string_has_dropped_or_truncated_allows_no_write_skew(cluster, start):
    cluster.sql(TABLES.format("PRIMARY KEY"))
    statements = [*start.split("; "), "SELECT * FROM done WHERE count < 0", "INSERT INTO archive VALUES (1)"]
    told = run(cluster, statements, "INSERT INTO q SELECT 9, 9 WHERE NOT EXISTS (SELECT FROM archive WHERE k = 1)")
    with shows_bug():
        assert told == "40000"


@pytest.mark.parametrize("own", ["INSERT INTO p VALUES (2, 2, 2)", "ALTER TABLE p ALTER m TYPE bigint"])
def test_a_read_by_a_keys_prefix_conflicts_only_with_its_own_rows(cluster, own):
    for read in "t = 1", "t = 1 AND k > 0", "t = 1 AND n > 0", "t = 1 AND n = 1", "t IN (1, 3)", "t < 2":
        cluster.sql(
            "DROP TABLE IF EXISTS p, log CASCADE",
            "CREATE TABLE p (t int, k int, n int, m int, PRIMARY KEY (t, k)); CREATE TABLE log (n int)",
            "INSERT INTO p VALUES (1, 1, 1), (1, 3, 3); CREATE MATERIALIZED VIEW v AS SELECT t, k FROM p",
            "CREATE MATERIALIZED VIEW logged AS SELECT n FROM log",
        )
        statements = [f"SELECT * FROM p WHERE {read}", own, "INSERT INTO log VALUES (0)"]
        statements += ["SELECT * FROM logged", "INSERT INTO log VALUES (1)"]
        assert isinstance(run(cluster, statements, "INSERT INTO p VALUES (99, 99, 99)"), list), read
        assert run(cluster, statements, "INSERT INTO p VALUES (1, 9, 1)") == "40000", read


def test_a_string_keeps_reads_that_are_too_large_to_hold(launch):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE q (k int PRIMARY KEY, body text)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM q")
    fill = "INSERT INTO q SELECT k, repeat(md5(k::text), 10) FROM generate_series({}, {}) k"
    cluster.sql(fill.format(1, 60_000))
    statements = ["SELECT max(body) FROM q", fill.format(50_000, 80_000), "SELECT * FROM v", "TRUNCATE q"]
    assert run(cluster, statements, "UPDATE q SET body = '' WHERE k = 1") == "40000"
    assert isinstance(run(cluster, statements, "FLUSH"), list)


@known_issue("a session can't compute what a bulk UPDATE makes of keys, and so can't tell it from others' writes")
def test_a_string_that_has_updated_many_keys_changes_their_table_again(launch):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE q (k int PRIMARY KEY, body text); CREATE TABLE log (n int)")
    cluster.sql("INSERT INTO q SELECT k, repeat(md5(k::text), 10) FROM generate_series(1, 16000) k")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM q")
    statements = ["SELECT count(*) FROM q", "UPDATE q SET k = k + 100000", "SELECT * FROM v"]
    assert isinstance(run(cluster, [*statements, "INSERT INTO log VALUES (1)"], "FLUSH"), list)
    told = run(cluster, [*statements, "TRUNCATE q"], "FLUSH")
    with shows_bug():
        assert told != "40000"


def test_a_mover_loses_and_repeats_no_row_that_comes_during_its_first_commit(cluster):
    cluster.sql(TABLES.format(""))
    stop, sent, codes = threading.Event(), [1, 2], collections.Counter()
    move = """SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; DELETE FROM q WHERE k = -1; INSERT INTO q VALUES (-1);
        INSERT INTO archive SELECT k FROM q WHERE k > 0; SELECT * FROM done; TRUNCATE q"""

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
    assert set(codes) <= {None, "40000", "40001"}
    assert sorted(k for (k,) in cluster.sql("SELECT k FROM q WHERE k > 0 UNION SELECT k FROM archive")) == sent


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
