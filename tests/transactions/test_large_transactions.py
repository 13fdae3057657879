"""Transactions with more rows than their session can hold still take effect at one commit, or never."""

import contextlib
import itertools
import json
import os
import random
import signal
import threading
import time

import psycopg
import pyarrow as pa
import pytest

from harness import Stream, Upstream, in_background, known_issue, outcome, patiently, refused, shows_bug, until
from harness.loads import STAGING

LARGE_LOAD = "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 15000);" * 4


def rows(cluster, table="t"):
    return cluster.sql(f"SELECT * FROM {table} ORDER BY 1")


def answers(database, string):
    """The rows of each statement, or else its command tag."""
    with database.connect() as connection:
        cursor, found = connection.execute(string), []
        while not found or cursor.nextset():
            found.append(cursor.fetchall() if cursor.description else cursor.statusmessage)
        return found


# Inserts


@pytest.mark.parametrize("key", ["", ", id serial PRIMARY KEY"])
def test_a_large_string_of_inserts_that_fails_has_written_nothing(launch, key):
    cluster = launch(workers=2, memory="256MiB")
    cluster.sql(f"CREATE TABLE t (note text{key})", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    with refused("22012"):
        cluster.sql(f"{LARGE_LOAD} SELECT 1 / 0")
    assert cluster.value("SELECT count(*) FROM t") == 0
    cluster.sql("INSERT INTO t VALUES ('old')")
    assert answers(cluster, f"{LARGE_LOAD} SELECT count(*) FROM t")[-1] == rows(cluster, "v") == [(60001,)]
    cluster.sql(f"{LARGE_LOAD} DELETE FROM t WHERE note = 'old'; {LARGE_LOAD} ALTER TABLE t ADD n int")
    assert rows(cluster, "v") == [(180000,)]
    until(lambda: not cluster.sql(STAGING), "the staging tables are gone")


@pytest.mark.parametrize("empty", ["TRUNCATE t", "DROP TABLE t; CREATE TABLE t (note text, id serial PRIMARY KEY)"])
def test_a_string_replaces_a_tables_rows_by_more_than_it_can_hold(launch, empty):
    cluster = launch(workers=2, memory="256MiB")
    cluster.sql("CREATE TABLE t (note text, id serial PRIMARY KEY)", "INSERT INTO t VALUES ('old', 0)")
    string = f"""{empty}; INSERT INTO t VALUES ('a', -1), ('b', -2), ('c', -3); {LARGE_LOAD}
        INSERT INTO t VALUES ('d', -1); UPDATE t SET note = note || 'e' WHERE id = -2; DELETE FROM t WHERE id = -3;"""
    summary = "SELECT count(*), string_agg(note, ' ' ORDER BY id) FILTER (WHERE id <= 0) FROM t"
    with refused("22012"):
        cluster.sql(f"{string} SELECT 1 / 0")
    assert rows(cluster) == [("old", 0)]
    assert answers(cluster, string + summary)[-1] == cluster.sql(summary) == [(60002, "be d")]


def test_a_spilled_serial_number_replaces_no_row(launch):
    cluster = launch(workers=2, memory="256MiB")
    cluster.sql("CREATE TABLE t (note text, id serial PRIMARY KEY)")
    with cluster.connect() as connection:
        string = in_background(outcome, connection, f"{LARGE_LOAD} SELECT pg_sleep(3)")
        until(lambda: cluster.sql(STAGING), "the string has spilled")
        cluster.sql("INSERT INTO t VALUES ('other', 500)", worker=1)
        count = {None: (60000, 60001), "40001": (1,)}[string.result().sqlstate]
    assert cluster.value("SELECT count(*) FROM t") in count
    assert cluster.sql("SELECT note FROM t WHERE id = 500") == [("other",)]


def test_a_spilled_row_with_a_given_key_replaces_one_beside_serial_numbers(launch):
    cluster = launch(workers=2, memory="256MiB")
    cluster.sql("CREATE TABLE t (note text, id serial PRIMARY KEY)", "INSERT INTO t VALUES ('old', 0)")
    cluster.sql(f"INSERT INTO t VALUES ('new', 0); {LARGE_LOAD}")
    assert cluster.sql("SELECT count(*), min(note) FROM t") == [(60001, "new")]


def test_a_large_string_replaces_all_rows_or_none_while_nodes_fail(launch):
    cluster = launch(workers=3, memory="128MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int, note text)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY n")
    both = "SELECT n, count(*) FROM t GROUP BY n UNION ALL SELECT * FROM v"

    def load(n):
        part = "INSERT INTO t SELECT 8 * id + {}, {}, repeat('x', 1000) FROM generate_series(1, 7000) id;"
        cluster.sql("".join(part.format(place, n) for place in range(8)))

    load(0)
    began, last = time.monotonic(), 1
    load(1)
    took = time.monotonic() - began
    for n, victim in enumerate([cluster.leader, lambda: cluster.workers[2], lambda: cluster.workers[0]] * 2, 2):
        string = in_background(load, n)
        # The second staging table is made for the commit.
        wanted = 1 + n % 2
        until(lambda s=string, w=wanted: s.done() or len(patiently(cluster.sql, STAGING)) >= w, "it has staged rows")
        time.sleep(random.random() * took / 8)
        node = victim()
        cluster.stop(node, signal.SIGKILL)
        cluster.revive(node)
        error = string.exception()
        possible = [n] if error is None else [last, n] if error.sqlstate in [None, "40003"] else [last]
        found = patiently(cluster.sql, "FLUSH", both)
        last = found[0][0]
        assert (last in possible, found) == (True, [(last, 56000)] * 2), error
        until(lambda: not patiently(cluster.sql, STAGING), "the staging tables are gone")


# Updates and deletions

LARGE_TABLE = "INSERT INTO t SELECT generate_series(1, 200000), 0"
SUMS = "SELECT count(*), sum(id) AS ids, sum(n) FROM t"


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_a_string_changes_more_rows_than_it_can_hold_as_postgresql_does(launch, key):
    cluster = launch(workers=2, memory="256MiB")
    with Upstream() as postgres:
        for database in [cluster, postgres]:
            database.sql(f"CREATE TABLE t (id int {key}, n int); CREATE TABLE log (id int); {LARGE_TABLE}")
        cluster.sql(f"CREATE MATERIALIZED VIEW v (a, b, c) AS {SUMS}")
        for string in [
            "SET application_name = 'a'; UPDATE t SET n = id % 7; SELECT n FROM t WHERE id = 5 AND n = 5",
            "UPDATE t SET n = n + 1; DELETE FROM t WHERE n = 3 AND id < 50; UPDATE t SET n = n * 2 WHERE n > 0",
            "UPDATE t SET n = 1 WHERE id < 90000; UPDATE t SET n = n + 1 WHERE id < 150000; TRUNCATE log",
            "INSERT INTO t VALUES (0, 5); UPDATE t SET n = n + 1; UPDATE t SET n = -n WHERE id < 3"
            + (key and " RETURNING 1"),
            "UPDATE t SET n = n + 1; ALTER TABLE t ADD m int; SELECT * FROM t WHERE id = 7",
            "INSERT INTO t VALUES (-1, 1), (-2, 2); DELETE FROM t WHERE id > -2; INSERT INTO t VALUES (1, 1)",
            f"DELETE FROM t; {LARGE_TABLE}",
            "ALTER TABLE t ADD k int DEFAULT 3; UPDATE t SET n = n + k WHERE k = 3; SELECT * FROM t WHERE id = 7",
            "CREATE TABLE u AS SELECT * FROM t; UPDATE u SET n = id; DELETE FROM u WHERE n > 9; SELECT sum(n) FROM u",
            "UPDATE t SET n = 5 WHERE n = 4; UPDATE t SET n = 4; UPDATE t SET n = n + 2; SELECT sum(n) FROM u",
            "DELETE FROM t; INSERT INTO t VALUES (1, 1)",
        ]:
            with refused("22012"):
                cluster.sql(f"{string}; SELECT 1 / 0")
            assert cluster.sql(SUMS) == postgres.sql(SUMS), string
            assert answers(cluster, f"{string}; {SUMS}") == answers(postgres, f"{string}; {SUMS}"), string
            assert cluster.sql(SUMS) == rows(cluster, "v") == postgres.sql(SUMS), string


@pytest.fixture
def large(launch):
    """A cluster whose tables `t` and `u` each have more rows than a session can hold."""
    cluster = launch(workers=2, memory="256MiB")
    for table, key in ("t", "PRIMARY KEY"), ("u", ""):
        cluster.sql(f"CREATE TABLE {table} (id int {key}, n int)")
        cluster.sql(f"INSERT INTO {table} SELECT id, 1 FROM generate_series(1, 300000) id")
    cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM (SELECT n FROM t UNION ALL SELECT n FROM u) x")
    return cluster


def test_bulk_statements_commit_with_the_rest_of_their_string_or_not_at_all(large):
    for string, sqlstate in [
        ("DELETE FROM t; DELETE FROM u; SELECT 1 / 0", "22012"),
        ("DELETE FROM u; INSERT INTO u VALUES (1, 1); UPDATE t SET n = 1 / (id - 300000)", "22012"),
        ("ALTER TABLE t ADD m int; UPDATE t SET m = 1 / (id - 300000)", "22012"),
        # Only the owners find these, after they have run the first statement.
        ("DELETE FROM u; UPDATE t SET id = greatest(id, 2)", "23505"),
        ("TRUNCATE u; UPDATE t SET id = greatest(id, 2)", "23505"),
    ]:
        with refused(sqlstate):
            large.sql(string)
        assert large.sql("SELECT * FROM total, t WHERE id = 1") == [(600000, 1, 1)], string
    assert answers(large, "INSERT INTO t VALUES (1, 7); UPDATE t SET n = n + 1") == ["INSERT 0 1", "UPDATE 300000"]
    assert large.value("SELECT * FROM total") == 900006
    large.sql("UPDATE t SET id = -id; INSERT INTO t VALUES (1, 4); UPDATE u SET n = 3 + floor(random())")
    assert large.sql("SELECT * FROM total, t WHERE id >= -1 ORDER BY id") == [(1500010, -1, 8), (1500010, 1, 4)]


def test_a_block_holds_bulk_statements_and_rolls_them_back_to_a_savepoint(large):
    with large.connect() as connection, connection.transaction():
        assert connection.execute("UPDATE t SET n = n + 1").rowcount == 300000
        connection.execute("SAVEPOINT s; DELETE FROM u WHERE id > 2")
        assert connection.execute("SELECT count(*) FROM u").fetchall() == [(2,)]
        assert outcome(connection, "SELECT n FROM t WHERE id = 1").sqlstate == "54000"
        connection.execute("ROLLBACK TO s; UPDATE u SET n = 8 WHERE id = 3")
        assert connection.execute("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n").fetchall() == [(3,)]
        assert large.value("SELECT * FROM total") == 600000
    assert large.value("SELECT * FROM total") == 900008


def test_a_bulk_statement_commits_only_with_the_count_that_it_gave(large):
    with large.connect() as connection:
        connection.execute("BEGIN; DELETE FROM u; DELETE FROM t")
        large.sql("INSERT INTO t VALUES (0, 1)")
        with refused("40001"):
            connection.execute("COMMIT")
    assert large.value("SELECT * FROM total") == 600001


def test_bulk_statements_that_fit_a_worker_only_apart_are_refused_together(large):
    large.sql("ALTER TABLE t ADD note text", "ALTER TABLE u ADD note text")
    updates = [f"UPDATE {table} SET note = repeat('x', 100) || id" for table in "tu"]
    with refused("54000", "on a worker"):
        large.sql("; ".join(updates))
    assert large.value("SELECT count(note) FROM t") == 0
    large.sql(*updates)


def test_a_string_upserts_more_rows_than_it_can_hold(large):
    with large.connect() as connection:
        string = "INSERT INTO t SELECT * FROM u ON CONFLICT (id) DO UPDATE SET n = 2; SELECT 1"
        assert outcome(connection, string).sqlstate is None
    assert large.value("SELECT * FROM total") == 900000


def test_large_upserts_do_what_they_do_in_postgresql(launch):
    cluster = launch(workers=2, memory="256MiB")
    upsert = "INSERT INTO t SELECT id, id % 5 FROM generate_series({}) id ON CONFLICT (id) DO".format
    add = "UPDATE SET n = t.n + excluded.n"
    with Upstream() as postgres:
        for database in [cluster, postgres]:
            database.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int); {LARGE_TABLE}")
        cluster.sql(f"CREATE MATERIALIZED VIEW v (a, b, c) AS {SUMS}")
        with refused("21000"):
            cluster.sql(f"{upsert('1, 200000').replace('SELECT id', 'SELECT id % 199999')} {add}; SELECT 1")
        for string in [
            f"DELETE FROM t WHERE id % 9999 = 0; {upsert('100000, 300000')} {add} WHERE t.id % 3 > 0",
            "INSERT INTO t VALUES (0, 1), (400000, 7), (500000, 7); DELETE FROM t WHERE id < 3;"
            f"{upsert('250000, 450000')} NOTHING",
            f"{upsert('1, 3')} {add}; UPDATE t SET n = n + 1 WHERE id < 200000; {upsert('1, 150000')} {add}",
            f"ALTER TABLE t ADD m int DEFAULT 2; {upsert('1, 200000')} {add} + t.m; ALTER TABLE t DROP m",
            f"TRUNCATE t; {upsert('1, 150000')} {add}; {upsert('50000, 200000')} {add}",
        ]:
            with refused("22012"):
                cluster.sql(f"{string}; SELECT 1 / 0")
            assert answers(cluster, f"{string}; {SUMS}") == answers(postgres, f"{string}; {SUMS}"), string
            assert cluster.sql(SUMS) == rows(cluster, "v") == postgres.sql(SUMS), string


