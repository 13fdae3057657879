"""Times the queries of TPC-DS or TPC-H as new views, and in DuckDB on its own tables, on the same cores and rows.

Seamline's time runs from CREATE MATERIALIZED VIEW until another worker has read a row. Meanwhile rows of every table are
deleted and inserted again. Each view is then checked against DuckDB's answer, once every table has changed since it was
ready and all rows are back.
"""

import argparse
import contextlib
import json
import math
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from decimal import Decimal
from pathlib import Path

import duckdb
import duckdb_extension_tpcds
import psycopg
import pyarrow as pa
from pyarrow import flight

from duck import convert

CORES = 8
BATCH_ROWS = 50_000
#: The changes a second that the live load makes to all tables together, in proportion to their sizes.
CHANGES_PER_S = 20_000
#: Of a larger answer, only this many rows are compared, and its size.
CHECKED_ROWS = 50_000
#: How long the live load runs on with all views kept, before their upkeep is read.
UPKEEP_S = 10
ROOT = Path(__file__).parent.parent
#: The tables of each suite, and the file of its queries.
SUITES = {
    "tpcds": ("tpcds", None),
    "tpch": ("tpch", "tests/tpch/queries.sql"),
    "everyday": ("tpch", "tests/tpch/everyday.sql"),
    "stateful": ("bench", "peers/stateful.sql"),
}
#: The rows of the benchmark's tables at scale 1.
BENCH_ROWS = 4_000_000

#: The primary keys that are not just a table's first column.
KEYS = {
    "tracking": "shipment_id, seq",
    "partsupp": "ps_partkey, ps_suppkey",
    "lineitem": "l_orderkey, l_linenumber",
    "inventory": "inv_date_sk, inv_item_sk, inv_warehouse_sk",
    "store_sales": "ss_item_sk, ss_ticket_number",
    "store_returns": "sr_item_sk, sr_ticket_number",
    "catalog_sales": "cs_item_sk, cs_order_number",
    "catalog_returns": "cr_item_sk, cr_order_number",
    "web_sales": "ws_item_sk, ws_order_number",
    "web_returns": "wr_item_sk, wr_order_number",
}


def arguments():
    parser = argparse.ArgumentParser(prog="peers/run tpc", description=__doc__)
    add = parser.add_argument
    add("suite", choices=SUITES, help="the queries; everyday ones read TPC-H's tables, and stateful ones the benchmark's")
    add("--cores", type=int, default=CORES, help="the cores of each system; Seamline has a worker for every two (8)")
    add("--scale", type=float, default=10, help="the scale factor (10)")
    # Saves the time of the other queries; the saving was not measured. Off so that a total covers them all. Turn it on
    # while you work on a few. No journal entry covers it; the nearest is journal/join-rewrites.md.
    add("--only", type=lambda text: text.split(","), metavar="NAME,...", help="run just these queries")
    # Shows what maintaining all the views costs: TPC-H's took 31.9 s, against 12.5 to 13.0 s, and were 18.2 s stale
    # (journal/past-runs.md). Off so that each view is timed alone, as DuckDB's queries are. Turn it on to measure
    # maintenance. See journal/join-rewrites.md.
    add("--keep", action="store_true", help="keep each view while the later ones are built")
    # Times the backfills alone; the difference is not recorded. Off because the published figures are under load. Turn
    # it on to tell a backfill's cost from the load's. No journal entry covers it; the nearest is
    # journal/join-rewrites.md.
    add("--idle", action="store_true", help="run without the live load")
    # This saves generating the tables again, and --connect saves loading them; neither saving was measured. Both are
    # off so that a run starts afresh and leaves nothing behind. Turn them on for repeated runs. No journal entry covers
    # them; the nearest is journal/join-rewrites.md.
    add("--data", type=Path, metavar="DIR", help="keep the generated tables here, for later runs")
    add("--connect", type=Path, metavar="FILE", help="use the cluster of this cluster.json, and load it if it is empty")
    # Keeps each query's figures; the gain was not measured. Off because it writes a file. Turn it on to renew
    # peers/results. No journal entry covers it; the nearest is journal/join-rewrites.md.
    add("--out", type=Path, metavar="FILE", help="also write the results there, as JSON")
    return parser.parse_args()


