"""Kafka topics in Avro, with their schemas in a registry."""

import io
import json
import uuid
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import fastavro
import pytest
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.serialization import SerializationContext

from harness import refused, until
from harness.kafka import await_offsets, await_state
from harness.keys import Keys
from harness.registry import Registry

NOON = datetime(2026, 5, 1, 12, 0, 0, 5000)


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


@pytest.fixture
def follow(cluster, mock, registry):
    def follow(columns, messages, format="avro", **options):
        source = mock.source("t", format=format, schema_registry=registry.url, **options)
        cluster.sql(f"CREATE TABLE t ({columns}) {source}")
        mock.send("t", messages)
        await_offsets(cluster, {"t/0": len(messages) - 1})

    return follow


def record(name="Row", **fields):
    return {"type": "record", "name": name, "fields": [{"name": it, "type": type} for it, type in fields.items()]}


def logical(type, name, **attributes):
    return {"type": type, "logicalType": name} | attributes


def framed(registry, schema, value, id=None):
    data = io.BytesIO()
    data.write(b"\0" + (id or registry.register({"schema": json.dumps(schema)})).to_bytes(4))
    fastavro.schemaless_writer(data, schema, value)
    return data.getvalue()


def rows(cluster):
    return cluster.sql("SELECT * FROM t ORDER BY 1")


def reasons(cluster):
    return [reason for (reason,) in cluster.sql("SELECT reason FROM t_rejected ORDER BY source_offset")]


CENTS = logical("bytes", "decimal", precision=10, scale=2)
#: A column's type, and the field's type and value; then what is stored, if that is something else.
VALUES = [
    ("bigint", "long", -(2**63)),
    ("boolean", "boolean", True),
    ("real", "float", 0.1),
    ("float8", "double", float("-inf")),
    ("float8", "double", 1e300),
    ("text", "string", 'é"\\\n'),
    ("bytea", "bytes", b"\0\xff"),
    ("text", {"type": "enum", "name": "E", "symbols": ["a", "b"]}, "b"),
    ("numeric", CENTS, Decimal("-26588.24")),
    ("numeric(9, 1)", logical("fixed", "decimal", precision=9, scale=1, size=4) | {"name": "F"}, Decimal("0.5")),
    ("date", logical("int", "date"), date(1, 1, 1)),
    ("text", logical("long", "time-micros"), time(1, 2, 3), "01:02:03"),
    ("timestamptz", logical("long", "timestamp-millis"), NOON.replace(tzinfo=UTC)),
    ("timestamp", logical("long", "local-timestamp-micros"), NOON),
    (
        "interval",
        logical("fixed", "duration", size=12) | {"name": "D"},
        bytes([0] * 4 + [2, 0, 0, 0] * 2),
        timedelta(2, 0, 2000),
    ),
    ("uuid", logical("string", "uuid"), uuid.UUID(int=1)),
    ("numeric[]", {"type": "array", "items": ["null", CENTS]}, [Decimal("1.50"), None]),
    ("jsonb", "string", '{"a": 1}', {"a": 1}),
    ("time", logical("int", "time-millis"), time(23, 59, 59, 1000)),
    ("jsonb", record("In", m={"type": "map", "values": CENTS}), {"m": {"k": Decimal("1.50")}}, {"m": {"k": 1.5}}),
]


def test_avros_types_are_read_by_name(cluster, registry, follow):
    schema = record(id="int", mixed=["int", "bytes"], **{f"C{n}": ["null", it[1]] for n, it in enumerate(VALUES)})
    full = {f"C{n}": it[2] for n, it in enumerate(VALUES)}
    values = [{"id": id, "mixed": b"ab"} | it for id, it in enumerate([full, dict.fromkeys(full)])]
    columns = ", ".join(f"c{n} {it[0]}" for n, it in enumerate(VALUES))
    follow(f"id int, mixed bytea, {columns}", [framed(registry, schema, it) for it in values])
    assert reasons(cluster) == []
    assert rows(cluster) == [(0, b"ab", *(it[-1] for it in VALUES)), (1, b"ab", *[None] * len(VALUES))]


