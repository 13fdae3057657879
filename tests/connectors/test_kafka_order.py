"""When a new Kafka table becomes readable, and which message of a key wins between partitions."""

import json
import random
import time

import pytest
from confluent_kafka import Producer

from harness import LAGGING_COMMITS, in_background, refused, until
from harness.debezium import NOON_MS, OMITTED, Debezium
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


def restart(cluster):
    cluster.kill()
    cluster.start()


def test_the_order_of_reading_does_not_matter_although_timestamps_fall_or_tie(cluster, mock):
    """A key has its last message of the partition with its highest timestamp; in a tie, of the higher one."""
    dice, ranks, values, last = random.Random(4), {}, {}, {}
    mock.create("t", 4)
    create(cluster, mock)
    for step in range(12):
        partition, timestamp, ids = dice.randrange(3), dice.randint(1, 4), dice.sample(range(200), 60)
        mock.send("t", [(id, {"v": step}) for id in ids], partition, timestamp)
        ranks |= {id: max((timestamp, partition), ranks.get(id, ())) for id in ids}
        values |= {(id, partition): str(step) for id in ids}
        last[f"t/{partition}"] = last.get(f"t/{partition}", -1) + len(ids)
        await_offsets(cluster, last)
        if step == 6:
            restart(cluster)
    expected = {id: values[id, partition] for id, (_, partition) in ranks.items()}
    assert dict(cluster.sql("SELECT * FROM t")) == expected
    assert dict(cluster.sql("REFRESH TABLE t", "SELECT * FROM t")) == expected


