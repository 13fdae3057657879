"""Stories in which two features meet, as most known bugs needed. `facts` is large, so that joins to it are broadcast."""

import contextlib
import time
from collections import Counter

import psycopg

from .views import create, drop, state

FACTS = 200_000
SHALLOW = "SELECT id, x FROM kinds"
DEEP = "SELECT id, max(x) AS x FROM (SELECT id, x FROM kinds UNION ALL SELECT id, x - 1 FROM kinds) twice GROUP BY id"


def becomes_ready(client, name):
    while (latest := state(client, name)) in ("queued", "backfilling"):
        time.sleep(0.3)
    return latest == "ready"


def build(client, name, query):
    return create(client, name, query) and becomes_ready(client, name)


def deepener(client, number):
    """Replaces the small side of a join with a plan of another depth, while the large side is being scanned."""
    small, reader = f"small_{number}", f"joining_{number}"
    before, after = client.random.sample([SHALLOW, DEEP], 2)
    joins = f"SELECT s.x FROM facts f JOIN {small} s ON s.id = f.a UNION ALL SELECT k.x FROM facts f JOIN all_kinds k ON k.id = f.b"
    if build(client, small, before) and create(client, reader, f"SELECT count(*) FROM ({joins}) joins", rate=40_000):
        time.sleep(2)
        replace = f"CREATE OR REPLACE MATERIALIZED VIEW {small} AS {after}"
        client.attempt("swap", "RESET ALL", replace, expecting=["53000"])
        if becomes_ready(client, reader):
            client.insist("look", f"SELECT * FROM {reader}", promise=44, allowed=[[[2 * FACTS]]])
    drop(client, reader)
    drop(client, small)


def spoiler(client, number):
    """Changes the small side of a join while the view fails on a row of the large side, and then mends that row."""
    name = f"spoiled_{number}"
    if build(client, name, "SELECT k.x, count(*) FROM facts f JOIN kinds k ON k.id = f.a WHERE 100 / f.d > 1 GROUP BY 1"):
        client.insist("write", "UPDATE facts SET d = 0 WHERE id = 1")
        client.insist("refusal", f"SELECT * FROM {name}", promise=6, expecting=["22012"])
        client.insist("write", "UPDATE kinds SET x = x + 1 WHERE id = 1")
        client.insist("write", "UPDATE facts SET d = 1 WHERE id = 1")
        client.insist("look", f"SELECT sum(count) FROM {name}", promise=6, allowed=[[[FACTS]]])
    drop(client, name)
    time.sleep(5)


def roller(client, number):
    """Rolls up sums of floats, which repeat, that another view holds."""
    fine, coarse = f"fine_{number}", f"coarse_{number}"
    if build(client, fine, "SELECT id / 10 AS day, b, sum(a::float8) FROM facts GROUP BY 1, 2"):
        if build(client, coarse, "SELECT b, sum(a::float8) FROM facts GROUP BY 1"):
            client.insist("look", f"SELECT sum(sum) FROM {coarse}", promise=23, allowed=[[[4.5 * FACTS]]])
    drop(client, coarse)
    drop(client, fine)
    time.sleep(5)


def interrupted_block(client, before, meanwhile, after, **fields):
    """A block, in the middle of which another connection runs a statement. It may be refused, but only whole."""
    with client.call("block", expecting=["0A000", "40001", "42P01", "53000"], statements=[*before, *after], **fields) as call:
        client.sql("BEGIN", *before)
        other = client.another()
        for statement in meanwhile:
            other.insist("ddl", statement, expecting=["42P01"])  # A rename that is repeated finds nothing.
        other.disconnect()
        client.sql(*after, "COMMIT")
    client.settle(call)
    return call


def outcomes(call, done, not_done):
    return [done] if call.ok else [done, not_done] if call.may_have_happened else [not_done]


def widener(client, number):
    """Adds a column between two inserts of a block; and one to a table without a key, just before it is scanned."""
    name = f"widened_{number}"
    client.insist("ddl", f"CREATE TABLE IF NOT EXISTS {name} (id int)")
    first, second = f"INSERT INTO {name} VALUES (1)", f"INSERT INTO {name} (id, note) VALUES (2, 'kept')"
    call = interrupted_block(client, [first], [f"ALTER TABLE {name} ADD COLUMN IF NOT EXISTS note text"], [second])
    client.insist("look", f"SELECT * FROM {name} ORDER BY id", promise=38, allowed=outcomes(call, [[1, None], [2, "kept"]], []))
    client.insist("ddl", f"DROP TABLE IF EXISTS {name}")
    client.insist("ddl", f"ALTER TABLE aging ADD COLUMN IF NOT EXISTS c{number} int")
    build(client, name, "SELECT count(*) FROM aging WHERE seq > 0")
    drop(client, name)
    client.insist("ddl", f"ALTER TABLE aging DROP COLUMN IF EXISTS c{number}")
    time.sleep(2)


