"""Messages in the form of Debezium and Kafka Connect: what they leave in a table, and the way back from each reject."""

import os
import re
from datetime import date
from decimal import Decimal
from pathlib import Path

import pytest

from harness import patiently, refused
from harness.debezium import (
    BOOLEAN,
    INT,
    KEEPS_NULLS,
    MICROSECONDS,
    MILLISECONDS,
    MONEY,
    NOON,
    NOON_MS,
    OMITTED,
    TEXT,
    Debezium,
    cents,
    struct,
)
from harness.kafka import await_offsets, first_release


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


@pytest.fixture
def follow(mock, cluster):
    """Creates the table `t` on a topic and the view `v` of its rows, sends messages, and waits until they are read."""

    def follow(columns, messages, format="debezium-json", **options):
        mock.create("t", 4)
        cluster.sql(f"CREATE TABLE t ({columns}) {mock.source('t', format=format, **options)}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
        mock.send("t", messages)
        await_offsets(cluster, {"t/0": len(messages) - 1})

    return follow


def rows(cluster):
    """The rows of the table, which its view must have too."""
    table, view = (cluster.sql(f"SELECT * FROM {name} ORDER BY 1") for name in "tv")
    assert table == view
    return table


@pytest.mark.parametrize("schemas", [True, False])
def test_control_debezium_inserts_updates_and_deletes(cluster, follow, schemas):
    topic = Debezium(schemas, n=INT, note=TEXT)
    changes = [
        topic.insert(id=1, n=1, note="long"),
        topic.insert(id=2, n=2, note=""),
        topic.update(id=1, n=None, note=OMITTED),
    ]
    follow(
        "id int PRIMARY KEY, n int, note text",
        changes + topic.delete(id=2, n=None, note=None),
        **({} if schemas else KEEPS_NULLS),
    )
    assert rows(cluster) == [(1, None, "long")]


def test_control_debezium_timestamps_with_schemas(cluster, follow):
    topic = Debezium(coarse=MILLISECONDS, fine=MICROSECONDS)
    follow(
        "id int PRIMARY KEY, coarse timestamp, fine timestamp",
        [topic.insert(id=1, coarse=NOON_MS, fine=NOON_MS * 1000)],
    )
    assert rows(cluster) == [(1, NOON, NOON)]


def test_control_debezium_column_added_upstream(cluster, follow):
    follow(
        "id int PRIMARY KEY, v int", [Debezium(v=INT).insert(id=1, v=5), Debezium(v=INT, w=INT).update(id=1, v=6, w=7)]
    )
    assert rows(cluster) == [(1, 6)]


def test_debezium_decimals_with_schemas_are_read(cluster, follow):
    topic = Debezium(v=MONEY)
    follow(
        "id int PRIMARY KEY, v numeric(10, 2)",
        [topic.insert(id=1, v=cents(1999)), topic.insert(id=2, v=cents(-2658824))],
    )
    assert rows(cluster) == [(1, Decimal("19.99")), (2, Decimal("-26588.24"))]


def test_control_json_with_missing_and_extra_fields(cluster, follow):
    follow("id int, cents int", [{"id": 1, "cents": 5, "extra": 0}, {"id": 2}], format="json")
    assert rows(cluster) == [(1, 5), (2, None)]


def test_a_decimal_in_base_64_is_read_though_it_looks_like_a_number(cluster, follow):
    """With `decimal.format=NUMERIC`, Connect sends a number under the same schema."""
    values = ["1234", 12.5, cents(-5), cents(0), cents(10**60)]
    follow("id int PRIMARY KEY, n numeric", [Debezium(n=MONEY).insert(id=id, n=n) for id, n in enumerate(values)])
    assert [str(row.n) for row in rows(cluster)] == ["-26588.24", "12.5", "-0.05", "0.00", f"{10**58}.00"]


def test_bytes_in_hex_are_read_as_declared_unless_the_schema_says_bytes(cluster, follow):
    types = [TEXT, {"type": "bytes"}]
    messages = [Debezium(b=type).insert(id=id, b="deadbeef") for id, type in enumerate(types)]
    follow("id int PRIMARY KEY, b bytea", messages, binary_mode="hex")
    assert [row.b.hex() for row in rows(cluster)] == ["deadbeef", "75e69d6de79f"]


@pytest.mark.parametrize("spelling", ["omitted", "hex:" + b"omitted".hex()])
def test_a_placeholder_of_another_spelling_is_not_stored(cluster, follow, spelling):
    topic = Debezium(schemas=False)
    first = topic.insert(id=1, note="long", list=[1], a="", b="")
    second = topic.update(id=1, note="omitted", list=list(b"omitted"), a=OMITTED, b="[omitted]")
    follow(
        "id int PRIMARY KEY, note text, list int[], a text, b text",
        [first, second],
        unavailable_value=spelling,
        **KEEPS_NULLS,
    )
    assert rows(cluster) == [(1, "long", [1], OMITTED, "[omitted]")]


def test_a_tombstone_deletes_though_compaction_has_removed_its_event(cluster, follow):
    topic = Debezium()
    follow("id int PRIMARY KEY", [topic.insert(id=1), topic.insert(id=2), topic.delete(id=1)[1]])
    assert rows(cluster) == [(2,)]


def test_keys_may_come_from_another_converter_than_values(cluster, follow):
    topic = Debezium(at=MILLISECONDS)
    messages = [(None, topic.insert(id=0, at=NOON_MS)[1])]
    for id, key in enumerate([{"id": 1, "at": NOON_MS}, b"Struct{id=2}", b"\0\0\0\0\1\xff"], 1):
        messages += [(key, value) for _, value in [topic.insert(id=id, at=NOON_MS), *topic.delete(id=id, at=NOON_MS)]]
    follow("id int, at timestamp, PRIMARY KEY (id, at)", messages)
    assert (rows(cluster), cluster.sql("SELECT * FROM t_rejected")) == ([(0, NOON)], [])


def test_a_change_of_key_beside_an_omitted_value_does_not_lose_the_row(cluster, follow):
    topic = Debezium(v=TEXT)
    changes = [topic.at(1).insert(id=1, v="long"), *topic.at(2).delete(id=1, v=None), topic.insert(id=2, v=OMITTED)]
    follow("id int PRIMARY KEY, v text", changes)
    assert rows(cluster) == [(2, "long")]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("count", [1, 40])
def test_a_change_of_key_that_is_repeated_takes_no_other_rows_value(cluster, mock, follow, count, restarts):
    """Every other old key is used again. The last change is new, although it wrote to the log before the others."""
    topic, repeated, ids = Debezium(v=TEXT), [], range(1, count + 1)
    for id in ids:
        repeated += [*topic.at(100 + 2 * id).delete(id=id, v=None), topic.insert(id=-id, v=OMITTED)]
        repeated += [topic.at(101 + 2 * id).insert(id=id, v="second")] * (id % 2)
    first = [topic.at(1).insert(id=id, v=f"first {id}") for id in [*ids, 98]]
    follow("id int PRIMARY KEY, v text", first + repeated)
    if restarts:
        cluster.kill()
        cluster.start()
    mock.send("t", [*repeated, *topic.at(99 + 2 * count).delete(id=98, v=None), topic.insert(id=99, v=OMITTED)])
    await_offsets(cluster, {"t/0": len(first) + 2 * len(repeated) + 2})
    expected = [(-id, f"first {id}") for id in ids] + [(id, "second") for id in ids[::2]] + [(99, "first 98")]
    assert rows(cluster) == sorted(expected)


def test_a_change_of_key_that_an_attached_table_may_have_had_takes_no_other_rows_value(cluster, mock):
    topic = Debezium(v=TEXT)
    mock.send("t", [*topic.at(1).delete(id=1, v=None), topic.insert(id=2, v=OMITTED), topic.at(2).insert(id=1, v="b")])
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (2, 'a'), (1, 'b')")
    cluster.sql(f"ALTER TABLE t SET {mock.source('t', format='debezium-json').removeprefix('WITH ')}")
    await_offsets(cluster, {"t/0": 3})
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, "b"), (2, "a")]


