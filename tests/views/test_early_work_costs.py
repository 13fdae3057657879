"""Work before a join must not store more than it saves, nor fail a view for a row that the join drops."""

import re

import pytest

JOINED = "FROM orders o JOIN customers c ON c.id = o.customer"


def load(cluster, customers):
    cluster.sql(
        "CREATE TABLE orders (id int PRIMARY KEY, customer int, price int, quantity int)",
        "CREATE TABLE customers (id int PRIMARY KEY, region text)",
        f"INSERT INTO orders SELECT n, n % {customers}, n, n % 9 + 1 FROM generate_series(1, 300000) n",
        f"INSERT INTO customers SELECT n, 'region ' || n % 4 FROM generate_series(0, {customers - 1}) n",
        "FLUSH",
    )


def state_bytes(cluster):
    [measured] = cluster.sql("EXPLAIN ANALYZE MATERIALIZED VIEW v")[-1]
    number, unit = re.search(r"([\d.]+) (\w+) of state", measured).groups()
    return float(number) * 1024 ** ["B", "KiB", "MiB"].index(unit)


@pytest.mark.parametrize("aggregate", ["count(*)", "max(price)"])
def test_a_huge_key_of_a_row_without_a_match_does_not_fail_the_view(cluster, aggregate):
    load(cluster, customers=50)
    query = f"SELECT region, lpad('x', quantity), {aggregate} {JOINED} GROUP BY 1, 2"
    cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW v AS {query}")
    before = sorted(cluster.sql("SELECT * FROM v"))
    cluster.sql("INSERT INTO orders VALUES (0, -1, 1, 30000000)")
    assert sorted(cluster.sql("SELECT * FROM v")) == before


def test_operands_are_not_summed_early_in_groups_of_one_row(cluster):
    load(cluster, customers=250_000)
    query = f"SELECT region, avg(price::float8 / quantity), stddev(price * quantity::float8) {JOINED} GROUP BY 1"
    cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW v AS {query}")
    assert state_bytes(cluster) < 4 << 20


def test_a_maximum_does_not_make_a_view_keep_a_sketch_for_each_join_key(cluster):
    load(cluster, customers=10_000)
    cluster.sql(
        f"CREATE MATERIALIZED VIEW v AS SELECT region, max(quantity), approx_count_distinct(price) {JOINED} GROUP BY 1"
    )
    assert state_bytes(cluster) < 2 << 20
