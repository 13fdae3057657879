"""Kafka topics in Protobuf, with their schemas in a registry."""

import random
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import pytest
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import SerializationContext
from google.protobuf import (
    descriptor_pb2,
    descriptor_pool,
    duration_pb2,
    message_factory,
    struct_pb2,
    timestamp_pb2,
    wrappers_pb2,
)
from google.type import date_pb2, timeofday_pb2

from harness.kafka import await_offsets, await_state

Field = descriptor_pb2.FieldDescriptorProto
NOON = datetime(2026, 5, 1, 12, 0, 0, 5000, UTC)
BITS = {"int32": 32, "sint32": 32, "sfixed32": 32, "int64": 64, "sint64": 64, "sfixed64": 64}
UNSIGNED_BITS = {"uint32": 32, "fixed32": 32, "uint64": 64, "fixed64": 64}
#: For each scalar type, a column's type and some values. The first is its default.
SCALARS = {
    **{name: ("bigint", [0, -1, 300, -(2 ** (bits - 1)), 2 ** (bits - 1) - 1]) for name, bits in BITS.items()},
    **{name: ("numeric", [0, 300, 2**bits - 1]) for name, bits in UNSIGNED_BITS.items()},
    "float": ("real", [0, 0.1, float("inf")]),
    "double": ("float8", [0, -1e300, 5e-324, float("-inf")]),
    "bool": ("boolean", [False, True]),
    "string": ("text", ["", "null", 'é"\\\n']),
    "bytes": ("bytea", [b"", b"\0\xff"]),
}


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


def message_type(package, fields, optional=()):
    """The class of a nested proto3 message. A field's type is a scalar's name or a class, or a list of one."""
    file = descriptor_pb2.FileDescriptorProto(name=f"{package}.proto", package=package, syntax="proto3")
    file.message_type.add(name="Other")
    row = file.message_type.add(name="Outer").nested_type.add(name="Row")
    for number, (name, type) in enumerate(fields.items(), 1):
        label, type = (Field.LABEL_REPEATED, type[0]) if isinstance(type, list) else (Field.LABEL_OPTIONAL, type)
        field = row.field.add(name=name, number=1000 - number, label=label)
        if isinstance(type, str):
            field.type = Field.Type.Value(f"TYPE_{type.upper()}")
        else:
            field.type, field.type_name = Field.TYPE_MESSAGE, f".{type.DESCRIPTOR.full_name}"
            file.dependency[:] = {*file.dependency, type.DESCRIPTOR.file.name}
        if name in optional:
            field.proto3_optional, field.oneof_index = True, len(row.oneof_decl)
            row.oneof_decl.add(name=f"_{name}")
    added = descriptor_pool.Default().AddSerializedFile(file.SerializeToString())
    return message_factory.GetMessageClass(added.message_types_by_name["Outer"].nested_types_by_name["Row"])


def serializer(registry, type, part="value"):
    serialize = ProtobufSerializer(type, SchemaRegistryClient({"url": registry.url}))
    return lambda **fields: serialize(type(**fields), SerializationContext("t", part))


def frame(registry, text, **more):
    return b"\0" + registry.register({"schema": text, "schemaType": "PROTOBUF"} | more).to_bytes(4)


def follow(cluster, mock, registry, columns, messages, format="protobuf", **options):
    """Returns the table's rows, and the reasons for its rejects."""
    mock.send("t", messages)
    source = mock.source("t", format=format, schema_registry=registry.url, **options)
    cluster.sql(f"CREATE TABLE t ({columns}) {source}")
    reasons = cluster.sql("SELECT reason FROM t_rejected ORDER BY source_offset")
    return cluster.sql("SELECT * FROM t ORDER BY 1"), [reason for (reason,) in reasons]


def test_scalars_from_confluents_serializer_keep_their_values(cluster, mock, registry):
    fields, columns, rng = {"id": "int32"}, ["id int"], random.Random(1)
    rows = [{"id": id} for id in range(200)]
    for name, (type, values) in SCALARS.items():
        fields |= {f"a_{name}": name, f"maybe_{name}": name, f"all_{name}": [name]}
        columns += [f"a_{name} {type}", f"maybe_{name} {type}", f"all_{name} {type}[]"]
        for row in rows:
            row[f"a_{name}"], row[f"maybe_{name}"] = rng.choice(values), rng.choice([None, *values])
            row[f"all_{name}"] = rng.choices(values, k=rng.randrange(3))
    write = serializer(registry, message_type("scalars", fields, [it for it in fields if it.startswith("maybe")]))
    found = follow(cluster, mock, registry, ", ".join(columns), [write(**row) for row in rows])
    assert found == ([tuple(row.values()) for row in rows], [])