def test_kafka_connects_envelope_does_not_give_a_row_of_nulls(cluster, follow):
    message = {"schema": struct("row", {"id": INT, "cents": INT}), "payload": {"id": 1, "cents": 5}}
    follow("id int, cents int", [message, {"payload": {"id": 2}, "schema": None}], format="json")
    assert rows(cluster) == [(1, 5), (2, None)]


def test_upserts_are_read_by_the_schemas_of_their_keys_and_values(cluster, follow):
    day, document = INT | {"name": "org.apache.kafka.connect.data.Date"}, TEXT | {"name": "io.debezium.data.Json"}
    value = {"schema": struct("row", {"price": MONEY, "day": day, "payload": document})}
    value["payload"] = {"price": cents(150), "day": 1, "payload": "[1]"}
    kept = {"schema": MILLISECONDS, "payload": NOON_MS}
    deleted = {"schema": struct("key", {"at": MICROSECONDS}), "payload": {"at": 1}}
    messages = [(kept, value), (deleted, value), (deleted, {"schema": None, "payload": None})]
    follow("at timestamp PRIMARY KEY, price numeric, day text, payload jsonb", messages, format="upsert-json")
    assert rows(cluster) == [(NOON, Decimal("1.50"), str(date(1970, 1, 2)), [1])]


