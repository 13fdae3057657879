"""`QUALIFY`, `WITH TIES`, the aggregates of bits, `arg_max`, lenient casts, templates, samples and geofences.

Each gives PostgreSQL's answer, or DuckDB's where PostgreSQL 15 lacks the construct.
"""

import re
from random import Random

import duckdb
import pytest

from fuzz import Queries
from fuzz.calls import ask, quote
from fuzz.schema import Column
from harness import outcome, patiently, refused
from harness.dumps import dump, restore
from harness.oracle import Oracle
from harness.releases import release_of_format_31
from views import test_fuzz

EVENTS = """CREATE TABLE events (id int PRIMARY KEY, usr int, kind int, tick int, note text, lat float8, lon float8)"""
FILL = """INSERT INTO events SELECT n, n * n % 23, nullif(n * 7 % 11, 3), n * 13 % 17,
    CASE WHEN n % 3 = 0 THEN 'x' ELSE '' END || n % 50, n * 3 % 41 / 4.0, n * 5 % 37 / 4.0
    FROM generate_series(1, 400) AS numbers (n)"""
CHANGES = [
    "DELETE FROM events WHERE id % 3 = 1",
    "UPDATE events SET tick = tick + 5, kind = -kind, note = 'y' WHERE id % 7 = 0",
    "DELETE FROM events WHERE usr < 9",
]
#: One view of each construct.
VIEWS = {
    "latest": "SELECT usr, id FROM events QUALIFY row_number() OVER (PARTITION BY usr ORDER BY tick DESC, id) = 1",
    "leaders": "SELECT id, tick FROM events ORDER BY tick FETCH FIRST 3 ROWS WITH TIES",
    "flags": """SELECT usr, bit_or(1 << kind),
        bit_and(kind), bit_xor(id), arg_max(note, tick), min_by(lat, tick) FROM events GROUP BY 1""",
    "tried": """SELECT id,
        try_cast(note AS int), pg_input_is_valid(note, 'int'), json_value(to_jsonb(note), '$') FROM events""",
    "shown": """SELECT to_char(lat, 'S990D0'), to_number(id::text, '99'),
        to_char(make_timestamptz(2026, 1, 1 + tick, 0, 0, 0, 'Asia/Tokyo'), 'DDth TZ') AS day FROM events""",
    "sampled": "SELECT id, note FROM events TABLESAMPLE BERNOULLI (30)",
    "fenced": """SELECT id, earth_distance(ll_to_earth(lat, lon), ll_to_earth(1, 2)) FROM events
        WHERE point(lon, lat) <@ polygon '((0,0),(8,0),(8,8))'""",
}


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


def follow_changes(cluster, run, queries):
    """Each query has the rows that `run` gives for it, as a read and as a view, before and after each change."""
    for statement in [EVENTS, FILL]:
        cluster.sql(statement), run(statement)
    for number, query in enumerate(queries):
        names = ", ".join(f"c{place}" for place in range(len(run(query)[0])))
        cluster.sql(f"CREATE MATERIALIZED VIEW v{number} ({names}) AS {query}")
    with cluster.connect() as connection:
        for change in [None, *CHANGES]:
            if change:
                connection.execute(change), run(change)
            for number, query in enumerate(queries):
                for read in query, f"SELECT * FROM v{number}":
                    rows = connection.cursor(row_factory=lambda _: tuple).execute(read)
                    assert sorted(rows, key=repr) == sorted(run(query), key=repr), query