@pytest.mark.parametrize("key", ["id", "name", "amount", "name, id, amount, is_even, day"])
def test_messages_in_any_order_leave_each_key_with_its_newest_through_restarts(cluster, mock, key):
    """A key's timestamps rise within each partition, and have no order otherwise."""
    dice, newest, queues = random.Random(3), {}, [[] for _ in range(4)]
    for timestamp in range(1, 6001):
        id = int(dice.random() ** 2 * 1500)
        newest[id] = None if dice.random() < 0.3 else timestamp
        dice.choice(queues).append((id, timestamp, newest[id]))
    for queue in queues:
        places = dice.sample(range(1500), 1500)
        queue[:] = [message for _, message in sorted((places[message[0]], message) for message in queue)]
    mock.create("t", 4)
    columns = f"id int, name text, amount numeric(9, 2), is_even boolean, day date, v int, PRIMARY KEY ({key})"
    cluster.sql(f"CREATE TABLE t ({columns}) {mock.source('t', format='upsert-json')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, v FROM t")
    for end in 500, 1000, 2000:
        for partition, queue in enumerate(queues):
            for id, timestamp, v in queue[end // 1000 * 500 : end]:
                row = {
                    "id": id,
                    "name": f"n{id}",
                    "amount": f"{id}.5" + "0" * partition,
                    "is_even": id % 2 == 0,
                    "day": id,
                }
                value, names = v and json.dumps(row | {"v": v}), key.split(", ")
                mock.producer.produce(
                    "t", value, json.dumps({it: row[it] for it in names}), partition, timestamp=timestamp
                )
        mock.producer.flush()
        await_offsets(cluster, {f"t/{partition}": len(queue[:end]) - 1 for partition, queue in enumerate(queues)})
        restart(cluster)
    assert dict(cluster.sql("SELECT * FROM v")) == {id: v for id, v in newest.items() if v}


def test_late_messages_lose_to_more_keys_than_fit_in_memory(launch, mock):
    cluster, count = launch(workers=1, memory="256MiB"), 200_000
    create(cluster, mock)
    for partition, value, timestamp in (0, b'{"v":"new"}', 2000), (1, b'{"v":"old"}', 1000):
        for first in range(0, count, 50_000):
            mock.send("t", [(b"%d" % id, value) for id in range(first, first + 50_000)], partition, timestamp)
        await_offsets(cluster, {f"t/{it}": count - 1 for it in range(partition + 1)})
    assert cluster.sql("SELECT v, count(*) FROM t GROUP BY v") == [("new", count)]


def test_late_messages_lose_to_keys_that_have_left_memory_before_their_commit(launch, mock):
    """The second partition's first message holds back the rest, which then meet the most recent keys first."""
    cluster, count = launch(workers=1, memory="256MiB", **LAGGING_COMMITS), 90_000
    mock.send("t", [(id, b'{"v":"new"}') for id in range(1, count)], timestamp=2000)
    mock.send("t", [(0, b'{"v":"new"}')], partition=1, timestamp=3000)
    mock.send("t", [(id, b'{"v":"old"}') for id in range(count - 1, 0, -100)], partition=1, timestamp=1000)
    create(cluster, mock)
    assert cluster.sql("SELECT v, count(*) FROM t GROUP BY v") == [("new", count)]


def test_a_late_message_whose_value_a_newer_one_has_omitted_blocks_reads_after_a_restart(cluster, mock):
    mock.send("t", [(1, {"v": "first"})], timestamp=1000)
    mock.send("t", [(1, {"v": OMITTED})], timestamp=3000)
    create(cluster, mock)
    restart(cluster)
    mock.send("t", [(1, {"v": "second"})], partition=1, timestamp=2000)
    await_offsets(cluster, {"t/0": 1, "t/1": 0})
    with refused("22000", "Send the whole row again"):
        cluster.sql("SELECT * FROM t")


@pytest.mark.parametrize("key, first, second", [("id", 10, 30), ("at", 30, 10)], ids=["key known", "key unknown"])
def test_rejects_that_are_decoded_again_keep_their_timestamps(cluster, mock, key, first, second):
    def send(n, partition):
        mock.send("t", [{"id": 1, "at": 1, "n": n}], partition, timestamp=n)
        await_offsets(cluster, {f"t/{it}": 0 for it in range(partition + 1)})

    mock.create("t", 4)
    cluster.sql(f"CREATE TABLE t (id int, at timestamp, n int, PRIMARY KEY ({key})) {mock.source('t')}")
    send(first, partition=0)
    send(second, partition=1)
    cluster.sql("ALTER TABLE t SET (time_unit = 's')")
    send(20, partition=2)
    assert cluster.sql("SELECT n FROM t") == [(30,)]


def test_a_reject_is_superseded_by_another_spelling_of_its_key(cluster, mock):
    mock.send("t", [{"id": "-0", "n": "bad"}, {"id": "0", "n": 1}])
    cluster.sql(f"CREATE TABLE t (id float8 PRIMARY KEY, n int) {mock.source('t')}")
    assert cluster.sql("SELECT n FROM t") == [(1,)]


def test_the_timestamps_of_keys_count_as_their_tables_state_and_go_with_its_rows(cluster, mock):
    mock.send("t", [(1, {"v": "of the old topic"})], timestamp=2000)
    create(cluster, mock)
    assert cluster.sql("SELECT name, state_bytes > 0 FROM seamline.storage ORDER BY 1") == [
        ("t", True),
        ("t_rejected", False),
    ]
    mock.delete("t")
    mock.send("t", [(2, {"v": "other"})], timestamp=3000)
    cluster.sql("REFRESH TABLE t")
    restart(cluster)
    mock.send("t", [(1, {"v": "of the new topic"})], partition=1, timestamp=1000)
    await_offsets(cluster, {"t/0": 0, "t/1": 0})
    assert cluster.sql("SELECT v FROM t WHERE id = 1") == [("of the new topic",)]
    cluster.sql("DROP TABLE t")
    restart(cluster)
    assert cluster.sql("SELECT * FROM seamline.storage") == []


@pytest.mark.parametrize("partitions", [[0, 1, 2, 3], [3, 1, 3, 0]], ids=["alone", "behind an earlier row"])
def test_a_truncation_goes_before_the_later_rows_of_its_millisecond_in_other_partitions(cluster, mock, partitions):
    topic = Debezium()
    events = [topic.at(1).insert(id=1), topic.at(3).insert(id=2), topic.at(2).event("t"), topic.at(4).insert(id=3)]
    for partition, event in zip(partitions, events, strict=True):
        mock.send("t", [event], partition, timestamp=NOON_MS)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {mock.source('t', format='debezium-json')}")
    assert cluster.sql("SELECT id FROM t ORDER BY id") == [(2,), (3,)]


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
