"""Subqueries over a band and joins on arrays, against PostgreSQL under changes and kills."""

import signal

import pytest

from harness import churn, refused
from shop import CUSTOMERS, orders

SAME = "FROM orders p WHERE p.status = o.status"
LAST_DAY = f"{SAME} AND p.placed BETWEEN o.placed - interval '1 day' AND o.placed"
BANDS = [
    "p.placed > o.placed AND p.placed <= o.placed + interval '5 hours'",
    "p.placed > o.placed AND extract(epoch FROM p.placed - o.placed) / 3600 < 5",
    "p.quantity < o.quantity - 3",
    "p.quantity >= o.quantity + 9",
    "o.quantity - p.quantity BETWEEN 2 AND 3",
    "p.quantity > o.quantity AND p.quantity < o.quantity + 1",
    "CASE WHEN p.rush THEN p.quantity > o.quantity + 1 END AND p.quantity < o.quantity + 4",
]
#: Arrays with duplicates and NULLs, and some that are empty or NULL.
TEAMS = """(SELECT id AS team, tier, region,
    CASE WHEN id % 11 > 0 THEN (ARRAY[id, tier, tier * 2, id % 7, id])[:id % 6] END AS members
    FROM customers) t"""
BASKETS = """(SELECT id, quantity,
    CASE WHEN id % 13 > 0 THEN (ARRAY[quantity % 9, customer % 5, quantity % 9])[:id / 2 % 4] END AS items
    FROM orders) b"""
ARRAY_TESTS = ["quantity = ANY (members)", "members @> ARRAY[quantity]", "members && items", "members <@ items"]

