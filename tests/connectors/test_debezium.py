"""Real Debezium carries a PostgreSQL table to a topic, and the table here must come to equal it."""

import json
import random
import re

import psycopg
import pytest

from harness import Upstream, debezium, refused, until
from harness.debezium import KEEPS_NULLS
from harness.registry import Registry

TOPIC = "db.public.t"

#: Text that is too large to stay in its row, even compressed.
LARGE = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 300))"


def large_array(element):
    return f"(SELECT array_agg({element}) FROM generate_series(1, 2000))"


#: Values of each type that both sides have.
TYPES = {
    "boolean": ["true", "false"],
    "smallint": ["-32768"],
    "integer": ["2147483647", "0"],
    "bigint": ["-9007199254740993"],
    "real": ["1.1", "'NaN'", "3.4e38"],
    "double precision": ["0.1234567890123456", "'Infinity'", "'-Infinity'", "5e-324"],
    "numeric(10, 2)": ["19.99", "-26588.24", "0", "-0.05"],
    "numeric(38)": ["1e37"],
    "numeric": ["-1.5", "1e40", "0.000000000000000000000000000000000000000123"],
    "text": ["''", r"E'é\n\"\\'", LARGE],
    "varchar(5)": ["'1234'"],
    "bytea": [r"'\xdeadbeef'", "''", f"{LARGE}::bytea"],
    "date": ["'2026-05-01'", "'1500-01-01'", "'0044-03-15 BC'"],
    "timestamp": ["'2026-05-01 12:00:00.123456'", "'1969-12-31 23:59:59.5'"],
    "timestamp(3)": ["'2026-05-01 12:00:00.123'", "'1970-01-21'"],
    "timestamptz": ["'2026-05-01 12:00:00.123456+02'", "'0044-03-15 BC'"],
    "interval": ["'3 days 04:05:06.789'", "'-1 microsecond'"],
    "uuid": ["gen_random_uuid()"],
    "json": ["""'{"a": [1, null]}'""", """'"text"'"""],
    "jsonb": ["""'{"a": 1.5}'""", f"to_jsonb({LARGE})"],
    "integer[]": ["'{1,NULL}'", "'{}'", large_array("(random() * 1e9)::int")],
    "text[]": ["""ARRAY['a"b', 'NULL', NULL]""", large_array("random()::text")],
    "uuid[]": [large_array("gen_random_uuid()")],
    "double precision[]": ["'{0.5,NaN}'"],
    "numeric[]": ["'{1.5,NULL,-200}'"],
    "timestamp(3)[]": ["'{2026-05-01}'"],
}
#: The arrays for which no option can declare a placeholder.
UNDECLARED_ARRAYS = ["uuid[]", "double precision[]", "numeric[]", "timestamp(3)[]"]
#: A value of each type that is `text` here.
AS_TEXT = {
    "time": "'23:59:59.000001'",
    "time(3)": "'01:02:03.4'",
    "inet": "'10.0.0.0/8'",
    "mood": "'calm'",
    "bit(10)": "'0100000110'",
    "point": "'(1e15,-0.0005)'",
    "int4range": "'[1,3)'",
}


@pytest.fixture
def upstream(stack):
    return stack.enter_context(Upstream())


