"""Calendars, recursion, functions, rows, ranges, JSON paths, lesser types and COPY's options, against PostgreSQL."""

import datetime
import random
import time

import psycopg
import pytest

from harness import Cluster, Oracle, outcome, refused, until
from harness.oracle import assert_same

SCHEMA = """
    CREATE TABLE carriers (id int PRIMARY KEY, name text, parent int);
    CREATE TABLE docks (code char(3) PRIMARY KEY, state char(2), alias varchar, opens time, closes time(0), x
        float8, y float8);
    CREATE TABLE loads (id int PRIMARY KEY, carrier int, dock char(4), began timestamptz(0), ended timestamptz,
        attrs jsonb)"""
ROWS = """
    INSERT INTO carriers SELECT i, 'carrier ' || i * 11, nullif(i / 2, 0) FROM generate_series({0}, 12, 2) i;
    INSERT INTO docks SELECT i, chr(65 + i % 3), i || ' ', time '06:30' + i * interval '97 min', time '23:59:58.4' +
        i * interval '0.2 s',
        i * 1.7, nullif(i, 3) FROM generate_series({0}, 6, 2) i;
    INSERT INTO loads SELECT i, i % 5, nullif(i % 8, 0), at + interval '0.6 s', at + nullif(i % 4, 0) * interval '19
        hours',
        jsonb_build_object('stops', jsonb_build_array(jsonb_build_object('dock', i, 'lbs', i * 300, 'tags', ARRAY[i,
            NULL]), '{{}}'::jsonb))
    FROM generate_series({0}, 20, 2) i, LATERAL (SELECT date_trunc('day', now()) - i * interval '11 hours 7 min' AS
        at) t"""
#: Those that read the clock are compared again if it has just moved.
VIEWS = r"""
    SELECT id, current_date - began::date AS days, age(began::date), extract(year FROM now()) AS year FROM loads
    SELECT id, date_trunc('hour', now()) - began AS since FROM loads WHERE ended < now()
    SELECT carrier, (now() AT TIME ZONE 'Asia/Kolkata')::date - max(began)::date AS idle, (now() - interval '1
        month')::date FROM loads GROUP BY 1
    SELECT id FROM loads WHERE extract(epoch FROM now() - began) / 60 / 60 > 48 OR 1.5 > date_part('epoch', now() -
        ended) / 86400
    SELECT current_date - k AS day FROM generate_series(0, 29) k
    SELECT * FROM generate_series(date_trunc('hour', now()) - interval '1 day', date_trunc('hour', now()), interval
        '1 hour')
    SELECT d, count(id) FROM generate_series((SELECT min(began)::date FROM loads), current_date, '1 day') d
        LEFT JOIN loads ON began::date = d GROUP BY 1
    SELECT d, count(*) FROM loads, generate_series(began::date, coalesce(ended::date, current_date), interval '1
        day') d GROUP BY 1
    SELECT id, generate_series(began, ended, '7 hours') AS at FROM loads
    SELECT id, n FROM carriers, generate_series(parent, id, 3) n
    SELECT count(*), max(h) FROM generate_series(timestamp '2025-01-01', '2025-04-01', '1 hour') h,
        generate_series(1, 2)
    SELECT * FROM generate_series(date '2024-01-31', '2025-01-01', '1 month')
    SELECT id, began + make_interval(0, 1, hours => id, secs := 0.5) AS due, make_time(id, 0, 1) FROM loads
    SELECT a.id, count(*) FROM loads a JOIN loads b ON a.id < b.id
        AND (a.began, a.ended) OVERLAPS (b.began, interval '1 day') GROUP BY 1
    SELECT a.id, count(*) FROM loads a JOIN loads b ON tstzrange(a.began, a.ended) @> b.began GROUP BY 1
    SELECT id FROM loads WHERE now() <@ tstzrange(began, ended, '[]')
    SELECT code, point(x, y) <-> point(-87.6, 41.8) AS distance FROM docks
    SELECT id, attrs @? '$.stops[*] ? (@.lbs > 3990)' AS heavy, jsonb_path_query(attrs, '$.stops.tags[*]') FROM loads
    SELECT id, stop.* FROM loads, jsonb_to_recordset(attrs -> 'stops') stop (dock char(3), lbs numeric(7, 1), tags
        int[], other json)
    SELECT id, stop.* FROM loads, json_to_record(attrs::json #> '{stops,0}') stop (lbs int, tags jsonb)
    SELECT to_jsonb(c), row_to_json(c.*)::text, json_build_object('row', c, 'pair', (id, ROW(name)))::text
        FROM carriers c
    SELECT c.id, json_agg(l ORDER BY l.id)::text, count(l) FROM carriers c LEFT JOIN loads l ON carrier = c.id
        GROUP BY 1
    SELECT id, to_jsonb(l), l IS NULL AS none FROM carriers LEFT JOIN (SELECT carrier, dock FROM loads) l
        ON carrier = id
    SELECT carrier, count(DISTINCT (dock, ended IS NULL)) FROM loads WHERE ROW(id, 1) > ROW(2, 0) GROUP BY 1
    SELECT id, (regexp_matches(name, '(\d)(1)?', 'g'))[1] FROM carriers WHERE name NOT SIMILAR TO '%(11|22)_?'
    SELECT l.id, code, closes - opens AS hours, began::date + opens AS first FROM loads l JOIN docks
        ON code = dock AND began::time > opens
    SELECT state, min(code), max(opens), avg(opens), array_agg(code ORDER BY code), bool_and(code = alias)
        FROM docks GROUP BY 1
    SELECT code FROM docks WHERE code LIKE '_  ' AND code IN ('1 ', '2', '3') UNION ALL
        SELECT coalesce(dock, 'none ') FROM loads"""
