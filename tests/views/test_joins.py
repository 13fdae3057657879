"""The planning of joins from statistics, and broadcast joins while both their sides change."""

import itertools
import re

import pytest

from harness import churn, refused
from shop import CUSTOMERS, ORDERS

#: Each has a broadcast join when those are forced.
BROADCAST = {
    "lookup": "SELECT o.id, c.region FROM orders o JOIN customers c ON c.id = o.customer WHERE c.tier > 1",
    "padded": "SELECT o.id, c.region FROM orders o LEFT JOIN customers c ON c.id = o.customer AND c.tier < o.quantity",
    "star": """SELECT a.region, b.tier, count(*), min(o.price) FROM orders o, customers a, customers b
        WHERE a.id = o.customer AND b.id = o.quantity GROUP BY ROLLUP (a.region, b.tier)""",
    "snowflake": """SELECT o.id, b.region FROM orders o LEFT JOIN customers a ON a.id = o.customer
        LEFT JOIN customers b ON b.id = a.tier""",
    "wider_key": "SELECT a.id, b.status FROM orders a JOIN orders b ON b.id = a.quantity",
    "anti": "SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM customers WHERE tier = o.quantity AND region = 'west')",
    "of_groups": """SELECT region, n FROM (SELECT customer, status, count(*) n FROM orders GROUP BY 1, 2) g
        LEFT JOIN customers c ON c.id = g.customer""",
    "reduced": "SELECT o.id, c.id AS c FROM orders o JOIN customers c ON c.tier = o.quantity WHERE c.region = 'east'",
    "reduced_groups": """SELECT o.id FROM orders o JOIN (SELECT customer, status, avg(price) mean FROM orders GROUP BY 1, 2) g
        USING (customer, status) WHERE o.price > g.mean AND o.rush""",
}


def explain(cluster, query, *settings):
    return "\n".join(line for [line] in cluster.sql(*settings, f"EXPLAIN (COSTS OFF) CREATE MATERIALIZED VIEW v AS {query}"))


@pytest.mark.parametrize("placement", ["owner", "other"])
def test_broadcast_joins_are_right_while_both_sides_change(cluster, oracle, placement):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    for query in BROADCAST.values():
        assert "broadcast by" in explain(cluster, query, "SET broadcast_joins = always"), query
    with churn(*feeds):
        oracle.create_views(BROADCAST, rate=1000, placement=placement, broadcast_joins="always")
        oracle.check_as_writes_flow()
    oracle.check_at_rest()


@pytest.mark.parametrize(
    "joins",
    [
        "JOIN dim d ON d.id = f.d WHERE 100 / f.x > 1",
        "JOIN dim d ON d.id = f.d / f.x",
        "JOIN dim d ON d.id = f.d AND d.id < 100 / f.x",
        "LEFT JOIN dim d ON d.id = f.d / f.x",
        "JOIN dim e ON e.id = f.d JOIN dim d ON d.id = e.id / f.x",
    ],
    ids=["in_a_filter", "in_the_key", "in_the_condition", "of_an_outer_join", "between_two_joins"],
)
def test_a_view_with_a_broadcast_join_stops_failing_once_the_bad_row_is_gone(cluster, oracle, joins):
    """It fails for just as long as the row is there, whatever the small side does meanwhile."""
    oracle.run("CREATE TABLE facts (id int PRIMARY KEY, d int, x int)", "CREATE TABLE dim (id int PRIMARY KEY, name text)")
    oracle.run("INSERT INTO facts SELECT i, i % 10, 1 FROM generate_series(1, 5000) i", "INSERT INTO dim SELECT i, 'old' FROM generate_series(0, 9) i")
    oracle.create_views({"v": f"SELECT f.id, d.name FROM facts f {joins}"}, broadcast_joins="always")
    cluster.await_ready("v")
    for meanwhile in ["UPDATE dim SET name = 'new' WHERE id = 1", "INSERT INTO dim VALUES (5000, 'new')", "DELETE FROM dim WHERE id = 2"]:
        oracle.run("UPDATE facts SET x = 0 WHERE id = 1", meanwhile)
        assert oracle.same("SELECT * FROM v").sqlstate == "22012"
        oracle.run("UPDATE facts SET x = 1 WHERE id = 1", "SELECT * FROM v")


def test_a_group_join_takes_expressions_that_can_fail_and_fails_for_groups_without_a_match_too(cluster, oracle):
    oracle.run("CREATE TABLE facts (id int PRIMARY KEY, d int, x int)", "CREATE TABLE dim (id int PRIMARY KEY)")
    oracle.run("INSERT INTO facts SELECT i, i % 10, 1 FROM generate_series(1, 100) i", "INSERT INTO dim VALUES (1), (2), (20)")
    query = "SELECT id, total, share FROM dim LEFT JOIN (SELECT d, sum(x) total, 100 / sum(x) AS share FROM facts GROUP BY d) g ON d = id"
    assert "group join" in explain(cluster, query)
    oracle.create_views({"v": query})
    cluster.await_ready("v")
    for group in [1, 7]:
        oracle.run(f"UPDATE facts SET x = 0 WHERE d = {group}")
        with refused("22012"):
            cluster.sql("SELECT * FROM v")
        oracle.run(f"UPDATE facts SET x = 2 WHERE d = {group}", "SELECT * FROM v")


