"""Clients that read, create, replace and follow views. An answer is recorded with the query that it must equal."""

import time
from collections import Counter

from .. import queries
from ..queries import STANDING, VIEWS


def reader(client, _=None):
    """Reads standing views, their table and its index in one block."""
    with client.call("read") as call:
        client.begin_reading(call)
        call.answers = []
        lookup = f"SELECT id, g FROM events WHERE v = {client.random.randrange(1000)}"
        for promise, ours, theirs in [
            *((1, f"SELECT * FROM {name}", VIEWS[name]) for name in client.random.sample(STANDING, 2)),
            (45, VIEWS["totals"], VIEWS["totals"]),
            (8, lookup, lookup),
        ]:
            call.answers.append({"promises": [promise], "query": theirs, "rows": client.sql(ours)})
        call.progress, call.rollup = client.sql("SELECT * FROM progress"), client.sql("SELECT * FROM rolled_up")
        client.end_reading(call)
    time.sleep(0.3)
    return call


def create(client, name, query, rate="DEFAULT", background=True, first=()):
    """Whether the view may be there. The settings that choose among ways to build it are drawn at random."""
    settings = {"background_ddl": background, "backfill_rate_limit": rate}
    settings |= {setting: client.random.choice(["on", "on", "off"]) for setting in ("seed_views", "share_indexes")}
    statements = [*first, *(f"SET {setting} = {value}" for setting, value in settings.items())]
    statements.append(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    fields = {"view": name, "background": background, "rate": rate, "expecting": ["53000"]}
    while (call := client.attempt("create", *statements, **fields)).error == "57P03":
        pass
    return call.may_have_happened


def state(client, name):
    call = client.insist("state", f"SELECT state, error, rows_scanned FROM seamline.views WHERE name = '{name}'", view=name)
    return call.rows[0][0] if call.rows else None


def watch(client, name, query, promises, reads=3):
    """Reads a view until it has given so many answers, is gone, or has failed. Returns whether it gave them."""
    while reads:
        with client.call("read", view=name, expecting=["55000", "42P01"]) as call:
            client.begin_reading(call)
            call.answers = [{"promises": promises, "query": query, "rows": client.sql(f"SELECT * FROM {name}")}]
            client.end_reading(call)
        reads -= call.ok
        if call.error == "42P01":
            return False
        if call.error == "55000" and state(client, name) == "failed":
            return False
        time.sleep(0.3)
    return True


def drop(client, name):
    client.insist("drop", f"DROP MATERIALIZED VIEW IF EXISTS {name} CASCADE", view=name)
    client.insist("read", f"SELECT 1 FROM {name} LIMIT 1", view=name, expecting=["42P01", "55000"])


def analyst(client, number):
    """Adds a view, slowly enough for faults to meet its backfill."""
    name, query = f"{client.name}_{number}", client.random.choice(list(VIEWS.values()))
    rate = client.random.choice(["DEFAULT", 2000, 5000])
    if create(client, name, query, rate, background=client.random.random() < 0.6) and client.random.random() < 0.9:
        if watch(client, name, query, [17, 19, *([24] if "JOIN" in query else [])]):
            client.insist("look", f"VERIFY MATERIALIZED VIEW {name}", promise=53, allowed=[[]])
    drop(client, name)


def seeder(client, number):
    """Adds a view that can start from another's state, and may drop that other meanwhile."""
    first, second = f"seed_{number}", f"seedling_{number}"
    fine, coarse = client.random.choice([("floats", "float_totals"), ("extremes", "extremes"), ("joined", "joined")])
    if create(client, first, VIEWS[fine], background=False) and create(client, second, VIEWS[coarse]):
        if client.random.random() < 0.5:
            drop(client, first)
        watch(client, second, VIEWS[coarse], [23])
    drop(client, second)
    drop(client, first)


def swapper(client, number):
    """Replaces a view with an equivalent one, while another view's backfill reads it."""
    lower, upper = f"lower_{number}", f"upper_{number}"
    before, after = client.random.sample(queries.EQUIVALENTS, 2)
    if create(client, lower, before) and watch(client, lower, "SELECT 1", [], reads=1):
        if create(client, upper, queries.over(lower), rate=1500):
            time.sleep(1.5)
            replace = f"CREATE OR REPLACE MATERIALIZED VIEW {lower} AS {after}"
            settings = ["SET background_ddl = false", "SET backfill_rate_limit = DEFAULT"]
            client.attempt("swap", *settings, replace, expecting=["53000", "2BP01"])
            watch(client, upper, queries.over("events"), [44])
    drop(client, upper)
    drop(client, lower)


def replacer(client, number):
    """Replaces the view that a view, the subscribers and the sink read."""
    replace = f"CREATE OR REPLACE MATERIALIZED VIEW progress AS {queries.progress(number)}"
    client.attempt("replace", "SET backfill_rate_limit = 5000", replace, version=number, expecting=["53000"])
    time.sleep(4)


def follow(client, view, since, rows):
    """Within a call: subscribes, and yields each epoch once its changes have been added to the Counter `rows`."""
    pending = Counter()
    for at, weight, *row in client.connection.cursor().stream(f"SUBSCRIBE {view} {f'SINCE {since}' if since else ''}"):
        if weight:
            pending[tuple(row)] += weight
            continue
        rows.update(pending)
        for gone in [it for it in pending if not rows[it]]:
            del rows[gone]
        pending.clear()
        yield at


def subscriber(client):
    """Adds up a subscription, and resumes it on any worker: after an error, and now and then for no reason."""
    rows, epoch = Counter(), None
    while True:
        with client.call("subscribe", since=epoch) as call:
            for epoch in follow(client, "progress", call.since, rows):
                negative = [row for row, count in rows.items() if count < 0]
                client.recorder.note("subscribed", epoch=epoch, progress=[*rows.elements(), *negative], since=call.since)
                if client.random.random() < 0.01:
                    break
        client.disconnect()
        if call.error in ("72000", "42P01"):
            rows, epoch = Counter(), None
