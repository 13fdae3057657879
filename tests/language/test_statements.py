"""Writes, definitions and reads through psycopg, compared with PostgreSQL wherever the two are meant to agree."""

import itertools

import pytest

from harness import LAGGING_COMMITS, PATIENCE_S, Clock, churn, in_background, outcome, refused, until
from shop import ORDERS, WITNESSES


def agree_after_each(oracle, statements, *tables):
    """Each statement has the same outcome on both, on any worker, and leaves the same rows."""
    for worker, statement in enumerate(statements):
        oracle.same(statement, worker=worker)
        oracle.check(*tables, worker=worker + 1)


@pytest.fixture
def accounts(oracle):
    oracle.run(
        "CREATE TABLE accounts (id int PRIMARY KEY, owner text NOT NULL, balance int)",
        "INSERT INTO accounts VALUES " + ", ".join(f"({n}, 'owner {n % 7}', {n})" for n in range(100)),
    )
    oracle.create_views({"owners": "SELECT owner, count(*), sum(balance) FROM accounts GROUP BY owner"})
    oracle.cluster.await_ready("owners")
    return "accounts", "owners"


def test_inserts_updates_and_deletes(oracle, accounts):
    statements = [
        "INSERT INTO accounts (owner, id) VALUES ('it''s', 100), ('', 101)",
        "INSERT INTO accounts SELECT id + 1000, owner, balance * 2 FROM accounts WHERE id % 10 = 0",
        "INSERT INTO accounts SELECT * FROM accounts WHERE false",
        "UPDATE accounts SET balance = balance + id, owner = owner || '!' WHERE balance BETWEEN 10 AND 20",
        "UPDATE accounts SET balance = NULL WHERE id = 5",
        "UPDATE accounts SET balance = balance",
        "UPDATE accounts SET balance = 0 WHERE id = -1",
        "UPDATE accounts SET balance = 2.5 WHERE id IN (1, 2, 3)",
        "DELETE FROM accounts WHERE balance <> 3 AND id < 10",
        "DELETE FROM accounts WHERE id = 50",
        "DELETE FROM accounts WHERE id = 50",
        "DELETE FROM accounts",
    ]
    agree_after_each(oracle, statements, *accounts)


def test_a_statement_that_fails_on_one_row_changes_none(oracle, accounts):
    statements = [
        "INSERT INTO accounts VALUES (200, 'a', 1), (201, NULL, 1), (202, 'c', 1)",
        "INSERT INTO accounts VALUES (200, 'a', 1), (NULL, 'b', 1)",
        "INSERT INTO accounts VALUES (200, 'a', 1), (201, 'b', 3000000000)",
        "INSERT INTO accounts VALUES (200, 'a', 1), (201, 'b', 'many')",
        "INSERT INTO accounts SELECT id + 200, owner, 1 / (id - 77) FROM accounts",
        "UPDATE accounts SET balance = 1000 / (id - 77)",
        "UPDATE accounts SET balance = balance + 2147483549",
        "UPDATE accounts SET owner = CASE WHEN id <> 77 THEN 'x' END",
        "DELETE FROM accounts WHERE 1000 / (id - 77) <> 0",
    ]
    agree_after_each(oracle, statements, *accounts)
    assert oracle.cluster.value("SELECT sum(balance) FROM accounts") == 4950


def test_updates_of_keys(oracle, accounts):
    statements = [
        "UPDATE accounts SET id = id + 1000 WHERE id % 2 = 0",
        "UPDATE accounts SET id = 3 WHERE id = 1",
        "UPDATE accounts SET id = 5000 WHERE id < 10",
        "UPDATE accounts SET id = NULL WHERE id = 1",
        "UPDATE accounts SET id = -id, balance = id",
        "UPDATE accounts SET id = id",
    ]
    agree_after_each(oracle, statements, *accounts)


def test_on_conflict(oracle, accounts):
    insert = "INSERT INTO accounts VALUES (1, 'a', 10), (2, 'b', 20), ({}, 'c', 30) ON CONFLICT "
    statements = [
        insert.format(200) + "DO NOTHING",
        insert.format(201) + "(id) DO UPDATE SET balance = accounts.balance + excluded.balance",
        insert.format(202) + "(id) DO UPDATE SET owner = excluded.owner WHERE accounts.balance > 15",
        insert.format(203) + "(id) DO UPDATE SET balance = 1 / (excluded.balance - 20)",
        insert.format(1) + "(id) DO UPDATE SET balance = 0",
        insert.format(204) + "(owner) DO NOTHING",
        "INSERT INTO accounts VALUES (300, 'first', 1), (300, 'second', 2) ON CONFLICT (id) DO NOTHING",
    ]
    agree_after_each(oracle, statements, *accounts)


def test_inserting_an_existing_key_replaces_the_row(cluster, accounts):
    cluster.sql("INSERT INTO accounts VALUES (1, 'new', 1), (2, 'new', 2), (2, 'new', 40)")
    assert cluster.sql("SELECT * FROM owners WHERE owner = 'new'") == [("new", 2, 41)]
    assert cluster.value("SELECT count(*) FROM accounts") == 100


