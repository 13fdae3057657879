"""`COPY` from files, and to them."""

import contextlib
import shutil
import sqlite3
import time

import pyarrow as pa
from pyarrow import csv, parquet

from .. import queries
from .transactions import outcomes

FILES, ROWS_OF_A_FILE, MAX_LOADS = 4, 15_000, 4
ROWS = FILES * ROWS_OF_A_FILE
WHOLE = [ROWS, ROWS * (ROWS - 1) // 2]
LOADS = "SELECT number, count(*) AS n, sum(id) AS s FROM loaded GROUP BY number"
DEFINITIONS = [
    "CREATE TABLE loaded (number bigint, id bigint NOT NULL, word text)",
    f"CREATE MATERIALIZED VIEW loads AS {LOADS}",
    "CREATE TABLE reloaded (number bigint, id bigint PRIMARY KEY, word text)",
    f"CREATE MATERIALIZED VIEW reloads AS {LOADS.replace('loaded', 'reloaded')}",
]


def loader(client, number):
    """Adds to a table without a key, or replaces the rows of one with a key. The last row may be bad."""
    random, folder = client.random, client.run.external / f"load-{number}"
    kind, table, is_bad = (
        random.choice(["parquet", "csv"]),
        random.choice(["loaded", "reloaded"]),
        random.random() < 0.2,
    )
    folder.mkdir()
    for first in range(0, ROWS, ROWS_OF_A_FILE):
        ids = [None if is_bad and id == ROWS - 1 else id for id in range(first, first + ROWS_OF_A_FILE)]
        rows = pa.table({"number": [number] * len(ids), "id": ids, "word": [f'"{id}",\n' for id in ids]})
        if kind == "csv":
            csv.write_csv(rows, folder / f"{first}.csv", csv.WriteOptions(include_header=False))
        else:
            parquet.write_table(rows, folder / f"{first}.parquet", row_group_size=4000)
    before = vars(client).setdefault(table, [])
    truncates = len(before) >= MAX_LOADS or random.random() < 0.1
    statement = f"TRUNCATE {table}; " * truncates + f"COPY {table} FROM '{folder}/' (FORMAT {kind})"
    call = client.attempt("load", statement, expecting=["23502"] * is_bad)
    after = before if is_bad else [*before * (table == "loaded" and not truncates), [number, *WHOLE]]
    query = f"{LOADS.replace('loaded', table)} ORDER BY 1"
    vars(client)[table] = client.insist("look", query, promise=89, allowed=outcomes(call, before, after)).rows
    shutil.rmtree(folder)
    time.sleep(1)


def load_watcher(client, _):
    """No load is seen in part, in a table or in its view."""
    table, view = client.random.choice([("loaded", "loads"), ("reloaded", "reloads")])
    source = client.random.choice([view, f"({LOADS.replace('loaded', table)}) x"])
    client.insist("look", f"SELECT * FROM {source} WHERE (n, s) <> {tuple(WHOLE)}", promise=89, allowed=[[]])
    time.sleep(0.3)


def exporter(client, number):
    """Exports the table that the streams feed. Its files must add up to one epoch."""
    folder = client.run.external / f"export-{number}"
    if client.attempt("export", f"COPY (SELECT * FROM events) TO '{folder}/' (FORMAT parquet)").ok:
        with contextlib.closing(sqlite3.connect(":memory:")) as database:
            database.execute("CREATE TABLE events (id, producer, seq, g, v, note)")
            rows = zip(*parquet.read_table(folder).to_pydict().values(), strict=True)
            database.executemany("INSERT INTO events VALUES (?, ?, ?, ?, ?, ?)", rows)
            client.recorder.note("exported", rows=database.execute(queries.progress(0)).fetchall())
    shutil.rmtree(folder, ignore_errors=True)
    time.sleep(1)