@pytest.fixture
def start(upstream, tansu, cluster, stack, tmp_path):
    """Starts Debezium with these settings, and creates the table `t` on its topic, with the view `v` of its rows."""

    def start(columns, settings=None, partitions=1, format="debezium-json", **options):
        tansu.create(TOPIC, partitions)
        cluster.sql(f"CREATE TABLE t ({columns}) {tansu.source(TOPIC, format=format, **options)}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
        stack.enter_context(debezium.running(upstream, tansu, tmp_path, **settings or {}))

    return start


def await_equal(cluster, upstream, columns="*"):
    """Waits until the table and its view have upstream's rows."""
    expected, last = upstream.sql(f"SELECT {columns} FROM t ORDER BY id"), None

    def are_equal():
        nonlocal last
        try:
            last = [cluster.sql(f"SELECT {columns} FROM {name} ORDER BY id") for name in "tv"]
        except psycopg.Error as error:
            last = error
        return last == [expected, expected]

    try:
        until(are_equal, "the table equals upstream")
    finally:
        assert cluster.sql("SELECT reason FROM t_rejected") == []
        assert last == [expected, expected]


WITHOUT_SCHEMAS = {"converter.schemas.enable": "false"}
FLATTENED = {"transforms": "flat", "transforms.flat.type": "io.debezium.transforms.ExtractNewRecordState"}
STRINGS = {"decimal.handling.mode": "string", "interval.handling.mode": "string", "time.precision.mode": "isostring"}
DECLARED = {
    "time_unit": "us, timestamp(3)=ms, timestamp(3)[]=ms, interval=us",
    "decimal_mode": "precise",
    "binary_mode": "bytes",
}


@pytest.mark.parametrize(
    "settings, options, as_text",
    [
        ({}, {"time_unit": "interval=us"}, AS_TEXT),
        (FLATTENED, {"format": "upsert-json", "time_unit": "interval=us"}, AS_TEXT),
        (WITHOUT_SCHEMAS, DECLARED | KEEPS_NULLS | {"text_arrays": "text[]"}, {}),
        (STRINGS | {"binary.handling.mode": "hex"}, {"binary_mode": "hex"}, {}),
    ],
    ids=["defaults", "flattened", "without-schemas", "strings"],
)
@pytest.mark.parametrize("is_full", [False, True], ids=["default identity", "full identity"])
def test_a_table_of_the_common_types_equals_upstream(upstream, start, cluster, settings, options, as_text, is_full):
    """Each column is named after its type. The rows 3 and 13 have the large values, and 4 and 14 have only NULLs.

    Under the default replica identity, an array without a placeholder is empty instead, as its null would be rejected.
    """
    samples = TYPES | {type: [value] for type, value in as_text.items()}
    samples.get("point", []).append("'(1,-2.5)'")

    def columns(type_of):
        return "id int PRIMARY KEY, n int, " + ", ".join(f'"{type}" {type_of(type)}' for type in samples)

    def insert(first):
        for row in range(3):
            values = ", ".join(values[row % len(values)] for values in samples.values())
            upstream.sql(f"INSERT INTO t VALUES ({first + row}, 0, {values})")
        upstream.sql(f"INSERT INTO t (id) VALUES ({first + 3})")

    def declared(type):
        return type if is_full or type not in UNDECLARED_ARRAYS else f"{type} NOT NULL DEFAULT '{{}}'"

    # As a number of microseconds, an interval has no days.
    printed = [f'"{type}"::text' for type in samples if type != "interval"]
    compared = ", ".join(["id", "n", '"interval"', *printed])

    upstream.sql("CREATE TYPE mood AS ENUM ('calm')", f"CREATE TABLE t ({columns(declared)})")
    insert(1)
    # The arrays that may be null here aren't large, or have a placeholder.
    options = options | (
        {"replica_identity": "full"} if is_full else {"text_arrays": "text[]", "integer_arrays": "integer[]"}
    )
    start(columns(lambda type: "text" if type in as_text else type.replace("(3)", "")), settings, **options)
    await_equal(cluster, upstream, compared)

    insert(11)
    upstream.sql("UPDATE t SET n = 1", "DELETE FROM t WHERE id = 2")
    upstream.sql('UPDATE t SET "text" = NULL, "integer[]" = NULL, "numeric[]" = DEFAULT WHERE id = 13')
    await_equal(cluster, upstream, compared)

    # Nothing ties a flattened row to the deletion of its old key.
    if is_full or settings == FLATTENED:
        upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL")
        cluster.sql("ALTER TABLE t SET (replica_identity = 'full')")
    upstream.sql("UPDATE t SET id = id + 100", "UPDATE t SET n = 2")
    await_equal(cluster, upstream, compared)


@pytest.mark.parametrize(
    "settings, format", [({}, "debezium-avro"), (FLATTENED, "upsert-avro")], ids=["events", "flattened"]
)
@pytest.mark.parametrize("identity", [{}, {"replica_identity": "full"}], ids=["default identity", "full identity"])
def test_the_common_types_arrive_through_confluents_avro_converter(
    stack, upstream, start, cluster, settings, format, identity
):
    samples, url = TYPES | {type: [value] for type, value in AS_TEXT.items()}, stack.enter_context(Registry()).url

    def columns(type_of):
        return "id int PRIMARY KEY, n int, " + ", ".join(f"c{n} {type_of(type)}" for n, type in enumerate(samples))

    theirs = columns(lambda type: type if identity or "[]" not in type else f"{type} NOT NULL DEFAULT '{{}}'")
    upstream.sql("CREATE TYPE mood AS ENUM ('calm')", f"CREATE TABLE t ({theirs})", "INSERT INTO t VALUES (9)")
    declared = columns(lambda type: "text" if type in AS_TEXT else type.replace("(3)", ""))
    options = identity | {"time_unit": f"c{[*samples].index('interval')}=us"}
    start(declared, settings | {"converter.schema.registry.url": url}, format=format, schema_registry=url, **options)
    for id in range(4):
        upstream.sql(f"INSERT INTO t VALUES ({id}, 0, {', '.join(it[id % len(it)] for it in samples.values())})")
    upstream.sql("UPDATE t SET n = 1", "DELETE FROM t WHERE id = 3")
    printed = [f"c{n}" if type == "interval" else f"c{n}::text" for n, type in enumerate(samples)]
    await_equal(cluster, upstream, ", ".join(["id", "n", *printed]))


def test_random_changes_reach_a_table_through_several_partitions_and_a_crash(upstream, start, cluster):
    columns = "id int PRIMARY KEY, price numeric(10, 2), note text, embedding float8[]"
    upstream.sql(f"CREATE TABLE t ({columns})", "ALTER TABLE t REPLICA IDENTITY FULL")
    start(columns, partitions=3, replica_identity="full")
    choices = random.Random(1)
    for step in range(200):
        row = f"id = (SELECT min(id) FROM t WHERE id >= {choices.randrange(step + 1)})"
        changes = [
            f"INSERT INTO t VALUES ({step}, 1, {LARGE}, {large_array('random()')})",
            f"INSERT INTO t VALUES ({step}, -1)",
            f"UPDATE t SET price = price * 1.5 WHERE {row}",
            f"UPDATE t SET embedding = NULL WHERE {row}",
            f"UPDATE t SET id = {step} WHERE {row}",
            f"DELETE FROM t WHERE {row}",
        ]
        upstream.sql(choices.choice(changes))
        if step == 100:
            cluster.kill()
            cluster.start()
    await_equal(cluster, upstream)


def await_error(cluster, saying):
    until(lambda: cluster.sql("SELECT 1 FROM t_rejected"), "a message is rejected")
    with refused("22000", saying):
        cluster.sql("SELECT * FROM v")


@pytest.mark.parametrize(
    "change, settings",
    [("n = 1", {}), ("id = 2", {}), ("id = 2", FLATTENED), ("n = 1", FLATTENED)],
)
def test_a_large_array_that_arrives_as_null_names_the_setting(upstream, start, cluster, change, settings):
    columns = "id int PRIMARY KEY, n int, embedding float8[]"
    upstream.sql(f"CREATE TABLE t ({columns})", f"INSERT INTO t VALUES (1, 0, {large_array('random()')})")
    start(columns, settings, format="upsert-json" if settings else "debezium-json")
    upstream.sql(f"UPDATE t SET {change}")
    await_error(cluster, "REPLICA IDENTITY FULL")
    upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL", "UPDATE t SET id = id")
    await_equal(cluster, upstream)
    cluster.sql("ALTER TABLE t SET (replica_identity = 'full')")
    upstream.sql("UPDATE t SET embedding = NULL", "UPDATE t SET id = 3")
    await_equal(cluster, upstream)


@pytest.mark.parametrize("settings", [{}, WITHOUT_SCHEMAS, FLATTENED], ids=["defaults", "without-schemas", "flattened"])
def test_a_large_array_that_passes_for_text_does_not_turn_null(upstream, start, cluster, settings):
    hosts = large_array("'0.0.0.0'::inet + (random() * 4e9)::bigint")
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int, hosts inet[])", f"INSERT INTO t VALUES (1, 0, {hosts})")
    format = "upsert-json" if settings == FLATTENED else "debezium-json"
    start("id int PRIMARY KEY, n int, hosts text[]", settings, format=format, **KEEPS_NULLS)
    upstream.sql("UPDATE t SET n = 1")
    await_error(cluster, "REPLICA IDENTITY FULL")
    upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL", "UPDATE t SET id = id")
    await_equal(cluster, upstream, "id, n, hosts::text")


