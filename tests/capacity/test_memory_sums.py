"""Many things that are each within their own limit stay within `--memory` together."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from confluent_kafka import Producer

from harness import Cluster, Stream, in_background, known_issue, patiently, shows_bug, until
from harness.cluster import with_flags
from harness.kafka import Mock
from harness.loads import fill, run_or_be_refused
from harness.memory import peak_of, resident_mib, shows_excess_memory, within_memory
from faults.test_drills import long
from capacity.test_memory import MEMORY_MIB, load

#: A cluster as users have it, but for its size.
SMALL = {"barrier_interval": "250ms", "partitions": 1024, "workers": 1, "memory": f"{MEMORY_MIB}MiB"}


def test_many_views_share_one_bound_on_an_epoch_s_output(launch):
    """Each of 100 views copies the rows of one INSERT of 16 MB."""
    cluster = launch(**SMALL)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, key int, text text)")
    for view in range(100):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT id, text, key + {view} AS n FROM t")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        run_or_be_refused(cluster, "INSERT INTO t SELECT id, 7, md5(id::text) || md5((-id)::text) FROM generate_series(1, 200000) ids (id)")
        cluster.sql("SELECT count(*) FROM v0, (SELECT max(n) FROM v99) last")  # Views that trail catch up.


def test_views_whose_later_flows_unpack_their_output_give_way_and_a_small_view_does_not(launch):
    """Each of 30 views has 30 MB for its aggregate to read, which packs into next to nothing."""
    cluster = launch(**SMALL)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
    for view in range(30):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT max(id), min(text || {view}) FROM t GROUP BY id / 1")
    cluster.sql("CREATE MATERIALIZED VIEW small AS SELECT count(*) FROM t")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        cluster.sql("INSERT INTO t SELECT id, repeat('x', 1000) FROM generate_series(1, 20000) ids (id)")
        assert not cluster.view("small").trailing
        for view in range(30):
            until(lambda: not cluster.view(f"v{view}").trailing, "it has caught up")
            assert cluster.value(f"SELECT count(*) FROM v{view}") == 20000


def test_one_row_that_reaches_thousands_of_flows_stays_within_memory(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
    for view in range(80):
        parts = (f"SELECT text, count(*), max(id) FROM t WHERE id > {view + part} GROUP BY text" for part in range(40))
        cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS {' UNION ALL '.join(parts)}")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        cluster.sql("INSERT INTO t VALUES (200, 'a')", "INSERT INTO t VALUES (201, 'b')")


def test_a_few_keys_may_match_more_wide_rows_of_a_broadcast_table_than_memory_holds(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, document text)", "CREATE TABLE wanted (id int PRIMARY KEY)")
    fill(cluster, "t", "id, repeat(md5(id::text), 4000)", range(4000), step=100)
    query = "SELECT count(*) FROM wanted JOIN t ON t.id = wanted.id AND left(document, wanted.id % 2) <> 'y'"
    with within_memory(cluster.workers[0], MEMORY_MIB):
        cluster.create_view("v", query, broadcast_joins="always")
        cluster.await_ready("v")
        fill(cluster, "wanted", "id", range(4000))
        assert cluster.value("SELECT * FROM v") == 4000


def test_a_few_keys_may_match_more_wide_rows_of_a_range_join_than_memory_holds(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int, at int, document text)", "CREATE TABLE wanted (id int, at int)")
    fill(cluster, "t", "id, 5, repeat(md5(id::text), 4000)", range(4000), step=100)
    matches = "t.id = wanted.id AND t.at BETWEEN wanted.at AND wanted.at + 9 AND left(document, wanted.id % 2) <> 'y'"
    cluster.create_view("v", f"SELECT count(*) FROM wanted JOIN t ON {matches}", broadcast_joins="never")
    cluster.await_ready("v")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        fill(cluster, "wanted", "id, 0", range(4000))
        assert patiently(cluster.value, "SELECT * FROM v") == 4000


def test_a_window_function_that_copies_a_wide_value_to_every_row_stays_within_memory(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
    fill(cluster, "t", "id, ''", range(1, 5000))
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, md5((array_agg(text) OVER (ORDER BY id))::text) FROM t")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        cluster.sql("INSERT INTO t VALUES (0, repeat('x', 150000))")
        until(lambda: (view := cluster.view("v")).state == "failed" or not view.trailing, "the view has caught up or failed")


def test_a_coordinator_stays_small_although_commits_are_frequent(launch):
    """Many of its threads then wait for files, and each has a heap."""
    cluster = launch(commit_every=1)
    time.sleep(8)
    assert resident_mib(cluster.leader()) < 50


def test_a_coordinator_that_lacks_cores_starts_no_crowd_of_threads(launch):
    """On one core, a thread that has deleted a file is slow to go idle, and the next deletion would start another."""
    cluster = launch(commit_every=1)
    threads = Path(f"/proc/{cluster.leader().pid}/task")
    for thread in threads.iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), [min(os.sched_getaffinity(0))])
    with peak_of(lambda: len(os.listdir(threads))) as peak:
        time.sleep(10)
    assert peak[0] < 150


#: Has the deletion of an object or a spare take 15 s.
SLOW_UNLINK = """#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int unlink(const char *path) {
    if ((strstr(path, "/objects/") || strstr(path, "/spares/")) && !strchr(path, '#')) sleep(15);
    return unlinkat(AT_FDCWD, path, 0);
}"""


@pytest.mark.timed
def test_slow_deletions_leave_a_coordinator_threads_for_its_log(launch, tmp_path):
    """Garbage piles up during the first ones, so that the second round has all that it may."""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "slow.so"], input=SLOW_UNLINK, text=True, check=True)
    cluster = launch(workers=1, commit_every=1, environment={"LD_PRELOAD": str(tmp_path / "slow.so")})
    cluster.sql("CREATE TABLE t (id int)")
    end = time.monotonic() + 30
    while (began := time.monotonic()) < end:
        cluster.sql("INSERT INTO t VALUES (1)")
        assert time.monotonic() - began < 5


def test_deletions_that_hang_stop_no_commits(launch, tmp_path):
    """It lasts for three rounds of deletions, if each were given up after 20 s."""
    source = SLOW_UNLINK.replace("sleep(15)", "sleep(900)")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "slow.so"], input=source, text=True, check=True)
    cluster = launch(workers=1, commit_every=1, environment={"LD_PRELOAD": str(tmp_path / "slow.so")})
    cluster.sql("CREATE TABLE t (id int)")
    end = time.monotonic() + 60
    while time.monotonic() < end:
        cluster.sql("SET statement_timeout = '30s'", "INSERT INTO t VALUES (1)")
        time.sleep(0.2)


def test_dictionaries_on_many_streams_stay_within_memory(launch):
    """Each batch is 30 kB, and expands to 25 MB."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (text text)")
    batch = pa.record_batch({"text": pa.DictionaryArray.from_arrays(pa.repeat(pa.scalar(0, pa.int8()), 5000), ["x" * 5000])})
    streams = [Stream(cluster, "t", batch.schema, f"p{number}") for number in range(40)]
    with within_memory(cluster.workers[0], MEMORY_MIB):
        for stream in streams:
            stream.send_raw(batch, '{"offset": 1}')
        for stream in streams:
            stream.await_offset(1)