def test_upserts_of_well_known_types(cluster, mock, registry):
    document = {"a": [1.5, None, "x", {"b": True}], "c": {}}
    known = {
        "timestamptz": (timestamp_pb2.Timestamp, NOON, NOON),
        "interval": (duration_pb2.Duration, {"seconds": -90_000, "nanos": -5000}, -timedelta(0, 90_000, 5)),
        "date": (date_pb2.Date, {"year": 2024, "month": 2, "day": 29}, date(2024, 2, 29)),
        "time": (timeofday_pb2.TimeOfDay, {"hours": 1, "seconds": 3}, time(1, 0, 3)),
        "bigint": (wrappers_pb2.Int64Value, {}, 0),
        "bytea": (wrappers_pb2.BytesValue, {"value": b"\xff"}, b"\xff"),
        "jsonb": (struct_pb2.Struct, document, document),
    }
    key = serializer(registry, message_type("keys", {"id": "int64"}), "key")
    value = serializer(registry, message_type("known", {f"a_{type}": it[0] for type, it in known.items()}))
    full = value(**{f"a_{type}": it[1] for type, it in known.items()})
    messages = [(key(id=id), full) for id in range(3)] + [(key(id=1), value()), (key(id=2), None)]
    columns = ", ".join(f"a_{type} {type}" for type in known)
    found = follow(cluster, mock, registry, f"id bigint PRIMARY KEY, {columns}", messages, "upsert-protobuf")
    assert found == ([(0, *(it[2] for it in known.values())), (1, *[None] * len(known))], [])


def test_a_date_without_a_year_keeps_its_fields_and_is_no_date(cluster, mock, registry):
    write, birthday = (
        serializer(registry, message_type("partial", dict.fromkeys("jd", date_pb2.Date))),
        {"month": 2, "day": 3},
    )
    rows, [reason] = follow(
        cluster, mock, registry, "j jsonb, d date", [write(j=birthday), write(d=birthday)], on_error="skip"
    )
    assert rows == [({"year": 0} | birthday, None)] and 'column "d"' in reason


def test_schemas_in_text_evolve_and_refer_to_others(cluster, mock, registry):
    registry.register(
        {"schema": "package shop; enum State { OPEN = 1; PAID = 2; }", "schemaType": "PROTOBUF"}, "shop/state.proto"
    )
    first = frame(registry, "message Order { required int32 id = 1; optional int32 total = 2 [default = 7]; }")
    text = """syntax = "proto3"; package shop.orders; import "shop/state.proto"; import "confluent/meta.proto";
        message Order { int64 id = 1; optional State state = 3; map<int32, Line> lines = 5;
            message Line { string sku = 1; }
            confluent.type.Decimal total = 4 [(confluent.field_meta) = { params: [{ key: "scale", value: "2" }] }]; }"""
    second = frame(
        registry, text, references=[{"name": "shop/state.proto", "subject": "shop/state.proto", "version": 1}]
    )
    whole = b"\0\x08\x03\x18\x02\x22\x05\x0a\x01\x7f\x18\x02\x2a\x07\x08\x09\x12\x03\x0a\x01a\x78\x01"
    messages = [first + b"\0\x08\x01", first + b"\0\x08\x02\x10\x05", second + whole]
    found = follow(cluster, mock, registry, "id int, total numeric, state text, lines jsonb", messages)
    assert found == ([(1, None, None, None), (2, 5, None, None), (3, Decimal("1.27"), "PAID", {"9": {"sku": "a"}})], [])

    registry.failure = 500
    mock.send("t", [frame(registry, "message Order { optional sint32 id = 9; }") + b"\0\x48\x08"])
    await_state(cluster, "down")
    registry.failure = None
    await_offsets(cluster, {"t/0": 3})
    assert cluster.value("SELECT max(id) FROM t") == 4


def test_googles_enums_keep_their_elements_and_its_timestamps_their_zone(cluster, mock, registry):
    fields = "repeated google.type.DayOfWeek days = 1; google.type.Month month = 2; google.protobuf.Timestamp at = 3;"
    start = frame(registry, f'syntax = "proto3"; message Row {{ {fields} }}')
    message = start + b"\0\x0a\x03\x01\x02\x05\x10\x0c\x1a\x02\x08\x01"
    rows, _ = follow(cluster, mock, registry, "month int, days text[], at text", [message])
    assert rows == [(12, ["1", "2", "5"], "1970-01-01 00:00:01+00")]


def test_a_bad_message_is_rejected_and_holds_up_no_other(cluster, mock, registry):
    start = frame(registry, 'syntax = "proto3"; message Row { int64 id = 1; string note = 2; }')
    bad = {
        start + b"\x02\x02": "the indexes",
        start + b"\0\x12\x05a": 'field "note": it ends too early',
        start + b"\0\x12\x01\xff": 'field "note": a string is not UTF-8',
        start + b"\0\x0a\0": 'field "id": a value has the wire type',
        start + b"\0\x08\xff\xff\xff\xff\x7f": 'column "id"',
        frame(registry, "message {") + b"\0": "schema 2: expected",
        frame(registry, '"int"', schemaType="AVRO") + b"\0": "its type is AVRO",
    }
    rows, reasons = follow(cluster, mock, registry, "id int", [*bad, start + b"\0"], on_error="skip")
    assert [it for it, words in zip(reasons, bad.values(), strict=True) if words not in it] == []
    assert rows == [(0,)]
