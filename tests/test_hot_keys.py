"""A key that has a large part of a table's rows: its minimums and top-Ns are spread over all workers, and its joins too."""

from harness import patiently

ROWS = 1_200_000
VIEWS = {
    "extremes": "SELECT key, min(n), max(n), count(*) FROM t GROUP BY key",
    "best": "SELECT key, id FROM (SELECT *, rank() OVER (PARTITION BY key ORDER BY n DESC) AS place FROM t) it WHERE place <= 3",
    "joined": "SELECT keys.n, count(*), sum(t.id % (keys.n + 5)) FROM t JOIN keys USING (key) GROUP BY 1",
    "previous": "SELECT key, sum(id - before) FROM (SELECT *, lag(id) OVER (PARTITION BY key ORDER BY id) AS before FROM t) it GROUP BY 1",
}


def test_views_of_a_hot_key_are_spread_and_exact(launch):
    cluster = launch(workers=2, threads=2)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, key int, n int)", "CREATE TABLE keys (key int PRIMARY KEY, n int)")
    cluster.sql("INSERT INTO keys SELECT g, g % 7 FROM generate_series(0, 99) g")
    cluster.sql(f"INSERT INTO t SELECT g, CASE WHEN g % 8 > 0 THEN 0 ELSE g % 101 END, g / 3 FROM generate_series(1, {ROWS}) g")
    cluster.sql("DELETE FROM t WHERE id % 200 = 0")
    for name, query in VIEWS.items():
        cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW {name} AS {query}")
        plan = "\n".join(line for [line] in cluster.sql(f"EXPLAIN (COSTS OFF) MATERIALIZED VIEW {name}"))
        assert ("exchange by (key, shard)" in plan) == (name in ["extremes", "best"]), plan
    for change in ["FLUSH", f"DELETE FROM t WHERE id <= 40 OR id > {ROWS - 40}", "UPDATE t SET key = 5 WHERE id BETWEEN 41 AND 60"]:
        patiently(cluster.sql, change)
        for name, query in VIEWS.items():
            assert sorted(cluster.sql(f"SELECT * FROM {name}")) == sorted(cluster.sql(query)), name