def test_a_table_with_a_column_for_the_payload_stores_it_whole(cluster, follow):
    follow("payload jsonb", [{"schema": struct("row", {"id": INT}), "payload": {"id": 1}}], format="json")
    assert rows(cluster) == [({"id": 1},)]


def test_upserts_do_not_store_debeziums_placeholder(cluster, follow):
    changes = [({"id": 1}, {"id": 1, "v": "long"}), ({"id": 1}, {"id": 1, "v": OMITTED})]
    follow("id int PRIMARY KEY, v text", changes, format="upsert-json", **KEEPS_NULLS)
    assert rows(cluster) == [(1, "long")]


def test_declarations_that_do_not_fit_the_table_are_refused(cluster, mock):
    for option, value in [
        ("time_unit", "days"),
        ("time_unit", "us, other=ms"),
        ("decimal_mode", "precise(x)"),
        ("binary_mode", "at=octal"),
        ("unavailable_value", ""),
        ("unavailable_value", "hex:x"),
        ("replace_null_with_default", "maybe"),
        ("field_aliases", "at"),
        ("ignored_columns", "id"),
        ("field_aliases", "at="),
        ("partial_columns", "other"),
        ("time_unit", "id=ms"),
        ("decimal_mode", "at=precise"),
        ("binary_mode", "at=hex"),
        ("truncated_at", "1/1"),
    ]:
        with refused("22023", option):
            cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, at timestamp) {mock.source('t', **{option: value})}")


def check_blocked(cluster, saying):
    """Returns the error that reading the view gives, as does reading the table."""
    for name in "tv":
        with refused("22000", saying) as caught:
            patiently(cluster.sql, f"SELECT * FROM {name}")
    return str(caught.value)


def rows_after_setting(cluster, option, value):
    """The table's error must name the option."""
    check_blocked(cluster, option)
    cluster.sql(f"ALTER TABLE t SET ({option} = '{value}')")
    return rows(cluster)


def test_milliseconds_without_schemas_are_not_taken_for_microseconds(cluster, follow):
    topic, times = Debezium(schemas=False), {"at": NOON_MS, "fine": NOON_MS * 1000}
    changes = [topic.insert(id=1, note="long", **times), topic.update(id=1, note=OMITTED, **times)]
    follow("id int PRIMARY KEY, at timestamp, fine timestamp, note text", changes, **KEEPS_NULLS)
    assert rows_after_setting(cluster, "time_unit", "us, at=ms") == [(1, NOON, NOON, "long")]


@pytest.mark.parametrize("mode, expected", [("precise", "-26588.24"), ("string", "1234")])
def test_a_decimal_without_schemas_is_not_taken_for_digits(cluster, follow, mode, expected):
    follow(
        "id int PRIMARY KEY, v numeric(10, 2)", [Debezium(schemas=False).insert(id=1, v=cents(-2658824))], **KEEPS_NULLS
    )
    assert rows_after_setting(cluster, "decimal_mode", mode) == [(1, Decimal(expected))]


def test_a_decimal_without_schemas_needs_a_scale(cluster, follow):
    follow(
        "id int PRIMARY KEY, v numeric[]",
        [Debezium(schemas=False).insert(id=1, v=[cents(5)])],
        decimal_mode="precise",
        **KEEPS_NULLS,
    )
    assert rows_after_setting(cluster, "decimal_mode", "precise, v=precise(2)") == [(1, [Decimal("0.05")])]