def one_batch(broker, codec, messages):
    together = {"batch.size": 10**9, "message.max.bytes": 10**9, "batch.num.messages": len(messages), "linger.ms": 60_000}
    broker.producer = Producer(broker.settings | together | {"compression.type": codec, "queue.buffering.max.messages": 0})
    broker.send("t", messages)


@pytest.mark.parametrize("codec", ["gzip", "lz4", "zstd"])
def test_one_kafka_batch_that_unpacks_to_more_than_memory_stays_within_memory(launch, codec):
    """It takes 2 MB at most on the broker, and 400 MB once it is unpacked."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    with Mock() as broker:
        broker.create("t", 4)
        one_batch(broker, codec, [b'{"n": 1, "ignored": "%s"}' % (b"x" * 100_000)] * 4000)
        with within_memory(cluster.workers[0], MEMORY_MIB):
            cluster.sql(f"CREATE TABLE t (n int) {broker.source('t')}")
            until(lambda: cluster.value("SELECT count(*) FROM t") == 4000, "all have arrived")


def test_large_headers_in_the_batches_of_several_partitions_stay_within_memory(launch):
    """A sink's headers are kept. The partitions are merged by time, so the later ones' messages wait."""
    cluster = launch(workers=1, threads=1, memory=f"{MEMORY_MIB}MiB")
    with Mock() as broker:
        broker.create("t", 4)
        together = {"batch.size": 10**9, "message.max.bytes": 10**9, "batch.num.messages": 100, "linger.ms": 60_000}
        producer = Producer(broker.settings | together | {"compression.type": "zstd"})
        producer.list_topics("t", timeout=30)
        began, headers = int(time.time() * 1000) - 10**6, [("seamline-sink", b"x" * 300_000)]
        for n in range(4000):
            producer.produce("t", f'{{"n": {n}}}', str(n), partition=n // 1000, timestamp=began + n, headers=headers)
            if n % 100 == 99:
                assert not producer.flush(60)
        with within_memory(cluster.workers[0], MEMORY_MIB):
            cluster.sql(f"CREATE TABLE t (n int PRIMARY KEY) {broker.source('t', format='upsert-json')}")
            until(lambda: messages_read(cluster) == 4000, "all have arrived")


def test_a_kafka_message_that_unpacks_to_more_than_memory_is_rejected_alone(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    with Mock() as broker, within_memory(cluster.workers[0], MEMORY_MIB):
        broker.create("t", 4)
        one_batch(broker, "zstd", [{"n": 1}, b'{"n": 2, "ignored": "%s"}' % (b"x" * 400_000_000), {"n": 3}])
        cluster.sql(f"CREATE TABLE t (n int) {broker.source('t', on_error='skip')}")
        until(lambda: cluster.sql("SELECT n FROM t ORDER BY n") == [(1,), (3,)], "the others have arrived")
        [(offset, reason)] = cluster.sql('SELECT source_offset, reason FROM t_rejected')
        assert offset == 1 and "--memory" in reason


def messages_read(cluster):
    """The rows and the rejects of the Kafka table `t`, or None while it is being copied."""
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        return patiently(cluster.value, "SELECT (SELECT count(*) FROM t) + count(*) FROM t_rejected")


def test_a_small_worker_rejects_no_kafka_message_that_a_larger_one_would_take(launch):
    """What is too large for all of them is still rejected."""
    cluster = launch(workers=2, memory="512MiB")
    cluster.restart("worker-1", memory="128MiB")
    until(lambda: len(patiently(cluster.shares)) == 2, "both workers have partitions")
    with Mock() as broker:
        broker.create("t", 4)
        broker.producer = Producer(broker.settings | {"message.max.bytes": 10**9, "compression.type": "zstd"})
        for partition in range(2):
            broker.send("t", [b'{"n": 1, "ignored": "%s"}' % (b"x" * size) for size in (40_000_000, 10_000_000)], partition)
        patiently(cluster.sql, f"CREATE TABLE IF NOT EXISTS t (n int) {broker.source('t', on_error='skip')}")
        are_read = lambda: messages_read(cluster) == 4  # noqa: E731
        waiting = "SELECT * FROM seamline.sources WHERE error LIKE '%waits for a larger worker%'"
        until(lambda: patiently(cluster.sql, waiting) or are_read(), "the small worker has met its messages")
        cluster.restart("worker-1", memory="512MiB")
        until(are_read, "all are read")
        assert patiently(cluster.sql, "SELECT source_offset FROM t_rejected") == [(0,), (0,)]


@pytest.mark.parametrize("memory, rejected", [("512MiB", 0), ("128MiB", 1)], ids=["it returns", "it returns smaller"])
def test_a_kafka_message_waits_for_a_larger_worker_while_that_is_away(launch, memory, rejected):
    """A new leader knows of that worker too."""
    cluster = launch(workers=2, memory="512MiB")
    cluster.restart("worker-1", memory="128MiB")
    cluster.stop(large := cluster.node("worker-0"), signal.SIGTERM)
    patiently(cluster.sql, "CREATE TABLE IF NOT EXISTS without_it (n int)")
    for name in [node.name for node in cluster.nodes if node.role != "worker"]:
        cluster.restart(name)
    with Mock() as broker:
        broker.create("t", 4)
        one_batch(broker, "zstd", [b'{"n": 1, "ignored": "%s"}' % (b"x" * 10_000_000)])
        patiently(cluster.sql, f"CREATE TABLE IF NOT EXISTS t (n int) {broker.source('t', on_error='skip')}")
        is_read = lambda: messages_read(cluster)  # noqa: E731
        waiting = "SELECT * FROM seamline.sources WHERE error LIKE '%waits for a larger worker%'"
        until(lambda: patiently(cluster.sql, waiting) or is_read(), "the small worker has met the message")
        assert not is_read()
        large.argv = with_flags(large.argv, {"memory": memory})
        cluster.revive(large)
        cluster.restart("worker-1", memory=memory)
        until(is_read, "the message is read")
        assert patiently(cluster.value, "SELECT count(*) FROM t_rejected") == rejected


def test_a_table_goes_on_from_the_middle_of_a_kafka_batch_that_is_unpacked_in_pieces(launch):
    """Each message comes once, and its witness is found again."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    with Mock() as broker:
        broker.create("t", 4)
        one_batch(broker, "zstd", [b'{"n": %d, "ignored": "%s"}' % (n, b"x" * 4000) for n in range(100_000)])
        cluster.sql(f"CREATE TABLE t (n int) {broker.source('t')}")
        until(lambda: cluster.value("SELECT count(*) FROM t"), "some have arrived")
        cluster.kill()
        cluster.start()
        broker.producer = Producer(broker.settings)
        broker.send("t", [{"n": -1}])
        until(lambda: cluster.value("SELECT min(n) FROM t") == -1, "all have arrived")
        assert cluster.sql("SELECT count(*), count(DISTINCT n) AS different FROM t") == [(100_001, 100_001)]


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


