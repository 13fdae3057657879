"""Large and costly requests, one `burden` at a time, and the clients that watch the views under them.

The table `bulk` is always in one of a few states, each of which one statement reaches. Every change of state is recorded
between two epochs, and every answer with its epoch, so an answer can be judged however late it comes.
"""

import contextlib
import threading
import time
from collections import Counter

import psycopg

from .. import queries
from ..history import LOST
from ..queries import BULK_ROWS, BULK_VIEWS
from . import refusals
from .streams import record_flood
from .views import create, drop, follow

UPSTREAM_ROWS = 1_500_000
COSTLY_ROWS = 3000
TOO_LARGE = ["53200", "54000", "54001"]
WIDE = "SELECT n, repeat('x', 1000) || n AS wide FROM generate_series(1, 1000000) n"
#: Statements that take more than a worker's memory if they are run naively, with their right answers.
GLUTTONS = {
    "a value": ("SELECT length(repeat('x', 1000000000))", [[10**9]]),
    "an aggregate": (f"SELECT length(string_agg(wide, '')) > 0 FROM ({WIDE}) x", [[True]]),
    "a join": (f"SELECT count(*) FROM ({WIDE}) a JOIN ({WIDE}) b ON a.wide = b.wide", [[10**6]]),
    "a window": (f"SELECT count(w) FROM (SELECT lag(wide) OVER (ORDER BY n) AS w FROM ({WIDE}) x) y", [[10**6 - 1]]),
    "a write": (f"INSERT INTO ballast {WIDE} RETURNING 1", None),
    "deep nesting": (f"SELECT {'(' * 100_000}1{')' * 100_000}", [[1]]),
}


def epoch(client):
    return client.insist("epoch", "SELECT current_epoch()").rows[0][0]


def change_bulk(client, statement, state):
    """Returns whether it took effect, after waiting until the views show it."""
    with client.recorder.call("bulk_change", state=state, before=epoch(client)) as call:
        if client.insist("write", statement, expecting=["54000", "40001"]).ok:
            call.after = epoch(client)
    for view in BULK_VIEWS:
        while read_bulk(client, view).error in (LOST, "57P03", "53200"):
            pass
    return call.after is not None


def read_bulk(client, view, is_stale=False):
    with client.call("bulk_read", view=view, is_stale=is_stale) as call:
        rows = client.sql(f"SET allow_stale_reads = {is_stale}", f"SELECT current_epoch(), * FROM {view}")
        call.at, call.rows = rows[0][0] if rows else 0, [row[1:] for row in rows]
        client.sql("RESET allow_stale_reads")
    return call


def change_upstream(client, statement, count):
    """Waits until the followed table shows it."""
    while True:
        with contextlib.suppress(psycopg.OperationalError):
            client.run.upstream.sql(statement)
            break
        time.sleep(0.2)
    both = "SELECT (SELECT count(*) FROM heap), (SELECT n FROM heap_size)"
    while client.insist("look", both, promise=48, allowed=[[[0, 0]], [[UPSTREAM_ROWS] * 2]]).rows != [[count] * 2]:
        time.sleep(0.5)


def large_insert(client):
    rows = "SELECT n, repeat(md5(n::text), 2) FROM generate_series(1, 600000) n"
    client.insist("write", f"INSERT INTO ballast {rows}", expecting=["54000"])
    client.insist("look", "SELECT count(*) FROM ballast", promise=30, allowed=[[[0]], [[600_000]]])
    client.insist("write", "TRUNCATE ballast")


