"""Kafka topics in each format, as sources and behind sinks."""

import itertools
import time

from harness.kafka import Mock

DIGEST = "SELECT count(*) AS n, coalesce(sum(id * v), 0) AS s FROM {}"
KEYS = 300


def digest(rows):
    return [[len(rows), sum(id * v for id, v in rows.items())]]


def send(client, broker, topic, rows, count):
    """Sends upserts and deletions to one partition. Returns the digest before them, and after each."""
    states, messages = [digest(rows)], []
    for _ in range(count):
        id, v = client.random.randint(1, KEYS), client.random.randrange(1 << 30)
        if id in rows and v % 5 == 0:
            del rows[id]
        else:
            rows[id] = v
        messages.append(({"id": id}, {"id": id, "v": v} if id in rows else None))
        states.append(digest(rows))
    broker.send(topic, messages)
    return states


def await_rows(client, query, promise, allowed, expecting=()):
    """Reads until the answer is the last that is allowed, or one that isn't."""
    while True:
        call = client.insist("look", query, promise=promise, allowed=allowed, expecting=expecting)
        if call.rows == allowed[-1] or (call.rows not in allowed and call.error not in expecting):
            return
        time.sleep(0.2)


def follow_a_topic(client, broker, name):
    rows, read = {}, f"SELECT * FROM {name}_v"
    broker.create(name, 4)
    *_, whole = send(client, broker, name, rows, 2000)
    source = broker.source(name, format="upsert-json")
    for statement in [
        f"CREATE TABLE IF NOT EXISTS {name} (id bigint PRIMARY KEY, v bigint) {source}",
        f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name}_v AS {DIGEST.format(name)}",
    ]:
        client.insist("ddl", "SET background_ddl = on", statement)
    await_rows(client, read, 88, [whole], ["55000"])
    for _ in range(3):
        await_rows(client, read, 47, send(client, broker, name, rows, 30))
    client.insist("ddl", f"DROP TABLE IF EXISTS {name} CASCADE")


def courier(client, _):
    with Mock() as broker:
        for number in itertools.count(1):
            follow_a_topic(client, broker, f"{client.name}_{number}")
            client.recorder.note("round")