def test_what_postgresql_lacks_gives_duckdbs_rows(cluster):
    duck = duckdb.connect()
    queries = [
        VIEWS["latest"],
        """SELECT id, rank() OVER w AS place
            FROM events WHERE id > 5 WINDOW w AS (PARTITION BY usr ORDER BY tick) QUALIFY place <= 2""",
        "SELECT id, count(*) OVER (PARTITION BY usr) AS tick FROM events QUALIFY tick > 10",
        """SELECT usr, count(*) FROM events GROUP BY usr HAVING count(*) > 1
            QUALIFY dense_rank() OVER (ORDER BY count(*) DESC) < 3""",
        "SELECT DISTINCT kind FROM events e QUALIFY NOT e.tick < max(tick) OVER (PARTITION BY usr) ORDER BY 1 LIMIT 4",
        "SELECT id, rank() OVER (ORDER BY tick) AS place FROM events QUALIFY (place, usr) = (1, 0) OR id = 3",
        """SELECT id, rank() OVER (ORDER BY tick) AS place FROM events
            WHERE now() > '2020-01-01'::timestamp with time zone QUALIFY -place > -9""",
        "SELECT id FROM events QUALIFY (lag(tick) OVER (PARTITION BY usr ORDER BY id) IN (SELECT kind FROM events))",
        """SELECT usr, arg_max(note, id), arg_min(kind, id), max_by(lat, -id), min_by(id, note || ':' || id)
            FROM events GROUP BY 1""",
        """SELECT usr, arg_max(kind, id) FILTER (WHERE tick < 3), arg_max(id, kind * 1000 + id)
            FROM events GROUP BY ROLLUP (usr)""",
        "SELECT id, arg_max(note, lat + id / 1024.0) OVER (PARTITION BY usr ORDER BY id ROWS 3 PRECEDING) FROM events",
        "SELECT count(*), arg_max(id, tick) FROM events WHERE id < 0",
        """SELECT id, try_cast(note AS int), try_cast(id * 100 AS smallint),
            try_cast('2024-02-' || tick * 2 AS date) FROM events""",
    ]
    follow_changes(
        cluster, lambda statement: duck.execute(statement.replace("/ 4.0", "/ 4.0::float8")).fetchall(), queries
    )


def test_ties_and_bits_give_postgresqls_rows(cluster, postgres):
    queries = [
        VIEWS["leaders"],
        "SELECT tick FROM events ORDER BY tick DESC OFFSET 30 FETCH NEXT 2 ROWS WITH TIES",
        "SELECT id FROM events ORDER BY tick FETCH FIRST (10::int * (1 + 2)) ROWS WITH TIES",
        "SELECT id FROM events ORDER BY id OFFSET 1 ROWS FETCH NEXT (2) ROWS ONLY",
        "SELECT usr, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC FETCH FIRST ROW WITH TIES",
        "SELECT kind FROM events UNION ALL SELECT usr FROM events ORDER BY 1 NULLS FIRST FETCH FIRST 40 ROWS WITH TIES",
        """SELECT a.id, b.id FROM events a, LATERAL
            (SELECT id FROM events WHERE usr = a.usr ORDER BY tick FETCH FIRST 2 ROWS WITH TIES) b WHERE a.id < 30""",
        """SELECT usr, bit_or(1 << kind), bit_and(kind | 8), bit_xor(kind::int2), bit_xor(DISTINCT kind)
            FROM events GROUP BY 1""",
        """SELECT usr, bit_or(id::int8 << 55), bit_and(-id), bit_xor(id) FILTER (WHERE tick = 1)
            FROM events GROUP BY CUBE (usr)""",
        """SELECT id, bit_xor(kind) OVER (ORDER BY id ROWS 2 PRECEDING), bit_and(kind) OVER (PARTITION BY usr)
            FROM events""",
    ]
    with postgres.empty_schema() as theirs:
        follow_changes(cluster, lambda it: (rows := theirs.execute(it)).description and rows.fetchall(), queries)


