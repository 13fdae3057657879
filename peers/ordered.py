"""Times views that depend on order within a key, and the same queries in DuckDB on its own tables.

While a view is built, new orders and a few new prices arrive. Its upkeep is the processor time that five more seconds of
those cost it. Then the load stops, and its answer is checked against DuckDB's.
"""

import argparse
import itertools
import json
import os
import threading
import time
from pathlib import Path

import duckdb
import psycopg

from tpc import CORES, Producer, cluster, load, pin

YEAR_US = 365 * 86400 * 10**6
#: The live load, in each of its ticks of 0.1 s.
ORDERS_PER_TICK, PRICES_PER_TICK = 100, 1
UPKEEP_S = 5

LATEST = "FROM prices p WHERE p.product = o.product AND p.since <= o.placed ORDER BY p.since DESC, p.id LIMIT 1"
AS_OF = "SELECT o.id, p.cents AS n FROM orders o ASOF {} JOIN prices p ON p.product = o.product AND p.since <= o.placed"
SOON_AFTER = "a.product = b.product AND b.placed > a.placed AND b.placed <= a.placed + interval '10 minutes'"
SLOT = "epoch_us({}) // 600_000_000"
WITH_SALES = "SELECT o.id, s.id AS n FROM orders o JOIN sales s ON"
WINDOW = "SELECT id, {} OVER (PARTITION BY {} ORDER BY placed, id {}) AS n FROM orders"
#: Each gives `id` and `n`. The second of a pair is for DuckDB, which would form all pairs for the first.
QUERIES = {
    "as_of_subquery": (f"SELECT id, (SELECT cents {LATEST}) AS n FROM orders o", AS_OF.format("LEFT")),
    "as_of_distinct_on": (
        "SELECT DISTINCT ON (o.id) o.id, p.cents AS n FROM orders o JOIN prices p"
        " ON p.product = o.product AND p.since <= o.placed ORDER BY o.id, p.since DESC, p.id",
        AS_OF.format(""),
    ),
    "time_range": "SELECT o.id, s.id AS n FROM orders o JOIN sales s"
    " ON s.product = o.product AND o.placed >= s.opened AND o.placed < s.closed",
    "band": (
        f"SELECT a.id, b.id AS n FROM orders a JOIN orders b ON {SOON_AFTER}",
        f"SELECT a.id, b.id AS n FROM (SELECT *, {SLOT.format('placed')} + unnest([0, 1]) AS slot FROM orders) a"
        f" JOIN orders b ON a.slot = {SLOT.format('b.placed')} AND {SOON_AFTER}",
    ),
    "band_without_key": "SELECT o.id, s.id AS n FROM orders o JOIN sales s"
    " ON o.placed BETWEEN s.opened AND s.opened + interval '10 seconds'",
    "or_join": (
        f"{WITH_SALES} s.id = o.customer OR s.code = o.id",
        f"{WITH_SALES} s.id = o.customer UNION ALL {WITH_SALES} s.code = o.id AND s.id <> o.customer",
    ),
    "lag_short": WINDOW.format("lag(quantity)", "customer", ""),
    "lag_long": WINDOW.format("lag(quantity)", "product", ""),
    "running_sum_short": WINDOW.format("sum(quantity)", "customer", ""),
    "running_sum_long": WINDOW.format("sum(quantity)", "product", ""),
    "running_sum_one": WINDOW.format("sum(quantity)", "1", ""),
    "moving_sum_long": WINDOW.format("sum(quantity)", "product", "ROWS 100 PRECEDING"),
}


def orders(ids, count):
    """Times rise with ids, and go on past the year for those of the live load. Low products are the more popular."""
    product = "floor(1000 * pow((hash(i, 1) % 1000000) / 1e6, 2))::int"
    return f"""SELECT i AS id, {product} AS product, (hash(i, 2) % {count // 10})::bigint AS customer,
        make_timestamp(i * {YEAR_US // count}) AS placed, (hash(i, 3) % 20)::int AS quantity FROM range{ids} r (i)"""


def prices(ids, count):
    return f"""SELECT i AS id, (hash(i, 4) % 1000)::int AS product, make_timestamp(i * {YEAR_US // count}) AS since,
        (hash(i, 5) % 10000)::int AS cents FROM range{ids} r (i)"""


def sales(count):
    """They last from a second to a day and a half."""
    return f"""SELECT i AS id, (hash(i, 6) % 1000)::int AS product, (hash(i, 7) % {10 * count})::bigint AS code,
        make_timestamp((hash(i, 8) % {YEAR_US})::bigint) AS opened,
        opened + to_seconds(pow(2, hash(i, 9) % 18)) AS closed FROM range({count}) r (i)"""


