"""Every shape of view, backfilled while its tables change, then compared with PostgreSQL as they go on changing."""

from datetime import date, datetime, timedelta
from decimal import Decimal

import psycopg
import pytest

import quarrymint
from harness import LAGGING_COMMITS, Oracle, Table, churn, in_background, refused
from shop import CUSTOMERS, ORDERS, WITNESSES, orders


def top(limit, columns, window, source="orders", function="row_number"):
    ranked = f"SELECT *, {function}() OVER ({window}) AS place FROM {source}"
    return f"SELECT {columns} FROM ({ranked}) ranked WHERE place <= {limit}"


SHAPES = {
    "filters and projections": {
        "copied": "SELECT * FROM orders",
        "few_pass": "SELECT id, price FROM orders WHERE quantity = 7",
        "none_pass": "SELECT id FROM orders WHERE quantity > 100",
        "three_valued": "SELECT id FROM orders WHERE NOT (rush AND quantity > 10) OR status IS NULL",
        "key_range": "SELECT id, status FROM orders WHERE id BETWEEN 500 AND 1500",
        "reordered_without_key": "SELECT status, quantity AS a, customer, quantity AS b FROM orders",
        "duplicates": "SELECT rush FROM orders",
        "computed": """SELECT id % 7 AS digit, price * quantity AS total, upper(status) || '!' AS shout,
            CASE WHEN rush THEN 0 ELSE coalesce(quantity, -1) END AS wait, date_trunc('day', placed) AS day
            FROM orders WHERE status LIKE '%en%' AND customer NOT IN (1, 2, 3)""",
        "constants": "SELECT 1 AS one, 'a' AS letter",
    },
    "aggregates": {
        "totals": WITNESSES["totals"],
        "overall": "SELECT count(*), sum(quantity), avg(price), min(placed), max(status) FROM orders",
        "often_of_nothing": "SELECT count(*), sum(quantity), max(price) FROM orders WHERE id = 8",
        "small_groups": "SELECT id / 4 AS quad, count(rush), sum(quantity), avg(quantity) FROM orders GROUP BY 1",
        "extremes": "SELECT customer, min(price), max(price), min(status) AS first FROM orders GROUP BY customer",
        "floats": "SELECT status, rush, sum(weight), avg(weight), max(weight) FROM orders GROUP BY status, rush",
        "popular": "SELECT customer, count(*) FROM orders GROUP BY customer HAVING count(*) > 5 AND min(quantity) < 3",
        "key_left_out": "SELECT count(*) FROM orders GROUP BY customer",
        "nested": "SELECT n, count(*) FROM (SELECT count(*) AS n FROM orders GROUP BY customer) counts GROUP BY n",
    },
    "distinct": {
        "distinct_rows": "SELECT DISTINCT customer, rush FROM orders",
        "distinct_count": "SELECT customer, count(DISTINCT status) FROM orders GROUP BY customer",
        "distinct_overall": "SELECT count(DISTINCT price) FROM orders",
        "distinct_mixed": """SELECT status, count(*) AS n, count(DISTINCT customer), sum(DISTINCT quantity),
            avg(DISTINCT price), max(quantity) FROM orders GROUP BY status""",
    },
    "inner joins": {
        "on_a_key": "SELECT o.id, o.price, c.region FROM orders o JOIN customers c ON c.id = o.customer",
        "small_side_first": "SELECT c.tier, o.status FROM customers c JOIN orders o ON c.id = o.customer",
        "many_to_many": """SELECT c.region, o.status, count(*), sum(o.id) FROM orders o
            JOIN customers c ON c.tier = o.quantity GROUP BY 1, 2""",
        "with_itself": """SELECT a.id, b.id AS twin FROM orders a
            JOIN orders b ON a.customer = b.customer AND a.status = b.status AND a.id < b.id""",
        "across_types": "SELECT o.id, c.tier FROM orders o, customers c WHERE o.id = c.id",
        "three_ways": """SELECT c.region, count(*), sum(next.price) FROM orders o JOIN customers c ON c.id = o.customer
            JOIN orders next ON next.id = o.id + 2 GROUP BY c.region""",
        "with_an_aggregate": """SELECT o.id FROM orders o JOIN (SELECT customer, max(price) AS most FROM orders
            GROUP BY customer) m ON m.customer = o.customer AND m.most = o.price""",
    },
    "left joins": {
        "padded": "SELECT o.id, o.customer, c.region FROM orders o LEFT JOIN customers c ON c.id = o.customer",
        "counted": """SELECT c.id, count(o.id), count(*) AS n, sum(o.price) FROM customers c
            LEFT JOIN orders o ON o.customer = c.id GROUP BY c.id""",
        "unmatched": """SELECT c.id FROM customers c LEFT JOIN orders o ON o.customer = c.id AND o.rush
            WHERE o.id IS NULL""",
        "with_a_condition": """SELECT c.id, o.id AS o FROM customers c
            LEFT JOIN orders o ON o.customer = c.id AND o.quantity < c.tier AND c.region <> 'east'""",
        "chained": """SELECT o.id, c.tier, d.region FROM orders o LEFT JOIN customers c ON c.id = o.customer
            LEFT JOIN customers d ON d.id = c.tier""",
    },
    "unions": {
        "two_tables": "SELECT id, status FROM orders UNION ALL SELECT id, region FROM customers",
        "one_table_twice": "SELECT customer FROM orders UNION ALL SELECT customer FROM orders WHERE rush",
        "summed": """SELECT k, count(*), sum(n) FROM (SELECT customer AS k, quantity AS n FROM orders
            UNION ALL SELECT id, tier FROM customers) both_tables GROUP BY k""",
        "of_aggregates": """SELECT status, count(*) FROM orders GROUP BY status
            UNION ALL SELECT 'all', count(*) FROM orders UNION ALL SELECT 'none', 0""",
    },
    "top N": {
        "dearest": top(3, "status, id, price, place", "PARTITION BY status ORDER BY price DESC, id"),
        "nulls_last": top(2, "customer, id", "PARTITION BY customer ORDER BY quantity DESC NULLS LAST, id DESC"),
        "winner": top(1, "customer, rush, id", "PARTITION BY customer, rush ORDER BY status NULLS FIRST, placed, id"),
        "with_ties": top(4, "customer, quantity", "PARTITION BY customer ORDER BY quantity"),
        "of_all": top(10, "id, weight, place", "ORDER BY weight, id"),
        "of_groups": top(
            2,
            "status, customer, n",
            "PARTITION BY status ORDER BY n DESC, customer",
            source="(SELECT status, customer, count(*) AS n FROM orders GROUP BY 1, 2) counts",
        ),
    },
}