def test_an_error_in_the_work_of_one_view_does_not_restart_the_cluster_for_ever(launch):
    """The join's keys for one page of its large side are more than an array of values may hold. The view follows all the same."""
    cluster = launch(workers=1, memory="2GiB")
    cluster.sql("CREATE TABLE facts (id int PRIMARY KEY, s text)", "CREATE TABLE dim (s text PRIMARY KEY, n int)", "INSERT INTO dim VALUES ('a', 1)")
    cluster.sql("INSERT INTO facts SELECT i, CASE i WHEN 7 THEN 'a' END FROM generate_series(1, 150000) i")
    cluster.sql("INSERT INTO facts SELECT i, NULL FROM generate_series(150001, 300000) i")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT f.id, d.n FROM facts f JOIN dim d ON d.s = coalesce(f.s, '{'x' * 3000}')")
    assert cluster.sql("UPDATE dim SET n = 2", "SELECT * FROM v") == [(7, 2)]
    assert cluster.sql("TRUNCATE dim", "SELECT * FROM v") == []
    assert not cluster.logged("can't go on")


@pytest.fixture
def shop(cluster):
    cluster.sql(
        "CREATE TABLE orders (id int PRIMARY KEY, product int, day int)",
        "CREATE TABLE clicks (id int PRIMARY KEY, product int)",
        "CREATE TABLE promos (id int PRIMARY KEY, product int)",
        "CREATE TABLE products (id int PRIMARY KEY, kind int)",
        "INSERT INTO orders SELECT n, n % 2000, n % 7 FROM generate_series(1, 200000) n",
        "INSERT INTO clicks SELECT n, n % 2000 FROM generate_series(1, 150000) n",
        "INSERT INTO promos VALUES (1, 77)",
        "INSERT INTO products SELECT n, n % 50 FROM generate_series(0, 1999) n",
    )
    return cluster


def test_the_order_in_which_joins_are_written_does_not_matter(shop):
    for a, b, c in itertools.permutations(["orders", "clicks", "promos"]):
        query = f"""SELECT orders.id, clicks.id AS click FROM {a} JOIN {b} ON {b}.product = {a}.product
            JOIN {c} ON {c}.product = {b}.product"""
        first_join = re.search(r"inner join: .*", explain(shop, query, "SET share_indexes = off"))[0]
        feeders = re.findall(r"scan (\w+)\n(?:    ->.*\n)*?    ->.*into (state \d+)", explain(shop, query, "SET share_indexes = off") + "\n")
        assert any(table == "promos" and re.search(rf"{state}\b", first_join) for table, state in feeders), (a, b, c)
    shop.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    assert shop.sql("SELECT count(*) FROM v") == [(100 * 75,)]


def test_a_small_side_is_broadcast_but_a_table_that_is_still_empty_is_not(shop):
    query = "SELECT o.id FROM orders o JOIN products p ON p.id = o.product WHERE p.kind = 3"
    assert "broadcast by (id)" in explain(shop, query)
    assert "broadcast" not in explain(shop, query, "SET broadcast_joins = never")
    shop.sql(f"CREATE MATERIALIZED VIEW v AS {query}", "UPDATE products SET kind = 3 WHERE id = 4")
    assert shop.sql("SELECT count(*) FROM v") == [(41 * 100,)]
    shop.sql("DELETE FROM products")
    assert shop.sql("SELECT count(*) FROM v") == [(0,)]
    assert "broadcast" not in explain(shop, "SELECT o.id FROM orders o JOIN products p ON p.id = o.product")


def test_views_have_keys_as_tables_do(shop):
    shop.sql("CREATE MATERIALIZED VIEW popular AS SELECT product, count(*) n FROM clicks WHERE product < 50 GROUP BY 1")
    assert "inner join on (product) with" in explain(shop, "SELECT id, n FROM orders JOIN popular USING (product)")


def test_filters_cross_equalities_and_unused_outer_joins_go(shop):
    crossed = explain(shop, "SELECT 1 FROM orders o JOIN clicks c ON c.product = o.product WHERE o.product < 3")
    assert len(re.findall(r"filter on \(product\)", crossed)) == 2, crossed
    assert "products" not in explain(shop, "SELECT o.id FROM orders o LEFT JOIN products p ON p.id = o.product")
    assert "clicks" in explain(shop, "SELECT o.id FROM orders o LEFT JOIN clicks c ON c.product = o.product")


