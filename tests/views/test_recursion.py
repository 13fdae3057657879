"""Materialized views with `WITH RECURSIVE`, against PostgreSQL. `RECURSION_SEEDS=0..50` runs more random ones."""

import os
import signal
from contextlib import closing
from itertools import islice
from random import Random

import pytest

from harness import patiently, refused, until
from harness.oracle import assert_same, outcome

SEEDS = range(*map(int, os.environ.get("RECURSION_SEEDS", "0..2").split("..")))
NODES = 40
TABLES = [
    "CREATE TABLE nodes (id int PRIMARY KEY, parent int, name text, share numeric, next int[])",
    "CREATE TABLE edges (id int PRIMARY KEY, a int, b int, cost int)",
]
CHAIN = "WITH RECURSIVE r AS (SELECT 0 AS n {} SELECT b FROM r JOIN edges ON a = n) SELECT n FROM r"

#: Each defines `r`, with a column `n`. A node's parent has a lower id, and `edges` and `next` have cycles.
WALKS = """
    SELECT id AS n, id AS root FROM nodes WHERE parent IS NULL {union} SELECT c.id, root FROM nodes c JOIN r ON
        c.parent = n;
    SELECT id AS n, parent, 0 AS depth FROM nodes {union} SELECT n, p.parent, depth + 1 FROM r, nodes p WHERE p.id =
        r.parent;
    SELECT id AS n, name AS path, ARRAY[id] AS ids FROM nodes WHERE id < {few} {union} SELECT id, path || '/' || name,
        ids || id FROM r JOIN nodes ON parent = n;
    SELECT id AS n, share FROM nodes WHERE id < {few} UNION ALL SELECT id, r.share * c.share FROM nodes c JOIN r ON
        parent = n;
    SELECT {few} AS n UNION SELECT b FROM edges JOIN r ON a = n WHERE cost > {few} - 4;
    SELECT a AS first, b AS n FROM edges UNION SELECT first, b FROM r JOIN edges ON a = n;
    SELECT {few} AS n UNION SELECT CASE a WHEN n THEN b ELSE a END FROM r JOIN edges ON a = n OR b = n;
    SELECT {few} AS n UNION SELECT b FROM r JOIN (SELECT a, b FROM edges UNION ALL SELECT b, a FROM edges) e ON a = n;
    SELECT {few} AS n, 0 AS hops {union} SELECT b, hops + 1 FROM r JOIN edges ON a = n WHERE hops < 5;
    SELECT {few} AS n, 0 AS total UNION SELECT b, total + cost FROM r JOIN edges ON a = n AND total + cost < 12;
    SELECT {few} AS n, ARRAY[{few}] AS path UNION ALL SELECT b, path || b FROM r, edges WHERE a = n AND b <> ALL
        (path) AND cardinality(path) < 6;
    SELECT id AS n FROM nodes WHERE id < {few} UNION SELECT b FROM r LEFT JOIN edges ON a = n AND cost < 4;
    SELECT {few} AS n UNION SELECT b FROM r, edges e, nodes d WHERE a = n AND d.id = b AND d.name <> 'c';
    SELECT {few} AS n UNION SELECT b FROM r JOIN edges ON a = n WHERE NOT EXISTS (SELECT FROM nodes WHERE id = b AND
        name = 'a');
    SELECT {few} AS n UNION SELECT unnest(next) FROM r JOIN nodes ON id = n;
    SELECT {few} AS n UNION SELECT id FROM r JOIN nodes ON n = ANY (next);
    SELECT {few} AS n, 0 AS hops UNION ALL SELECT unnest(next), hops + 1 FROM r JOIN nodes ON id = n WHERE hops < 4;
    SELECT {few} AS n UNION SELECT b FROM r JOIN edges ON n BETWEEN a AND a + cost / 3;
    SELECT {few} AS n UNION SELECT (SELECT min(b) FROM edges WHERE a = n) FROM r;
    SELECT {few} AS n UNION SELECT best FROM r JOIN (SELECT a, max(b) AS best FROM edges GROUP BY a) e ON a = n;
    SELECT {few} AS n UNION SELECT e.b FROM r, LATERAL (SELECT b FROM edges WHERE a = n ORDER BY cost, id LIMIT 1) e;
    SELECT id AS n FROM nodes WHERE id < {few} {union} SELECT DISTINCT parent / 2 FROM r JOIN nodes ON id = n WHERE
        parent >= 0;
    SELECT id AS n, 1::bigint AS place FROM nodes WHERE id < 3 {union} SELECT id, rank() OVER (PARTITION BY parent
        ORDER BY name) FROM r JOIN nodes ON parent = n;
    SELECT cost AS n FROM edges {union} SELECT n + 3 FROM r WHERE n < 30;
    SELECT cost AS n, cost::float8 AS x FROM edges UNION SELECT n * 3 % 7, n % 2 + 0.5 FROM r;
    SELECT {few} AS n UNION SELECT id FROM r JOIN nodes ON parent = n WHERE id > (SELECT avg(cost) FROM edges)
"""
READERS = [
    "SELECT * FROM r",
    "SELECT * FROM r",
    "SELECT n % 3 AS bucket, count(*), max(n) FROM r GROUP BY 1",
    "SELECT name, count(*), sum(n) FROM r JOIN nodes ON id = n GROUP BY 1",
    "SELECT id FROM nodes WHERE id NOT IN (SELECT n FROM r WHERE n IS NOT NULL)",
    "SELECT id, n FROM nodes LEFT JOIN r ON id = n",
    "SELECT n FROM r ORDER BY n DESC LIMIT 3",
    "SELECT count(*) FROM r x JOIN r y USING (n)",
    """, s AS (SELECT n FROM r WHERE n < 9 UNION SELECT id FROM s JOIN nodes ON parent = s.n
        WHERE id IN (SELECT n + 1 FROM r)) SELECT * FROM s""",
]
CORRELATED = """SELECT id, (WITH RECURSIVE r AS (SELECT d.id AS n UNION
    SELECT b FROM r JOIN edges ON a = n AND cost > d.id % 3) SELECT count(*) FROM r) FROM nodes d"""


