"""Times views that each depend on one rule of the planner, and checks each against a one-off read.

`SEAMLINE` names the binary. There is no live load. See journal/early-work.md.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg

JOINED = "FROM orders o JOIN customers c ON c.id = o.customer"
#: Each view's setting of `broadcast_joins`, and its query. With `never`, joins are those of tables beyond memory.
VIEWS = {
    "week_before_join": ("never", f"SELECT region, date_trunc('week', at) AS week, sum(price) {JOINED} GROUP BY 1, 2"),
    "month_before_join": (
        "never",
        f"SELECT region, date_trunc('month', at) AS month, sum(price) {JOINED} GROUP BY 1, 2",
    ),
    "product_before_join": ("never", f"SELECT region, sum(price * quantity) {JOINED} GROUP BY 1"),
    "filter_once": (
        "auto",
        """SELECT customer, sum(price), count(DISTINCT quantity) AS a, count(DISTINCT price % 3) AS b FROM orders
        WHERE (('{"kg":' || price || '}')::json ->> 'kg')::int > 100 GROUP BY 1""",
    ),
    "extremes_before_join": ("auto", f"SELECT name, min(price), max(at), count(*) {JOINED} GROUP BY 1"),
    "members_before_join": (
        "never",
        f"SELECT o.id, name, note ->> 'kind' AS kind {JOINED} WHERE price < 100 * length(name)",
    ),
}


def load(connection: psycopg.Connection[tuple[object, ...]], rows: int) -> None:
    connection.execute("CREATE TABLE customers (id int PRIMARY KEY, name text, region text)")
    connection.execute(
        "INSERT INTO customers SELECT n, md5(n::text), 'region ' || n % 20 FROM generate_series(0, 1999) n"
    )
    connection.execute(
        "CREATE TABLE orders (id int PRIMARY KEY, customer int, price int, quantity int, at timestamptz, note jsonb)"
    )
    values = """n, 2000 * random() ^ 3, 1000000 * random(), n % 9, to_timestamp(1.7e9 + 1e7 * random()),
        jsonb_build_object('kind', n % 7, 'session', md5(n::text), 'agent', md5((-n)::text))"""
    for first in range(0, rows, 500_000):
        connection.execute(
            f"INSERT INTO orders SELECT {values} FROM generate_series({first + 1}, {min(first + 500_000, rows)}) n"
        )


def measure(connection: psycopg.Connection[tuple[object, ...]], name: str) -> bool:
    """Prints a view's figures, and returns whether it is exact."""
    broadcasts, query = VIEWS[name]
    connection.execute("RESET broadcast_joins" if broadcasts == "auto" else f"SET broadcast_joins = {broadcasts}")
    began = time.perf_counter()
    connection.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    seconds = time.perf_counter() - began
    plan = str(connection.execute(f"EXPLAIN ANALYZE MATERIALIZED VIEW {name}").fetchall()[-1][0])
    ours, expected = (sorted(connection.execute(read).fetchall(), key=str) for read in [f"SELECT * FROM {name}", query])
    connection.execute(f"DROP MATERIALIZED VIEW {name}")
    measured = re.sub(r".* and (.* of state; cpu=\S+).*", r"\1", plan)
    print(f"{name}: {seconds:.2f} s, {measured}, {'exact' if ours == expected else 'WRONG'}", flush=True)
    return ours == expected


def main() -> None:
    parser = argparse.ArgumentParser(prog="peers/run planner", description=__doc__)
    parser.add_argument("--rows", type=int, default=12_000_000, help="the rows of the large table (12000000)")
    rows = parser.parse_args().rows
    with tempfile.TemporaryDirectory(prefix="seamline-planner-") as folder:
        flags = ["--workers", "2", "--threads", "2", "--memory", "4GiB", "--port", "0", "--dir", folder]
        with subprocess.Popen([os.environ["SEAMLINE"], "up", *flags], stdout=subprocess.DEVNULL) as up:
            try:
                listing = Path(folder, "cluster.json")
                while not listing.exists() and up.poll() is None:
                    time.sleep(0.1)
                worker = next(node for node in json.loads(listing.read_text())["nodes"] if node["role"] == "worker")
                with psycopg.connect(worker["sql"], autocommit=True) as connection:
                    load(connection, rows)
                    verdicts = [measure(connection, name) for name in VIEWS]
            finally:
                up.terminate()
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