def test_an_asof_join_is_the_lateral_join_that_it_stands_for(cluster):
    cluster.sql(
        "CREATE TABLE trades (id int PRIMARY KEY, k int, at int)",
        "CREATE TABLE quotes (k int, at int, price int, PRIMARY KEY (k, at))",
        "INSERT INTO trades SELECT n, nullif(n % 9, 8), nullif(n * 7 % 101, 50) FROM generate_series(1, 400) n",
    )
    pairs = {
        f"SELECT id, price FROM trades t ASOF {kind} JOIN quotes q {condition}": f"""SELECT id, price FROM trades t {kind} JOIN
            LATERAL (SELECT price FROM quotes q WHERE q.k = t.k AND {test} ORDER BY q.at {order} LIMIT 1) q ON true"""
        for kind, condition, test, order in [
            ("", "ON q.k = t.k AND t.at >= q.at", "q.at <= t.at", "DESC"),
            ("LEFT", "ON q.at > t.at AND q.k = t.k AND price % 2 = 0", "q.at > t.at AND price % 2 = 0", "ASC"),
            ("LEFT", "USING (k, at)", "q.at <= t.at", "DESC"),
        ]
    }
    for number, query in enumerate(pairs):
        assert "range join" in explain(cluster, query)
        cluster.sql(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
    for change in [
        "INSERT INTO quotes SELECT n % 7, n, n * 3 FROM generate_series(10, 90) n",
        "DELETE FROM quotes WHERE at % 3 = 0",
        "UPDATE trades SET at = at + 5 WHERE id % 2 = 0",
    ]:
        cluster.sql(change)
        for number, (query, lateral) in enumerate(pairs.items()):
            expected = cluster.sql(f"{lateral} ORDER BY id")
            assert cluster.sql(f"SELECT * FROM v{number} ORDER BY id") == cluster.sql(f"{query} ORDER BY id") == expected != []
    with refused("42601"):
        cluster.sql("SELECT * FROM trades t ASOF JOIN quotes q ON q.k = t.k")
    assert cluster.sql("SELECT count(asof.id) FROM trades AS asof JOIN trades USING (id)") == [(400,)]


@pytest.mark.parametrize("kind", ["INNER", "LEFT"])
def test_a_join_with_groups_fails_as_its_query_does_for_a_group_without_a_match(cluster, kind):
    cluster.sql("CREATE TABLE a (k int PRIMARY KEY)", "CREATE TABLE b (k int, n int)")
    cluster.sql("INSERT INTO a VALUES (1)", "INSERT INTO b VALUES (1, 1), (2, 5)")
    query = f"SELECT k, x FROM a {kind} JOIN (SELECT k, 10 / sum(n) AS x FROM b GROUP BY k) g USING (k)"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}", "UPDATE b SET n = 0 WHERE k = 2")
    for read in query, "SELECT * FROM v":
        with refused("22012"):
            cluster.sql(read)
    assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []
    assert cluster.sql("DELETE FROM b WHERE k = 2", "SELECT * FROM v") == [(1, 10)]


def test_the_planners_sample_refuses_no_view_that_fits(launch):
    cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE big (n int PRIMARY KEY, k int); INSERT INTO big SELECT n, 1 FROM generate_series(10000, 19999) n",
        "CREATE TABLE a (k int); INSERT INTO a VALUES (1)",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM big JOIN a USING (k) WHERE md5(repeat(n::text, 10000)) < 'g'",
    )
    assert cluster.value("SELECT * FROM v") == 10_000


def load_numbered(cluster, table, columns, rows):
    for first in range(0, rows, 100_000):
        cluster.sql(f"INSERT INTO {table} SELECT {columns} FROM generate_series({first}, {first + 99_999}) n")


def test_a_small_side_that_is_too_large_for_a_hash_table_is_not_broadcast(launch):
    query = "SELECT visits.id, note FROM visits JOIN pages ON pages.id = page"
    for memory, is_broadcast in [("2GiB", True), ("256MiB", False)]:
        cluster = launch(workers=1, memory=memory)
        cluster.sql(
            "CREATE TABLE visits (id int PRIMARY KEY, page int)", "CREATE TABLE pages (id int PRIMARY KEY, note text)"
        )
        load_numbered(cluster, "visits", "n, n % 400000", 2_500_000)
        load_numbered(cluster, "pages", "n, left(md5(n::text), 24)", 400_000)
        assert ("broadcast" in explain(cluster, query)) == is_broadcast


def test_a_large_side_with_a_key_of_text_is_not_broadcast_where_one_of_integers_is(launch):
    cluster = launch(workers=2, memory="2GiB")
    cluster.sql(
        "CREATE TABLE visits (id int PRIMARY KEY, page int, path text)",
        "CREATE TABLE numbered (page int PRIMARY KEY, kind int)",
        "CREATE TABLE named (path text PRIMARY KEY, kind int)",
    )
    load_numbered(cluster, "visits", "n, n % 700000, (n % 700000)::text", 3_000_000)
    load_numbered(cluster, "numbered", "n, n % 5", 700_000)
    load_numbered(cluster, "named", "n::text, n % 5", 700_000)
    assert "broadcast" in explain(cluster, "SELECT id, kind FROM visits JOIN numbered USING (page)")
    assert "broadcast" not in explain(cluster, "SELECT id, kind FROM visits JOIN named USING (path)")
