"""A view stays cheap when its data outgrows what its plan was chosen for."""

import os
import time

import pytest

from harness import known_issue, patiently, shows_bug, until


@pytest.mark.parametrize("broadcasts", ["never", "auto"])
@pytest.mark.timed
def test_a_range_join_stays_fresh_when_history_is_loaded_into_its_small_side(launch, broadcasts):
    cluster = launch(workers=1, threads=1, memory="256MiB")
    rates = "INSERT INTO rates SELECT c, p * 10, p * 10 + 9, p FROM generate_series(0, 4) c, generate_series({}, {}) p"
    before = cluster.sql(
        "CREATE TABLE orders (id int PRIMARY KEY, currency int, at int, amount int)",
        "CREATE TABLE rates (currency int, since int, until int, rate int, PRIMARY KEY (currency, since))",
        "INSERT INTO orders SELECT i, i % 5, i % 197, i % 100 FROM generate_series(1, 300000) i",
        rates.format(0, 19),
        f"SET broadcast_joins = {broadcasts}",
        """CREATE MATERIALIZED VIEW priced AS SELECT o.currency, sum(amount * rate)
        FROM orders o JOIN rates r ON r.currency = o.currency AND o.at BETWEEN r.since AND r.until GROUP BY 1""",
        "SELECT * FROM priced ORDER BY 1",
    )
    cluster.sql(rates.format(-50_000, -1))
    assert cluster.sql("SET statement_timeout = '30s'", "SELECT * FROM priced ORDER BY 1") == before


@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="set LONG_DRILLS")
@pytest.mark.parametrize("is_empty", [True, pytest.param(False, marks=known_issue("it reads the group", False))])
def test_an_insert_costs_the_same_once_its_group_has_grown(launch, is_empty):
    """The view is created on an empty table, or on small groups."""
    cluster = launch(workers=1, threads=1, memory="256MiB")
    steps = [
        "INSERT INTO t SELECT i, i % 200, i % 997 FROM generate_series(1, 20000) i",
        "CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE x > 3 * (SELECT avg(x) FROM t z WHERE z.g = t.g)",
    ]
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, g int, x int)", *(reversed(steps) if is_empty else steps))

    def spent_s():
        time.sleep(3)  # The figure is gathered now and then.
        return cluster.value("SELECT cpu_seconds FROM seamline.views")

    def cost_of_ten_inserts_s(first):
        before = spent_s()
        for id in range(first, first + 10):
            assert cluster.sql(f"INSERT INTO t VALUES (-{id}, 0, 1)", "SELECT * FROM v") == []
        return spent_s() - before

    small = cost_of_ten_inserts_s(1)
    for start in range(100_000, 1_600_000, 100_000):
        cluster.sql(
            f"INSERT INTO t SELECT i, 0, i % 997 FROM generate_series({start}, {start + 99_999}) i", "SELECT * FROM v"
        )
    large = cost_of_ten_inserts_s(100)
    with shows_bug():
        assert large < 0.1 + 10 * small


def test_a_broadcast_join_on_a_costly_key_is_replaced_before_its_first_rescan(launch):
    """Each rescan would compute all keys again, which takes over a second."""
    cluster = launch(workers=1, threads=1)
    key = "md5(repeat({}::text, 1000))".format
    query = f"SELECT id, points FROM visits JOIN members ON {key('id')} = hash"
    cluster.sql(
        "CREATE TABLE visits (id int PRIMARY KEY)",
        "CREATE TABLE members (hash text PRIMARY KEY, points int)",
        "INSERT INTO visits SELECT generate_series(1, 200000)",
        f"INSERT INTO members SELECT {key('id')}, id FROM generate_series(1, 10) id",
    )
    assert "broadcast" in str(cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS {query}"))
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    until(lambda: "broadcast" not in str(cluster.sql("EXPLAIN MATERIALIZED VIEW v")), "its join is partitioned")
    assert cluster.sql("UPDATE members SET points = 1", "SELECT sum(id) AS ids, sum(points) FROM v") == [(55, 10)]


def test_a_new_view_whose_rescans_never_catch_up_starts_again_with_partitioned_joins(launch):
    """Each change to the small table has the large one scanned. A costly key makes that as slow as wide rows do."""
    cluster, key = launch(workers=1, threads=2), "length(repeat(md5(id::text), 200) || id) % 50"
    cluster.sql(
        "CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales SELECT generate_series(1, 150000)",
        "CREATE TABLE shops (shop int PRIMARY KEY, tier int); INSERT INTO shops SELECT generate_series(0, 49), 0",
    )
    create = (
        f"CREATE MATERIALIZED VIEW v AS SELECT id, tier FROM sales JOIN shops ON shop = {key} WHERE id % 1000 = tier"
    )
    assert "broadcast" in str(cluster.sql(f"EXPLAIN {create}"))
    cluster.sql("SET background_ddl = on", create)

    def is_ready_despite_a_change():
        cluster.sql("UPDATE shops SET tier = tier + 1 WHERE shop = 6")
        return cluster.view("v").state == "ready"

    until(is_ready_despite_a_change, "the view is ready")
    assert "broadcast" not in str(cluster.sql("EXPLAIN MATERIALIZED VIEW v"))
    assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []


def test_so_does_one_that_catches_up_and_then_overruns_its_first_epoch(launch):
    cluster, key = launch(workers=2, threads=1, partitions=4), "length(repeat(md5(id::text), 200) || id) % 50"
    cluster.sql(
        "CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales SELECT generate_series(1, 150000)",
        "CREATE TABLE shops (shop int PRIMARY KEY, tier int); INSERT INTO shops SELECT generate_series(0, 49), 0",
    )
    join = f"sales LEFT JOIN shops ON shop = {key} AND id % 3 = tier % 3"
    cluster.create_view("v", f"SELECT id, tier FROM {join} WHERE id % 7 = 0 OR tier > 3")

    def is_ready_despite_a_change():
        cluster.sql("UPDATE shops SET tier = tier + 1 WHERE shop = 2")
        return cluster.view("v").state == "ready"

    until(is_ready_despite_a_change, "the view is ready")
    assert patiently(cluster.sql, "VERIFY MATERIALIZED VIEW v") == []