def test_digits_that_are_not_base_64_need_no_declaration(cluster, follow):
    follow("id int PRIMARY KEY, v numeric", [Debezium(schemas=False).insert(id=1, v="19.99")], **KEEPS_NULLS)
    assert rows(cluster) == [(1, Decimal("19.99"))]


@pytest.mark.parametrize("schemas", [False, True])
def test_bytes_in_hex_without_a_schema_are_not_stored_as_others(cluster, follow, schemas):
    """Nor does a schema that calls them a string say more."""
    follow("id int PRIMARY KEY, b bytea", [Debezium(schemas, b=TEXT).insert(id=1, b="deadbeef")], **KEEPS_NULLS)
    assert rows_after_setting(cluster, "binary_mode", "hex") == [(1, bytes.fromhex("deadbeef"))]


def test_bytes_in_base_64_that_the_schema_calls_a_string_are_read_once_declared(cluster, follow):
    follow("id int PRIMARY KEY, b bytea", [Debezium(b=TEXT).insert(id=id, b=b) for id, b in enumerate(["AP8=", ""])])
    assert rows_after_setting(cluster, "binary_mode", "base64") == [(0, b"\0\xff"), (1, b"")]


def test_a_null_that_is_sent_as_the_default_is_not_stored_as_that(cluster, mock, follow):
    topic = Debezium(v=INT | {"default": 7})
    follow("id int PRIMARY KEY, v int", [topic.insert(id=1, v=7), topic.insert(id=2, v=7)])
    check_blocked(cluster, "replace.null.with.default")
    mock.send("t", [topic.update(id=1, v=None)])
    await_offsets(cluster, {"t/0": 2})
    assert rows_after_setting(cluster, "replace_null_with_default", "false") == [(1, None), (2, 7)]


def test_a_column_renamed_upstream_does_not_turn_null(cluster, follow):
    follow("id int PRIMARY KEY, v int", [Debezium(v=INT).insert(id=1, v=5), Debezium(w=INT).update(id=1, w=6)])
    assert rows_after_setting(cluster, "field_aliases", "v=w") == [(1, 6)]


def test_a_dropped_column_is_noticed_in_another_partition_after_a_crash(cluster, mock, follow):
    follow("id int PRIMARY KEY, v int", [Debezium(v=INT).at(1).insert(id=1, v=5)])
    cluster.kill()
    mock.send("t", [Debezium().at(2).insert(id=2)], partition=1)
    cluster.start()
    await_offsets(cluster, {"t/0": 0, "t/1": 0})
    cluster.sql("ALTER TABLE t SET (time_unit = 'ms')")
    assert rows_after_setting(cluster, "ignored_columns", "v") == [(1, 5), (2, None)]


def test_an_event_from_before_a_column_was_added_may_come_after_one_that_has_it(cluster, follow):
    follow("id int PRIMARY KEY, v int", [Debezium(v=INT).at(2).insert(id=2, v=5), Debezium().at(1).insert(id=1)])
    assert rows(cluster) == [(1, None), (2, 5)]


def test_a_message_that_matches_no_column_is_no_row_of_nulls(cluster, follow):
    follow("id int PRIMARY KEY, v int", [(1, {"value": 5}), (2, {})], format="upsert-json")
    assert rows_after_setting(cluster, "field_aliases", "v=value") == [(1, 5), (2, None)]


def test_change_events_are_not_taken_for_upserts(cluster, follow):
    follow("id int PRIMARY KEY, v int", [Debezium(v=INT).insert(id=1, v=5)], format="upsert-json")
    assert rows_after_setting(cluster, "format", "debezium-json") == [(1, 5)]


def test_bits_of_no_fixed_length_are_not_given_one(cluster, follow):
    bits = {"type": "bytes", "name": "io.debezium.data.Bits", "parameters": {"length": str(2**31 - 1)}}
    follow("id int PRIMARY KEY, v text", [Debezium(v=bits).insert(id=1, v="Bg==")])
    assert rows_after_setting(cluster, "ignored_columns", "v") == [(1, None)]


@pytest.mark.parametrize("has_names", [True, False])
def test_a_table_keyed_by_another_unique_column_does_not_delete_the_wrong_row(cluster, mock, follow, has_names):
    topic = Debezium(code=INT | {"optional": False})
    changes = [topic.insert(id=1, code=0), topic.insert(id=2, code=7), *topic.delete(id=2, code=0)]
    follow("id int, code int PRIMARY KEY", [(key if has_names else key["payload"]["id"], it) for key, it in changes])
    check_blocked(cluster, "message.key.columns")
    mock.send("t", [({"code": 0}, topic.event("r", after={"id": 1, "code": 0})[1])])
    await_offsets(cluster, {"t/0": 4})
    cluster.sql("DELETE FROM t_rejected")
    assert rows(cluster) == [(1, 0)]


