"""A serializable transaction that creates a table from what it has read has a place in the serial order."""

import contextlib

import psycopg
import pytest

from harness import known_issue, shows_bug

SERIALIZABLE = "SET default_transaction_isolation = serializable"


@pytest.mark.parametrize("also_writes", [True, pytest.param(False, marks=known_issue("its read is not checked"))])
def test_a_create_table_as_is_serializable_with_a_drop_if_exists(launch, also_writes):
    """One transaction fills a cache, and another adds an order and drops the cache.
    In one serial order no cache is left, and in the other a right one."""
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE fills (n int); INSERT INTO orders VALUES (1)")
    with cluster.connect() as filler:
        filler.execute(SERIALIZABLE)
        with contextlib.suppress(psycopg.errors.SerializationFailure), filler.pipeline():
            filler.execute("CREATE TABLE cache AS SELECT count(*) AS n FROM orders")
            assert filler.execute("SELECT n FROM cache").fetchall() == [(1,)]
            cluster.sql(SERIALIZABLE, "INSERT INTO orders VALUES (2); DROP TABLE IF EXISTS cache", worker=1)
            if also_writes:
                filler.execute("INSERT INTO fills VALUES (1)")
    with shows_bug(), contextlib.suppress(psycopg.errors.UndefinedTable):
        assert cluster.value("SELECT n FROM cache") == 2
