"""Corners of keys, collations, geometry, letters and numbers, in which the answer is PostgreSQL's."""

import itertools
import re

import pytest

from harness import known_issue, outcome, refused, shows_bug


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


@pytest.mark.parametrize(
    "clause, ids",
    [
        ("LIMIT coalesce(try_cast(%s AS int), 10)", [1, 11]),
        ("LIMIT try_cast(%s AS int)", [1, 11]),
        ("LIMIT 1 OFFSET try_cast(%s AS int)", [21]),
        ("LIMIT CASE WHEN pg_input_is_valid(%s, 'int') THEN 1 ELSE 5 END", [1]),
        ("LIMIT json_value(%s::jsonb, '$' RETURNING int)", [1, 11]),
    ],
)
def test_a_count_from_a_tried_parameter_holds_in_every_execution(cluster, clause, ids):
    cluster.sql(
        "CREATE TABLE orders (id int PRIMARY KEY, customer int, at int)",
        "INSERT INTO orders SELECT i, i % 10, i FROM generate_series(1, 300) i",
        "CREATE INDEX ON orders (customer, at)",
    )
    with cluster.connect() as connection:
        query = f"SELECT id FROM orders WHERE customer = %s ORDER BY at {clause}"
        assert [[id for (id,) in connection.execute(query, (1, "2"))] for _ in range(3)] == [ids] * 3


#: Each has a cast in braces, which PostgreSQL adds by itself in the first nine.
CASTS = [
    *("i{numeric} + 1.5", "i{numeric} * d", "i{numeric} / 1.5", "d + 1{numeric}", "i{numeric} = 2.0"),
    *("round(i{numeric} + 1.5)", "i{numeric} IN (1.5, 2.0)", "coalesce(d, i{numeric})", "sqrt(i{float8})"),
    *("i{numeric} + 1", "i{numeric} > 1", "d{numeric} + 1.5"),
]


def test_a_key_of_grouping_sets_is_matched_with_its_implicit_casts(oracle):
    oracle.run("CREATE TABLE t (i int, d numeric(10, 2))", "INSERT INTO t VALUES (1, 2.25), (2, NULL)")
    for form in CASTS:
        spellings = re.sub(r"\{(\w+)\}", r"::\1", form), re.sub(r"\{\w+\}", "", form)
        for key, item in spellings, spellings[::-1]:
            oracle.same(f"SELECT i, d, {item} AS k, count(*) FROM t GROUP BY ROLLUP (i, d, {key})")
    for query in [
        "SELECT i, i + 1.5 AS k, count(*) FROM t GROUP BY ROLLUP (i, i::numeric + 1.5)",
        "SELECT i, i + 1.5 AS k, grouping(i + 1.5) FROM t GROUP BY CUBE (i, CAST(i AS decimal) + 1.5)",
        "SELECT i, i + 1.5 AS k, i > 1.5 AS above, sum(i + 1.5) FROM t GROUP BY ROLLUP (i, i::numeric)",
        "SELECT i FROM t GROUP BY GROUPING SETS ((i), (i, i::numeric * 0.5)) HAVING i * 0.5 IS NULL",
    ]:
        oracle.same_as_read_and_view(query)


@pytest.mark.parametrize("declared", ['text COLLATE "C"', "name", "text"])
def test_all_arguments_of_a_function_meet_in_one_collation(oracle, declared):
    oracle.run(
        f"CREATE TABLE towns (id int PRIMARY KEY, town {declared}, other text)",
        "INSERT INTO towns VALUES (1, 'Évry', 'Évry'), (2, 'Paris', 'évry')",
        "CREATE FUNCTION same(a text, b text) RETURNS boolean LANGUAGE sql AS 'SELECT lower(a) = lower(b)'",
        "CREATE FUNCTION second(a name, b text) RETURNS text LANGUAGE sql AS 'SELECT upper(b)'",
        "CREATE FUNCTION given(a text, b text DEFAULT 'é') RETURNS text LANGUAGE sql AS 'SELECT upper(b)'",
        "CREATE FUNCTION bound(a text, b text) RETURNS text LANGUAGE sql RETURN upper(b)",
    )
    calls = ["same(town, 'Évry')", "same(other, town)", "same('É', 'é' COLLATE \"C\")", "second('a', other)"]
    calls += ["second(town, other)", "given(town)", "bound(town, other)"]
    oracle.same_as_read_and_view(f"SELECT id, {', '.join(calls)} FROM towns")


def test_text_from_convert_from_is_in_the_collation_of_its_encodings_name(oracle):
    oracle.run(
        "CREATE TABLE m (body bytea, encoding text)", "INSERT INTO m VALUES (convert_to('Évry', 'UTF8'), 'UTF8')"
    )
    texts = [
        "convert_from(body, 'UTF8')",
        "convert_from(body, 'UTF8') COLLATE \"default\"",
        "'É' || convert_from(body, 'UTF8')",
    ]
    oracle.same_as_read_and_view(f"SELECT {', '.join(f'lower({text})' for text in texts)} FROM m")
    oracle.same_as_read_and_view("SELECT lower(t) FROM (SELECT convert_from(body, 'UTF8') AS t FROM m) s")