RECURSIONS = """
    r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r WHERE n % 2 = 0 LIMIT 5
    r (n, f) AS (VALUES (1, 1.0) UNION ALL SELECT n + 1, f * n FROM r WHERE n < 50) SELECT max(f), count(*) FROM r
    r AS (SELECT * FROM carriers WHERE id = 11 UNION ALL SELECT c.* FROM carriers c JOIN r ON c.id = r.parent)
        SELECT name FROM r
    r AS (SELECT id, ARRAY[id] path FROM carriers WHERE parent IS NULL UNION ALL SELECT c.id, path || c.id
        FROM carriers c, r WHERE parent = r.id) SELECT * FROM r
    r (n) AS (SELECT carrier::numeric FROM loads UNION SELECT nullif(n * 3 % 7, 1) FROM r) SELECT a.n, count(*)
        FROM r a JOIN r b ON a.n < b.n GROUP BY 1
    a AS (SELECT 3 AS top), r AS (SELECT 1 n UNION SELECT n + 1 FROM r, a WHERE n < top), s AS (SELECT n FROM r
        UNION ALL SELECT s.n * 9 + r.n FROM s, r WHERE s.n < 99) SELECT sum(n) FROM s
    a AS (SELECT 1) SELECT id, (WITH RECURSIVE r AS (SELECT c.parent UNION SELECT p.parent FROM carriers p, r
        WHERE p.id = r.parent AND p.id > c.id % 3) SELECT count(*) FROM r) FROM carriers c
    r (n) AS (SELECT 3 UNION ALL SELECT n - 1 + 0 / n FROM r) SELECT count(*) FROM r
    r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r) SELECT * FROM r
    r (n) AS (SELECT 1 UNION ALL SELECT max(n) FROM r) SELECT * FROM r
    r (n) AS (SELECT 1 UNION ALL SELECT a.n FROM r a, r b) SELECT * FROM r
    r (n) AS (SELECT n FROM r) SELECT * FROM r"""

