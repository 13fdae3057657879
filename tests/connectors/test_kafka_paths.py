"""`field_aliases` with paths to nested fields, in each format."""

import json
from datetime import date
from decimal import Decimal

import psycopg
import pytest

from connectors.test_avro import framed, logical, record
from connectors.test_protobuf import frame
from harness import patiently, refused
from harness.debezium import MILLISECONDS, MONEY, NOON, NOON_MS, OMITTED, TEXT, Debezium, cents, struct
from harness.kafka import Topic
from harness.releases import release_of_format_30


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


def test_a_path_is_followed_and_a_field_with_a_dot_goes_first(cluster, mock):
    topic = Topic(cluster, mock, field_aliases="lat=position.lat, city=position.near.city")
    topic.follow("id int, lat float8, city text")
    positions = [
        {"position": {"lat": 1.5, "near": {"city": "a"}}},
        {"Position": {"LAT": 2.5, "near.city": "b"}},
        {"position": {"lat": 0}, "position.lat": 3.5},
        {"position": {"lat": 0}, "lat": 4.5},
        {"position": {"near": None}},
        {"position": None},
        {},
    ]
    topic.send(*({"id": id} | it for id, it in enumerate(positions)))
    assert [row[1:] for row in topic.rows()] == [(1.5, "a"), (2.5, "b"), (3.5, None), (4.5, None), *[(None, None)] * 3]
    topic.send({"id": 9, "position": [1.5]})
    with refused("22000", "no object"):
        topic.rows()


def test_one_field_goes_to_all_its_columns(cluster, mock):
    topic = Topic(cluster, mock, field_aliases="copy=id, a=p.x, b=p.x, customer=customer.name")
    topic.follow("id int, copy text, p jsonb, a int, b int, customer text")
    topic.send({"id": 1, "p": {"x": 2}, "customer": {"name": "Ana"}}, {"id": 2, "customer": "Bo"})
    assert topic.rows() == [(1, "1", {"x": 2}, 2, 2, "Ana"), (2, "2", None, None, None, "Bo")]


def test_a_path_is_followed_in_the_key_of_an_upsert(cluster, mock):
    topic = Topic(cluster, mock, format="upsert-json", field_aliases="id=user.id, n=counts.n")
    topic.follow("id int PRIMARY KEY, n int")
    topic.send(*(({"user": {"id": id}}, {"counts": {"n": -id}}) for id in (1, 2)), ({"user": {"id": 1}}, None))
    assert topic.rows() == [(2, -2)]


def test_a_path_leads_into_debeziums_structures_and_documents(cluster, mock):
    events = Debezium(s=struct("s", {"at": MILLISECONDS, "price": MONEY}), doc=TEXT | {"name": "io.debezium.data.Json"})
    topic = Topic(cluster, mock, format="debezium-json", field_aliases="at=s.at, price=s.price, lat=doc.position.lat")
    topic.follow("id int PRIMARY KEY, at timestamp, price numeric, lat float8")
    nested = {"at": NOON_MS, "price": cents(150)}
    topic.send(events.at(1).insert(id=1, s=None, doc=json.dumps({"position": {"lat": 1.5}})))
    topic.send(events.at(2).update(id=1, s=nested, doc=OMITTED), events.at(3).insert(id=2, s=None, doc="{}"))
    assert topic.rows() == [(1, NOON, Decimal("1.50"), 1.5), (2, None, None, None)]


def test_a_path_is_followed_in_avro(cluster, mock, registry):
    inner = record("Inner", day=logical("int", "date"), raw="bytes", tags={"type": "map", "values": "bytes"})
    schema, aliases = record(id="int", inner=["null", inner]), "day=inner.day, raw=inner.raw, tag=inner.tags.a"
    topic = Topic(cluster, mock, format="avro", schema_registry=registry.url, field_aliases=aliases)
    topic.follow("id int, day date, raw bytea, tag bytea")
    values = [{"day": date(2026, 5, 1), "raw": b"\0\xff", "tags": {"a": b"\1"}}, None]
    topic.send(*(framed(registry, schema, {"id": id, "inner": it}) for id, it in enumerate(values)))
    assert topic.rows() == [(0, date(2026, 5, 1), b"\0\xff", b"\1"), (1, None, None, None)]


def test_a_path_is_followed_in_protobuf(cluster, mock, registry):
    text = 'syntax = "proto3"; message Row { int32 id = 1; Inner inner = 2; } message Inner { bytes raw = 1; }'
    topic = Topic(cluster, mock, format="protobuf", schema_registry=registry.url, field_aliases="raw=inner.raw")
    topic.follow("id int, raw bytea")
    topic.send(*(frame(registry, text) + b"\0" + it for it in (b"\x08\1\x12\3\x0a\1\xff", b"\x08\2")))
    assert topic.rows() == [(1, b"\xff"), (2, None)]


@pytest.mark.parametrize("parent", ["", ", position jsonb"], ids=["unread", "a column"])
def test_a_column_that_is_given_a_path_lacks_its_older_values(cluster, mock, parent):
    topic = Topic(cluster, mock)
    topic.follow(f"id int, lat float8, fresh int {parent}")
    topic.send({"id": 1, "position": {"lat": 1.5}})
    cluster.sql("ALTER TABLE t SET (field_aliases = 'lat=position.lat, fresh=other.fresh')")
    assert cluster.value("SELECT fresh FROM t") is None
    with refused("55000", "REFRESH TABLE"):
        cluster.sql("SELECT lat FROM t")
    assert cluster.sql("REFRESH TABLE t", "SELECT lat FROM t") == [(1.5,)]


