"""What a Kafka message means in each format, and when it is rejected."""

import datetime
from decimal import Decimal

import pytest

from harness import refused
from harness.debezium import KEEPS_NULLS
from harness.kafka import await_offsets

UNAVAILABLE = "__debezium_unavailable_value"


def skip_rejects(cluster, table="t"):
    with refused("22000", f"{table}_rejected"):
        cluster.sql(f"SELECT * FROM {table}")
    cluster.sql(f"ALTER TABLE {table} SET (on_error = 'skip')")


def test_values_keep_every_digit_and_what_is_undecodable_is_kept_aside(cluster, mock):
    columns = "id bigint PRIMARY KEY, n numeric, s varchar(5) NOT NULL, at timestamp, d date, doc jsonb, tags text[]"
    cluster.sql(f"CREATE TABLE t ({columns}) {mock.source('t', time_unit='ms')}")
    bad = {
        b"{": "invalid JSON",
        b"[1]": "expected a JSON object",
        b'{"id": 1, "s": "a",}': "invalid JSON",
        b'{"id": 1, "s": "a"} {"id": 2}': "invalid JSON",
        b"\xff\x00": "not UTF-8",
        b'{"id": "x", "s": "a"}': 'column "id": invalid input',
        b'{"id": 1e99, "s": "a"}': 'column "id"',
        b'{"s": "a"}': 'column "id": it is missing',
        b'{"id": 1, "s": null}': 'column "s": it is missing',
        b'{"id": 1, "s": "too long"}': "too long",
        b'{"id": 1, "s": "\\u0000"}': "0x00",
        b'{"id": 1, "s": "a", "at": 1e400}': 'column "at"',
        None: "has no value",
    }
    first = (
        b'{"ID": 9007199254740993, "n": 0.12345678901234567890123, "s": "\\u00e9\\n", "at": 1500, "d": 1, "x": [{}]}'
    )
    last = {"id": "1", "s": 12, "at": "2024-01-02T03:04:05Z", "doc": {"a": [1, "b"]}, "tags": ['q"\\', None]}
    mock.send("t", [first, {"id": 1, "s": "old"}, last, *bad])
    await_offsets(cluster, {"t/0": len(bad) + 2})
    skip_rejects(cluster)

    moment, day = datetime.datetime(1970, 1, 1, 0, 0, 1, 500000), datetime.date(1970, 1, 2)
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [
        (1, None, "12", datetime.datetime(2024, 1, 2, 3, 4, 5), None, {"a": [1, "b"]}, ['q"\\', None]),
        (9007199254740993, Decimal("0.12345678901234567890123"), "é\n", moment, day, None, None),
    ]
    rejects = cluster.sql("SELECT * FROM t_rejected ORDER BY source_offset")
    assert [(it.producer, it.source_offset, it.message) for it in rejects] == [("t/0", *it) for it in enumerate(bad, 3)]
    assert [it.reason for it, words in zip(rejects, bad.values(), strict=True) if words not in it.reason] == []

    cluster.sql("DELETE FROM t_rejected")
    with refused("2BP01"):
        cluster.sql("DROP TABLE t_rejected")
    cluster.sql("DROP TABLE t")
    with refused("42P01"):
        cluster.sql("SELECT * FROM t_rejected")


def test_upserts_and_change_events(cluster, mock):
    source = mock.source("u", format="upsert-json")
    cluster.sql(f"CREATE TABLE u (id text PRIMARY KEY, v int NOT NULL) {source}")
    puts = [({"id": "a"}, {"v": 1}), (b"b", {"v": 2}), ("c", {"id": "c", "v": 3}), (None, {"id": "d", "v": 4})]
    mock.send("u", [*puts, ("a", None), ({"id": "b"}, {"v": 5}), ("never", None), (None, None)])

    source = mock.source("d", format="debezium-json", time_unit="us", binary_mode="base64", **KEEPS_NULLS)
    cluster.sql(f"CREATE TABLE d (id int PRIMARY KEY, at timestamp, b bytea) {source}")
    events = [
        {"op": "r", "before": None, "after": {"id": 1}},
        {"schema": {"type": "struct"}, "payload": {"op": "c", "after": {"id": 2}}},
        {"op": "u", "before": {"id": 2}, "after": {"id": 2, "at": 1, "b": "AP8="}},
        {"op": "d", "before": {"id": 1, "at": "ignored"}, "after": None},
        ({"id": 1}, None),
        {"op": "t"},
    ]
    mock.send("d", events)

    await_offsets(cluster, {"u/0": 7, "d/0": 5})
    for table in "ud":
        skip_rejects(cluster, table)
    assert cluster.sql("SELECT * FROM u ORDER BY id") == [("b", 5), ("c", 3), ("d", 4)]
    assert cluster.sql("SELECT * FROM d") == [(2, datetime.datetime(1970, 1, 1, microsecond=1), b"\0\xff")]
    assert [cluster.value(f"SELECT source_offset FROM {table}_rejected") for table in "ud"] == [7, 5]