FUNCTIONS = """
    CREATE FUNCTION km(miles int) RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT miles'
    CREATE FUNCTION km(miles int) RETURNS float8 RETURN 1
    CREATE OR REPLACE FUNCTION km(miles int) RETURNS float8 AS $$ SELECT km.miles * 1.609344; $$ LANGUAGE sql
    CREATE FUNCTION round(double precision, int) RETURNS numeric(3, 1) RETURN round($1::numeric, $2)
    CREATE FUNCTION label(n int, unit text DEFAULT 'km') RETURNS text STRICT RETURN concat(round(km(n), 2), unit)
    CREATE FUNCTION is_late(due timestamp with time zone) RETURNS boolean RETURN due < now() - interval '3 days 1 min'
    CREATE FUNCTION answer() RETURNS int RETURN 42
    CREATE FUNCTION wrong(date) RETURNS int RETURN $1
    CREATE FUNCTION wrong(a int) RETURNS int RETURN b
    CREATE VIEW labels AS SELECT label(parent), label(id, NULL) AS none, label('3', '!') AS three FROM carriers
    SELECT * FROM labels, answer()
    SELECT km(1.5)
    CREATE FUNCTION is_new(at timestamptz) RETURNS boolean RETURN at > '2025-01-01'
    CREATE FUNCTION is_new_here(at timestamptz) RETURNS boolean LANGUAGE sql AS $$ SELECT at > '2025-01-01' $$
    DROP FUNCTION km
    DROP FUNCTION answer(int)
    DROP FUNCTION IF EXISTS answer()
    SELECT answer()"""


def lines(text):
    """One goes on wherever the next is indented further."""
    return [line.strip() for line in text.strip().replace("\n        ", " ").splitlines()]


@pytest.fixture(scope="module")
def oracle(postgres):
    with Cluster() as cluster, Oracle(cluster, postgres) as oracle:
        for statement in f"{SCHEMA}; {ROWS.format(1)}".split(";"):
            oracle.run(statement)
        yield oracle


def test_views_and_reads_follow_their_tables(oracle):
    views = {f"view_{number}": query for number, query in enumerate(lines(VIEWS))}
    oracle.create_views(views)
    oracle.cluster.await_ready(*views)
    oracle.run(*ROWS.format(2).split(";"), "DELETE FROM loads WHERE id % 7 = 0")
    oracle.run("UPDATE loads SET began = began - interval '1.7 s', dock = '5      ' WHERE dock = '3'")
    for name, query in views.items():
        for statement in [query, f"SELECT * FROM {name}"]:
            try:
                oracle.run(statement)
            except AssertionError:
                assert "now()" in query or "current_date" in query
                oracle.cluster.sql("FLUSH")
                oracle.run(statement)
        assert not oracle.cluster.sql(f"VERIFY MATERIALIZED VIEW {name}"), query
    with refused("0A000"):
        oracle.cluster.sql("CREATE MATERIALIZED VIEW refused AS SELECT current_date, now() - began FROM loads")


