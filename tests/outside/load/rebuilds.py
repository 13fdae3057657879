"""The clients of the `towers`. Changes never wait for the views, so they meet those as they trail or are built again.

Each change and each replacement is recorded between two epochs, and each answer with its epoch.
"""

import contextlib
import time
import zlib
from collections import Counter

import psycopg

from ..towers import COLUMNS, FOLLOWED, TOWERS
from .heavy import epoch
from .views import follow


def definitions(upstream):
    for tower in TOWERS:
        yield f"CREATE TABLE IF NOT EXISTS {tower.name} ({COLUMNS})"
        for name, query in ({f"{tower.name}_base": tower.base(0)} | tower.views()).items():
            yield f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}"
        yield f"CREATE INDEX IF NOT EXISTS {tower.name}_by_id ON {tower.name}_base (id)"
        for view in (f"{tower.name}_{ending}" for ending in FOLLOWED):
            yield f"CREATE SINK to_{view} FROM {view} {upstream.source(view)}"


def tower_of(client):
    return TOWERS[int(client.name[-1]) % len(TOWERS)]


def digest(rows):
    """Of a Counter of rows of whole numbers, whose counts may be negative."""
    checksum = lambda row: zlib.crc32(repr([None if it is None else int(it) for it in row]).encode())
    return [sum(rows.values()), sum(checksum(row) * count for row, count in rows.items())]


def mason(client, number):
    """Makes a large change, and then some small ones."""
    tower, random = tower_of(client), client.random
    if number % 20 == 1:
        kind = "insert" if number % 40 == 1 else random.choice(["insert", "delete", "delete", "truncate"])
        step = [kind, 1, random.choice([tower.rows, tower.rows, tower.rows // 3]), number]
    else:
        first = random.choice([1, random.randrange(tower.rows)])
        step = [random.choice(["insert", "insert", "update", "delete"]), first, first + random.randrange(4), number]
    with client.recorder.call("tower_change", tower=tower.name, step=step, before=epoch(client)) as call:
        assert client.insist("write", tower.statement(*step), expecting=["40001"]).ok
        call.after = epoch(client)
    client.attempt("trailing", f"SELECT name, throttled_by FROM seamline.views WHERE \"trailing\" AND name LIKE '{tower.name}%'")
    time.sleep(random.choice([0.2, 1, 3]))


def rebuilder(client, number):
    tower = tower_of(client)
    rate = f"SET backfill_rate_limit = {client.random.choice(['DEFAULT', tower.rows // 4])}"
    replace = f"CREATE OR REPLACE MATERIALIZED VIEW {tower.name}_base AS {tower.base(number)}"
    with client.recorder.call("tower_version", tower=tower.name, version=number, before=epoch(client)) as call:
        tries = [client.attempt("swap", rate, replace, expecting=["53000"])]
        while tries[-1].error and tries[-1].error != "53000":
            tries.append(client.attempt("swap", rate, replace, expecting=["53000"]))
        call.is_refused = not any(it.may_have_happened for it in tries)
        call.after = epoch(client) if tries[-1].ok else None
    time.sleep(client.random.choice([1, 10, 25]))


def surveyor(client, number):
    """Reads in a block, whose first statement waits for its view; or reads one view as it last was."""
    tower = tower_of(client)
    # Only every other surveyor waits for the costly view, which can take long.
    is_patient = int(client.name[-1]) < len(TOWERS)
    first, second = client.random.sample([it for it in tower.views() if is_patient or not it.endswith("costly")], 2)
    with client.call("tower_read", tower=tower.name, promise=1 if number % 2 else 9, expecting=["53200"]) as call:
        if number % 2:
            call.key = client.random.randrange(1, tower.rows)
            reads = {first: f"SELECT * FROM {first}", second: f"SELECT * FROM {second}", "lookup": tower.lookup(call.key)}
            client.sql("BEGIN READ ONLY")
            call.digests = {name: digest(Counter(map(tuple, client.sql(query)))) for name, query in reads.items()}
            [[call.at]] = client.sql("SELECT current_epoch()")
            client.sql("COMMIT")
        else:
            if rows := client.sql("SET allow_stale_reads = on", f"SELECT current_epoch(), * FROM {first}"):
                call.at, call.digests = rows[0][0], {first: digest(Counter(tuple(row[1:]) for row in rows))}
            client.sql("RESET allow_stale_reads")
    time.sleep(0.7)


def tower_subscriber(client, _):
    tower, rows, last = tower_of(client), Counter(), None
    view = f"{tower.name}_{client.random.choice(FOLLOWED)}"
    for _ in range(4):
        with client.call("subscribe", since=last, view=view) as call:
            for last in follow(client, view, call.since, rows):
                client.recorder.note("tower_subscribed", tower=tower.name, promise=51, at=last, digests={view: digest(rows)})
                if time.monotonic() > call.start + 6:
                    break
        client.disconnect()


def tower_receiver(client, _):
    for tower in TOWERS:
        with contextlib.suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable):
            with client.run.upstream.connect() as database:
                database.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                for view in (f"{tower.name}_{ending}" for ending in FOLLOWED):
                    [[at]] = database.execute(f"SELECT max(epoch) FROM seamline_sinks WHERE id LIKE 'to_{view}%'")
                    if at:
                        digests = {view: digest(Counter(database.execute(f"SELECT * FROM {view}")))}
                        client.recorder.note("tower_received", tower=tower.name, view=view, promise=54, at=at, digests=digests)
    time.sleep(1)
