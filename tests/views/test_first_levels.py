"""A recursive view is unfinished until it has the levels that its data needs."""

import pytest

from harness import in_background, outcome, until

QUERIES = {
    "join": """WITH RECURSIVE walk (id, depth) AS (
        SELECT id, 0 FROM staff WHERE boss = 0 UNION SELECT staff.id, depth + 1 FROM staff JOIN walk ON boss = walk.id
    ) SELECT * FROM walk""",
    # It has a single stage.
    "filter": """WITH RECURSIVE walk (id, depth) AS (
        SELECT id, 0 FROM staff WHERE boss = 0 UNION ALL SELECT id + 1, depth + 1 FROM walk WHERE id < 40
    ) SELECT * FROM walk""",
}
each_query = pytest.mark.parametrize("query", QUERIES.values(), ids=QUERIES)


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=2)
    cluster.sql(
        "CREATE TABLE staff (id int PRIMARY KEY, boss int)",
        "INSERT INTO staff SELECT n, n - 1 FROM generate_series(1, 40) n",
    )
    return cluster


def read_at_once(cluster):
    """The count of `depths` or its SQLSTATE, in a block that has its epoch and so can't wait for levels."""
    with cluster.connect(1) as connection:
        connection.execute("BEGIN READ ONLY; SELECT count(*) FROM staff")
        result = outcome(connection, "SELECT count(*) FROM depths")
        connection.execute("ROLLBACK")
    return result.sqlstate or int(result.rows[0][0])


def reads_during(cluster, statement):
    running, seen = in_background(cluster.sql, statement), set()
    while not running.done():
        seen.add(read_at_once(cluster))
    running.result()
    return seen | {read_at_once(cluster)}


@each_query
def test_a_new_view_is_not_ready_before_it_has_its_levels(cluster, query):
    assert reads_during(cluster, f"CREATE MATERIALIZED VIEW depths AS {query}") - {"42P01", "55000"} == {40}


@each_query
def test_the_old_view_is_readable_until_a_recursive_one_replaces_it(cluster, query):
    cluster.sql("CREATE MATERIALIZED VIEW depths AS SELECT id, 0 AS depth FROM staff")
    assert reads_during(cluster, f"CREATE OR REPLACE MATERIALIZED VIEW depths AS {query}") == {40}


@each_query
def test_a_cancelled_view_is_dropped_or_readable(cluster, query):
    with cluster.connect() as connection:
        creating = in_background(outcome, connection, f"CREATE MATERIALIZED VIEW depths AS {query}")
        until(lambda: creating.done() or read_at_once(cluster) not in ("42P01", "55000"), "it no longer backfills")
        connection.cancel_safe()
        assert (creating.result().sqlstate, read_at_once(cluster)) in [("57014", "42P01"), (None, 40)]


def test_if_not_exists_waits_for_the_levels(cluster):
    create = f"CREATE MATERIALIZED VIEW IF NOT EXISTS depths AS {QUERIES['join']}"
    cluster.sql("SET background_ddl = on", create)
    until(lambda: cluster.view("depths").state == "ready", "it is ready")
    cluster.sql(create)
    assert read_at_once(cluster) == 40