def test_the_errors_are_postgresqls(oracle):
    oracle.run(EVENTS, FILL, "CREATE VIEW plain AS SELECT * FROM events")
    for query in [
        "SELECT id FROM events FETCH FIRST 1 ROW WITH TIES",
        "SELECT id FROM events ORDER BY tick FETCH FIRST NULL ROWS WITH TIES",
        "SELECT id FROM events ORDER BY tick FETCH FIRST 0 ROWS WITH TIES",
        "SELECT bit_or(lat) FROM events",
        "SELECT to_char(125, '9.9EEEE'), to_char(125::int8, '9.9EEEE'), make_timestamptz(0, 0, 0, 0, 0, 0, NULL)",
        "SELECT id FROM events TABLESAMPLE SYSTEM (101)",
        "SELECT id FROM events TABLESAMPLE BERNOULLI (NULL)",
        "SELECT id FROM events e TABLESAMPLE BERNOULLI (100) REPEATABLE (1) WHERE e.id < 9",
        "SELECT id FROM events TABLESAMPLE SYSTEM (0) REPEATABLE (1)",
        "SELECT id FROM plain TABLESAMPLE SYSTEM (1)",
        "SELECT point(1, 2) <@ '((0,0),(1)'::polygon",
    ]:
        oracle.same(query)


def test_qualify_is_planned_as_its_subquery_is(cluster):
    cluster.sql(EVENTS)
    ranked = "SELECT usr, id, row_number() OVER (PARTITION BY usr ORDER BY tick DESC, id) AS place FROM events"
    plans = [
        cluster.sql(f"EXPLAIN (COSTS OFF) CREATE MATERIALIZED VIEW v AS {query}")
        for query in [VIEWS["latest"], f"SELECT usr, id FROM ({ranked}) r WHERE place = 1"]
    ]
    assert plans[0] == plans[1] and "top" in str(plans[0])
    with refused("42P20"):
        cluster.sql("SELECT id FROM events QUALIFY id = 1")


def test_qualify_reads_no_column_before_it_is_computed(cluster):
    cluster.sql(EVENTS, FILL)
    for sqlstate, query in [
        ("42803", "sum(id) AS x FROM events GROUP BY usr QUALIFY rank() OVER (ORDER BY sum(x)) = 1"),
        ("42803", "usr + 1 AS x FROM events GROUP BY 1 QUALIFY rank() OVER (ORDER BY sum(x)) = 1"),
        ("42803", "rank() OVER (ORDER BY usr) AS x FROM events GROUP BY usr QUALIFY max(x) = 1"),
        ("42P20", "rank() OVER (ORDER BY usr) AS x FROM events QUALIFY rank() OVER (ORDER BY x) = 1"),
        ("42P20", "unnest(ARRAY[id]) AS x FROM events QUALIFY rank() OVER (ORDER BY x) = 1"),
        ("0A000", "random() AS x FROM events QUALIFY x < 0.5 AND count(*) OVER () > 0"),
    ]:
        with refused(sqlstate):
            cluster.sql(f"SELECT {query}")


def test_a_users_function_comes_before_one_that_postgresql_lacks(oracle):
    oracle.run(
        EVENTS,
        FILL,
        "CREATE FUNCTION arg_max(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE RETURN greatest(a, b)",
        "CREATE FUNCTION bit_or(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE RETURN a | b",
        "CREATE FUNCTION json_value(a jsonb, b text) RETURNS text LANGUAGE sql IMMUTABLE RETURN a ->> b",
    )
    oracle.same_as_read_and_view("""SELECT arg_max(id, 5), bit_or(id, 2), json_value('{"a": 1}', 'a') FROM events""")
    oracle.same_as_read_and_view("SELECT bit_or(id) FROM events")
    assert oracle.cluster.value("SELECT pg_catalog.arg_max(id, -id) FROM events") == 1


def test_with_no_data_may_follow_unnest(oracle):
    """`pg_dump` ends every materialized view so."""
    oracle.run(
        "CREATE TABLE t (tags int[])",
        "CREATE TABLE copy AS SELECT tag FROM t, unnest(tags) tag WITH NO DATA",
        "CREATE MATERIALIZED VIEW v AS SELECT tag FROM t, unnest(tags) tag WITH NO DATA",
        "INSERT INTO t VALUES ('{1, 2}')",
    )
    assert oracle.cluster.sql("VERIFY MATERIALIZED VIEW v") == []
    assert oracle.cluster.value("SELECT sum(tag) FROM v") == 3


