"""Runs Nexmark's q0 to q22 as views on one worker with one thread, and checks each against DuckDB.

Each query gets a fresh cluster. Its view is created first; then the events stream in over Arrow Flight, as fast as
they are taken unless --rate says otherwise. Both clocks stop once all are acknowledged and the view can be read. The
processor time is the whole worker's, so it includes storing the tables, which the row `none` shows alone.

Unlike in the benchmark, ties are broken so that there is one right answer, q11's sessions are spelt with window
functions, q12 goes by event time, q13 is a plain join, and q10 writes no files.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import psycopg
import pyarrow as pa
from pyarrow import flight

#: A node's entry in cluster.json.
Node = dict[str, Any]
#: Each table's events.
Batches = dict[str, list[pa.RecordBatch]]

#: Of every 50 events, so many go to each table.
SHARES = {"person": 1, "auction": 3, "bid": 46}
BATCH_EVENTS = 10_000

SCHEMA = [
    """CREATE TABLE person (id bigint PRIMARY KEY, name text, email text, card text, city text, state text,
       ts timestamp, extra text)""",
    """CREATE TABLE auction (id bigint PRIMARY KEY, item text, description text, initial bigint, reserve bigint,
       ts timestamp, expires timestamp, seller bigint, category bigint, extra text)""",
    "CREATE TABLE bid (auction bigint, bidder bigint, price bigint, channel text, url text, ts timestamp, extra text)",
    "CREATE TABLE side (key bigint PRIMARY KEY, label text)",
    "INSERT INTO side SELECT n, n::text FROM generate_series(0, 9999) AS numbers (n)",
]

#: The benchmark's defaults: 10,000 events a second; 100 open auctions and 1,000 active people; one auction in 100 draws
#: half of the bids, and one person in 100 makes three quarters of the bids or sales; log-uniform prices; rows of 200,
#: 500 and 100 bytes.
GENERATOR = """
CREATE MACRO draw(n, salt, bound) AS (hash(hash(n) // 2 + hash(salt) // 2) % bound::ubigint)::bigint;
CREATE TABLE alphabet AS SELECT i // 600 AS line,
    string_agg(chr(97 + draw(i, 'letter', 26)::int), '' ORDER BY i) AS letters
    FROM range(600 * 8192) AS r (i) GROUP BY 1;
CREATE MACRO word(letters, n, salt, shortest, longest) AS
    letters[1 + draw(n, salt, 600 - longest):][:shortest + draw(n, salt || 'length', longest - shortest)];
CREATE MACRO a_price(n, salt) AS round(100 * pow(10, draw(n, salt, 6000000000) / 1e9))::bigint;
CREATE MACRO a_person(n) AS greatest(n // 50 - 999, 0) + draw(n, 'person', least(n // 50 + 1, 1000) + 10);
CREATE MACRO an_auction(n, newest) AS greatest(newest - 100, 0) + draw(n, 'auction', least(newest, 100) + 11);
CREATE VIEW events AS SELECT n, timestamp '2025-03-01 12:00' + to_milliseconds(n // 10) AS ts, letters
    FROM range({events}) AS r (n) JOIN alphabet ON line = draw(n, 'line', 8192);
CREATE TABLE channels AS SELECT c,
    coalesce(['Google', 'Facebook', 'Baidu', 'Apple'][c + 1], 'channel-' || c) AS channel,
    concat_ws('/', 'https://www.example.com', word(letters, c, 'a', 3, 5), word(letters, c, 'b', 3, 5),
              word(letters, c, 'c', 3, 5), 'item.htm?query=1')
        || if(c >= 4 AND draw(c, 'tagged', 10) > 0, '&channel_id=' || draw(c, 'id', 2000000000), '') AS url
    FROM range(10004) AS r (c) JOIN alphabet ON line = c % 8192;
INSERT INTO person SELECT 1000 + n // 50, 'Given' || draw(n, 'given', 11) || ' Family' || draw(n, 'family', 9),
    word(letters, n, 'user', 3, 7) || '@example.com', (1000000000000000 + draw(n, 'card', 9000000000000000))::text,
    'City ' || draw(n, 'city', 10), ['AZ', 'CA', 'ID', 'OR', 'WA', 'WY'][1 + draw(n, 'state', 6)], ts,
    word(letters, n, 'extra', 110, 166)
    FROM events WHERE n % 50 = 0 ORDER BY n;
INSERT INTO auction SELECT 999 + n // 50 * 3 + n % 50, word(letters, n, 'item', 3, 20),
    word(letters, n, 'text', 3, 100), a_price(n, 'initial'), a_price(n, 'initial') + a_price(n, 'reserve'),
    ts, ts + to_milliseconds(1 + draw(n, 'open', 333)),
    1000 + if(draw(n, 'hot', 4) > 0, n // 5000 * 100, a_person(n)), 10 + draw(n, 'category', 5),
    word(letters, n, 'extra', 312, 468)
    FROM events WHERE n % 50 BETWEEN 1 AND 3 ORDER BY n;
INSERT INTO bid SELECT 1000 + if(draw(n, 'hot', 2) > 0, (n // 50 * 3 + 2) // 100 * 100, an_auction(n, n // 50 * 3 + 2)),
    1000 + if(draw(n, 'keen', 4) > 0, n // 5000 * 100 + 1, a_person(n)), a_price(n, 'price'), channel, url, ts,
    word(letters, n, 'extra', 54, 82)
    FROM events JOIN channels ON c = if(draw(n, 'big', 2) > 0, draw(n, 'channel', 4), 4 + draw(n, 'channel', 10000))
    WHERE n % 50 > 3 ORDER BY n;
CREATE MACRO to_char(t, template) AS if(template = 'HH24:MI', strftime(t, '%H:%M'), strftime(t, '%Y-%m-%d'));
CREATE MACRO date_bin(width, t, origin) AS time_bucket(width, t, origin);
CREATE MACRO regexp_match(t, pattern) AS if(regexp_matches(t, pattern), [regexp_extract(t, pattern, 1)], NULL);
"""

DAY = "to_char(ts, 'YYYY-MM-DD')"
TEN = "interval '10 seconds'"
SLOT = f"date_bin({TEN}, ts, timestamp '1970-01-01')"
HOP = f"HOP(bid, ts, interval '2 seconds', {TEN})"
HOP_IN_DUCKDB = (
    "(SELECT *, time_bucket(interval '2 seconds', ts) - to_seconds(2 * k) AS window_start FROM bid, range(5) AS r (k))"
)
IN_TIME = "auction a JOIN bid b ON b.auction = a.id AND b.ts BETWEEN a.ts AND a.expires"
TAG = "(regexp_match(url, '(?:&|^)channel_id=([^&]*)'))[1]"


def counts_by_price(*subjects: str) -> str:
    bands = [
        "",
        *(f"FILTER (WHERE {it})" for it in ["price < 10000", "price >= 10000 AND price < 1000000", "price >= 1000000"]),
    ]
    return ", ".join(f"count({it}) {band} AS n{i}{j}" for i, it in enumerate(subjects) for j, band in enumerate(bands))


ALL_COUNTS = counts_by_price("*", "DISTINCT bidder", "DISTINCT auction")

QUERIES = {
    "q0": "SELECT auction, bidder, price, ts, extra FROM bid",
    "q1": "SELECT auction, bidder, price * 0.908 AS euros, ts, extra FROM bid",
    "q2": "SELECT auction, price FROM bid WHERE auction % 123 = 0",
    "q3": """SELECT name, city, state, a.id FROM auction a JOIN person p ON p.id = seller
              WHERE category = 10 AND state IN ('OR', 'ID', 'CA')""",
    "q4": f"""WITH closed AS (SELECT category, max(price) AS paid FROM {IN_TIME} GROUP BY a.id, category)
              SELECT category, round(avg(paid), 2) AS mean FROM closed GROUP BY category""",
    "q5": f"""WITH counts AS (SELECT window_start, auction, count(*) AS bids FROM {HOP} GROUP BY 1, 2),
                   tops AS (SELECT window_start, max(bids) AS most FROM counts GROUP BY 1)
              SELECT auction, bids FROM counts JOIN tops USING (window_start) WHERE bids >= most""",
    "q6": f"""WITH ranked AS (SELECT a.id, seller, price, b.ts,
              row_number() OVER (PARTITION BY a.id, seller ORDER BY price DESC, b.ts) AS place
                              FROM {IN_TIME})
              SELECT seller, floor(avg(price) OVER (PARTITION BY seller ORDER BY ts, id ROWS 10 PRECEDING)) AS mean
                  FROM ranked WHERE place = 1""",
    "q7": f"""WITH tops AS (SELECT {SLOT} + {TEN} AS ends, max(price) AS most FROM bid GROUP BY 1)
              SELECT auction, price, bidder, ts, extra FROM bid JOIN tops ON price = most AND ts BETWEEN ends - {TEN}
                  AND ends""",
    "q8": f"""WITH joined AS (SELECT id, name, {SLOT} AS slot FROM person GROUP BY 1, 2, 3),
                   selling AS (SELECT seller AS id, {SLOT} AS slot FROM auction GROUP BY 1, 2)
              SELECT id, name, slot FROM joined JOIN selling USING (id, slot)""",
    "q9": f"""WITH ranked AS (SELECT a.*, bidder, price, b.ts AS bid_ts, b.extra AS bid_extra,
                                     row_number() OVER (PARTITION BY a.id ORDER BY price DESC, b.ts, b.extra) AS place
                                         FROM {IN_TIME})
              SELECT * FROM ranked WHERE place <= 1""",
    "q10": f"SELECT auction, bidder, price, ts, extra, {DAY} AS day, to_char(ts, 'HH24:MI') AS minute FROM bid",
    "q11": f"""WITH gaps AS (SELECT bidder, ts, CASE WHEN ts - lag(ts) OVER (PARTITION BY bidder ORDER BY ts) <= {TEN}
              THEN 0 ELSE 1 END AS opens
                             FROM bid),
                    numbered AS (SELECT bidder, ts, sum(opens) OVER (PARTITION BY bidder ORDER BY ts) AS visit
                        FROM gaps)
               SELECT bidder, count(*) AS bids, min(ts) AS starts, max(ts) + {TEN} AS ends FROM numbered
                   GROUP BY bidder, visit""",
    "q12": f"SELECT bidder, {SLOT} AS starts, {SLOT} + {TEN} AS ends, count(*) AS bids FROM bid GROUP BY 1, 2, 3",
    "q13": "SELECT auction, bidder, price, ts, label FROM bid JOIN side ON key = auction % 10000",
    "q14": """SELECT auction, bidder, price * 0.908 AS euros, ts, extra, length(extra) - length(replace(extra, 'c',
              '')) AS cs,
                     CASE WHEN extract(hour FROM ts) BETWEEN 8 AND 18 THEN 'day' WHEN extract(hour
                         FROM ts) NOT BETWEEN 7 AND 19 THEN 'night'
                          ELSE 'other' END AS shift
              FROM bid WHERE price * 0.908 > 1000000 AND price * 0.908 < 50000000""",
    "q15": f"SELECT {DAY} AS day, {ALL_COUNTS} FROM bid GROUP BY 1",
    "q16": f"SELECT channel, {DAY} AS day, max(to_char(ts, 'HH24:MI')) AS minute, {ALL_COUNTS} FROM bid GROUP BY 1, 2",
    "q17": f"""SELECT auction, {DAY} AS day, {counts_by_price("*")}, min(price) AS low, max(price) AS high,
              floor(avg(price)) AS mean,
                      sum(price) AS total FROM bid GROUP BY 1, 2""",
    "q18": """SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY bidder, auction ORDER BY ts DESC, price, extra)
              AS place FROM bid) AS ranked
              WHERE place <= 1""",
    "q19": """SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY auction ORDER BY price DESC, ts, extra) AS place
              FROM bid) AS ranked
              WHERE place <= 10""",
    "q20": """SELECT b.*, item, description, initial, reserve, a.ts AS opened, expires, seller, category, a.extra AS
              auction_extra
              FROM bid b JOIN auction a ON a.id = b.auction WHERE category = 10""",
    "q21": f"""SELECT auction, bidder, price, channel,
                      CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2'
                          WHEN 'baidu' THEN '3' ELSE {TAG} END AS tag
               FROM bid WHERE {TAG} IS NOT NULL OR lower(channel) IN ('apple', 'google', 'facebook', 'baidu')""",
    "q22": """SELECT auction, bidder, price, channel, split_part(url, '/', 4) AS a, split_part(url, '/', 5) AS b,
              split_part(url, '/', 6) AS c
              FROM bid""",
}


def generate(events: int, folder: Path) -> tuple[duckdb.DuckDBPyConnection, Batches]:
    """Returns DuckDB with all the events, and each table's batches."""
    duck = duckdb.connect(
        config={
            "threads": len(os.sched_getaffinity(0)),
            "memory_limit": "3GB",
            "temp_directory": str(folder / "duckdb"),
        }
    )
    duck.execute("SET enable_progress_bar = false;" + ";".join([*SCHEMA, GENERATOR.format(events=events)]))
    batches = {}
    for table, share in SHARES.items():
        rows, size = pa.table(duck.table(table)), BATCH_EVENTS // 50 * share
        batches[table] = [
            pa.concat_batches(rows.slice(start, size).to_batches()) for start in range(0, len(rows), size)
        ]
    return duck, batches


@contextlib.contextmanager
def one_worker(binary: str, parent: Path) -> Iterator[Node]:
    """Starts a cluster, and yields its worker's entry in cluster.json."""
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        command = [binary, "up", "--port", "0", "--dir", folder, "--workers", "1", "--threads", "1", "--no-restart"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                while not (listing := Path(folder, "cluster.json")).exists():
                    assert process.poll() is None, "the cluster did not start"
                    time.sleep(0.05)
                yield next(node for node in json.loads(listing.read_text())["nodes"] if node["role"] == "worker")
            finally:
                process.terminate()


def processor_seconds(worker: Node) -> float:
    fields = Path(f"/proc/{worker['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def stream(worker: Node, batches: Batches, rate: float) -> None:
    """Sends the tables' batches in turn, and returns once all are acknowledged."""

    def await_last(table: str) -> None:
        writer, reader = calls[table]
        while (answer := reader.read()) is not None:
            if json.loads(answer.to_pybytes())["offset"] == len(batches[table]):
                return
        writer.close()  # Raises the error that ended the stream.

    with flight.connect(worker["flight"]) as client, ThreadPoolExecutor() as pool:
        calls = {
            table: client.do_put(flight.FlightDescriptor.for_path(table, "nexmark"), it[0].schema)
            for table, it in batches.items()
        }
        acknowledged = pool.map(await_last, calls)
        start = time.monotonic()
        for offset, turn in enumerate(zip(*batches.values(), strict=True), 1):
            time.sleep(max(0, start + offset * BATCH_EVENTS / rate - time.monotonic()))
            for (writer, _), batch in zip(calls.values(), turn, strict=True):
                writer.write_with_metadata(batch, json.dumps({"offset": offset}).encode())
        list(acknowledged)
        for writer, _ in calls.values():
            writer.close()


def compare(duck: duckdb.DuckDBPyConnection, worker: Node, query: str, file: Path) -> tuple[int, int]:
    """Returns how many rows the view should have, and how many are missing or in excess."""
    with file.open("wb") as output:
        subprocess.run(["psql", "-Xq", worker["sql"], "-c", "COPY v TO STDOUT (FORMAT csv)"], stdout=output, check=True)
    duck.execute(f"CREATE OR REPLACE TABLE expected AS {query.replace(HOP, HOP_IN_DUCKDB)}")
    duck.execute("CREATE OR REPLACE TABLE seen AS FROM expected LIMIT 0")
    duck.execute(f"COPY seen FROM '{file}' (HEADER false, AUTO_DETECT false)")
    [(rows, wrong)] = duck.execute("""
        WITH signed AS (SELECT hash(expected) AS print, 1 AS n FROM expected UNION ALL SELECT hash(seen), -1 FROM seen)
        SELECT (SELECT count(*) FROM expected), coalesce(sum(abs(n)), 0)
        FROM (SELECT sum(n) AS n FROM signed GROUP BY print)""").fetchall()
    return rows, wrong


def measure(
    options: argparse.Namespace, folder: Path, duck: duckdb.DuckDBPyConnection, batches: Batches, query: str | None
) -> tuple[str, int, float, float]:
    """Returns a verdict, the view's rows, and the events a second by the wall clock and by the worker's."""
    with one_worker(options.binary, folder) as worker, psycopg.connect(worker["sql"], autocommit=True) as sql:
        for statement in SCHEMA:
            sql.execute(statement)
        try:
            sql.execute(f"CREATE MATERIALIZED VIEW v AS {query}" if query else "CREATE VIEW v AS SELECT 1")
        except psycopg.Error as error:
            return f"refused: {error}", 0, 0, 0
        start, used = time.monotonic(), processor_seconds(worker)
        stream(worker, batches, options.rate)
        try:
            sql.execute("SELECT * FROM v LIMIT 1")  # Waits for a view that trails.
        except psycopg.Error as error:
            return f"failed: {error}", 0, 0, 0
        wall, used = time.monotonic() - start, processor_seconds(worker) - used
        rows, wrong = compare(duck, worker, query, folder / "view.csv") if query else (0, 0)
        return f"wrong: {wrong} rows differ" if wrong else "right", rows, options.events / wall, options.events / used


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--binary", default=os.environ.get("SEAMLINE", "seamline"), help="the release to measure")
    parser.add_argument("--events", type=lambda n: int(n) // 50 * 50, default=2_000_000)
    parser.add_argument("--only", type=lambda names: names.split(","), default=["none", *QUERIES])
    parser.add_argument("--rate", type=float, default=float("inf"), help="events a second to offer")
    parser.add_argument("--dir", help="where clusters keep their data for the time being")
    options = parser.parse_args()

    accepted, right = 0, 0
    speeds: dict[str, float] = {}
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        duck, batches = generate(options.events, Path(folder))
        print(f"{'query':5} {'rows':>9} {'events/s':>9} {'/core s':>9}  verdict")
        for name in options.only:
            verdict, rows, by_wall, by_core = measure(
                options, Path(folder), duck, batches, None if name == "none" else QUERIES[name]
            )
            print(f"{name:5} {rows:9} {by_wall:9.0f} {by_core:9.0f}  {verdict}", flush=True)
            if name != "none":
                accepted += not verdict.startswith("refused")
                right += verdict == "right"
                speeds |= {name: by_core} if by_core else {}
    worst = min(speeds, key=speeds.__getitem__, default="none")
    mean = statistics.geometric_mean(speeds.values()) if speeds else 0
    print(f"accepted={accepted} right={right} geomean_events_per_core_s={mean:.0f}", end=" ")
    print(f"worst={worst}:{speeds.get(worst, 0):.0f}")
    raise SystemExit(right < accepted)


if __name__ == "__main__":
    main()