@contextlib.contextmanager
def repeating(work):
    """Calls `work` with 1, 2 and so on meanwhile. Yields the future of its last number."""
    is_done = threading.Event()

    def repeat():
        for number in itertools.count(1):
            work(number)
            if is_done.wait(0.01):
                return number

    task = in_background(repeat)
    try:
        yield task
    finally:
        is_done.set()
    task.result()


def test_a_large_upsert_loses_no_concurrent_update_and_does_not_starve(large):
    with repeating(lambda _: large.sql("UPDATE t SET n = n + 1 WHERE id = 1", worker=1)) as increments:
        large.sql("INSERT INTO t SELECT * FROM u ON CONFLICT (id) DO UPDATE SET n = t.n + 1; SELECT 1")
    assert large.value("SELECT * FROM total") == 900000 + increments.result()


def test_a_bulk_update_that_its_string_has_read_commits_just_those_rows(large):
    large.sql("CREATE TABLE archive (n bigint)")
    with repeating(lambda _: large.sql("UPDATE t SET n = n + 1 WHERE id = 1 AND n > 0", worker=1)):
        large.sql("UPDATE t SET n = -n; INSERT INTO archive SELECT sum(n) FROM t; SELECT pg_sleep(1)")
    assert large.value("SELECT * FROM archive") == large.value("SELECT sum(n) FROM t")


