"""docs/reference/pipeline.md, with its own statements: the sink's topic ends with DuckDB's result."""

import contextlib
import itertools
import json
import re
import signal
import threading
from pathlib import Path

import duckdb
import psycopg
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.serialization import MessageField, SerializationContext

from harness import in_background, patiently, until
from harness.bucket import Bucket
from harness.readback import Readback, avro_decoder
from harness.registry import Registry

GUIDE = (Path(__file__).parents[2] / "docs/reference/pipeline.md").read_text()
#: May begins with this order. A few countries and slots are far busier than the rest.
FIRST_OF_MAY = 200_000
ORDERS = f"""CREATE TABLE orders AS SELECT id, ['NO', 'DE', 'FR', 'US'][1 + floor(4 * random() ^ 3)::int] AS country,
    time '08:00' + to_minutes(floor(600 * random() ^ 2)::int) AS slot, (1000 * random() - 50)::decimal(10, 2) AS total,
    timestamptz '2026-05-01 00:00+00' + to_seconds(id - {FIRST_OF_MAY}) AS placed_at
    FROM range({FIRST_OF_MAY} + 1200) ids (id)"""
FIELDS = {
    "id": "long",
    "country": "string",
    "slot": {"type": "long", "logicalType": "time-micros"},
    "total": {"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": 2},
    "placed_at": {"type": "long", "logicalType": "timestamp-micros"},
}
SCHEMA = json.dumps(
    {"type": "record", "name": "Order", "fields": [{"name": name, "type": it} for name, it in FIELDS.items()]}
)


def test_the_guide_gives_duckdbs_result_with_a_worker_killed_at_each_stage(tansu, stack, launch, tmp_path):
    bucket, registry = stack.enter_context(Bucket()), stack.enter_context(Registry())
    guide = GUIDE.replace("s3://lake/", "s3://bucket/").replace("TO 'orders'", f"TO '{tmp_path}/orders'")
    guide = guide.replace("kafka-1:9092", tansu.settings["bootstrap.servers"]).replace(
        "http://registry:8081", registry.url
    )
    export, create, load, build, attach, send = re.findall(r"(?s)```sql\n(.*?)```", guide)

    duck = stack.enter_context(duckdb.connect(config={"threads": 2, "autoinstall_known_extensions": False}))
    duck.execute(f"SET TimeZone = 'UTC'; {ORDERS}; {export}")
    for path in tmp_path.rglob("*.parquet"):
        assert bucket._put(f"bucket/shop/{path.relative_to(tmp_path)}", path.read_bytes())
    # The topic overlaps the history.
    unsent = iter(duck.sql(f"FROM orders WHERE id >= {FIRST_OF_MAY} - 200 ORDER BY id").to_arrow_table().to_pylist())
    serialize = AvroSerializer(SchemaRegistryClient({"url": registry.url}), SCHEMA)

    def produce(count):
        for order in itertools.islice(unsent, count):
            value = serialize(order, SerializationContext("orders", MessageField.VALUE))
            tansu.send("orders", [value], order["id"] % 3, int(order["placed_at"].timestamp() * 1000))

    tansu.create("orders", 3)
    tansu.create("revenue", 3)
    produce(500)
    cluster = launch(external="s3://bucket/shop", **bucket.flags())
    victims = itertools.cycle([1, 2, 0])

    def run(statement):
        with contextlib.suppress(psycopg.OperationalError):
            return [cluster.sql(statement)]

    def kill_during(statement, is_under_way, release=lambda: None):
        running = in_background(until, lambda: run(statement), "the statement succeeds")
        until(is_under_way, "it is under way")
        cluster.stop(node := cluster.workers[next(victims)], signal.SIGKILL)
        release()
        produce(150)
        cluster.revive(node)
        running.result()

    cluster.sql(create)
    is_reading, may_read = threading.Event(), threading.Event()
    bucket.delay = lambda method, path: method == "GET" and ".parquet" in path and (is_reading.set(), may_read.wait())
    kill_during(load, is_reading.is_set, may_read.set)
    kill_during(
        f"SET backfill_rate_limit = 50000; {build}",
        lambda: (view := patiently(cluster.view, "revenue")) and view.rows_scanned,
    )
    kill_during(attach, lambda: patiently(cluster.sql, "SELECT 1 FROM seamline.sources"))
    topic = stack.enter_context(Readback(tansu, "revenue", avro_decoder(registry, "revenue")))
    for _ in cluster.workers:
        kill_during(send, topic.poll)
    assert next(unsent, None) is None

    in_order = lambda rows: sorted(rows, key=lambda row: (row["country"], row["slot"]))  # noqa: E731
    expected = in_order(duck.sql(build.partition(" AS\n")[2]).to_arrow_table().to_pylist())
    until(lambda: topic.poll() and in_order(topic.rows.values()) == expected, "the topic has DuckDB's result")
    assert [row._asdict() for row in patiently(cluster.sql, "SELECT * FROM revenue ORDER BY 1, 2")] == expected