VIEWS = {
    "bands": [
        f"SELECT id, (SELECT count(*) {LAST_DAY}) FROM orders o",
        f"""SELECT id, (SELECT count(DISTINCT quantity) {LAST_DAY}), (SELECT avg(price) {LAST_DAY} AND rush)
            FROM orders o""",
        f"SELECT id, (SELECT sum(p.quantity * p.customer) {SAME} AND p.placed < o.placed) FROM orders o",
        f"SELECT id, s.* FROM orders o, LATERAL (SELECT count(*), min(status), max(weight), sum(weight) {LAST_DAY}) s",
        f"""SELECT id, s.* FROM orders o LEFT JOIN LATERAL
            (SELECT sum(DISTINCT quantity) {LAST_DAY} HAVING count(*) > 3) s ON true""",
        """SELECT id, (SELECT max(price) FROM orders p WHERE p.rush IS NOT DISTINCT FROM o.rush
            AND p.quantity > o.quantity + 1
            AND p.quantity - 4 <= o.quantity AND p.quantity < o.quantity + 9) FROM orders o""",
        f"""SELECT id, (SELECT count(*) {SAME} AND p.placed::date BETWEEN o.placed::date - 2
            AND o.placed::date - 1) FROM orders o""",
        f"""SELECT id, (SELECT count(*) {SAME} AND p.placed > o.placed::date - 1 AND p.placed < o.placed::date)
            FROM orders o""",
        f"SELECT id, (SELECT count(*) {SAME} AND p.id BETWEEN o.id + 9 AND o.id - 9) FROM orders o",
        f"SELECT id FROM orders o WHERE rush AND placed < now() AND price > (SELECT avg(price) {LAST_DAY})",
        f"""SELECT id, (SELECT count(*) {LAST_DAY} AND p.id <> o.id),
            (SELECT sum(o.quantity - p.quantity) {LAST_DAY}) FROM orders o""",
        f"""SELECT id, s.* FROM orders o, LATERAL (SELECT count(*), count(rush) AS rushed, sum(quantity), avg(price)
            {LAST_DAY} AND p.customer % 3 <> o.quantity % 3) s""",
        f"""SELECT id, (SELECT max(price) {LAST_DAY} AND p.id <> o.id),
            (SELECT sum(weight) {LAST_DAY} AND p.id <> o.id),
            (SELECT count(DISTINCT quantity) {LAST_DAY} AND p.rush <> o.rush) FROM orders o""",
        f"SELECT id, EXISTS (SELECT {LAST_DAY} AND p.id <> o.id) FROM orders o",
        f"SELECT id, (SELECT string_agg(p.id::text, ',' ORDER BY p.id) {LAST_DAY}) FROM orders o",
        f"""SELECT id, (SELECT count(*) {SAME} AND p.placed BETWEEN o.placed - interval '1 month' AND o.placed)
            FROM orders o""",
        "SELECT id, (SELECT count(*) FROM orders WHERE customer BETWEEN c.id - 3 AND c.id + 3) FROM customers c",
        f"""SELECT id FROM orders o WHERE placed < now() - interval '1 hour' AND NOT EXISTS (SELECT {LAST_DAY}
            AND p.rush)""",
        f"""SELECT id FROM orders o WHERE placed > now() OR EXISTS (SELECT {SAME}
            AND p.quantity + 1 BETWEEN o.customer AND o.customer + 2)""",
        f"""SELECT id, CASE WHEN quantity <> 0 THEN EXISTS (SELECT {SAME} AND p.customer BETWEEN 99 / o.quantity
            AND 3 + 99 / o.quantity) END
            FROM orders o""",
        f"SELECT id, (SELECT count(*) {SAME} AND o.placed - p.placed BETWEEN '0' AND '1 day') FROM orders o",
        f"SELECT id, (SELECT min(p.id) {SAME} AND abs(o.quantity - p.quantity) < 3) FROM orders o",
        f"SELECT id, (SELECT count(*) {SAME} AND p.placed::date - o.placed::date > 2) FROM orders o",
        f"SELECT rush, sum((SELECT count(*) {LAST_DAY})) FROM orders o GROUP BY 1",
        f"SELECT quantity, (SELECT count(*) {LAST_DAY}) AS n FROM orders o ORDER BY 2 DESC, 1 LIMIT 9",
        *(f"SELECT id, EXISTS (SELECT {SAME} AND {band}) FROM orders o" for band in BANDS),
        *(f"SELECT id FROM orders o WHERE placed < now() AND NOT EXISTS (SELECT {SAME} AND {it})" for it in BANDS),
    ],
    "arrays": [
        *(
            f"SELECT team, id FROM {TEAMS} {kind} JOIN {BASKETS} ON {test}"
            for test in ARRAY_TESTS
            for kind in ["", "LEFT", "RIGHT"]
        ),
        *(
            f"SELECT team, EXISTS (SELECT FROM {BASKETS} WHERE {test} AND id % 50 = 2 * tier) FROM {TEAMS}"
            for test in ARRAY_TESTS
        ),
        *(
            f"SELECT id FROM {BASKETS} WHERE NOT EXISTS (SELECT FROM {TEAMS} WHERE {test} AND team < id / 9)"
            for test in ARRAY_TESTS
        ),
        f"SELECT team, (SELECT count(*) FROM orders WHERE customer = ANY (members)) FROM {TEAMS}",
        f"SELECT team, id FROM {TEAMS} LEFT JOIN orders ON id = ANY (members) AND rush AND tier > 1",
        f"SELECT team, id FROM {TEAMS}, orders WHERE members @> ARRAY[customer % 9, quantity]",
        """SELECT c.id, o.id AS o FROM customers c JOIN orders o
            ON status = ANY (string_to_array(region || ',paid,paid', ',')) AND quantity = tier""",
        """SELECT c.id, o.id AS o FROM customers c JOIN orders o
            ON weight = ANY (ARRAY[tier, -0.0 * tier, tier * 1.0]::float8[])""",
        """SELECT c.id, o.id AS o FROM customers c LEFT JOIN orders o
            ON ARRAY[tier, tier * 1.00] && ARRAY[quantity * 1.0, price]""",
    ],
}


@pytest.mark.parametrize("broadcast_joins", ["auto", "always"])
@pytest.mark.parametrize("kind", VIEWS)
def test_views_and_reads_equal_postgres(oracle, kind, broadcast_joins):
    cluster, feeds = oracle.cluster, oracle.load(orders(200), CUSTOMERS)
    oracle.postgres.execute("SET jit = off")
    with churn(*feeds, through_faults=True):
        oracle.create_views(
            {f"v{number}": query for number, query in enumerate(VIEWS[kind])}, broadcast_joins=broadcast_joins
        )
        victim = cluster.workers[-1]
        cluster.stop(victim, signal.SIGKILL)
        cluster.revive(victim)
        oracle.check_as_writes_flow(epochs=3)
    oracle.check_at_rest()
    for query in VIEWS[kind]:
        oracle.same(query)
    for feed in feeds:
        feed.write(delete=range(2 * feed.table.size))
        oracle.check_at_rest()


