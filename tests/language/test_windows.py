"""Random window functions with IGNORE NULLS, DISTINCT and EXCLUDE, as views and as reads, under changes and kills.

PostgreSQL has EXCLUDE alone. For the other two it is asked for each frame as an array, and DuckDB confirms
what they mean. `WINDOW_SEEDS=0..50` runs more seeds.
"""

import os
import signal
from collections import Counter
from random import Random

import duckdb
import pytest

from harness import churn, outcome, recover, refused
from harness.oracle import assert_same
from shop import orders

VALUES = [
    "quantity",
    "status",
    "price",
    "weight",
    "CASE WHEN customer % 60 = 0 THEN id END",
    "CASE WHEN rush THEN customer % 9 END",
]
#: Each key of an order, with offsets for RANGE.
KEYS = {
    "placed": ["interval '3 hours'", "interval '10 minutes'"],
    "quantity": [2, 0],
    "id / 7": [9, 1],
    "price": [150, 20.5],
}


def draw_frame(random, unit, offsets):
    ends = ["UNBOUNDED PRECEDING"] * 3 + [*(f"{it} PRECEDING" for it in offsets), "CURRENT ROW"]
    ends += [f"{it} FOLLOWING" for it in reversed(offsets)] + ["UNBOUNDED FOLLOWING"] * 2
    start = random.randrange(len(ends) - 2)
    exclusion = random.choice([""] * 4 + [f"EXCLUDE {it}" for it in ["CURRENT ROW", "GROUP", "TIES", "NO OTHERS"]])
    return f"{unit} BETWEEN {ends[start]} AND {ends[random.randrange(max(3, start), len(ends))]} {exclusion}"


def draw_call(random, window, key):
    """A call over a `window` ordered by `key`; and for PostgreSQL, a call and what to make of its result, `x`."""
    value, place = random.choice(VALUES), random.randrange(1, 4)
    kind = random.choice(["fold", "fold", "distinct", "distinct", "row", "not null", "neighbour"])
    unit = random.choice(["ROWS", "GROUPS", "RANGE"]) if kind in ("fold", "distinct") else "ROWS"
    window += ", id" * (unit == "ROWS")
    over = f"OVER ({window} {draw_frame(random, unit, KEYS[key] if unit == 'RANGE' else [4, 1])})"
    fold = random.choice(["count", "min", "max"] + ["sum", "avg"] * (value != "status"))
    only = "FILTER (WHERE id % 3 > 0)" * (random.random() < 0.2)
    present = f"array_agg({value}) FILTER (WHERE {value} IS NOT NULL)"
    name, arguments, index = random.choice(
        [("first_value", value, 1), ("last_value", value, "cardinality(x)"), ("nth_value", f"{value}, {place}", place)]
    )
    if kind == "neighbour":
        name, side = random.choice(
            [("lag", "UNBOUNDED PRECEDING AND 1 PRECEDING"), ("lead", "1 FOLLOWING AND UNBOUNDED FOLLOWING")]
        )
        index = place if name == "lead" else f"cardinality(x) + 1 - {place}"
        ours = f"{name}({value}, {place}, '7') IGNORE NULLS OVER ({window})"
        return ours, f"{present} OVER ({window} ROWS BETWEEN {side})", f"coalesce(x[{index}], '7')"
    return {
        "fold": (f"{fold}({value}) {only} {over}",) * 2 + ("x",),
        "distinct": (
            f"{fold}(DISTINCT {value}) {only} {over}",
            f"array_agg({value}) {only} {over}",
            f"(SELECT {fold}(DISTINCT e) FROM unnest(x) e)",
        ),
        "row": (f"{name}({arguments}) RESPECT NULLS {over}", f"{name}({arguments}) {over}", "x"),
        "not null": (f"{name}({arguments} IGNORE NULLS) {over}", f"{present} {over}", f"x[{index}]"),
    }[kind]


def draw_view(random):
    """Its query, and PostgreSQL's."""
    key, direction = random.choice(list(KEYS)), random.choice(["", "DESC", "NULLS FIRST"])
    partition = random.choice(["", "", "PARTITION BY rush", "PARTITION BY customer % 40"])
    calls = [draw_call(random, f"{partition} ORDER BY {key} {direction}", key) for _ in range(random.randrange(1, 4))]
    ours = ", ".join(f"({call})::text AS x{at}" for at, (call, _, _) in enumerate(calls))
    framed = ", ".join(f"{call} AS x{at}" for at, (_, call, _) in enumerate(calls))
    results = ", ".join(
        f"(SELECT ({result})::text FROM (SELECT x{at}) it (x)) AS x{at}" for at, (_, _, result) in enumerate(calls)
    )
    return f"SELECT id, {ours} FROM orders", f"SELECT id, {results} FROM (SELECT id, {framed} FROM orders) framed"


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("WINDOW_SEEDS", "0..3").split(".."))))
def test_random_windows_equal_postgres(oracle, seed):
    random, cluster = Random(seed), oracle.cluster
    views = {f"v{number}": draw_view(random) for number in range(14)}
    [feed] = oracle.load(orders(700))
    oracle.postgres.execute("SET jit = off")
    oracle.expect_views({name: theirs for name, (_, theirs) in views.items()})
    with churn(feed, through_faults=True):
        for name, (ours, _) in views.items():
            cluster.create_view(name, ours)
        victim = cluster.workers[-1]
        cluster.stop(victim, signal.SIGKILL)
        cluster.revive(victim)
        cluster.await_ready(*views)
    oracle.check_at_rest()
    # One change alone makes a long partition be computed in segments.
    for _ in range(12):
        recover(feed)
    oracle.check_at_rest()
    with cluster.connect() as connection:
        for name, (ours, _) in views.items():
            assert_same(outcome(connection, ours), outcome(connection, f"SELECT * FROM {name}"), ours)