def draw_node(random, id):
    parent = random.choice(["NULL", *[random.randrange(-1, id)] * 3, *[id - 1] * 4])
    next = ",".join(str(random.randrange(NODES)) for _ in range(random.randrange(3)))
    return f"({id}, {parent}, '{random.choice('abcde')}', {random.choice(['0.5', '1', '1.0', '2'])}, '{{{next}}}')"


def draw_edge(random, id):
    a = random.randrange(NODES)
    b = random.choice([a + 1, a + 1, a + 1, a, "NULL", random.randrange(NODES), random.randrange(NODES)])
    return f"({id}, {a}, {b}, {random.randrange(1, 9)})"


def draw_rows(random, table, ids):
    draw, columns = {"nodes": (draw_node, "parent name share next"), "edges": (draw_edge, "a b cost")}[table]
    updates = ", ".join(f"{column} = excluded.{column}" for column in columns.split())
    rows = ", ".join(draw(random, id) for id in ids)
    return f"INSERT INTO {table} VALUES {rows} ON CONFLICT (id) DO UPDATE SET {updates}"


def draw_change(random):
    table, count = random.choice([("nodes", NODES), ("edges", 2 * NODES)])
    deletion = f"DELETE FROM {table} WHERE id % 11 = {random.randrange(11)}"
    return random.choice([deletion, *[draw_rows(random, table, random.sample(range(count), 6))] * 2])


