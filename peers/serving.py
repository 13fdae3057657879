"""An application's small reads and batched writes, beside PostgreSQL on the same cores.

Both get the same orders, of which a few customers have most. pgbench reads them with uneven keys, and psycopg and
JDBC write them in batches. Servers and clients share the cores that this process may use, so start it under
`taskset`. Every kind of read, and the table after every kind of batch, must be the same in both.
"""

import argparse
import contextlib
import getpass
import glob
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg

ORDERS, CUSTOMERS = 1_000_000, 10_000
SETUP = [
    "CREATE TABLE regions (id int PRIMARY KEY, name text)",
    "CREATE TABLE customers (id int PRIMARY KEY, name text, region_id int)",
    "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int, placed_at timestamptz, amount numeric(10, 2), "
    "status text)",
    "CREATE TABLE stock (id bigint PRIMARY KEY, name text, quantity int)",
    "INSERT INTO regions SELECT i, 'region ' || i FROM generate_series(0, 49) i",
    f"INSERT INTO customers SELECT i, 'customer ' || i, i % 50 FROM generate_series(0, {CUSTOMERS - 1}) i",
    f"""INSERT INTO orders SELECT i, r * r * {CUSTOMERS} / {ORDERS} / {ORDERS},
        timestamptz '2025-01-01' + i * interval '7 seconds', r / 100.0, 'status ' || r % 5
        FROM (SELECT i, i::bigint * 7919 % {ORDERS} AS r FROM generate_series(0, {ORDERS - 1}) i) numbers""",
    "CREATE INDEX ON orders (customer_id, placed_at)",
    "CREATE MATERIALIZED VIEW totals AS SELECT customer_id, count(*), sum(amount) FROM orders GROUP BY 1",
]
#: Each read, and how many keys it has.
READS = {
    "key": ("SELECT * FROM orders WHERE id = :key", ORDERS),
    "view": ("SELECT * FROM totals WHERE customer_id = :key", CUSTOMERS),
    "latest": (
        "SELECT id, placed_at, amount FROM orders WHERE customer_id = :key ORDER BY placed_at DESC LIMIT 20",
        CUSTOMERS,
    ),
    "join": (
        "SELECT o.id, o.amount, c.name, r.name FROM orders o JOIN customers c ON c.id = o.customer_id "
        "JOIN regions r ON r.id = c.region_id WHERE o.id = :key",
        ORDERS,
    ),
}
#: Each takes a name, a quantity and an id.
WRITES = {
    "insert": "INSERT INTO stock (name, quantity, id) VALUES (?, ?, ?)",
    "upsert": "INSERT INTO stock (name, quantity, id) VALUES (?, ?, ?) "
    "ON CONFLICT (id) DO UPDATE SET name = excluded.name, quantity = stock.quantity + excluded.quantity",
    "update": "UPDATE stock SET name = ?, quantity = quantity + ? WHERE id = ?",
}
STOCK = 100_000
BACKFILLED = (
    "SELECT o.id % 100000, c.region_id, sum(amount) FROM orders o JOIN customers c ON c.id = customer_id GROUP BY 1, 2"
)


def program(name: str) -> str:
    """The path of one of PostgreSQL's programs, which Debian keeps off the PATH."""
    path = shutil.which(name, path=os.pathsep.join([*glob.glob("/usr/lib/postgresql/*/bin"), os.environ["PATH"]]))
    return path or sys.exit(f"this needs PostgreSQL's `{name}`")


