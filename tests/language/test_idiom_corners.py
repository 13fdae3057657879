"""The planner's rewrites, percentiles and windows against PostgreSQL, on NULLs, ties, extreme values and errors."""

import random

import pytest

from harness import outcome
from harness.oracle import assert_same

VALUES = {
    "g int": ["0", "1", "2"],
    "x int": ["-2147483648", "2147483647", *map(str, range(-3, 9))],
    "y int": list(map(str, range(-2, 6))),
    "b bigint": ["-9223372036854775808", "9223372036854775807", "0", "1", "-1"],
    "f float8": ["NaN", "Infinity", "-Infinity", "0", "1.5", "-2", "3"],
    "d numeric(8,2)": ["0", "1", "-1.5", "2.25"],
    "s text": ["", "a", "NULL", "a,b", '"', "{}", "\\", " a"],
    "c varchar(3)": ["", "a", "ab", "b"],
    "i interval": ["1 day", "25 hours", "-1 month", "0"],
    "o bool": ["t", "f"],
    "dt date": ["1970-01-01", "2000-01-01", "1999-12-31", "2000-01-03"],
    "j jsonb": ["1", "null", '"a"', "[1]", "{}"],
    "a int[]": ["{}", "{1}", "{10,2}", "{9}", "{NULL}"],
}
ORDERED = ["x", "b", "f", "d", "s", "c", "i", "dt"]
WHOLE = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
FEW = "(SELECT * FROM t WHERE id % 25 = 0)"
RANGES = "(SELECT p.id, p.{0} AS low, q.{0} AS high FROM t p JOIN t q ON q.id = p.id + 1 AND p.id % 20 = 0) r"
FRAMES = [
    "",
    "ROWS 2 PRECEDING",
    "ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND 2 FOLLOWING",
]
PEER_FRAMES = [
    "",
    "RANGE 2 PRECEDING",
    "RANGE BETWEEN 3 FOLLOWING AND 5 FOLLOWING",
    "RANGE BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING",
    "RANGE BETWEEN UNBOUNDED PRECEDING AND 2 FOLLOWING",
    "RANGE CURRENT ROW",
    "GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING",
    "GROUPS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING",
]


def each(template, columns=(*ORDERED, "o", "a")):
    return [template.format(column) for column in columns]


