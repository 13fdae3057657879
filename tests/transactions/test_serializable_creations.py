"""A serializable transaction that creates a table from what it has read has a place in the serial order."""

import contextlib

import psycopg
import pytest

from harness import in_background, until
from harness.pipelines import pipeline

SERIALIZABLE = "SET default_transaction_isolation = serializable"


def add_an_order(cluster):
    cluster.sql(SERIALIZABLE, "INSERT INTO orders VALUES (2); DROP TABLE IF EXISTS cache", worker=1)


@pytest.mark.parametrize("also_writes", [True, False])
def test_a_create_table_as_is_serializable_with_a_drop_if_exists(launch, also_writes):
    """One transaction fills a cache, and another adds an order and drops the cache.
    In one serial order no cache is left, and in the other a right one."""
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE fills (n int); INSERT INTO orders VALUES (1)")
    with cluster.connect() as filler:
        filler.execute(SERIALIZABLE)
        statements = ["CREATE TABLE cache AS SELECT count(*) AS n FROM orders"]
        statements += ["INSERT INTO fills VALUES (1)"] * also_writes
        assert pipeline(filler, statements, {0: lambda: add_an_order(cluster)}) == "40001"
    assert cluster.value("SELECT to_regclass('cache')") is None


def test_so_is_one_that_is_sent_alone(launch):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    slow = "SELECT max(md5(n::text)) FROM generate_series(1, 2000000) n"
    fill = f"CREATE TABLE cache AS SELECT count(*) AS n, ({slow}) FROM orders"
    filling = in_background(cluster.sql, SERIALIZABLE, fill)
    is_active = "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'CREATE%'"
    until(lambda: filling.done() or cluster.sql(is_active), "it has begun")
    add_an_order(cluster)
    filling.result()
    with contextlib.suppress(psycopg.errors.UndefinedTable):
        assert cluster.value("SELECT n FROM cache") == 2


@pytest.mark.parametrize(("level", "table"), [("'repeatable read'", "TABLE"), ("serializable", "TEMP TABLE")])
def test_a_copy_that_is_temporary_or_only_repeatable_has_no_conflict_with_writers(launch, level, table):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    with cluster.connect() as filler:
        filler.execute(f"SET default_transaction_isolation = {level}")
        with filler.pipeline():
            filler.execute(f"CREATE {table} copied AS SELECT * FROM orders")
            assert filler.execute("SELECT * FROM copied").fetchall() == [(1,)]
            cluster.sql("INSERT INTO orders VALUES (2)")
        assert filler.execute("SELECT * FROM copied").fetchall() == [(1,)]
