"""The spellings that the planner rewrites, against PostgreSQL under inserts, updates and deletes."""

import pytest

from harness import churn
from shop import CUSTOMERS, orders

LATEST = "ORDER BY placed DESC, id"
WHOLE = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
EARLIER = "FROM orders p WHERE p.status = o.status AND p.placed < o.placed"
BANDS = "(SELECT id, tier * 5 AS low, nullif(id % 9, 0) * 4 AS high FROM customers WHERE id < 40) b"
GROUPS = "(SELECT status, avg(price) AS mean, max(quantity) AS most, count(*) AS n FROM orders GROUP BY 1) g"

IDIOMS = {
    "lists": [
        f"""SELECT status, (array_agg(price {LATEST}))[1] AS a, (array_agg(status {LATEST}))[1] AS b
            FROM orders GROUP BY 1""",
        f"SELECT rush, status, (array_agg(weight {LATEST}))[2], count(*) FROM orders GROUP BY ROLLUP (1, 2)",
        f"SELECT customer, (array_agg(id {LATEST}) FILTER (WHERE rush))[1] FROM orders GROUP BY 1",
        f"SELECT (array_agg(status {LATEST}))[2:4] AS a, (array_agg(id {LATEST}))[0] AS b FROM orders",
        "SELECT quantity / 4.0 AS k, (array_agg(price ORDER BY price NULLS FIRST))[1] FROM orders GROUP BY 1",
        f"""SELECT a, a[1] AS b, cardinality(a)
            FROM (SELECT array_agg(id {LATEST}) AS a FROM orders GROUP BY customer) o""",
        f"""SELECT c.id, a[1], array_length(a, 1) FROM customers c
            LEFT JOIN (SELECT customer, array_agg(price {LATEST}) AS a FROM orders GROUP BY 1) o ON customer = c.id""",
        f"SELECT id, (SELECT (array_agg(price {LATEST}))[1] FROM orders WHERE customer = c.id) FROM customers c",
        "SELECT id, cardinality(ARRAY(SELECT price FROM orders WHERE customer = c.id)) FROM customers c",
        """SELECT customer, cardinality(array_agg(DISTINCT status) FILTER (WHERE rush)) FROM orders
            GROUP BY 1 HAVING array_length(array_agg(price), 1) > 1""",
        "SELECT cardinality(array_agg(price)), array_length(array_agg(id), 2) FROM orders",
        """SELECT rush, string_agg(DISTINCT status, ',' ORDER BY status DESC), jsonb_agg(DISTINCT quantity),
            array_agg(DISTINCT quantity % 3) FILTER (WHERE price > 5000), sum(id) FROM orders GROUP BY 1""",
        "SELECT array_agg(DISTINCT 1) AS a, (array_agg(DISTINCT weight))[:3] AS b FROM orders",
    ],
    "distinct counts": [
        """SELECT status, count(DISTINCT customer), count(DISTINCT customer) FILTER (WHERE rush) AS a,
            sum(DISTINCT CASE WHEN quantity > 30 THEN customer END) FROM orders GROUP BY 1""",
        """SELECT count(DISTINCT 99 / quantity) FILTER (WHERE quantity > 0) AS a, count(*), count(DISTINCT status) AS b,
            count(DISTINCT 99 / quantity) FILTER (WHERE quantity < 0) AS c FROM orders""",
        """SELECT customer, count(DISTINCT weight) FILTER (WHERE rush) AS a, count(DISTINCT weight) AS b,
            avg(DISTINCT price) FILTER (WHERE rush) AS c, avg(DISTINCT price) AS d FROM orders GROUP BY 1""",
    ],
    "windows": [
        "SELECT DISTINCT status, 1000 * count(*) OVER (PARTITION BY status) / count(*) OVER () AS share FROM orders",
        "SELECT DISTINCT count(1) OVER (PARTITION BY price >= price ORDER BY 1) FROM orders",
        "SELECT DISTINCT avg(price) OVER () FROM orders",
        f"""SELECT DISTINCT status, first_value(price) OVER w, last_value(price) OVER (w {WHOLE}) FROM orders
            WINDOW w AS (PARTITION BY status {LATEST})""",
        f"""SELECT id, n FROM (SELECT *, count(*) OVER (PARTITION BY customer % 7) AS n,
            row_number() OVER (PARTITION BY customer % 7 {LATEST}) AS place FROM orders) o WHERE place = 1""",
        """SELECT id, place, total FROM (SELECT *, rank() OVER (PARTITION BY status ORDER BY quantity) AS place,
            sum(price) OVER (PARTITION BY customer) AS total FROM orders) o WHERE place <= 3 AND total > price""",
        f"SELECT count(*) OVER (), id, min(price) OVER (PARTITION BY rush) FROM orders {LATEST} LIMIT 5 OFFSET 2",
        """SELECT id, max(weight) OVER (PARTITION BY status, rush), first_value(id) OVER (ORDER BY price, id)
            FROM orders""",
        """SELECT region, count(*), sum(quantity), max(mean) FROM customers c
            JOIN (SELECT *, avg(quantity) OVER (PARTITION BY status) AS mean FROM orders) o ON customer = c.id
            WHERE quantity > mean GROUP BY 1""",
        """SELECT count(*), max(99 / quantity)
            FROM (SELECT *, max(quantity) OVER (PARTITION BY rush) AS most FROM orders) o
            WHERE abs(quantity) > abs(most) / 2""",
    ],
    "joins": [
        f"SELECT id, (SELECT max(p.placed) {EARLIER}) FROM orders o",
        f"SELECT id, latest FROM orders o, LATERAL (SELECT max(p.placed) AS latest {EARLIER}) l",
        f"""SELECT o.id, q.price FROM orders o JOIN orders q
            ON q.status = o.status AND q.placed = (SELECT max(p.placed) {EARLIER})""",
        "SELECT id, (SELECT min(quantity) FROM orders WHERE quantity >= tier * 9 AND rush) FROM customers",
        "SELECT c.id, max(quantity) FROM customers c LEFT JOIN orders ON quantity < tier GROUP BY 1",
        f"""SELECT o.id, b.id AS band FROM orders o LEFT JOIN {BANDS}
            ON quantity >= low AND (quantity < high OR high IS NULL)""",
        f"""SELECT o.id, low FROM orders o JOIN {BANDS}
            ON (low IS NULL OR quantity >= low) AND (high IS NULL OR quantity < high)""",
        f"""SELECT o.id, low FROM {BANDS} LEFT JOIN orders o
            ON quantity BETWEEN low AND high OR quantity >= low AND high IS NULL""",
        f"""SELECT id FROM orders
            WHERE EXISTS (SELECT 1 FROM {BANDS} WHERE customer <= low AND (quantity > high OR b.id % 5 = 0))""",
    ],
    "moving bounds": [
        "SELECT id FROM orders o WHERE price > 1.2 * (SELECT avg(price) FROM orders WHERE status = o.status)",
        f"SELECT id FROM orders JOIN {GROUPS} USING (status) WHERE n > 9 AND price NOT BETWEEN mean / 2 AND mean * 2",
        f"SELECT id, mean FROM {GROUPS} JOIN orders USING (status) WHERE most <= quantity + 9 OR rush",
        f"SELECT id FROM orders LEFT JOIN {GROUPS} USING (status) WHERE (quantity < coalesce(most / 2, 9)) IS NOT TRUE",
        f"""SELECT id, g.status FROM orders o LEFT JOIN {GROUPS} ON g.status = o.status AND price > mean
            WHERE quantity < coalesce(most, 20)""",
        f"SELECT rush, count(*) FILTER (WHERE price > mean) FROM orders JOIN {GROUPS} USING (status) GROUP BY 1",
        f"""SELECT id FROM orders JOIN {GROUPS} USING (status)
            WHERE CASE WHEN n % 3 > 0 AND quantity <> 0 THEN 999 / quantity > most / (n % 3) END""",
        """SELECT id FROM orders JOIN (SELECT quantity, max(id % 50)::int AS n FROM orders GROUP BY 1) g
            USING (quantity) WHERE quantity < n""",
        f"SELECT id FROM orders LEFT JOIN {GROUPS} USING (status) WHERE abs(price - mean) >= mean / (n % 3 - 0.5) / 3",
        f"SELECT id FROM orders JOIN {GROUPS} USING (status) WHERE (quantity::float8 - most) / (n % 5 - 1.5) <= -2",
        """SELECT id, z FROM (SELECT id, (price - avg(price) OVER w) / nullif(stddev(price) OVER w, 0) AS z
            FROM orders WINDOW w AS (PARTITION BY status)) o WHERE abs(z) > 1""",
        "SELECT id FROM orders, (SELECT max(placed) AS at FROM orders) g WHERE placed > at - interval '9 days'",
        """SELECT id FROM (SELECT *, avg(price) OVER (PARTITION BY status, rush) AS mean, max(weight) OVER () AS most
            FROM orders) o WHERE price > mean AND weight < most""",
    ],
    "rows not in": [
        "SELECT id, (customer, quantity) NOT IN (SELECT id, tier FROM customers) AS is_out FROM orders",
        """SELECT id FROM orders WHERE (quantity, length(status))
            NOT IN (SELECT tier, length(region) FROM customers WHERE id < 30)""",
        """SELECT id, (status, rush, quantity) IN (SELECT status, rush, quantity FROM orders WHERE id < 30) AS is_in
            FROM orders""",
        """SELECT id, (status, rush, id % 2, quantity / 9)
            IN (SELECT status, rush, id % 2, quantity / 9 FROM orders WHERE id < 30)
            AS is_in FROM orders""",
    ],
}