def test_each_message_is_read_by_its_own_schema(cluster, registry, follow):
    money = record("shop.Money", cents="int")
    registry.register({"schema": json.dumps(money)}, "a/b")
    reference = {"name": "shop.Money", "subject": "a/b", "version": 1}
    referring = registry.register(
        {"schema": json.dumps(record(id="int", note="shop.Money")), "references": [reference]}
    )
    messages = [
        framed(registry, record(id="int", n="int"), {"id": 1, "n": 1}),
        framed(registry, record(note="string", amount="long", id="long"), {"id": 2, "amount": 2**40, "note": "x"}),
        framed(registry, record(id="int", note=money), {"id": 3, "note": {"cents": 5}}, referring),
    ]
    follow("id int, n bigint, note text", [*messages, messages[0]], field_aliases="n=amount")
    assert rows(cluster) == [(1, 1, None), (1, 1, None), (2, 2**40, "x"), (3, None, '{"cents":5}')]


def test_a_renamed_field_is_found_by_its_alias(cluster, registry, follow):
    renamed = record(id="int", total="int", other="int")
    renamed["fields"][1]["aliases"], renamed["fields"][2]["aliases"] = ["sum", "amount"], ["id"]
    follow("id int, amount int", [framed(registry, renamed, {"id": 1, "total": 2, "other": 3})])
    assert rows(cluster) == [(1, 2)]


def test_confluents_serializer_is_read_through_a_crash(cluster, mock, registry, follow):
    client = SchemaRegistryClient({"url": registry.url})
    schemas = record("Key", id="long"), record(id="long", n="int"), record(id="long", n="long", note=["null", "string"])
    key, *versions = (AvroSerializer(client, json.dumps(schema)) for schema in schemas)

    def message(n):
        row = {"id": n % 100, "n": n, "note": "new"}
        return key(row, SerializationContext("t", "key")), versions[n % 2](row, SerializationContext("t", "value"))

    follow("id bigint PRIMARY KEY, n bigint, note text", [message(n) for n in range(1000)], "upsert-avro")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS all_rows, count(note) AS notes, sum(n) FROM t")
    mock.send("t", map(message, range(1000, 2000)))
    cluster.kill()
    cluster.start()
    await_offsets(cluster, {"t/0": 1999})
    assert cluster.sql("SELECT * FROM v") == [(100, 50, sum(range(1900, 2000)))]


def test_change_events_of_one_millisecond_are_merged_in_upstreams_order(cluster, mock, registry):
    source = record("Source", ts_ms="long", lsn=["null", "long"])
    schema = record("Envelope", before=["null", record(id="int")], after=["null", "Row"], source=source, op="string")
    for lsn, (op, id) in enumerate([("c", 1), ("t", None), ("c", 2)], 1):
        event = {"before": None, "after": id and {"id": id}, "source": {"ts_ms": 1, "lsn": lsn}, "op": op}
        mock.send("t", [framed(registry, schema, event)], partition=3 - lsn, timestamp=5)
    options = mock.source("t", format="debezium-avro", schema_registry=registry.url)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {options}")
    assert rows(cluster) == [(2,)]


def test_upserts_take_their_keys_in_avro_or_as_text(cluster, registry, follow):
    keys = [lambda id: framed(registry, record("Key", id="int"), {"id": id}), lambda id: framed(registry, "long", id)]
    keys.append(lambda id: str(id).encode())
    messages = [(keys[id % 3](id), framed(registry, record(n="int"), {"n": -id})) for id in range(6)]
    follow("id int PRIMARY KEY, n int", messages + [(keys[id - 1](id), None) for id in range(3)], "upsert-avro")
    assert rows(cluster) == [(3, -3), (4, -4), (5, -5)]