@pytest.mark.parametrize("seed", SEEDS)
def test_random_recursive_views_equal_postgres_under_changes_and_a_kill(oracle, seed):
    random, cluster = Random(seed), oracle.cluster
    oracle.run(*TABLES, draw_rows(random, "nodes", range(NODES)), draw_rows(random, "edges", range(2 * NODES)))
    oracle.postgres.execute("SET jit = off; SET statement_timeout = '60s'")
    queries = [CORRELATED] * (seed % 2)
    for walk in WALKS.split(";")[seed % 2 :: 2]:
        walk = walk.strip().format(union=random.choice(["UNION", "UNION ALL"]), few=random.randrange(1, 8))
        queries.append(f"WITH RECURSIVE r AS ({walk}) {random.choice(READERS)}")
    views = {f"v{number}": query for number, query in enumerate(queries)}

    def change():
        statement = draw_change(random)
        patiently(cluster.sql, statement)
        oracle.postgres.execute(statement)

    for name, query in views.items():
        cluster.create_view(name, query, broadcast_joins=random.choice(["auto", "always"]))
        change()
    for step in range(6):
        if step in (0, 3):
            victim = cluster.workers[-1]
            cluster.stop(victim, signal.SIGKILL)
            cluster.revive(victim)
        for _ in range(3):
            change()
        cluster.await_ready(*views)
        with cluster.connect() as connection:
            for name, query in views.items():
                expected = outcome(oracle.postgres, query)
                assert expected.sqlstate is None, expected.message
                assert_same(outcome(connection, f"SELECT * FROM {name}"), expected, f"{name}: {query}")
    assert [name for name in views if cluster.sql(f"VERIFY MATERIALIZED VIEW {name}")] == []


def link(cluster, first, last):
    cluster.sql(f"INSERT INTO edges SELECT i, i, i + 1, 1 FROM generate_series({first}, {last}) i")


def test_a_cycle_does_not_keep_itself_alive(cluster):
    cluster.sql(*TABLES, "INSERT INTO edges VALUES (0, 0, 1), (1, 1, 2), (2, 2, 3), (3, 3, 1)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {CHAIN.format('UNION')}")
    assert cluster.sql("SELECT * FROM v ORDER BY 1") == [(0,), (1,), (2,), (3,)]
    assert cluster.sql("DELETE FROM edges WHERE a = 0", "SELECT * FROM v") == [(0,)]


@pytest.mark.parametrize("union", ["UNION", "UNION ALL"])
def test_a_view_gets_more_levels_as_its_data_deepens(cluster, union):
    cluster.sql(*TABLES)
    link(cluster, 0, 19)
    with cluster.connect() as connection:
        connection.execute(f"CREATE MATERIALIZED VIEW v AS {CHAIN.format(union)}")
        # A transaction that has read its epoch can't wait for levels, so CREATE must have.
        connection.execute("BEGIN READ ONLY")
        connection.execute("SELECT count(*) FROM edges")
        assert connection.execute("SELECT count(*) FROM v").fetchall() == [(21,)]
    cluster.sql("CREATE MATERIALIZED VIEW deepest AS SELECT max(n) FROM v")
    link(cluster, 20, 39)
    assert cluster.value("SELECT * FROM deepest") == 40
    assert cluster.value("SELECT count(*) FROM v") == 41
    assert cluster.sql("DELETE FROM edges WHERE a = 30", "SELECT * FROM deepest") == [(30,)]


def test_a_view_that_deepens_slowly_is_built_again_before_it_lacks_levels(cluster):
    cluster.sql(*TABLES, f"CREATE MATERIALIZED VIEW v AS {CHAIN.format('UNION ALL')}")
    link(cluster, 0, 12)
    plan = lambda: str(cluster.sql("EXPLAIN MATERIALIZED VIEW v"))  # noqa: E731
    until(lambda: "more than 32 levels" in plan(), "the view has more levels")
    with cluster.connect() as connection:
        link(cluster, 13, 20)
        connection.execute("BEGIN READ ONLY")
        connection.execute("SELECT count(*) FROM edges")
        assert connection.execute("SELECT count(*) FROM v").fetchall() == [(22,)]


def test_a_subscriber_goes_on_through_a_jump_in_depth_and_a_replacement(cluster):
    cluster.sql(*TABLES, f"CREATE MATERIALIZED VIEW v AS {CHAIN.format('UNION ALL')}")
    with cluster.connect() as connection, closing(connection.cursor().stream("SUBSCRIBE v")) as stream:
        changes = ((weight, n) for _, weight, n in stream if weight)
        assert next(changes) == (1, 0)
        link(cluster, 0, 19)
        assert sorted(islice(changes, 20)) == [(1, n) for n in range(1, 21)]
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v AS {CHAIN.format('UNION ALL')} WHERE n <> 18")
        assert next(changes) == (-1, 18)