def test_backfills_on_many_threads_stay_within_memory(launch):
    cluster = launch(**SMALL, threads=32)
    load(cluster, 3_000_000)
    creates = [f"CREATE MATERIALIZED VIEW v{view} AS SELECT text, key + {view} AS n, count(*) FROM t GROUP BY 1, 2" for view in range(3)]
    with within_memory(cluster.workers[0], MEMORY_MIB):
        for creating in [in_background(run_or_be_refused, cluster, create) for create in creates]:
            creating.result()


def test_many_kafka_tables_stay_within_memory(launch):
    cluster = launch(**SMALL)
    with Mock() as broker, within_memory(cluster.workers[0], MEMORY_MIB):
        broker.create("t", 4)
        for table in range(60):
            run_or_be_refused(cluster, f"CREATE TABLE t{table} (n int) {broker.source('t')}")
        for partition in range(4):
            broker.send("t", [{"n": 1, "ignored": "x" * 20_000}] * 2000, partition)
        for [table] in cluster.sql("SELECT table_name FROM seamline.sources"):
            until(lambda: cluster.value(f"SELECT count(*) FROM {table}") == 8000, "all have arrived")
        assert cluster.value("SELECT count(*) FROM seamline.sources") >= 16


@long
@known_issue("a crowd of large writes and reads takes a worker a few percent past its memory, for under a second", strict=False)
def test_a_crowd_of_large_writes_and_reads_never_passes_the_memory(launch):
    """It allows nothing beyond `--memory`. Each write has 38 MB, and each read makes a value of 61 MB."""
    cluster = launch(**SMALL | {"memory": "768MiB", "threads": 2})
    cluster.sql("CREATE TABLE t (tag int, n bigint, word text, PRIMARY KEY (tag, n))")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT tag, count(*) AS n, count(DISTINCT word) AS words FROM t GROUP BY tag")
    writes = [f"INSERT INTO t SELECT {tag}, n, repeat(md5(n::text), 40) FROM generate_series(1, 30000) n" for tag in range(6)]
    reads = 3 * ["SELECT length(string_agg(repeat(md5(n::text), 40), '')) FROM generate_series(1, 48000) n"]
    with shows_excess_memory(cluster), peak_of(lambda: resident_mib(cluster.workers[0])) as peak:
        for _ in range(30):
            for running in [in_background(run_or_be_refused, cluster, statement) for statement in writes + reads]:
                running.result()
            expected = cluster.sql("SELECT DISTINCT tag, 30000 AS n, 30000 AS words FROM t ORDER BY tag")
            assert cluster.sql("SELECT * FROM v ORDER BY tag") == expected
            cluster.sql("TRUNCATE t")
    with shows_bug():
        assert peak[0] <= 768