def test_the_date_in_a_view_moves_on_at_midnight(oracle):
    """In a zone where that is within about a minute."""
    cluster = oracle.cluster
    hours, minutes = divmod(int(time.time() + 70) // 60 % 1440, 60)
    query = "SELECT id, current_date AS today FROM carriers"
    cluster.sql(f"CREATE MATERIALIZED VIEW dated WITH (timezone = 'GMT+{hours:02}:{minutes:02}') AS {query}")
    first = cluster.value("SELECT max(today) FROM dated")
    until(lambda: cluster.value("SELECT min(today) FROM dated") > first, "the next day has begun")
    assert not cluster.sql("VERIFY MATERIALIZED VIEW dated")


def test_recursive_queries(oracle):
    for query in lines(RECURSIONS):
        oracle.same(f"WITH RECURSIVE {query}")
    for query in lines(RECURSIONS)[1:7]:
        oracle.same_as_read_and_view(f"WITH RECURSIVE {query}")
    oracle.run(f"CREATE VIEW tree AS WITH RECURSIVE {lines(RECURSIONS)[3]}", "SELECT max(id) FROM tree")
    endless = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r"
    with refused("57014"):
        oracle.cluster.sql("SET statement_timeout = '300ms'", endless)


def test_functions_in_sql(oracle):
    for statement in lines(FUNCTIONS):
        oracle.same(statement)
    oracle.same_as_read_and_view("SELECT label(sum(id)::int), bool_or(is_late(ended)) FROM loads GROUP BY km(carrier)")
    cluster = oracle.cluster
    in_tokyo = "SELECT is_new('2025-01-01 03:00'), is_new_here('2025-01-01 03:00')"
    assert cluster.sql("SET timezone = 'Asia/Tokyo'", in_tokyo) == [(False, True)]
    cluster.sql("CREATE FUNCTION abs(int) RETURNS int RETURN 42; CREATE FUNCTION sum(int) RETURNS int RETURN 43")
    assert cluster.sql("SELECT abs(1), public.sum(1), * FROM public.abs(1)") == [(1, 43, 42)]
    cluster.sql(
        "CREATE SCHEMA units; SET search_path = units, public; CREATE FUNCTION m(int) RETURNS int RETURN km($1) * 1000",
        "CREATE MATERIALIZED VIEW public.metres AS SELECT m(id) FROM carriers WHERE id = 1",
        "ALTER SCHEMA units RENAME TO measures",
    )
    assert cluster.value("SELECT * FROM metres") == 1609 and not cluster.sql("VERIFY MATERIALIZED VIEW metres")
    with refused("2BP01"):
        cluster.sql("CREATE OR REPLACE FUNCTION km(miles int) RETURNS float8 RETURN 0")
    shown = [cluster.value(f"SHOW CREATE {it}") for it in ["FUNCTION measures.m", "MATERIALIZED VIEW metres"]]
    cluster.sql("DROP FUNCTION measures.m CASCADE", *shown)
    for statement in ["CREATE TABLE t (n int DEFAULT km(1))", "CREATE FUNCTION km(text) RETURNS int RETURN 1"]:
        with refused("0A000"):
            cluster.sql(statement)


def test_random_ranges(oracle):
    draw = random.Random(3)
    for _ in range(300):
        kind, element = draw.choice([("int4range", "int"), ("numrange", "numeric")])
        bounds = [
            ", ".join(draw.choice([str(end)] * 5 + ["NULL"]) for end in sorted(draw.choices(range(4), k=2)))
            for _ in "ab"
        ]
        a, b = (f"{kind}({ends}, '{draw.choice('[(')}{draw.choice('])')}')" for ends in bounds)
        oracle.run(f"SELECT {a} @> {b}, {a} && {b}, {draw.choice([0, 1, 2, 'NULL'])}::{element} <@ {a}")
    oracle.same("SELECT int4range(2, 1) @> 1")


def test_random_json_paths(oracle):
    draw = random.Random(4)

    def document(depth):
        if not depth or draw.random() < 0.25:
            return draw.choice(["1", "2.0", "-3", '"a"', '"ab"', "null", "true"])
        parts = [document(depth - 1) for _ in range(draw.randrange(4))]
        return draw.choice(
            [
                f"[{', '.join(parts)}]",
                "{" + ", ".join(f'"{key}": {part}' for key, part in zip("abc", parts, strict=False)) + "}",
            ]
        )

    def path(start, depth):
        steps = [".a", '."b"', ".*", "[*]", "[0]", "[1 to last]", "[last - 1, 0]", ".size()", ".type()"]
        return start + "".join(
            f" ? ({test('@', depth - 1)})" if depth and draw.random() < 0.3 else draw.choice(steps)
            for _ in range(draw.randrange(3))
        )

    def test(start, depth):
        if depth and draw.random() < 0.4:
            a, b = test(start, depth - 1), test(start, depth - 1)
            return draw.choice([f"{a} && {b}", f"{a} || {b}", f"!({a})", f"({a}) is unknown"])
        other = draw.choice(["2", "-1.5", '"a"', "null", "true", "$x", path("$", 0)])
        own, symbol = path(start, depth), draw.choice(["==", "!=", "<", ">="])
        return draw.choice([f"{own} {symbol} {other}"] * 4 + [f"exists({own})", f'{own} starts with "a"'])

    with oracle.cluster.connect() as ours:
        for _ in range(1500):
            function = draw.choice(["exists", "match", "query", "query_array", "query_first"])
            text = draw.choice(["", "", "strict "]) + (test if function == "match" or draw.random() < 0.1 else path)(
                "$", 2
            )
            variables, is_silent = '{"x": [1, "a"]}', draw.random() < 0.3
            query = f"SELECT jsonb_path_{function}('{document(3)}', '{text}', '{variables}', {is_silent})"
            assert_same(outcome(ours, query), outcome(oracle.postgres, query), query, ordered=True)


def test_times_and_characters_are_stored_sent_and_described(oracle):
    for binary in [False, True]:
        oracle.same("SELECT * FROM docks WHERE code = %s OR opens > %b", ["1    ", datetime.time(12)], binary=binary)
        oracle.same(
            "SELECT array_agg(opens ORDER BY opens) FROM docks WHERE code = ANY (%s)", [["1 ", "3"]], binary=binary
        )
    for values in ["'abcd', NULL", "'x', '25:00'"]:
        oracle.same(f"INSERT INTO docks (code, opens) VALUES ({values})")
    oracle.run("""SELECT attname::text, format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid IN ('docks'::regclass, 'loads'::regclass) AND attnum > 0""")
    assert "began timestamp(0) with time zone" in oracle.cluster.value("SHOW CREATE TABLE loads")


def test_the_options_of_copy(oracle):
    def copy(connection, options, data):
        try:
            with connection.cursor().copy(f"COPY fees {options}") as stream:
                return stream.write(data) if data else sorted(map(bytes, stream))
        except psycopg.Error as error:
            return error.sqlstate

    oracle.run("CREATE TABLE fees (name text, at timestamp(1))")
    letters = bytes(byte for byte in range(128, 256) if byte not in b"\x81\x8d\x8f\x90\x9d")
    cases = [
        (f"FROM STDIN (FORMAT csv, ENCODING '{name}')", letters + b",\n")
        for name in ["latin1", "ISO-8859-15", "WIN1252"]
    ]
    cases += [
        ("FROM STDIN (FORMAT csv, ENCODING 'WIN1252')", b"\x81,\n"),
        ("FROM STDIN (FORMAT csv, FORCE_NULL (at), FORCE_NOT_NULL (name))", b',""\n'),
        ("FROM STDIN CSV FORCE NULL name, at HEADER", b'x\n"",""\n'),
        ("(name) FROM STDIN (FORMAT csv, FORCE_NULL (at))", b"a\n"),
        ("FROM STDIN (FORCE_NULL (at))", b"a\n"),
        ("FROM STDIN (HEADER MATCH)", b"name\tat\nmatched\t2025-01-01 00:00:00.26\n"),
        ("FROM STDIN (FORMAT csv, HEADER MATCH)", b"at,name\n"),
        ("TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE *)", None),
        ("TO STDOUT CSV FORCE QUOTE at", None),
    ]
    with oracle.cluster.connect() as ours:
        for case in cases:
            assert copy(ours, *case) == copy(oracle.postgres, *case), case[0]


def test_a_session_sets_its_time_zone(oracle):
    look = """SELECT current_setting('timezone'), began, began::time, timestamptz '2025-03-09 12:00' - interval '1 day'
        FROM loads"""
    script = """SET timezone = 'america/chicago'; BEGIN; SET LOCAL TIME ZONE 'Asia/Kolkata'; COMMIT
        BEGIN; SET TIME ZONE 'CET'; ROLLBACK
        SET timezone = 'Mars/Olympus'; SELECT set_config('timezone', 'Asia/Tokyo', false); SET TIME ZONE 'UTC'"""
    with oracle.cluster.connect() as ours:
        for change in script.replace("\n", ";").split(";"):
            for statement in [change, look]:
                assert_same(
                    outcome(ours, statement), outcome(oracle.postgres, statement), f"after {change}: {statement}"
                )