@contextlib.contextmanager
def postgres(folder: Path) -> Iterator[str]:
    """The URL of a new server, with memory for all rows and its default durability."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    user = "postgres" if os.geteuid() == 0 else getpass.getuser()  # It refuses to run as root.
    folder.mkdir()
    shutil.chown(folder, user)
    options: dict[str, Any] = {"cwd": folder, "user": user, "check": True, "stdout": subprocess.DEVNULL}
    subprocess.run(
        [program("initdb"), "data", "--locale=C", "--encoding=UTF8", "--username=seamline", "--auth=trust"], **options
    )
    settings = f"--port={port} -k {folder} --shared_buffers=1GB --timezone=UTC"
    subprocess.run([program("pg_ctl"), "start", "-D", "data", "-o", settings], **options)
    try:
        yield f"postgresql://seamline@127.0.0.1:{port}/postgres"
    finally:
        subprocess.run([program("pg_ctl"), "stop", "-D", "data", "-m", "immediate"], **options)


@contextlib.contextmanager
def seamline(folder: Path, workers: int) -> Iterator[str]:
    """The URL of the first worker of a new cluster."""
    threads = max(2, len(os.sched_getaffinity(0)) // workers)
    flags = ["--workers", str(workers), "--threads", str(threads), "--memory", "2GiB", "--port", "0"]
    with subprocess.Popen(
        [os.environ["SEAMLINE"], "up", *flags, "--dir", str(folder)], stdout=subprocess.DEVNULL
    ) as up:
        try:
            while not (folder / "cluster.json").exists() and up.poll() is None:
                time.sleep(0.1)
            yield next(
                node["sql"]
                for node in json.loads((folder / "cluster.json").read_text())["nodes"]
                if node["role"] == "worker"
            )
        finally:
            up.terminate()


def sql(url: str, *statements: str) -> list[list[tuple[Any, ...]]]:
    """The rows of each statement that has any."""
    with psycopg.connect(url, autocommit=True) as connection:
        return [cursor.fetchall() for cursor in map(connection.execute, statements) if cursor.description]


def time_reads(url: str, read: str, options: argparse.Namespace) -> tuple[float, float]:
    """Reads a second, and the milliseconds within which 99 in 100 were answered."""
    query, keys = READS[read]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "read.sql").write_text(
            f"\\set key permute(random_exponential(0, {keys - 1}, 10.0), {keys}, 1)\n{query};\n"
        )
        flags = [
            "-n",
            "-f",
            "read.sql",
            "-M",
            options.protocol,
            "-c",
            str(options.connections),
            "-j",
            "2",
            "-T",
            str(options.seconds),
        ]
        report = subprocess.check_output(
            [program("pgbench"), *flags, "--log", "--sampling-rate=0.1", url], cwd=folder, text=True
        )
        times = sorted(
            int(line.split()[2]) for log in Path(folder).glob("pgbench_log*") for line in log.read_text().splitlines()
        )
    return float(re.findall(r"tps = ([\d.]+)", report)[0]), times[len(times) * 99 // 100] / 1000


@contextlib.contextmanager
def backfilling(url: str) -> Iterator[None]:
    """Builds one view after another, for as long as the block takes."""
    is_over = threading.Event()

    def build() -> None:
        while not is_over.is_set():
            sql(url, f"CREATE MATERIALIZED VIEW built AS {BACKFILLED}", "DROP MATERIALIZED VIEW built")

    builder = threading.Thread(target=build)
    builder.start()
    try:
        yield
    finally:
        is_over.set()
        builder.join()


def time_writes(url: str, write: str, driver: str, options: argparse.Namespace) -> float:
    """Statements a second, in batches that each are a transaction. The first batch is not timed."""
    sql(url, "TRUNCATE stock", f"INSERT INTO stock SELECT i, 'item', 0 FROM generate_series(0, {STOCK - 1}) i")
    timed: int = options.batch * options.batches
    draw, count = random.Random(1), options.batch + timed
    # A tenth of the other statements' keys are missing at first.
    ids = (
        range(STOCK, STOCK + count)
        if write == "insert"
        else [int(draw.random() ** 2 * STOCK * 1.2) for _ in range(count)]
    )
    if driver == "jdbc":
        java = ["java", "-cp", "/usr/share/java/postgresql.jar", str(Path(__file__).with_name("Batches.java"))]
        arguments = [f"jdbc:postgresql://{url.partition('@')[2]}?user=seamline", WRITES[write], str(options.batch)]
        return timed / float(subprocess.check_output([*java, *arguments], input="\n".join(map(str, ids)), text=True))
    rows, ends = [(f"item {place}", place % 7, key) for place, key in enumerate(ids)], []
    with psycopg.connect(url) as connection:
        for start in range(0, count, options.batch):
            connection.cursor().executemany(WRITES[write].replace("?", "%s"), rows[start : start + options.batch])
            connection.commit()
            ends.append(time.perf_counter())
    return timed / (ends[-1] - ends[0])


def compare(ours: str, theirs: str, case: str, options: argparse.Namespace) -> bool:
    """Times one case in both, and says whether their answers were the same."""

    def show(name: str, rates: list[float], checks: list[str], more: str = "") -> bool:
        is_same = sql(ours, *checks) == sql(theirs, *checks)
        print(
            f"{name:16}{rates[0]:10,.0f}{rates[1]:12,.0f}{rates[0] / rates[1]:8.1%}  "
            f"{'same' if is_same else 'WRONG'}{more}",
            flush=True,
        )
        return is_same

    if case in WRITES:
        rates = (
            (driver, [time_writes(url, case, driver, options) for url in (ours, theirs)])
            for driver in ["psycopg", "jdbc"]
        )
        return all([show(f"{case}, {driver}", both, ["SELECT * FROM stock ORDER BY id"]) for driver, both in rates])
    read = "key" if case == "backfill" else case
    with backfilling(ours) if case == "backfill" else contextlib.nullcontext():
        rate, slow_ms = time_reads(ours, read, options)
    query, keys = READS[read]
    checks = [query.replace(":key", str(key)) for key in [0, keys, *random.sample(range(keys), 50)]]
    return show(case, [rate, time_reads(theirs, read, options)[0]], checks, f"; 99% within {slow_ms:.1f} ms")


def main() -> None:
    cases = [*READS, "backfill", *WRITES]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "--cases", nargs="+", choices=cases, default=cases, help="`backfill` reads by key while Seamline builds views"
    )
    parser.add_argument("--workers", type=int, default=2, help="Seamline's")
    parser.add_argument("--connections", type=int, default=50, help="that read")
    parser.add_argument("--protocol", choices=["prepared", "extended", "simple"], default="prepared", help="of reads")
    parser.add_argument("--seconds", type=int, default=5, help="for each read")
    parser.add_argument("--batch", type=int, default=10_000, help="statements in a transaction")
    parser.add_argument("--batches", type=int, default=5, help="for each write")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="seamline-serving-") as folder:
        os.chmod(folder, 0o755)
        with seamline(Path(folder, "seamline"), options.workers) as ours, postgres(Path(folder, "postgres")) as theirs:
            sql(ours, *SETUP)
            sql(theirs, *SETUP, "CREATE INDEX ON totals (customer_id)", "VACUUM ANALYZE", "CHECKPOINT")
            print(f"{'a second':16}{'Seamline':>10}{'PostgreSQL':>12}")
            sys.exit(not all([compare(ours, theirs, case, options) for case in options.cases]))


if __name__ == "__main__":
    main()
