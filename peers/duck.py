"""DuckDB, the limit: it computes each view once, from its own tables in memory into another.

Loading the tables is not timed, and each time is the median of three tries. Run with the folder of an export.
"""

import json
import re
import shutil
import statistics
import sys
import time
from os import sched_getaffinity
from pathlib import Path

import duckdb
import pyarrow as pa

TRIES = 3


def convert(data):
    """Replaces each table's folder of Arrow files with one Parquet file."""
    for folder in [path for path in data.iterdir() if path.is_dir()]:
        parts = [pa.ipc.open_file(pa.memory_map(str(path))).read_all() for path in sorted(folder.iterdir())]
        duckdb.from_arrow(pa.concat_tables(parts)).write_parquet(f"{folder}.parquet")
        shutil.rmtree(folder)


def views(data):
    """Each view's query, by its name."""
    return dict(re.findall(r"CREATE MATERIALIZED VIEW (\w+) AS\s(.*?);", (data / "views.sql").read_text(), re.S))


def connect(data):
    """A database in which the export's tables can be read by their names."""
    db = duckdb.connect(config={"threads": len(sched_getaffinity(0))})
    db.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET enable_progress_bar = false")
    # A view's rows have no order, so DuckDB needn't keep one either.
    db.execute("SET preserve_insertion_order = false")
    for file in data.glob("*.parquet"):
        db.execute(f"CREATE TABLE {file.stem} AS FROM '{file}'")
    return db


def seconds(db, name, query):
    db.execute(f"DROP TABLE IF EXISTS {name}")
    began = time.perf_counter()
    db.execute(f"CREATE TABLE {name} AS {query}")
    return time.perf_counter() - began


def main(data):
    db = connect(data)
    tries = {name: [seconds(db, name, query) for _ in range(TRIES)] for name, query in views(data).items()}
    print(json.dumps({name: statistics.median(times) for name, times in tries.items()}))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
