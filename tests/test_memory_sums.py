"""Many things that are each within their own limit stay within `--memory` together."""

import pytest

from harness import in_background, known_issue, until
from harness.kafka import Mock
from harness.loads import run_or_be_refused
from harness.memory import within_memory
from test_memory import MEMORY_MIB, load

#: A cluster as users have it, but for its size.
SMALL = {"barrier_interval": "250ms", "partitions": 1024, "workers": 1, "memory": f"{MEMORY_MIB}MiB"}


@known_issue("each view's output in an epoch has a limit, and their sum has none")
def test_many_views_share_one_bound_on_an_epoch_s_output(launch):
    """Each of 100 views copies the rows of one INSERT of 16 MB."""
    cluster = launch(**SMALL)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, key int, text text)")
    for view in range(100):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT id, text, key + {view} AS n FROM t")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        run_or_be_refused(cluster, "INSERT INTO t SELECT id, 7, md5(id::text) || md5((-id)::text) FROM generate_series(1, 200000) ids (id)")
        cluster.sql("SELECT count(*) FROM v0, (SELECT max(n) FROM v99) last")  # Views that trail catch up.


@known_issue("a read holds a whole partition of a window outside its share of memory")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(n), min(text) FROM (SELECT text, count(*) OVER () AS n FROM t) it",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY text) FROM t",
    ],
    ids=["window", "median"],
)
def test_a_read_of_one_large_partition_stays_within_memory(launch, query):
    cluster = launch(**SMALL)
    load(cluster, 4_000_000)
    with within_memory(cluster.workers[0], MEMORY_MIB):
        run_or_be_refused(cluster, query)


@known_issue("each thread runs steps that buffer a fixed share of the memory", strict=False)
def test_backfills_on_many_threads_stay_within_memory(launch):
    cluster = launch(**SMALL, threads=32)
    load(cluster, 3_000_000)
    creates = [f"CREATE MATERIALIZED VIEW v{view} AS SELECT text, key + {view} AS n, count(*) FROM t GROUP BY 1, 2" for view in range(3)]
    with within_memory(cluster.workers[0], MEMORY_MIB):
        for creating in [in_background(run_or_be_refused, cluster, create) for create in creates]:
            creating.result()


@known_issue("each Kafka table has a consumer on every worker, whose memory isn't counted", strict=False)
def test_many_kafka_tables_stay_within_memory(launch):
    cluster = launch(**SMALL)
    with Mock() as broker, within_memory(cluster.workers[0], MEMORY_MIB):
        broker.create("t", 4)
        for table in range(60):
            run_or_be_refused(cluster, f"CREATE TABLE t{table} (n int) {broker.source('t')}")
        for partition in range(4):
            broker.send("t", [{"n": 1, "ignored": "x" * 20_000}] * 2000, partition)
        until(lambda: cluster.value("SELECT count(*) FROM t0") == 8000, "all have arrived")
