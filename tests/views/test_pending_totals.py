"""Views of counts and sums whose rows are computed when they are read. Only their cost may show that."""

import re
from collections import Counter

import psycopg
import pytest

from harness import until

TOTALS = "SELECT g, name, count(*) AS n, sum(x) AS total, avg(x) AS mean FROM t GROUP BY g, name"


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, g int, name text, x int, big bigint)")
    return cluster


def churn(cluster, turn, rows=3000, groups=700):
    """Some groups grow, some change only their sums, and some go."""
    first = turn * rows
    cluster.sql(
        f"""INSERT INTO t SELECT i, nullif(i % {groups}, 5), 'n' || i % 2, nullif(i % 11, 0), 0
            FROM generate_series({first}, {first + rows - 1}) i""",
        f"UPDATE t SET x = x + 7 WHERE k % 13 = {turn % 13}",
        f"DELETE FROM t WHERE g % 9 = {turn % 9}",
    )


def finalized_in_epochs(cluster, view="v"):
    """How many changes the view's last flow has been given since its backfill."""
    plan = "\n".join(line for [line] in cluster.sql(f"EXPLAIN ANALYZE MATERIALIZED VIEW {view}"))
    return int(re.findall(r"maintenance: rows=(\d+)", plan)[-1])


def assert_same(cluster, query, read="SELECT * FROM {}"):
    expected = Counter(cluster.sql(read.format(f"({query}) v")))
    assert expected and Counter(cluster.sql(read.format("v"))) == expected


@pytest.mark.parametrize("query", [TOTALS, f"{TOTALS} HAVING sum(x) > 20 OR g < 9"])
def test_every_kind_of_read_is_exact_though_no_epoch_has_computed_a_row(cluster, query):
    churn(cluster, 0, rows=30_000, groups=20_000)
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    for turn in range(10, 13):
        churn(cluster, turn)
        for read in [
            "SELECT * FROM {}",
            "SELECT count(*) FROM {}",
            "SELECT mean FROM {} WHERE g = 8 AND name = 'n0'",
            "SELECT total, g FROM {} WHERE g BETWEEN 4 AND 40",
            "SELECT name FROM {} WHERE g IS NULL OR total > 50",
        ]:
            assert_same(cluster, query, read)
    assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []
    assert finalized_in_epochs(cluster) == 0


def test_pending_totals_follow_their_partitions(cluster):
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TOTALS}")
    churn(cluster, 0)
    cluster.kill()
    cluster.start()
    assert_same(cluster, TOTALS)
    cluster.join("worker-new")
    until(lambda: "worker-new" in cluster.shares(), "the new worker has its share")
    churn(cluster, 1)
    assert_same(cluster, TOTALS)
    assert finalized_in_epochs(cluster) == 0


@pytest.mark.parametrize(
    ("reader", "read", "expected"),
    [
        (
            "MATERIALIZED VIEW w AS SELECT n, max(total) FROM v GROUP BY n",
            "SELECT * FROM w",
            "n, max(total) FROM {} GROUP BY n",
        ),
        (
            "MATERIALIZED VIEW w AS SELECT g, sum(x) FROM t GROUP BY g",
            "SELECT * FROM w",
            "g, sum(total) FROM {} GROUP BY g",
        ),
        ("INDEX w ON v (n) INCLUDE (g)", "SELECT g FROM v WHERE n = 4", "g FROM {} WHERE n = 4"),
    ],
)
def test_a_reader_gets_the_pending_totals_and_they_are_deferred_again_once_it_has_gone(cluster, reader, read, expected):
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TOTALS}")
    churn(cluster, 0)
    cluster.sql(f"CREATE {reader}")
    for turn in [1, 2]:
        assert Counter(cluster.sql(read)) == Counter(cluster.sql("SELECT " + expected.format(f"({TOTALS}) v"))) != {}
        churn(cluster, turn)
    cluster.sql(f"DROP {reader.partition(' w ')[0]} w")
    finalized = finalized_in_epochs(cluster)
    churn(cluster, 3)
    assert_same(cluster, TOTALS)
    assert finalized_in_epochs(cluster) == finalized > 0


