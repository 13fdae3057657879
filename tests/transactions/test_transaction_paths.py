"""A transaction means the same whether its rows are held, spilled, staged or changed in bulk, and on any worker."""

import time

import psycopg
import pytest

from harness import Upstream, in_background, known_issue, outcome, patiently, shows_bug
from harness.answers import rows, sqlstate
from harness.oracle import tags

BODY_BYTES = 2000
LOADED_ROWS = 60_000


def rotate(launch, first):
    """Drops the old rows, of which there are none yet, marks the present ones as old, and logs a lot."""
    cluster = launch(memory="256MiB")
    cluster.sql(
        "CREATE TABLE quotes (k int PRIMARY KEY, state text)",
        "CREATE TABLE log (k int PRIMARY KEY, line text)",
        "INSERT INTO quotes SELECT g, 'new' FROM generate_series(1, 300000) g",
    )
    large = "INSERT INTO log SELECT g, repeat('x', 1000) FROM generate_series({}, {}) g"
    statements = [*first, "UPDATE quotes SET state = 'old'", large.format(1, 20000), large.format(20001, 40000)]
    with cluster.connect() as connection:
        told = tags(connection, "; ".join(statements))
    rows = dict(cluster.sql("SELECT state, count(*) FROM quotes GROUP BY state"))
    assert rows == ({"new": 300000} if told == "54000" else {"old": 300000}), told


def test_a_delete_does_not_take_the_rows_that_a_later_update_makes_match(launch):
    rotate(launch, ["DELETE FROM quotes WHERE state = 'old'"])


def test_control_a_large_update_and_large_inserts(launch):
    rotate(launch, [])


def credit(launch, accounts):
    cluster = launch(memory="256MiB")
    cluster.sql(
        "CREATE TABLE accounts (k int PRIMARY KEY, balance int, notes text)",
        "CREATE TABLE credits (k int PRIMARY KEY, amount int)",
        f"INSERT INTO accounts SELECT g, 0, repeat('x', 1000) FROM generate_series(1, {accounts}) g",
        f"INSERT INTO credits SELECT g, 100 FROM generate_series(1, {accounts}) g",
    )
    update = "UPDATE accounts SET balance = balance + amount FROM credits WHERE credits.k = accounts.k"
    with cluster.connect() as one, cluster.connect(1) as other:
        crediting = in_background(tags, one, f"{update}; TRUNCATE credits; SELECT pg_sleep(4)")
        time.sleep(3)
        increments = other.execute("UPDATE accounts SET balance = balance + 1 WHERE k <= 5").rowcount
        told = crediting.result()
    total = cluster.value("SELECT (SELECT sum(balance) FROM accounts) + (SELECT coalesce(sum(amount), 0) FROM credits)")
    assert total == 100 * accounts + increments, told


def test_a_large_update_from_another_table_loses_no_increment(launch):
    credit(launch, 20000)


def test_control_a_small_update_from_another_table_loses_no_increment(launch):
    credit(launch, 2000)


def take_jobs(cluster, *then):
    cluster.sql(
        "CREATE TABLE jobs (k int PRIMARY KEY, is_valid boolean); INSERT INTO jobs VALUES (1, true), (2, false)"
    )
    take = "DELETE FROM jobs WHERE is_valid RETURNING k"
    with cluster.connect() as block, cluster.connect(1) as other:
        block.execute("BEGIN")
        first = block.execute(take).fetchall()
        for statement in then:
            block.execute(statement)
        second = other.execute(take).fetchall()
        has_committed = outcome(block, "COMMIT").sqlstate is None
    assert (first if has_committed else []) + second == [(1,)]


def test_a_row_is_deleted_once_although_the_block_then_truncates_its_table(cluster):
    take_jobs(cluster, "TRUNCATE jobs")


def test_control_a_row_is_deleted_once(cluster):
    take_jobs(cluster, "DELETE FROM jobs")


