"""Other systems: a database that is followed, one that a sink feeds, and backups."""

import contextlib
import os
import re
import subprocess
import time

import psycopg
from harness.cluster import BINARY

from .. import queries
from ..client import url

#: Backups end at this size, to spare the machine's disk.
MAX_BACKUP_BYTES = 500 << 20
TIDE_ROWS = 16_000
TIDE_LEVEL = "SELECT count(*) AS n, coalesce(sum(id * v + length(filler)), 0) AS s FROM tide"


def upstream_writer(client, _):
    """Each transaction adds the next move, and applies it to its account."""
    with contextlib.suppress(psycopg.OperationalError), client.run.upstream.connect() as upstream:
        while True:
            with upstream.transaction():
                [[number]] = upstream.execute("SELECT coalesce(max(number), 0) + 1 FROM moves")
                account, amount = queries.transfer(number)
                upstream.execute(f"INSERT INTO moves VALUES ({number})")
                upstream.execute(f"UPDATE accounts SET balance = balance + {amount} WHERE id = {account}")
            [[position]] = upstream.execute("SELECT pg_current_wal_lsn() - '0/0'")
            client.recorder.note("upstream_commit", number=number, position=position)
            time.sleep(0.05)
    time.sleep(0.2)


def follower(client, _=None):
    confirmed = None
    with contextlib.suppress(psycopg.OperationalError):
        slot = "SELECT min(confirmed_flush_lsn - '0/0') FROM pg_replication_slots WHERE NOT temporary"
        [[confirmed]] = client.run.upstream.sql(slot)
    with client.call("followed", confirmed=confirmed) as call:
        client.begin_reading(call)
        [[call.moves, call.last]] = client.sql("SELECT count(*), coalesce(max(number), 0) FROM moves")
        call.balances = client.sql("SELECT id, balance FROM accounts ORDER BY id")
        [[call.total]] = client.sql("SELECT * FROM balance")
        client.end_reading(call)
    time.sleep(0.4)


def stager(client, number):
    """Every fifth transaction is large enough to be staged, and changes rows again and again. Each leaves a mark of its result."""
    random, last = client.random, TIDE_ROWS if number % 5 == 1 else 20
    rows = f"SELECT id, id * {number} % 997, repeat(md5(id::text), 28) FROM generate_series(1, {last}) id"
    fill = f"INSERT INTO tide {rows} ON CONFLICT (id) DO UPDATE SET v = excluded.v"
    others = [
        f"UPDATE tide SET v = v + 1 WHERE id % 3 = 0 AND id <= {last}",
        f"DELETE FROM tide WHERE id % 4 = {number % 4} AND id <= {last}",
        f"DELETE FROM tide WHERE id < 0; UPDATE tide SET id = -id WHERE id % 5 = 0 AND id <= {last}",
        f"SAVEPOINT undone; DELETE FROM tide WHERE id <= {last}; ROLLBACK TO undone",
        *["TRUNCATE tide"] * (last == TIDE_ROWS),
    ]
    mark = f"UPDATE tide_marks SET number = {number}, (n, s) = ({TIDE_LEVEL})"
    with contextlib.suppress(psycopg.OperationalError):
        client.run.upstream.sql("BEGIN", *random.sample([fill, *random.sample(others, 3)], 4), mark, "COMMIT")
        client.recorder.note("tide", number=number)
        # Waits for the large one only after the small ones, so that those queue behind it.
        while number % 5 == 0 and client.insist("read", "SELECT number FROM tide_marks").rows != [[number]]:
            time.sleep(1)
    time.sleep(random.choice([0, 1, 3]) if number % 5 else 30)


def stage_watcher(client, _):
    with client.call("tide_read", expecting=["53200"]) as call:
        client.begin_reading(call)
        [[call.number, *call.mark]] = client.sql("SELECT number, n, s FROM tide_marks")
        [call.table], [call.view_row] = client.sql(TIDE_LEVEL), client.sql("SELECT * FROM tide_level")
        client.end_reading(call)
    time.sleep(0.7)


def receiver(client, _=None):
    with contextlib.suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable):
        with client.run.upstream.connect() as database:
            database.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            for sink, query in ("out", "SELECT * FROM received"), ("all_out", queries.progress(0, "received_events")):
                [[epoch]] = database.execute(f"SELECT max(epoch) FROM seamline_sinks WHERE id LIKE '{sink}%'")
                if epoch:
                    rows = database.execute(query).fetchall()
                    client.recorder.note("received", client=sink, epoch=epoch, progress=rows, is_table=sink == "all_out")
    time.sleep(0.3)


def archivist(client, _):
    """Takes a backup, or kills it part of the way."""
    run = client.run
    if sum(path.stat().st_size for path in run.backups.rglob("*")) > MAX_BACKUP_BYTES:
        return time.sleep(8)
    client.connect()
    argv = [BINARY, "backup", "--connect", url(client.port), "--store", run.store, "--to", run.backups]
    limit_s = client.random.choice([0.1, 0.3, 60, 60])
    with client.recorder.call("backup") as call:
        try:
            done = subprocess.run(argv, capture_output=True, text=True, timeout=limit_s, env=os.environ | run.environment)
            call.message = done.stdout + done.stderr[-400:]
            if done.returncode:
                call.failed = True
            else:
                call.backup_epoch = int(re.search(r"epoch (\d+)", done.stdout)[1])
        except subprocess.TimeoutExpired:
            call.interrupted = True
    client.disconnect()
    time.sleep(8)