def test_a_table_without_a_key_keeps_equal_rows(oracle):
    oracle.run("CREATE TABLE log (n int, note text)")
    oracle.create_views({"counts": "SELECT n, count(*) FROM log GROUP BY n"})
    oracle.cluster.await_ready("counts")
    statements = [
        *["INSERT INTO log VALUES (1, 'a'), (1, 'a'), (2, 'b'), (NULL, NULL)"] * 3,
        "INSERT INTO log SELECT * FROM log",
        "UPDATE log SET n = n + 1",
        "DELETE FROM log WHERE n = 3",
    ]
    agree_after_each(oracle, statements, "log", "counts")


def test_concurrent_increments_lose_none_and_readers_never_see_half_of_one(cluster):
    cluster.sql(
        "CREATE TABLE counters (id int PRIMARY KEY, n int)",
        "INSERT INTO counters VALUES " + ", ".join(f"({id}, 0)" for id in range(40)),
        "CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM counters",
    )
    update = "UPDATE counters SET n = n + 1"
    upsert = "INSERT INTO counters SELECT id, 1 FROM counters ON CONFLICT (id) DO UPDATE SET n = counters.n + 1"
    increment = lambda worker: cluster.sql(*[update, upsert] * 10, worker=worker)  # noqa: E731
    writers = [in_background(increment, worker) for worker in range(6)]

    for worker in itertools.takewhile(lambda _: not all(writer.done() for writer in writers), itertools.count()):
        [read] = cluster.sql("SELECT min(c.n), max(c.n), max(t.n) AS total FROM counters c, total t", worker=worker)
        assert 40 * read.min == 40 * read.max == read.total
    for writer in writers:
        writer.result()
    assert cluster.sql("SELECT DISTINCT n FROM counters") == [(120,)]


def test_a_read_on_any_worker_sees_every_acknowledged_write_and_no_older_epoch(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    connections = [cluster.connect(worker) for worker in range(3)]
    epochs = []
    for n in range(1, 40):
        connections[n % 3].execute("INSERT INTO t VALUES (%s)", [n])
        for connection in connections:
            count, epoch = connection.execute("SELECT n, current_epoch() FROM v").fetchone()
            assert count == n
            epochs.append(epoch)
    assert epochs == sorted(epochs)


def test_a_read_only_transaction_stays_at_one_epoch_and_cannot_write(cluster, oracle):
    [feed] = oracle.load(ORDERS)
    oracle.create_views(WITNESSES)
    cluster.await_ready(*WITNESSES)
    reads = ["SELECT current_epoch()", "SELECT * FROM seamline.source_offsets", "SELECT * FROM totals ORDER BY 1"]
    with churn(feed), cluster.connect() as connection:
        connection.execute("BEGIN READ ONLY")
        before = [connection.execute(read).fetchall() for read in reads]
        until(lambda: cluster.sql("FLUSH", reads[2]) != before[2], "the view has changed")
        assert [connection.execute(read).fetchall() for read in reads] == before
        with refused("25006"):
            connection.execute("DELETE FROM orders")
        connection.execute("ROLLBACK")
        assert connection.execute(reads[0]).fetchall() > before[0]


def test_a_transaction_cannot_keep_its_epoch_for_ever(cluster):
    cluster.sql("CREATE TABLE t (n int)")
    with cluster.connect() as connection:
        connection.execute("SET transaction_timeout = '200ms'; BEGIN READ ONLY")
        assert until(lambda: outcome(connection, "SELECT * FROM t").sqlstate, "the transaction ends") == "72000"


def test_flush_waits_for_a_commit(launch):
    cluster = launch(**LAGGING_COMMITS)
    clock = Clock(cluster)
    with cluster.commits_held():
        flush = in_background(cluster.sql, "FLUSH")
        clock.pass_barriers(30)
        held_at = cluster.value("SELECT current_epoch()")
        assert not flush.done()
    flush.result(PATIENCE_S)
    assert cluster.value("SELECT current_epoch()", worker=1) > held_at


def test_a_waiting_statement_brings_the_commit_forward(launch):
    cluster = launch(barrier_interval="250ms", commit_every=100_000, freshness="1h")
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    assert cluster.sql("FLUSH", "SELECT * FROM v") == [(1,)]


def test_system_views_list_the_nodes_and_every_tenth_epoch_as_a_commit(launch):
    cluster = launch(**LAGGING_COMMITS)
    nodes = cluster.sql("SELECT * FROM seamline.nodes")
    assert {(node.name, node.role) for node in nodes} == {(node.name, node.role) for node in cluster.nodes}
    assert [node.role for node in nodes if node.is_leader] == ["coordinator"]
    assert [node.partitions for node in nodes if node.role == "worker"] == [4, 4, 4]

    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1), (2), (3)")
    cluster.pass_commits(2)
    commits = cluster.sql("SELECT * FROM seamline.commits ORDER BY epoch")
    assert all(later.epoch - earlier.epoch >= 10 for earlier, later in itertools.pairwise(commits[-4:]))
    assert all(commit.barrier_at <= commit.committed_at for commit in commits)
    assert sum(commit.row_count for commit in commits) == 3


