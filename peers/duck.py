"""DuckDB, the limit: it computes each view once, from Parquet of its own writing into a table in memory.

The files are in the page cache, and each time is the median of three tries. Run with the folder of an export.
"""

import json
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from os import sched_getaffinity
from pathlib import Path

import duckdb
import pyarrow as pa

TRIES = 3


def convert(data):
    """Replaces each Arrow file of an export with a Parquet file."""

    def one(path):
        with pa.memory_map(str(path)) as file, duckdb.connect(config={"threads": 1}) as db:
            db.from_arrow(pa.ipc.open_file(file).read_all()).write_parquet(str(path.with_suffix(".parquet")))
        path.unlink()

    with ThreadPoolExecutor() as pool:
        list(pool.map(one, list(data.glob("*/*.arrow"))))


def views(data):
    """Each view's query, by its name."""
    return dict(re.findall(r"CREATE MATERIALIZED VIEW (\w+) AS\s(.*?);", (data / "views.sql").read_text(), re.S))


def connect(data):
    """A database in which the export's tables can be read by their names."""
    db = duckdb.connect(config={"threads": len(sched_getaffinity(0))})
    db.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET enable_progress_bar = false")
    # A view's rows have no order, so DuckDB needn't keep one either.
    db.execute("SET preserve_insertion_order = false")
    for folder in {file.parent for file in data.glob("*/*.parquet")}:
        db.execute(f"CREATE VIEW {folder.name} AS FROM '{folder}/*.parquet'")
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
