"""`pg_dump` and `SHOW CREATE` make definitions that give the same rows, after any `ALTER` and in any time zone."""

import contextlib
import os
import random
import re

import psycopg
import pytest

from harness import Upstream, refused
from harness.dumps import dump, restore


@pytest.fixture
def original(launch):
    return launch(workers=1)


@pytest.fixture
def copy(launch):
    return launch(workers=1)


def test_definitions_keep_their_time_zone_when_they_are_run_in_another(original, copy):
    original.sql(
        "CREATE TABLE t (n int, at timestamptz DEFAULT '2026-03-01 02:00')",
        "CREATE MATERIALIZED VIEW daily AS SELECT at::date::text AS day, sum(n) FROM t GROUP BY 1",
        "CREATE VIEW late AS SELECT n FROM t WHERE at > '2026-03-01'",
        "CREATE FUNCTION is_late(at timestamptz) RETURNS bool RETURN at > '2026-03-01'",
        "CREATE FUNCTION is_late_here(at timestamptz) RETURNS bool AS $$SELECT at > '2026-03-01'$$",
    )
    objects = ["TABLE t", "MATERIALIZED VIEW daily", "VIEW late", "FUNCTION is_late", "FUNCTION is_late_here"]
    shown = [original.value(f"SHOW CREATE {it}") for it in objects]
    copy.sql("ALTER ROLE ALL SET TimeZone = 'America/New_York'")
    check = ["INSERT INTO t VALUES (10), (5)", "SELECT * FROM daily, (SELECT sum(n) AS n FROM late) AS late"]
    restore(copy, dump(original))
    assert copy.sql(*check) == [("2026-03-01", 15, 15)]
    assert copy.sql("SELECT DISTINCT is_late(at), is_late_here(at) FROM t") == [(True, False)]
    copy.sql("DROP TABLE t CASCADE; DROP FUNCTION is_late; DROP FUNCTION is_late_here", *shown)
    assert copy.sql(*check) == [("2026-03-01", 15, 15)]
    assert copy.sql("SELECT DISTINCT is_late(at), is_late_here(at) FROM t") == [(True, False)]


#: Queries of the tables `{a}` and `{b}`, each with a construct whose meaning could change with their columns or names.
QUERIES = [
    "SELECT sum(q * p) FROM ({a} JOIN {b} USING (id)) AS j (i, s, q, t, s2, p)",
    "SELECT w::text FROM TUMBLE({a}, at, interval '1 day') AS r (i, s, q, t, w)",
    "SELECT to_jsonb(r) AS whole FROM {a} r",
    "SELECT row_to_json(b.*)::text AS whole FROM {b}",
    "(WITH w AS (SELECT * FROM {a}) SELECT w.* FROM w)",
    "(WITH w AS (SELECT * FROM {b}) SELECT * FROM w) UNION ALL SELECT * FROM {b}",
    "SELECT a.*, count(*) AS n FROM {a} JOIN {b} ON a.id >= b.id GROUP BY a.id",
    "SELECT id, x FROM {a} GROUP BY id",
    "SELECT x, y FROM {a} NATURAL JOIN {b}",
    "SELECT id FROM {b} WHERE EXISTS (SELECT 1 FROM {a} WHERE x < y)",
    "SELECT {a}.x, b.y FROM {a}, {b} WHERE a.id = {b}.id",
    "SELECT x % 2 AS y, count(*) FROM {a} GROUP BY y",
    "SELECT count(*) FROM (SELECT DISTINCT * FROM {b}) AS d",
    "SELECT q FROM {a} AS r (o, p, q)",
]


def alter_at_random(connection, dice, schema):
    """Changes the names and columns of a schema's two tables, as far as their views allow. Returns their new names."""
    tables = {it: f"{schema}.{it}" for it in "ab"}
    for table in tables.values():
        connection.execute(f"ALTER TABLE {table} ADD added int DEFAULT {dice.randrange(9)}")
    for _ in range(4):
        own, column = dice.choice("ab"), dice.choice(["x", "y", "r", "a", "b", "w"])
        (place, name), spare = tables[own].split("."), f"spare_{own}"
        to, home = dice.choice(["a", "b", "w", "a_1", '"A b"']), dice.choice([schema, f"{schema}_other"])
        change, result = dice.choice(
            [
                (f"ADD {column} int DEFAULT 0", tables[own]),
                (f"DROP {spare}", tables[own]),
                (f"RENAME {spare} TO {column}", tables[own]),
                (f"RENAME TO {to}", f"{place}.{to}"),
                (f"SET SCHEMA {home}", f"{home}.{name}"),
            ]
        )
        errors = psycopg.errors
        taken_or_used = errors.DuplicateColumn, errors.DuplicateTable, errors.DependentObjectsStillExist
        with contextlib.suppress(errors.UndefinedColumn, *taken_or_used):
            connection.execute(f"ALTER TABLE {tables[own]} {change}")
            tables[own] = result
    return tables