def test_a_subscriber_gets_the_pending_totals_once(cluster):
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TOTALS}")
    churn(cluster, 0)
    with cluster.connect() as connection:
        connection.execute("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE v")
        rows, reached = Counter(), -1
        for turn in [1, 2, 3]:
            now = cluster.value("SELECT current_epoch()")
            while reached < now:
                for epoch, weight, *row in connection.execute("FETCH ALL c WITH (timeout = '20ms')"):
                    rows[tuple(row)] += weight
                    reached = reached if weight else epoch
            assert rows == Counter(cluster.sql(TOTALS))
            churn(cluster, turn)


def test_the_planner_knows_the_size_of_a_view_whose_totals_are_all_pending(cluster):
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TOTALS}")
    churn(cluster, 0)
    plan = "\n".join(line for [line] in cluster.sql("EXPLAIN CREATE MATERIALIZED VIEW w AS SELECT n FROM v"))
    assert int(re.findall(r"rows=(\d+)", plan)[0]) == pytest.approx(cluster.value("SELECT count(*) FROM v"), rel=0.2)


def test_a_sum_that_overflows_fails_reads_of_other_groups_too_until_it_fits_again(cluster):
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT g, sum(big)::bigint AS total FROM t GROUP BY g")
    other = "SELECT total FROM v WHERE g = 2"
    cluster.sql("INSERT INTO t (k, g, big) VALUES (0, 2, 1)")
    for k in [1, 2, 3]:
        cluster.sql(f"INSERT INTO t (k, g, big) VALUES ({k}, 1, {2**61})")
    assert cluster.value(other) == 1 and finalized_in_epochs(cluster) == 0
    cluster.kill()
    cluster.start()
    cluster.sql(f"INSERT INTO t (k, g, big) VALUES (4, 1, {2**61})")
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        cluster.sql(other)
    cluster.sql("DELETE FROM t WHERE k = 1")
    assert sorted(cluster.sql("SELECT * FROM v")) == [(1, 3 * 2**61), (2, 1)]


def test_a_view_whose_last_step_may_fail_is_never_deferred(cluster):
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT g, 10 / sum(x) AS share FROM t GROUP BY g")
    cluster.sql("INSERT INTO t (k, g, x) VALUES (0, 1, 0), (1, 2, 5)")
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.sql("SELECT share FROM v WHERE g = 2")


def test_groups_that_change_only_once_are_soon_finalized_in_epochs(launch):
    cluster, query = launch(workers=1), "SELECT k / 2 AS g, count(*) FROM t GROUP BY 1"
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY)", f"CREATE MATERIALIZED VIEW v AS {query}")
    for first in range(0, 400_000, 20_000):
        before = finalized_in_epochs(cluster)
        cluster.sql(f"INSERT INTO t SELECT generate_series({first}, {first + 19_999})")
    cluster.sql("INSERT INTO t VALUES (-2)")
    assert finalized_in_epochs(cluster) > before > 0
    assert_same(cluster, query)


def test_a_large_change_may_retract_rows_whose_totals_are_still_pending(launch):
    cluster, query = launch(workers=1), "SELECT k / 2 AS g, count(*) AS n, sum(x), avg(x) FROM t GROUP BY 1"
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, x int)", "INSERT INTO t SELECT generate_series(0, 199999, 2), 1")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}", "INSERT INTO t SELECT generate_series(-999, 999, 2), 7")
    cluster.sql("DELETE FROM t WHERE k > 2000 OR k % 3 = 0")
    assert_same(cluster, query)
    cluster.sql("CREATE MATERIALIZED VIEW w AS SELECT * FROM v", f"CREATE MATERIALIZED VIEW twin AS {query}")
    for view in ["v", "w", "twin"]:
        assert Counter(cluster.sql(f"SELECT * FROM {view}")) == Counter(cluster.sql(query))