def purge(launch, is_owner):
    cluster = launch(memory="256MiB")
    cluster.sql(
        "CREATE TABLE t (k int PRIMARY KEY, n int)", "INSERT INTO t SELECT g, 0 FROM generate_series(1, 400000) g"
    )
    worker = cluster.workers[0] if is_owner else cluster.start_newcomer("lent", backfill_only=True)
    with psycopg.connect(worker.sql, autocommit=True) as connection:
        patiently(connection.execute, "FLUSH")
        purging = in_background(tags, connection, "DELETE FROM t WHERE n = 0; SELECT pg_sleep(4)")
        time.sleep(3)
        cluster.sql("UPDATE t SET n = 1 WHERE k <= 1000", worker=1)
        told = purging.result()
    deleted = 400000 - cluster.value("SELECT count(*) FROM t")
    assert told == ([f"DELETE {deleted}", "SELECT 1"] if deleted else "40001")


def test_a_large_delete_reports_its_true_count_on_a_worker_without_partitions(launch):
    purge(launch, is_owner=False)


def test_control_a_large_delete_reports_its_true_count(launch):
    purge(launch, is_owner=True)


def mark_jobs_beside_loads(launch, loaded_tables):
    """One block marks 150,000 jobs as done, and reloads some other tables, of whose keys one in twenty exists.
    A cleaner deletes the jobs that are done, once just before that block commits, and once after it."""
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql(
        "CREATE TABLE jobs (id bigint PRIMARY KEY, done boolean, a bigint, b bigint)",
        "INSERT INTO jobs SELECT i, false, i, i FROM generate_series(1, 200000) i",
    )
    for table in loaded_tables:
        cluster.sql(
            f"CREATE TABLE {table} (id bigint PRIMARY KEY, body text)",
            (
                f"INSERT INTO {table} SELECT i * 20, repeat('o', "
                f"{BODY_BYTES}) FROM generate_series(1, {LOADED_ROWS // 20}) i"
            ),
        )
    with cluster.connect() as batch, cluster.connect() as cleaner:
        batch.execute("BEGIN")
        assert batch.execute("UPDATE jobs SET done = true WHERE id <= 150000").rowcount == 150_000
        for table in loaded_tables:
            with batch.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                for id in range(1, LOADED_ROWS + 1):
                    copy.write(f"{id}\t{'n' * BODY_BYTES}\n")
        assert cleaner.execute("DELETE FROM jobs WHERE done").rowcount == 0
        batch.execute("COMMIT")

        deleted = cleaner.execute("DELETE FROM jobs WHERE done").rowcount
    assert (deleted, cluster.value("SELECT count(*) FROM jobs WHERE done")) == (150_000, 0)


def test_a_delete_finds_the_rows_that_a_block_has_updated_beside_large_loads(launch):
    mark_jobs_beside_loads(launch, ["x", "y", "z"])


def test_control_a_delete_finds_the_rows_that_a_block_has_updated_beside_smaller_loads(launch):
    mark_jobs_beside_loads(launch, ["x", "y"])


@pytest.mark.parametrize(
    "then",
    [
        "DROP TABLE jobs",
        "TRUNCATE jobs; INSERT INTO jobs VALUES (1, false)",
        "ALTER TABLE jobs ADD n int; UPDATE jobs SET n = 1; TRUNCATE jobs",
    ],
)
def test_a_row_is_deleted_once_whatever_then_becomes_of_its_table(cluster, then):
    take_jobs(cluster, then)
    cluster.sql("BEGIN", "DELETE FROM jobs", then, "COMMIT")


def numbers_after_an_undone_restart(cluster, undone):
    cluster.sql("CREATE TABLE t (id serial, what text)")
    with cluster.connect() as block:
        for statement in ["BEGIN", "SAVEPOINT s", undone, "INSERT INTO t (what) VALUES ('undone')", "ROLLBACK TO s"]:
            block.execute(statement)
        cluster.sql("TRUNCATE t RESTART IDENTITY", "INSERT INTO t (what) VALUES ('a'), ('b'), ('c')")
        assert outcome(block, "INSERT INTO t (what) VALUES ('block')").sqlstate in (None, "40001")
        assert outcome(block, "COMMIT").sqlstate in (None, "40001")
    numbers = [number for (number,) in cluster.sql("SELECT id FROM t ORDER BY id")]
    assert numbers == sorted(set(numbers)), "a serial number was given twice"