def test_a_small_worker_fails_no_ready_view_for_good():
    with Cluster(workers=1) as cluster:
        cluster.memory_watch.excesses = list
        cluster.sql("CREATE TABLE t (id int PRIMARY KEY, s text)")
        cluster.sql("INSERT INTO t SELECT i, repeat(md5(i::text), 8) FROM generate_series(1, 80000) s(i)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, ntile(4) OVER (PARTITION BY id % 4 ORDER BY s) FROM t")
        small = cluster.start_newcomer("small", memory="64MiB")
        until(lambda: "small" in patiently(cluster.shares), "the small worker has partitions")
        patiently(cluster.sql, "DELETE FROM t WHERE id BETWEEN 1 AND 4")
        until(lambda: patiently(cluster.view, "v").state == "failed", "the view has met the small worker's limit")
        small.process.terminate()
        small.process.wait()
        patiently(cluster.pass_commits, 20)
        assert cluster.view("v").state != "failed"
        cluster.await_ready("v")
        assert cluster.value("SELECT count(*) FROM v") == 79996


@pytest.mark.parametrize("first", ["worker-0", "worker-1"])
def test_a_kafka_message_waits_for_either_of_two_equal_workers(launch, first):
    """Both crash. One is back first, with too little memory."""
    cluster = launch(workers=2, memory="512MiB")
    cluster.sql("CREATE TABLE with_both (n int)")
    small, workers = cluster.node(first), cluster.workers
    for worker in workers:
        os.kill(worker.pid, signal.SIGSTOP)
    for worker in workers:
        cluster.stop(worker, signal.SIGKILL)
    small.pid = cluster.spawn_node(with_flags(small.argv, {"memory": "128MiB"}), first).pid
    cluster.nodes.append(small)
    until(lambda: f" pid={small.pid} " in (cluster.folder / f"{first}.log").read_text(), "it has its ports")
    with Mock() as broker:
        broker.create("t", 4)
        one_batch(broker, "zstd", [b'{"n": 1, "ignored": "%s"}' % (b"x" * 10_000_000)])
        patiently(cluster.sql, f"CREATE TABLE IF NOT EXISTS t (n int) {broker.source('t')}")
        rejected = lambda: patiently(cluster.sql, "SELECT reason FROM t_rejected")  # noqa: E731
        waiting = "SELECT * FROM seamline.sources WHERE error LIKE '%waits for a larger worker%'"
        until(lambda: patiently(cluster.sql, waiting) or rejected(), "the small worker has met the message")
        assert not rejected()
