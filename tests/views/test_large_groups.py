"""Percentiles, modes and windows over groups of many blocks, compared with PostgreSQL as rows come and go."""

from collections import Counter

ROWS = 60_000
TABLE = "t (id int PRIMARY KEY, key int, n int, f float8, d numeric, s text, i interval, j jsonb, a int[], day date)"
#: Three rows in four have the key 0.
ROW = """g, CASE WHEN g % 4 > 0 THEN 0 ELSE nullif(g % 101, 7) END, CASE WHEN g % 9 > 0 AND g % 404 <> 8 THEN x END,
    (x - 5000) / 8.0, round(x / 100.0, 2), 'v' || x, x * interval '1 minute', to_jsonb(x % 150),
    ARRAY[x % 12, x % 101], date '2026-01-01' + x % 900"""
ANY_TYPE = ", ".join(
    f"({call} WITHIN GROUP (ORDER BY {column} {direction}))::text AS {call[:4]}_{column}_{direction}"
    for column in ["n", "f", "d", "s", "i", "j", "a", "day"]
    for direction in ["ASC", "DESC"]
    for call in ["percentile_disc(0.3)", "mode()"]
)
CONTINUOUS = """percentile_cont(0.5) WITHIN GROUP (ORDER BY n) AS median, count(*),
    (percentile_cont(ARRAY[0, 0.25, NULL, 0.75, 1]) WITHIN GROUP (ORDER BY f DESC))::text AS quartiles,
    percentile_cont(0.5) WITHIN GROUP (ORDER BY i) FILTER (WHERE n % 3 = 0) AS filtered"""


def totals_of(call):
    return f"SELECT key, count(w), sum(w * (id % 1000)::bigint) FROM (SELECT *, {call} AS w FROM t) it GROUP BY key"


VIEWS = {
    "any_type": f"SELECT key, {ANY_TYPE} FROM t GROUP BY key",
    "continuous": f"SELECT key, {CONTINUOUS} FROM t WHERE id % 10 > 0 GROUP BY ROLLUP (key)",
    "whole_table": f"SELECT {CONTINUOUS}, mode() WITHIN GROUP (ORDER BY n % 80) FROM t",
    "lags": totals_of("lag(n, 2) OVER (PARTITION BY key ORDER BY id) - lead(n) OVER (PARTITION BY key ORDER BY id)"),
    "running": totals_of(
        "sum(d) OVER (PARTITION BY key ORDER BY id) + row_number() OVER (PARTITION BY key ORDER BY id)"
    ),
    "ranks": totals_of("""rank() OVER (PARTITION BY id % 300 ORDER BY id / 1000)
        + sum(n) OVER (PARTITION BY id % 300 ORDER BY id / 1000)"""),
    "of_rows": totals_of(
        "max(id) OVER (PARTITION BY key ORDER BY s DESC, id ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING)"
    ),
    "of_peers": totals_of("count(*) OVER (PARTITION BY key ORDER BY f GROUPS BETWEEN 1 PRECEDING AND 2 FOLLOWING)"),
    "extremes": totals_of("""max(n) OVER (PARTITION BY key ORDER BY id)
        + ascii(right(min(s) OVER (ORDER BY id DESC), 1))
        + min(id) OVER (PARTITION BY key ORDER BY id) + nth_value(n, 30) OVER (PARTITION BY key ORDER BY id)"""),
    "of_values": totals_of("sum(id) OVER (PARTITION BY key ORDER BY n DESC RANGE BETWEEN 3 FOLLOWING AND 9 FOLLOWING)"),
}


def insert(first, last):
    numbers = f"SELECT g, (g::bigint * g % 30011)::int AS x FROM generate_series({first}, {last}) g"
    return f"INSERT INTO t SELECT {ROW} FROM ({numbers}) it"


def test_views_of_large_groups_equal_their_queries(launch, postgres):
    cluster = launch(workers=2, threads=1)
    with postgres.empty_schema() as reference:

        def write(statement):
            cluster.sql(statement)
            reference.execute(statement)

        write(f"CREATE TABLE {TABLE}")
        write(insert(1, ROWS))
        for name, query in VIEWS.items():
            cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        for change in [
            insert(ROWS + 1, ROWS + 300),
            "UPDATE t SET n = n + 7, f = -f, s = s || 'x', key = id % 3 WHERE id % 997 = 0",
            "DELETE FROM t WHERE id <= 3000 OR n BETWEEN 14000 AND 16000",
            "DELETE FROM t WHERE id <= 3010",
        ]:
            write(change)
            for name, query in VIEWS.items():
                ours, theirs = (
                    Counter(map(tuple, cluster.sql(f"SELECT * FROM {name}"))),
                    Counter(reference.execute(query)),
                )
                assert theirs and ours == theirs, (name, change)


def test_the_median_of_a_group_that_is_too_large_to_compute_whole(launch):
    cluster = launch(workers=1, memory="256MiB")
    cluster.sql("CREATE TABLE t (n int PRIMARY KEY)")
    for first in range(1, 1_000_000, 250_000):
        cluster.sql(f"INSERT INTO t SELECT generate_series({first}, {first + 249_999})")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM t")
    assert cluster.value("SELECT * FROM v") == 500_000.5
    cluster.sql("DELETE FROM t WHERE n <= 101")
    assert cluster.value("SELECT * FROM v") == 500_051