@pytest.mark.parametrize(
    "form", ["INSERT INTO t VALUES (1, 0); {}", "BEGIN; {}; COMMIT", "{}; TRUNCATE u", "{}; CREATE INDEX ON u (id)"]
)
def test_bulk_statements_under_a_stream_answer_with_the_counts_that_they_committed(large, form):
    schema = pa.schema({"id": pa.int32(), "n": pa.int32()})
    stream = Stream(large, "t", schema)

    def send(offset):
        stream.send_raw(pa.record_batch([[-offset], [0]], schema), json.dumps({"offset": offset}))

    string = "UPDATE t SET n = 2; UPDATE t SET n = 3 WHERE id < 200000; SELECT pg_sleep(1)"
    with repeating(send):
        tags = [answer for answer in answers(large, form.format(string)) if "UPDATE" in answer]
    assert tags == [f"UPDATE {large.value(f'SELECT count(*) FROM t WHERE n >= {n}')}" for n in [2, 3]]


def test_a_string_updates_a_large_table_that_keeps_growing(large):
    with large.connect() as connection:
        string, key = in_background(outcome, connection, "UPDATE t SET n = 2; SELECT pg_sleep(2)"), 0
        while not string.done():
            large.sql(f"INSERT INTO t VALUES ({(key := key - 1)}, 0)")
        assert string.result().sqlstate is None