@pytest.mark.parametrize("broadcast_joins", ["auto", "always"])
@pytest.mark.parametrize("idiom", IDIOMS)
def test_rewritten_views_equal_their_queries(oracle, idiom, broadcast_joins):
    feeds = oracle.load(orders(300), CUSTOMERS)
    with churn(*feeds):
        oracle.create_views(
            {f"v{number}": query for number, query in enumerate(IDIOMS[idiom])}, broadcast_joins=broadcast_joins
        )
        oracle.check_as_writes_flow()
    for feed in feeds:
        feed.write(delete=range(2 * feed.table.size))
        oracle.check_at_rest()


def test_a_window_stays_one_if_its_partitions_are_small(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 20000)")
    for partition, is_join in {"id / 4": False, "id % 4": True}.items():
        query = f"SELECT id, max(id) OVER (PARTITION BY {partition}) FROM t"
        plan = cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {query}")
        assert ("join" in str(plan).lower()) == is_join, plan


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t WHERE id > 2 * (SELECT avg(id) FROM t u WHERE u.{key} = t.{key})",
        "SELECT id FROM t JOIN (SELECT {key}, avg(id), stddev(id) FROM t GROUP BY 1) g USING ({key})"
        " WHERE id > avg + 3 * stddev",
        "SELECT id FROM (SELECT id, avg(id) OVER (PARTITION BY {key}) FROM t) t WHERE id > 2 * avg",
        "SELECT * FROM (SELECT id, (id - avg) / (avg + 1) AS z FROM t JOIN by_{key} USING ({key})) t WHERE abs(z) > 3",
        "SELECT id, id > avg AS is_above FROM t JOIN by_{key} USING ({key})",
    ],
)
def test_rows_are_kept_in_order_if_they_are_compared_with_an_aggregate_of_a_large_group(cluster, query):
    cluster.sql("CREATE TABLE t AS SELECT id, id / 4 AS small, id % 4 AS large FROM generate_series(1, 20000) id")
    for key in ["small", "large"]:
        cluster.sql(f"CREATE MATERIALIZED VIEW by_{key} AS SELECT {key}, avg(id) FROM t GROUP BY 1")
        plan = cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {query.format(key=key)}")
        assert ("with the bound" in str(plan)) == (key == "large"), plan