def open_duckdb(suite, scale, folder, cores):
    """A database with the suite's tables, which are generated unless `folder` has them, and the suite's queries."""
    tables, queries = SUITES[suite]
    path = folder / f"{tables}-{scale:g}.duckdb"
    is_new, db = not path.exists(), duckdb.connect(path, config={"threads": cores})
    db.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET integer_division = true")
    db.execute("SET enable_progress_bar = false")
    if suite == "tpcds":
        db.execute(f"LOAD '{next(Path(duckdb_extension_tpcds.__path__[0]).rglob('*.duckdb_extension'))}'")
        if is_new:
            db.execute(f"CALL dsdgen(sf = {scale})")
        return db, {f"q{number}": text.strip().rstrip(";") for number, text in db.execute("FROM tpcds_queries()").fetchall()}
    if is_new:
        with tempfile.TemporaryDirectory(dir=folder) as files:
            generate(tables, scale, Path(files))
            for file in Path(files).glob("*.parquet"):
                db.execute(f"CREATE TABLE {file.stem} AS FROM '{file}'")
    return db, dict(re.findall(r"^-- (\w+)\n(.*?);", (ROOT / queries).read_text(), re.S | re.M))


def generate(tables: str, scale: float, folder: Path) -> None:
    """Writes the tables of TPC-H or of the benchmark to `folder`, as Parquet files."""
    if tables == "tpch":
        generator = shutil.which("tpchgen-cli") or Path(sys.executable).with_name("tpchgen-cli")
        command = [generator, "parquet", "-s", str(scale), "-o", folder]
    else:
        seed = str(random.getrandbits(32))
        command = [os.environ["SEAMLINE"], "bench", "--rows", str(int(scale * BENCH_ROWS)), "--seed", seed, "--export", folder]
    subprocess.run(command, check=True, capture_output=True)
    convert(folder)


