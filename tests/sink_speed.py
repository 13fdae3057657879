"""Measures a Kafka sink, and `COPY` to Parquet: `SEAMLINE=target/release/seamline python tests/sink_speed.py`."""

import itertools
import tempfile
import time
from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet
from confluent_kafka import Consumer, TopicPartition

from harness import Cluster, until
from harness.kafka import Mock
from harness.registry import Registry
from load_speed import TYPES, made_up, processor_seconds


def measure(rows: pa.Table, format: str) -> None:
    """The processor time is that of all nodes, and for the updates includes making them."""
    with (
        tempfile.TemporaryDirectory() as folder,
        Mock() as mock,
        Registry() as registry,
        Cluster(external=folder, workers=2, memory="2GiB", partitions=1024, barrier_interval="250ms") as cluster,
    ):
        pyarrow.parquet.write_table(rows, f"{folder}/in.parquet", row_group_size=122_880)
        columns = ", ".join(f"{field.name} {TYPES[str(field.type)]}" for field in rows.schema)
        cluster.sql(f"CREATE TABLE t ({columns}, PRIMARY KEY (id))", f"COPY t FROM '{folder}/in.parquet'")
        mock.create("out", 4)
        consumer = Consumer(mock.settings | {"group.id": "counter"})

        def sent() -> int:
            return sum(consumer.get_watermark_offsets(TopicPartition("out", n))[1] for n in range(4))

        def step(name: str, statement: str, is_done: Callable[[], bool]) -> None:
            began, before = time.monotonic(), processor_seconds(cluster)
            cluster.sql(statement)
            until(is_done, f"{name} is done")
            seconds, spent = time.monotonic() - began, processor_seconds(cluster) - before
            print(f"{name} {format=} shape={rows.shape} {seconds=:.1f} rows_per_core_second={len(rows) / spent:.0f}")

        options = {"format": format, "primary_key": "id"} | (
            {"schema_registry": registry.url} if format == "avro" else {}
        )
        step("rows", f"CREATE SINK s FROM t {mock.source('out', **options)}", lambda: sent() >= len(rows))
        step("updates", "UPDATE t SET amount = amount + 1", lambda: sent() >= 2 * len(rows))
        path = f"{folder}/out.parquet"
        step("export", f"COPY t TO '{path}'", lambda: pyarrow.parquet.read_metadata(path).num_rows == len(rows))
        consumer.close()


if __name__ == "__main__":
    for is_wide, format in itertools.product([False, True], ["json", "avro"]):
        measure(made_up(0, 300_000 if is_wide else 1_000_000, is_wide), format)