def test_a_truncation_event_does_not_leave_the_rows_served(cluster, mock, follow):
    """It also ends the rejects. Later, Debezium repeats it, and another partition turns out to have an older event."""
    topic = Debezium(v=INT)
    follow("id int PRIMARY KEY, v int", [topic.at(1).insert(id=1, v=1), topic.at(2).insert(id=8, v="unfit")])
    mock.send("t", [topic.at(4).insert(id=9, v="unfit"), topic.at(5).event("t"), topic.at(6).insert(id=2, v=2)])
    await_offsets(cluster, {"t/0": 4})
    assert rows(cluster) == [(2, 2)]
    cluster.kill()
    mock.send("t", [topic.at(3).insert(id=3, v=3), topic.at(5).event("t")], partition=1)
    cluster.start()
    await_offsets(cluster, {"t/0": 4, "t/1": 1})
    assert rows(cluster) == [(2, 2)]


@pytest.mark.parametrize("key_partitioning", ["any", "fixed"])
def test_a_truncation_that_comes_late_does_not_remove_later_rows(cluster, mock, follow, key_partitioning):
    topic = Debezium()
    follow(
        "id int PRIMARY KEY", [topic.at(1).insert(id=1), topic.at(3).insert(id=2)], key_partitioning=key_partitioning
    )
    mock.send("t", [topic.at(2).event("t")], partition=1)
    await_offsets(cluster, {"t/0": 1, "t/1": 0})
    [position] = re.findall(r"truncated_at = '(.*?)'", check_blocked(cluster, "truncated"))
    assert rows_after_setting(cluster, "truncated_at", position) == [(2,)]


def test_a_rejected_update_does_not_leave_the_old_row_served(cluster, follow):
    """Upstream has set a timestamp to infinity."""
    topic = Debezium(paid=BOOLEAN, due=MICROSECONDS)
    changes = [topic.insert(id=1, paid=False, due=NOON_MS * 1000), topic.update(id=1, paid=True, due=2**63 - 1)]
    follow("id int PRIMARY KEY, paid boolean, due timestamp", changes)
    check_blocked(cluster, 'column "due"')
    cluster.sql("ALTER TABLE t SET (ignored_columns = 'due')")
    assert rows(cluster) == [(1, True, None)]


def test_an_events_envelope_needs_no_schema_and_may_have_more_members(cluster, follow):
    envelopes = [{}, {"schema": None}, {"origin": "shop"}]
    events = [envelope | {"payload": {"op": "c", "after": {"id": id}}} for id, envelope in enumerate(envelopes)]
    follow("id int PRIMARY KEY", [*events, {"payload": "other", "op": "c", "after": {"id": 3}}])
    assert rows(cluster) == [(0,), (1,), (2,), (3,)]


def test_a_truncation_without_a_place_in_the_log_blocks_reads(cluster, mock, follow):
    topic = Debezium()
    follow("id int PRIMARY KEY", [topic.insert(id=1), topic.event("t"), topic.insert(id=2)])
    check_blocked(cluster, "tombstone")
    mock.send("t", [({"id": 1}, None)])
    await_offsets(cluster, {"t/0": 3})
    cluster.sql("DELETE FROM t_rejected")
    assert rows(cluster) == [(2,)]


EMBEDDING = [n / 7 for n in range(1536)]


@pytest.mark.parametrize("truth", [EMBEDDING, None], ids=["omitted", "null"])
@pytest.mark.parametrize("first", [0, "unfit"])
def test_a_large_array_that_an_update_omits_without_a_placeholder_keeps_its_value(cluster, mock, follow, truth, first):
    """An update that really sets it to NULL is the same message. If `first` is unfit, the array was never stored."""
    topic, row = Debezium(schemas=False), {"id": 1, "n": 2, "embedding": truth}
    changes = [topic.insert(id=1, n=first, embedding=EMBEDDING), *[topic.update(id=1, n=2, embedding=None)] * 2]
    follow("id int PRIMARY KEY, n int, embedding float8[]", changes, **KEEPS_NULLS)
    check_blocked(cluster, "REPLICA IDENTITY FULL")
    mock.send("t", [topic.event("u", row, row)])
    await_offsets(cluster, {"t/0": 3})
    cluster.sql("ALTER TABLE t SET (replica_identity = 'full')")
    assert rows(cluster) == [(1, 2, truth)]