@pytest.fixture
def cluster(launch):
    return launch(**LAGGING_COMMITS)


@pytest.fixture(params=["owner", "other"])
def placement(request):
    return request.param


def backfill_under_churn(oracle, views, placement="owner", rate=400):
    """Builds all the views at once, slowly enough for a good part of each table to change meanwhile."""
    with churn(*oracle.feeds.values()):
        oracle.create_views(views, rate=rate, placement=placement)
        oracle.check_as_writes_flow()


@pytest.mark.parametrize("shape", SHAPES)
def test_views_equal_their_queries(oracle, shape, placement):
    oracle.load(ORDERS, CUSTOMERS)
    backfill_under_churn(oracle, SHAPES[shape], placement)


@pytest.mark.parametrize("shape", SHAPES)
def test_views_follow_their_tables_from_empty_to_empty(cluster, oracle, shape):
    feeds = oracle.load(orders(0), CUSTOMERS)
    oracle.create_views(SHAPES[shape])
    oracle.check_at_rest()
    for write in ({"put": range(400)}, {"put": range(400)}, {"delete": range(400)}):
        for feed in feeds:
            feed.write(**write)
        oracle.check_at_rest()


def test_the_quarrymint_views(cluster, oracle, placement):
    feeds = oracle.load(*quarrymint.TABLES)
    with churn(*feeds):
        for name, query in quarrymint.VIEWS.items():
            oracle.create_views({name: query}, rate=1000, placement=placement)
        oracle.check_as_writes_flow(epochs=10)


@pytest.mark.parametrize(
    "flags", [{"workers": 1}, {"partitions": 1024, "barrier_interval": "250ms", "commit_every": 2}]
)
def test_one_view_of_each_shape_on_other_clusters(launch, postgres, flags):
    with Oracle(launch(**flags), postgres) as oracle:
        oracle.load(ORDERS, CUSTOMERS)
        backfill_under_churn(oracle, dict(next(iter(views.items())) for views in SHAPES.values()), "other")


def test_unthrottled_scans_of_many_blocks_with_little_memory(launch, postgres, placement):
    """Groups and join keys are larger than a page, and state is flushed and compacted while it is being scanned."""
    names = {"totals", "extremes", "distinct_mixed", "three_ways", "counted", "summed", "dearest", "of_groups"}
    views = {name: query for views in SHAPES.values() for name, query in views.items() if name in names}
    with Oracle(launch(workers=2, partitions=2, memory="128MiB", **LAGGING_COMMITS), postgres) as oracle:
        with churn(*oracle.load(orders(300_000), CUSTOMERS)):
            oracle.create_views(views, placement=placement)
            oracle.check_as_writes_flow(*views, epochs=2)


