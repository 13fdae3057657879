"""Times a workload's views under heavy load, and the same queries in DuckDB on its own tables.

Any row is as likely to change as another. A view's time runs from CREATE MATERIALIZED VIEW until another worker has
read a row. The load then stops, and all the view's rows are compared with DuckDB's.
"""

import argparse
import contextlib
import json
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa

from tpc import BATCH_ROWS, Producer, cluster, pin

CORES = 4
TICK_S = 0.1
#: The live load repeats after this many ticks. Its second half gives the rows of its first half other values.
CYCLE_TICKS = 200
#: The types that Seamline's columns have, where DuckDB's names won't do.
TYPES = {"JSON": "jsonb", "DOUBLE": "float8"}


@dataclass
class Draws:
    """SQL for the random values of a row, which follow from its number `i`, its `version` and a `salt`."""

    seed: int

    def even(self, salt: int, count: int) -> str:
        return f"(hash(hash(i, {self.seed + salt}) // 2 + version) % {count})::bigint"

    def skewed(self, salt: int, count: int) -> str:
        return f"floor({count} * pow({self.even(salt, 10**9)} / 1e9, 3))::bigint"

    def money(self, salt: int, cents: int) -> str:
        return f"({self.even(salt, cents)} * 0.01)::decimal(12, 2)"

    def uuid(self, number: str) -> str:
        return f"md5(({number} + {self.seed})::text)::uuid"


@dataclass
class Workload:
    """Some tables, of which each has its first column as its key, and views of them."""

    name: str
    description: str
    #: Each table's share of all rows, and of the changes.
    shares: dict[str, float]
    #: Gives each table's select list, from the tables' sizes.
    columns: Callable[[Draws, dict[str, int]], dict[str, str]]
    queries: dict[str, str]
    rows: int
    rate: int
    #: That of each of the two workers. DuckDB gets as much as both.
    memory_mib: int
    #: Whether both systems' files are kept out of the page cache.
    evicts_files: bool


@contextlib.contextmanager
def evicting(folder: str) -> Iterator[None]:
    """Drops the files under `folder` from the page cache, twice a second. The kernel keeps dirty pages."""

    def evict() -> None:
        while not stopped.wait(0.5):
            for path in (Path(parent, name) for parent, _, names in os.walk(folder) for name in names):
                with contextlib.suppress(OSError), path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    stopped, thread = threading.Event(), threading.Thread(target=evict)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


