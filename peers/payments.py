"""Times ordinary views of a payments schema under heavy load, and the same queries in DuckDB on its own tables.

Keys are UUIDs and texts, and any of them is as likely to change as another. Rows are wide, and have decimals and JSON.
A view's time runs from CREATE MATERIALIZED VIEW until another worker has read a row. The load then stops, and all the
view's rows are compared with DuckDB's.
"""

import argparse
import json
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa

from tpc import BATCH_ROWS, Producer, cluster, pin

CORES = 4
TICK_S = 0.1
#: The live load repeats after this many ticks. Its second half gives the rows of its first half other values.
CYCLE_TICKS = 200
#: Each table's share of all rows, and of the changes.
SHARES = {"merchants": 0.002, "accounts": 0.098, "payments": 0.7, "refunds": 0.2}
#: The types that Seamline's columns have, where DuckDB's names won't do.
TYPES = {"JSON": "jsonb", "DOUBLE": "float8"}

QUERIES = {
    "by_status": "SELECT status, currency, count(*) AS n, sum(amount) AS total FROM payments GROUP BY 1, 2",
    "by_account": "SELECT account_id, count(*) AS n, sum(amount) AS total FROM payments GROUP BY 1",
    "net_by_merchant": "SELECT merchant_id, sum(amount * rate - coalesce(fee, 0)) AS net FROM payments GROUP BY 1",
    "by_channel": "SELECT details ->> 'channel' AS channel, sum(CAST(details ->> 'tip' AS numeric(10, 2))) AS tips"
    " FROM payments WHERE CAST(details -> 'risk' ->> 'score' AS int) > 50 GROUP BY 1",
    "by_category": "SELECT category, date_trunc('day', created) AS day, sum(amount) AS total"
    " FROM payments JOIN merchants USING (merchant_id) GROUP BY 1, 2",
    "by_country": "SELECT country, status, sum(amount) AS total"
    " FROM payments JOIN accounts USING (account_id) GROUP BY 1, 2",
    "refund_chain": "SELECT country, category, count(*) AS n, sum(refunded) AS total"
    " FROM refunds JOIN payments USING (payment_id)"
    " JOIN accounts USING (account_id) JOIN merchants USING (merchant_id) GROUP BY 1, 2",
    "payers": "SELECT merchant_id, count(DISTINCT account_id) AS n FROM payments GROUP BY 1",
    "largest": "SELECT merchant_id, max(amount) AS most FROM payments GROUP BY 1",
    "latest": "SELECT account_id, payment_id, amount FROM (SELECT account_id, payment_id, amount,"
    " row_number() OVER (PARTITION BY account_id ORDER BY created DESC, payment_id) AS place"
    " FROM payments) ranked WHERE place = 1",
}


def rows_query(table: str, source: str, sizes: dict[str, int], seed: int) -> str:
    """The rows of `table` for those of `source`, which has each one's number `i` and a `version` of its values."""

    def draw(salt: int, count: int) -> str:
        return f"(hash(hash(i, {seed + salt}) // 2 + version) % {count})::bigint"

    def skewed(salt: int, count: int) -> str:
        return f"floor({count} * pow({draw(salt, 10**9)} / 1e9, 3))::bigint"

    def money(salt: int, cents: int) -> str:
        return f"({draw(salt, cents)} * 0.01)::decimal(12, 2)"

    def uuid(number: str) -> str:
        return f"md5(({number} + {seed})::text)::uuid"

    def merchant(number: str) -> str:
        return f"'merchant_' || left(md5({number}::text), 14)"

    extras = [f"'tag_' || {draw(30 + n, 10 ** (1 + n % 6))}" if n % 2 else draw(30 + n, 10**n) for n in range(1, 13)]
    columns = {
        "merchants": f"{merchant('i')} AS merchant_id, 'category_' || {draw(1, 40)} AS category",
        "accounts": f"""{uuid("i")} AS account_id, 'country_' || {skewed(2, 100)} AS country,
            {draw(3, 10**9)} || '@example.com' AS email""",
        "payments": f"""{uuid("i")} AS payment_id, {uuid(skewed(4, sizes["accounts"]))} AS account_id,
            {merchant(skewed(5, sizes["merchants"]))} AS merchant_id, {money(6, 10**6)} AS amount,
            CASE WHEN {draw(7, 4)} > 0 THEN {money(8, 500)} END AS fee,
            ({draw(9, 20_000)} * 0.0001)::decimal(8, 4) AS rate,
            ['paid', 'open', 'failed', 'disputed'][1 + {skewed(10, 4)}] AS status,
            ['USD', 'EUR', 'JPY'][1 + {draw(11, 3)}] AS currency,
            make_timestamp({draw(12, 90 * 86400 * 10**6)}) AS created,
            json_object('channel', ['web', 'app', 'store'][1 + {draw(13, 3)}], 'tip', {money(14, 2000)},
                'risk', json_object('score', {draw(15, 100)})) AS details,
            {", ".join(f"{extra} AS extra_{n}" for n, extra in enumerate(extras))}""",
        "refunds": f"""'re_' || md5(i::text) AS refund_id, {uuid(draw(16, sizes["payments"]))} AS payment_id,
            {money(17, 10**5)} AS refunded""",
    }
    return f"SELECT {columns[table]} FROM {source}"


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