@pytest.mark.parametrize(
    "flattened", [{}, FLATTENED | {"transforms.flat.add.fields": "op"}], ids=["events", "flattened"]
)
def test_a_large_array_that_passes_for_integers_without_schemas_does_not_turn_null(upstream, start, cluster, flattened):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int, a smallint[])")
    upstream.sql(f"INSERT INTO t VALUES (1, 0, {large_array('(random() * 3e4)::smallint')})")
    format = "upsert-json" if flattened else "debezium-json"
    start("id int PRIMARY KEY, n int, a int[]", WITHOUT_SCHEMAS | flattened, format=format, **KEEPS_NULLS)
    upstream.sql("UPDATE t SET n = 1")
    await_error(cluster, "REPLICA IDENTITY FULL")
    upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL", "UPDATE t SET id = id")
    await_equal(cluster, upstream)


@pytest.mark.parametrize("partitions", [1, 3])
def test_a_large_array_survives_a_flattened_change_of_key_without_headers(upstream, start, cluster, partitions):
    columns = "id int PRIMARY KEY, embedding float8[]"
    upstream.sql(
        f"CREATE TABLE t ({columns})", f"INSERT INTO t SELECT generate_series(1, 9), {large_array('random()')}"
    )
    start(columns, FLATTENED | {"headers": False}, partitions, format="upsert-json")
    upstream.sql("UPDATE t SET id = -id")
    await_error(cluster, "REPLICA IDENTITY FULL")
    upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL", "UPDATE t SET id = id")
    cluster.sql("ALTER TABLE t SET (replica_identity = 'full')")
    await_equal(cluster, upstream)