def test_a_recursive_query_has_the_collation_of_its_first_term(oracle):
    oracle.run('CREATE TABLE t (plain text, c text COLLATE "C")', "INSERT INTO t VALUES ('é', 'É')")
    texts = ["plain", "c", 'plain COLLATE "C"', "'x'::text"]
    for first, later, union in itertools.product(texts, [*texts, "s || c", "s"], ["UNION", "UNION ALL"]):
        terms = f"SELECT {first}, 1 FROM t {union} SELECT {later}, n + 1 FROM r, t WHERE n < 2"
        oracle.same(f"WITH RECURSIVE r (s, n) AS ({terms}) SELECT upper(s) FROM r")


EDGES = ["0", "1", "3", "NaN", "Infinity", "-Infinity", "1e308", "-1e308", "1e-320"]


def test_geometry_at_the_edges_of_floats(oracle):
    oracle.postgres.execute("CREATE EXTENSION IF NOT EXISTS earthdistance CASCADE")
    forms = [
        "point({0}, {1}) <@ polygon '((0,0),(4,0),(4,3),(0,3))'",
        "polygon '((0,0),(4,1),(2,3))' @> point({0}, {1})",
        "point(1, 1) <@ ('((0,0),(4,0),(' || {0} || ',' || {1} || '))')::polygon",
        "point({0}, {1}) <-> point({1}, 2)",
        "round((point({0}, {1}) <@> point(1, 2))::numeric, 3)",
        "round(earth_distance(ll_to_earth({0}, {1}), ll_to_earth(1, 2))::numeric)",
    ]
    with oracle.cluster.connect() as connection:
        for form, (x, y) in itertools.product(forms, itertools.product(EDGES, repeat=2)):
            query = "SELECT " + form.format(f"'{x}'::float8", f"'{y}'::float8")
            assert outcome(connection, query) == outcome(oracle.postgres, query), query
    oracle.run(
        "CREATE TABLE trucks (id int, lon float8, lat float8)", "INSERT INTO trucks VALUES (1, 2, 1), (2, 'NaN', 1)"
    )
    oracle.same_as_read_and_view(f"SELECT id FROM trucks WHERE {forms[0].format('lon', 'lat')}")
    oracle.postgres.execute("DROP EXTENSION cube CASCADE")


def test_a_titlecase_letter_is_neither_of_its_cases(oracle):
    oracle.run("CREATE TABLE t (s text)", "INSERT INTO t VALUES ('Ǆ'), ('ǅ'), ('ǆ'), ('ᾈ'), ('ᾀ'), ('ς'), ('ß')")
    patterns = ["b.s", "'[' || b.s || ']'", "'[^' || b.s || ']'", "'[' || b.s || '-' || b.s || ']'"]
    tests = ", ".join(f"a.s ~* ({pattern}) AS m{number}" for number, pattern in enumerate(patterns))
    oracle.same_as_read_and_view(f"SELECT a.s, b.s AS p, {tests} FROM t a, t b")


def test_floats_may_be_hexadecimal(oracle):
    texts = "0x10 -0X1.8p1 0x.1P-2 0x1. 0x0p99999999999 -0x0 nan(1) NaN() 0x1p1023 0x1p1024 0x1p-1074 0x1p-1076 0x1p128"
    texts += " 0x1.00000000000008 0x1.000000000000080000000001 0x1.000001000000001 0x 0x. 0x1p 0xg 0x1p1.5 nan(. nan(-)"
    with oracle.cluster.connect() as connection:
        for text, type in itertools.product(texts.split(), ["float8", "real"]):
            theirs = outcome(oracle.postgres, cast := f"SELECT ' {text} '::text::{type}")
            assert outcome(connection, cast) == theirs, cast
            tried = connection.execute(f"SELECT pg_input_is_valid('{text}', '{type}'), try_cast('{text}' AS {type})")
            assert [(is_valid, value is not None) for is_valid, value in tried] == [(not theirs.sqlstate,) * 2], cast


def test_corr_of_large_numbers(oracle):
    oracle.run(
        "CREATE TABLE p (x float8, y float8)", "INSERT INTO p SELECT n, n * n % 7 FROM generate_series(1, 100) n"
    )
    for scale in "1e73", "1e74", "1e75":
        values = [f"round({name}(y * {scale}, x * {scale})::numeric, 10) AS {name}" for name in ("corr", "regr_r2")]
        oracle.same_as_read_and_view(f"SELECT {', '.join(values)} FROM p")