def test_a_moving_bound_fails_just_for_the_rows_that_meet_it(cluster, oracle):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, k int, n int)", "INSERT INTO t VALUES (1, 1, 4), (2, 1, 2)")
    query = """SELECT id FROM t JOIN (SELECT k, sum(n)::int AS total FROM t GROUP BY 1) g USING (k)
        WHERE id < 9 AND 12 / n > 24 / total"""
    oracle.create_views({"v": query}, broadcast_joins="always")
    cluster.await_ready("v")
    for change, sqlstate in {
        "INSERT INTO t VALUES (10, 2, 0)": None,
        "INSERT INTO t VALUES (3, 1, -6)": "22012",
        "UPDATE t SET n = 0 WHERE id = 3": "22012",
        "UPDATE t SET k = NULL WHERE id = 3": None,
    }.items():
        oracle.run(change)
        assert oracle.same("SELECT * FROM v").sqlstate == sqlstate, change


def test_times_that_share_a_text_are_told_from_those_that_do_not(oracle):
    times = "(SELECT timestamp '1970-01-01' + n * n * n * interval '3.7 ms' AS at FROM generate_series(-400, 400) n) t"
    for template in ["YYYY-MM-DD", "Dy AM", "HH24", "DD HH12:MI", "SS", "MS", "US", "-"]:
        oracle.same(f"SELECT at, to_char(at, '{template}') FROM {times}")