QUERIES = {
    "lists": [
        *each("SELECT g, (array_agg({0} ORDER BY y DESC, id))[2] AS p FROM t GROUP BY g", [*ORDERED, "j"]),
        *each("SELECT g, (array_agg(DISTINCT {0} ORDER BY {0} DESC))[2:3] AS p FROM t GROUP BY g", ORDERED),
        *each("SELECT y, cardinality(array_agg(DISTINCT {0}) FILTER (WHERE o)) FROM t GROUP BY y", ORDERED),
        *each("SELECT {0}, (array_agg(id ORDER BY id) FILTER (WHERE y = 1))[1] AS p, count(*) FROM t GROUP BY 1"),
        *each(
            "SELECT g, {0} AS p FROM (SELECT g, array_agg(x ORDER BY id) AS l FROM t GROUP BY g) q",
            ["l[3:]", "l[-1:2]", "(l[2:5])[2]", "l[g + 1]", "l[2:1]", "l[NULL:2]", "cardinality(l[:4])", "l[g:3]"],
        ),
        "SELECT g, (array_agg(9 / (id - 400) ORDER BY id))[1] FROM t GROUP BY g",
        "SELECT g, cardinality(array_agg(9 / (id - 400))) FROM t GROUP BY g",
        "SELECT (array_agg(9 / y ORDER BY id) FILTER (WHERE y <> 0))[1] FROM t",
        "SELECT (array_agg(id ORDER BY 9 / y, id) FILTER (WHERE y <> 0))[1] FROM t",
        "SELECT g, o, cardinality(array_agg(x)), (array_agg(x ORDER BY id))[1] FROM t GROUP BY CUBE (g, o)",
        "SELECT y, string_agg(DISTINCT s, ',' ORDER BY s) FILTER (WHERE x = 1) FROM t GROUP BY y",
        "SELECT 1 AS k, (array_agg(x ORDER BY id))[1] FROM t WHERE id > 399 GROUP BY 1",
        "SELECT l[1] FROM (SELECT DISTINCT array_agg(o ORDER BY id) AS l FROM t GROUP BY x) q",
    ],
    "distinct counts": [
        *each("SELECT y, count(DISTINCT {0}) FILTER (WHERE o) AS p, count(DISTINCT {0}) FROM t GROUP BY y"),
        *each("SELECT {0}, count(DISTINCT y) FILTER (WHERE o) AS p, sum(DISTINCT y), count(*) FROM t GROUP BY 1"),
        "SELECT count(DISTINCT y) FILTER (WHERE o) AS p, count(DISTINCT y) FROM t WHERE id > 399",
        "SELECT g, count(DISTINCT 1) FILTER (WHERE id > 399) AS p, count(DISTINCT 1) FROM t GROUP BY ROLLUP (g)",
    ],
    "partitions": [
        "SELECT id, max(id) OVER (PARTITION BY x IS NULL, o) FROM t",
        *each("SELECT DISTINCT {0}, count(*) OVER (PARTITION BY {0}) FROM t", [*ORDERED, "o", "a", "j"]),
        *each("SELECT id, min({0}) OVER (PARTITION BY g) FROM t", ORDERED),
        *each(f"SELECT id, last_value({{0}}) OVER (PARTITION BY g ORDER BY {{0}} NULLS FIRST {WHOLE}) FROM t"),
        """SELECT id, first_value(id) OVER (PARTITION BY g ORDER BY id) AS p,
            first_value(id) OVER (PARTITION BY g ORDER BY id DESC) AS q, max(id) OVER (PARTITION BY o) FROM t""",
        "SELECT sum(9 / y) FROM (SELECT y, min(abs(y)) OVER () AS m FROM t) q WHERE y > m",
        "SELECT n, avg(d), bool_and(o), count(x) FROM (SELECT *, count(*) OVER (PARTITION BY g) n FROM t) q GROUP BY n",
        "SELECT count(*), max(n) FROM (SELECT id, count(*) OVER () AS n FROM t) q WHERE id > 399",
        f"""SELECT n, k, count(*) FROM {FEW} p
            LEFT JOIN (SELECT id, 1 AS k, count(*) OVER (PARTITION BY g) n FROM t) q ON q.id = p.x GROUP BY 1, 2""",
        """SELECT DISTINCT n, sum(n) OVER (PARTITION BY o)
            FROM (SELECT *, count(*) OVER (PARTITION BY g) n FROM t) q WHERE y > 0""",
    ],
    "joins": [
        *each("SELECT id, (SELECT max({0}) FROM t p WHERE p.g = t.g AND p.{0} < t.{0}) FROM t", ORDERED),
        *each("SELECT id, (SELECT min({0}) FROM t p WHERE p.{0} >= t.{0}) FROM t", ORDERED),
        *each(f"SELECT p.g, max(t.{{0}}) FROM {FEW} p LEFT JOIN t ON t.{{0}} < p.{{0}} GROUP BY 1", ORDERED),
        *each(
            f"""SELECT t.id, r.id AS k FROM t JOIN {RANGES}
                ON ({{0}} >= low OR low IS NULL) AND ({{0}} < high OR high IS NULL)""",
            ORDERED,
        ),
        *each(
            f"SELECT t.id, r.id AS k FROM t LEFT JOIN {RANGES.format('y')} ON {{0}}",
            [
                "(x >= low OR x IS NULL) AND (x < high OR high IS NULL)",
                "(x >= low OR o) AND (x < high OR o)",
                "(x >= low OR o) AND y < high",
                "x >= low AND (x < high OR low > 2)",
                "x BETWEEN low AND high OR low IS NULL",
                "(x >= low OR o) AND (y <= low OR g = 1)",
                "(x >= low OR o) AND x <= low",
            ],
        ),
        "SELECT id, (SELECT coalesce(max(y), -9) FROM t p WHERE p.y < t.x) FROM t",
        "SELECT id, (SELECT max(y) FROM t p WHERE p.y < t.x HAVING max(y) <> 2) FROM t",
        "SELECT id, (SELECT max(y) FROM t p WHERE p.y < t.x AND p.y > t.g) FROM t",
        f"SELECT p.id, max(t.y) FROM {FEW} p JOIN t ON t.y < p.x WHERE t.g <> p.g GROUP BY 1",
        *each(f"SELECT id, (y, {{0}}) NOT IN (SELECT y, {{0}} FROM {FEW} p) AS p FROM t"),
        f"SELECT id, (y, NULL::int, 1) IN (SELECT d, 1, g FROM {FEW} p) AS p FROM t",
        "SELECT id, (y, g) IN (SELECT y, g FROM t WHERE id > 399) AS p FROM t",
    ],
    "ordered sets": [
        *each(
            """SELECT g, percentile_disc(0.3) WITHIN GROUP (ORDER BY {0}) AS p, mode() WITHIN GROUP (ORDER BY {0}) AS q,
                percentile_disc(1) WITHIN GROUP (ORDER BY {0} DESC) AS r, count(*),
                mode() WITHIN GROUP (ORDER BY {0} DESC) FILTER (WHERE y = 1) FROM t GROUP BY ROLLUP (g)"""
        ),
        *each("SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY {0} DESC NULLS FIRST) FROM t", ["x", "d", "f"]),
        "SELECT y, percentile_disc(0.5) WITHIN GROUP (ORDER BY y), mode() WITHIN GROUP (ORDER BY y) FROM t GROUP BY y",
        "SELECT id / 2 AS k, mode() WITHIN GROUP (ORDER BY x), count(*), sum(y) FROM t GROUP BY 1",
        "SELECT id, percentile_disc(0.5) WITHIN GROUP (ORDER BY x) FROM t GROUP BY 1",
        *each(
            f"SELECT {{0}}, percentile_disc(0.5) WITHIN GROUP (ORDER BY t.id), mode() WITHIN GROUP (ORDER BY t.x) "
            f"FROM t JOIN {FEW} p ON p.id = t.y * 25 GROUP BY 1",
            ["p.g", "t.g", "p.id"],
        ),
        f"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY t.id) FROM t LEFT JOIN {FEW} p USING (g)",
        f"SELECT t.o, mode() WITHIN GROUP (ORDER BY t.x) FROM t JOIN {FEW} p USING (g) GROUP BY 1",
        "SELECT mode() WITHIN GROUP (ORDER BY x) FROM (SELECT DISTINCT x, y FROM t) q",
    ],
    "frames": [
        *each(
            "SELECT id, sum(y) OVER w, count(*) OVER w, lag(x, 2) OVER w FROM t WINDOW w AS (ORDER BY id {0})", FRAMES
        ),
        *each("SELECT id, sum(y) OVER (ORDER BY nullif(id / 3, 7) {0}) FROM t", PEER_FRAMES),
        *each("SELECT id, count(y) OVER w, rank() OVER w FROM t WINDOW w AS (ORDER BY -id / 2 DESC {0})", PEER_FRAMES),
        "SELECT id / 4 AS k, lag(id / 4, 3) OVER (ORDER BY id / 4), row_number() OVER (ORDER BY id / 4) FROM t",
    ],
}


