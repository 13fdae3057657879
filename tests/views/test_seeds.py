"""Views that start from the state of another view or an index: filters and roll-ups, against PostgreSQL.

`FUZZ_ROLLUPS=200 pytest tests/views/test_seeds.py -k random -n 4` checks that many random donors, on fresh seeds.
"""

import os
import re
from random import Random

import pytest
from harness import churn, patiently, refused
from shop import CUSTOMERS, ORDERS

JOIN = "orders o JOIN customers c ON c.id = o.customer"
DONORS = {
    "daily": """SELECT customer, status, date_trunc('day', placed) AS day, count(*) AS n, sum(price) AS total, avg(weight) AS mean,
        sum(100 / (quantity - 50)) AS risky FROM orders GROUP BY 1, 2, 3""",
    "large": "SELECT id, customer, quantity, price FROM orders WHERE quantity > 20 AND rush",
    "regional": f"SELECT c.region, o.status, sum(o.price) AS total FROM {JOIN} GROUP BY 1, 2",
}
#: Each with the donor that it must start from, if any.
VIEWS = [
    ("SELECT status, count(*), sum(price), avg(weight) FROM orders GROUP BY status", "daily"),
    ("SELECT count(*), sum(price) FROM orders WHERE customer < 50 AND status <> 'open'", "daily"),
    ("SELECT date_trunc('month', placed), count(price) FROM orders GROUP BY 1", "daily"),
    ("SELECT status, count(DISTINCT customer), sum(customer) FROM orders GROUP BY 1", "daily"),
    ("SELECT DISTINCT upper(status) FROM orders", "daily"),
    ("SELECT id, price FROM orders WHERE rush AND quantity >= 30 AND customer > 7", "large"),
    ("SELECT customer, sum(quantity * 3) FROM orders WHERE rush AND quantity = 21 GROUP BY 1", "large"),
    (f"SELECT c.region, sum(o.price) FROM {JOIN} GROUP BY 1", "regional"),
    ("SELECT id, quantity FROM orders WHERE weight IS NULL AND placed < '2026-01-02'", None),
    ("SELECT id, weight FROM orders WHERE placed < '2026-01-02'", "by_time"),
    ("SELECT id FROM orders WHERE rush AND quantity >= 20", None),
    ("SELECT id FROM orders WHERE rush AND quantity < 30", None),
    ("SELECT id FROM orders WHERE quantity > 30", None),
    ("SELECT date_trunc('hour', placed), count(*) FROM orders GROUP BY 1", None),
    ("SELECT status, sum(100 / (quantity - 50)) FROM orders GROUP BY 1", None),
    (f"SELECT c.region, sum(o.price) FROM {JOIN.replace('JOIN', 'LEFT JOIN')} GROUP BY 1", None),
]


def donor_of(cluster, query):
    lines = cluster.sql(f"EXPLAIN (COSTS OFF) CREATE MATERIALIZED VIEW tried AS {query}")
    return next((found[1] for [line] in lines if (found := re.match(r"starts from the state of \D*?(\w+)$", line))), None)


def create_ready(oracle, views):
    oracle.create_views(views)
    oracle.cluster.await_ready(*views)