@pytest.mark.parametrize("headers", [True, False])
def test_a_large_value_whose_key_moves_to_another_partition_is_not_lost(upstream, start, cluster, headers):
    columns = "id int PRIMARY KEY, note text, embedding float8[]"
    rows = [f"generate_series(1, 20), {LARGE}, '{{}}'", f"generate_series(21, 40), '', {large_array('random()')}"]
    upstream.sql(f"CREATE TABLE t ({columns})", *(f"INSERT INTO t SELECT {row}" for row in rows))
    start(columns, {"headers": headers}, partitions=3)

    def await_messages(count):
        read = "SELECT sum(last_offset + 1) FROM seamline.source_offsets"
        until(lambda: cluster.value(read) == count, f"{count} messages have been read")

    upstream.sql("UPDATE t SET id = -id")
    await_messages(4 * 40)
    await_error(cluster, "REPLICA IDENTITY FULL")
    rejected = [json.loads(key)["payload"]["id"] for (key,) in cluster.sql("SELECT key FROM t_rejected")]
    upstream.sql("ALTER TABLE t REPLICA IDENTITY FULL", f"UPDATE t SET id = id WHERE id = ANY(ARRAY{rejected})")
    await_messages(4 * 40 + len(rejected))
    await_equal(cluster, upstream)


def in_avro(stack, is_avro):
    """Debezium's settings, and the table's options."""
    url = stack.enter_context(Registry()).url
    options = {"format": "debezium-avro", "schema_registry": url}
    return ({"converter.schema.registry.url": url}, options) if is_avro else ({}, {})