def test_a_restart_that_was_rolled_back_gives_no_number_twice(cluster):
    numbers_after_an_undone_restart(cluster, "TRUNCATE t RESTART IDENTITY")


def test_control_a_truncation_that_was_rolled_back_gives_no_number_twice(cluster):
    numbers_after_an_undone_restart(cluster, "TRUNCATE t")


def first_number_of_a_new_table(cluster, *undone):
    statements = ["BEGIN", "SAVEPOINT s", "CREATE TABLE x (id serial PRIMARY KEY, a int)", *undone, "ROLLBACK TO s"]
    cluster.sql(*statements, "CREATE TABLE y (id serial PRIMARY KEY, a int)", "INSERT INTO y (a) VALUES (1)", "COMMIT")
    return cluster.value("SELECT id FROM y")


def test_a_new_table_does_not_inherit_the_counter_of_one_that_was_rolled_back(cluster):
    assert first_number_of_a_new_table(cluster, "INSERT INTO x (a) VALUES (1), (2)") == 1


def test_control_a_new_table_begins_at_one(cluster):
    assert first_number_of_a_new_table(cluster) == 1


def fail_a_string(mock, launch, string):
    cluster = launch(workers=1)
    mock.create("in", 1)
    mock.send("in", [{"id": id} for id in range(5)])
    mock.send("in", [{"id": 5}])
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {mock.source('in', history='partial')}")
    mock.trim("in", 5)
    assert sqlstate(cluster, string) not in (None, "40003")
    assert rows(cluster, "SELECT id FROM t") == [(id,) for id in range(6)]


def test_a_string_that_fails_after_a_refresh_has_removed_no_row(mock, launch):
    fail_a_string(mock, launch, "REFRESH TABLE t; SELECT 1 / 0")


def test_control_a_string_that_fails_before_a_refresh_has_removed_no_row(mock, launch):
    fail_a_string(mock, launch, "SELECT 1 / 0; REFRESH TABLE t")


def repeat_a_migration(launch, *others):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t SELECT generate_series(1, 600)")
    cluster.create_view("v", "SELECT n FROM t", rate=150)
    cluster.sql("BEGIN", *others, "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT n FROM t", "COMMIT")
    assert sqlstate(cluster, "SELECT * FROM v") is None


def test_if_not_exists_waits_for_an_unfinished_view_in_a_block_with_another_definition(launch):
    repeat_a_migration(launch, "CREATE TABLE IF NOT EXISTS t (n int)")


def test_control_if_not_exists_waits_for_an_unfinished_view_alone_in_a_block(launch):
    repeat_a_migration(launch)


def fail_after_a_deletion(launch, between):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int)", "CREATE TABLE other (n int)", "INSERT INTO t VALUES (1)")
    assert sqlstate(cluster, f"DELETE FROM t; {between}; SELECT 1 / 0") not in (None, "40003")
    assert rows(cluster, "SELECT n FROM t") == [(1,)]


def test_a_string_that_fails_after_a_new_index_has_deleted_nothing(launch):
    fail_after_a_deletion(launch, "CREATE INDEX ON other (n)")


def test_control_a_string_that_fails_after_a_new_table_has_deleted_nothing(launch):
    fail_after_a_deletion(launch, "CREATE TABLE third (n int)")


def test_a_string_waits_for_its_index_after_the_commit(cluster):
    cluster.sql(
        "CREATE TABLE t (n int); INSERT INTO t SELECT generate_series(1, 100); "
        "CREATE INDEX i ON t (n); DELETE FROM t WHERE n = 1"
    )
    assert cluster.value("SELECT indisready FROM pg_index")


def test_keys_that_were_given_to_an_earlier_counter_are_not_skipped(cluster):
    assert first_number_of_a_new_table(cluster, "INSERT INTO x VALUES (1, 1), (2, 2)") == 1


