"""Minimums, maximums and top-Ns that keep only each group's best rows, while their winners are deleted."""

import itertools
import re
import statistics
import time
from pathlib import Path

import pytest

from harness import known_issue, patiently, shows_bug, until
from harness.releases import release_of_format_30

ROWS = 1_200_000
VIEWS = {
    "extremes": "SELECT key, min(n), max(n), count(*) FROM t GROUP BY key",
    "overall": "SELECT min(n), max(label) AS label, max(price), count(*) FROM t",
    "computed": "SELECT key % 50 AS part, min(n * 2), max(n / 7::float8) FROM t WHERE id % 10 > 0 GROUP BY 1",
    "by_text": "SELECT kind, min(price), min(label) AS label FROM t GROUP BY kind",
    "by_computed_text": "SELECT upper(kind) AS kind, max(n), sum(id::float8) FROM t GROUP BY 1",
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


def with_one_maximum(launch):
    cluster = launch(workers=1, threads=1)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, key int, n bigint)")
    cluster.sql("INSERT INTO t SELECT g, g % 100, g * 2654435761 % 1000003 FROM generate_series(1, 600000::bigint) g")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT key, max(n) FROM t GROUP BY key")
    assert is_truncated(cluster, "v")
    return cluster


def update_half(cluster):
    for first in range(1, 300_000, 30_000):
        update = f"UPDATE t SET n = (n * 7919 + id) % 1000003 WHERE id BETWEEN {first} AND {first + 29_999}"
        patiently(cluster.sql, update)


def state_bytes(cluster):
    return cluster.value("SELECT state_bytes FROM seamline.storage WHERE name = 'v'")


def bytes_of_a_small_commit(cluster):
    """The median of what the worker writes to files for ten updated rows."""
    written = []
    for first in range(400_000, 400_120, 10):
        patiently(cluster.sql, f"UPDATE t SET n = n + 1 WHERE id BETWEEN {first} AND {first + 9}")
        time.sleep(0.5)
        written.append(int(re.search(r"wchar: (\d+)", Path(f"/proc/{cluster.workers[0].pid}/io").read_text())[1]))
    return statistics.median(later - earlier for earlier, later in itertools.pairwise(written))


def check_maximum_after_losing_winners(cluster):
    """The second deletion takes so many of one group's winners that the view is soon built again with all its rows."""
    for condition in "n > 999000", "key = 3 AND n > 500000":
        assert is_truncated(cluster, "v")
        patiently(cluster.sql, f"DELETE FROM t WHERE {condition}")
        assert sorted(cluster.sql("SELECT * FROM v")) == sorted(cluster.sql("SELECT key, max(n) FROM t GROUP BY key"))


def test_updates_of_the_rows_that_were_dropped_leave_no_state_and_no_cost_behind(launch):
    cluster = with_one_maximum(launch)
    state, commit = state_bytes(cluster), bytes_of_a_small_commit(cluster)
    update_half(cluster)
    assert bytes_of_a_small_commit(cluster) < 3 * commit
    assert state_bytes(cluster) < 6 * state
    check_maximum_after_losing_winners(cluster)


def test_a_view_of_format_30_stops_rewriting_its_state_and_sheds_the_rows_beyond_its_fences(launch):
    with release_of_format_30():
        cluster = with_one_maximum(launch)
    commit = bytes_of_a_small_commit(cluster)
    update_half(cluster)
    state = state_bytes(cluster)
    cluster.kill()
    cluster.start()
    assert bytes_of_a_small_commit(cluster) < 3 * commit
    update_half(cluster)
    until(lambda: state_bytes(cluster) < state / 5, "the rows beyond the fences are dropped")
    check_maximum_after_losing_winners(cluster)