def test_a_full_join_on_an_array_has_the_rows_of_both_outer_joins(oracle):
    """PostgreSQL has no plan for it."""
    oracle.load(orders(200), CUSTOMERS)
    for number, test in enumerate(ARRAY_TESTS):
        left, right, full = (
            f"SELECT team, id FROM {TEAMS} {kind} JOIN {BASKETS} ON {test}" for kind in ["LEFT", "RIGHT", "FULL"]
        )
        oracle.cluster.sql(f"CREATE MATERIALIZED VIEW v{number} AS {full}")
        oracle.expect_views({f"v{number}": f"{left} UNION ALL {right} WHERE team IS NULL"})
        assert oracle.cluster.sql(f"VERIFY MATERIALIZED VIEW v{number}") == []
    oracle.check()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, (SELECT sum(100 / b.n) FROM t b WHERE b.id BETWEEN a.id - 2 AND a.id - 1) FROM t a",
        """SELECT id FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.id = a.id - 1 AND b.id + 0 * a.id BETWEEN 0
            AND 100 / b.n)""",
        """SELECT id, CASE WHEN id < 9 THEN EXISTS (SELECT FROM t b WHERE b.id BETWEEN a.id - 1
            AND a.id + 100 / a.n) END FROM t a""",
    ],
)
def test_an_error_is_raised_only_for_a_row_that_reaches_it(oracle, query):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 5), (2, NULL), (3, 7), (9, 0)")
    oracle.cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    oracle.expect_views({"v": query})
    oracle.run("SELECT * FROM v", "UPDATE t SET n = 0 WHERE id = 2")
    with refused("22012"):
        oracle.cluster.sql("SELECT * FROM v")
    oracle.run("UPDATE t SET n = 4 WHERE id = 2", "SELECT * FROM v")


def test_exists_meets_only_the_nearest_row_if_bands_are_wide(cluster):
    cluster.sql("CREATE TABLE t AS SELECT id FROM generate_series(1, 50000) id")
    for width, is_narrowed in {900: True, 3: False}.items():
        query = f"SELECT id FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.id - a.id BETWEEN 1 AND {width})"
        plan = str(cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {query}"))
        assert "range join" in plan and ("window over" in plan) == is_narrowed, plan


def test_a_band_is_a_window_only_if_there_are_about_as_many_bands_as_rows(cluster):
    cluster.sql("CREATE TABLE t AS SELECT id FROM generate_series(1, 50000) id", "CREATE TABLE few AS SELECT 7 AS id")
    for outer, operator in {"t": "window over", "few": "range join"}.items():
        query = f"SELECT (SELECT count(*) FROM t b WHERE b.id BETWEEN a.id - 900 AND a.id) FROM {outer} a"
        assert operator in str(cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {query}"))


def test_a_band_without_the_row_itself_forms_no_pairs(cluster):
    cluster.sql("CREATE TABLE t AS SELECT id, id % 7 AS k FROM generate_series(1, 50000) id")
    query = "SELECT (SELECT avg(k) FROM t b WHERE b.id BETWEEN a.id - 900 AND a.id + 900 AND b.id <> a.id) FROM t a"
    plan = str(cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {query}"))
    assert "window over" in plan and "join" not in plan, plan


def test_a_long_array_is_not_copied_for_each_of_its_elements(oracle):
    """The copies would take 700 MB, which is more than a worker has."""
    elements = "ARRAY(SELECT generate_series(g, 20000, 4))"
    oracle.run(
        f"CREATE TABLE segments AS SELECT g AS segment, {elements} AS members FROM generate_series(1, 5) g",
        "CREATE TABLE users AS SELECT g * 7 AS id, ARRAY[g, g * 5] AS friends FROM generate_series(1, 20) g",
    )
    queries = [
        "SELECT segment, id FROM segments LEFT JOIN users ON id = ANY (members)",
        "SELECT segment, (SELECT count(*) FROM users WHERE id = ANY (members)) FROM segments",
        "SELECT segment FROM segments WHERE EXISTS (SELECT FROM users WHERE id = ANY (members) AND id < 15)",
        "SELECT segment, id FROM segments JOIN users ON members @> friends",
        "SELECT a.segment, b.segment AS other FROM segments a JOIN segments b ON a.members && b.members",
    ]
    for query in queries:
        oracle.same(query)
    oracle.create_views({f"v{number}": query for number, query in enumerate(queries)})
    oracle.check_at_rest()
    oracle.run("UPDATE segments SET members = members || 14 WHERE segment = 1", "DELETE FROM users WHERE id = 7")
    oracle.check()