def test_qualify_is_still_a_name(oracle):
    oracle.run("CREATE TABLE qualify (qualify int, b text)", "INSERT INTO qualify VALUES (1, 'a')")
    oracle.run(
        "SELECT qualify FROM qualify qualify WHERE qualify = 1 AND qualify IS NOT NULL ORDER BY qualify DESC",
        "SELECT * FROM qualify qualify (a, b) LEFT JOIN qualify q ON qualify BETWEEN qualify AND 2",
        """SELECT qualify.qualify FROM (SELECT 1 qualify) qualify
            JOIN qualify AS q USING (qualify) GROUP BY qualify.qualify""",
        """SELECT * FROM jsonb_to_record('{"a": 1}') qualify (a int, b text)""",
        "SELECT 1 FROM qualify WHERE 0 BETWEEN qualify - 1 AND qualify ORDER BY qualify - 1",
        "SELECT sum(qualify) OVER qualify FROM qualify WINDOW qualify AS (ORDER BY qualify)",
        "SELECT CASE qualify WHEN qualify THEN qualify END FROM qualify WHERE CASE qualify WHEN 1 THEN true END",
    )


class EverydayQueries(Queries):
    """Random queries that are rich in the constructs of this file."""

    def aggregate(self, scope, over=""):
        value, key = self.pick(scope), self.pick(scope)
        if self.chance(0.3) or "/*" in value.sql + key.sql:
            return super().aggregate(scope, over)
        if value.kind == "int" and (over or self.chance(0.5)):
            distinct = "DISTINCT " * (not over and self.chance(0.3))
            return Column(f"bit_{self.pick(['or', 'and', 'xor'])}({distinct}{value.sql}){over}", "int")
        if over:
            return super().aggregate(scope, over)
        name, direction = self.pick([("arg_max", "DESC"), ("min_by", "ASC")])
        theirs = f"array_agg({value.sql} ORDER BY {key.sql} {direction}, {value.sql} {direction})"
        theirs = f"({theirs} FILTER (WHERE num_nulls({key.sql}, {value.sql}) = 0))[1]"
        return Column(f"/* only: */{name}({value.sql}, {key.sql})/* pg: {theirs} */", value.kind)

    def relation(self, depth, outer):
        sql, scope = super().relation(depth, outer)
        if self.chance(0.5):
            return sql, scope
        alias, values = f"r{next(self.numbers)}", ", ".join(it.sql for it in scope)
        names = [f"o{next(self.numbers)}" for _ in scope]
        if "/*" in sql or self.chance(0.4):
            limit = f"FETCH FIRST {self.pick([1, 3])} ROWS WITH TIES"
            sql = f"SELECT {values} FROM {sql} ORDER BY {self.order(scope)} {limit}"
        else:
            call, order = self.pick([("rank", self.order(scope)), ("row_number", self.order(scope, total=True))])
            rank, test = f"{call}() OVER ({self.partition(scope)} ORDER BY {order})", self.pick(["= 1", "<= 2", "> 1"])
            theirs = (
                f"SELECT {', '.join(names)} FROM (SELECT {values}, {rank} FROM {sql}) q ({', '.join(names)}, place)"
            )
            sql = f"/* only: */SELECT {values} FROM {sql} QUALIFY {rank} {test}/* pg: {theirs} WHERE place {test} */"
        return f"({sql}) {alias} ({', '.join(names)})", [
            Column(f"{alias}.{a}", b.kind) for a, b in zip(names, scope, strict=True)
        ]


@pytest.mark.parametrize("seed", test_fuzz.seeds())
def test_random_views_equal_postgres(launch, postgres, monkeypatch, seed):
    monkeypatch.setattr(test_fuzz, "Queries", EverydayQueries)
    with Oracle(launch(workers=2, barrier_interval="20ms", memory="4GiB"), postgres) as oracle:
        test_fuzz.check_schema(oracle, Random(f"everyday {seed}"), "s")


