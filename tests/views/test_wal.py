"""Many views that share a table, whose changes go to the WAL before they become runs. Only their cost may show that."""

from collections import Counter

import psycopg
import pytest

from harness import until
from harness.cluster import seamline

SHAPES = [
    "SELECT g, name, count(*) AS n, sum(x) AS total FROM t WHERE x <> {} GROUP BY g, name",
    "SELECT g, count(x) AS n, sum(big)::bigint AS total FROM t WHERE x <> {} GROUP BY g",
    "SELECT k, name, x FROM t WHERE x <> {}",
    "SELECT g, min(x), count(DISTINCT name) FROM t WHERE k <> {} GROUP BY g",
]
VIEWS = {f"v{shape}_{bound}": query.format(bound) for shape, query in enumerate(SHAPES) for bound in range(1, 25)}


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=2, environment={"SEAMLINE_LOG": "info,seamline_store::state::wal=debug"})
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, g int, name text, x int, big bigint)")
    for name, query in VIEWS.items():
        cluster.create_view(name, query)
    cluster.await_ready(*VIEWS)
    return cluster


def churn(cluster, turn):
    first = turn * 400
    cluster.sql(
        f"""INSERT INTO t SELECT i, nullif(i % 90, 5), 'n' || i % 2, nullif(i % 11, 0), i
            FROM generate_series({first}, {first + 399}) i""",
        f"UPDATE t SET x = x + 1 WHERE k % 13 = {turn % 13}",
        f"DELETE FROM t WHERE g % 9 = {turn % 9}",
    )


def assert_exact(cluster, views=VIEWS):
    for name, query in views.items():
        expected = Counter(cluster.sql(query))
        assert expected and Counter(cluster.sql(f"SELECT * FROM {name}")) == expected, name


def test_views_are_exact_through_folds_a_crash_a_join_and_a_backup(launch, cluster, tmp_path):
    for turn in range(4):
        churn(cluster, turn)
        assert_exact(cluster)
        by_key = "SELECT total FROM {} WHERE g = 8"
        assert cluster.sql(by_key.format("v1_1")) == cluster.sql(by_key.format(f"({VIEWS['v1_1']}) v"))
    until(lambda: cluster.logged("folded the write-ahead log"), "a fold")

    churn(cluster, 4)
    cluster.kill()
    cluster.start()
    assert_exact(cluster)
    churn(cluster, 5)
    cluster.join("worker-new")
    until(lambda: "worker-new" in cluster.shares(), "the new worker has its share")
    churn(cluster, 6)
    assert_exact(cluster)

    churn(cluster, 7)
    assert seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups").returncode == 0
    assert seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store").returncode == 0
    assert_exact(launch(store=tmp_path / "store", workers=3))


def test_logged_rows_reach_new_readers_and_survive_their_neighbours_ends(cluster):
    churn(cluster, 0)
    readers = {"of_totals": "SELECT n, max(total) FROM {v0_1} GROUP BY n", "of_rows": "SELECT count(*) FROM {v2_1}"}
    for name, query in readers.items():
        churn(cluster, 1 + len(name))
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS " + query.format(v0_1="v0_1", v2_1="v2_1"))
    churn(cluster, 20)
    replaced = "SELECT name, count(*) FROM t WHERE x <> 1 GROUP BY name"
    cluster.sql("DROP MATERIALIZED VIEW v0_2", f"CREATE OR REPLACE MATERIALIZED VIEW v1_1 AS {replaced}")
    inlined = {name: f"({query}) v" for name, query in VIEWS.items()}
    views = VIEWS | {name: query.format(**inlined) for name, query in readers.items()} | {"v1_1": replaced}
    del views["v0_2"]
    for turn in range(21, 25):
        assert_exact(cluster, views)
        churn(cluster, turn)


def test_a_sum_that_overflows_in_the_log_fails_reads_of_other_groups_too(cluster):
    other = "SELECT total FROM v1_1 WHERE g = 2"
    cluster.sql("INSERT INTO t (k, g, x, big) VALUES (0, 2, 9, 1)")
    for k in range(1, 9):
        if k == 4:
            cluster.kill()
            cluster.start()
        assert cluster.value(other) == 1
        # The other rows make every view change on both workers.
        others = f"SELECT {k} * 100 + i, i, 99, 0 FROM generate_series(3, 50) i"
        cluster.sql(f"INSERT INTO t (k, g, x, big) SELECT {k}, 1, 99, {2**60} UNION ALL {others}")
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        cluster.sql(other)
    cluster.sql("DELETE FROM t WHERE k = 1")
    assert sorted(cluster.sql("SELECT g, total FROM v1_1 WHERE g < 3")) == [(1, 7 * 2**60), (2, 1)]