class LiveLoad:
    """Replaces random rows of every table. Its batches are made beforehand, so that sending them takes little time."""

    def __init__(
        self, db: duckdb.DuckDBPyConnection, producers: dict[str, Producer], batches: dict[str, list[pa.RecordBatch]]
    ) -> None:
        self.db, self.producers, self.batches, self.ticks, self.is_stopped = db, producers, batches, 0, False

    def start(self) -> None:
        self.first, self.began, self.is_stopped = self.ticks, time.perf_counter(), False
        self.thread = threading.Thread(target=self.send, daemon=True)
        self.thread.start()

    def send(self) -> None:
        while not self.is_stopped:
            for table, batches in self.batches.items():
                self.producers[table].send(batches[self.ticks % CYCLE_TICKS])
            self.ticks += 1
            time.sleep(max(0, self.began + (self.ticks - self.first) * TICK_S - time.perf_counter()))

    def stop(self) -> float:
        """Makes the same changes in DuckDB. Returns the share of its rate that Seamline took."""
        self.is_stopped = True
        self.thread.join()
        share = (self.ticks - self.first) * TICK_S / (time.perf_counter() - self.began)
        for table, batches in self.batches.items():
            self.producers[table].await_commit()
            # No row is twice in half a cycle, and every row is once.
            latest = pa.Table.from_batches(
                batches[tick % CYCLE_TICKS] for tick in range(self.first, self.ticks)[-CYCLE_TICKS // 2 :]
            )
            key = latest.column_names[0]
            self.db.register("latest", latest)
            keys = f"SELECT cast_to_type({key}, (SELECT {key} FROM {table})) FROM latest"
            self.db.execute(f"DELETE FROM {table} WHERE {key} IN ({keys})")
            self.db.execute(f"INSERT INTO {table} FROM latest")
        return share


def prepare(db: duckdb.DuckDBPyConnection, workload: Workload, rows: int, rate: int) -> dict[str, list[pa.RecordBatch]]:
    """Fills DuckDB's tables, and returns the batches of one cycle of the live load."""
    sizes, batches = {table: int(rows * share) for table, share in workload.shares.items()}, {}
    columns = workload.columns(Draws(random.getrandbits(30)), sizes)
    for table, size in sizes.items():
        select = f"SELECT {columns[table]} FROM"
        db.execute(f"CREATE TABLE {table} AS {select} (SELECT range AS i, 0 AS version FROM range({size}))")
        per_tick = max(1, round(rate * workload.shares[table] * TICK_S))
        chosen = f"SELECT range AS i FROM range({size}) ORDER BY hash(range) LIMIT {per_tick * CYCLE_TICKS // 2}"
        changes = f"{select} ({chosen}), (VALUES (1), (2)) v (version) ORDER BY version, hash(i)"
        [changes] = db.sql(changes).to_arrow_table().combine_chunks().to_batches()
        batches[table] = [changes.slice(tick * per_tick, per_tick) for tick in range(CYCLE_TICKS)]
    return batches


def load(db: duckdb.DuckDBPyConnection, worker: dict[str, str], connection: psycopg.Connection, table: str) -> Producer:
    columns = [column[:2] for column in db.execute(f"DESCRIBE {table}").fetchall()]
    definitions = ", ".join(f"{name} {TYPES.get(kind, kind)}" for name, kind in columns)
    connection.execute(f"CREATE TABLE {table} ({definitions}, PRIMARY KEY ({columns[0][0]}))")
    batches = db.sql(f"FROM {table}").to_arrow_reader(BATCH_ROWS)
    producer = Producer(worker, table, batches.schema)
    for batch in batches:
        producer.send(batch)
    producer.await_commit()
    return producer


def time_duckdb(db: duckdb.DuckDBPyConnection, query: str) -> float:
    began = time.perf_counter()
    db.execute(f"CREATE OR REPLACE TEMPORARY TABLE result AS {query}")
    return time.perf_counter() - began


def time_view(
    db: duckdb.DuckDBPyConnection, creator: psycopg.Connection, reader: psycopg.Connection, live: LiveLoad, query: str
) -> dict[str, object]:
    live.start()
    time.sleep(2)
    began = time.perf_counter()
    try:
        creator.execute(f"CREATE MATERIALIZED VIEW timed AS {query}")
        reader.execute("SELECT * FROM timed LIMIT 1")
        result: dict[str, object] = {"ready_s": round(time.perf_counter() - began, 2)}
    except psycopg.Error as error:
        result = {"error": str(error)[:200]}
    time.sleep(1)
    result["share_of_rate"] = round(live.stop(), 2)
    if "error" not in result:
        answer = Counter(reader.execute("SELECT * FROM timed").fetchall())
        result |= {"rows": answer.total(), "is_exact": answer == Counter(db.execute(query).fetchall())}
    creator.execute("DROP MATERIALIZED VIEW IF EXISTS timed")
    return result


def main(workload: Workload) -> None:
    parser = argparse.ArgumentParser(prog=f"peers/run {workload.name}", description=workload.description)
    parser.add_argument("--rows", type=int, default=workload.rows, help="the rows of all tables (%(default)s)")
    parser.add_argument(
        "--rate", type=int, default=workload.rate, help="changes a second, up to a tenth of the rows (%(default)s)"
    )
    parser.add_argument(
        "--views",
        type=lambda text: text.split(","),
        default=list(workload.queries),
        metavar="NAME,...",
        help="which to time (all)",
    )
    options = parser.parse_args()
    if options.rate * CYCLE_TICKS / 2 * TICK_S > options.rows:
        parser.error("--rate may be a tenth of --rows at most")
    cores = sorted(os.sched_getaffinity(0))
    pin(cores[-CORES:])
    with (
        tempfile.TemporaryDirectory(prefix=f"seamline-{workload.name}-") as folder,
        cluster(None, cores[-CORES:], f"{workload.memory_mib}MiB", folder) as workers,
        evicting(folder) if workload.evicts_files else contextlib.nullcontext(),
    ):
        db = duckdb.connect(Path(folder, "tables.duckdb"), config={"threads": CORES})
        db.execute("SET enable_progress_bar = false")
        batches = prepare(db, workload, options.rows, options.rate)
        db.execute(f"CHECKPOINT; SET memory_limit = '{2 * workload.memory_mib}MiB'")
        duckdb_s = {name: min(time_duckdb(db, workload.queries[name]) for _ in range(2)) for name in options.views}
        db.execute("RESET memory_limit")
        pin(cores[:-CORES] or cores)
        # All views have one name, so no statement may be prepared.
        creator, reader = (
            psycopg.connect(worker["sql"], autocommit=True, prepare_threshold=None) for worker in workers[:2]
        )
        producers = {table: load(db, random.choice(workers), creator, table) for table in workload.shares}
        if workload.evicts_files:
            os.sync()
        live, are_exact = LiveLoad(db, producers, batches), True
        for name in options.views:
            result = time_view(db, creator, reader, live, workload.queries[name]) | {
                "duckdb_s": round(duckdb_s[name], 2)
            }
            are_exact &= bool(result.get("is_exact", False))
            print(name, json.dumps(result), flush=True)
        for producer in producers.values():
            producer.writer.close()
    sys.exit(not are_exact)