def test_values_are_converted_by_their_own_types(cluster, registry, follow):
    instant, local = logical("long", "timestamp-millis"), logical("long", "local-timestamp-millis")
    at, text = NOON.replace(tzinfo=UTC), "2026-05-01 12:00:00.005"
    cases = [
        (
            "jsonb",
            record("Stop", at=instant, local=local),
            {"at": at, "local": NOON},
            {"at": text + "+00", "local": text},
        ),
        ("text", instant, at, text + "+00"),
        ("timestamp", instant, at, NOON),
        ("date", instant, at, NOON.date()),
        ("jsonb", "bytes", b"\xd7\x6d\xf8", "1234"),
        ("int", "double", 5.0, 5),
        ("bigint", "double", 2.0**60, 2**60),
        ("int", CENTS, Decimal("5.00"), 5),
        ("bigint", "float", 2.0**31, 2**31),
        ("numeric", "float", 2.0**30, 2**30),
        ("float8", "float", 2.0**31, 2**31),
        ("numeric(12, 3)", "float", 1234567.875, Decimal("1234567.875")),
        ("numeric", "double", 2.0**62, 2**62),
        ("bigint", ["null", "int", "float"], 2.0**31, 2**31),
        ("float8", ["null", "int", "float"], 2**31 - 1, 2**31 - 1),
        ("numeric", record("Scaled", value="bytes", scale="int"), {"value": b"\x07\xcf", "scale": 2}, Decimal("19.99")),
    ]
    columns, types, values, stored = ({f"c{n}": it for n, it in enumerate(part)} for part in zip(*cases, strict=True))
    follow(", ".join(map(" ".join, columns.items())), [framed(registry, record(**types), values)])
    assert cluster.sql("SELECT * FROM t") == [tuple(stored.values())]


def test_what_only_looks_like_a_number_of_the_columns_type_is_rejected(cluster, registry, follow):
    money = record(n=record("Money", value="string", scale="int"))
    messages = [(money, {"n": {"value": "1999", "scale": 2}}), (record(i="double"), {"i": 5.5})]
    follow("n numeric, i int", [framed(registry, *message) for message in messages])
    assert len(reasons(cluster)) == 2


def test_the_records_in_a_union_are_read_as_any_other(cluster, registry, follow):
    renamed = record("Renamed", id="int", amount="int", data="bytes")
    renamed["fields"][1]["aliases"] = ["total"]
    unions = [["null", renamed], [record("Other", x="int"), renamed]]
    messages = [framed(registry, it, {"id": id, "amount": 20, "data": b"a"}) for id, it in enumerate(unions)]
    follow("id int, total int, data bytea", messages)
    assert rows(cluster) == [(0, 20, b"a"), (1, 20, b"a")]


def test_a_bad_message_is_rejected_and_holds_up_no_other(cluster, registry, follow):
    schema = record(id="long", note="string")
    good = framed(registry, schema, {"id": 1, "note": "ab"})
    bad = {
        b'{"id": 1}': "a zero and a schema's id",
        framed(registry, schema, {"id": 1, "note": ""}, 99): "schema 99: the registry doesn't have it",
        framed(registry, "int", 1, registry.register({"schema": "", "schemaType": "PROTOBUF"})): "PROTOBUF",
        framed(registry, schema, {"id": 2**40, "note": ""}): 'column "id"',
        good[:-1]: 'field "note": it ends too early',
        good + b"x": "after its end",
    }
    follow("id int", [*bad, good], on_error="skip")
    assert [it for it, words in zip(reasons(cluster), bad.values(), strict=True) if words not in it] == []
    assert rows(cluster) == [(1,)]


