"""Under REPEATABLE READ and SERIALIZABLE, strings and lone statements come out as in some serial order."""

import time

import psycopg
import pytest

from harness import PATIENCE_S, in_background, outcome, patiently
from harness.oracle import tags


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


def rows(cluster, query, worker=0):
    return sorted(map(tuple, patiently(lambda: cluster.sql(query, worker=worker))), key=repr)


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


@pytest.mark.parametrize("string", ["SELECT n FROM t; {}UPDATE t SET n = 2", "UPDATE t SET n = 2; {}SELECT n FROM t"])
def test_an_isolated_string_needs_a_flush_between_a_query_and_a_write(cluster, string):
    cluster.sql("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    assert (serializable(cluster, 0, string.format("")), cluster.value("SELECT n FROM t")) == ("0A000", 1)
    assert sorted(serializable(cluster, 0, string.format("FLUSH; "))) == ["FLUSH", "SELECT 1", "UPDATE 1"]
