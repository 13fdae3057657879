"""A serializable transaction conflicts with a write that makes what it has read unreadable, without changing a row."""

import contextlib

import psycopg
import pytest

from harness import in_background, until
from harness.kafka import Topic
from harness.pipelines import pipeline

REACH = """WITH RECURSIVE walk AS (
    SELECT * FROM edges UNION SELECT walk.src, edges.dst FROM walk JOIN edges ON edges.src = walk.dst
) SELECT * FROM walk"""


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


def commits(connection, query, write, meanwhile=lambda: None):
    """Whether a transaction commits that runs a `query`, and then a `write` unless the query has rows."""
    connection.execute("SET default_transaction_isolation = serializable")
    has_rows = bool(connection.execute(query).fetchall())
    told = pipeline(connection, [query] if has_rows else [query, write], {0: meanwhile})
    assert isinstance(told, list) or told == "40001", told
    return not has_rows and told != "40001"


@pytest.mark.parametrize("length", [5, 10])
def test_two_links_that_would_close_a_cycle_do_not_both_commit(cluster, length):
    """With the longer chains, the first link makes a path of 21 edges, and the view has 16 levels."""

    def link(connection, src, dst, meanwhile=lambda: None):
        way_back = f"SELECT 1 FROM reach WHERE src = {dst} AND dst = {src}"
        commits(connection, way_back, f"INSERT INTO edges VALUES ({src}, {dst})", meanwhile)

    cluster.sql(
        "CREATE TABLE edges (src int, dst int)",
        f"INSERT INTO edges SELECT at + n - 1, at + n FROM generate_series(1, {length}) n, unnest(ARRAY[100, 200]) at",
        f"CREATE MATERIALIZED VIEW reach AS {REACH}",
    )
    with cluster.connect(0) as one, cluster.connect(1) as other:
        link(one, 200 + length, 100, meanwhile=lambda: link(other, 100 + length, 200))
    assert cluster.value("SELECT count(*) FROM edges") == 2 * length + 1


def test_clients_that_extend_a_chain_give_no_number_twice(cluster):
    cluster.sql(
        "CREATE TABLE chain (n int); INSERT INTO chain SELECT generate_series(1, 10)",
        """CREATE MATERIALIZED VIEW linked AS WITH RECURSIVE walk AS (
            SELECT n FROM chain WHERE n = 1 UNION SELECT chain.n FROM walk JOIN chain ON chain.n = walk.n + 1
        ) SELECT * FROM walk""",
    )

    def extend(worker):
        with cluster.connect(worker) as connection:
            connection.execute("SET default_transaction_isolation = serializable")
            while connection.execute("SELECT max(n) FROM chain").fetchone()[0] < 20:
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    connection.execute("INSERT INTO chain SELECT max(n) + 1 FROM linked")

    for client in [in_background(extend, number % 2) for number in range(4)]:
        client.result()
    assert cluster.sql("SELECT n FROM chain GROUP BY n HAVING count(*) > 1") == []


@pytest.fixture
def ratios(cluster):
    cluster.sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE log (n int); INSERT INTO t VALUES (1, 100)",
        "CREATE MATERIALIZED VIEW low AS SELECT id FROM t WHERE 100 / n > 5",
        "CREATE MATERIALIZED VIEW above AS SELECT id FROM low",
    )
    return cluster


@pytest.mark.parametrize("view", ["low", "above"])
@pytest.mark.parametrize(
    ("writes", "is_harmless"),
    [
        (["INSERT INTO t VALUES (2, 0)"], False),
        (["INSERT INTO t VALUES (2, 50)"], True),
        (["INSERT INTO t VALUES (2, 0)", "DELETE FROM t WHERE id = 2"], True),
    ],
)
def test_a_read_of_a_view_that_has_begun_to_fail_is_a_conflict(ratios, view, writes, is_harmless):
    with ratios.connect(1) as connection:
        query, write = f"SELECT * FROM {view}", "INSERT INTO log VALUES (1)"
        assert commits(connection, query, write, meanwhile=lambda: ratios.sql(*writes)) == is_harmless


def test_a_read_of_a_view_that_has_been_given_up_is_a_conflict(cluster):
    cluster.sql(
        "CREATE TABLE edges (src int, dst int); CREATE TABLE log (n int); INSERT INTO edges VALUES (1, 2)",
        """CREATE MATERIALIZED VIEW paths AS WITH RECURSIVE walk AS (
            SELECT dst, ARRAY[src] AS path FROM edges UNION ALL
            SELECT edges.dst, path || edges.src FROM walk JOIN edges ON edges.src = walk.dst
        ) SELECT * FROM walk""",
    )

    def overflow():
        cluster.sql("INSERT INTO edges SELECT a, b FROM generate_series(10, 30) a, generate_series(10, 30) b")
        until(lambda: cluster.view("paths").state == "failed", "the view has failed")

    with cluster.connect(1) as connection:
        assert not commits(connection, "SELECT * FROM paths WHERE dst = 10", "INSERT INTO log VALUES (1)", overflow)


def test_a_read_of_a_kafka_table_that_has_gained_a_reject_is_a_conflict(cluster, mock):
    topic = Topic(cluster, mock)
    topic.follow("id int PRIMARY KEY")
    cluster.sql("CREATE TABLE log (n int)")
    with cluster.connect(1) as connection:
        query, write = "SELECT * FROM t WHERE id = 1", "INSERT INTO log VALUES (1)"
        assert commits(connection, query, write, meanwhile=lambda: topic.send({"id": 2}))
        assert not commits(connection, query, write, meanwhile=lambda: topic.send({"id": "one"}))
