"""The clients of `scripts`: hot keys, views that are large enough for backfill-only workers, and recursive views."""

import time

from ..scripts import STANDING, STEPS, TABLES, VIEWS
from . import views
from .transactions import outcomes

DEFINITIONS = [
    "CREATE TABLE IF NOT EXISTS steps (script text PRIMARY KEY, step bigint)",
    "INSERT INTO steps VALUES ('crowd', 0), ('graph', 0)",
    *(f"CREATE TABLE IF NOT EXISTS {name} ({it})" for tables in TABLES.values() for name, it in tables.items()),
]
#: A block can't wait for a view that trails for over 20 s, nor for one that is getting more levels.
CANNOT_WAIT = ["40001", "55S02"]
#: Not judged. It tells why a view was late.
UNFINISHED = """SELECT name, state, rows_scanned, throttled_by, "trailing", staleness_seconds, cpu_cores
    FROM seamline.views WHERE state <> 'ready' OR "trailing" OR error IS NOT NULL"""


def take_step(client, script, number):
    """Sends the transaction until it is in."""
    statements, look = STEPS[script](client.random, number), f"SELECT step FROM steps WHERE script = '{script}'"
    client.recorder.note("script", script=script, step=number, statements=statements)
    string = "; ".join([*statements, f"UPDATE steps SET step = {number} WHERE script = '{script}'"])
    while True:
        call = client.attempt("step", string, script=script, step=number, expecting=["40001"])
        if client.insist("look", look, promise=87, allowed=outcomes(call, [[number - 1]], [[number]])).rows == [
            [number]
        ]:
            return


def create_standing(client, script):
    for name in STANDING[script]:
        statement = f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {VIEWS[script][name].query}"
        client.insist("ddl", "SET broadcast_joins = never", statement)


def prepare(client):
    """Only what earlier releases can do too."""
    for script in STEPS:
        take_step(client, script, 1)
    create_standing(client, "crowd")


def crowd_writer(client, number):
    take_step(client, "crowd", number + 1)
    time.sleep(0.5)


def graph_writer(client, number):
    if number == 1:
        create_standing(client, "graph")
    take_step(client, "graph", number + 1)
    time.sleep(0.1)


def read(client, script, kind, name, promises=()):
    view, expecting = VIEWS[script][kind], ["55000", "42P01", *CANNOT_WAIT]
    with client.call("read", view=name, script=script, expecting=expecting) as call:
        client.begin_reading(call)
        [[call.step]] = client.sql(f"SELECT step FROM steps WHERE script = '{script}'")
        call.rows, call.query = client.sql(view.read_from(name)), view.read_from(f"({view.query})")
        call.promises = [1, view.promise, *promises]
        client.end_reading(call)
    return call


def script_reader(client, _):
    for script, names in STANDING.items():
        name = client.random.choice(names)
        read(client, script, name, name)
    client.insist("listing", UNFINISHED)
    time.sleep(1)


def watch(client, script, kind, name, reads, promises=(17, 19)):
    """Reads a view until it has given so many answers, is gone, or has failed. Returns whether it gave them."""
    while reads:
        call = read(client, script, kind, name, promises)
        reads -= call.ok
        if call.error == "42P01" or (call.error == "55000" and views.state(client, name) == "failed"):
            return False
        time.sleep(1)
    plan = client.insist("plan", f"EXPLAIN (COSTS OFF) MATERIALIZED VIEW {name}").rows or []
    client.recorder.note("built", kind=kind, is_spread=any("hot key" in line or ", shard)" in line for [line] in plan))
    return True


def create(client, script, kind, name, rate="DEFAULT", background=True):
    settings = [f"SET broadcast_joins = {client.random.choice(['never', 'never', 'DEFAULT'])}"]
    return views.create(client, name, VIEWS[script][kind].query, rate, background, settings)


def add_view(client, number, script, promise, rates, reads):
    name = f"{client.name}_{number}"
    kind = client.random.choice([kind for kind, view in VIEWS[script].items() if view.promise == promise])
    if create(client, script, kind, name, client.random.choice(rates), client.random.random() < 0.6):
        watch(client, script, kind, name, reads)
    views.drop(client, name)


def crowd_analyst(client, number):
    add_view(client, number, "crowd", 171 + number % 2, ["DEFAULT", "DEFAULT", 200_000], reads=3)


def graph_analyst(client, number):
    add_view(client, number, "graph", 170, ["DEFAULT", 50], reads=10)