class LiveLoad(threading.Thread):
    """Appends to both databases until it is stopped."""

    def __init__(self, db, producers, rows):
        super().__init__(daemon=True)
        self.db, self.producers, self.rows, self.is_stopped = db.cursor(), producers, rows, False

    def run(self):
        tables = [("orders", orders, ORDERS_PER_TICK, self.rows), ("prices", prices, PRICES_PER_TICK, self.rows // 100)]
        began = time.perf_counter()
        for tick in itertools.takewhile(lambda _: not self.is_stopped, itertools.count(1)):
            for table, rows, count, size in tables:
                [[first]] = self.db.execute(f"SELECT count(*) FROM {table}").fetchall()
                added = rows((first, first + count), size)
                self.db.sql(f"INSERT INTO {table} {added}")
                self.producers[table].send(self.db.sql(added).to_arrow_table().to_batches()[0])
            time.sleep(max(0, began + tick / 10 - time.perf_counter()))
        for producer in self.producers.values():
            producer.await_commit()


def time_duckdb(db, query, limit_s):
    """The seconds and the processor seconds of the faster of two runs, or None if it takes too long."""
    times = []
    while len(times) < 2 and sum(wall for wall, _ in times) < 5:
        began, cpu, timer = time.perf_counter(), time.process_time(), threading.Timer(limit_s, db.interrupt)
        timer.start()
        try:
            db.execute(f"CREATE OR REPLACE TEMPORARY TABLE result AS {query}")
        except duckdb.InterruptException:
            return None
        finally:
            timer.cancel()
        times.append((time.perf_counter() - began, time.process_time() - cpu))
    return [round(seconds, 2) for seconds in min(times)]


def processor_s(workers):
    stats = [Path(f"/proc/{worker['pid']}/stat").read_text().rpartition(")")[2].split() for worker in workers]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def time_view(connection, workers, query):
    began, spent_s = time.perf_counter(), processor_s(workers)
    connection.execute(f"CREATE MATERIALIZED VIEW timed AS {query}")
    ready_s, cpu = time.perf_counter() - began, "SELECT cpu_seconds FROM seamline.views WHERE name = 'timed'"
    result = {"ready_s": round(ready_s, 2), "processor_s": round(processor_s(workers) - spent_s, 1)}
    connection.execute("FLUSH")
    [before], began = connection.execute(cpu).fetchone(), time.perf_counter()
    time.sleep(UPKEEP_S)
    connection.execute("FLUSH")
    [after] = connection.execute(cpu).fetchone()
    return result | {"upkeep_cores": round((after - before) / (time.perf_counter() - began), 3)}


def main():
    parser = argparse.ArgumentParser(prog="peers/run ordered", description=__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000, help="how many orders there are (10M)")
    # Saves the time of the other queries; the saving was not measured. Off so that a total covers them all. Turn it on
    # while you work on a few. No journal entry covers it; the nearest is journal/order-within-a-key.md.
    parser.add_argument("--only", type=lambda text: text.split(","), metavar="NAME,...", help="run just these queries")
    parser.add_argument("--limit", type=int, default=30, metavar="S", help="give a query up after this long (30)")
    options = parser.parse_args()
    rows, cores, db = options.rows, sorted(os.sched_getaffinity(0))[-CORES:], duckdb.connect(config={"threads": CORES})
    pin(cores)
    tables = {"orders": orders((0, rows), rows), "prices": prices((0, rows // 100), rows // 100), "sales": sales(rows // 10)}
    for table, query in tables.items():
        db.execute(f"CREATE TABLE {table} AS {query}")
    schemas = {name: db.sql(f"FROM {name} LIMIT 0").to_arrow_table().schema for name in ("orders", "prices")}
    with cluster(None, cores) as workers:
        connection = psycopg.connect(workers[0]["sql"], autocommit=True)
        load(db.cursor(), workers, connection)
        connection.execute(f"SET statement_timeout = '{options.limit}s'")
        producers = {name: Producer(workers[0], name, schema) for name, schema in schemas.items()}
        for name in options.only or QUERIES:
            ours, theirs = QUERIES[name] if isinstance(QUERIES[name], tuple) else [QUERIES[name]] * 2
            (live := LiveLoad(db, producers, rows)).start()
            try:
                result = time_view(connection, workers, ours)
            except psycopg.Error as error:
                result = {"error": str(error)[:60]}
            live.is_stopped = True
            live.join()
            result["duckdb_s"] = time_duckdb(db, theirs, options.limit)
            if "error" not in result and result["duckdb_s"] is not None:
                digest = "SELECT count(*), count(n), sum(n), sum(id % 1000 * (n % 1000)) FROM "
                answer = connection.execute(digest + "timed").fetchall()
                result |= {"rows": answer[0][0], "is_exact": answer == db.execute(digest + "result").fetchall()}
            connection.execute("DROP MATERIALIZED VIEW IF EXISTS timed")
            print(name, json.dumps(result), flush=True)
        for producer in producers.values():
            producer.writer.close()


if __name__ == "__main__":
    main()
