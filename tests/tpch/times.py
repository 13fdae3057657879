"""Times TPC-H's queries as new views, and in DuckDB, by turns and on the same cores. From `tests/`:

    SEAMLINE=../target/release/seamline taskset -c 0-7 python -m tpch.times [SCALE [RUNS]]

It needs `duckdb` from PyPI. Seamline's time is from `CREATE` until another worker has read the view. Meanwhile orders and
their lines are taken away and put back, and the views before it are kept up. DuckDB reads Parquet from the page cache.
"""

import json
import math
import os
import random
import statistics
import sys
import tempfile
import threading
import time
from decimal import Decimal

import duckdb
import pyarrow as pa

from harness import Cluster, Stream, Table, in_background

from . import KEYS, QUERIES, columns, generate

BATCH_ROWS = 50_000
#: Of `orders`, and four times as many of `lineitem`, each tenth of a second.
CHANGED_ROWS = 200


class Producer:
    def __init__(self, cluster, name, rows, worker):
        cluster.sql(Table(name, columns(rows), KEYS[name]).definition())
        self.stream = Stream(cluster, name, rows.schema.append(pa.field("_delete", pa.bool_())), worker=worker)
        self.rows, self.offset = rows, 0

    def send(self, rows, delete=False):
        for batch in rows.append_column("_delete", pa.repeat(delete, len(rows))).to_batches(BATCH_ROWS):
            self.offset += 1
            self.stream.send_raw(batch, json.dumps({"offset": self.offset}))

    def settle(self):
        self.stream.await_offset(self.offset)


def churn(producers, stop):
    while not stop.is_set():
        shares = zip(producers, [CHANGED_ROWS, 4 * CHANGED_ROWS])
        taken = [it.rows.slice(random.randrange(len(it.rows) - count), count) for it, count in shares]
        for delete in (True, False):
            for producer, rows in zip(producers, taken):
                producer.send(rows, delete)
            time.sleep(0.1)


def are_alike(ours, theirs):
    """DuckDB's quotients are floats."""
    if isinstance(theirs, float) and isinstance(ours, Decimal):
        return math.isclose(ours, theirs, rel_tol=1e-12)
    return ours == theirs


def time_seamline(tables, answers):
    cores, seconds, stop = len(os.sched_getaffinity(0)), {}, threading.Event()
    flags = {"workers": 4, "threads": max(1, cores // 4), "memory": "4GiB", "partitions": 1024}
    with Cluster(**flags, barrier_interval="250ms") as cluster:
        producers = {name: Producer(cluster, name, rows, worker) for worker, (name, rows) in enumerate(tables.items())}
        for producer in producers.values():
            producer.send(producer.rows)
            producer.settle()
        changed = [producers["orders"], producers["lineitem"]]
        churning = in_background(churn, changed, stop)
        with cluster.connect(0) as creator, cluster.connect(1) as reader:
            for name, query in QUERIES.items():
                began = time.perf_counter()
                creator.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
                reader.execute(f"SELECT * FROM {name} LIMIT 1")
                seconds[name] = time.perf_counter() - began
        stop.set()
        churning.result()
        for producer in changed:
            producer.settle()
        for name, answer in answers.items():
            rows = sorted(cluster.sql(f"SELECT * FROM {name}"))
            assert len(rows) == len(answer) and all(all(map(are_alike, *pair)) for pair in zip(rows, answer)), name
    return seconds


def time_duckdb(folder):
    db, seconds = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))}), {}
    db.execute("SET parquet_metadata_cache = true")
    for name in KEYS:
        db.execute(f"CREATE VIEW {name} AS FROM '{folder}/{name}.parquet'")
    for name, query in QUERIES.items():
        began = time.perf_counter()
        db.execute(f"CREATE TABLE {name} AS {query}")
        seconds[name] = time.perf_counter() - began
    return seconds, {name: sorted(db.execute(f"FROM {name}").fetchall()) for name in QUERIES}


def main(scale=1, runs=3):
    ours, theirs = [], []
    with tempfile.TemporaryDirectory() as folder:
        tables = generate(scale, folder)
        for _ in range(int(runs)):
            seconds, answers = time_duckdb(folder)
            theirs.append(seconds)
            ours.append(time_seamline(tables, answers))
    print("| seconds | Seamline | each run | DuckDB | Seamline / DuckDB |\n| --- | --: | --: | --: | --: |")
    for name, wanted in [*((name, [name]) for name in QUERIES), ("**all 22**", QUERIES)]:
        a, b = ([sum(run[query] for query in wanted) for run in side] for side in (ours, theirs))
        each, (a, b) = ", ".join(f"{seconds:.2f}" for seconds in a), map(statistics.median, (a, b))
        print(f"| {name} | {a:.2f} | {each} | {b:.2f} | {a / b:.0f} |")


if __name__ == "__main__":
    main(*sys.argv[1:])