@pytest.mark.parametrize("seed", range(int(os.environ.get("DUMP_FUZZ", 1))))
def test_views_give_the_same_rows_after_random_alterations_and_when_made_again(original, copy, seed):
    fill = """INSERT INTO {a} (id, x, at) VALUES (1, 3, '2026-01-01'), (2, 5, '2026-01-02');
        INSERT INTO {b} (id, y) VALUES (1, 100), (2, 4)"""
    dice, expected, fills = random.Random(seed), {}, []

    def rows(cluster):
        with cluster.connect() as it:
            return {view: sorted(it.execute(f"SELECT * FROM {view[1]}").fetchall(), key=repr) for view in expected}

    with original.connect() as connection:
        for number, query in enumerate(QUERIES):
            schema, noun = f"s{number}", dice.choice(["VIEW", "MATERIALIZED VIEW"])
            names = {it: f"{schema}.{it}" for it in "ab"}
            connection.execute(f"""CREATE SCHEMA {schema}; CREATE SCHEMA {schema}_other;
                CREATE TABLE {schema}.a (id int PRIMARY KEY, spare_a int, x int, at timestamp);
                CREATE TABLE {schema}.b (id int PRIMARY KEY, spare_b int, y int); {fill.format(**names)}""")
            connection.execute(f"CREATE {noun} {schema}.v AS {query.format(**names)}")
            expected[noun, f"{schema}.v"] = sorted(connection.execute(query.format(**names)).fetchall(), key=repr)
            fills.append(fill.format(**alter_at_random(connection, dice, schema)))
    assert all(expected.values())
    assert rows(original) == expected

    restore(copy, dump(original))
    copy.sql(";".join(fills))
    assert rows(copy) == expected
    for noun, view in expected:
        if noun != "VIEW":
            assert original.sql(f"VERIFY {noun} {view}") == []
        original.sql(f"DROP {noun} {view}", original.value(f"SHOW CREATE {noun} {view}"))
    assert rows(original) == expected


def test_a_dump_keeps_the_types_of_a_followed_table(stack, original, copy):
    upstream = stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id numeric, term interval, page xml, PRIMARY KEY (id, term))")
    upstream.sql("INSERT INTO t VALUES (9, '1 month'), (10, '1 month')")
    original.sql(f"CREATE TABLE t {upstream.source('t')}")
    # The script lacks the password.
    restore(copy, re.sub("url='[^']*'", f"url='{upstream.url}'", dump(original)))
    assert (
        copy.sql("SHOW CREATE TABLE t")[0][0].split("\n")[:4] == original.value("SHOW CREATE TABLE t").split("\n")[:4]
    )
    with refused("0A000"):
        copy.sql("SELECT max(id) FROM t")


def test_a_dump_keeps_a_table_of_rejects_and_a_grantees_grant(original, copy, mock):
    mock.create("t", 1)
    for cluster in original, copy:
        cluster.sql("CREATE ROLE ana; CREATE ROLE bob")
    original.sql(
        f"CREATE TABLE feed (n int) {mock.source('t')}",
        f"CREATE TABLE other (n int) {mock.source('t')}",
        "CREATE VIEW v AS SELECT count(*) FROM feed_rejected",
        "ALTER TABLE feed RENAME TO renamed",
        "ALTER TABLE feed_rejected SET (retention = '7 days', retention_column = 'rejected_at')",
        "GRANT SELECT ON feed_rejected, other_rejected TO ana WITH GRANT OPTION",
        "SET ROLE ana",
        "GRANT SELECT ON feed_rejected TO bob",
    )
    restore(copy, dump(original))
    grants = "SELECT relname, relacl FROM pg_class WHERE relacl IS NOT NULL ORDER BY 1"
    for query in "SELECT * FROM v", grants:
        assert copy.sql(query) == original.sql(query) != []
    assert "retention = '7 days'" in copy.value("SHOW CREATE TABLE feed_rejected")


def test_a_dump_has_the_functions_and_the_sinks(original, copy, stack):
    receiver = stack.enter_context(Upstream())
    receiver.sql("CREATE TABLE sent (n int)")
    for cluster in original, copy:
        cluster.sql("CREATE ROLE ana")
    original.sql(
        "CREATE SCHEMA s; CREATE TABLE t (n int); SET TimeZone = 'Asia/Tokyo'",
        "CREATE FUNCTION z(n int, step int DEFAULT 2) RETURNS int STRICT AS 'SELECT coalesce(n, 0) + step'",
        """CREATE FUNCTION s."A b"(int) RETURNS numeric RETURN z($1) + extract(epoch FROM timestamptz '1970-01-02')""",
        'ALTER FUNCTION s."A b"(int) OWNER TO ana',
        'CREATE MATERIALIZED VIEW m AS SELECT n, s."A b"(n) AS sum FROM t',
        f"CREATE SINK mirror FROM t {receiver.source('sent')}",
        "GRANT SELECT ON t TO ana",
    )
    script = dump(original)
    assert "CREATE SINK public.mirror FROM public.t" in script
    assert 'sink "mirror" is not created' in restore(copy, script)
    assert copy.sql("INSERT INTO t VALUES (1), (NULL)", "SELECT * FROM m ORDER BY n") == [(1, 54003), (None, None)]
    assert 'ALTER FUNCTION s."A b"(integer) OWNER TO ana' in dump(copy)
    assert copy.value("SELECT has_table_privilege('ana', 't', 'SELECT')")
