"""Whatever is accepted gives PostgreSQL's answer: its values, types, column names and errors, in reads and in views."""

import math

import pytest

from harness import Table, outcome, refused
from harness.oracle import assert_same

TABLE = """CREATE TABLE d (k int PRIMARY KEY, i int, b bigint, n numeric(10,2), f double precision, t text,
    day date, at timestamp, flag boolean)"""

ROWS = """INSERT INTO d VALUES
    (1, 2147483647, 9223372036854775807, 2.50, 2.5, 'abc', '2024-02-29', '2024-02-29 23:59:59.999999', true),
    (2, 2147483647, 9223372036854775807, 3.50, 0.7, 'Äb%', '1969-12-31', '1969-12-31 12:00:00.5', false),
    (3, -7, -7, -2.50, -3.5, '', '2500-01-01', '2500-01-01', true),
    (4, 0, 0, 0.01, 0, ' 12 ', '2000-01-01', '2000-01-01 00:00:01', false),
    (5, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
    (6, -2147483648, -9223372036854775808, 99999999.99, '-0', 'B', '0001-01-01', '1900-03-01 06:30', NULL)"""

#: Select lists over `d`.
EXPRESSIONS = {
    "overflow is an error": [
        *["i + 1", "i - 1", "i * 2", "-i", "abs(i)", "i / -1", "b + 1", "b * k", "-b", "b::int", "i::smallint"],
        *["(f * 1e300 * 1e300)", "(n * 100)::numeric(10,2)", "(f * 1e10)::int", "i + 1::bigint", "b + 1.0"],
    ],
    "division": [
        *[
            "k / i",
            "k % i",
            "i / 2",
            "i % 2",
            "i % -1",
            "f / 0",
            "1 / f",
            "n / 0",
            "n / 3",
            "k / 7.0",
            "n / n",
            "n % 2",
        ],
        *["CASE WHEN i <> 0 THEN k / i END", "k / nullif(i, 0)", "coalesce(k, 1 / (k - k))", "f / 3"],
    ],
    "literals and result types": [
        *["1", "1.5", "3000000000", "1e3", "'a'", "true", "k + 1", "k + 1.5", "k + f", "n + f", "n * n", "n + 1"],
        *["coalesce(i, b)", "coalesce(n, 0)", "CASE WHEN flag THEN k ELSE n END", "greatest(k, n)", "least(k, i)"],
    ],
    "casts and rounding": [
        *["2.50::int", "0.7::float8::int", "round(2.5::float8)", "n::int", "f::int", "round(f)", "round(n)"],
        *["round(n, 1)", "floor(n)", "ceil(f)", "trunc(n)", "n::numeric(12,1)", "f::numeric(5,0)", "n::float8"],
        *["'abc'::varchar(2)", "t::varchar(2)", "t::int", "flag::int", "n::text", "f::text", "flag::text", "at::text"],
    ],
    "dates and times": [
        *["extract(year FROM at)", "extract(second FROM at)", "extract(epoch FROM at)", "extract(dow FROM day)"],
        *["day - date '2000-01-01'", "day + 1", "at::date", "timestamp '2500-01-01'", "at > day", "day::timestamp"],
        *["date_trunc('day', at)", "date_trunc('month', at)", "date_trunc('week', at)", "date_part('hour', at)"],
        *["at + interval '1 year'", "at - interval '90 minutes'", "at - timestamp '2000-01-01'", "'2023-02-29'::date"],
    ],
    "text and logic": [
        *["length(t)", "upper(t)", "lower(t)", "t || k", "concat(t, k)", "substring(t, 2, 1)", "trim(t)", "t < 'a'"],
        *["t LIKE '_b%'", "t ILIKE 'A%'", "replace(t, 'b', '')", "left(t, -1)", "position('b' IN t)"],
        *["flag AND k > 5", "flag OR k > 5", "i IN (0, NULL)", "i NOT IN (0, NULL)", "flag IS NOT TRUE", "f = 0"],
        *["i IS DISTINCT FROM b", "k BETWEEN i AND 3", "f < 'NaN'"],
    ],
    "aggregates": [
        *[
            "count(*)",
            "count(t)",
            "sum(i)",
            "sum(b)",
            "sum(n)",
            "sum(k::float8)",
            "avg(i)",
            "avg(b)",
            "avg(n)",
            "avg(k)",
        ],
        *["min(t)", "max(t)", "min(day)", "max(at)", "min(n)", "max(f)", "count(DISTINCT f)", "sum(DISTINCT b)"],
        *["count(*) + 1", "sum(n) / count(*)", "round(avg(n), 2)", "sum(n / 3)", "sum(i + 1)", "max(b) + 1"],
    ],
}