def test_the_views_outlast_a_kill_and_a_dump(launch):
    original, copy = launch(workers=2), launch(workers=1)
    original.sql(EVENTS, FILL, *(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in VIEWS.items()))
    original.sql(CHANGES[0])
    original.kill()
    original.start()
    patiently(original.sql, "FLUSH")
    restore(copy, dump(original))
    copy.sql(FILL, CHANGES[0])
    for cluster in original, copy:
        cluster.sql(*CHANGES[1:])
        cluster.await_ready(*VIEWS)
    for name in VIEWS:
        rows = [sorted(it.sql(f"SELECT * FROM {name}"), key=repr) for it in (original, copy)]
        assert rows[0] == rows[1] and rows[0], name
        assert original.sql(f"VERIFY MATERIALIZED VIEW {name}") == [], name


def test_a_lenient_conversion_hides_only_its_own_errors(cluster):
    """The values of `pg_input_is_valid` and `json_value` are PostgreSQL 18's."""
    document = """'{"a": 1.50, "b": [1, 2], "c": "x", "d": true, "e": null}'"""
    for call, expected in LENIENT.items():
        with cluster.connect() as connection:
            result = outcome(connection, f"SELECT {call.replace('DOC', document)}")
        assert (result.sqlstate or result.rows[0][0]) == expected, call


LENIENT = {
    "try_cast('x' AS int)": None,
    "try_cast('abcd' AS varchar(2))": b"ab",
    "try_cast((1 / 0)::text AS int)": "22012",
    "pg_input_is_valid('12', 'int')": b"t",
    "pg_input_is_valid('1e99', 'real')": b"f",
    "pg_input_is_valid('abcd', 'varchar(2)')": b"f",
    "pg_input_is_valid('1234.5', 'numeric(4,1)')": b"f",
    "pg_input_is_valid('{1,x}', 'int[]')": b"f",
    "pg_input_is_valid('2024-02-29', 'timestamp(0) with time zone')": b"t",
    "pg_input_is_valid(NULL, 'int')": None,
    "pg_input_is_valid('1', 'nothing')": "42704",
    "json_value(DOC, '$.a')": b"1.50",
    "json_value(DOC, '$.a' RETURNING float8)": b"1.5",
    "json_value(DOC, '$.a' RETURNING int)": None,
    "json_value(DOC, '$.b')": None,
    "json_value(DOC, '$.b[*]')": None,
    "json_value(DOC, '$.b[1]' RETURNING int)": b"2",
    "json_value(DOC, '$.c')": b"x",
    "json_value(DOC, '$.d')": b"t",
    "json_value(DOC, '$.e')": None,
    "json_value(DOC, 'strict $.f')": None,
    "json_value('{', '$')": "22P02",
}


def test_the_rows_on_which_a_view_fails_are_listed(cluster):
    cluster.sql(
        "CREATE TABLE trips (id int PRIMARY KEY, truck int, price text, miles int)",
        "INSERT INTO trips VALUES (1, 1, '10', 5), (2, 1, 'ten', 5), (3, 2, '10', 0), (4, 3, '0', 1), (5, 1, 'x', 1)",
        "CREATE MATERIALIZED VIEW rates AS SELECT truck, 100 / sum(price::int / miles) FROM trips GROUP BY 1",
        "CREATE MATERIALIZED VIEW ids AS SELECT id FROM trips",
        "CREATE ROLE ana; GRANT SELECT ON rates TO ana",
    )
    listed = sorted(cluster.sql("SHOW FAILING ROWS FROM rates"), key=lambda it: it.row.get("trips.id", 9))
    assert [(it.sqlstate, it.row.get("trips.id")) for it in listed] == [
        ("22P02", 2),
        ("22012", 3),
        ("22P02", 5),
        ("22012", None),
    ]
    assert "ten" in listed[0].error and listed[0].row["trips.price"] == "ten" and listed[3].row["trips.truck"] == 3
    assert len(cluster.sql("SHOW FAILING ROWS FROM rates LIMIT 2")) == 2
    assert cluster.sql("SHOW FAILING ROWS FROM ids") == []
    with refused("42501"):
        cluster.sql("SET ROLE ana", "SHOW FAILING ROWS FROM rates")
    with refused("42809"):
        cluster.sql("SHOW FAILING ROWS FROM trips")
    cluster.sql("DELETE FROM trips WHERE id > 1")
    assert cluster.sql("SHOW FAILING ROWS FROM rates") == [] and cluster.sql("SELECT * FROM rates") == [(1, 50)]


