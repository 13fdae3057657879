"""A finite load holds back only its own writer, at whatever pace it is sent."""

import json
import time

import pyarrow as pa
import pytest

from harness import Stream, in_background, until
from harness.loads import USUAL, hashed


@pytest.mark.timed
@pytest.mark.parametrize(("batches", "apart_s"), [(100, 0), (100, 0.1), (200, 0.1)])
def test_a_finite_load_makes_no_view_trail(launch, batches, apart_s):
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    views = [f"v{i} AS SELECT count(*) FROM events WHERE {hashed(6, f'(n + {i})::text')} < '8'" for i in range(10)]
    cluster.sql("CREATE TABLE events (n bigint)", *(f"CREATE MATERIALIZED VIEW {view}" for view in views))
    cluster.sql(*["INSERT INTO events SELECT generate_series(1, 10000)"] * 10)
    per_second = 100_000 / cluster.value("SELECT sum(cpu_seconds) FROM seamline.views")
    batch = pa.record_batch({"n": pa.array(range(int(per_second * 0.2)))})
    stream, began, trailed = Stream(cluster, "events", batch.schema), time.monotonic(), set()

    def send():
        for offset in range(1, batches + 1):
            stream.send_raw(batch, json.dumps({"offset": offset}))
            time.sleep(max(0, began + offset * apart_s - time.monotonic()))

    def is_loaded():
        trailed.update(name for [name] in cluster.sql("SELECT name FROM seamline.views WHERE trailing"))
        return cluster.sql(f"SELECT 1 FROM seamline.source_offsets WHERE last_offset = {batches}")

    in_background(send)
    until(is_loaded, "all is loaded")
    assert not trailed