def costly_view(client):
    """Gives a view a few rows that make millions of pairs. It may fail, and must otherwise be right."""
    pairs = "SELECT count(*) AS n FROM costly a JOIN costly b ON a.k = b.k AND (a.id + b.id) % 2 = 0"
    client.insist("write", "TRUNCATE costly")
    if create(client, name := f"pairs_{epoch(client)}", pairs, background=False):
        client.insist("write", f"INSERT INTO costly SELECT id, 0 FROM generate_series(1, {COSTLY_ROWS}) id")
        allowed = [[[COSTLY_ROWS**2 // 2]]]
        client.insist("look", f"SELECT n FROM {name}", promise=27, allowed=allowed, expecting=["55000", "42P01"])
    drop(client, name)


def long_reads(client):
    def read(reader):
        long = "SELECT count(*) FROM generate_series(1, 3000000) n WHERE md5(n::text) <> ''"
        reader.attempt("look", "SET statement_timeout = '10s'", long, promise=28, allowed=[[[3_000_000]]], expecting=["57014"])
        reader.disconnect()

    readers = [threading.Thread(target=read, args=[client.another()]) for _ in range(24)]
    for step in threading.Thread.start, threading.Thread.join:
        for reader in readers:
            step(reader)


def glutton(client, about):
    statement, rows = GLUTTONS[about]
    with client.call("look", promise=69, allowed=[rows], about=about, expecting=[*TOO_LARGE, "57014"]) as call:
        call.rows = client.sql("SET statement_timeout = '20s'", statement)
    client.disconnect()
    client.settle(call)
    if call.may_have_happened:
        client.insist("write", "TRUNCATE ballast")


def flood(client):
    """Sends as fast as it may for some seconds. The stream may be slow, or end as any may in a recovery."""
    rows, name = [[key, "x" * 100] for key in range(20_000)], f"flood-{epoch(client)}"

    def send(stream, call):
        while time.monotonic() < call.start + 5:
            stream.send(call.sent + 1, rows)
            call.sent += 1

    record_flood(client, "ballast", name, send, client.port)
    client.insist("write", "FLUSH", "TRUNCATE ballast")


def hauler(client, number):
    """One round has every burden, each under the promise by which it delays no other view. An overload has none."""

    def burden(kind, promise, action, *arguments):
        if client.run.last_call.exists():
            return False
        with client.recorder.call("burden", kind=kind, promise=promise):
            outcome = action(client, *arguments)
        time.sleep(1)
        return outcome

    time.sleep(10 if number == 1 else 0)  # For the other clients to start.
    version = 1 + number % 2
    load = f"INSERT INTO bulk SELECT {queries.bulk_columns(version)} FROM generate_series(1, {BULK_ROWS}) id"
    if burden("an INSERT under views", 27, change_bulk, load, [version, 1]) and number % 2:
        burden("a DELETE under views", 27, change_bulk, "DELETE FROM bulk WHERE id % 2 <> 0", [version, 2])
    burden("a TRUNCATE under views", 28, change_bulk, "TRUNCATE bulk", None)
    burden("a large INSERT", 25, large_insert)
    fill = f"INSERT INTO heap SELECT generate_series(1, {UPSTREAM_ROWS}) ON CONFLICT DO NOTHING"
    burden("a large transaction upstream", 28, change_upstream, fill, UPSTREAM_ROWS)
    burden("a TRUNCATE upstream", 28, change_upstream, "TRUNCATE heap", 0)
    burden("a costly view", 27, costly_view)
    burden("long reads", 28, long_reads)
    for about in GLUTTONS:
        burden(f"too much memory for {about}", 69, glutton, about)
    burden("a crowd of large writes", 69, refusals.crowd)
    burden("a flood", None, flood)
    burden("floods under a view, with impatient writes", None, refusals.floods)
    time.sleep(5)


def bulk_reader(client, number):
    """Reads a view that may trail: waiting for it, as it last was, or in a block with its table."""
    view = client.random.choice(list(BULK_VIEWS))
    if number % 4:
        read_bulk(client, view, is_stale=client.name.endswith("0"))
    else:
        with client.call("bulk_read", view=view, expecting=["53200"]) as call:
            client.begin_reading(call)
            [[call.in_table]] = client.sql("SELECT count(*) FROM bulk")
            call.at, call.rows = call.epoch, client.sql(f"SELECT * FROM {view}")
            client.end_reading(call)
    time.sleep(1)


def bulk_subscriber(client, _):
    view, rows, last = client.random.choice(list(BULK_VIEWS)), Counter(), None
    for _ in range(5):
        with client.call("subscribe", since=last) as call:
            for last in follow(client, view, call.since, rows):
                negative = [row for row, count in rows.items() if count < 0]
                client.recorder.note("bulk_subscribed", view=view, at=last, rows=[*rows.elements(), *negative * 2])
                if time.monotonic() > call.start + 6:
                    break
        client.disconnect()


def bulk_receiver(client, _):
    with contextlib.suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable):
        with client.run.upstream.connect() as database:
            database.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            [[at]] = database.execute("SELECT max(epoch) FROM seamline_sinks WHERE id LIKE 'bulk_out%'")
            if at:
                rows = database.execute("SELECT * FROM bulk_received").fetchall()
                client.recorder.note("bulk_received", view="bulk_joined", at=at, rows=rows)
    time.sleep(0.5)
