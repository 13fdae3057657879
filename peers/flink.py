"""Flink, the like-for-like peer: a streaming job for each view, which could go on to maintain it.

Its inputs are changelogs, since the tables take updates and deletes; `tracking` only grows, and Flink is told so. It has
mini-batches, two-phase aggregation, and checkpoints every 2.5 s. What can fairly be given to it, is: state on the heap,
CSV files with only the columns that the view reads, results that are thrown away, a warm JVM, and the time of the same
job over no rows taken off. No Python runs in a job. Run with the folder of an export.
"""

import json
import os
import re
import shutil
import sys
import time
from pathlib import Path

from pyflink.common import Configuration
from pyflink.datastream import StreamExecutionEnvironment
from pyflink.table import ChangelogMode, Schema, StreamTableEnvironment, TableDescriptor

import duck

HEAP = "32g"
WARM_UP_ROWS = 100_000
KEYS = {"carriers": "carrier_id", "shipments": "shipment_id", "bids": "bid_id", "best_bid": "shipment_id"}
TYPES = {"VARCHAR": "STRING", "TIMESTAMP": "TIMESTAMP(3)"}
DIALECT = [
    ("date_trunc('day', t.recorded_at) AS day", "FLOOR(t.recorded_at TO DAY) AS `day`"),
    ("GROUP BY 1, 2", "GROUP BY c.region, FLOOR(t.recorded_at TO DAY)"),
    ("state", "`state`"),
]
SETTINGS = {
    "execution.runtime-mode": "streaming",
    "execution.checkpointing.interval": "2500 ms",
    # Or each job would end by waiting for a last checkpoint.
    "execution.checkpointing.checkpoints-after-tasks-finish": "false",
    "state.backend.type": "hashmap",
    "restart-strategy.type": "none",
    "pipeline.object-reuse": "true",
    "taskmanager.memory.network.min": "512 mb",
    "taskmanager.memory.network.max": "512 mb",
    "table.exec.mini-batch.enabled": "true",
    "table.exec.mini-batch.allow-latency": "1 s",
    "table.exec.mini-batch.size": "100000",
    "table.optimizer.agg-phase-strategy": "TWO_PHASE",
}


def add_input(db, tables, name, query, folder, limit):
    """Writes what `query` needs of a table as CSV, and makes that readable as `name`."""
    described = db.execute(f"DESCRIBE {name}").fetchall()
    columns = {column: TYPES.get(kind, kind) for column, kind, *_ in described if re.search(rf"\b{column}\b", query)}
    # Many small files, so that all of Flink's readers have work until the end.
    layout = "FORMAT csv, HEADER false, PER_THREAD_OUTPUT, FILE_SIZE_BYTES '2MB'"
    db.execute(f"COPY (SELECT {', '.join(columns)} FROM {name} {limit}) TO '{folder}' ({layout})")
    key = KEYS.get(name)
    fields = ", ".join(f"`{column}` {kind}{' NOT NULL' * (column == key)}" for column, kind in columns.items())
    tables.execute_sql(
        f"CREATE TABLE {name}_files ({fields}) WITH ('connector' = 'filesystem', 'format' = 'csv', 'path' = '{folder}')"
    )
    rows = tables.from_path(f"{name}_files")
    if key:
        schema = Schema.new_builder().primary_key(key) if key in columns else Schema.new_builder()
        rows = tables.from_changelog_stream(tables.to_data_stream(rows), schema.build(), ChangelogMode.all())
    tables.create_temporary_view(name, rows)


def seconds(db, query, scratch, limit=""):
    """How long a job takes to run `query` over its whole input."""
    scratch.mkdir()
    settings = Configuration()
    for key, value in {**SETTINGS, "execution.checkpointing.dir": scratch.with_name("checkpoints").as_uri()}.items():
        settings.set_string(key, value)
    streams = StreamExecutionEnvironment.get_execution_environment(settings)
    streams.set_parallelism(len(os.sched_getaffinity(0)))
    tables = StreamTableEnvironment.create(streams)
    for name in re.findall(r"(?:FROM|JOIN) (\w+)", query):
        add_input(db, tables, name, query, scratch / name, limit)
    for ours, theirs in DIALECT:
        query = query.replace(ours, theirs)
    result = tables.sql_query(query)
    schema = Schema.new_builder().from_row_data_type(result.get_schema().to_row_data_type()).build()
    began = time.perf_counter()
    result.execute_insert(TableDescriptor.for_connector("blackhole").schema(schema).build()).wait()
    took = time.perf_counter() - began
    shutil.rmtree(scratch)
    return took


def main(data):
    os.environ["JVM_ARGS"] = f"-Xms{HEAP} -Xmx{HEAP} -XX:+UseParallelGC"
    db, views, scratch = duck.connect(data), duck.views(data), data.resolve() / "flink"
    db.execute(f"CREATE TABLE best_bid AS {views['best_bid']}")
    times = {}
    for name, query in views.items():
        seconds(db, query, scratch, f"LIMIT {WARM_UP_ROWS}")
        start_up = seconds(db, query, scratch, "LIMIT 0")
        times[name] = max(seconds(db, query, scratch) - start_up, 0)
        print(f"Flink: {name} took {times[name]:.2f} s, besides {start_up:.2f} s to start", file=sys.stderr)
    print(json.dumps(times))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