def test_failing_rows_are_sought_in_subqueries_and_in_views_beneath(cluster):
    cluster.sql(
        "CREATE TABLE trips (id int PRIMARY KEY, truck int); CREATE TABLE trucks (id int, plate int)",
        "INSERT INTO trips VALUES (1, 1), (2, 2); INSERT INTO trucks VALUES (1, 10), (2, 20), (2, 21)",
        "CREATE MATERIALIZED VIEW plates AS SELECT id, (SELECT plate FROM trucks WHERE trucks.id = truck) FROM trips",
        "CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM plates",
    )
    [failing] = cluster.sql("SHOW FAILING ROWS FROM plates")
    assert (failing.sqlstate, failing.row["trips.id"]) == ("21000", 2)
    with refused("21000", '"plates"'):
        cluster.sql("SHOW FAILING ROWS FROM above")
    cluster.sql("DELETE FROM trucks WHERE plate = 21")
    assert cluster.sql("SHOW FAILING ROWS FROM above") == []


def test_an_upgrade_builds_only_the_views_again_whose_templates_may_give_other_results(launch):
    with release_of_format_31():
        cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE t (at date, n numeric, template text); INSERT INTO t VALUES ('2026-01-02', 'NaN', 'CC')",
        "CREATE MATERIALIZED VIEW months AS SELECT to_char(at, 'YYYY-MM') FROM t",
        "CREATE MATERIALIZED VIEW numbers AS SELECT to_char(n, '999') FROM t",
        "CREATE MATERIALIZED VIEW computed AS SELECT to_char(at, template) FROM t",
    )
    cluster.set_rate(0, "months")
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    cluster.await_ready("numbers", "computed")
    values = [cluster.value(f"SELECT * FROM {view}") for view in ("months", "numbers", "computed")]
    assert values == ["2026-01", " NaN", "21"]


NUMBERS = "0 1 -1 0.5 -0.05 12 113 1234.5678 -1234.5 99.995 485 3999.5 1e7 -0.001 123456789.125 NaN Infinity"
NUMBER_PATTERNS = '9 9 0 , . D G S MI PL SG PR L B FM TH th V RN EEEE x "9" $'
TIME_PATTERNS = """YYYY YYY YY Y Y,YYY IYYY IYY IY I BC ad A.D. b.c. CC Q MM Mon MONTH month RM rm WW IW W DDD IDDD
    DD D ID J Day DY HH24 HH12 HH MI SS SSSS SSSSS MS US FF1 FF4 FF6 AM p.m. TZ tz TZH TZM OF FX x T é "at" \\" :"""


def number_template(random):
    if random.random() < 0.2:
        return "".join(random.choices(NUMBER_PATTERNS.split(), k=random.randrange(7)))
    whole, fraction = ("".join(random.choices(slots, k=random.randrange(7))) for slots in ["99990,G", "9990"])
    before = random.choice(["", "", "", "S", "MI", "SG", "PL", "L", "$"]) + random.choice(["", "FM"])
    after = random.choice(["", "", "", "S", "MI", "PR", "PL", "th", "EEEE", "V99", " %"])
    return before + whole + random.choice(["", f".{fraction}", f"D{fraction}"]) + after


