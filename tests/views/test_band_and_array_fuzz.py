"""Random subqueries and joins over bands and arrays, as views and reads, against PostgreSQL under changes and a kill.

Values are drawn from few, so that rows tie and lie on the ends of bands. `BAND_SEEDS=0..50` runs more seeds.
"""

import os
import signal
from datetime import datetime, timedelta
from random import Random

import pytest

from harness import patiently
from harness.oracle import assert_same, outcome

SEEDS = range(*map(int, os.environ.get("BAND_SEEDS", "0..2").split("..")))
VIEWS = 24
#: The ends of months, and the days on which New York's clocks change.
DAYS = [datetime(2024, *day) for day in [(1, 30), (2, 29), (3, 9), (3, 10), (3, 30), (11, 2), (11, 3)]]
FRACTIONS = ["0", "-0.0", "1", "1.0", "1.00", "1.5", "2", "2.50", "-1", "3", "NaN", "Infinity"]
WORDS = ["a", "A", "b", "b ", "", "NULL", "é", "a,b", '"', "{"]
SPANS = ["1 day", "24 hours", "1 month", "30 days", "0", "1 hour"]


def draw_time(random):
    return random.choice(DAYS) + timedelta(
        minutes=30 * random.randrange(70), microseconds=random.choice([0] * 7 + [1, -1])
    )


def one_of(values):
    return lambda random: random.choice(values)


def array_of(values):
    def draw(random):
        elements = [random.choice([*values, None]) for _ in range(random.choice([0, 1, 1, 2, 2, 3, 5]))]
        return (
            "{" + ",".join("NULL" if it is None else '"' + str(it).replace('"', '\\"') + '"' for it in elements) + "}"
        )

    return draw


#: Each column's type, and how its values are drawn.
COLUMNS = {
    "k": ("int", one_of([0] * 5 + [1, 2, 3])),
    "flag": ("boolean", one_of([True, False])),
    "small": ("smallint", one_of(range(-3, 9))),
    "n": ("int", one_of(range(-9, 30))),
    "big": ("bigint", one_of(range(-9, 30))),
    "far": ("bigint", one_of([-(2**63), 1 - 2**63, -1, 0, 1, 2**63 - 2, 2**63 - 1])),
    "exact": ("numeric", one_of(FRACTIONS[:-2])),
    "price": ("numeric(6,2)", one_of(FRACTIONS[:-2])),
    "approx": ("float8", one_of(FRACTIONS)),
    "word": ("text", one_of(WORDS)),
    "padded": ("char(4)", one_of(WORDS)),
    "span": ("interval", one_of(SPANS)),
    "day": ("date", lambda random: draw_time(random).date()),
    "at": ("timestamp", draw_time),
    "zoned": ("timestamptz", lambda random: f"{draw_time(random)}+00"),
    "ints": ("int[]", array_of(range(-1, 7))),
    "bigs": ("bigint[]", array_of(range(9))),
    "exacts": ("numeric[]", array_of(FRACTIONS[:-2])),
    "approxes": ("float8[]", array_of(FRACTIONS)),
    "words": ("text[]", array_of(WORDS)),
    "spans": ("interval[]", array_of(SPANS)),
}
INTERVALS = [
    "0",
    "1 microsecond",
    "30 minutes",
    "-2 hours",
    "5 hours",
    "1 day",
    "24 hours",
    "-1 day",
    "1 day -1 hour",
    "1 month",
]
INTEGERS, TIMES = ["small", "n", "big", "id"], ["day", "at", "zoned"]
#: Columns that can be compared, and amounts that can be added to them.
SCALES = [
    *[(INTEGERS, ["0", "1", "2", "5", "(-3)", "20", "3000000000"])] * 3,
    *[(TIMES, [f"interval '{it}'" for it in INTERVALS])] * 4,
    (["day"], ["0", "1", "2", "(-1)", "30"]),
    (["exact", "price", "approx", "small"], ["0", "0.5", "1", "(-1.5)"]),
    (["far"], []),
]
#: Columns of elements, and of arrays of those.
ELEMENTS = [
    *[(["small", "n", "big"], ["ints", "bigs"])] * 3,
    (["exact", "price", "small"], ["exacts"]),
    (["approx", "small"], ["approxes"]),
    (["word", "padded"], ["words"]),
    (["span"], ["spans"]),
]
AGGREGATES = [
    *["count(*)"] * 4,
    *(f"{fold}(b.{column})" for fold in ["count", "min", "max"] for column in ["n", "word", "at", "price"]),
    *(f"{fold}(b.{column})" for fold in ["sum", "avg"] for column in ["small", "big", "exact", "price", "span"]),
    *(f"count(DISTINCT b.{column})" for column in ["small", "exact", "approx", "padded", "span", "exacts"]),
    "sum(DISTINCT b.small)",
    "max(b.approx) + 0",
    "sum(b.n * b.small)",
    "sum(100 / nullif(b.n, 0))",
    "count(*) FILTER (WHERE b.flag)",
    "bool_or(b.flag)",
    "coalesce(sum(b.n), -1) + count(*)",
    "count(*) + a.small",
    "sum(b.n - a.n)",
    "round(stddev(b.n), 6)",
    "array_agg(b.id ORDER BY b.id)",
]
KEYS = ["b.k = a.k"] * 4 + ["b.k IS NOT DISTINCT FROM a.k", "a.exact = b.price", "b.flag = a.flag", "b.small = a.big"]
OTHER_TESTS = ["b.id <> a.id", "a.small <> b.big"] * 2 + [
    "b.exact <> a.price",
    "b.flag",
    "a.flag",
    "b.n > 3",
    "(a.flag OR b.flag)",
]
GUARDS = ["a.flag", "a.at < now() - interval '1 hour'", "a.zoned > now()", "a.n > 5"]


