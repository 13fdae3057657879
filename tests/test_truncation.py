"""Minimums, maximums and top-Ns that keep only each group's best rows, while their winners are deleted."""

import re
import time

import pytest

from harness import known_issue, patiently, shows_bug, until

ROWS = 1_200_000
VIEWS = {
    "extremes": "SELECT key, min(n), max(n), count(*) FROM t GROUP BY key",
    "overall": "SELECT min(n), max(label) AS label, max(price), count(*) FROM t",
    "computed": "SELECT key % 50 AS part, min(n * 2), max(n / 7::float8) FROM t WHERE id % 10 > 0 GROUP BY 1",
    "by_text": "SELECT kind, min(price), min(label) AS label FROM t GROUP BY kind",
    "top": "SELECT id, label FROM t ORDER BY n DESC NULLS LAST, id LIMIT 100",
    "ranked": "SELECT key, id FROM (SELECT *, rank() OVER (PARTITION BY key ORDER BY price) AS place FROM t) it"
    " WHERE place <= 3",
}


@pytest.fixture
def loaded(launch):
    cluster = launch(workers=2, threads=2)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, key int, kind text, n bigint, price numeric(12, 2), label text)")
    values = "nullif(g % 300, 7), 'kind ' || g % 3, nullif(n, 0), n / 10 * 0.01, lpad(n::text, 9, '0')"
    numbers = f"SELECT g, g * 7919::bigint % 999983 AS n FROM generate_series(1, {ROWS}) g"
    cluster.sql(f"INSERT INTO t SELECT g, {values} FROM ({numbers}) it")
    for name, query in VIEWS.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        assert is_truncated(cluster, name), name
    return cluster


def is_truncated(cluster, name):
    return "keep the best of each group" in str(cluster.sql(f"EXPLAIN (COSTS OFF) MATERIALIZED VIEW {name}"))


def check_after(cluster, change):
    patiently(cluster.sql, change)
    for name, query in VIEWS.items():
        ours = patiently(cluster.sql, f"SELECT * FROM {name}")
        assert sorted(ours, key=str) == sorted(cluster.sql(query), key=str), (name, change)


def test_few_rows_are_stored_and_a_group_that_runs_out_is_refilled(loaded):
    for name in VIEWS:
        plan = "\n".join(line for [line] in loaded.sql(f"EXPLAIN ANALYZE MATERIALIZED VIEW {name}"))
        assert 0 < max(map(int, re.findall(r"keep the best.*rows=(\d+)", plan))) < ROWS / 3, plan
    for change in [
        "DELETE FROM t WHERE id % 41 = 1",
        "DELETE FROM t WHERE (key = 5 OR key IS NULL) AND n NOT BETWEEN 400000 AND 600000",
        "INSERT INTO t VALUES (0, 5, NULL, -1, -1, '')",
        "DELETE FROM t WHERE key IN (5, 6)",
    ]:
        check_after(loaded, change)
    assert is_truncated(loaded, "extremes") and is_truncated(loaded, "top")


def test_the_oldest_rows_are_expected_to_go(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, at timestamptz)")
    cluster.sql(f"INSERT INTO t SELECT g, to_timestamp(g) FROM generate_series(1, {ROWS}) g")
    for extreme in ["min(id)", "min(at)", "min(at::date)", "max(id)", "max(at)"]:
        plan = cluster.sql(f"EXPLAIN CREATE MATERIALIZED VIEW v AS SELECT id % 9 AS k, {extreme} FROM t GROUP BY 1")
        assert ("keep the best" in str(plan)) == extreme.startswith("max"), plan


@known_issue("a refill sorts and stores all rows of its groups within one epoch", strict=False)
def test_a_refill_stores_rows_in_proportion_to_the_winners_that_were_deleted(loaded):
    check_after(loaded, "DELETE FROM t WHERE n > 800000")
    plan = "\n".join(line for [line] in loaded.sql("EXPLAIN ANALYZE MATERIALIZED VIEW top"))
    with shows_bug():
        assert max(map(int, re.findall(r"into state.*rows=(\d+)", plan))) < ROWS / 2, plan


def test_a_view_whose_winners_keep_going_stays_exact_and_comes_to_keep_all_rows(loaded):
    for step in range(1, 15):
        is_extreme = f"n NOT BETWEEN {step * 2500} AND {999983 - step * 2500}"
        check_after(loaded, f"DELETE FROM t WHERE {is_extreme} OR key = {step} AND n < 500000")
    # The first has refilled a small group at each step, and the second has large groups that have run low.
    until(
        lambda: not any(is_truncated(loaded, name) for name in ["extremes", "by_text"]), "the views keep all their rows"
    )
    for margin in 100_000, 300_000:
        check_after(loaded, f"DELETE FROM t WHERE n NOT BETWEEN {margin} AND {1_000_000 - margin}")
    end = time.monotonic() + 20
    while (truncated := [name for name in VIEWS if is_truncated(loaded, name)]) and time.monotonic() < end:
        time.sleep(0.5)
    assert not truncated


def test_a_top_n_whose_stored_rows_all_go_at_once_comes_to_keep_all_rows(loaded):
    check_after(loaded, "DELETE FROM t WHERE n > 600000")
    until(lambda: not is_truncated(loaded, "top"), "the view keeps all its rows")
    check_after(loaded, "DELETE FROM t WHERE n > 599000")
