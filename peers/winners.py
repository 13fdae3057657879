"""The worst case for minimums, maximums and top-Ns: their winners are deleted again and again.

Each attack creates two views on the benchmark's bids, and deletes bids in some order. It reports the worst
staleness and the workers' processor time, checks both views against DuckDB, and puts the bids back.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

import duckdb
import psycopg

from ordered import processor_s
from tpc import CORES, Producer, StalenessWatch, answer, cluster, load, open_duckdb

VIEWS = {"extremes": 3, "top_bids": 2}
SECONDS = 20
#: For each attack, the order in which bids go, how many go at a time, and how often.
ATTACKS = {
    "at_random": ("hash(bid_id)", 5000, 80),
    "winners": ("amount_cents DESC", 5000, 80),
    "small_groups": ("carrier_id DESC", 100, 80),
    "bulk": ("amount_cents DESC", 1_000_000, 1),
}


def attack(db: duckdb.DuckDBPyConnection, queries: dict[str, str], workers: list[dict[str, str]], name: str) -> bool:
    """Runs one attack, and says whether the views stayed exact."""
    (order, rows, times), connection = ATTACKS[name], psycopg.connect(workers[0]["sql"], autocommit=True)
    doomed = db.sql(f"FROM bids ORDER BY {order} LIMIT {rows * times}").to_arrow_table().combine_chunks()
    for view in VIEWS:
        connection.execute(f"CREATE MATERIALIZED VIEW {view} AS {queries[view]}")
    producer, watch = Producer(workers[0], "bids", doomed.schema), StalenessWatch(workers[-1])
    watch.start()
    began, spent_s = time.perf_counter(), processor_s(workers)
    for tick in range(times):
        for batch in doomed.slice(tick * rows, rows).to_batches(50_000):
            producer.send(batch, delete=True)
        time.sleep(max(0, began + SECONDS * (tick + 1) / times - time.perf_counter()))
    producer.await_commit()
    spent_s, is_exact = processor_s(workers) - spent_s, True
    watch.stopped.set()
    db.register("doomed", doomed)
    for view, width in VIEWS.items():
        rest = f"(WITH bids AS (FROM main.bids ANTI JOIN doomed USING (bid_id)) {queries[view]})"
        is_exact &= answer(connection, view, width) == answer(db, rest, width)
        connection.execute(f"DROP MATERIALIZED VIEW {view}")
    print(f"{name}: worst_staleness_s={watch.worst_s:.2f} processor_s={spent_s:.1f} exact={is_exact}", flush=True)
    for batch in doomed.to_batches(50_000):
        producer.send(batch)
    producer.await_commit()
    producer.writer.close()
    return is_exact


def main() -> None:
    parser = argparse.ArgumentParser(prog="peers/run winners", description=__doc__)
    parser.add_argument("--scale", type=float, default=10, help="the tables' rows, in units of 4M (10)")
    parser.add_argument("--cores", type=int, default=CORES, help="Seamline's cores, with a worker for every two (8)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="seamline-winners-") as folder:
        db, queries = open_duckdb("stateful", options.scale, Path(folder), options.cores)
        with cluster(None, sorted(os.sched_getaffinity(0))[-options.cores :]) as workers:
            db.execute("DROP TABLE tracking; DROP TABLE shipments")
            load(db, workers, psycopg.connect(workers[0]["sql"], autocommit=True))
            verdicts = [attack(db, queries, workers, name) for name in ATTACKS]
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
