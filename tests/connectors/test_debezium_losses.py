"""Events that would lose a row or a value without a word leave a reject, or are applied rightly."""

import base64
import os
from decimal import Decimal

import pytest

from harness import patiently, refused
from harness.debezium import KEEPS_NULLS, MICROSECONDS, MONEY, NOON_MS, TEXT, Debezium, cents
from harness.kafka import Topic

from .test_avro import framed, logical, record


def follow(launch, mock, columns, **options):
    topic = Topic(launch(workers=1), mock, format="debezium-json", **options)
    topic.follow(f"id int PRIMARY KEY, {columns}")
    return topic


@pytest.mark.parametrize("restarts", [False, True])
def test_a_shared_deferrable_key_is_noticed_across_a_recovery(launch, mock, restarts):
    topic, events = follow(launch, mock, "s text", replica_identity="full"), Debezium(s=TEXT)
    topic.send(events.at(10, 0, 700).insert(id=1, s="old"), events.at(11, 0, 700).insert(id=2, s="other"))
    topic.send(events.at(20, 5, 701).insert(id=1, s="new"))
    if restarts:
        topic.restart()
        patiently(topic.cluster.sql, "FLUSH")
    topic.send(*events.at(25, 5, 701).delete(id=2, s="other"))
    assert topic.rows() == [(1, "new")]
    topic.send(*events.at(30, 5, 701).delete(id=1, s="old"))
    with refused("22000", "DEFERRABLE"):
        topic.rows()


FINE_MONEY = MONEY | {"parameters": {"scale": "4", "connect.decimal.precision": "12"}}
MIDNIGHT_US = (NOON_MS - 12 * 3_600_000) * 1000
#: A column's type here, the wider one's schema, a value that fits, and one that doesn't.
WIDENED = {
    "numeric(10, 2)": (FINE_MONEY, cents(4900), cents(49)),
    "real[]": ({"type": "array", "items": {"type": "double"}}, [0.1], [16777217.0]),
    "date": (MICROSECONDS, MIDNIGHT_US, MIDNIGHT_US + 60_000_000),
    "timestamp(3)": (MICROSECONDS, MIDNIGHT_US + 1000, MIDNIGHT_US + 1),
    "real": ({"type": "double"}, 0.1, 16777217.0),
    "float4": (MONEY, cents(1999), cents(1677721701)),
    "float8": (MONEY, cents(123456789012345), cents(12345678901234567891)),
    "double precision": ({"type": "int64"}, 2**60, 2**53 + 1),
}


@pytest.mark.parametrize("type", WIDENED)
def test_no_value_of_a_column_that_was_widened_upstream_is_rounded(launch, mock, type):
    schema, fits, too_fine = WIDENED[type]
    topic, events = follow(launch, mock, f"v {type}"), Debezium(v=schema)
    topic.send(events.insert(id=1, v=fits))
    assert len(topic.rows()) == 1
    topic.send(events.insert(id=2, v=too_fine))
    with refused("22000", "would round"):
        topic.rows()


def test_nor_is_a_float_without_a_schema(launch, mock):
    topic = Topic(launch(workers=1), mock, format="debezium-json", **KEEPS_NULLS)
    topic.follow("id int PRIMARY KEY, v real")
    events, floats = (
        Debezium(schemas=False, v=TEXT),
        [0.1, 0.0, -1.17549435e-38, 3.4028235e38, 7.4361942e25, 16777216.0],
    )
    topic.send(*(events.insert(id=id, v=value) for id, value in enumerate(floats)))
    assert len(topic.rows()) == len(floats)
    topic.send(events.insert(id=9, v=16777217.0))
    with refused("22000", "would round"):
        topic.rows()


def test_nor_is_one_of_an_avro_field(launch, mock, registry):
    topic = Topic(launch(workers=1), mock, format="avro", schema_registry=registry.url)
    topic.follow("id int, v numeric(10, 2)")
    schema = record(id="int", v=logical("bytes", "decimal", precision=12, scale=4))
    topic.send(framed(registry, schema, {"id": 1, "v": Decimal("0.4900")}))
    assert topic.rows() == [(1, Decimal("0.49"))]
    topic.send(framed(registry, schema, {"id": 2, "v": Decimal("0.0049")}))
    with refused("22000", "would round"):
        topic.rows()


@pytest.mark.parametrize("mode", ["base64", "base64-url-safe"])
def test_a_null_for_bytes_in_base_64_that_have_been_large_is_rejected(launch, mock, mode):
    """In these modes, Debezium has no placeholder for a value that an update leaves alone."""
    topic, events = follow(launch, mock, "v bytea", binary_mode=mode), Debezium(v=TEXT)
    encode = base64.b64encode if mode == "base64" else base64.urlsafe_b64encode
    topic.send(events.insert(id=1, v="AAAA"), events.update(id=1, v=None))
    assert topic.rows() == [(1, None)]
    topic.send(events.insert(id=2, v=encode(os.urandom(6000)).decode()), events.update(id=2, v=None))
    with refused("22000", "may not be NULL"):
        topic.rows()


def test_truncated_rows_of_an_incremental_snapshot_do_not_come_back(launch, mock):
    """Its events have no lsn."""
    topic, events = follow(launch, mock, "s text", key_partitioning="fixed"), Debezium(s=TEXT)
    topic.send(events.at(None, 0).event("r", after={"id": 1, "s": "gone"}), events.at(20, 5).event("t"))
    topic.send(
        events.at(30, 6).insert(id=2, s="new"), events.at(None, 7).event("r", after={"id": 3, "s": "read later"})
    )
    topic.cluster.sql(f"ALTER TABLE t SET (truncated_at = '{NOON_MS + 5}/20')")
    topic.send(events.at(40, 8).insert(id=4, s="last"))
    assert [row.id for row in topic.rows()] == [2, 3, 4]


@pytest.mark.parametrize("option", [{"start_at": "earliest"}, {"history": "partial"}])
def test_a_deletion_with_a_made_up_key_is_rejected_by_a_table_that_may_lack_rows(launch, mock, option):
    """As under REPLICA IDENTITY USING INDEX, on the column `s`."""
    topic, events = follow(launch, mock, "s text", **option), Debezium(s=TEXT)
    topic.send(events.at(10, 0).insert(id=1, s="a"), *events.at(20, 1).delete(id=7, s=None))
    assert topic.rows() == [(1, "a")]
    topic.send(*events.at(30, 2).delete(id=0, s="a"))
    with refused("22000", "makes up a key"):
        topic.rows()


def test_a_lost_column_is_noticed_in_another_workers_partition(launch, mock):
    """With two workers, the partitions 0 and 1 have different readers."""
    topic = Topic(launch(workers=2), mock, format="debezium-json", key_partitioning="fixed")
    topic.follow("id int PRIMARY KEY, s text")
    topic.send(Debezium(s=TEXT).at(10).insert(id=1, s="x"))
    topic.send(Debezium(renamed=TEXT).at(20, 5).insert(id=2, renamed="y"), partition=1)
    with refused("22000", "field_aliases"):
        topic.rows()