def test_a_replacement_starts_with_the_levels_of_its_view(cluster):
    cluster.sql(*TABLES)
    link(cluster, 0, 19)
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {CHAIN.format('UNION ALL')}", "DELETE FROM edges")
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v AS {CHAIN.format('UNION')}")
    assert "more than 32 levels" in str(cluster.sql("EXPLAIN MATERIALIZED VIEW v"))


def test_a_view_that_does_not_converge_fails_alone_and_only_while_its_cycle_lasts(cluster):
    cluster.sql(*TABLES, "INSERT INTO edges VALUES (0, 0, 1), (1, 1, 2), (2, 2, 1)")
    cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM edges")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {CHAIN.format('UNION ALL')}")
    with refused("54000", "does not end within 128 levels"):
        cluster.sql("SELECT * FROM v")
    assert cluster.value("SELECT * FROM other") == 3
    assert cluster.sql("DELETE FROM edges WHERE id = 2", "SELECT * FROM v ORDER BY 1") == [(0,), (1,), (2,)]

    # Each level has twice the rows of the one before, so from the 64th on their weights wrap to 0.
    cluster.sql("INSERT INTO edges VALUES (2, 2, 2), (3, 2, 2)")
    with refused("22003", "a join of the view has more than"):
        cluster.sql("SELECT * FROM v")
    assert cluster.sql("DELETE FROM edges WHERE a = 2", "SELECT count(*) FROM v") == [(3,)]


def test_a_view_whose_levels_keep_multiplying_is_given_up_before_it_fills_the_store(launch):
    cluster = launch(workers=1, memory="256MiB")
    paths = """WITH RECURSIVE r AS (SELECT 0 AS n, repeat('-', 4000) AS path UNION ALL
        SELECT b, path || b FROM r JOIN edges ON a = n) SELECT count(*) FROM r"""
    cluster.sql(*TABLES, "INSERT INTO edges SELECT i, i / 4, i % 4 FROM generate_series(0, 15) i WHERE i / 4 < i % 4")
    cluster.sql(
        f"CREATE MATERIALIZED VIEW v AS {paths}", "CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM edges"
    )
    cluster.sql("INSERT INTO edges SELECT i, i / 4, i % 4 FROM generate_series(0, 15) i WHERE i / 4 >= i % 4")
    assert cluster.value("SELECT * FROM other") == 16
    until(lambda: cluster.view("v").state == "failed", "the view has failed")
    assert "may never end" in cluster.view("v").error
    with refused("53000", "may never end"):
        cluster.sql(f"CREATE MATERIALIZED VIEW w AS {paths}")
    cluster.sql("DELETE FROM edges WHERE a >= b", "REFRESH MATERIALIZED VIEW v")
    assert cluster.value("SELECT * FROM v") == 8


def test_a_view_that_is_refused_more_levels_says_why_and_tries_again_when_refreshed(launch):
    cluster = launch(workers=1, memory="256MiB")
    paths = """WITH RECURSIVE r AS (SELECT 0 AS n, repeat('-', 400) AS path UNION ALL
        SELECT b, path || b FROM r JOIN edges ON a = n) SELECT count(*) FROM r"""
    # The paths are as many as Fibonacci's numbers: few in 16 levels, and millions in 32.
    cluster.sql(*TABLES, f"CREATE MATERIALIZED VIEW v AS {paths}")
    cluster.sql("INSERT INTO edges VALUES (0, 0, 1), (1, 1, 0), (2, 1, 1)")
    with refused("53000", "needs more levels, and is refused them: its recursive query may never end"):
        cluster.sql("SELECT * FROM v")
    assert cluster.sql("DELETE FROM edges", "SELECT * FROM v") == [(1,)]
    link(cluster, 0, 19)
    assert cluster.sql("REFRESH MATERIALIZED VIEW v", "SELECT * FROM v") == [(21,)]
    cluster.sql("DROP MATERIALIZED VIEW v; TRUNCATE edges; INSERT INTO edges VALUES (0, 0, 1), (1, 1, 0), (2, 1, 1)")
    with refused("53000", "may never end"):
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {paths}")


