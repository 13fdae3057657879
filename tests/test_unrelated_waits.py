"""A small view waits for nothing but its own work."""

import threading
import time

from harness import in_background
from harness.loads import USUAL


def test_a_view_on_two_views_is_readable_while_their_tables_are_truncated_in_turn(launch):
    cluster, stopped = launch(**USUAL | {"workers": 2, "threads": 1}), threading.Event()
    cluster.sql(
        "CREATE TABLE d (x int)",
        "CREATE TABLE e (x int)",
        "CREATE MATERIALIZED VIEW a AS SELECT sum(x) FROM d",
        "CREATE MATERIALIZED VIEW b AS SELECT max(x) FROM e",
        "CREATE MATERIALIZED VIEW joined AS SELECT * FROM a, b",
    )

    def reload_each_second(table, due):
        with cluster.connect() as connection:
            while not stopped.wait(max(0, due - time.monotonic())):
                connection.execute(f"BEGIN; TRUNCATE {table}; INSERT INTO {table} VALUES (1), (2); COMMIT")
                due = max(due + 1, time.monotonic() + 0.5)

    reloads = [in_background(reload_each_second, table, time.monotonic() + at) for table, at in [("d", 0), ("e", 1.1)]]
    try:
        time.sleep(5)
        assert cluster.sql("SET statement_timeout = '30s'", "SELECT * FROM joined") == [(3, 2)]
    finally:
        stopped.set()
    for reload in reloads:
        reload.result()