def test_a_change_of_key_is_not_taken_for_an_insertion_when_it_is_decoded_again(cluster, follow):
    topic = Debezium(schemas=False)
    changes = [topic.at(1).insert(id=1, at=0, embedding=EMBEDDING), *topic.at(2).delete(id=1)]
    follow(
        "id int PRIMARY KEY, at timestamp, embedding float8[]",
        [*changes, topic.insert(id=2, at=0, embedding=None)],
        **KEEPS_NULLS,
    )
    cluster.sql("ALTER TABLE t SET (time_unit = 'us')")
    check_blocked(cluster, "REPLICA IDENTITY FULL")


@pytest.mark.skipif("SEAMLINE_RELEASED" not in os.environ, reason="set SEAMLINE_RELEASED to the first release's binary")
def test_a_table_of_the_first_release_has_its_old_defaults_as_options(mock, launch, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr("harness.cluster.BINARY", Path(os.environ["SEAMLINE_RELEASED"]))
        cluster, source = launch(), mock.source("t", format="debezium-json")
        cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, at timestamp, n numeric, b bytea) {source}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
        cluster.kill()
    mock.send("t", [Debezium(schemas=False).insert(id=1, at=NOON_MS * 1000, n="1234", b="AP8=")])
    cluster.start()
    patiently(cluster.await_ready, "v")
    await_offsets(cluster, {"t/0": 0})
    assert rows_after_setting(cluster, "replace_null_with_default", "false") == [(1, NOON, 1234, b"\0\xff")]
    assert "time_unit = 'us'" in cluster.sql("SHOW CREATE TABLE t")[0][-1]


@pytest.fixture
def upgraded(mock, launch, monkeypatch):
    """A cluster whose table `t` and view `v` were made by the first release, which applied all events below."""
    with first_release(launch, monkeypatch) as cluster:
        cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int) {mock.source('t', format='debezium-json')}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    cluster.start()
    patiently(cluster.await_ready, "v")
    return cluster


def test_a_table_of_the_first_release_skips_no_row_that_has_a_default_or_lost_a_column(upgraded, mock):
    mock.send("t", [Debezium(n=INT | {"default": 7}).insert(id=1, n=7), Debezium(m=INT).insert(id=2, m=2)])
    await_offsets(upgraded, {"t/0": 1})
    check_blocked(upgraded, "rejected")
    of_default, of_column = upgraded.sql("SELECT reason FROM t_rejected ORDER BY source_offset")
    assert "replace_null_with_default" in of_default.reason and "field_aliases" in of_column.reason
    upgraded.sql("ALTER TABLE t SET (field_aliases = 'n=m')")
    assert rows_after_setting(upgraded, "replace_null_with_default", "false") == [(1, 7), (2, 2)]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_whole_row_clears_a_reject_in_a_table_of_the_first_release(upgraded, mock, restarts):
    mock.send("t", [Debezium(n=INT).insert(id=id, n="unfit") for id in (1, 2)])
    await_offsets(upgraded, {"t/0": 1})
    if restarts:
        upgraded.kill()
        upgraded.start()
    for id in 1, 2:
        check_blocked(upgraded, "rejected")
        mock.send("t", [Debezium(n=INT).update(id=id, n=id)])
        await_offsets(upgraded, {"t/0": 1 + id})
    assert rows(upgraded) == [(1, 1), (2, 2)]


def test_a_table_of_the_first_release_rejects_events_with_another_key(upgraded, mock):
    mock.send("t", [({"code": "a"}, {"op": "c", "after": {"id": 1, "code": "a"}})])
    await_offsets(upgraded, {"t/0": 0})
    check_blocked(upgraded, "message.key.columns")
    mock.send("t", [({"id": 1}, {"op": "r", "after": {"id": 1, "code": "a"}})])
    await_offsets(upgraded, {"t/0": 1})
    upgraded.sql("DELETE FROM t_rejected")
    assert rows(upgraded) == [(1, None)]