def test_random_templates_give_postgresqls_text(cluster, postgres):
    times = [
        "2024-02-29 23:05:09.123456",
        "0044-03-15 00:00 BC",
        "2021-01-03 12:00",
        "1880-07-01 01:02",
        "12345-12-31 11:11",
    ]
    spans = [
        "27 hours 5 min",
        "-1 year -2 mons -3 days -04:05:06.7",
        "0",
        "14 mons 40 days 0.5 s",
        "3 years",
        "-100 hours",
    ]
    random, differences, refusals = Random(1), [], 0
    with cluster.connect() as ours, postgres.empty_schema() as theirs:
        for count in range(4000):
            if count % 1000 == 0:
                for connection in ours, theirs:
                    connection.execute(
                        f"SET TimeZone = '{['UTC', 'Asia/Kolkata', 'America/New_York', 'UTC'][count // 1000]}'"
                    )
            fields = (
                random.choice(["", "", "FM", "TM"]) + it + random.choice(["", "", "", "th", "TH"])
                for it in random.sample(TIME_PATTERNS.split(), 3)
            )
            time = random.choice(
                [f"{it} '{random.choice(times)}'" for it in ["timestamp", "timestamptz"]]
                + [f"interval '{random.choice(spans)}'"]
            )
            number, template = (
                f"'{random.choice(NUMBERS.split())}'::{random.choice(['numeric', 'float8', 'real'])}",
                quote(number_template(random)),
            )
            written = f"to_char({number}, {template})"
            text = ask(theirs, f"SELECT {written}")
            text = "1,200.50" if isinstance(text, str) or random.random() < 0.2 else text[1][0][0].decode()
            call = random.choice(
                [
                    written,
                    written,
                    f"to_number({quote(text)}, {template})",
                    f"to_char({time}, {quote(' '.join(fields))})",
                ]
            )
            answers = [ask(it, f"SELECT {call}") for it in (ours, theirs)]
            refusals += answers[0] == "0A000" != answers[1]
            differences += [(call, *answers)] * (answers[0] not in ("0A000", answers[1]))
    assert not differences, "\n".join(map(str, differences[:40]))
    assert refusals < 300


def test_an_instant_is_made_in_a_zone(oracle):
    for zone in ["", ", 'America/Chicago'", ", 'PST'", ", '+05:30'", ", '-3'", ", 'nowhere'", ", NULL"]:
        call = f"make_timestamptz(2026, 3, n, 2, 30, 0.5{zone})"
        oracle.same(f"SELECT extract(epoch FROM {call}) FROM generate_series(7, 30) n")


def test_a_zone_of_no_offset_may_be_set_as_an_interval(cluster):
    assert cluster.sql(
        "SET TimeZone = 'Asia/Tokyo'", "SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "SHOW TimeZone"
    ) == [("UTC",)]
    with refused("0A000", "Area/City"):
        cluster.sql("SET TIME ZONE INTERVAL '+01:00' HOUR TO MINUTE")


def test_a_sample_has_its_share_of_the_rows(cluster):
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t SELECT 1 FROM generate_series(1, 20000)", EVENTS, FILL)
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t TABLESAMPLE SYSTEM (25)")
    # The bounds are over ten standard deviations away.
    for read in "v", "(SELECT count(*) FROM t TABLESAMPLE SYSTEM (25)) s":
        assert 4300 < cluster.value(f"SELECT * FROM {read}") < 5700
    samples = [
        cluster.sql(f"SELECT id FROM events TABLESAMPLE BERNOULLI (50) REPEATABLE ({it}) ORDER BY 1")
        for it in (1, 1, 2)
    ]
    assert samples[0] == samples[1] != samples[2]
    with cluster.connect() as connection:
        seeded = connection.execute(
            "SELECT id FROM events TABLESAMPLE BERNOULLI (%s) REPEATABLE (%s) ORDER BY 1", [50, 2]
        )
        assert seeded.fetchall() == samples[2]
    cluster.sql("UPDATE t SET n = 2", "DELETE FROM t")
    assert cluster.value("SELECT * FROM v") == 0


