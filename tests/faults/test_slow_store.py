"""A store that is slow, or hangs, may cost time and nothing else."""

import json
import os
import signal
import threading
import time

import pyarrow as pa
import pytest

from harness import LAGGING_COMMITS, PATIENCE_S, RESUME_S, Cluster, Stream, churn, in_background, outcome
from harness import patiently, seconds_until, until
from harness.bucket import Bucket
from shop import CUSTOMERS, ORDERS, PLANS, WITNESSES


@pytest.fixture
def bucket():
    with Bucket() as bucket:
        yield bucket


@pytest.fixture
def cluster(bucket):
    with Cluster(**bucket.flags(), seed_views=False, **LAGGING_COMMITS) as cluster:
        yield cluster


def restart_with_cold_caches(cluster):
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()


def test_backfills_end_although_each_read_takes_four_barriers(bucket, cluster, oracle):
    feeds = oracle.load(ORDERS, CUSTOMERS)
    restart_with_cold_caches(cluster)
    delayed = []
    bucket.delay = lambda method, _: (delayed.append(method), time.sleep(0.2))

    oracle.create_views(PLANS, placement="other")
    for feed in feeds:
        feed.connect()
    with churn(*feeds):
        oracle.check_as_writes_flow(epochs=2)
    assert "GET" in delayed


def test_other_views_stay_fresh_while_a_scan_hangs_in_the_store(bucket, cluster, oracle):
    old_objects, hung, released = set(), threading.Event(), threading.Event()
    bucket.delay = lambda method, path: method == "PUT" and old_objects.add(path)
    oracle.load(ORDERS)
    restart_with_cold_caches(cluster)

    def hang_reads_of_old_objects(method, path):
        if method == "GET" and path in old_objects:
            hung.set()
            released.wait()

    bucket.delay = lambda *_: None
    [feed] = oracle.load(CUSTOMERS)
    oracle.create_views({"standing": "SELECT region, count(*) FROM customers GROUP BY region"})
    oracle.check_at_rest("standing")  # Also caches the source offsets, which share the old objects.
    bucket.delay = hang_reads_of_old_objects
    with churn(feed):
        oracle.create_views({"stuck": WITNESSES["totals"]})
        assert hung.wait(PATIENCE_S)
        oracle.check_as_writes_flow("standing")
        assert cluster.view("stuck").state == "backfilling"
        released.set()
        oracle.check_as_writes_flow(epochs=2)


def test_a_cluster_whose_uploads_hang_pushes_back_and_loses_nothing(bucket):
    """The producer offers eight times the worker's memory."""
    with Cluster(**bucket.flags(), seed_views=False, workers=1, memory="64MiB") as cluster:
        cluster.sql("CREATE TABLE blobs (payload text)")
        released = threading.Event()
        bucket.delay = lambda method, _: method == "PUT" and released.wait()
        mebibyte = pa.record_batch({"payload": [os.urandom(512).hex() for _ in range(1024)]})
        stream = Stream(cluster, "blobs", mebibyte.schema)
        sent_at = [time.monotonic()]

        def produce():
            for offset in range(1, 513):
                stream.send_raw(mebibyte, json.dumps({"offset": offset}))
                sent_at.append(time.monotonic())
            stream.await_offset(512)

        producer = in_background(produce)
        until(lambda: time.monotonic() - sent_at[-1] > 2, "the producer has stood still for two seconds")
        assert len(sent_at) < 256
        released.set()
        producer.result(2 * PATIENCE_S)
        assert cluster.value("SELECT count(*) FROM blobs") == 512 * 1024


def test_a_producer_is_pushed_back_whichever_worker_its_rows_go_to(bucket):
    """All have one key, whose owner is not the producer's home."""
    with Cluster(**bucket.flags(), seed_views=False, workers=2, memory="64MiB") as cluster:
        cluster.sql("CREATE TABLE latest (id bigint PRIMARY KEY, payload text)")
        released = threading.Event()
        bucket.delay = lambda method, _: method == "PUT" and released.wait()
        stream = Stream(cluster, "latest", pa.schema({"id": pa.int64(), "payload": pa.utf8()}))
        sent_at = [time.monotonic()]

        def produce():
            for offset in range(1, 257):
                stream.send(offset, [(1, os.urandom(1 << 19).hex())])
                sent_at.append(time.monotonic())
            stream.await_offset(256)

        producer = in_background(produce)
        until(lambda: time.monotonic() - sent_at[-1] > 2, "the producer has stood still for two seconds")
        assert len(sent_at) < 128
        released.set()
        producer.result(2 * PATIENCE_S)