def test_ignore_nulls_and_distinct_mean_what_they_do_in_duckdb(cluster):
    setup = [
        "CREATE TABLE t (id int PRIMARY KEY, k int, n int, s text)",
        """INSERT INTO t SELECT g, g % 3, CASE WHEN g * g % 11 < 4 THEN g % 7 END,
            CASE WHEN g % 5 > 1 THEN 'v' || g % 4 END
            FROM generate_series(1, 90) AS numbers (g)""",
    ]
    calls = [
        f"{call} IGNORE NULLS) OVER w" for call in ["lag(n", "lead(s, 2", "lag(n, 0", "lag(n, -1", "lead(n, 3, id"]
    ]
    calls += [f"{call} IGNORE NULLS) OVER (w {{0}})" for call in ["first_value(n", "last_value(s", "nth_value(n, 2"]]
    calls += [
        f"{call} OVER (w {{0}})" for call in ["count(DISTINCT s)", "sum(DISTINCT n)", "round(100 * var_pop(DISTINCT n)"]
    ]
    calls[-1] += ")::int"
    frames = [
        "",
        "ROWS BETWEEN 3 PRECEDING AND 2 FOLLOWING",
        "RANGE BETWEEN 9 PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW",
    ]
    cluster.sql(*setup)
    with duckdb.connect() as reference:
        reference.execute("; ".join(setup))
        for number, frame in enumerate(frames):
            columns = ", ".join(f"{call.format(frame)} AS c{at}" for at, call in enumerate(calls))
            query = f"SELECT id, {columns} FROM t WINDOW w AS (PARTITION BY k ORDER BY id)"
            cluster.sql(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
            for read in query, f"SELECT * FROM v{number}":
                assert Counter(map(tuple, cluster.sql(read))) == Counter(reference.execute(query).fetchall()), read


def test_lists_of_distinct_values_are_in_order_and_equal_rows_count_once(cluster):
    cluster.sql(
        "CREATE TABLE t (k int, s text)", "INSERT INTO t VALUES (1, 'b'), (1, 'b'), (1, 'a'), (2, NULL), (3, 'a')"
    )
    views = {
        """SELECT DISTINCT k, array_agg(DISTINCT s) OVER w, string_agg(DISTINCT s, '-') OVER w FROM t
            WINDOW w AS (ORDER BY k RANGE 1 PRECEDING)""": [
            (1, ["a", "b"], "a-b"),
            (2, ["a", "b", None], "a-b"),
            (3, ["a", None], "a"),
        ],
        """SELECT count(DISTINCT s) OVER (w ROWS UNBOUNDED PRECEDING) AS a, row_number() OVER w,
            count(DISTINCT s) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS b FROM t
            WINDOW w AS (ORDER BY k, s)""": [
            (1, 1, 2),
            (2, 2, 2),
            (2, 3, 2),
            (2, 4, 1),
            (2, 5, 1),
        ],
    }
    for number, (query, rows) in enumerate(views.items()):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
        for read in query, f"SELECT * FROM v{number}":
            assert sorted(map(tuple, cluster.sql(read))) == rows, read


def test_an_exclusion_is_kept_in_stored_queries(oracle):
    total = "sum(n) OVER (ORDER BY n RANGE BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES)"
    oracle.run("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1), (2), (2)")
    oracle.run(f"CREATE VIEW v AS SELECT {total} FROM t")
    oracle.run("ALTER TABLE t RENAME TO u", f"CREATE TABLE copy AS SELECT n, {total} FROM u GROUP BY n")
    oracle.run("SELECT * FROM v", "SELECT * FROM copy", f"SELECT DISTINCT {total} FROM u ORDER BY {total}")
    oracle.same_as_read_and_view(
        oracle.cluster.value("SELECT pg_get_viewdef('v'::regclass)").replace("public.", "").rstrip(";")
    )


def test_what_takes_no_null_treatment_is_refused_with_the_spelling_that_works(cluster):
    cluster.sql("CREATE TABLE t (n int)")
    for call in ["array_agg(n IGNORE NULLS)", "sum(n) IGNORE NULLS OVER ()", "abs(n) RESPECT NULLS"]:
        with refused("0A000", "FILTER (WHERE x IS NOT NULL)"):
            cluster.sql(f"SELECT {call} FROM t")
    with refused("0A000", "no aggregate"):
        cluster.sql("SELECT lag(DISTINCT n) OVER () FROM t")
    with refused("42601"):
        cluster.sql("SELECT sum(n) OVER (ROWS 1 PRECEDING EXCLUDE NO n) FROM t")