def draw_band(random):
    columns, amounts = random.choice(SCALES)
    own = random.choice(columns)
    a, b = f"a.{own if random.random() < 0.6 else random.choice(columns)}", f"b.{own}"
    comparisons = random.choice(
        [[">", "<"], [">=", "<="], [">", "<="], [">=", "<"]] * 2 + [["<"], ["<="], [">"], [">="]]
    )

    def draw_end(comparison):
        if not amounts:
            return f"{b} {comparison} {a}"
        amount = random.choice(amounts)
        outward, inward = "-+" if ">" in comparison else "+-"
        flipped = comparison.translate(str.maketrans("<>", "><"))
        spellings = [f"{b} {comparison} {a} {outward} {amount}"] * 4 + [
            f"{b} {comparison} {a}",
            f"{b} {comparison} {a} {inward} {amount}",
            f"{a} {flipped} {b} {inward} {amount}",
            f"{b} + {random.choice(amounts)} {comparison} {amount} + {a}",
        ]
        if columns != TIMES or not a.endswith("day") or not b.endswith("day"):
            sign = outward.strip("+")
            spellings += [f"{b} - {a} {comparison} {sign}{amount}", f"{a} - {b} {flipped} {inward.strip('+')}{amount}"]
            if columns == TIMES:
                seconds = random.choice(["0", "1800", "86400", "7200.0000005"])
                spellings += [f"extract(epoch FROM {b} - {a}) {comparison} {sign}{seconds}"] * 2
            elif "<" in comparison:
                spellings += [f"abs({b} - {a}) {comparison} {amount}"]
        return random.choice(spellings)

    return [draw_end(comparison) for comparison in comparisons]


def draw_array_test(random):
    elements, arrays = random.choice(ELEMENTS)
    (x, y), array = random.sample("ab", 2), random.choice(arrays)
    element, other = random.choice(elements), random.choice(elements)
    kind, operator = COLUMNS[array][0], random.choice(["@>", "<@", "&&"])
    searched = random.choice([f"{x}.{array}"] * 4 + [f"{x}.{array}[2:]", f"({x}.{array} || {x}.{array})"])
    theirs = [f"{y}.{array}"] * 3 + [f"ARRAY[{y}.{element}]::{kind}", f"ARRAY[{y}.{element}, {y}.{other}]::{kind}"]
    if kind == "int[]":
        theirs += [f"ARRAY[{y}.n]", f"ARRAY[{y}.n, {y}.k]", f"ARRAY[1, {y}.k]"]
    tests = [f"{y}.{element} = ANY ({searched})"] * 2 + [f"{searched} {operator} {random.choice(theirs)}"] * 4
    tests += [
        f"{random.choice(theirs)} {operator} {searched}",
        f"{y}.{element} = ANY (ARRAY[{x}.{element}, {x}.{other}])",
    ]
    return [random.choice([*tests * 3, f"NOT ({random.choice(tests)})", f"({random.choice(tests)}) IS NOT FALSE"])]