def prepare(db: duckdb.DuckDBPyConnection, rows: int, rate: int) -> dict[str, list[pa.RecordBatch]]:
    """Fills DuckDB's tables, and returns the batches of one cycle of the live load."""
    seed, sizes, batches = random.getrandbits(30), {table: int(rows * share) for table, share in SHARES.items()}, {}
    for table, size in sizes.items():
        db.execute(
            f"CREATE TABLE {table} AS "
            + rows_query(table, f"(SELECT range AS i, 0 AS version FROM range({size}))", sizes, seed)
        )
        per_tick = max(1, round(rate * SHARES[table] * TICK_S))
        chosen = f"SELECT range AS i FROM range({size}) ORDER BY hash(range) LIMIT {per_tick * CYCLE_TICKS // 2}"
        changes = rows_query(table, f"({chosen}), (VALUES (1), (2)) v (version) ORDER BY version, hash(i)", sizes, seed)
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


def main() -> None:
    parser = argparse.ArgumentParser(prog="peers/run payments", description=__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000, help="the rows of all tables (10M)")
    parser.add_argument(
        "--rate", type=int, default=100_000, help="changes a second, up to a tenth of the rows (100,000)"
    )
    parser.add_argument(
        "--views",
        type=lambda text: text.split(","),
        default=list(QUERIES),
        metavar="NAME,...",
        help="which to time (all)",
    )
    options = parser.parse_args()
    if options.rate * CYCLE_TICKS / 2 * TICK_S > options.rows:
        parser.error("--rate may be a tenth of --rows at most")
    cores = sorted(os.sched_getaffinity(0))
    pin(cores[-CORES:])
    with tempfile.TemporaryDirectory(prefix="seamline-payments-") as folder, cluster(None, cores[-CORES:]) as workers:
        db = duckdb.connect(Path(folder, "tables.duckdb"), config={"threads": CORES})
        db.execute("SET enable_progress_bar = false")
        batches = prepare(db, options.rows, options.rate)
        db.execute("CHECKPOINT")
        duckdb_s = {name: min(time_duckdb(db, QUERIES[name]) for _ in range(2)) for name in options.views}
        pin(cores[:-CORES] or cores)
        creator, reader = (psycopg.connect(worker["sql"], autocommit=True) for worker in workers[:2])
        producers = {table: load(db, random.choice(workers), creator, table) for table in SHARES}
        live, are_exact = LiveLoad(db, producers, batches), True
        for name in options.views:
            result = time_view(db, creator, reader, live, QUERIES[name]) | {"duckdb_s": round(duckdb_s[name], 2)}
            are_exact &= bool(result.get("is_exact", False))
            print(name, json.dumps(result), flush=True)
        for producer in producers.values():
            producer.writer.close()
    sys.exit(not are_exact)


if __name__ == "__main__":
    main()