def rejects_after(cluster, upstream, *statements):
    """The reasons of the rejects, once a table that skips them has been through these statements."""
    last = 1000 + upstream.sql("SELECT count(*) FROM t WHERE id >= 1000")[0][0]
    upstream.sql(*statements, f"INSERT INTO t (id, n) VALUES ({last}, {last})")
    until(lambda: cluster.sql(f"SELECT 1 FROM t WHERE id = {last}"), "the last row has arrived")
    return [reason for (reason,) in cluster.sql("SELECT reason FROM t_rejected ORDER BY source_offset")]


@pytest.mark.parametrize("is_avro", [False, True], ids=["json", "avro"])
def test_a_null_is_doubted_by_its_type_upstream(stack, upstream, start, cluster, is_avro):
    digits = "(SELECT string_agg((random() > 0.5)::int::text, '') FROM generate_series(1, 20000))"
    samples = [
        ("float8[]", "jsonb", large_array("random()")),
        ("float8[]", "text", large_array("random()")),
        ("numbers", "int[]", large_array("(random() * 1e9)::int")),
        ("ids", "uuid[]", large_array("gen_random_uuid()")),
        ("bit(20000)", "text", f"{digits}::bit(20000)"),
        (
            "numeric",
            "numeric",
            "(SELECT string_agg((random() * 1e9)::int::text, '') FROM generate_series(1, 3000))::numeric",
        ),
    ]
    theirs, ours = (", ".join(f"c{at} {it[side]}" for at, it in enumerate(samples)) for side in (0, 1))
    upstream.sql("CREATE DOMAIN numbers AS int[]", "CREATE DOMAIN ids AS uuid[]")
    upstream.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int, {theirs})")
    settings, options = in_avro(stack, is_avro)
    start(f"id int PRIMARY KEY, n int, {ours}", settings, on_error="skip", **options)
    # A NULL is doubted in any array, and in the other two once they have been large.
    order, small, changes = [0, 1, 2, 3, 5, 4], [*["'{}'"] * 4, "NULL", "1"], []
    for at in order:
        values = ", ".join([*small[:at], samples[at][2], *small[at + 1 :]])
        changes += [f"INSERT INTO t VALUES ({at}, 0, {values})", f"UPDATE t SET n = 1 WHERE id = {at}"]
    reasons = rejects_after(cluster, upstream, *changes)
    assert [int(re.search(r'column "c(.)": .* may not be NULL', reason)[1]) for reason in reasons] == order


def test_a_deletion_whose_key_is_made_up_or_shared_leaves_a_reject(upstream, start, cluster):
    """The same changes leave none under the default identity or the full one, and with an ordinary key."""
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL UNIQUE, m int NOT NULL DEFAULT 7)")
    start("id int PRIMARY KEY, n int, m int", on_error="skip")
    changes = ["INSERT INTO t VALUES (0, 10, 1), (1, 11, 1)", "DELETE FROM t WHERE id = 1"]
    for identity in "DEFAULT", "FULL":
        rest = ["UPDATE t SET id = 1 WHERE id = 0", "DELETE FROM t WHERE id = 1"]
        assert rejects_after(cluster, upstream, f"ALTER TABLE t REPLICA IDENTITY {identity}", *changes, *rest) == []
    [reason] = rejects_after(cluster, upstream, "ALTER TABLE t REPLICA IDENTITY USING INDEX t_n_key", *changes)
    assert "USING INDEX" in reason
    upstream.sql("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id) DEFERRABLE, REPLICA IDENTITY FULL")
    shift = ["INSERT INTO t VALUES (5, 5), (6, 6)", "UPDATE t SET id = id + 1 WHERE n IN (5, 6)"]
    [_, reason, _] = rejects_after(cluster, upstream, *shift)
    assert "DEFERRABLE" in reason
    replacement = "SET CONSTRAINTS ALL DEFERRED; INSERT INTO t VALUES (7, 70); DELETE FROM t WHERE n = 6"
    assert rejects_after(cluster, upstream, replacement)[3] == reason