def draw_query(random, draw_tests):
    def draw_condition():
        tests = draw_tests(random)
        for choices, chance in (KEYS, 0.45), (KEYS, 0.1), (OTHER_TESTS, 0.35):
            tests += [random.choice(choices)] * (random.random() < chance)
        tests += random.choice([draw_band, draw_array_test])(random) * (random.random() < 0.1)
        random.shuffle(tests)
        return " AND ".join(tests)

    equal_rows = f"(SELECT id / 9 AS id, {', '.join(COLUMNS)} FROM t, generate_series(1, 2) WHERE id % 2 = 0)"
    a, b = (f"{random.choice(['t', 't', 't', 'u', equal_rows])} {name}" for name in "ab")
    on, guard, outer = draw_condition(), random.choice(GUARDS), random.choice(["", "LEFT", "RIGHT"])
    rows, negation = f"FROM {b} WHERE {on}", random.choice(["", "NOT"])
    first, second = random.sample(AGGREGATES, 2)
    return random.choice(
        [f"SELECT a.id, (SELECT {first} {rows}) AS x FROM {a}"] * 4
        + [f"SELECT a.id, b.id AS x FROM {a} {outer} JOIN {b} ON {on}"] * 3
        + [
            f"SELECT a.k, count(*), count(b.id) AS x, sum(b.n) FROM {a} {outer} JOIN {b} ON {on} GROUP BY 1",
            f"""SELECT a.id, (SELECT {first} {rows}) AS x,
                (SELECT {second} FROM {b} WHERE {draw_condition()}) AS y FROM {a}""",
            f"SELECT a.id, CASE WHEN {guard} THEN (SELECT {first} {rows}) END AS x FROM {a}",
            f"SELECT a.id FROM {a} WHERE {guard} AND a.small < (SELECT count(*) {rows})",
            f"SELECT a.id, s.* FROM {a}, LATERAL (SELECT {first} AS x, {second} AS y {rows}) s",
            f"""SELECT a.id, s.* FROM {a}
                LEFT JOIN LATERAL (SELECT {first} AS x {rows} HAVING count(*) > 2) s ON a.n > 0""",
            f"SELECT a.id, (SELECT {first} {rows} GROUP BY b.id > NULL::int) AS x FROM {a}",
            f"SELECT a.id, (SELECT {first} {rows} HAVING count(*) < 3) AS x FROM {a}",
            f"SELECT DISTINCT a.k, (SELECT count(*) {rows}) AS x FROM {a}",
            f"SELECT a.id, a.small {negation} IN (SELECT b.small {rows}) AS x FROM {a}",
            f"SELECT a.id, a.n > ALL (SELECT max(b.n) {rows}) AS x FROM {a}",
            f"SELECT a.id, {negation} EXISTS (SELECT {rows}) AS x FROM {a}",
            f"SELECT a.id FROM {a} WHERE {negation} EXISTS (SELECT {rows})",
            f"SELECT a.id FROM {a} WHERE {guard} AND {negation} EXISTS (SELECT {rows})",
            f"SELECT a.id FROM {a} WHERE {guard} OR {negation} EXISTS (SELECT {rows})",
        ]
    )


def draw_value(random, column):
    return "NULL" if random.random() < 0.1 else f"'{COLUMNS[column][1](random)}'"


def draw_insert(random, table, ids):
    rows = (f"({id}, {', '.join(draw_value(random, column) for column in COLUMNS)})" for id in ids)
    return f"INSERT INTO {table} VALUES {', '.join(rows)} ON CONFLICT DO NOTHING"


def draw_change(random):
    table, which = random.choice("tttu"), f"id % {random.choice([5, 17, 90])} = {random.randrange(5)}"
    values = ", ".join(f"{column} = {draw_value(random, column)}" for column in random.sample(list(COLUMNS), 8))
    return random.choice(
        [
            draw_insert(random, table, random.sample(range(90), 12)),
            f"UPDATE {table} SET {values} WHERE {which}",
            f"DELETE FROM {table} WHERE {which}",
        ]
    )


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("draw_tests", [draw_band, draw_array_test], ids=["bands", "arrays"])
def test_random_views_and_reads_equal_postgres(oracle, draw_tests, seed):
    random, cluster = Random(seed), oracle.cluster
    zone = f"SET TIME ZONE '{['UTC', 'America/New_York'][seed % 2]}'"
    columns = ", ".join(f"{name} {kind}" for name, (kind, _) in COLUMNS.items())
    oracle.run(f"CREATE TABLE t (id int PRIMARY KEY, {columns})", f"CREATE TABLE u (id int PRIMARY KEY, {columns})")
    oracle.run(draw_insert(random, "t", range(70)), draw_insert(random, "u", range(25)))
    oracle.postgres.execute(f"SET jit = off; {zone}")
    views = {f"v{number}": draw_query(random, draw_tests) for number in range(VIEWS)}
    for name, query in views.items():
        # With `always`, the rewrites for large tables are used on small ones too.
        broadcasts = f"SET broadcast_joins = {random.choice(['auto', 'always'])}"
        cluster.sql(zone, broadcasts, f"CREATE MATERIALIZED VIEW {name} AS {query}")

    def check(with_reads=False):
        with cluster.connect() as connection:
            connection.execute(zone)
            for name, query in views.items():
                expected = outcome(oracle.postgres, query)
                assert expected.sqlstate is None, expected.message
                for read in [f"SELECT * FROM {name}"] + [query] * with_reads:
                    assert_same(outcome(connection, read), expected, f"{name}: {query}")

    check(with_reads=True)
    for step in range(4):
        if step == 2:
            victim = cluster.workers[-1]
            cluster.stop(victim, signal.SIGKILL)
            cluster.revive(victim)
        for change in [draw_change(random) for _ in range(4)]:
            patiently(cluster.sql, change)
            oracle.postgres.execute(change)
        check()
    oracle.run("DELETE FROM t")
    check()
