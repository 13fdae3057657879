"""Kafka topics in each format, as sources and behind sinks."""

import itertools
import json
import time
from functools import partial

from harness.kafka import Mock
from harness.readback import Readback
from harness.registry import Registry

from ..nemesis import RECOVERY_LIMIT_S

DIGEST = "SELECT count(*) AS n, coalesce(sum(id * v), 0) AS s FROM {}"
KEYS = 300
FORMATS = ["json", "avro", "protobuf"]


def varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number >> 7)


def encode(registry, format, row):
    """A row of natural numbers, under a schema that has its fields in its order."""
    if format == "json":
        return json.dumps(row).encode()
    if format == "avro":
        fields = [{"name": name, "type": "long"} for name in row]
        entry = {"schema": json.dumps({"type": "record", "name": "Row", "fields": fields})}
        body = b"".join(varint(2 * value) for value in row.values())
    else:
        fields = "".join(f"int64 {name} = {at}; " for at, name in enumerate(row, 1))
        entry = {"schema": f'syntax = "proto3"; message Row {{ {fields}}}', "schemaType": "PROTOBUF"}
        body = b"\0" + b"".join(varint(at << 3) + varint(value) for at, value in enumerate(row.values(), 1) if value)
    return b"\0" + registry.register(entry).to_bytes(4) + body


def digest(rows):
    return [[len(rows), sum(id * v for id, v in rows.items())]]


def send(client, broker, topic, encoded, rows, count):
    """Sends upserts and deletions to one partition. Returns the digest before them, and after each."""
    states, messages = [digest(rows)], []
    for _ in range(count):
        id, v = client.random.randint(1, KEYS), client.random.randrange(1 << 30)
        if id in rows and v % 5 == 0:
            del rows[id]
        else:
            rows[id] = v
        value = client.random.choice([{"id": id, "v": v}, {f"unused_{v % 4}": 7, "v": v, "id": id}])
        messages.append((encoded({"id": id}), encoded(value) if id in rows else None))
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


def await_messages(client, readback, holds):
    """Gives a sink the time of two recoveries."""
    deadline = time.monotonic() + 2 * RECOVERY_LIMIT_S
    while not holds() and time.monotonic() < deadline:
        readback.poll()
    client.recorder.note("drill", promise=90, about=f"the topic {readback.topic} comes to have the rows", holds=holds())


def create_sink(client, broker, relation, key):
    topic = f"{relation}_out"
    broker.create(topic, 4)
    options = broker.source(topic, primary_key=key)
    create = f"CREATE SINK IF NOT EXISTS {topic} FROM {relation} {options}"
    while client.insist("ddl", create, expecting=["55006"]).error == "55006":  # It is being replaced.
        time.sleep(0.5)
    return Readback(broker, topic)


def relay_a_topic(client, broker, registry, name):
    """Follows a topic that has a past, while its registry fails now and then, and sends its table to another."""
    rows, read, format = {}, f"SELECT * FROM {name}_v", client.random.choice(FORMATS)
    sends = partial(send, client, broker, name, partial(encode, registry, format), rows)
    broker.create(name, 4)
    *_, whole = sends(2000)
    options = {} if format == "json" else {"schema_registry": registry.url}
    source = broker.source(name, format=f"upsert-{format}", **options)
    registry.failure = client.random.choice([None, 503])
    for statement in [
        f"CREATE TABLE IF NOT EXISTS {name} (id bigint PRIMARY KEY, v bigint) {source}",
        f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name}_v AS {DIGEST.format(name)}",
    ]:
        client.insist("ddl", "SET background_ddl = on", statement)
    client.insist("look", read, promise=88, allowed=[whole], expecting=["55000"])
    registry.failure = None
    await_rows(client, read, 88, [whole], ["55000"])
    with create_sink(client, broker, name, "id") as readback:
        for change in ["ADD COLUMN IF NOT EXISTS unused_1 bigint", "DROP COLUMN IF EXISTS unused_1"] * 2:
            states = sends(30)
            client.insist("ddl", f"ALTER TABLE {name} {change}")
            await_rows(client, read, 47, states)
        await_messages(
            client,
            readback,
            lambda: sorted(tuple(it.values()) for it in readback.rows.values()) == sorted(rows.items()),
        )
    # A row may now be out of date, so the view must not show what follows.
    before = digest(rows)
    broker.send(name, [(encode(registry, format, {"id": KEYS + 1}), b"bad")])
    sends(5)
    while client.insist("look", read, promise=47, allowed=[before], expecting=["22000"]).rows == before:
        time.sleep(0.2)
    broker.send(name, [(encode(registry, format, {"id": KEYS + 1}), None)])
    await_rows(client, read, 47, [digest(rows)], ["22000"])
    client.insist("ddl", f"DROP TABLE IF EXISTS {name} CASCADE")


def courier(client, _):
    with Mock() as broker, Registry() as registry:
        for number in itertools.count(1):
            relay_a_topic(client, broker, registry, f"{client.name}_{number}")
            client.recorder.note("round")


def listener(client, _):
    """Records the messages of two sinks: of the view that keeps being replaced, and of the transactions' log."""
    with (
        Mock() as broker,
        create_sink(client, broker, "progress", "producer, bucket") as progress,
        create_sink(client, broker, "transfers", "client, number") as transfers,
    ):
        while True:
            [[count]] = client.insist("listing", "SELECT count(*) FROM transfers").rows
            await_messages(client, transfers, lambda count=count: len(transfers.rows) >= count)
            for readback in progress, transfers:
                messages = [[it.epoch, it.value and [*it.value.values()]] for it in readback.poll()]
                client.recorder.note("messages", topic=readback.topic, messages=messages)
                readback.messages.clear()
            client.recorder.note("round")
            time.sleep(1)
