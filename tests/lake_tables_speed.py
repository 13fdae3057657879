"""Times Delta Lake and Iceberg beside plain Parquet: `python tests/lake_tables_speed.py [millions of rows]`.

Set `SEAMLINE` to a release build. The plain files are copies of each table's own. Each is loaded five times in turn.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

import duckdb
import pyarrow.parquet as pq
from deltalake import write_deltalake

from file_forms_speed import CHECK, FLAT, ROWS
from harness import Cluster
from harness.iceberg import local_catalog
from load_speed import processor_seconds
from loading.test_delta_tables import VECTORS, actions, delete_by_vector
from loading.test_iceberg_tables import add_deletes

FILES = 8


def write_tables(folder, rows):
    """Yields each table's name, folder and format, and the condition on its live rows."""
    parts = [rows.slice(start, len(rows) // FILES) for start in range(0, len(rows), len(rows) // FILES)]
    iceberg = local_catalog(folder).create_table("shop.orders", rows.schema)
    for part in parts:
        write_deltalake(folder / "delta", part, mode="append", configuration=VECTORS)
        iceberg.append(part)
    yield "delta", folder / "delta", "delta", "true"
    yield "iceberg", folder / "shop/orders", "iceberg", "true"
    for add in actions(folder / "delta", "add"):
        ids = pq.read_table(folder / "delta" / add["path"], columns=["id"])["id"].to_pylist()
        delete_by_vector(folder / "delta", add, [row for row, id in enumerate(ids) if id % 10 == 0])
    yield "delta_with_vectors", folder / "delta", "delta", "id % 10 > 0"
    add_deletes(iceberg, duckdb.sql("SELECT id FROM rows WHERE id % 10 = 0").to_arrow_table(), {"id": 1}, FILES + 1)
    yield "iceberg_with_equality_deletes", folder / "shop/orders", "iceberg", "id % 10 > 0"


def load(cluster, path, options):
    """The seconds that it takes, on the clock and of all nodes' processors."""
    cluster.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({', '.join(' '.join(it) for it in FLAT.items())})")
    start, before = time.monotonic(), processor_seconds(cluster)
    cluster.sql(f"COPY t FROM '{path}' ({options})")
    return time.monotonic() - start, processor_seconds(cluster) - before


def measure(folder, count):
    rows = duckdb.sql(f"SELECT {', '.join(FLAT)} FROM ({ROWS.format(count)})").to_arrow_table()
    with Cluster(external=folder, workers=2, memory="2GiB", barrier_interval="250ms") as cluster:
        for name, table, format, condition in write_tables(folder, rows):
            if not (plain := folder / f"plain_{format}").exists():
                plain.mkdir()
                for file in table.rglob("*.parquet"):
                    shutil.copy(file, plain)
            of_plain, of_table = [], []
            for _ in range(5):
                of_plain.append(load(cluster, plain, "FORMAT parquet, PLAIN_FILES"))
                of_table.append(load(cluster, table, f"FORMAT {format}"))
            assert cluster.sql(CHECK) == duckdb.sql(CHECK.replace("FROM t", f"FROM rows WHERE {condition}")).fetchall()
            for unit, theirs, ours in zip(
                ["clock", "processor"], zip(*of_plain, strict=True), zip(*of_table, strict=True), strict=True
            ):
                spans = [f"{median(it):.2f} ({min(it):.2f} to {max(it):.2f})" for it in (theirs, ours)]
                print(
                    f"{name} {unit}: plain {spans[0]}, table {spans[1]}, ratio {median(ours) / median(theirs):.2f}",
                    flush=True,
                )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        measure(Path(folder), int(float(sys.argv[1] if sys.argv[1:] else 4) * 1e6))
