"""Debezium: the real one, and messages in its form for tests that need just some."""

import base64
import contextlib
import json
import signal
import sys
from datetime import datetime
from pathlib import Path

import psycopg

from .processes import spawn
from .waiting import until

OMITTED = "__debezium_unavailable_value"
#: The option that messages without schemas need: Kafka Connect sends no default for NULL.
KEEPS_NULLS = {"replace_null_with_default": "false"}
NOON, NOON_MS = datetime(2026, 5, 1, 12), 1_777_636_800_000

INT, TEXT, BOOLEAN = {"type": "int32"}, {"type": "string"}, {"type": "boolean"}
MILLISECONDS = {"type": "int64", "name": "io.debezium.time.Timestamp", "version": 1}
MICROSECONDS = {"type": "int64", "name": "io.debezium.time.MicroTimestamp", "version": 1}
MONEY = {"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "version": 1}
MONEY["parameters"] = {"scale": "2", "connect.decimal.precision": "10"}


def cents(number):
    """A `numeric(10, 2)` as Debezium sends it by default."""
    return base64.b64encode(number.to_bytes(number.bit_length() // 8 + 1, "big", signed=True)).decode()


def struct(name, fields, optional=False):
    fields = [{"optional": True, **schema, "field": field} for field, schema in fields.items()]
    return {"type": "struct", "fields": fields, "optional": optional, "name": name}


class Debezium:
    """Makes the messages of a table with `id int PRIMARY KEY` and the given columns. Only `source` is abridged."""

    SOURCE = {"connector": "postgresql", "name": "db", "db": "app", "schema": "public", "table": "t"}

    def __init__(self, schemas=True, **columns):
        key = {"id": INT | {"optional": False}}
        row = struct("db.public.t.Value", key | columns, optional=True)
        source = struct(
            "io.debezium.connector.postgresql.Source", dict.fromkeys(self.SOURCE, TEXT | {"optional": False})
        )
        orders = dict.fromkeys(["total_order", "data_collection_order"], {"type": "int64", "optional": False})
        block = struct("event.block", {"id": TEXT | {"optional": False}} | orders, optional=True)
        fields = {"before": row, "after": row, "source": source | {"version": 1}, "transaction": block | {"version": 1}}
        fields |= {"op": TEXT | {"optional": False}} | dict.fromkeys(["ts_ms", "ts_us", "ts_ns"], {"type": "int64"})
        self.key_schema = schemas and struct("db.public.t.Key", key)
        self.value_schema = schemas and struct("db.public.t.Envelope", fields) | {"version": 2}
        self.source = self.SOURCE

    def at(self, lsn, later_ms=0, transaction=None):
        """Gives the next events this place in the log, in a transaction that commits so much after noon."""
        self.source = self.SOURCE | {"ts_ms": NOON_MS + later_ms, "txId": transaction, "lsn": lsn}
        return self

    def insert(self, **row):
        return self.event("c", after=row)

    def update(self, **row):
        return self.event("u", after=row)

    def delete(self, **before):
        """The event and its tombstone. Outside the key, `before` has null, or zero for a column that can't be NULL."""
        key, value = self.event("d", before=before)
        return [(key, value), (key, None)]

    def event(self, op, before=None, after=None):
        def wrap(schema, payload):
            return {"schema": schema, "payload": payload} if schema else payload

        value = {"before": before, "after": after, "source": self.source, "transaction": None, "op": op}
        value |= {"ts_ms": NOON_MS, "ts_us": NOON_MS * 10**3, "ts_ns": NOON_MS * 10**6}
        row = after or before
        return row and wrap(self.key_schema, {"id": row["id"]}), wrap(self.value_schema, value)


@contextlib.contextmanager
def running(upstream, broker, folder, **settings):
    """Real Debezium, once it streams. It sends a table `t` to `db.public.t`, with its defaults but for `settings`."""
    # Debezium reads values as text. With the habits that `Upstream` gives its server, it would lose digits and months.
    upstream.sql("ALTER ROLE app SET intervalstyle = postgres", "ALTER ROLE app SET extra_float_digits = 1")
    with upstream.superuser() as superuser, contextlib.suppress(psycopg.errors.DuplicateObject):
        superuser.execute("CREATE PUBLICATION dbz_publication FOR ALL TABLES")
    properties = {
        "name": "engine",
        "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
        "offset.storage": "org.apache.kafka.connect.storage.MemoryOffsetBackingStore",
        "plugin.name": "pgoutput",
        "topic.prefix": "db",
        "database.hostname": "127.0.0.1",
        "database.port": str(upstream.port),
        "database.user": "app",
        "database.password": upstream.PASSWORD,
        "database.dbname": "app",
    }
    arguments = [json.dumps(properties | settings), json.dumps(broker.settings | {"enable.idempotence": True})]
    # With -I, this folder's modules don't hide others of the same name.
    argv = [sys.executable, "-I", Path(__file__).with_name("debezium_engine.py"), *arguments]
    log = folder / "debezium.txt"
    process = spawn(argv, log, signal.SIGKILL, cwd=folder)

    def is_streaming():
        assert process.poll() is None, log.read_text()[-3000:]
        return upstream.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'START_REPLICATION%'")

    try:
        until(is_streaming, "Debezium has taken its snapshot")
        yield
    finally:
        process.kill()
        process.wait()