def test_explain_analyze_runs_a_query(cluster):
    cluster.sql(EVENTS, FILL)
    *plan, rows, time = (line for [line] in cluster.sql("EXPLAIN ANALYZE SELECT usr, count(*) FROM events GROUP BY 1"))
    assert plan == [line for [line] in cluster.sql("EXPLAIN SELECT usr, count(*) FROM events GROUP BY 1")]
    assert rows == "Rows: 12" and re.fullmatch(r"Execution Time: [\d.]+ ms", time)
    with refused("22012"):
        cluster.sql("EXPLAIN ANALYZE SELECT 1 / tick FROM events")


def test_geofences_are_postgresqls(oracle):
    random = Random(1)
    corners = lambda: [f"{random.randrange(11)},{random.randrange(11)}" for _ in range(random.randrange(1, 8))]  # noqa: E731
    forms = [
        lambda it: f"(({'), ('.join(it)}))",
        lambda it: f"({'),('.join(it)})",
        lambda it: f"({','.join(it)})",
        ",".join,
    ]
    zones = ", ".join(f"({id}, '{random.choice(forms)(corners())}')" for id in range(40))
    oracle.run(EVENTS, FILL, "CREATE TABLE zones (zone int, shape text)", f"INSERT INTO zones VALUES {zones}")
    oracle.postgres.execute("CREATE EXTENSION IF NOT EXISTS earthdistance CASCADE")
    for query in [
        "SELECT zone, id FROM zones JOIN events ON point(lon, lat) <@ shape::polygon",
        "SELECT id, polygon '((0,0),(8,0),(8,8))' @> point(lon, kind) FROM events",
        """SELECT earth_distance(ll_to_earth(lat * 8, lon * 30), ll_to_earth(kind, -2)),
            point(lon * 30, lat) <@> point(-9, 2) FROM events""",
    ]:
        oracle.same_as_read_and_view(query)
    oracle.postgres.execute("DROP EXTENSION cube CASCADE")


def test_other_engines_syntax_is_refused_with_what_works(cluster):
    cluster.sql(EVENTS)
    for statement, advice in [
        ("CREATE TABLE w (ts timestamptz, WATERMARK FOR ts AS ts - interval '5 minutes')", "leave it out"),
        (
            "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM events GROUP BY usr EMIT ON WINDOW CLOSE",
            "window_end < now",
        ),
        ("CREATE MATERIALIZED VIEW v AS SELECT id FROM events EMIT CHANGES", "SUBSCRIBE"),
        ("SELECT 1 FROM events a LEFT JOIN events FOR SYSTEM_TIME AS OF proctime() ON true", "ASOF JOIN"),
        ("SELECT last_value(lat ORDER BY tick) FROM events", "arg_max"),
        ("SELECT approx_percentile(0.9, 0.01) WITHIN GROUP (ORDER BY lat) FROM events", "percentile_cont"),
        ("SELECT first_value(tick) OVER (ORDER BY tick SESSION WITH GAP interval '45 minutes') FROM events", "lag"),
        ("SELECT 1 FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(tick), INTERVAL '1' HOUR))", "TUMBLE(relation"),
        ("SELECT 1 FROM TABLE(SESSION(TABLE events PARTITION BY usr, DESCRIPTOR(tick), INTERVAL '1' HOUR))", "lag"),
        (
            """SELECT * FROM events MATCH_RECOGNIZE (ORDER BY tick MEASURES first(a.tick) AS t
                PATTERN (a{3,}) DEFINE a AS a.tick = 0)""",
            "lag",
        ),
        ("SELECT 1 FROM events WHERE mz_now() <= tick", "write now"),
        (
            "SELECT ST_DWithin(ST_MakePoint(lon, lat)::geography, ST_MakePoint(1, 2)::geography, 500) FROM events",
            "earth_distance",
        ),
        ("SELECT * FROM read_parquet('a.parquet')", "COPY"),
        ("SELECT json_value('1', '$' DEFAULT 2 ON EMPTY)", "coalesce"),
    ]:
        with refused("0A000", advice):
            cluster.sql(statement)