def archiver(client, number):
    """In one block, renames a table to an archive and gives its successor a retention."""
    name, archive = f"current_{number}", f"archive_{number}"
    definition = f"{name} (id int PRIMARY KEY, at timestamptz)"
    client.insist("ddl", f"CREATE TABLE IF NOT EXISTS {definition}")
    client.insist("write", f"INSERT INTO {name} VALUES (1, '2020-01-01')")
    retain = f"ALTER TABLE {name} SET (retention = '1 day', retention_column = 'at')"
    if interrupted_block(client, [f"ALTER TABLE {name} RENAME TO {archive}", f"CREATE TABLE {definition}"], [], [retain]).ok:
        time.sleep(4)
        client.insist("look", f"SELECT id FROM {archive}", promise=42, allowed=[[[1]]])
    client.insist("ddl", f"DROP TABLE IF EXISTS {name}, {archive}")
    time.sleep(2)


def usurper(client, number):
    """Gives a view's name to another, while a block that replaces it is open."""
    target, other, old, reader = (f"{name}_{number}" for name in ("target", "other", "old", "on_other"))
    views = {target: "SELECT id, id * 10 AS n FROM kinds", other: "SELECT id * 10 AS n, id FROM kinds"}
    views |= {f"on_{target}": f"SELECT sum(n) FROM {target}", reader: f"SELECT sum(n) FROM {other}"}
    if all(build(client, name, query) for name, query in views.items()):
        replace = f"CREATE OR REPLACE MATERIALIZED VIEW {target} AS {views[target]}"
        renames = [f"ALTER MATERIALIZED VIEW {target} RENAME TO {old}", f"ALTER MATERIALIZED VIEW {other} RENAME TO {target}"]
        interrupted_block(client, ["SET background_ddl = off", replace], renames, [])
        client.insist("look", f"SELECT * FROM {reader}", promise=44, allowed=[[[450]]])
    client.insist("ddl", f"DROP MATERIALIZED VIEW IF EXISTS {target}, {other}, {old} CASCADE")
    time.sleep(3)


def take_changes(client, name, since, **fields):
    """Subscribes until the latest epoch, and records the net changes as `rows`."""
    with client.call("changes", **fields) as call:
        [[latest]], net = client.sql("SELECT current_epoch()"), Counter()
        for epoch, weight, *row in client.connection.cursor().stream(f"SUBSCRIBE {name} {f'SINCE {since}' if since else ''}"):
            net[tuple(row)] += weight
            if not weight and epoch >= latest:
                break
        call.epoch, call.rows = epoch, sorted([*row, weight] for row, weight in net.items() if weight)
    client.disconnect()
    return call


def resumer(client, number):
    """Resumes a subscription after its view has been replaced by one with its columns in another order."""
    name = f"reordered_{number}"
    if build(client, name, "SELECT id, id * 10 AS n FROM kinds") and (first := take_changes(client, name, None)).ok:
        replace = f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT id * 10 AS n, id FROM kinds WHERE id < 9"
        if client.attempt("swap", "RESET ALL", replace, expecting=["53000"]).ok:
            take_changes(client, name, first.epoch, promise=52, allowed=[[[9, 90, -1]]], expecting=["42P01", "72000"])
    drop(client, name)
    time.sleep(3)


def lurker(client, _):
    """Changes a small table that has had a subscriber, so that its retained changes move with its partitions."""
    if take_changes(client, "lurked", None).ok:
        for _ in range(5):
            client.attempt("write", "UPDATE lurked SET n = n + 1")
            time.sleep(1)
        client.attempt("sizes", "SELECT max(manifest_bytes) FROM seamline.commits")


def resinker(client, number):
    """Makes two sinks for one receiving table, of which the second may be refused."""
    name, upstream = f"sunk_{number}", client.run.upstream
    client.insist("ddl", f"CREATE TABLE IF NOT EXISTS {name} (id int PRIMARY KEY)")
    for sink in "first", "second":
        # The receiver may be down, or taken.
        client.attempt("sink", f"CREATE SINK {sink}_{name} FROM {name} {upstream.source(name)}")
    client.insist("write", f"INSERT INTO {name} VALUES (1), (2)")
    time.sleep(3)
    with contextlib.suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable):
        rows = upstream.sql(f"SELECT id FROM {name} ORDER BY id")
        client.recorder.note("look", promise=54, about=f"two sinks to {name}", rows=rows, allowed=[[], [[1], [2]]])
    client.insist("ddl", f"DROP TABLE IF EXISTS {name} CASCADE")
    time.sleep(3)
