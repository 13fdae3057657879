"""Sinks to Iceberg, which pyiceberg reads; and loads that last long enough for faults to meet them."""

import contextlib
import sqlite3
import time

import pyarrow as pa
from pyarrow import compute, parquet
from pyiceberg.catalog.rest import RestCatalog

from .. import queries
from .transactions import outcomes

#: Each sink's relation, and its key.
SINKS = {"events": "id", "progress": "producer, bucket"}
FREIGHT_FILES, FREIGHT_ROWS = 8, 1_200_000
FREIGHT = "SELECT count(*) AS n, sum(id) AS s, sum(length(word)) AS l FROM {}"
FREIGHT_TABLES = {"freight": "id bigint, word text", "keyed_freight": "id bigint PRIMARY KEY, word text"}
EMPTY = [[0, None, None]]
WHOLE = [[FREIGHT_ROWS, sum(range(FREIGHT_ROWS)), sum(len(str(id)) for id in range(FREIGHT_ROWS))]]
DEFINITIONS = [
    *(f"CREATE TABLE IF NOT EXISTS {name} ({columns})" for name, columns in FREIGHT_TABLES.items()),
    *(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name}_sum AS {FREIGHT.format(name)}" for name in FREIGHT_TABLES),
]


def create_sinks(client):
    for name, key in SINKS.items():
        options = f"connector = 'iceberg', catalog = '{client.run.catalog}', warehouse = 's3://warehouse', "
        options += f"table = 'shop.{name}', primary_key = '{key}', commit_interval = '1 second', keep_snapshots = '60'"
        statement = f"CREATE SINK {name}_to_lake FROM {name} WITH ({options})"
        # A view that is being replaced takes no new reader, and a lost answer leaves the name taken.
        while client.insist("ddl", statement, expecting=["55006", "42710"]).error == "55006":
            pass


def as_progress(name, table):
    rows = list(zip(*table.to_pydict().values(), strict=True))
    if name == "progress":
        return [[producer, *map(int, numbers)] for producer, *numbers in rows]
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.execute("CREATE TABLE events (id, producer, seq, g, v, note)")
        database.executemany("INSERT INTO events VALUES (?, ?, ?, ?, ?, ?)", rows)
        return database.execute(queries.progress(0)).fetchall()


def lake_reader(client, number):
    """Reads the current snapshots. It reaches the catalog and the bucket past all faults, so it may get no error."""
    if number == 1:
        create_sinks(client)
        lake = client.run.lake
        storage = {"s3.endpoint": f"http://127.0.0.1:{lake.port}", "s3.region": "us-east-1", "s3.anonymous": "true"}
        client.catalog = RestCatalog(
            "rest", uri=lake.address, warehouse="s3://warehouse", auth={"type": "noop"}, **storage
        )
    for name in SINKS:
        with client.recorder.call("snapshot", table=name, is_table=name == "events") as call:
            try:
                table = client.catalog.load_table(f"shop.{name}")
                if snapshot := table.current_snapshot():
                    call.progress = as_progress(name, table.scan().to_arrow())
                    call.epoch = int(snapshot.summary["seamline.epoch"])
            except Exception as error:
                call.failure = repr(error)[:400]
    time.sleep(1)


def freighter(client, number):
    """Empties a table and loads it. A row that is loaded twice shows in the table without a key."""
    folder, table = client.run.external / "freight", client.random.choice(["freight", *FREIGHT_TABLES])
    if number == 1:
        folder.mkdir()
        for part in range(FREIGHT_FILES):
            ids = pa.array(range(part, FREIGHT_ROWS, FREIGHT_FILES))
            rows = pa.table({"id": ids, "word": compute.cast(ids, pa.string())})
            parquet.write_table(rows, folder / f"{part}.parquet", row_group_size=10_000)
    client.insist("write", f"TRUNCATE {table}")
    with client.call("freight", table=table, notices=[]) as call:
        client.connection.add_notice_handler(lambda notice: call.notices.append(notice.message_primary))
        count = client.connection.execute(f"COPY {table} FROM '{folder}/' (FORMAT parquet)").rowcount
        client.recorder.note("look", promise=132, rows=[[count]], allowed=[[[FREIGHT_ROWS]]], about="COPY's count")
    client.disconnect()
    client.settle(call)
    for query in FREIGHT.format(table), f"SELECT * FROM {table}_sum":
        client.insist("look", query, promise=132, allowed=outcomes(call, EMPTY, WHOLE))
    time.sleep(client.random.uniform(2, 8))


def freight_watcher(client, _):
    table = client.random.choice(list(FREIGHT_TABLES))
    client.insist("look", f"SELECT * FROM {table}_sum", promise=89, allowed=[EMPTY, WHOLE])
    time.sleep(0.5)