@pytest.mark.parametrize(
    "step",
    [
        "SELECT unnest(ARRAY[n, n]) FROM r WHERE n IS NOT NULL",
        "(WITH x AS (SELECT n FROM r) SELECT n FROM x UNION ALL SELECT n FROM x)",
        "(WITH x AS (SELECT id FROM r JOIN nodes ON id = n) SELECT id FROM x UNION ALL SELECT id FROM x)",
    ],
    ids=["unnest", "union", "union of a join"],
)
def test_rows_that_double_without_a_join_of_many_to_many_are_too_many_to_count(launch, step):
    cluster = launch(workers=1)
    cluster.sql(*TABLES, "INSERT INTO nodes (id) VALUES (1)")
    walk = f"SELECT id AS n FROM nodes UNION ALL {step}"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS WITH RECURSIVE r AS ({walk}) SELECT count(*) FROM r")
    with refused("22003", "a level of the view's recursion has more than"):
        cluster.sql("SELECT * FROM v")
    assert cluster.sql("DELETE FROM nodes", "SELECT * FROM v") == [(0,)]


def test_recursions_that_start_from_each_other_add_their_levels_and_do_not_multiply_them(oracle):
    oracle.run(*TABLES, "INSERT INTO nodes (id) VALUES (1), (2)")
    walks = [f"r{i + 1} AS (SELECT n FROM r{i} UNION ALL SELECT n + 1 FROM r{i + 1} WHERE n < 4)" for i in range(5)]
    oracle.same_as_read_and_view(
        f"WITH RECURSIVE r0 AS (SELECT id AS n FROM nodes), {', '.join(walks)} SELECT * FROM r5"
    )


def test_a_row_that_fails_in_a_step_fails_the_view_until_it_is_gone(oracle):
    query = "WITH RECURSIVE r AS (SELECT 0 AS n UNION SELECT b / cost FROM r JOIN edges ON a = n) SELECT * FROM r"
    oracle.run(*TABLES, "INSERT INTO edges VALUES (0, 0, 1, 1), (1, 1, 2, 0), (2, 7, 8, 0)")
    oracle.create_views({"v": query})
    oracle.cluster.await_ready("v")
    assert oracle.same("SELECT * FROM v").sqlstate == "22012"
    oracle.run("UPDATE edges SET cost = 1 WHERE id = 1", "SELECT * FROM v")


def test_union_takes_equal_values_that_look_different_for_one(oracle):
    oracle.run(*TABLES, "INSERT INTO nodes (id, share) VALUES (1, 1.0), (2, 2)")
    for first, step in [("share", "x * 1.0"), ("share::float8 * 0", "-x"), ("ARRAY[share]", "ARRAY[x[1] * 1.0]")]:
        walk = f"SELECT {first} AS x FROM nodes UNION SELECT {step} FROM r"
        oracle.same_as_read_and_view(f"WITH RECURSIVE r AS ({walk}) SELECT x::text FROM r")


def test_the_levels_share_one_index_of_the_edges(cluster):
    cluster.sql(*TABLES)
    link(cluster, 0, 5)
    for union in ["UNION", "UNION ALL"]:
        plan = "\n".join(line for [line] in cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {CHAIN.format(union)}"))
        assert plan.count("an index to be shared") == 1, plan


def test_what_no_view_can_keep_is_refused_with_what_to_write(cluster):
    cluster.sql(*TABLES)
    inner = "WITH RECURSIVE s AS (SELECT n FROM r UNION SELECT b FROM s JOIN edges ON a = n) SELECT n FROM s"
    for step, advice in {
        "(SELECT n + 1 FROM r WHERE n < 3 UNION ALL SELECT 9)": "put other rows in the first term",
        "SELECT b FROM edges LEFT JOIN r ON a = n": "on the left of a LEFT JOIN",
        f"SELECT n FROM ({inner}) x": "define it before that one",
    }.items():
        with refused("0A000", advice):
            cluster.sql(
                f"CREATE MATERIALIZED VIEW v AS WITH RECURSIVE r AS (SELECT 0 AS n UNION {step}) SELECT n FROM r"
            )