def insert(dice, ids):
    def value(choices):
        return "NULL" if dice.random() < 0.15 else f"'{dice.choice(choices)}'"

    rows = ", ".join(f"({number}, {', '.join(map(value, VALUES.values()))})" for number in ids)
    return f"INSERT INTO t VALUES {rows} ON CONFLICT DO NOTHING"


@pytest.mark.parametrize("family", QUERIES)
def test_views_of_awkward_values_equal_their_queries(oracle, family):
    dice, wrong = random.Random(family), {}
    oracle.run(f"CREATE TABLE t (id int PRIMARY KEY, {', '.join(VALUES)})")
    changes = [insert(dice, range(300)), insert(dice, [400]), "DELETE FROM t WHERE id IN (0, 150, 299, 400)"]
    for _ in range(3):
        changes += [insert(dice, dice.sample(range(290, 320), 3)), f"DELETE FROM t WHERE id = {dice.randrange(300)}"]
        changes += [f"UPDATE t SET y = g, g = y % 3 WHERE id IN ({dice.randrange(300)}, {dice.randrange(280, 300)})"]
    with oracle.cluster.connect() as connection:
        for number, query in enumerate(QUERIES[family]):
            if (created := outcome(connection, f"CREATE MATERIALIZED VIEW v{number} AS {query}")).sqlstate:
                wrong[query] = created.message
        for change in [*changes, "DELETE FROM t"]:
            oracle.run(change)
            for number, query in enumerate(QUERIES[family]):
                ours, theirs = outcome(connection, f"SELECT * FROM v{number}"), outcome(oracle.postgres, query)
                try:
                    assert_same(ours, theirs, change[:50])
                except AssertionError as difference:
                    wrong.setdefault(query, str(difference)[:600])
    assert not wrong, "\n".join(f"{query}\n{how}" for query, how in wrong.items())