def agree_as_a_view(oracle, query):
    """An error may come from creating the view or from reading it, as PostgreSQL folds constants at either time."""
    results = []
    with oracle.cluster.connect() as connection:
        for database, kind in ((connection, "MATERIALIZED VIEW"), (oracle.postgres, "VIEW")):
            created = outcome(database, f"CREATE {kind} v AS {query}")
            results.append(created if created.sqlstate else outcome(database, "SELECT * FROM v"))
            database.execute(f"DROP {kind} IF EXISTS v")
    assert_same(*results, f"a view of {query}")


@pytest.mark.parametrize("topic", EXPRESSIONS)
def test_expressions(oracle, subtests, topic):
    oracle.run(TABLE, ROWS)
    for expression in EXPRESSIONS[topic]:
        with subtests.test(expression):
            if oracle.same(f"SELECT {expression} FROM d").sqlstate:
                for k in range(1, 7):  # One row's error hides the other rows' values.
                    oracle.same(f"SELECT {expression} FROM d WHERE k = {k}")
            agree_as_a_view(oracle, f"SELECT {expression} FROM d")


def test_what_only_a_read_can_do(oracle, subtests):
    oracle.run(TABLE, ROWS)
    for query in [
        "SELECT k, k, k + 1, k + 1, count(*), count(*) FROM d GROUP BY k",
        "SELECT row_number() OVER (ORDER BY t DESC, k), k FROM d",
        "SELECT stddev(k) FROM d",
        "SELECT NULL, 1, 'a'",
    ]:
        with subtests.test(query):
            oracle.same(query)


def test_values_that_are_equal_but_look_different_group_and_join_together(oracle):
    oracle.run(
        "CREATE TABLE e (k int PRIMARY KEY, f double precision, n numeric)",
        "INSERT INTO e VALUES (1, 0, 1.0), (2, '-0', 1.00), (3, 'NaN', 1), (4, '-NaN', 10), (5, 'Infinity', NULL)",
    )
    for query in [
        "SELECT count(*), sum(k) FROM e GROUP BY f",
        "SELECT count(*), sum(k) FROM e GROUP BY n",
        "SELECT count(DISTINCT f) AS f, count(DISTINCT n) AS n, max(f), sum(n) FROM e",
        "SELECT a.k, b.k AS other FROM e a JOIN e b ON a.f = b.f",
        "SELECT a.k, b.k AS other FROM e a JOIN e b ON a.n = b.k",
    ]:
        oracle.same(query)
        agree_as_a_view(oracle, query)


FLAGS = [
    "CREATE TABLE flags (id int PRIMARY KEY, state jsonb)",
    "INSERT INTO flags SELECT n, CASE WHEN n % 1000 > 0 THEN jsonb_build_object('on', n % 3) END FROM generate_series(0, 20000) n",
]
JSONB_TESTS = [
    """SELECT state = '{"on": 1}' AS is_on, count(*) FROM flags WHERE state IS NOT NULL GROUP BY 1""",
    "SELECT count(*) FROM flags WHERE state IS NOT NULL AND (state ->> 'on')::int > (SELECT min(id) FROM flags)",
]


@pytest.mark.parametrize("query", JSONB_TESTS, ids=["=", "beside a subquery"])
def test_a_view_can_test_a_jsonb_column_with_nulls_and_few_values(oracle, query):
    """The entry that a block's dictionary has for its NULLs is no `jsonb`, and must reach no function."""
    oracle.run(*FLAGS)
    oracle.create_views({"tested": query})
    oracle.cluster.await_ready("tested")
    oracle.same("SELECT * FROM tested")


def test_a_ready_view_that_tests_a_jsonb_column_survives_truncate(oracle):
    """The same holds in the scan that TRUNCATE makes of the table."""
    oracle.run(FLAGS[0])
    oracle.create_views({"tested": JSONB_TESTS[0]})
    oracle.cluster.await_ready("tested")
    oracle.run(FLAGS[1])
    oracle.same("SELECT * FROM tested")
    oracle.run("TRUNCATE flags")
    oracle.same("SELECT * FROM tested")