def test_filters_and_roll_ups_start_from_what_is_held_and_outlive_it(cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    cluster.sql("CREATE INDEX by_time ON orders (placed) INCLUDE (id, weight)")
    with churn(*feeds):
        create_ready(oracle, DONORS)
        assert [(query, donor_of(cluster, query)) for query, _ in VIEWS] == VIEWS
        oracle.create_views({f"v{number}": query for number, (query, _) in enumerate(VIEWS)})
        oracle.check_as_writes_flow()
        cluster.sql(f"DROP MATERIALIZED VIEW {', '.join(DONORS)}", "DROP INDEX by_time")
        oracle.views = [view for view in oracle.views if view not in DONORS]
        oracle.check_as_writes_flow()


@pytest.mark.parametrize("column, unit", [("float8", "0.5"), ("numeric", "0.5"), ("interval", "interval '1 hour'")])
def test_a_view_can_roll_up_sums_of_floats_that_another_view_holds(cluster, oracle, column, unit):
    """Such sums are stored as bytes. These repeat, so that a scan leaves them dictionary-encoded."""
    oracle.run(
        f"CREATE TABLE sales (id int PRIMARY KEY, day int, till int, amount {column})",
        f"INSERT INTO sales SELECT n, n / 10, n % 5, n % 4 * {unit} FROM generate_series(1, 20000) n",
    )
    create_ready(oracle, {"daily": "SELECT day, till, sum(amount) FROM sales GROUP BY 1, 2"})
    query = "SELECT till, sum(amount) FROM sales GROUP BY 1"
    assert donor_of(cluster, query) == "daily"
    create_ready(oracle, {"by_till": query})
    oracle.check()


@pytest.mark.parametrize("loss", ["DROP MATERIALIZED VIEW donor", "CREATE OR REPLACE MATERIALIZED VIEW donor AS SELECT 1 AS one"])
def test_a_view_that_loses_its_donor_starts_again_from_its_table(cluster, loss):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT g, g FROM generate_series(1, 400) g")
    cluster.sql("CREATE MATERIALIZED VIEW donor AS SELECT id, n FROM t WHERE n > 100")
    # So costly that the donor is gone before it is ready.
    query = "SELECT sum(length(md5(repeat('a', 4000000 + n)))) FROM t WHERE n > 100"
    assert donor_of(cluster, query) == "donor"
    cluster.create_view("v", query)
    cluster.sql(loss, "DELETE FROM t WHERE id > 102")
    cluster.await_ready("v")
    assert cluster.value("SELECT * FROM v") == 64


def test_a_session_can_have_its_views_scan_their_tables(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT g FROM generate_series(1, 400) g")
    create = "CREATE MATERIALIZED VIEW {} AS SELECT id FROM t WHERE id > 390".format
    cluster.sql(create("donor"), create("seeded"), "SET seed_views = off", create("scanning"))
    assert [cluster.view(name).rows_scanned for name in ["donor", "seeded", "scanning"]] == [400, 10, 400]


def test_a_view_has_its_own_errors_and_none_of_its_donors(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, a int, b int)", "INSERT INTO t VALUES (1, 1, 0), (2, 0, 1), (3, 0, 1), (4, 2, 2)")
    cluster.sql("CREATE MATERIALIZED VIEW donor AS SELECT a, sum(b) AS total, sum(10 / b) AS risky FROM t GROUP BY a")
    views = {"sound": "SELECT sum(b) FROM t", "failing": "SELECT 10 / a, sum(b) FROM t GROUP BY 1"}
    for name, query in views.items():
        assert donor_of(cluster, query) == "donor"
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    assert cluster.value("SELECT * FROM sound") == 4
    for id in [2, 3]:
        with refused("22012"):
            cluster.sql("SELECT * FROM failing")
        patiently(cluster.sql, f"DELETE FROM t WHERE id = {id}")
    assert cluster.sql("SELECT * FROM failing ORDER BY 1") == [(5, 2), (10, 0)]


KEYS = ["o.customer", "o.status", "o.quantity", "o.rush", "o.weight", "lower(o.status)", "o.quantity / 4"]
KEYS += [f"date_trunc('{unit}', o.placed)" for unit in ["hour", "day", "week", "month"]]
AGGREGATES = ["count(*)", "count(o.status)", "sum(o.price)", "avg(o.quantity)", "sum(o.weight)", "sum(o.price * o.price)"]
AGGREGATES += ["count(DISTINCT o.customer)", "max(o.quantity)", "sum(o.quantity + 1)", "count(*) FILTER (WHERE o.rush)"]


def random_test(random):
    comparison = random.choice(["<", "<=", "=", ">=", ">", "<>"])
    bounds = [("quantity", [9, 10, 10.5, 11]), ("status", ["'open'", "'paid'"]), ("weight", [0, 100]), ("customer", [99, 100])]
    column, values = random.choice(bounds)
    return random.choice([f"o.{column} {comparison} {random.choice(values)}"] * 5 + ["o.rush", "o.status IS NULL"])


def query_of(source, keys, aggregates, tests):
    columns = ", ".join(f"{value} AS c{place}" for place, value in enumerate(keys + aggregates)) or "1 AS one"
    grouping = f"GROUP BY {', '.join(keys)}" if keys and aggregates else ""
    return f"SELECT {columns} FROM {source} WHERE {' AND '.join(tests) or 'true'} {grouping}"


def rollup_seeds():
    # FUZZ_ROLLUPS tries fresh seeds: 204 donors found no failure at `be624ef`. Off because they took 5 minutes. Turn it
    # on after a change to how a view starts from another. See journal/long-runs.md.
    count = int(os.environ.get("FUZZ_ROLLUPS", 0))
    first = Random(os.environ.get("PYTEST_XDIST_TESTRUNUID")).randrange(10**9)
    return range(first, first + count // 6) if count else [0]


@pytest.mark.parametrize("seed", rollup_seeds())
def test_random_filters_and_roll_ups_equal_postgres(cluster, oracle, seed):
    random, donors, views = Random(seed), {}, {}
    some = lambda items, least=0: random.sample(items, random.randint(min(least, len(items)), min(len(items), 4)))  # noqa: E731
    for donor in range(6):
        source, more = random.choice([("orders o", []), ("orders o", []), (JOIN, ["c.region"])])
        keys, aggregates = some(KEYS + more, 3), some(AGGREGATES, 3) if random.random() < 0.7 else []
        tests = [random_test(random) for _ in range(random.randrange(2))]
        donors[f"d{donor}"] = query_of(source, keys, aggregates, tests)
        for view in range(8):
            near = lambda own, all: some(own) + random.sample(all, random.random() < 0.2)  # noqa: E731
            own_tests = [test for test in tests if random.random() < 0.8] + [random_test(random)] * (random.random() < 0.4)
            views[f"v{donor}_{view}"] = query_of(source, near(keys, KEYS), near(aggregates, AGGREGATES), own_tests)
    with churn(*oracle.load(ORDERS, CUSTOMERS)):
        create_ready(oracle, donors)
        assert sum(donor_of(cluster, query) is not None for query in views.values()) >= 5
        oracle.create_views(views)
        oracle.check_as_writes_flow(epochs=3)