@contextlib.contextmanager
def cluster(listing, cores, memory="4GiB", parent=None):
    """The workers of the cluster that `listing` describes, or else of a new one on `cores`."""
    with contextlib.ExitStack() as stack:
        if listing is None:
            folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="seamline-tpc-", dir=parent))
            flags = ["--workers", str(max(2, len(cores) // 2)), "--threads", "2", "--memory", memory, "--port", "0", "--dir", folder]
            pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), os.environ["SEAMLINE"]]
            up = stack.enter_context(subprocess.Popen([*pinned, "up", *flags], stdout=sys.stderr))
            stack.callback(up.terminate)
            listing = Path(folder, "cluster.json")
            while not listing.exists() and up.poll() is None:
                time.sleep(0.1)
        yield [node for node in json.loads(listing.read_text())["nodes"] if node["role"] == "worker"]


class Producer:
    """A stream of batches into one table."""

    def __init__(self, worker, table, schema):
        descriptor = flight.FlightDescriptor.for_path(table, f"tpc-{random.getrandbits(64)}")
        self.client, self.sent, self.acknowledged = flight.connect(worker["flight"]), 0, 0
        self.writer, self.reader = self.client.do_put(descriptor, schema.append(pa.field("_delete", pa.bool_())))

    def send(self, batch, delete=False):
        self.sent += 1
        metadata = pa.py_buffer(json.dumps({"offset": self.sent}).encode())
        self.writer.write_with_metadata(batch.append_column("_delete", pa.repeat(delete, len(batch))), metadata)

    def await_commit(self):
        while self.acknowledged < self.sent:
            self.acknowledged = json.loads(self.reader.read().to_pybytes())["offset"]


def load(db, workers, connection):
    """Creates and fills the tables that the cluster lacks. Returns the number of rows in each table."""
    existing = {name for (name,) in connection.execute("SELECT tablename FROM pg_tables")}
    tables = [name for (name,) in db.execute("SHOW TABLES").fetchall()]
    for table in set(tables) - existing:
        columns = [column[:2] for column in db.execute(f"DESCRIBE {table}").fetchall()]
        definitions = ", ".join(" ".join(column) for column in columns).replace("DOUBLE", "float8")
        connection.execute(f"CREATE TABLE {table} ({definitions}, PRIMARY KEY ({KEYS.get(table, columns[0][0])}))")
        batches = db.sql(f"FROM {table}").to_arrow_reader(BATCH_ROWS)
        producers = [Producer(worker, table, batches.schema) for worker in workers]
        for number, batch in enumerate(batches):
            producers[number % len(producers)].send(batch)
        for producer in producers:
            producer.await_commit()
            producer.writer.close()
    return {table: db.execute(f"SELECT count(*) FROM {table}").fetchall()[0][0] for table in tables}


class LiveLoad(threading.Thread):
    """Deletes some rows of every table in one epoch, and inserts them again in a later one, over and over."""

    def __init__(self, db, workers, sizes):
        super().__init__(daemon=True)
        self.shares = {table: size / sum(sizes.values()) for table, size in sizes.items()}
        sample = "FROM {} USING SAMPLE 200000 ROWS"
        self.rows = {table: db.sql(sample.format(table)).to_arrow_table().combine_chunks() for table in sizes}
        self.producers = {table: Producer(random.choice(workers), table, rows.schema) for table, rows in self.rows.items()}
        #: Held while any row is missing.
        self.all_rows_present = threading.Lock()
        #: The longest that a change has waited for its commit, in seconds.
        self.worst_wait_s = 0
        #: When the latest changes that have been committed were sent.
        self.committed_since = 0

    def run(self):
        cycle_s = 1
        while True:
            with self.all_rows_present:
                began, chosen = time.perf_counter(), {}
                for table, rows in self.rows.items():
                    count = min(math.ceil(CHANGES_PER_S * cycle_s / 2 * self.shares[table]), len(rows))
                    chosen[table] = rows.slice(random.randint(0, len(rows) - count), count).to_batches()[0]
                for delete in (True, False):
                    sent = time.perf_counter()
                    for table, batch in chosen.items():
                        self.producers[table].send(batch, delete)
                    for producer in self.producers.values():
                        producer.await_commit()
                    self.worst_wait_s = max(self.worst_wait_s, time.perf_counter() - sent)
                    self.committed_since = sent
                cycle_s = time.perf_counter() - began
            # Gives a check that is waiting its turn.
            time.sleep(0.01)

    def await_changes_after(self, moment):
        while self.is_alive() and self.committed_since < moment:
            time.sleep(0.005)


class StalenessWatch(threading.Thread):
    """The worst staleness of any ready view. A view that trails doesn't hold up commits, so their waits would miss it."""

    def __init__(self, worker):
        super().__init__(daemon=True)
        self.connection, self.stopped, self.worst_s = psycopg.connect(worker["sql"], autocommit=True), threading.Event(), 0

    def run(self):
        query = "SELECT coalesce(max(staleness_seconds), 0) FROM seamline.views WHERE state = 'ready'"
        while not self.stopped.wait(0.5):
            self.worst_s = max(self.worst_s, self.connection.execute(query).fetchone()[0])


def are_alike(ours, theirs):
    """DuckDB computes quotients and averages as floats."""
    if isinstance(theirs, float | Decimal) and ours is not None:
        return math.isclose(ours, theirs, rel_tol=1e-9 if isinstance(theirs, float) else 0, abs_tol=1e-9)
    return ours == theirs


def answer(connection, name, width):
    order = ", ".join(str(column + 1) for column in range(width))
    size = connection.execute(f"SELECT count(*) FROM {name}").fetchall()
    return size + connection.execute(f"SELECT * FROM {name} ORDER BY {order} LIMIT {CHECKED_ROWS}").fetchall()


def time_duckdb(db, query):
    """The faster of two runs, so that the tables are in memory, and the answer."""
    times = []
    for _ in range(2):
        began = time.perf_counter()
        db.execute(f"CREATE OR REPLACE TEMPORARY TABLE result AS {query}")
        times.append(time.perf_counter() - began)
    width = len(db.execute("DESCRIBE result").fetchall())
    rows = answer(db, "result", width)
    db.execute("DROP TABLE result")
    return min(times), width, rows


def pin(cores):
    for thread in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def run(options, folder):
    cores = sorted(os.sched_getaffinity(0))
    db, queries = open_duckdb(options.suite, options.scale, folder, options.cores)
    queries = {name: queries[name] for name in options.only or queries}
    pin(cores[-options.cores :])
    expected = {name: time_duckdb(db, query) for name, query in queries.items()}
    pin(cores[: -options.cores] or cores)

    results = {}
    with cluster(options.connect, cores[-options.cores :]) as workers:
        creator, reader = (psycopg.connect(worker["sql"], autocommit=True) for worker in workers[:2])
        live = LiveLoad(db, workers, load(db, workers, creator))
        if not options.idle:
            live.start()
        watch, ready_at = StalenessWatch(workers[-1]), {}
        watch.start()

        def check(name):
            _, width, rows = expected[name]
            live.await_changes_after(ready_at[name])
            with live.all_rows_present:
                ours = answer(reader, name, width)
            differing = [pair for pair in zip(ours, rows) if not all(map(are_alike, *pair))]
            results[name]["verdict"] = f"{len(differing)} rows differ, as {differing[0]}" if differing else "exact"
            stored = reader.execute("SELECT stored_bytes FROM seamline.views WHERE name = %s", [name]).fetchone()
            results[name]["stored_bytes"] = stored[0]
            creator.execute(f"DROP MATERIALIZED VIEW {name}")

        for name, query in queries.items():
            duckdb_s, width, _ = expected[name]
            began, columns = time.perf_counter(), ", ".join(f"c{column}" for column in range(width))
            try:
                creator.execute(f"CREATE MATERIALIZED VIEW {name} ({columns}) AS {query}")
                reader.execute(f"SELECT * FROM {name} LIMIT 1")
                ready_at[name] = time.perf_counter()
                results[name] = {"seconds": ready_at[name] - began, "duckdb_s": duckdb_s}
                if not options.keep:
                    check(name)
            except psycopg.Error as error:
                results[name] = {"verdict": str(error).splitlines()[0]}
            print(name, results[name], file=sys.stderr)
        if options.keep:
            time.sleep(UPKEEP_S)
            for name, cores, is_trailing in reader.execute("SELECT name, cpu_cores, \"trailing\" FROM seamline.views"):
                results.get(name, {}).update(upkeep_cores=cores, is_trailing=is_trailing)
            for name in ready_at:
                check(name)
        watch.stopped.set()
        if live.is_alive():
            live.all_rows_present.acquire()
    return {"queries": results, "worst_commit_wait_s": live.worst_wait_s, "worst_staleness_s": watch.worst_s}


def report(results):
    print("| query | Seamline, s | DuckDB, s | ratio | |\n| --- | --: | --: | --: | --- |")
    timed = {name: result for name, result in results["queries"].items() if "seconds" in result}
    for name, it in results["queries"].items():
        figures = f"{it['seconds']:.2f} | {it['duckdb_s']:.2f} | {it['seconds'] / it['duckdb_s']:.1f}" if name in timed else "| |"
        print(f"| {name} | {figures} | {it['verdict']} |")
    ours, theirs = (sum(result[field] for result in timed.values()) for field in ("seconds", "duckdb_s"))
    median = statistics.median(result["seconds"] / result["duckdb_s"] for result in timed.values())
    slow = [name for name, result in timed.items() if result["seconds"] > 10 * result["duckdb_s"] + 1]
    wrong = [name for name, result in results["queries"].items() if result["verdict"] != "exact"]
    print(f"over 10 times DuckDB plus a second: {' '.join(slow) or 'none'}; not exact: {' '.join(wrong) or 'none'}")
    stored, upkeep = (sum(it.get(field) or 0 for it in timed.values()) for field in ("stored_bytes", "upkeep_cores"))
    print(
        f"views={len(timed)} ready_total_s={ours:.1f} duckdb_total_s={theirs:.1f} ratio={ours / theirs:.2f}",
        f"median_ratio={median:.1f} worst_commit_wait_s={results['worst_commit_wait_s']:.2f}",
        f"worst_staleness_s={results['worst_staleness_s']:.2f} stored_gb={stored / 1e9:.2f}",
        *([f"upkeep_cores={upkeep:.1f}"] if upkeep else []),
    )
    return not wrong


def main():
    options = arguments()
    with tempfile.TemporaryDirectory(prefix="seamline-tpc-") as scratch:
        results = run(options, options.data or Path(scratch))
    if options.out:
        options.out.write_text(json.dumps(results) + "\n")
    sys.exit(not report(results))


if __name__ == "__main__":
    main()
