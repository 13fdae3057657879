"""Under REPEATABLE READ and SERIALIZABLE, strings and lone statements come out as in some serial order."""

import functools
import itertools
import threading
import time

import psycopg
import pytest

from harness import PATIENCE_S, in_background, outcome, patiently, refused
from harness.answers import rows
from harness.oracle import tags
from harness.pipelines import pipeline
from harness.releases import release_of_format_30


def serializable(cluster, worker, string):
    with cluster.connect(worker) as connection:
        connection.execute("SET default_transaction_isolation = serializable")
        return tags(connection, string)


def take_over(cluster, on_conflict):
    """Each puts itself on call and sends the other home. In either order, one is left."""
    cluster.sql("CREATE TABLE on_call (who text PRIMARY KEY); INSERT INTO on_call VALUES ('ana'), ('bob')")
    string = (
        "INSERT INTO on_call VALUES ('{}') ON CONFLICT {}; DELETE FROM on_call WHERE who = '{}'; SELECT pg_sleep(2)"
    )
    pairs = enumerate([("ana", "bob"), ("bob", "ana")])
    both = [
        in_background(serializable, cluster, at, string.format(me, on_conflict, other)) for at, (me, other) in pairs
    ]
    told = [one.result() for one in both]
    assert cluster.value("SELECT count(*) FROM on_call") == 1, told


def test_serializable_writes_that_skip_a_conflict_have_no_write_skew(cluster):
    take_over(cluster, "DO NOTHING")


def test_control_serializable_writes_that_update_on_conflict(cluster):
    take_over(cluster, "(who) DO UPDATE SET who = on_call.who")


def audit(cluster, string):
    cluster.sql("CREATE TABLE accounts (k int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 100), (2, 0)")
    reads = "SELECT n FROM accounts WHERE k = 1; SELECT pg_sleep(3); SELECT n FROM accounts WHERE k = 2"
    with cluster.connect() as auditor:
        auditor.execute("SET default_transaction_isolation = serializable")
        reading = in_background(auditor.execute, string.format(reads))
        time.sleep(1)
        cluster.sql("UPDATE accounts SET n = n + CASE k WHEN 1 THEN -30 ELSE 30 END", worker=1)
        try:
            cursor = reading.result()
        except (psycopg.errors.FeatureNotSupported, psycopg.errors.SerializationFailure):
            return
        balances = []
        while True:
            balances += [n for (n,) in cursor.fetchall() if n != ""] if cursor.description else []
            if not cursor.nextset():
                break
    assert len(balances) == 2 and sum(balances) == 100, balances


def test_a_serializable_string_reads_one_epoch(cluster):
    audit(cluster, "{}")


def test_control_a_serializable_block_reads_one_epoch(cluster):
    audit(cluster, "BEGIN; {}; COMMIT")


def at_once(cluster, level, *statements):
    """Runs each in a session of its own. All have found their rows before any commits. Gives their first results."""
    connections = [cluster.clients.enter_context(cluster.connect(worker)) for worker in range(len(statements))]
    for connection in connections:
        connection.execute(f"SET default_transaction_isolation = '{level}'")
    with cluster.commits_held():
        running = []
        for connection, statement in zip(connections, statements, strict=False):
            running.append(in_background(outcome, connection, statement))
            time.sleep(0.5)
    return [it.result(PATIENCE_S) for it in running]


def swap_colours(launch, level):
    cluster = launch(workers=2)
    cluster.sql(
        "CREATE TABLE dots (id int PRIMARY KEY, colour text)", "INSERT INTO dots VALUES (1, 'white'), (2, 'black')"
    )
    paint = "UPDATE dots SET colour = '{}' WHERE colour = '{}' RETURNING id".format
    answers = at_once(cluster, level, paint("black", "white"), paint("white", "black"))
    if any(it.sqlstate is None for it in answers):
        assert len(rows(cluster, "SELECT DISTINCT colour FROM dots")) == 1, (
            f"no order gives {rows(cluster, 'SELECT * FROM dots')}"
        )


def test_updates_with_returning_are_serializable_under_repeatable_read(launch):
    swap_colours(launch, "repeatable read")