@pytest.mark.parametrize(
    "before, after, expected",
    [
        (None, {"note": UNAVAILABLE}, (1, "long", 2)),
        ({"id": 1}, {"id": 2, "note": UNAVAILABLE}, (2, "long", 2)),
        (None, {"id": 2, "note": UNAVAILABLE}, None),
        (None, {"list": [UNAVAILABLE]}, (1, None, 2)),
        (None, {"bytes": "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="}, (1, None, 2)),
        (None, {"numbers": list(UNAVAILABLE.encode())}, (1, None, 2)),
        ({"id": 1, "note": "long"}, {"note": UNAVAILABLE}, (1, "long", 2)),
        ({"id": 1, "note": "long"}, {"id": 2, "note": "long"}, (2, "long", 2)),
        ({"id": 1}, {"id": 2, "n": "no number"}, None),
    ],
    ids=[
        "text",
        "text-and-key",
        "unknown-row",
        "array",
        "bytes",
        "numbers",
        "known-value",
        "changed-key",
        "changed-key-rejected",
    ],
)
@pytest.mark.parametrize("is_stored", [False, True])
def test_a_debezium_update_is_applied_or_rejected(cluster, mock, before, after, expected, is_stored):
    """Whole, either way. The placeholder for a value that the log omits is never stored."""
    columns = "id int PRIMARY KEY, note text, n int, list text[], bytes bytea, numbers int[]"
    cluster.sql(f"CREATE TABLE t ({columns}) {mock.source('t', format='debezium-json', **KEEPS_NULLS)}")
    update = {"op": "u", "before": before, "after": {"id": 1, "n": 2} | after}
    create = {"op": "c", "after": {"id": 1, "note": "long", "n": 1}}
    for last, messages in enumerate([[create], [update]]) if is_stored else [(1, [create, update])]:
        mock.send("t", messages)
        await_offsets(cluster, {"t/0": last})
    if not expected:
        skip_rejects(cluster)
    query = "SELECT id, note, n FROM t WHERE list IS NULL AND bytes IS NULL AND numbers IS NULL"
    assert cluster.sql(query) == [expected or (1, "long", 1)]
    assert cluster.sql("SELECT source_offset FROM t_rejected") == ([] if expected else [(1,)])


def test_an_omitted_value_is_not_taken_from_a_before_that_debezium_made_up(cluster, mock):
    """If the log has only the old key, each other NOT NULL column has its default there, or an empty value."""
    source = mock.source("t", format="debezium-json", **KEEPS_NULLS)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, note text, n int) {source}")
    mock.send("t", [{"op": "c", "after": {"id": id, "note": "long", "n": 1}} for id in (1, 2)])
    for id, made_up in (1, ""), (2, "its default"), (3, ""):
        mock.send(
            "t",
            [
                {
                    "op": "u",
                    "before": {"id": id, "note": made_up, "n": 0},
                    "after": {"id": id, "note": UNAVAILABLE, "n": 2},
                }
            ],
        )
    await_offsets(cluster, {"t/0": 4})
    skip_rejects(cluster)
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, "long", 2), (2, "long", 2)]
    assert cluster.sql("SELECT source_offset FROM t_rejected") == [(4,)]


def test_a_field_in_another_case_does_not_displace_the_one_with_the_columns_name(cluster, mock):
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v int) {mock.source('t')}")
    fields = [{"v": 1, "V": 9}, {"V": 9, "v": 2}, {"v": 3, "V": None}, {"v": None, "V": 9}, {"V": 5}]
    mock.send("t", [{"id": id} | it for id, it in enumerate(fields)])
    await_offsets(cluster, {"t/0": 4})
    assert [row.v for row in cluster.sql("SELECT v FROM t ORDER BY id")] == [1, 2, 3, None, 5]


def test_debeziums_times_are_read_in_the_units_that_it_names(cluster, mock):
    """Without a schema, as in the last message, `time_unit` decides."""
    columns = (
        "id int PRIMARY KEY, ms timestamp, us timestamp, ns timestamp, list timestamp[], span interval, day timestamp"
    )
    cluster.sql(
        f"CREATE TABLE t ({columns}) {mock.source('t', format='debezium-json', time_unit='us, span=us', **KEEPS_NULLS)}"
    )
    named = lambda name: {"type": "int64", "name": f"io.debezium.time.{name}"}  # noqa: E731
    types = {"ms": named("Timestamp"), "us": named("MicroTimestamp"), "ns": named("NanoTimestamp")}
    types |= {"list": {"type": "array", "items": named("Timestamp")}, "span": named("MicroDuration")}
    types |= {"day": named("Date"), "MS": named("MicroTimestamp")}
    schema = {"fields": [{"field": "after", "fields": [{"field": name} | type for name, type in types.items()]}]}
    ms, span = 1_700_000_000_123, -90_000_000_001
    wrapped = {
        "op": "c",
        "after": {"id": 1, "ms": ms, "us": ms * 1000, "ns": ms * 10**6, "list": [ms], "span": span, "day": 19675},
    }
    bare = {
        "op": "c",
        "after": dict.fromkeys(["ms", "us", "ns"], ms * 1000) | {"id": 2, "list": [ms * 1000], "span": span},
    }
    mock.send("t", [{"schema": schema, "payload": wrapped}, bare])
    await_offsets(cluster, {"t/0": 1})
    at = datetime.datetime(2023, 11, 14, 22, 13, 20, 123_000)
    assert (
        cluster.sql("SELECT ms, us, ns, list, span FROM t")
        == [(at, at, at, [at], datetime.timedelta(microseconds=span))] * 2
    )
    assert cluster.value("SELECT day FROM t WHERE id = 1") == datetime.datetime(2023, 11, 14)