def test_hopping_windows_are_added_up_from_slices(cluster, oracle):
    queries = [
        """SELECT window_start, window_end, rush, count(*), avg(price), sum(weight), max(status)
            FROM {} GROUP BY 1, 2, 3""",
        "SELECT window_end, count(DISTINCT customer), min(window_end - placed) FROM {} GROUP BY 1",
        "SELECT window_start::date, region, count(price) FROM {} JOIN customers c ON c.id = customer GROUP BY 1, 2",
        "SELECT count(*), sum(quantity) FROM {} WHERE extract(day FROM window_start) > quantity",
        "SELECT window_end, count(*) FROM {} WHERE window_end > (SELECT max(placed) FROM orders) GROUP BY 1",
    ]
    start = "date_trunc('day', placed) - back * interval '1 day'"
    spread = f"""(SELECT orders.*, {start} AS window_start, {start} + interval '5 days' AS window_end
        FROM orders, generate_series(0, 4) back WHERE placed IS NOT NULL) o"""
    feeds = oracle.load(orders(300), CUSTOMERS)
    with churn(*feeds):
        for number, query in enumerate(queries):
            cluster.create_view(f"v{number}", query.format("HOP(orders, placed, '1 day', '5 days') o"))
            oracle.expect_views({f"v{number}": query.format(spread)})
        oracle.check_as_writes_flow()
    feeds[0].write(delete=range(600))
    oracle.check_at_rest()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (array_agg(12 / n ORDER BY id))[1] FROM t GROUP BY k",
        "SELECT cardinality(array_agg(12 / n)) FROM t",
        "SELECT cardinality(array_agg(id ORDER BY 12 / n)) FROM t",
        "SELECT array_agg(DISTINCT 12 / n) FROM t",
        "SELECT count(DISTINCT 12 / n) FILTER (WHERE id > 1), count(DISTINCT 12 / n) FILTER (WHERE id = 1) AS b FROM t",
        "SELECT DISTINCT sum(12 / n) OVER (PARTITION BY k) FROM t",
        "SELECT DISTINCT count(*) OVER () / n AS share FROM t",
    ],
)
def test_a_row_that_adds_nothing_to_the_result_still_raises_its_error(cluster, oracle, query):
    oracle.run("CREATE TABLE t (id int PRIMARY KEY, k int, n int)", "INSERT INTO t VALUES (1, 1, 4), (2, 1, 0)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    oracle.expect_views({"v": query})
    assert oracle.same("SELECT * FROM v").sqlstate == "22012"
    oracle.run("DELETE FROM t WHERE n = 0", "SELECT * FROM v")


def test_rewritten_views_break_ties_as_their_queries_do(cluster, oracle):
    oracle.load(orders(300))
    queries = [
        """SELECT (array_agg(id ORDER BY rush))[1] AS a, (array_agg(price ORDER BY rush))[1] AS b
            FROM orders GROUP BY status""",
        "SELECT array_agg(quantity) AS a, (array_agg(id))[:2] AS b FROM orders GROUP BY status",
        f"""SELECT id, first_value(price) OVER w, last_value(quantity) OVER w
            FROM orders WINDOW w AS (ORDER BY rush {WHOLE})""",
        "SELECT DISTINCT ON (status) count(*) OVER (PARTITION BY quantity), id FROM orders ORDER BY status, rush",
        """SELECT count(*) OVER (), status, count(*) OVER (PARTITION BY status) AS n, id
            FROM orders ORDER BY rush LIMIT 7""",
    ]
    for number, query in enumerate(queries):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
        assert not cluster.sql(f"VERIFY MATERIALIZED VIEW v{number}"), query
