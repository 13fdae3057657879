"""New views of a live table, while the bucket is slow to read from and quick to write to."""

import os
import time

import pyarrow as pa

from harness import until
from harness.fake_s3 import FakeS3
from harness.loads import stream_steadily

BATCH_ROWS = 200


def batch_at(offset):
    ids = pa.array(range(offset * BATCH_ROWS, (offset + 1) * BATCH_ROWS), pa.int64())
    return pa.record_batch({"id": ids, "s": [os.urandom(16).hex() * 32 for _ in ids]})


def test_a_new_join_of_a_live_table_becomes_ready_although_each_read_of_the_bucket_takes_a_second(stack, launch):
    """Each stage reads what the one before has just made, and the stream brings 2 MB more in every second."""
    s3 = stack.enter_context(FakeS3())
    cluster = launch(workers=6, threads=1, memory="256MiB", partitions=24, barrier_interval="250ms", **s3.flags())
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, s text)")
    cluster.sql("INSERT INTO t SELECT -i, repeat(md5(i::text), 4) FROM generate_series(1, 100000) i")
    answer = s3.answer

    def answer_late(method, target, *request):
        time.sleep({"GET": 1, "PUT": 0.2}.get(method, 0) if "/objects/" in target else 0)
        return answer(method, target, *request)

    s3.answer = answer_late
    stream_steadily(cluster, "t", batch_at, 10)
    until(lambda: cluster.value("SELECT count(*) FROM t WHERE id > 0") >= 30 * BATCH_ROWS, "the stream flows")
    cluster.create_view("pairs", "SELECT a.id, b.id AS other, a.s FROM t a JOIN t b ON a.s = b.s")
    deadline = time.monotonic() + 45
    while (view := cluster.view("pairs")).state != "ready":
        assert time.monotonic() < deadline, view
        time.sleep(0.2)
