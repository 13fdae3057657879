"""A small view waits for nothing but its own work."""

import threading
import time

from harness import in_background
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