@pytest.mark.parametrize("parent", ["", ", position jsonb"], ids=["unread", "a column"])
def test_the_nulls_that_format_30_has_stored_for_a_path_are_withheld(launch, mock, parent):
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, field_aliases="lat=position.lat, n=a.b")
        topic.follow(f"id int, lat float8, n int {parent}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(lat) FROM t")
        topic.send({"id": 1, "position": {"lat": 1.5}, "a.b": 2})
        cluster.kill()
    cluster.start()
    assert patiently(cluster.sql, "SELECT id, n FROM t") == [(1, 2)]
    with refused("55000", "REFRESH TABLE"):
        patiently(cluster.sql, "SELECT * FROM v")
    assert cluster.sql("REFRESH TABLE t", "SELECT * FROM v") == [(1.5,)]


@pytest.mark.parametrize("path", ["$.position.lat", "/position/lat", "points[0].lat"])
def test_a_path_in_another_notation_is_followed_or_refused(cluster, mock, path):
    topic = Topic(cluster, mock, field_aliases=f"lat={path}")
    try:
        topic.follow("id int, lat float8")
        topic.send({"id": 1, "position": {"lat": 1.5}, "points": [{"lat": 1.5}]})
        rows = topic.rows()
    except psycopg.Error as error:
        assert "field_aliases" in str(error)
    else:
        assert rows == [(1, 1.5)]


def test_an_added_column_lacks_the_older_values_of_a_field_that_an_alias_has_taken(cluster, mock):
    topic = Topic(cluster, mock, field_aliases="total=amount")
    topic.follow("id int, total int")
    topic.send({"id": 1, "amount": 3})
    cluster.sql("ALTER TABLE t ADD amount int")
    with refused("55000", "REFRESH TABLE"):
        cluster.sql("SELECT amount FROM t")
    assert cluster.sql("REFRESH TABLE t", "SELECT * FROM t") == [(1, 3, 3)]


def test_an_added_column_lacks_the_older_values_of_an_alias_that_is_gone(cluster, mock):
    topic = Topic(cluster, mock, field_aliases="total=amount")
    topic.follow("id int, total int")
    topic.send({"id": 1, "amount": 3})
    cluster.sql("ALTER TABLE t RESET (field_aliases)", "ALTER TABLE t ADD amount int")
    with refused("55000", "REFRESH TABLE"):
        cluster.sql("SELECT amount FROM t")
    assert cluster.sql("SELECT total FROM t") == [(3,)]


@pytest.mark.parametrize("path", ["$.position.lat", "/position/lat", "$['position']['lat']"])
def test_a_table_of_format_30_with_another_notation_opens_and_is_told_the_right_one(launch, mock, path):
    quoted = path.replace("'", "''")
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, field_aliases=f"lat={quoted}")
        topic.follow("id int, lat float8")
        cluster.kill()
    cluster.start()
    topic.send({"id": 1})
    assert patiently(cluster.sql, "SELECT id FROM t") == [(1,)]
    with refused("22023", "'lat=position.lat'"):
        cluster.sql(f"ALTER TABLE t SET (field_aliases = 'lat={quoted}')")


def test_a_dropped_column_leaves_the_partial_ones(cluster, mock):
    topic = Topic(cluster, mock, partial_columns="v, w")
    topic.follow("id int, v int, w int")
    topic.send({"id": 1, "v": 3})
    cluster.sql("ALTER TABLE t DROP v", "ALTER TABLE t ADD v int")
    assert "partial_columns = 'w'" in cluster.value("SHOW CREATE TABLE t")
    with refused("55000", "REFRESH TABLE"):
        cluster.sql("SELECT v FROM t")


@pytest.mark.parametrize("parent", ["", ", position jsonb"], ids=["unread", "a column"])
@pytest.mark.parametrize("is_sent_before", [True, False])
def test_an_alias_of_format_30_in_another_notation_gives_no_null_for_a_value(launch, mock, parent, is_sent_before):
    """One that is a field's whole name goes on."""
    message = {"id": 1, "position": {"lat": 1.5}, "/a/b": 2}
    with release_of_format_30():
        topic = Topic(cluster := launch(workers=1), mock, field_aliases="lat=/position/lat, n=/a/b")
        topic.follow(f"id int, lat float8, n int {parent}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(lat) FROM t")
        topic.send(*[message] * is_sent_before, {"id": 0})
        cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    topic.send(*[message] * (not is_sent_before), {"id": 0})
    assert cluster.value("SELECT sum(n) FROM t") == 2
    for read in "SELECT lat FROM t", "SELECT * FROM v":
        with refused("55000", "'lat=position.lat'"):
            cluster.sql(read)
    cluster.sql("ALTER TABLE t SET (field_aliases = 'lat=position.lat')")
    with refused("55000", "REFRESH TABLE"):
        cluster.sql("SELECT lat FROM t")
    assert cluster.sql("REFRESH TABLE t", "SELECT * FROM v") == [(1.5,)]