@pytest.mark.parametrize(
    "type, looks",
    [
        ("numeric", ["1.00", "1.0", "1"]),
        ("float8", ["0", "-0"]),
        ("interval", ["24:00", "1 day"]),
        ("jsonb", ["1.0", "1"]),
    ],
)
def test_a_recursive_union_shows_the_same_of_equal_values_in_a_read_and_a_view(cluster, type, looks):
    query = "WITH RECURSIVE r AS (SELECT x, 0 AS n FROM t UNION SELECT t.x, 1 FROM r, t) SELECT x::text, n FROM r"
    cluster.sql(f"CREATE TABLE t (x {type})", f"CREATE MATERIALIZED VIEW v AS {query}")
    for order in looks, looks[::-1]:
        cluster.sql("DELETE FROM t", *(f"INSERT INTO t VALUES ('{look}')" for look in order))
        assert cluster.sql(f"{query} ORDER BY n") == cluster.sql("SELECT * FROM v ORDER BY n")
        assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []


@pytest.mark.parametrize(
    "name, call",
    [
        ("max_by", "max_by(bidder, price)"),
        ("bit_or", "BIT_OR /* all */ (bidder)"),
        ("json_value", "max(json_value(to_jsonb(bidder), '$'))"),
        ("abs", "max(public.abs(bidder))"),
    ],
)
def test_show_create_keeps_a_built_in_function_beside_a_later_one_of_its_name(cluster, name, call):
    parameters = {"max_by": "a int, b int", "json_value": "a jsonb, b text"}.get(name, "a int")
    cluster.sql(
        "CREATE TABLE bids (bidder int, price int); INSERT INTO bids VALUES (7, 10), (8, 20)",
        f"CREATE MATERIALIZED VIEW v AS WITH {name} (n) AS (SELECT 1) SELECT {call} AS winner FROM bids, {name}",
        f"CREATE FUNCTION {name}({parameters}) RETURNS int RETURN 0",
    )
    rows, statement = cluster.sql("SELECT * FROM v"), cluster.value("SHOW CREATE MATERIALIZED VIEW v")
    assert cluster.sql("DROP MATERIALIZED VIEW v", statement, "SELECT * FROM v") == rows


def test_show_create_keeps_a_built_in_function_in_a_body(cluster):
    cluster.sql(
        "CREATE FUNCTION is_number(t text) RETURNS bool RETURN pg_input_is_valid(t, 'int')",
        "CREATE FUNCTION pg_input_is_valid(a text, b text) RETURNS bool RETURN 1 / 0 = 1",
    )
    with refused("22012"):
        cluster.sql("SELECT pg_input_is_valid('1', 'int')")
    statement = cluster.value("SHOW CREATE FUNCTION is_number")
    assert cluster.sql("DROP FUNCTION is_number", statement, "SELECT is_number('1')") == [(True,)]


@pytest.mark.parametrize(
    "signature, call, is_refused",
    [
        ("sqrt(a int)", "sqrt(i)", False),
        ("sqrt(a bigint)", "sqrt(i)", False),
        ("lower(a varchar)", "lower(v)", False),
        ("abs(a int)", "abs(i)", False),
        ("to_char(a date, b text DEFAULT '')", "to_char(d, 'YY')", False),
        ("approx_count_distinct(a int)", "approx_count_distinct(i)", False),
        ("count(a text)", "count(i)", False),
        ("concat(a int, b int)", "concat(i, i)", True),
        ("count(a int)", "count(i)", True),
    ],
)
def test_a_users_function_comes_before_a_built_in_one_that_fits_worse(oracle, signature, call, is_refused):
    query = f"SELECT {call} AS result FROM t"
    oracle.run("CREATE TABLE t (i int, v varchar(5), d date)", "INSERT INTO t VALUES (4, 'Ab', '2020-01-01')")
    before = oracle.cluster.sql(f"CREATE VIEW earlier AS {query}", "SELECT * FROM earlier")
    oracle.run(f"CREATE FUNCTION {signature} RETURNS int RETURN -1")
    if is_refused:
        with refused("42725", "pg_catalog"):
            oracle.cluster.sql(query)
        assert oracle.cluster.value(f"SELECT public.{call} FROM t") == -1
    else:
        oracle.same_as_read_and_view(query)
    statement = oracle.cluster.value("SHOW CREATE VIEW earlier")
    assert oracle.cluster.sql("SELECT * FROM earlier") == before
    assert oracle.cluster.sql("DROP VIEW earlier", statement, "SELECT * FROM earlier") == before


def test_a_frame_may_have_a_parameter_for_its_offset(oracle):
    oracle.same("SELECT sum(n) OVER (ORDER BY n ROWS %s PRECEDING) FROM generate_series(1, 4) n", [2])


@known_issue("the built-in one is called")
@pytest.mark.parametrize("function, call", [("floor(x int)", "floor(i)"), ("concat(a text, b text)", "concat(v, 'x')")])
def test_a_function_that_fits_better_is_called_or_the_call_is_refused(launch, function, call):
    with launch(workers=1).connect() as connection:
        connection.execute("CREATE TABLE t (i int, v varchar); INSERT INTO t VALUES (4, 'a')")
        connection.execute(f"CREATE FUNCTION {function} RETURNS text LANGUAGE sql IMMUTABLE RETURN 'mine'")
        result = outcome(connection, f"SELECT {call}::text FROM t")
    with shows_bug():
        assert result.sqlstate == "42725" or result.rows == [(b"mine",)]
