"""A small view waits for nothing but its own work."""

import threading
import time

from harness import in_background, until
from harness.loads import USUAL


def test_a_view_on_views_is_readable_while_their_tables_are_truncated_in_turn(launch):
    cluster, stopped = launch(**USUAL | {"workers": 2, "threads": 1}), threading.Event()
    tables = [f"t{number}" for number in range(4)]
    for table in tables:
        cluster.sql(
            f"CREATE TABLE {table} (x int)",
            f"CREATE MATERIALIZED VIEW of_{table} AS SELECT sum(x) AS {table} FROM {table}",
        )
    cluster.sql("CREATE MATERIALIZED VIEW joined AS SELECT * FROM of_t0, of_t1, of_t2, of_t3")

    def reload_each_second(table, due):
        with cluster.connect() as connection:
            while not stopped.wait(max(0, due - time.monotonic())):
                connection.execute(f"BEGIN; TRUNCATE {table}; INSERT INTO {table} VALUES (1), (2); COMMIT")
                due = max(due + 1, time.monotonic() + 0.5)

    reloads = [
        in_background(reload_each_second, table, time.monotonic() + 1.03 * at) for at, table in enumerate(tables)
    ]
    try:
        time.sleep(6)
        assert cluster.sql("SET statement_timeout = '30s'", "SELECT * FROM joined") == [(3, 3, 3, 3)]
    finally:
        stopped.set()
    for reload in reloads:
        reload.result()


def test_no_view_waits_for_the_index_of_one_whose_upstream_trails(launch):
    cluster = launch(workers=2, threads=1, barrier_interval="250ms")
    pairs = "SELECT count(*) AS n FROM events a JOIN events b ON a.k = b.k AND a.id + b.id = -1"
    cluster.sql(
        "CREATE TABLE events (id int PRIMARY KEY, k int)",
        f"CREATE MATERIALIZED VIEW pairs AS {pairs}",
        "CREATE TABLE facts AS SELECT n % 100000 AS k, n AS x FROM generate_series(1, 1500000) n",
        "CREATE TABLE keys AS SELECT n AS k, n AS y FROM generate_series(1, 100000) n",
    )
    join = "facts JOIN keys USING (k)"
    query = f"SELECT sum(x * 1.0 * y) FROM {join} WHERE x + y NOT IN (SELECT n FROM pairs)"
    cluster.create_view("builder", query, rate=0)
    cluster.sql("INSERT INTO events SELECT n, 7 FROM generate_series(1, 400000) n")
    until(lambda: cluster.view("pairs").trailing, "the upstream trails")
    cluster.set_rate("DEFAULT", "builder")
    cluster.sql(
        "SET statement_timeout = '60s'",
        f"CREATE OR REPLACE MATERIALIZED VIEW pairs AS SELECT count(nullif(x, y)) AS n FROM {join}",
    )
    assert cluster.value("SELECT n FROM pairs") == 14 * 99_999
