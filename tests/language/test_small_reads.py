"""Reads that take a short cut: past DataFusion, past other workers, or past other threads."""

import pytest

ROWS = 60_000


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=3)
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, x text)")
    return cluster


def test_a_limit_gives_as_many_different_rows_as_there_are_through_any_worker(cluster):
    for rows in [0, 1, 5, ROWS]:
        cluster.sql(f"INSERT INTO t SELECT i, 'x' || i FROM generate_series(1, {rows}) i ON CONFLICT DO NOTHING")
        limits = [(0, 0), (1, 0), (3, 4), (9, max(rows - 2, 0)), (rows // 2, rows // 3), (rows + 1, 0), (1, rows)]
        for worker in range(3):
            for where, step in [("", 1), ("WHERE k % 5 = 0", 5)]:
                passing = {(k, f"x{k}") for k in range(step, rows + 1, step)}
                for limit, offset in limits:
                    found = cluster.sql(f"SELECT * FROM t {where} LIMIT {limit} OFFSET {offset}", worker=worker)
                    assert len(found) == len(set(found) & passing) == min(limit, max(len(passing) - offset, 0))
    assert cluster.value("SELECT count(*) FROM (SELECT FROM (SELECT k + 1 FROM t LIMIT 9) a OFFSET 2 LIMIT 20) b") == 7


def test_a_short_query_that_proves_slow_to_plan_is_still_answered(cluster):
    cluster.sql("INSERT INTO t VALUES (1, 'x')")
    joins = " ".join(f"JOIN t t{n} USING (x)" for n in range(24))
    assert cluster.value(f"SELECT count(*) FROM t {joins}") == 1