#: A view, and views on it whose scans meet its peculiar key.
STACKS = {
    "a join over a top 1 whose winners change": (
        top(1, "customer, id, price", "PARTITION BY customer ORDER BY price DESC, id"),
        "SELECT c.region, u.id, u.price FROM upstream u JOIN customers c ON c.id = u.customer",
    ),
    "groups that hold several rows, in descending order with NULLs": (
        top(5, "customer, status, price, id", "PARTITION BY customer ORDER BY status DESC, price DESC, id"),
        "SELECT status, count(*) AS n, sum(id) FROM upstream GROUP BY status",
    ),
    "a join whose rows move between partitions": (
        "SELECT o.id, o.customer, c.region FROM orders o LEFT JOIN customers c ON c.id = o.customer",
        "SELECT u.region, o.status FROM upstream u JOIN orders o ON o.id = u.id",
    ),
    "groups with NULL keys": (
        "SELECT status, customer, count(*) AS n FROM orders GROUP BY status, customer",
        "SELECT n, count(*) AS groups, count(status) FROM upstream GROUP BY n",
    ),
    "equal rows": (
        "SELECT status, quantity FROM orders",
        "SELECT status, sum(quantity) FROM upstream GROUP BY status",
    ),
}


@pytest.mark.parametrize("stack", STACKS)
def test_views_on_views(cluster, oracle, stack, placement):
    upstream, downstream = STACKS[stack]
    oracle.load(ORDERS, CUSTOMERS)
    oracle.create_views({"upstream": upstream})
    cluster.await_ready("upstream")
    views = {"downstream": downstream, "copied": "SELECT * FROM upstream", "counted": "SELECT count(*) FROM upstream"}
    backfill_under_churn(oracle, views, placement, rate=cluster.value("SELECT count(*) FROM upstream") // 3)


def test_a_view_on_a_single_row_that_changes_before_it_is_scanned(cluster, oracle, placement):
    [feed] = oracle.load(ORDERS)
    oracle.create_views({"overall": "SELECT count(*) AS n, sum(price) AS price FROM orders"})
    cluster.await_ready("overall")
    with churn(feed):
        oracle.create_views({"doubled": "SELECT 2 * n AS n, price FROM overall"}, rate=0, placement=placement)
        cluster.pass_commits(2)
        cluster.set_rate(1, "doubled")
        oracle.check_as_writes_flow()


def test_rows_change_their_join_key_while_one_worker_is_late(cluster, oracle, placement):
    """The halves of each update take different routes, and meet again by the order's id."""
    feeds = oracle.load(ORDERS, CUSTOMERS)
    rejoined = """SELECT o.id, count(*), max(c.region) FROM orders o
        LEFT JOIN customers c ON c.id = o.customer GROUP BY o.id"""
    with churn(*feeds):
        oracle.create_views({"rejoined": rejoined}, rate=400, placement=placement)
        for worker in range(3):
            cluster.stall(worker)
            cluster.pass_commits(1)
        oracle.check_as_writes_flow()


#: For each type, a distinct value for every integer, spread over both signs and never in the integers' order.
KEYS = {
    "int": lambda n: n * 2_654_435_761 % 2**32 - 2**31,
    "bigint": lambda n: n * 0x9E3779B97F4A7C15 % 2**64 - 2**63,
    "double precision": lambda n: (-1.05) ** (n - 400),
    "numeric(12,2)": lambda n: Decimal(400 - n) / 4,
    "text": lambda n: f"{n:b}".replace("0", "é").replace("1", "Z")[1:] + "a" * 40 * (n % 3) if n > 0 else f"{n}",
    "date": lambda n: date(1970, 1, 1) + timedelta(days=97 * (400 - n)),
    "timestamp": lambda n: datetime(1970, 1, 1) + timedelta(microseconds=(400 - n) ** 5),
}


def test_keys_of_every_type(oracle, placement):
    """The scan, and the test of whether it has passed a key, must agree on the order of keys."""
    tables = [
        Table(f"t{index}", {"k": sql_type, "n": "int"}, ["k"], 400, lambda r, n, key=key: (key(n), r.randrange(99)))
        for index, (sql_type, key) in enumerate(KEYS.items())
    ]
    oracle.load(*tables)
    views = {f"sum_{table.name}": f"SELECT n, count(*), min(k) FROM {table.name} GROUP BY n" for table in tables}
    backfill_under_churn(oracle, views, placement, rate=100)


def test_a_composite_key_that_is_not_the_leading_columns(oracle, placement):
    def row(random, number):
        return (random.randrange(9), number % 3 == 0, random.randrange(9), f"k{number % 7}", -number // 21)

    columns = {"a": "int", "flag": "boolean", "b": "int", "name": "text", "n": "bigint"}
    oracle.load(Table("t", columns, ["name", "n", "flag"], 1500, row))
    views = {
        "copied": "SELECT * FROM t",
        "part_of_the_key": "SELECT n, count(*), sum(a) FROM t GROUP BY n",
        "none_of_the_key": "SELECT b, a FROM t",
    }
    backfill_under_churn(oracle, views, placement)


#: Queries beyond the promised shapes, each with words of which a refusal must hold one.
BEYOND = {
    "SELECT o.id, c.tier FROM orders o RIGHT JOIN customers c ON c.id = o.customer": ["right"],
    "SELECT o.id, c.tier FROM orders o FULL JOIN customers c ON c.id = o.customer": ["full"],
    "SELECT count(*) FROM customers a, customers b": ["cross", "equality"],
    "SELECT count(*) FROM customers a JOIN customers b ON a.tier < b.tier": ["join"],
    "SELECT count(*) FROM customers a JOIN customers b ON a.tier IS NOT DISTINCT FROM b.tier": ["join", "distinct"],
    "SELECT id FROM customers c WHERE EXISTS (SELECT 1 FROM orders WHERE customer = c.id)": ["exists", "subquer"],
    "SELECT id FROM customers WHERE id NOT IN (SELECT customer FROM orders WHERE id < 20)": ["not in", "subquer"],
    "SELECT id FROM orders WHERE price > (SELECT avg(price) FROM orders)": ["subquer"],
    "SELECT id, (SELECT count(*) FROM orders WHERE customer = c.id) FROM customers c": ["subquer"],
    "SELECT id, (SELECT max(id) FROM orders WHERE customer < c.id) FROM customers c": ["subquer"],
    "SELECT customer FROM orders UNION SELECT tier FROM customers": ["union"],
    "SELECT customer FROM orders EXCEPT SELECT tier FROM customers": ["except"],
    "SELECT quantity FROM orders INTERSECT ALL SELECT tier FROM customers": ["intersect"],
    "SELECT id FROM orders ORDER BY price, id LIMIT 5": ["limit"],
    "SELECT id FROM orders ORDER BY price, id LIMIT 5 OFFSET 5": ["limit", "offset"],
    "SELECT DISTINCT ON (status) status, id FROM orders ORDER BY status, id": ["distinct on"],
    "SELECT id, row_number() OVER (ORDER BY id) FROM customers": ["window", "row_number"],
    "SELECT id, sum(tier) OVER (PARTITION BY region) FROM customers": ["window"],
    "SELECT id, lag(tier) OVER (ORDER BY id) FROM customers": ["window", "lag"],
    top(3, "id, place", "PARTITION BY status ORDER BY quantity", function="rank"): ["rank"],
    top(3, "id, place", "PARTITION BY status ORDER BY quantity", function="dense_rank"): ["rank"],
    "SELECT status, rush, count(*) FROM orders GROUP BY ROLLUP (status, rush)": ["rollup", "grouping"],
    "SELECT status, count(*) FILTER (WHERE rush), sum(quantity) FILTER (WHERE NOT rush) FROM orders GROUP BY 1": [
        "filter"
    ],
    "SELECT status, stddev(quantity) FROM orders GROUP BY status": ["stddev"],
    "SELECT customer, bool_and(rush), bool_or(rush) FROM orders GROUP BY customer": ["bool_"],
    "SELECT tier, string_agg(region, ',' ORDER BY id) FROM customers GROUP BY tier": ["string_agg"],
    "WITH rushed AS (SELECT * FROM orders WHERE rush) SELECT count(*) FROM rushed": ["with"],
}


def test_any_other_query_is_refused_by_name_or_else_is_right(cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    with churn(*feeds):
        views = {f"v{index}": query for index, query in enumerate(BEYOND)}
        creations = {name: in_background(cluster.create_view, name, query, 400) for name, query in views.items()}
        for name, query in views.items():
            try:
                creations[name].result()
                oracle.expect_views({name: query})
            except psycopg.Error as error:
                assert error.sqlstate == "0A000", f"{query}: {error}"
                assert any(word in str(error).lower() for word in BEYOND[query]), f"{query}: {error}"
                assert cluster.view(name) is None
        oracle.check_as_writes_flow()


def test_a_view_that_depends_on_more_than_its_tables_is_refused(cluster):
    cluster.sql(ORDERS.definition())
    for query, construct in {
        "SELECT id, now() - placed AS age FROM orders": "now",
        "SELECT id, localtimestamp AS seen FROM orders": "now",
        "SELECT id, random() FROM orders": "random",
        "SELECT id, current_epoch() FROM orders": "current_epoch",
        "SELECT name FROM seamline.views": "views",
    }.items():
        with refused("0A000", construct):
            cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    assert cluster.sql("SELECT * FROM seamline.views") == []