def reload(launch, emptying, rows=25000):
    cluster = launch(memory="256MiB")
    insert = "INSERT INTO model SELECT g, repeat('x', 1000) FROM generate_series(1, {}) g"
    cluster.sql("CREATE TABLE model (k int, notes text)", insert.format(10000))
    with cluster.connect() as block:
        told = [outcome(block, statement) for statement in ["BEGIN", emptying, insert.format(rows), "COMMIT"]]
    assert cluster.value("SELECT count(*) FROM model") == rows, told[2]


def test_a_block_deletes_rows_and_inserts_any_number(launch):
    reload(launch, "DELETE FROM model")


def test_control_a_block_truncates_and_inserts_as_many(launch):
    reload(launch, "TRUNCATE model")


@pytest.mark.parametrize("rows", [50, 5000])
def test_a_block_of_any_size_replaces_a_row_beside_a_new_serial_number(launch, rows):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE log (pad text); CREATE TABLE t (id serial PRIMARY KEY, pad text)")
    cluster.sql("INSERT INTO t (pad) VALUES ('old')")
    fill = [f"INSERT INTO log SELECT repeat('x', 1000) FROM generate_series(1, {rows})"] * 3
    cluster.sql("BEGIN", *fill, "INSERT INTO t VALUES (DEFAULT, repeat('x', 2000000)), (1, 'newer')", "COMMIT")
    assert cluster.sql("SELECT length(pad) FROM t ORDER BY id") == [(5,), (2000000,)]


@pytest.mark.parametrize("first", ["INSERT INTO t VALUES (0, 1)", "UPDATE t SET n = 1 WHERE k = 0"])
def test_a_large_update_does_not_meet_a_row_that_its_block_has_replaced(launch, first):
    cluster = launch(workers=2, memory="128MiB")
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, n int, pad text)")
    cluster.sql("INSERT INTO t SELECT k, sign(k), repeat('x', 4000) FROM generate_series(0, 2249) k")
    cluster.sql("BEGIN", first, "UPDATE t SET n = 2 / n", "COMMIT")
    assert cluster.value("SELECT sum(n) FROM t") == 4500


def test_a_string_that_fails_has_not_refreshed_a_followed_table(stack, launch):
    """The error's detail would say that a statement remains in effect."""
    upstream, cluster = stack.enter_context(Upstream()), launch(workers=1)
    upstream.sql("CREATE TABLE f (id int PRIMARY KEY); INSERT INTO f VALUES (7)")
    cluster.sql(f"CREATE TABLE f {upstream.source('f')}")
    with pytest.raises(psycopg.errors.DivisionByZero) as failure:
        cluster.sql("SET background_ddl = on", "REFRESH TABLE f; SELECT 1 / 0")
    assert not failure.value.diag.message_detail
    assert cluster.sql("SELECT * FROM f") == cluster.sql("REFRESH TABLE f; SELECT 1", "SELECT * FROM f") == [(7,)]
    for between in "REFRESH TABLE f", "BEGIN; SAVEPOINT s; SELECT * FROM f; ROLLBACK TO s; COMMIT":
        cluster.sql(f"REFRESH TABLE f; {between}; SELECT * FROM f")
    upstream.sql("ALTER TABLE f ADD n int")
    cluster.sql("SET default_transaction_isolation = serializable", "SELECT id FROM f; ALTER TABLE f ADD n int")
    assert cluster.sql("SELECT * FROM f") == [(7, None)]


@known_issue("a followed table is copied again as soon as a later statement of the string reads it")
def test_a_string_that_reads_a_followed_table_and_fails_has_not_refreshed_it(stack, launch):
    upstream, cluster = stack.enter_context(Upstream()), launch(workers=1)
    upstream.sql("CREATE TABLE f (id int PRIMARY KEY); INSERT INTO f VALUES (7)")
    cluster.sql(f"CREATE TABLE f {upstream.source('f')}")
    with pytest.raises(psycopg.errors.DivisionByZero) as failure:
        cluster.sql("REFRESH TABLE f; SELECT * FROM f; SELECT 1 / 0")
    assert cluster.sql("SELECT * FROM f") == [(7,)]
    with shows_bug():
        assert not failure.value.diag.message_detail
