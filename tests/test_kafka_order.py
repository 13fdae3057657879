"""When a new Kafka table becomes readable, and which message of a key wins between partitions."""

import random
import time

import pytest
from confluent_kafka import Producer

from harness import in_background, refused, until
from harness.kafka import await_offsets, await_state, offsets


def create(cluster, broker, **options):
    source = broker.source("t", format="upsert-json", **options)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v text) {source}")


@pytest.mark.parametrize("waits", [True, False])
def test_a_view_on_a_new_kafka_table_counts_what_the_topic_already_had(cluster, mock, waits):
    for partition in [0, 1, 2, 3] * 2:
        mock.send("t", [b'{"n":1}'] * 90_000, partition)
    cluster.sql(f"SET background_ddl = {not waits}", f"CREATE TABLE t (n int) {mock.source('t')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    assert cluster.sql("SELECT * FROM v") == [(720_000,)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_new_table_and_its_view_wait_for_a_partition_that_is_down(cluster, mock, key):
    mock.create("t", 4)
    for partition, leader in enumerate([1, 1, 1, 2]):
        mock.lead("t", partition, leader)
        mock.send("t", [{"n": partition}], partition)
    mock.set_up(2, False)
    cluster.sql(f"CREATE TABLE t (n int {key}) {mock.source('t')}")
    creating = in_background(cluster.sql, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    await_state(cluster, "down")
    with refused("55000", "still being copied"):
        cluster.sql("SELECT * FROM t")
    mock.set_up(2, True)
    creating.result()
    assert cluster.value("SELECT * FROM v") == 4


def test_a_key_that_moved_to_another_partition_has_its_latest_value(cluster, mock):
    mock.send("t", [(id, {"v": "x"}) for id in range(1, 90_000)] + [(0, {"v": "old"})], partition=0)
    time.sleep(1)
    mock.send("t", [(0, {"v": "new"}), (89_999, None)], partition=3)
    create(cluster, mock)
    assert cluster.sql("SELECT v FROM t WHERE id IN (0, 89999)") == [("new",)]


@pytest.mark.parametrize("broker", ["mock", "tansu"])
def test_keys_that_go_to_any_partition_end_with_their_latest_messages_through_a_crash(cluster, request, broker):
    broker, dice, latest, last = request.getfixturevalue(broker), random.Random(2), {}, {}
    broker.create("t", 4)
    for step in range(1, 301):
        ids, partition = [int(dice.random() ** 2 * 3000) for _ in range(dice.randint(1, 40))], dice.randrange(4)
        messages = [(id, None if dice.random() < 0.2 else {"v": str(step)}) for id in ids]
        broker.send("t", messages, partition, timestamp=step)
        latest.update(messages)
        last[f"t/{partition}"] = last.get(f"t/{partition}", -1) + len(messages)
        {75: lambda: create(cluster, broker), 150: cluster.kill, 225: cluster.start}.get(step, lambda: None)()
    await_offsets(cluster, last)
    assert dict(cluster.sql("SELECT * FROM t")) == {id: value["v"] for id, value in latest.items() if value}


def test_a_slow_partition_is_waited_for(cluster, mock):
    mock.create("t", 4)
    for partition, leader in enumerate([2, 1, 1, 1]):
        mock.lead("t", partition, leader)
    mock.send("t", [(1, {"v": "first"})])
    create(cluster, mock)
    mock.delay(2, 700)
    with cluster.paused(*cluster.workers):
        for _ in range(3):
            mock.producer.produce("t", b'{"v": "old"}', b"1", partition=0)
            time.sleep(0.05)
    mock.send("t", [(1, {"v": "new"})], partition=1)
    await_offsets(cluster, {"t/0": 3, "t/1": 0})
    assert cluster.sql("SELECT v FROM t") == [("new",)]


def test_a_keyed_table_follows_its_partitions_to_new_leaders(cluster, mock):
    mock.create("t", 4)
    create(cluster, mock)
    for n in range(4):
        for partition in range(4):
            mock.lead("t", partition, (n + partition) % 3 + 1)
            mock.send("t", [(partition, {"v": n})], partition)
        await_offsets(cluster, {f"t/{partition}": n for partition in range(4)})
    assert cluster.sql("SELECT v FROM t") == [("3",)] * 4


def test_with_fixed_partitions_none_waits_for_another(cluster, mock):
    mock.create("t", 4)
    for partition, leader in enumerate([1, 1, 1, 2]):
        mock.lead("t", partition, leader)
    create(cluster, mock, key_partitioning="fixed")
    mock.set_up(2, False)
    for partition in range(3):
        mock.send("t", [(partition, b"bad"), (partition, {"v": "good"})], partition)
    until(lambda: offsets(cluster) == {f"t/{partition}": 1 for partition in range(3)}, "three partitions are read")
    assert cluster.sql("SELECT v FROM t") == [("good",)] * 3


def test_a_late_message_in_another_partition_does_not_replace_a_newer_one(cluster, mock):
    """Nor does it bring back a deleted row, or block reads if it is bad. Within a partition, offsets decide."""
    mock.send("t", [(1, {"v": "new"}), (2, None), (3, {"v": "new"}), (4, {"v": "first"})], timestamp=2000)
    create(cluster, mock)
    mock.send("t", [(1, {"v": "old"}), (2, {"v": "old"}), (3, b"bad"), (5, {"v": "only"})], partition=1, timestamp=1000)
    mock.send("t", [(4, {"v": "second"})], timestamp=1000)
    await_offsets(cluster, {"t/0": 4, "t/1": 3})
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, "new"), (3, "new"), (4, "second"), (5, "only")]


def test_a_message_behind_a_later_timestamp_does_not_replace_a_newer_one(cluster, mock):
    for id, v, partition, timestamp in (2, "other", 0, 105), (1, "old", 0, 100), (1, "new", 1, 103):
        mock.send("t", [(id, {"v": v})], partition, timestamp)
    create(cluster, mock)
    assert cluster.value("SELECT v FROM t WHERE id = 1") == "new"


def test_a_late_row_does_not_clear_a_newer_reject(cluster, mock):
    mock.send("t", [(1, b"bad")], timestamp=2000)
    create(cluster, mock)
    mock.send("t", [(1, {"v": "old"})], partition=1, timestamp=1000)
    await_offsets(cluster, {"t/0": 0, "t/1": 0})
    with refused("22000"):
        cluster.sql("SELECT * FROM t")


@pytest.mark.parametrize("partitions, each, padding", [(200, 5000, 0), (40, 200, 50_000)], ids=["small", "packed"])
def test_a_merge_of_many_large_batches_stays_within_memory(launch, mock, partitions, each, padding):
    """Every partition has one batch, and all are needed at once. Unpacked, they would not fit."""
    cluster, count = launch(workers=1, memory="256MiB"), partitions * each
    mock.create("t", partitions)
    large = {"batch.size": 10**8, "message.max.bytes": 10**9, "linger.ms": 10_000, "compression.type": "gzip"}
    producer, rest = Producer(mock.settings | large), b"x" * padding
    for partition in range(partitions):
        for id in range(partition, count, partitions):
            producer.produce("t", b'{"id":%d,"rest":"%s"}' % (id, rest), partition=partition, timestamp=id + 1)
        producer.flush()
    create(cluster, mock)
    assert cluster.sql("SELECT count(*), sum(id) FROM t") == [(count, sum(range(count)))]
