"""Times TPC-H's queries, or everyday ones, as new views and in DuckDB, by turns and on the same cores. From `tests/`:

    SEAMLINE=../target/release/seamline taskset -c 0-7 python -m tpch.times [SCALE [RUNS [everyday]]]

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

import duckdb
import pyarrow as pa

from harness import Cluster, Stream, Table, in_background

from . import KEYS, columns, generate, queries_in

BATCH_ROWS = 50_000
#: Of `orders`, and four times as many of `lineitem`, each tenth of a second.
CHANGED_ROWS = 200
#: Of a larger answer, only these first ones are compared, and how many it has.
CHECKED_ROWS = 50_000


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
    return math.isclose(ours, theirs, rel_tol=1e-11) if isinstance(theirs, float) else ours == theirs


def answer_of(connection, name):
    width = len(connection.execute(f"SELECT * FROM {name} LIMIT 1").description)
    order = ", ".join(str(column + 1) for column in range(width))
    count = connection.execute(f"SELECT count(*) FROM {name}").fetchall()
    return count + connection.execute(f"SELECT * FROM {name} ORDER BY {order} LIMIT {CHECKED_ROWS}").fetchall()


def time_seamline(queries, tables, answers):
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
            for name, query in queries.items():
                began = time.perf_counter()
                creator.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
                reader.execute(f"SELECT * FROM {name} LIMIT 1")
                seconds[name] = time.perf_counter() - began
        stop.set()
        churning.result()
        for producer in changed:
            producer.settle()
        with cluster.connect(1) as reader:
            for name, answer in answers.items():
                for ours, theirs in zip(answer_of(reader, name), answer, strict=True):
                    assert all(map(are_alike, ours, theirs)), (name, ours, theirs)
    return seconds


def time_duckdb(queries, folder):
    db, seconds = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))}), {}
    db.execute("SET parquet_metadata_cache = true")
    for name in KEYS:
        db.execute(f"CREATE VIEW {name} AS FROM '{folder}/{name}.parquet'")
    for name, query in queries.items():
        began = time.perf_counter()
        db.execute(f"CREATE TABLE {name} AS {query}")
        seconds[name] = time.perf_counter() - began
    return seconds, {name: answer_of(db, name) for name in queries}


def main(scale=1, runs=3, file="queries"):
    queries, ours, theirs = queries_in(file), [], []
    with tempfile.TemporaryDirectory() as folder:
        tables = generate(scale, folder)
        for _ in range(int(runs)):
            seconds, answers = time_duckdb(queries, folder)
            theirs.append(seconds)
            ours.append(time_seamline(queries, tables, answers))
    print("| seconds | Seamline | each run | DuckDB | Seamline / DuckDB |\n| --- | --: | --: | --: | --: |")
    for name, wanted in [*((name, [name]) for name in queries), (f"**all {len(queries)}**", queries)]:
        a, b = ([sum(run[query] for query in wanted) for run in side] for side in (ours, theirs))
        each, (a, b) = ", ".join(f"{seconds:.2f}" for seconds in a), map(statistics.median, (a, b))
        print(f"| {name} | {a:.2f} | {each} | {b:.2f} | {a / b:.1f} |")


if __name__ == "__main__":
    main(*sys.argv[1:])