@pytest.mark.parametrize("settings", [{}, STRINGS, None], ids=["defaults", "strings", "avro"])
def test_no_type_makes_an_ordinary_deletion_look_like_another_rows(stack, upstream, start, cluster, settings):
    """Debezium makes up a value for each column that can't be NULL."""
    samples = {type: values[0] for type, values in TYPES.items()} | AS_TEXT | {"uuid[]": "ARRAY[gen_random_uuid()]"}
    theirs = ", ".join(f"c{n} {type} NOT NULL" for n, type in enumerate(samples))
    ours = ", ".join(f"c{n} {'text' if it in AS_TEXT else it.replace('(3)', '')}" for n, it in enumerate(samples))
    upstream.sql("CREATE TYPE mood AS ENUM ('calm')", f"CREATE TABLE t (id int PRIMARY KEY, {theirs})")
    of_avro, options = in_avro(stack, settings is None)
    start(
        f"id int PRIMARY KEY, {ours}", settings or of_avro, time_unit=f"c{[*samples].index('interval')}=us", **options
    )
    insert = f"INSERT INTO t SELECT generate_series(0, 1), {', '.join(samples.values())}"
    for identity in "DEFAULT", "FULL":
        upstream.sql(f"ALTER TABLE t REPLICA IDENTITY {identity}", f"{insert}; DELETE FROM t")
    upstream.sql(insert)
    await_equal(cluster, upstream, f"id, c{[*samples].index('uuid')}")


def test_an_array_of_intervals_which_debezium_leaves_out_is_not_null(upstream, start, cluster):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, a interval[])", "INSERT INTO t VALUES (1, '{01:00:00}')")
    start("id int PRIMARY KEY, a interval[]")
    await_error(cluster, "")
    assert "ignored_columns" in cluster.value("SELECT reason FROM t_rejected")
    cluster.sql("ALTER TABLE t SET (ignored_columns = 'a')")
    await_equal(cluster, upstream, "id")


def test_an_array_that_debezium_leaves_out_is_not_taken_for_null(upstream, start, cluster):
    """Unless it is declared that upstream may not have it yet."""
    upstream.sql("CREATE DOMAIN d AS int", "CREATE TABLE t (id int PRIMARY KEY, bits bit(3)[], ds d[])")
    start("id int PRIMARY KEY, bits text[], ds int[]", ignored_columns="ds", replica_identity="full")
    cluster.sql("ALTER TABLE t ADD early int[]", "ALTER TABLE t SET (partial_columns = 'early')")
    for id, (column, ignored) in enumerate([("bits", "bits"), ("ds", "bits, ds")]):
        upstream.sql(f"INSERT INTO t VALUES ({id}, '{{101}}', '{{1}}')")
        until(lambda: cluster.sql("SELECT 1 FROM t_rejected"), "the row is rejected")
        with refused("22000", f'column "{column}": Debezium leaves out'):
            cluster.sql("SELECT * FROM v")
        cluster.sql(f"ALTER TABLE t SET (ignored_columns = '{ignored}')")
    upstream.sql("INSERT INTO t VALUES (2)")
    await_equal(cluster, upstream, "id")


@pytest.mark.parametrize(
    "theirs, ours, value, settings",
    [
        ("int DEFAULT 7", "int", "NULL", WITHOUT_SCHEMAS),
        ("bit(3)[]", "text[]", "'{101}'", WITHOUT_SCHEMAS),
        ("float8[]", "float8[]", large_array("random()"), WITHOUT_SCHEMAS | FLATTENED | {"headers": False}),
    ],
    ids=["a default for NULL", "an array of bits", "a flattened change of key"],
)
def test_a_value_that_no_message_shows_to_be_false_is_not_served(
    upstream, start, cluster, theirs, ours, value, settings
):
    upstream.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int, v {theirs})")
    format = "upsert-json" if "transforms" in settings else "debezium-json"
    start(f"id int PRIMARY KEY, n int, v {ours}", settings, format=format, on_error="skip")
    reasons = rejects_after(cluster, upstream, f"INSERT INTO t VALUES (1, 0, {value})", "UPDATE t SET id = 2")
    ours, theirs = (side.sql("SELECT v IS NULL FROM t WHERE id = 2") for side in (cluster, upstream))
    assert any('"v"' in reason for reason in reasons) or ours == theirs


