"""A view that has fallen behind comes back, in about the time and the memory that building it anew would take.
journal/shadows.md has the design."""

import hashlib
import threading
import time

import pyarrow as pa
import pytest

from harness import in_background, known_issue, shows_bug
from harness.loads import USUAL, fill, hashed, run_or_be_refused, stream_steadily
from harness.memory import within_memory
from harness.staleness import PROMISE_S, Pulse, answers_within

# In time


@known_issue("a view may trail while it is built again without a broadcast join that its table has outgrown", strict=False)
@pytest.mark.timed
def test_a_broadcast_join_whose_table_has_grown_tenfold_keeps_up_with_one_change_a_second(launch):
    """Each change to the small side rescans the large one. The control is the same query with a partitioned join."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE visits (id int PRIMARY KEY, email text)", "CREATE TABLE members (hash text PRIMARY KEY, points int)")
    fill(cluster, "members", "md5(id::text), 0", range(1000))
    fill(cluster, "visits", "id, id::text", range(1_200_000))
    query = "SELECT id, points FROM visits JOIN members ON md5(email) = hash"
    cluster.sql(f"CREATE MATERIALIZED VIEW planned AS {query}")
    cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW control AS {query}")
    fill(cluster, "visits", "id, id::text", range(1_200_000, 12_000_000), step=600_000)
    member = [hashlib.md5(b"1").hexdigest()]
    stopped = threading.Event()
    stream_steadily(cluster, "members", lambda at: pa.record_batch({"hash": member, "points": pa.array([at], pa.int32())}), 1, stopped)
    time.sleep(5)
    assert answers_within(PROMISE_S, cluster, "SELECT max(points) FROM control"), "even the control is stale"
    keeps_up = answers_within(PROMISE_S, cluster, "SELECT max(points) FROM planned")
    stopped.set()
    both = "SELECT count(*), count(*) FILTER (WHERE p.points = c.points) AS same FROM planned p FULL JOIN control c USING (id)"
    assert cluster.sql(both) == [(1000, 1000)]
    with shows_bug():
        assert keeps_up


@pytest.mark.timed
def test_a_trailing_view_comes_back_once_the_rows_at_fault_are_deleted(launch):
    """Rows that make 90 billion pairs are deleted after 3 s, which leaves the table empty."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    pairs = "SELECT a.id, b.id AS other FROM t a JOIN t b ON a.k = b.k AND a.x + b.x = -1"
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, k int, x int)", f"CREATE MATERIALIZED VIEW pairs AS {pairs}")
    cluster.sql("INSERT INTO t SELECT id, 7, id FROM generate_series(1, 300000) AS ids (id)")
    time.sleep(3)
    cluster.sql("DELETE FROM t")
    assert answers_within(PROMISE_S, cluster, f"CREATE MATERIALIZED VIEW control AS {pairs}"), "even a new view is slow"
    assert answers_within(20, cluster, "SELECT * FROM pairs")


def test_a_trailing_view_comes_back_although_a_rebuild_was_refused_before_those_rows_were_deleted(launch):
    """The updates start a rebuild, which is refused for its billions of pairs."""
    cluster = launch(workers=2, threads=1, barrier_interval="250ms")
    pairs = "SELECT count(*) FROM t a JOIN t b ON a.k = b.k AND a.x + b.x = -1"
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, k int, x int)", "INSERT INTO t VALUES (-1, 0, -1), (-2, 0, 0)")
    cluster.sql(f"CREATE MATERIALIZED VIEW pairs AS {pairs}")
    cluster.sql("INSERT INTO t SELECT id, 7, id FROM generate_series(1, 150000) AS ids (id)")
    for _ in range(2):
        time.sleep(2)
        cluster.sql("UPDATE t SET x = x + 1 WHERE k = 7")
    time.sleep(4)
    assert cluster.sql("DELETE FROM t WHERE k = 7", "SET statement_timeout = '50s'", "SELECT * FROM pairs") == [(2,)]