def test_control_updates_with_returning_are_serializable_under_serializable(launch):
    swap_colours(launch, "serializable")


def go_off_call(launch, overlap):
    cluster = launch(workers=2)
    cluster.sql(
        "CREATE TABLE doctors (id int PRIMARY KEY, on_call boolean)", "INSERT INTO doctors VALUES (1, true), (2, true)"
    )
    leave = "SELECT count(*) FROM doctors WHERE on_call; UPDATE doctors SET on_call = false WHERE id = {}".format
    turns = [[leave(1), leave(2)]] if overlap else [[leave(1)], [leave(2)]]
    answers = [it for turn in turns for it in at_once(cluster, "serializable", *turn)]
    assert [it.rows for it in answers] != [[(b"2",)]] * 2, "both have committed, and neither saw the other"


def test_serializable_strings_that_read_and_then_write_have_no_write_skew(launch):
    go_off_call(launch, overlap=True)


def test_control_serializable_strings_in_turn_have_no_write_skew(launch):
    go_off_call(launch, overlap=False)


@pytest.mark.parametrize("flush", ["", "FLUSH; "])
@pytest.mark.parametrize("string", ["SELECT n FROM t; {}UPDATE t SET n = 2", "UPDATE t SET n = 2; {}SELECT n FROM t"])
def test_an_isolated_string_both_queries_and_writes(cluster, string, flush):
    cluster.sql("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    assert sorted(serializable(cluster, 0, string.format(flush))) == ["FLUSH"] * bool(flush) + ["SELECT 1", "UPDATE 1"]
    assert cluster.value("SELECT n FROM t") == 2


def commits_after(cluster, statements, *others):
    """Whether a serializable pipeline commits, if some `others` have done so since it was answered."""
    with cluster.connect() as connection:
        connection.execute("SET default_transaction_isolation = serializable")
        told = pipeline(connection, statements, {len(statements) - 1: lambda: cluster.sql(*others)})
    assert isinstance(told, list) or told == "40001", told
    return told != "40001"


def test_no_definition_removes_a_row_that_came_after_its_table_was_read(cluster):
    ends = ["TRUNCATE q", "DROP TABLE q", "ALTER TABLE q DROP n", "ALTER TABLE q RENAME TO old", "DELETE FROM q"]
    for read, end in itertools.product(["SELECT * FROM q", "CREATE TABLE archive AS SELECT * FROM q"], ends):
        for other, commits in ("INSERT INTO q VALUES (2)", False), ("INSERT INTO unread VALUES (2)", True):
            cluster.sql("""DROP TABLE IF EXISTS q, archive, old, unread; CREATE TABLE unread (k int);
                CREATE TABLE q (k int PRIMARY KEY, n int); INSERT INTO q VALUES (1)""")
            assert commits_after(cluster, [read, end], other) == commits, (read, end, other)


def test_a_statement_that_could_run_at_once_keeps_the_reads_before_it(cluster):
    cluster.sql("CREATE TABLE q (n int)", "CREATE INDEX i ON q (n)", "CREATE MATERIALIZED VIEW v AS SELECT 1 AS a")
    for between in "CREATE INDEX IF NOT EXISTS i ON q (n)", "CREATE INDEX ON q (n)", "REFRESH MATERIALIZED VIEW v":
        statements = ["SELECT * FROM q", between, "TRUNCATE q"]
        assert not commits_after(cluster, statements, "INSERT INTO q VALUES (1)"), between
        assert commits_after(cluster, statements, "FLUSH"), between
    replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 2 AS b"
    assert commits_after(cluster, ["SELECT * FROM v", "FLUSH", replace, "TRUNCATE q"], "FLUSH")


@pytest.mark.parametrize(
    "start",
    [
        "SELECT * FROM q; CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT 1",
        "INSERT INTO archive SELECT * FROM q; CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT 1",
        "INSERT INTO archive SELECT * FROM q; REFRESH MATERIALIZED VIEW v",
    ],
)
def test_only_a_flush_makes_a_string_forget_what_it_has_read(launch, start):
    """test_early_commits.py has the statements that would commit, and are refused."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE q (n int); CREATE TABLE archive (n int); CREATE TABLE unread (n int)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM archive")
    for flush, written in ([], "q"), ([], "unread"), (["FLUSH"], "q"):
        cluster.sql("INSERT INTO q VALUES (1)")
        statements = [*start.split("; "), *flush, "TRUNCATE q"]
        with cluster.connect() as connection:
            connection.execute("SET default_transaction_isolation = serializable")
            pauses = {len(statements) - 2: functools.partial(cluster.sql, f"INSERT INTO {written} VALUES (2)")}
            told = pipeline(connection, statements, pauses)
        if (flush, written) == ([], "q"):
            assert (told, rows(cluster, "SELECT * FROM q")) == ("40001", [(1,), (2,)])
        else:
            assert isinstance(told, list) and not cluster.sql("SELECT * FROM q"), told


def test_a_string_has_no_conflict_with_its_own_earlier_commit(cluster):
    cluster.sql("CREATE TABLE t (n int)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    turn = "SELECT * FROM t, v; INSERT INTO t SELECT * FROM v; FLUSH; "
    serializable(cluster, 0, turn * 3 + "ALTER TABLE t ADD m int; SELECT * FROM v; UPDATE t SET m = n")
    assert rows(cluster, "SELECT m FROM t") == [(0,), (1,), (2,)]


def test_a_role_that_had_atomic_blocks_off_logs_in_and_has_atomic_blocks(launch):
    with release_of_format_30():
        cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "ALTER ROLE ALL SET atomic_blocks = off")
    assert cluster.value("SHOW atomic_blocks") == "off"
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    assert cluster.sql("BEGIN", "INSERT INTO t VALUES (1)", "ROLLBACK", "SELECT * FROM t") == []
    for statement in "SET atomic_blocks = off", "ALTER ROLE ALL SET atomic_blocks = off":
        with refused("0A000", 'can only be "on"'):
            cluster.sql(statement)
    cluster.sql("ALTER ROLE ALL RESET atomic_blocks")


@pytest.mark.parametrize("guard", ["IF NOT EXISTS", ""])
def test_a_view_whose_name_is_taken_commits_nothing_before_it(cluster, guard):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n", "CREATE MATERIALIZED VIEW v AS SELECT 1")
    with cluster.connect() as connection:
        told = outcome(connection, f"DELETE FROM t; CREATE MATERIALIZED VIEW {guard} v AS SELECT 1; SELECT 1 / 0")
    assert (told.sqlstate, cluster.sql("SELECT * FROM t")) == ("22012" if guard else "42P07", [(1,)])


@pytest.mark.parametrize("first", ["SELECT 1", "CREATE TABLE other (n int)"])
def test_a_name_that_comes_to_mean_other_rows_is_a_conflict(cluster, first):
    cluster.sql("CREATE TABLE q (n int); CREATE TABLE next (n int); CREATE TABLE log (n int)")
    cluster.sql("CREATE VIEW v AS SELECT * FROM q")
    swap = "ALTER TABLE q RENAME TO old; ALTER TABLE next RENAME TO q"
    for name, change in ("q", swap), ("v", "CREATE OR REPLACE VIEW v AS SELECT 1 AS n"):
        assert not commits_after(cluster, [first, f"INSERT INTO log SELECT * FROM {name}"], change)


#: Queries that read the rows of `t` in group 1, or what views make of those.
READS = [
    "SELECT n FROM t WHERE k = 1",
    "SELECT sum(n) FROM t WHERE g = 1",
    "SELECT count(*) FROM t WHERE g = 1 AND n > 0",
    "INSERT INTO t VALUES (-1, 9, 0); SELECT sum(n) FROM t WHERE g + 1 = 2",
    "SELECT * FROM sums WHERE g = 1",
    "SELECT * FROM sums WHERE g < 2",
    "SELECT * FROM copies WHERE g < 2",
    "INSERT INTO log SELECT total FROM sums WHERE g < 2",
    "INSERT INTO t SELECT -2, 9, max(n) FROM t WHERE g = 1",
    "UPDATE log SET n = (SELECT max(n) FROM t WHERE g < 2)",
]


@pytest.mark.parametrize("rows", [100, 300_000])
def test_only_a_change_to_the_rows_that_were_read_is_a_conflict(launch, rows):
    cluster = launch(workers=2)
    cluster.sql(
        "CREATE TABLE t (k int PRIMARY KEY, g int, n int); CREATE TABLE log (n bigint); INSERT INTO log VALUES (0)",
        f"INSERT INTO t SELECT k, least(1 + k / 10, 3), 0 FROM generate_series(1, {rows}) k",
        "CREATE INDEX ON t (g)",
        "CREATE MATERIALIZED VIEW sums AS SELECT g, sum(n) AS total FROM t GROUP BY g",
        "CREATE MATERIALIZED VIEW copies AS SELECT g, n FROM t WHERE g < 3",
    )
    for read, (key, commits) in itertools.product(READS, [(1, False), (11, True)]):
        statements = [*read.split("; "), "INSERT INTO log VALUES (0)"]
        assert commits_after(cluster, statements, f"UPDATE t SET n = 1 - n WHERE k = {key}") == commits, (read, key)


def test_values_that_change_places_between_two_reads_are_a_conflict(cluster):
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 1)")
    statements = ["SELECT n FROM t WHERE k = 1", "SELECT n FROM t WHERE k = 2", "INSERT INTO t VALUES (3, 0)"]
    assert not commits_after(cluster, statements, "UPDATE t SET n = 1 - n")


def test_a_read_of_any_size_commits_unless_its_table_has_changed(launch):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE q AS SELECT k, repeat('x', 4000) AS pad FROM generate_series(1, 5000) k")
    cluster.sql("CREATE TABLE archive (k int, pad text)")
    statements = ["INSERT INTO archive SELECT * FROM q", "TRUNCATE q"]
    assert not commits_after(cluster, statements, "INSERT INTO q VALUES (0)")
    assert commits_after(cluster, statements, "INSERT INTO archive VALUES (0)")
    assert cluster.value("SELECT count(*) FROM archive") == 5002


@pytest.mark.parametrize("first", ["ALTER TABLE t ADD c int; UPDATE t SET c = k", "DELETE FROM t WHERE k = 2"])
def test_an_isolated_string_alters_and_updates_a_table_in_turns(cluster, first):
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    told = serializable(cluster, 0, f"{first}; ALTER TABLE t ADD d int; UPDATE t SET d = k WHERE k = 1 RETURNING d")
    assert (told[-1], cluster.value("SELECT sum(d) FROM t")) == ("UPDATE 1", 1)


def test_a_write_with_a_query_is_not_starved_by_other_writers(cluster):
    cluster.sql("CREATE TABLE t (n int); CREATE TABLE log (n bigint)")
    cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t")
    is_done = threading.Event()

    def write(worker):
        with cluster.connect(worker) as connection:
            while not is_done.is_set():
                connection.execute("INSERT INTO t VALUES (1)")

    writers = [in_background(write, worker) for worker in range(3)]
    try:
        for query in ["SELECT count(*) FROM t", "SELECT * FROM total"] * 2:
            assert serializable(cluster, 0, f"INSERT INTO log {query}") == ["INSERT 0 1"]
    finally:
        is_done.set()
    for writer in writers:
        writer.result()


def test_only_the_rows_that_were_read_of_a_large_view_count(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 300000) n", "CREATE TABLE log (n bigint)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    for n, commits in (0, True), (1, False):
        statements = ["INSERT INTO log SELECT sum(n) FROM v WHERE n > 0"]
        assert commits_after(cluster, statements, f"INSERT INTO t VALUES ({n})") == commits


def test_a_slow_reader_reserves_nothing_against_writers(launch):
    """With the table reserved, it would commit, and the writer would have waited for a whole attempt."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int); CREATE TABLE log (n bigint)")
    string = "INSERT INTO log SELECT count(*) FROM t; SELECT pg_sleep(3)"
    with cluster.connect() as reader, cluster.connect() as writer:
        reader.execute("SET default_transaction_isolation = serializable")
        reading, times = in_background(tags, reader, string), [time.monotonic()]
        while times[-1] < times[0] + 10:
            writer.execute("INSERT INTO t VALUES (1)")
            times.append(time.monotonic())
        reader.cancel()
        reading.result()
    assert max(after - before for before, after in itertools.pairwise(times)) < 3