def test_a_null_that_arrives_as_its_default_names_the_setting(upstream, tansu, cluster, tmp_path):
    upstream.sql("CREATE TABLE t (id serial PRIMARY KEY, a int NOT NULL DEFAULT 7, b int DEFAULT 7)")
    upstream.sql("INSERT INTO t (b) VALUES (1)")
    tansu.create(TOPIC, 1)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, a int, b int) {tansu.source(TOPIC, format='debezium-json')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    with debezium.running(upstream, tansu, tmp_path):
        await_equal(cluster, upstream)
        upstream.sql("INSERT INTO t (b) VALUES (NULL), (7)")
        await_error(cluster, "replace.null.with.default=false")
    until(lambda: upstream.sql("SELECT 1 FROM pg_replication_slots WHERE NOT active"), "the slot is free")
    # Its offsets were in memory, so it takes a new snapshot.
    with debezium.running(upstream, tansu, tmp_path, **{"value.converter.replace.null.with.default": "false"}):
        until(lambda: cluster.value("SELECT count(DISTINCT key) FROM t_rejected") == 1, "the NULL has come")
        cluster.sql("ALTER TABLE t SET (replace_null_with_default = 'false')")
        await_equal(cluster, upstream)


def test_an_interval_with_months_names_the_setting(upstream, tansu, cluster, tmp_path):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, v interval)", "INSERT INTO t VALUES (1, '1 year 2 mons 3 days')")
    tansu.create(TOPIC, 1)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v interval) {tansu.source(TOPIC, format='debezium-json')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    with debezium.running(upstream, tansu, tmp_path):
        await_error(cluster, "interval.handling.mode=string")
    until(lambda: upstream.sql("SELECT 1 FROM pg_replication_slots WHERE NOT active"), "the slot is free")
    with debezium.running(upstream, tansu, tmp_path, **{"interval.handling.mode": "string"}):
        await_equal(cluster, upstream, "id, v::text")


def test_a_truncation_and_changes_of_columns(upstream, start, cluster):
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, a int)", "INSERT INTO t VALUES (1, 1), (2, 2)")
    start("id int PRIMARY KEY, a int, later int", {"skipped.operations": "none"})
    await_equal(cluster, upstream, "id, a")
    upstream.sql("INSERT INTO t VALUES (3, 3); TRUNCATE t; INSERT INTO t VALUES (2, 4)")
    upstream.sql("ALTER TABLE t ADD later int", "INSERT INTO t VALUES (5, 5, 5)")
    await_equal(cluster, upstream)
    upstream.sql("ALTER TABLE t RENAME a TO b", "INSERT INTO t VALUES (6, 6, 6)")
    await_error(cluster, "field_aliases")
    cluster.sql("ALTER TABLE t SET (field_aliases = 'a=b')")
    await_equal(cluster, upstream)


def test_the_truncation_of_one_of_a_topics_tables_does_not_remove_the_others_rows(upstream, tansu, start, cluster):
    upstream.sql("""CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE t_2 PARTITION OF t DEFAULT""")
    routing = {
        "type": "io.debezium.transforms.ByLogicalTableRouter",
        "topic.regex": "(.*)_.",
        "topic.replacement": "$1",
    }
    settings = {f"transforms.route.{name}": value for name, value in routing.items()}
    start("id int PRIMARY KEY", settings | {"transforms": "route", "skipped.operations": "none"})
    upstream.sql("INSERT INTO t VALUES (1), (20)")
    await_equal(cluster, upstream)
    cluster.kill()
    cluster.start()
    upstream.sql("TRUNCATE t_1", "INSERT INTO t VALUES (2)")
    await_error(cluster, "tombstone")
    tansu.send(TOPIC, [({"id": 1}, None)])
    cluster.sql("DELETE FROM t_rejected")
    await_equal(cluster, upstream)

    upstream.sql("TRUNCATE t", "INSERT INTO t VALUES (3)")
    await_error(cluster, "truncated_at")
    [option] = re.findall("truncated_at = '.*?'", cluster.value("SELECT max(reason) FROM t_rejected"))
    cluster.sql(f"ALTER TABLE t SET ({option})")
    await_equal(cluster, upstream)