def test_a_schema_that_comes_late_is_found_and_its_rejects_can_be_decoded_again(cluster, mock, registry, follow):
    follow("id int", [framed(registry, record(id="int"), {"id": 1}, id=1)], on_error="skip")
    mock.send("t", [framed(registry, record(id="int"), {"id": 2})])
    await_offsets(cluster, {"t/0": 1})
    assert (rows(cluster), len(reasons(cluster))) == ([(2,)], 1)
    registry.failure = 503
    cluster.sql(f"ALTER TABLE t SET (schema_registry = '{registry.url}')")
    registry.failure = None
    await_state(cluster, "running")
    assert (rows(cluster), reasons(cluster)) == ([(1,), (2,)], [])


def test_a_registry_with_tls_is_verified(cluster, mock, tmp_path):
    with Registry(keys := Keys(tmp_path)) as registry:
        mock.send("t", [framed(registry, record(id="int"), {"id": 1})])
        cluster.sql(f"CREATE TABLE t (id int) {mock.source('t', format='avro', schema_registry=registry.url)}")
        assert "certificate" in await_state(cluster, "down")
        cluster.sql(f"ALTER TABLE t SET (schema_registry_ca = '{keys.ca.read_text()}')")
        await_state(cluster, "running")
        assert rows(cluster) == [(1,)]


def test_a_table_that_took_avro_for_json_can_be_told(cluster, mock, registry):
    mock.send("t", [framed(registry, record(id="int"), {"id": 1})])
    cluster.sql(f"CREATE TABLE t (id int) {mock.source('t')}")
    assert "schema_registry" in reasons(cluster)[0]
    cluster.sql(f"ALTER TABLE t SET (format = 'avro', schema_registry = '{registry.url}')")
    assert (rows(cluster), reasons(cluster)) == ([(1,)], [])


@pytest.mark.parametrize("failure", [404, 503, 401])
def test_a_table_waits_for_its_registry_and_rejects_nothing(cluster, mock, registry, follow, failure):
    registry.login = "ana:first"
    login = {"schema_registry_username": "ana", "schema_registry_password": "first"}
    follow("id int", [framed(registry, record(id="int"), {"id": 1})], **login)
    # Every worker has found the topic, which didn't exist at first.
    await_state(cluster, "running")
    assert "first" not in cluster.value("SHOW CREATE TABLE t")
    registry.login, registry.failure = ("ana:second", None) if failure == 401 else (registry.login, failure)
    mock.send(
        "t", [framed(registry, record(id=type), {"id": id}) for id, type in [(2, "int"), (3, "long"), (4, "int")]]
    )
    assert f"schema registry answers {failure}" in await_state(cluster, "down")
    registry.failure = None
    if failure == 401:
        cluster.sql("ALTER TABLE t SET (schema_registry_password = 'second')")
    await_offsets(cluster, {"t/0": 3})
    assert (rows(cluster), reasons(cluster)) == ([(1,), (2,), (3,), (4,)], [])


def test_a_default_that_may_stand_for_null_is_rejected(cluster, registry, follow):
    """Kafka Connect's converter notes its defaults, and sends them for NULL. Other producers do neither."""
    plain, connect = (record(id="int", n=[CENTS | notes, "null"]) for notes in ({}, {"connect.default": "\x07"}))
    follow(
        "id int, n numeric",
        [framed(registry, it, {"id": id, "n": Decimal("0.07")}) for id, it in enumerate([plain, connect])],
        on_error="skip",
    )
    assert len(rows(cluster)) == 1 and "ignore.default.for.nullables" in reasons(cluster)[0]
    cluster.sql("ALTER TABLE t SET (replace_null_with_default = 'false')")
    until(lambda: len(rows(cluster)) == 2, "the reject has been applied")


def test_a_registry_goes_with_avro_alone(cluster, mock, registry):
    urls = ["file:///schemas", registry.url.replace("//", "//ana:secret@")]
    for options in (
        {"format": "avro"},
        {"schema_registry": registry.url},
        *({"format": "avro", "schema_registry": it} for it in urls),
    ):
        with refused("22023", "schema_registry"):
            cluster.sql(f"CREATE TABLE t (id int) {mock.source('t', **options)}")
