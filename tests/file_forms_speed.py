"""Times loads beside DuckDB's: `python tests/file_forms_speed.py [millions of rows [files]]`.

Set `SEAMLINE` to a release build. Each side loads the same file into a stored table, three times in turn. The figures
are processor seconds.
"""

import sys
import tempfile
import time
from pathlib import Path

import duckdb

from harness import Cluster
from load_speed import processor_seconds

ROWS = """SELECT i AS id, (random() ** 4 * 1e6)::bigint AS account, (random() * 1e4)::numeric(10, 2) AS total,
    TIMESTAMP '2026-05-01' + to_milliseconds(i) AS placed, 'kind' || (random() ** 2 * 50)::int AS kind,
    md5(i::text) AS note, {{'lat': round(random() * 90, 5), 'lon': round(random() * 180, 5)}} AS place,
    [{{'seq': n, 'city': 'city' || hash(i + n) % 500, 'miles': hash(i * n) % 900}} FOR n IN range(i % 5)] AS stops,
    MAP {{'channel': 'web', 'coupon': 'c' || hash(i) % 1000}} AS tags FROM range({}) t (i)"""
FLAT = {"id": "bigint", "account": "bigint", "total": "numeric(10, 2)", "placed": "timestamp"}
FLAT |= {"kind": "text", "note": "text"}
NESTED = FLAT | dict.fromkeys(["place", "stops", "tags"], "jsonb")
#: Each has a file's name, its format, and its columns.
FILES = [
    ("flat.parquet", "parquet", FLAT),
    ("nested.parquet", "parquet", NESTED),
    ("flat.csv", "csv", FLAT),
    ("flat.json", "json", FLAT),
    ("flat.json.zst", "json", FLAT),
    ("nested.json", "json", NESTED),
]
CHECK = "SELECT count(*) AS rows, sum(account) AS accounts, sum(total) AS total, max(placed) FROM t"


def measure(folder, rows, name, format, columns):
    path, declared = f"{folder}/files/{name}", ", ".join(f"{name} {type}" for name, type in columns.items())
    options = f"FORMAT {format}{', HEADER' * (format == 'csv')}"
    with (
        Cluster(external=f"{folder}/files", workers=2, memory="2GiB", barrier_interval="250ms") as cluster,
        duckdb.connect(f"{folder}/{name}.duckdb", config={"threads": 4}) as peer,
    ):
        peer.sql(f"COPY (SELECT {', '.join(columns)} FROM ({ROWS.format(rows)})) TO '{path}' ({options})")
        ours, theirs = [], []
        for _ in range(3):
            cluster.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({declared})")
            before = processor_seconds(cluster)
            cluster.sql(f"COPY t FROM '{path}' ({options})")
            ours.append(round(processor_seconds(cluster) - before, 2))
            peer.sql(f"CREATE OR REPLACE TABLE t ({declared.replace('jsonb', 'json')}); CHECKPOINT")
            before = time.process_time()
            peer.sql(f"COPY t FROM '{path}' ({options}); CHECKPOINT")
            theirs.append(round(time.process_time() - before, 2))
            assert cluster.sql(CHECK) == peer.sql(CHECK).fetchall()
        print(
            f"{name} {rows=} seamline={ours} duckdb={theirs} ratio={sorted(ours)[1] / sorted(theirs)[1]:.2f}",
            flush=True,
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "files").mkdir()
        for file in FILES:
            if file[0] in (sys.argv[2:] or file):
                measure(folder, int(float(sys.argv[1] if sys.argv[1:] else 2) * 1e6), *file)