def test_a_sum_of_floats_does_not_drift_however_many_rows_come_and_go(cluster, oracle):
    def row(random, number):
        return (number, random.uniform(-1, 1) * 10.0 ** random.randrange(-20, 200))

    [feed] = oracle.load(Table("t", {"id": "int", "x": "double precision"}, ["id"], 500, row))
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(x), avg(x) FROM t")
    feed.send([(-1, 0.1), (-2, 0.2)])
    for _ in range(10):
        feed.scramble(range(1000))
        cluster.sql("FLUSH")
    feed.settle()
    assert cluster.value("SELECT sum FROM v") == math.fsum(x for [x] in cluster.sql("SELECT x FROM t"))

    for special in ("Infinity", "NaN"):
        cluster.sql(f"INSERT INTO t VALUES (5000, '{special}')")
        assert cluster.value("SELECT sum::text FROM v") == special
    cluster.sql("DELETE FROM t WHERE id >= 0")
    assert cluster.sql("SELECT * FROM v") == [(0.1 + 0.2, (0.1 + 0.2) / 2)]


#: Views that fail while a row has n = 0, each at another place in its plan.
FRAGILE = {
    "projected": "SELECT id, 100 / n AS x FROM t",
    "filtered": "SELECT id, n AS x FROM t WHERE 100 / n > 1",
    "summed": "SELECT id % 2 AS id, sum(100 / n) AS x FROM t GROUP BY 1",
    "after_grouping": "SELECT 1 AS id, 100 / min(n) AS x FROM t",
    "joined": "SELECT a.id, b.id AS x FROM t a LEFT JOIN t b ON a.id = b.id AND a.id / b.n < 5",
    "overflowing": "SELECT id, 2147483647 - n + 1 AS x FROM t",
}


@pytest.mark.parametrize("broken_from_the_start", [False, True])
def test_a_view_and_those_on_it_fail_while_a_bad_row_is_upstream_and_then_heal(cluster, oracle, broken_from_the_start):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1), (2, 20), (3, 300)")
    if broken_from_the_start:
        oracle.run("INSERT INTO t VALUES (9, 0)")
    oracle.create_views(FRAGILE | {"unrelated": "SELECT sum(n) FROM t"})
    oracle.create_views({f"on_{name}": f"SELECT sum(x) FROM {name}" for name in FRAGILE})
    cluster.await_ready(*oracle.views)

    for statement, broken in [
        ("INSERT INTO t VALUES (4, 0), (5, 0)", True),
        ("UPDATE t SET n = n * 2", True),
        ("DELETE FROM t WHERE id = 4", True),
        ("UPDATE t SET n = 7 WHERE n = 0", False),
        ("UPDATE t SET n = 0 WHERE id = 1", True),
        ("DELETE FROM t WHERE id = 1", False),
    ]:
        oracle.run(statement)
        for worker, name in enumerate(oracle.views):
            result = oracle.same(f"SELECT * FROM {name}", worker=worker)
            assert bool(result.sqlstate) == (broken and name != "unrelated"), name


def test_a_failing_view_fails_even_a_read_of_its_other_rows(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1), (2, 0)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {FRAGILE['projected']}")
    for query in ("SELECT * FROM v WHERE id = 1", "SELECT count(*) FROM v"):
        with refused("22012"):
            cluster.sql(query)


def test_a_bad_row_that_the_query_never_evaluates_does_no_harm(oracle):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1), (2, 0), (30, 2)")
    for query in [
        "SELECT 100 / n FROM t WHERE n <> 0",
        "SELECT 100 / a.n FROM t a JOIN t b ON b.id = a.n",
        "SELECT 100 / sum(n) FROM t GROUP BY id HAVING sum(n) > 0",
        "SELECT sum(CASE WHEN n > 0 THEN 100 / n END) FROM t",
    ]:
        agree_as_a_view(oracle, query)


def self_join(ways):
    return "t t0" + "".join(f" JOIN t t{n} ON t{n}.k = t0.k" for n in range(1, ways))