def test_an_update_that_omits_a_value_is_rejected_though_its_rows_deletion_has_not_committed(cluster, mock):
    """The padding ends a batch between the two. Its neighbours, which share half of its key, take their updates."""
    source = mock.source("t", format="debezium-json", **KEEPS_NULLS)
    cluster.sql(f"CREATE TABLE t (a text, b int, note text, n int, PRIMARY KEY (b, a)) {source}")
    mock.send("t", [{"op": "c", "after": {"a": a, "b": b, "note": a}} for a in "xy" for b in range(10)])
    await_offsets(cluster, {"t/0": 19})
    cluster.kill()
    padding = [{"op": "d", "before": {"a": "z", "b": 0}, "padding": " " * 800_000}] * 3
    for b in range(10):
        updates = [{"op": "u", "after": {"a": a, "b": b, "note": UNAVAILABLE, "n": 1}} for a in "xy"]
        mock.send("t", [{"op": "d", "before": {"a": "x", "b": b}}, *padding, *updates])
    cluster.start()
    await_offsets(cluster, {"t/0": 79})
    skip_rejects(cluster)
    assert cluster.sql("SELECT a, note, sum(n) FROM t GROUP BY 1, 2") == [("y", "y", 10)]
    assert cluster.value("SELECT count(*) FROM t_rejected") == 10


def test_a_debezium_table_with_an_array_asks_for_the_full_identity(cluster, mock):
    with cluster.connect() as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for name, type in ("plain", "float8"), ("t", "float8[]"):
            connection.execute(
                f"CREATE TABLE {name} (id int PRIMARY KEY, v {type}) {mock.source('t', format='debezium-json')}"
            )
            assert any("REPLICA IDENTITY FULL" in notice for notice in notices) == (name == "t")


def test_a_number_means_the_same_date_in_a_key_as_in_a_value(cluster, mock):
    cluster.sql(f"CREATE TABLE t (day date PRIMARY KEY, n int) {mock.source('t', format='upsert-json')}")
    mock.send(
        "t", [(19723, {"day": 19723, "n": 1}), (b"2024-01-02", {"n": 2}), (200101, {"n": 3}), ("2020-01-01", None)]
    )
    await_offsets(cluster, {"t/0": 3})
    assert cluster.sql("SELECT day - '1970-01-01', n FROM t ORDER BY n") == [(19723, 1), (19724, 2), (200101, 3)]


def test_a_key_in_braces_that_is_no_object_is_the_value_of_its_column(cluster, mock):
    """But an object that was cut short is rejected."""
    source = mock.source("t", format="upsert-json")
    cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY, n int) {source}")
    keys = [b"{u1}:cart", b"{u2}", b"{u3}", b' { "id": "a"}', b'{"id": "b"']
    mock.send("t", [*((key, {"n": n}) for n, key in enumerate(keys)), (b"{u3}", None)])
    await_offsets(cluster, {"t/0": 5})
    skip_rejects(cluster)
    assert cluster.sql("SELECT * FROM t ORDER BY n") == [("{u1}:cart", 0), ("{u2}", 1), ("a", 3)]
    assert cluster.sql("SELECT source_offset FROM t_rejected") == [(4,)]


def test_a_message_that_cannot_be_held_holds_nothing_up(cluster, mock):
    """Each of its numbers stands for 100,000 digits. To expand them all would take minutes."""
    cluster.sql(f"CREATE TABLE t (id int, amounts numeric[]) {mock.source('t')}")
    mock.send("t", [b'{"id": 1, "amounts": [%s]}' % b",".join([b"1e100000"] * 100_000), {"id": 2}])
    await_offsets(cluster, {"t/0": 1})
    skip_rejects(cluster)
    assert (cluster.value("SELECT id FROM t"), cluster.value("SELECT source_offset FROM t_rejected")) == (2, 0)
    assert "value" in cluster.value("SELECT reason FROM t_rejected")