def test_mistakes_get_the_errors_that_postgresql_gives(oracle, accounts):
    for statement in [
        "SELEC 1",
        "SELECT * FROM accounts WHERE",
        "SELECT 'unterminated",
        "SELECT * FROM nowhere",
        "SELECT nothing FROM accounts",
        "SELECT no_such_function(id) FROM accounts",
        "SELECT id FROM accounts a, accounts b",
        "SELECT owner, count(*) FROM accounts",
        "SELECT id + owner FROM accounts",
        "SELECT * FROM accounts WHERE id",
        "INSERT INTO nowhere VALUES (1)",
        "INSERT INTO accounts (id, nothing) VALUES (1, 2)",
        "INSERT INTO accounts VALUES (500, 'a', 1, 1)",
        "UPDATE accounts SET nothing = 1",
        "CREATE TABLE accounts (id int)",
        "CREATE TABLE t (a int, a int)",
        "CREATE TABLE t (a int, PRIMARY KEY (b))",
        "CREATE TABLE t (a int PRIMARY KEY, b int PRIMARY KEY)",
        "CREATE TABLE t (a no_such_type)",
        "CREATE MATERIALIZED VIEW accounts AS SELECT 1",
        "CREATE MATERIALIZED VIEW v AS SELECT id, id FROM accounts",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM nowhere",
        "DROP TABLE nowhere",
        "DROP TABLE accounts",
        "DROP TABLE owners",
        "DROP MATERIALIZED VIEW accounts",
        "SET no_such_setting = 1",
    ]:
        assert oracle.same(statement).sqlstate, statement
    oracle.check(*accounts)


def test_a_syntax_error_says_where_it_is(cluster):
    assert "LINE 2" in outcome(cluster.connect(), "SELECT 1\nFROM FROM FROM").message


def test_a_view_cannot_be_written_to(cluster, accounts):
    for statement in ["INSERT INTO owners VALUES ('a', 1, 1)", "UPDATE owners SET count = 0", "DELETE FROM owners"]:
        with refused("42809"):
            cluster.sql(statement)


def test_a_dropped_table_leaves_nothing_to_the_next_of_its_name(oracle, accounts):
    oracle.run(
        "CREATE TABLE IF NOT EXISTS accounts (other int)",
        "DROP TABLE IF EXISTS accounts, nowhere CASCADE",
        "DROP MATERIALIZED VIEW IF EXISTS owners",
        'CREATE TABLE accounts ("Mixed Case" text PRIMARY KEY)',
        "INSERT INTO accounts VALUES ('a')",
        "SELECT * FROM Accounts",
    )


def test_sql_that_is_huge_or_deep_never_takes_a_node_down(cluster, accounts):
    for query in [
        "SELECT " + "(" * 20_000 + "1" + ")" * 20_000,
        "SELECT " + " + ".join(["id"] * 20_000) + " FROM accounts",
        "SELECT id FROM accounts WHERE " + " OR ".join(f"id = {n}" for n in range(20_000)),
        " UNION ALL ".join(["SELECT 1"] * 20_000),
        "SELECT repeat('x', 2000000000) FROM accounts",
    ]:
        for statement in (query, f"CREATE MATERIALIZED VIEW v AS {query}"):
            with cluster.connect() as connection:
                assert outcome(connection, statement).sqlstate != "XX000", statement[:80]
        cluster.sql("DROP MATERIALIZED VIEW IF EXISTS v")
    assert cluster.value("SELECT count(*) FROM accounts") == 100


def test_reads_of_any_shape(oracle):
    oracle.load(ORDERS)
    oracle.check()
    for query in [
        "SELECT * FROM orders WHERE id = 10",
        "SELECT * FROM orders WHERE id = 11 OR id IN (12, 14) ORDER BY id",
        "SELECT id FROM orders WHERE id > 2990 ORDER BY 1 DESC",
        "SELECT status, price FROM orders ORDER BY status DESC, price NULLS FIRST, id LIMIT 30 OFFSET 140",
        "SELECT status, count(*), avg(price), max(placed) FROM orders GROUP BY 1 HAVING count(*) > 1 ORDER BY 1",
        "SELECT id, rank() OVER (PARTITION BY rush ORDER BY quantity) FROM orders ORDER BY 1",
        "SELECT id, sum(quantity) OVER (ORDER BY id) FROM orders ORDER BY 1",
        "SELECT count(*) FROM orders a FULL JOIN orders b ON a.id = b.customer",
        "SELECT count(*) FROM orders WHERE rush OR id NOT IN (SELECT customer FROM orders)",
        "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM orders WHERE customer = o.id AND rush) ORDER BY id",
        "SELECT id FROM orders WHERE price > (SELECT max(price) - 100 FROM orders) ORDER BY id",
        "WITH q AS (SELECT quantity FROM orders) SELECT * FROM q EXCEPT SELECT customer FROM orders ORDER BY 1",
    ]:
        assert oracle.same(query, ordered=True).sqlstate is None
