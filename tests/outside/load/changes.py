"""Changes to what runs, and to who may use it.

Most are short stories on objects of one client's own. Each ends in a `look`, which is recorded with the answers that
the story allows.
"""

import contextlib
import time
import urllib.error
import urllib.request

import psycopg

from .. import queries
from ..client import url
from .views import create

USER_PASSWORD = "outside-user-password"
EXTENT = "SELECT count(*) AS n, min(seq) AS lo, max(seq) AS hi FROM shifting"


def read_shifting(client):
    with client.call("extent") as call:
        client.begin_reading(call)
        [call.table], [call.view_row] = client.sql(EXTENT), client.sql("SELECT * FROM extent")
        client.end_reading(call)


def alterer(client, number):
    """Adds and drops columns of a table that a stream feeds, renames it, and truncates it."""
    column = f"c{number}"
    client.insist("ddl", f"ALTER TABLE shifting ADD COLUMN IF NOT EXISTS {column} int NOT NULL DEFAULT {number}")
    create(client, f"of_{column}", f"SELECT DISTINCT {column} FROM shifting", background=False)
    time.sleep(0.5)
    for relation in "shifting", f"of_{column}":
        others = f"SELECT count(*) FROM {relation} WHERE {column} IS DISTINCT FROM {number}"
        client.insist("look", others, promise=38, allowed=[[[0]]], expecting=["42P01", "55000"] * (relation != "shifting"))
    client.insist("ddl", f"DROP MATERIALIZED VIEW IF EXISTS of_{column}")
    client.insist("ddl", f"ALTER TABLE shifting DROP COLUMN IF EXISTS {column}")
    client.insist("refusal", "ALTER TABLE events DROP COLUMN v", promise=39, expecting=["2BP01"])
    read_shifting(client)
    if client.random.random() < 0.5:
        client.attempt("truncate", "TRUNCATE shifting")
    else:
        client.insist("rename", "ALTER TABLE IF EXISTS shifting RENAME TO shifted")
        client.insist("rename", "ALTER TABLE IF EXISTS shifted RENAME TO shifting")
    read_shifting(client)


def keeper(client, number):
    """Reads a table with a retention, and changes that retention to another that keeps the same rows."""
    options = f"retention = '{1 + number % 5} days', retention_column = 'at', retention_timezone = 'UTC'"
    client.insist("ddl", f"ALTER TABLE aging SET ({options})")
    with client.call("retained") as call:
        client.begin_reading(call)
        expired = "count(*) FILTER (WHERE at < '2000-01-01')"
        [call.table] = client.sql(f"SELECT count(*), {expired}, min(seq) FILTER (WHERE at < '2000-01-01') FROM aging")
        [[call.in_view]] = client.sql("SELECT n FROM aged")
        client.end_reading(call)
    time.sleep(2)


def copier(client, number):
    name = f"copy_{number}"
    call = client.attempt("ddl", f"CREATE TABLE {name} AS SELECT * FROM events")
    client.insist("copied", queries.progress(0, name), outcome=call.error, expecting=["42P01"])
    client.insist("ddl", f"DROP TABLE IF EXISTS {name}")
    time.sleep(3)


def shuffler(client, number):
    """Renames, drops and creates tables in one block. Each table is known by the name of its only column."""
    names = [f"shuffled_{number}_{letter}" for letter in "abcd"]
    before = {name: f"first_{at}" for at, name in enumerate(names[:3])}
    for name, column in before.items():
        client.insist("ddl", f"CREATE TABLE IF NOT EXISTS {name} ({column} int)")
    after, statements = dict(before), []
    for step in range(client.random.randrange(2, 5)):
        used, free = (client.random.choice(some or [None]) for some in (list(after), [n for n in names if n not in after]))
        if used and free and client.random.random() < 0.7:
            after[free] = after.pop(used)
            statements.append(f"ALTER TABLE {used} RENAME TO {free}")
        elif used and (not free or client.random.random() < 0.7):
            del after[used]
            statements.append(f"DROP TABLE {used}")
        else:
            after[free] = f"later_{step}"
            statements.append(f"CREATE TABLE {free} ({after[free]} int)")
    ending = client.random.choice(["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"])
    call = client.attempt("ddl", "BEGIN", *statements, ending)
    states = [before] if ending == "ROLLBACK" or not call.may_have_happened else [after] if call.ok else [before, after]
    listing = f"SELECT table_name, column_name FROM information_schema.columns WHERE table_name IN {tuple(names)} ORDER BY 1"
    client.insist("look", listing, promise=34, allowed=[sorted(state.items()) for state in states], about=statements)
    for name in names:
        client.insist("ddl", f"DROP TABLE IF EXISTS {name}")


def divider(client, number):
    """Makes a view's query fail on a row, and then replaces the row."""
    client.insist("write", "INSERT INTO divisors VALUES (1, 0)")
    client.insist("refusal", "SELECT * FROM quotients", promise=6, expecting=["22012"])
    client.insist("write", f"INSERT INTO divisors VALUES (1, {number})")
    client.insist("look", "SELECT * FROM quotients", promise=6, allowed=[[[1, 1000 // number]]])
    client.insist("look", "SELECT * FROM divisors", promise=35, allowed=[[[1, number]]])
    client.insist("refusal", "SELECT * FROM divisors FOR UPDATE", promise=79, expecting=["0A000"])
    time.sleep(2)


def scrape(port):
    urllib.request.urlopen(f"http://127.0.0.1:{port + 2}/metrics", None, 5).close()


def doorkeeper(client, number):
    """Tries the doors without a password, with too small a role, and as a user who has been dropped."""
    user, password = f"user_{number}", USER_PASSWORD

    def tries(promise, about, action, *arguments):
        try:
            action(*arguments)
            client.recorder.note("trespass", promise=promise, about=about, succeeded=True)
        except (psycopg.Error, OSError):
            client.recorder.note("trespass", promise=promise, about=about, succeeded=False)

    client.insist("ddl", f"CREATE USER {user} PASSWORD '{password}' ROLE admin", expecting=["42710"])
    port = client.port
    tries(72, "SQL with a wrong password", psycopg.connect, url(port, user, "wrong"))
    tries(72, "HTTP without a password", scrape, port)
    with contextlib.suppress(psycopg.Error), psycopg.connect(url(port, user, password), autocommit=True) as theirs:
        if in_block := client.random.random() < 0.3:
            theirs.execute("BEGIN READ ONLY")
        theirs.execute("SELECT * FROM counters")
        client.disconnect()
        client.insist("ddl", f"ALTER USER {user} ROLE reader")
        if not in_block:
            tries(73, "a reader writes", theirs.execute, "DELETE FROM refusals WHERE id = 0")
        client.insist("ddl", f"DROP USER IF EXISTS {user}")
        tries(73, f"a dropped user reads{' in an open block' * in_block}", theirs.execute, "SELECT * FROM jobs")
    client.insist("ddl", f"DROP USER IF EXISTS {user}")
    tries(73, "a dropped user logs in", psycopg.connect, url(port, user, password))
    time.sleep(2)