def test_garbage_is_deleted_many_objects_to_a_request(bucket, cluster):
    batches = []
    bucket.drops = lambda _, data, is_request: is_request and batches.append(data.count(b"<Key>cluster/objects/"))
    cluster.sql("CREATE TABLE t (id int)")
    until(lambda: cluster.sql("INSERT INTO t VALUES (1)") or max(batches) >= 5, "one request deletes five objects")


@pytest.fixture
def distant():
    """Two workers, whose store takes 100 ms for a request, as a bucket does."""
    cluster = Cluster(workers=2, second_homes="off")
    cluster.switches.append("--slow-store")
    with cluster:
        cluster.sql("CREATE TABLE t (id int PRIMARY KEY, word text)")
        cluster.sql("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 400000) AS numbers (n)")
        yield cluster


@pytest.mark.timed
def test_a_client_that_pauses_in_a_cursor_does_not_hold_up_a_recovery(distant):
    """Its read has begun to fetch the manifest of a worker that has died, which the next generation needs too."""
    # The pause must begin while that fetch is under way, so several amounts are tried.
    for rows in (20000, 1000, 5000, 20000, 10000):
        victim = distant.workers[1]
        with distant.connect() as reader:
            distant.stop(victim, signal.SIGKILL)
            reader.execute("BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT * FROM t")
            for _ in range(3):
                reader.execute(f"FETCH {rows} FROM c")
                time.sleep(0.005)
            assert seconds_until(lambda: distant.sql("INSERT INTO t VALUES (-1, '')"), RESUME_S) is not None
        distant.revive(victim)
        patiently(distant.pass_commits, 2)


@pytest.mark.timed
def test_an_open_cursor_does_not_block_the_next_statement_of_its_transaction(distant):
    for key in range(1, 11):
        with distant.connect() as reader:
            reader.execute("SET statement_timeout = '10s'; BEGIN READ ONLY")
            reader.execute("SELECT current_epoch()")
            distant.pass_commits(4)
            # If this key is the other worker's, that one now has its manifest, and answers the cursor first.
            reader.execute(f"SELECT * FROM t WHERE id = {key}")
            reader.execute("DECLARE c CURSOR FOR SELECT * FROM t")
            reader.execute("FETCH 20000 FROM c")
            counted = outcome(reader, "SELECT count(*) FROM t")
            assert counted.rows == [(b"400000",)], counted.message


def test_a_drop_waits_for_an_epoch_that_is_still_storing_a_large_write(bucket, launch):
    """The columns that the batch lacks make it far larger than memory, so its epoch stores it in dozens of parts, in turn."""
    cluster = launch(**bucket.flags(), workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE t (id int)", "CREATE TABLE other (id int)")
    cluster.sql("ALTER TABLE t " + ", ".join(f"ADD COLUMN c{n} bigint" for n in range(60)))
    batch = pa.record_batch({"id": pa.array(range(600_000), pa.int32())})
    stream, uploads = Stream(cluster, "t", batch.schema), []
    bucket.delay = lambda method, path: method == "PUT" and "/objects/" in path and (uploads.append(path), time.sleep(1))
    stream.send_raw(batch, json.dumps({"offset": 1}))
    until(lambda: len(uploads) >= 3, "the epoch is storing the batch")

    drop = in_background(cluster.sql, "DROP TABLE other")
    time.sleep(18)
    assert not drop.done(), "the epoch was given up, or was too short"
    bucket.delay = lambda *_: None
    stream.await_offset(1)
    drop.result()
    assert cluster.value("SELECT count(*) FROM t") == batch.num_rows