def test_strings_update_and_read_a_row_that_a_stream_keeps_changing(cluster):
    """Each batch also has a row of its own, so none that was paused can be lost unseen."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0, 0)")
    schema = pa.schema({"id": pa.int32(), "n": pa.int32()})
    stream, sent = Stream(cluster, "t", schema), []

    def send(n):
        stream.send_raw(pa.record_batch([[0, n], [n, n]], schema), json.dumps({"offset": n}))
        sent.append(n)

    with repeating(send):
        until(lambda: len(rows(cluster)) > 1, "the stream runs")
        for _ in range(3):
            cluster.sql("UPDATE t SET n = -n WHERE id = 0 RETURNING n; SELECT pg_sleep(0.5)")
    send(sent[-1] + 1)
    until(lambda: rows(cluster) == [(0, sent[-1]), *((n, n) for n in sent)], "all batches have been applied")


@pytest.mark.timed
@pytest.mark.parametrize("table", ["first", "second"])
def test_a_serializable_string_reads_any_table_of_a_slot_that_keeps_changing(cluster, table):
    with Upstream() as upstream:
        for name in "first", "second":
            upstream.sql(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 0)")
            cluster.sql(f"CREATE TABLE {name} {upstream.source(name)}")
        cluster.sql("CREATE TABLE seen (n int)")
        with repeating(lambda n: upstream.sql(f"UPDATE first SET n = {n}; UPDATE second SET n = {n}")) as last:
            until(lambda: rows(cluster, table) != [(1, 0)], "the changes come")
            string = f"INSERT INTO seen SELECT n FROM {table} WHERE id = 1; SELECT pg_sleep(0.5)"
            cluster.sql("SET default_transaction_isolation = serializable", string, string, string)
        until(
            lambda: rows(cluster, "first") == rows(cluster, "second") == [(1, last.result())],
            "both have the last change",
        )


def test_a_first_copy_is_whole_beside_a_paused_table(launch):
    def starve(_):
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            string = "INSERT INTO seen SELECT n FROM hot WHERE id = 1; SELECT pg_sleep(0.9)"
            cluster.sql("SET default_transaction_isolation = serializable", string)

    with Upstream() as upstream, Upstream() as other:
        cluster = launch(workers=1)
        other.sql("CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0)")
        cluster.sql(f"CREATE TABLE hot {other.source('hot')}", "CREATE TABLE seen (n int)")
        with repeating(lambda n: other.sql(f"UPDATE hot SET n = {n}")), repeating(starve):
            for name in (f"t{n}" for n in range(25)):
                upstream.sql(f"CREATE TABLE {name} (id int PRIMARY KEY)")
                upstream.sql(f"INSERT INTO {name} SELECT generate_series(1, 100)")
                cluster.sql(f"CREATE TABLE {name} {upstream.source(name)}")
                assert cluster.value(f"SELECT count(*) FROM {name}") == 100


@known_issue("a slow string that has read its rows never commits while a stream keeps changing them", strict=False)
def test_a_slow_string_updates_and_reads_a_row_that_a_stream_keeps_changing(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
    schema = pa.schema({"id": pa.int32(), "n": pa.int32()})
    stream = Stream(cluster, "t", schema)
    with repeating(lambda n: stream.send_raw(pa.record_batch([[1], [n]], schema), json.dumps({"offset": n}))):
        until(lambda: rows(cluster) != [(1, 0)], "the stream runs")
        with shows_bug("40001"):
            cluster.sql("UPDATE t SET n = -n RETURNING n; SELECT pg_sleep(1.6)")


@known_issue("a string is refused if it must hold more rows than fit, as for a random deletion")
def test_a_string_deletes_more_rows_than_it_can_hold_at_random(large):
    with shows_bug("54000"):
        large.sql("DELETE FROM t WHERE random() < 0.99; SELECT 1")
    assert large.value("SELECT count(*) FROM t") < 30000


def test_a_string_deletes_more_rows_than_it_can_hold_in_many_statements(large):
    large.sql("".join(f"DELETE FROM t WHERE id <= {last};" for last in [*range(1, 70), 300000]))
    assert large.value("SELECT count(*) FROM t WHERE id <= 300000") == 0


@pytest.mark.parametrize("last", [5, 300000])
def test_an_update_after_an_alteration_loses_no_concurrent_write(large, last):
    is_done = threading.Event()

    def increment(worker):
        count = 0
        while not is_done.is_set():
            large.sql("UPDATE t SET n = n + 1 WHERE id = 1", worker=worker)
            count += 1
        return count

    others = [in_background(increment, worker) for worker in [0, 1, 1]]
    try:
        for _ in range(3):
            update = f"UPDATE t SET n = n + m WHERE id <= {last}"
            large.sql(f"ALTER TABLE t ADD m int DEFAULT 1; {update}; ALTER TABLE t DROP m")
    finally:
        is_done.set()
    added = sum(other.result() for other in others)
    assert large.sql("SELECT * FROM total, t WHERE id = 1") == [(600000 + 3 * last + added, 1, 4 + added)]


def test_large_strings_take_effect_once_or_never_beside_other_writes_while_nodes_fail(launch):
    """Each adds 1 to every row's `n`, and its number to `log`. Meanwhile single statements count in `hits`."""
    cluster = launch(workers=3, memory="128MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int, hits int)", "CREATE TABLE log (id int)")
    insert = "INSERT INTO t SELECT generate_series(1, 150000), 0, 0"
    cluster.sql(insert, "CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY n")
    strings = [
        f"{insert} ON CONFLICT (id) DO UPDATE SET n = t.n + 1",
        "UPDATE t SET n = n + 1",
        "ALTER TABLE t ADD m int DEFAULT 1; UPDATE t SET n = n + m; ALTER TABLE t DROP m",
        "UPDATE t SET n = n + 1; SELECT max(n) FROM t",
    ]
    totals = "SELECT n, count(*) FROM t GROUP BY n UNION ALL SELECT * FROM v UNION ALL SELECT count(*), 150000 FROM log"
    outcomes, hits = {}, []

    def write(number):
        outcomes[number] = outcome(one, f"INSERT INTO log VALUES ({number}); {strings[number % 4]}").sqlstate

    def read(_):
        found = patiently(cluster.sql, totals)
        assert found == found[:1] * 3

    def hit(_):
        hits.append(outcome(other, "UPDATE t SET hits = hits + 1 WHERE id = 1").sqlstate)

    with cluster.connect(0) as one, cluster.connect(1) as other, repeating(read), repeating(hit), repeating(write):
        for kills_leader in [False, True] * int(os.environ.get("SEAMLINE_TRANSACTION_SEEDS", "2")):
            before = list(outcomes.values()).count(None)
            until(lambda before=before: list(outcomes.values()).count(None) > before, "another string has committed")
            time.sleep(2 * random.random())
            node = cluster.leader() if kills_leader else cluster.workers[2]
            cluster.stop(node, signal.SIGKILL)
            cluster.revive(node)
    logged = [number for [number] in patiently(cluster.sql, "FLUSH", "SELECT * FROM log ORDER BY 1")]
    assert {*outcomes.values(), *hits} <= {None, "40003", "57P03"}
    assert logged == [it for it, state in outcomes.items() if state is None or (state == "40003" and it in logged)]
    assert 0 <= patiently(cluster.value, "SELECT sum(hits) FROM t") - hits.count(None) <= hits.count("40003")
    until(lambda: not patiently(cluster.sql, STAGING), "the staging tables are gone")


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEAMLINE_TRANSACTION_SEEDS", "3"))))
def test_random_large_strings_do_what_they_do_in_postgresql(launch, seed):
    cluster, dice, key = launch(workers=2, memory="128MiB"), random.Random(seed), ["id", "", "s, id"][seed % 3]

    def statement(place):
        first = dice.randrange(60000)
        last = first + dice.choice([3, 40000, 80000])
        where = dice.choice([f"id BETWEEN {first} AND {last}", f"n % 4 <> {first % 4}", f"id = {first}"])
        insert = f"INSERT INTO t SELECT id, {place}, id % 2 FROM generate_series({first}, {last}) id /**/"
        others = [f"UPDATE t SET n = n + id % 3 WHERE {where}", f"DELETE FROM t WHERE {where}", f"{SUMS} WHERE {where}"]
        return dice.choice([insert, insert, *others])

    with Upstream() as postgres:
        for database in [cluster, postgres]:
            database.sql(f"CREATE TABLE t (id int, n int, s int{key and f', PRIMARY KEY ({key})'})")
            database.sql("INSERT INTO t SELECT id, 0, id % 2 FROM generate_series(1, 100000) id")
        cluster.sql(f"CREATE MATERIALIZED VIEW v (a, b, c) AS {SUMS}")
        for start in ["", "ALTER TABLE t ADD m int DEFAULT 1;", "TRUNCATE t;", "ALTER TABLE t DROP m;"]:
            string = start + "; ".join([*map(statement, range(7)), SUMS])
            theirs = string.replace("/**/", key and f"ON CONFLICT ({key}) DO UPDATE SET n = excluded.n")
            assert answers(cluster, string) == answers(postgres, theirs), string
            assert cluster.sql(SUMS) == rows(cluster, "v") == postgres.sql(SUMS), string