@pytest.mark.parametrize(
    ("query", "count"),
    [
        (f"SELECT count(*) FROM {self_join(4)}", lambda rows: rows**4),
        (f"SELECT count(*) FROM {self_join(6)}", lambda rows: rows**6),
        (f"SELECT max(n) FROM (SELECT count(*) n FROM {self_join(4)} GROUP BY t0.k) g", lambda rows: rows**4),
        (
            f"WITH j AS (SELECT 1 FROM {self_join(4)}) SELECT count(*) FROM (SELECT * FROM j UNION ALL SELECT * FROM j) u",
            lambda rows: 2 * rows**4,
        ),
    ],
    ids=["four ways", "six ways", "grouped", "doubled by a union"],
)
def test_a_join_with_more_rows_than_a_bigint_counts_fails_until_it_has_fewer(cluster, query, count):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, k int)")
    cluster.sql("INSERT INTO t SELECT n, 7 FROM generate_series(1, 65536) n")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    for rows in [65536, 55109, 55000, 46000, 1000, 60000, 3]:
        cluster.sql(f"DELETE FROM t WHERE id > {rows}")
        cluster.sql(f"INSERT INTO t SELECT n, 7 FROM generate_series(1, {rows}) n")
        if count(rows) < 2**63:
            assert cluster.sql("SELECT * FROM v") == [(count(rows),)]
        else:
            with refused("22003"):
                cluster.sql("SELECT * FROM v")


@pytest.mark.parametrize(
    ("column", "value"),
    [("float8", 10**6), ("float8", 2**64 - 2**11), ("numeric(24,0)", 10**24 - 1), ("numeric(19,0)", 1 - 10**19), ("numeric", 10**36 - 1)],
)
def test_a_sum_over_a_very_large_join_does_not_wrap(cluster, column, value):
    """A view can add up as many rows as a bigint counts: here, 99% of that."""
    rows = 55_000
    cluster.sql(f"CREATE TABLE t (k int, x {column})", f"INSERT INTO t SELECT 1, {value} FROM generate_series(1, {rows})")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT sum(t0.x), avg(t0.x), var_pop(t0.x) FROM {self_join(4)}")
    [(total, mean, variance)] = cluster.sql("SELECT * FROM v")
    assert (total, variance) == (type(total)(value * rows**4), 0)
    assert math.isclose(mean, value, rel_tol=1e-15)


@pytest.mark.parametrize(
    ("condition", "pairs"),
    [("x.n BETWEEN y.n AND y.n + 1", 39), ("x.n * y.n = 6", 4)],
    ids=["a range", "another condition"],
)
def test_only_the_pairs_that_match_count_toward_a_join_s_limit(cluster, condition, pairs):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, k int, n int)")
    cluster.sql("INSERT INTO t SELECT id, 7, id % 20 FROM generate_series(1, 5000) id")
    # 25M rows on one key, stored as 20 with weights.
    cluster.sql("CREATE MATERIALIZED VIEW many AS SELECT a.k, a.n FROM t a JOIN t b ON a.k = b.k")
    cluster.sql(f"CREATE MATERIALIZED VIEW pairs AS SELECT x.n FROM many x JOIN many y ON x.k = y.k AND {condition}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM pairs")
    assert cluster.sql("SELECT * FROM v") == [(pairs * (250 * 5000) ** 2,)]


@pytest.mark.parametrize("kind", ["float8", "real", "numeric"])
def test_a_range_with_an_infinite_offset_has_postgresqls_rows(oracle, kind):
    oracle.run(f"CREATE TABLE t (id int PRIMARY KEY, x {kind})", "INSERT INTO t VALUES (1, '-inf'), (2, 0), (3, 'inf'), (4, 'NaN'), (5, NULL)")
    ends = [("PRECEDING", "PRECEDING"), ("PRECEDING", "FOLLOWING"), ("FOLLOWING", "FOLLOWING")]
    frames = [f"ORDER BY x {way} RANGE BETWEEN 'inf' {start} AND 'inf' {end}" for way in ("ASC", "DESC") for start, end in ends]
    query = f"SELECT id, {', '.join(f'sum(id) OVER ({frame}) AS s{n}' for n, frame in enumerate(frames))} FROM t"
    oracle.create_views({"v": query})
    oracle.check_at_rest()
    for write in ["INSERT INTO t VALUES (10, 5), (20, 'inf'), (40, '-inf')", "DELETE FROM t WHERE id IN (1, 3)"]:
        oracle.run(write, query)
        oracle.check()
    assert oracle.same("SELECT count(*) OVER (ORDER BY x RANGE 'NaN' PRECEDING) FROM t").sqlstate == "22013"