@pytest.mark.timed
@pytest.mark.parametrize(
    "statement",
    ["CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT id, n + 1 AS n FROM t", "TRUNCATE t"],
    ids=["replaced", "truncated"],
)
def test_the_reader_of_a_replaced_or_truncated_relation_stays_fresh(launch, statement):
    """Its own backfill takes longer than the promise allows, and so would taking back all the old rows."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    fill(cluster, "t", "id, 1", range(4_000_000))
    cluster.sql("CREATE MATERIALIZED VIEW base AS SELECT id, n FROM t")
    counted = f"SELECT count(*) FROM base WHERE {hashed(14, '(id + n)::text')} < '1'"
    pulse = Pulse(cluster, f"SELECT (SELECT max(at) FROM beats) AS at, ({counted}) AS count")
    pulse.control()
    pulse.assert_fresh(60, [in_background(lambda: [run_or_be_refused(cluster, statement), cluster.sql("SELECT * FROM pulse")])])


# In memory


@pytest.mark.parametrize(
    "change",
    ["TRUNCATE t", "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT id, x FROM t WHERE id > 900000"],
    ids=["truncate", "replace"],
)
def test_a_window_over_a_long_partition_survives_a_bulk_change(launch, change):
    cluster, seeded = launch(workers=1, memory="128MiB"), "SET seed_views = on"
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, x int)")
    fill(cluster, "t", "id, id % 7", range(1, 1_000_001))
    cluster.sql(seeded, "CREATE MATERIALIZED VIEW base AS SELECT id, x FROM t")
    cluster.sql(seeded, "CREATE MATERIALIZED VIEW steps AS SELECT id, x - lag(x) OVER (ORDER BY id) AS step FROM base")
    cluster.sql(seeded, change)
    assert cluster.sql("SET statement_timeout = 80000", "SELECT count(*) FROM steps") == cluster.sql("SELECT count(*) FROM base")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, text, lag(id) OVER (PARTITION BY key ORDER BY id) FROM t",
        f"SELECT count(*) FROM t JOIN keys USING (key) WHERE {hashed(3, 'text || name')} < '1'",
    ],
    ids=["window", "join"],
)
def test_catching_up_on_one_large_key_stays_within_memory(launch, query):
    """The view is built over one key of 300 MB, and its table is then truncated."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2, "memory": "256MiB"})
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, key int, text text)")
    fill(cluster, "t", "id, 7, md5(id::text) || md5((-id)::text)", range(4_000_000))
    cluster.sql("CREATE TABLE keys (key int PRIMARY KEY, name text)", "INSERT INTO keys VALUES (7, 'a')")
    cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW v AS {query}")
    with within_memory(cluster.workers[0], 256):
        cluster.sql("TRUNCATE t", "SET statement_timeout = '45s'", "SELECT count(*) FROM v")


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            "SELECT id, text, lag(id) OVER (PARTITION BY key ORDER BY id) FROM base",
            marks=known_issue("a window takes minutes to catch up on the deletion of much of one large key", strict=False),
        ),
        "SELECT min(id) AS id, max(text) FROM base GROUP BY key",
    ],
    ids=["window", "extremes"],
)
def test_catching_up_on_under_half_of_one_large_key_stays_within_memory(launch, query):
    """Of the key's 250 MB, 100 go in one statement. Starting again is no cheaper."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2, "memory": "128MiB"})
    cluster.sql("CREATE TABLE base (id bigint PRIMARY KEY, key int, text text)")
    fill(cluster, "base", "id, 7, repeat(md5(id::text), 16)", range(500_000), step=20_000)
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    with within_memory(cluster.workers[0], 128):
        cluster.sql("INSERT INTO base SELECT id, 8, '' FROM generate_series(0, 199999) AS ids (id)")
        with shows_bug("57014"):
            rows = cluster.sql("SET statement_timeout = '150s'", "SELECT count(*), sum(id) FROM v")
    assert rows == cluster.sql(f"SELECT count(*), sum(id) FROM ({query}) q")


def test_truncating_the_small_side_of_a_broadcast_join_stays_within_memory(launch):
    """That side has grown from 100 rows to 2M since the view was planned."""
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE facts (id int PRIMARY KEY, d int)", "CREATE TABLE dim (id int PRIMARY KEY, name text)")
    fill(cluster, "facts", "id, id % 100", range(1, 400_001))
    fill(cluster, "dim", "id, md5(id::text)", range(1, 101))
    cluster.sql("SET seed_views = on", "CREATE MATERIALIZED VIEW v AS SELECT f.id, d.name FROM facts f JOIN dim d ON d.id = f.d")
    fill(cluster, "dim", "id, md5(id::text)", range(1, 2_000_001), step=100_000)
    with within_memory(cluster.workers[0], 128):
        cluster.sql("TRUNCATE dim", "SET statement_timeout = 60000", "SELECT count(*) FROM v")
