"""The figures of `EXPLAIN`: estimates before a view is built, and measurements after."""

import re

import pytest
from harness import refused

QUERIES = {
    "filter": "SELECT id, note FROM orders WHERE day = 3",
    "groups": "SELECT product, day, count(DISTINCT id % 5), max(id) FROM orders GROUP BY 1, 2",
    "join": "SELECT o.id, kind FROM orders o JOIN products p ON p.id = product WHERE kind < 10",
    "sums_below_a_join": "SELECT kind, sum(day) FROM orders JOIN products p ON p.id = product GROUP BY kind",
    "semi_join": "SELECT id FROM orders o WHERE EXISTS (SELECT FROM products p WHERE p.id = product AND kind < 25)",
    "top": """SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY product ORDER BY id) n FROM orders) o
        WHERE n <= 3""",
    "limit": "SELECT id FROM orders ORDER BY note LIMIT 10",
    "union": "SELECT id FROM orders WHERE day = 1 UNION ALL SELECT id FROM products",
}


def explain(cluster, subject):
    return "\n".join(line for [line] in cluster.sql(f"EXPLAIN {subject}"))


def result_rows(plan):
    return int(re.findall(r"into the result .*\(rows=(\d+) size=", plan)[-1])


@pytest.fixture
def shop(cluster):
    cluster.sql(
        "CREATE TABLE orders (id int PRIMARY KEY, product int, day int, note text)",
        "CREATE TABLE products (id int PRIMARY KEY, kind int)",
        "INSERT INTO orders SELECT n, n % 2000, n % 7, md5(n::text) FROM generate_series(1, 120000) n",
        "INSERT INTO products SELECT n, n % 50 FROM generate_series(0, 1999) n",
    )
    return cluster


def test_the_estimated_rows_are_within_a_factor_of_two(shop):
    for name, query in QUERIES.items():
        plan, [[rows]] = explain(shop, f"CREATE MATERIALIZED VIEW v AS {query}"), shop.sql(f"SELECT count(*) FROM ({query}) q")
        assert rows / 2 <= result_rows(plan) <= rows * 2, f"{name}:\n{plan}"
        assert re.search(r"\nestimated: a result of .* of state; ready in", plan)
    assert "rows=" not in explain(shop, f"(COSTS OFF) CREATE MATERIALIZED VIEW v AS {QUERIES['join']}")


def test_analyze_counts_each_operators_rows_on_all_workers(shop):
    shop.sql(f"CREATE MATERIALIZED VIEW v AS {QUERIES['filter']}")
    shop.sql("INSERT INTO orders SELECT n, 0, 3, '' FROM generate_series(200001, 200500) n")
    plan, [[rows]] = explain(shop, "ANALYZE MATERIALIZED VIEW v"), shop.sql("SELECT count(*) FROM v")
    assert re.search(r"scan orders  \(backfill: rows=120000 .*; maintenance: rows=500 ", plan), plan
    assert result_rows(plan) == rows
    for statement in ["ANALYZE CREATE MATERIALIZED VIEW w AS SELECT 1", "(FORMAT json) SELECT 1"]:
        with refused("0A000"):
            explain(shop, statement)
