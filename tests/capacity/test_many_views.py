"""One statement that concerns a thousand views or more holds up no other view, and no coordinator."""

import time

import pytest

from harness.cluster import RESUME_S
from harness.loads import USUAL
from harness.staleness import Pulse
from harness.waiting import in_background, until

pytestmark = pytest.mark.timed

CLIENTS = 60


def create_views(cluster, queries):
    """Creates v0, v1 and so on from many connections, so that they share commits, and waits until all are ready."""

    def create(client):
        with cluster.connect(client) as connection:
            connection.execute("SET background_ddl = on")
            for number in range(client, len(queries), CLIENTS):
                connection.execute(f"CREATE MATERIALIZED VIEW v{number} AS {queries[number]}")

    for running in [in_background(create, client) for client in range(CLIENTS)]:
        running.result()
    await_all_current(cluster)


def await_all_current(cluster):
    behind = "SELECT count(*) FROM seamline.views WHERE state <> 'ready' OR throttled_by IS NOT NULL"
    until(lambda: not cluster.value(behind) or time.sleep(0.5), "all views are ready, and none trails")


def test_truncating_a_table_with_2000_views_leaves_an_unrelated_view_fresh(launch):
    """All of them trail, and some step of theirs has always just finished when a worker looks for the next barrier."""
    cluster = launch(**USUAL, workers=2, threads=2)
    cluster.sql(
        "CREATE TABLE t (id int PRIMARY KEY, g int, n bigint)",
        "INSERT INTO t SELECT i, i % 100, i FROM generate_series(1, 30000) i",
    )
    create_views(cluster, [f"SELECT g, sum(n + {number}) AS s FROM t GROUP BY g" for number in range(2000)])
    pulse = Pulse(cluster)
    pulse.control()
    cluster.sql("TRUNCATE t")
    caught_up = in_background(await_all_current, cluster)
    pulse.assert_fresh(20, until=[caught_up])
    caught_up.result()
    assert [cluster.value(f"SELECT count(*) FROM v{number}") for number in (0, 1000, 1999)] == [0, 0, 0]


def test_commits_go_on_under_one_leader_while_a_view_with_900_large_readers_is_replaced(launch):
    cluster = launch(**USUAL, workers=2, coordinators=3)
    cluster.sql(
        "CREATE TABLE other (n int)",
        "CREATE TABLE t (id int PRIMARY KEY, g int, n bigint)",
        "INSERT INTO t SELECT i, i % 5, i FROM generate_series(1, 10) i",
        "CREATE MATERIALIZED VIEW base AS SELECT * FROM t WHERE id > 0",
    )
    branches = [f"SELECT {part} AS part, n + {{0}} AS n FROM base WHERE g = {part}" for part in range(60)]
    create_views(cluster, [" UNION ALL ".join(branches).format(number) for number in range(900)])
    replaced = in_background(cluster.sql, "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT * FROM t WHERE id > 1")
    while not replaced.done():
        began = time.monotonic()
        cluster.sql("INSERT INTO other VALUES (1)")
        assert time.monotonic() - began < RESUME_S
        time.sleep(0.2)
    replaced.result()
    assert len(cluster.logged("leading, from generation")) == 1
    assert cluster.value("SELECT sum(n) FROM v899") == sum(n + 899 for n in range(2, 11))
