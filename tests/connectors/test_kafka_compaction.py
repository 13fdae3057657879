"""Gaps that compaction leaves in a topic: which may have had a tombstone, and which a value that an update omits."""

import re
import signal
import subprocess
import time
from datetime import UTC, datetime

import pytest
from confluent_kafka import Producer

from harness import patiently, refused, until
from harness.debezium import INT, KEEPS_NULLS, NOON_MS, OMITTED, TEXT, Debezium
from harness.kafka import Tansu, await_offsets, await_state, first_release, mend_markers
from harness.relay import Relay

HOUR_MS = 3_600_000
ACCEPT = "ALTER TABLE t SET (history = 'partial')"
#: A library that shifts a process's wall clock, and may hide its machine's id. Under faketime, Kafka's clients stall.
OTHER_CLOCK = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += SECONDS;
    return result;
}
int open64(const char *path, int flags, int mode) {
    if (MOVED && strstr(path, "/boot_id")) path = "/proc/sys/kernel/random/uuid";
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


class Compacted(Tansu):
    """Tansu doesn't compact. So a relay gives a batch a negative offset, and clients pass over it."""

    def create(self, retention_ms=24 * HOUR_MS, partitions=1):
        super().create("t", partitions, {"cleanup.policy": "compact", "delete.retention.ms": str(retention_ms)})

    def send_each(self, *messages, **place):
        for message in messages:
            self.send("t", [message], **place)

    def remove(self, *offsets):
        starts = b"|".join(re.escape(offset.to_bytes(8)) for offset in offsets)
        batch = re.compile(b"(?:" + starts + rb")(?=\0\0..{5}\x02.{40}\0{3}\x01)", re.DOTALL)
        self.front.change = lambda data: batch.sub(b"\xff" * 7 + b"\xf0", data)


@pytest.fixture
def topic(stack, tmp_path):
    return stack.enter_context(Compacted(tmp_path, stack.enter_context(Relay())))


def attach(cluster, topic, **options):
    cluster.sql("CREATE TABLE t (id text PRIMARY KEY)", "INSERT INTO t VALUES ('deleted')")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    cluster.sql(f"ALTER TABLE t SET {topic.source('t', format='upsert-json', **options).removeprefix('WITH ')}")


def has_stopped(cluster):
    """Waits until the table has stopped at a gap, or has read the offset 2 behind it."""
    stopped = "SELECT true FROM seamline.sources WHERE error LIKE '%compaction may have removed deletions%'"
    query = f"{stopped} UNION SELECT false FROM seamline.source_offsets WHERE last_offset = 2"
    return until(lambda: patiently(cluster.sql, query), "the table has met the gap")[0][0]


@pytest.mark.parametrize("age_hours", [1, 30])
@pytest.mark.parametrize("start", ["earliest", "0=1", "a time"])
def test_an_attached_table_stops_if_a_gap_is_older_than_tombstones_get(topic, cluster, start, age_hours):
    then = int(time.time() * 1000) - age_hours * HOUR_MS
    topic.create()
    for step, message in enumerate([("deleted", {}), ("deleted", None), ("kept", {})]):
        # A broker would find the first message that is left, which Tansu does if the removed one is older.
        topic.send_each(message, timestamp=then + 2000 * (step // 2))
    topic.remove(1)
    attach(cluster, topic, start_at=datetime.fromtimestamp(then / 1000 + 1, UTC) if start == "a time" else start)
    assert has_stopped(cluster) == (age_hours == 30)
    cluster.sql(ACCEPT)
    assert cluster.value("SELECT * FROM v") == 2


def other_clock(library, shift_s, has_moved):
    """The environment of a process with such a clock."""
    argv = ["cc", "-shared", "-fPIC", f"-DSECONDS={shift_s}", f"-DMOVED={has_moved:d}", "-xc", "-"]
    subprocess.run([*argv, "-o", library], input=OTHER_CLOCK, text=True, check=True)
    return {"LD_PRELOAD": str(library)}


def stops_after_an_outage(topic, cluster, tmp_path, retention_ms, shift_s, has_moved):
    """The outage outlasts any retention under an hour."""
    topic.create(retention_ms)
    topic.send_each(("deleted", {}))
    cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY) {topic.source('t', format='upsert-json')}")
    cluster.stop(worker := cluster.workers[0], signal.SIGKILL)
    topic.send_each(("deleted", None), ("kept", {}))
    topic.remove(1)
    environment = other_clock(tmp_path / "clock.so", shift_s, has_moved)
    time.sleep(retention_ms % HOUR_MS / 1000)
    worker.pid = cluster.spawn_node(worker.argv, worker.name, environment).pid
    cluster.nodes.append(worker)
    until(lambda: f" pid={worker.pid} " in (cluster.folder / f"{worker.name}.log").read_text(), "it has its ports")
    return has_stopped(cluster)


@pytest.mark.parametrize(
    "retention_ms, shift_s, has_moved, stops",
    [
        (3000, -3, False, True),
        (3000, -3600, True, True),
        (HOUR_MS, -3600, False, False),
        (HOUR_MS, 0, True, False),
    ],
)
def test_a_wrong_clock_hides_no_lost_tombstone(topic, cluster, tmp_path, retention_ms, shift_s, has_moved, stops):
    assert stops_after_an_outage(topic, cluster, tmp_path, retention_ms, shift_s, has_moved) == stops


def test_another_machines_clock_hides_no_lost_tombstone_in_a_quiet_topic(topic, cluster, tmp_path):
    assert stops_after_an_outage(topic, cluster, tmp_path, 8000, -10, has_moved=True)


def reboot_with_slow_clocks(cluster, tmp_path):
    """Starts a cluster that was killed, as on machines whose clocks have missed an outage of any length."""
    cluster.environment |= other_clock(tmp_path / "clock.so", 0, has_moved=True)
    cluster.start()


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("partitioning", ["any", "fixed"])
def test_clocks_that_are_all_behind_hide_no_lost_tombstone(topic, cluster, tmp_path, partitioning, is_deleted):
    """Compaction removes a key's earlier messages before its tombstone."""
    topic.create()
    topic.send_each(("a", {}))
    source = topic.source("t", format="upsert-json", key_partitioning=partitioning)
    cluster.sql(f"CREATE TABLE t (n int, id text PRIMARY KEY) {source}")
    cluster.kill()
    topic.send_each(("a", None), ("b" if is_deleted else "a", {}))
    topic.remove(0, 1)
    reboot_with_slow_clocks(cluster, tmp_path)
    assert has_stopped(cluster) == is_deleted
    if is_deleted:
        cluster.sql("REFRESH TABLE t")
    assert cluster.sql("SELECT id FROM t") == [("b" if is_deleted else "a",)]


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_restored_topic_is_noticed_although_compaction_has_removed_the_last_message(topic, cluster, is_restored):
    """The relay gives the new topic the id of the old one."""
    topic.create()
    topic.send_each(("a", {}), ("b", {}))
    cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY) {topic.source('t', format='upsert-json')}")
    cluster.kill()
    first_id = topic.id("t")
    if is_restored:
        topic.delete("t")
        topic.create()
        topic.send_each(("other", {}), ("b", {}))
    topic.send_each(("b", {}))
    topic.remove(1)
    id, compact = topic.id("t"), topic.front.change
    swap = {id: first_id, first_id: id}
    ids = re.compile(b"|".join(map(re.escape, swap)))
    topic.front.change = lambda data: ids.sub(lambda found: swap[found[0]], compact(data))
    cluster.start()
    if is_restored:
        assert "no longer has the message that was read" in patiently(await_state, cluster, "stopped")
        cluster.sql("REFRESH TABLE t")
    await_offsets(cluster, {"t/0": 2})
    assert {id for [id] in cluster.sql("SELECT id FROM t")} == {"other" if is_restored else "a", "b"}


def test_a_partition_that_was_empty_before_an_outage_may_have_lost_another_ones_deletion(topic, cluster):
    topic.create(2000, partitions=2)
    topic.send_each(("deleted", {}))
    cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY) {topic.source('t', format='upsert-json')}")
    cluster.kill()
    topic.send_each(("other", {}), ("deleted", None), ("kept", {}), partition=1)
    topic.remove(1)
    time.sleep(2)
    cluster.start()
    assert has_stopped(cluster)
    cluster.sql("REFRESH TABLE t", "SELECT * FROM t")


def test_a_table_of_the_first_release_stops_at_a_gap(topic, launch, monkeypatch):
    topic.create()
    topic.send_each(("deleted", {}), timestamp=1)
    with first_release(launch, monkeypatch) as cluster:
        cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY) {topic.source('t', format='upsert-json')}")
        await_offsets(cluster, {"t/0": 0})
    topic.send_each(("deleted", None), ("kept", {}))
    topic.remove(1)
    cluster.start()
    assert "compaction" in patiently(await_state, cluster, "stopped")


def changes(format):
    events = Debezium(body=TEXT, n=INT)
    return events.update if format == "debezium-json" else lambda **row: ({"id": row["id"]}, row | {"__op": "u"})


@pytest.mark.parametrize("format, partitioning", [("debezium-json", "any"), ("upsert-json", "fixed"), ("json", "any")])
def test_an_omitted_value_is_not_taken_from_before_a_gap(topic, cluster, format, partitioning):
    """Row 2 has been whole since the gap, and the update of row 3 is too new to have displaced anything."""
    old, new, omitted = "old", "new", OMITTED
    update, source = changes(format), topic.source("t", format=format, key_partitioning=partitioning, **KEEPS_NULLS)

    def row(id, n, value):
        return update(id=id, n=n, body=value)

    topic.create()
    topic.send_each(row(1, 1, old), row(3, 1, old))
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int, body text) {source}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, n, body FROM t")
    cluster.kill()
    topic.send_each(row(1, 2, new), row(1, 3, omitted), row(2, 1, old), row(2, 2, omitted))
    topic.remove(2)
    cluster.start()
    await_offsets(cluster, {"t/0": 5})
    topic.send_each(row(3, 2, omitted))
    await_offsets(cluster, {"t/0": 6})
    cluster.sql("ALTER TABLE t SET (time_unit = 'ms')")
    with refused("22000", "behind a gap"):
        cluster.sql("SELECT * FROM t")
    topic.send_each(row(1, 3, new))
    await_offsets(cluster, {"t/0": 7})
    assert cluster.sql("SELECT * FROM v ORDER BY id") == [(1, 3, new), (2, 2, old), (3, 2, old)]


@pytest.mark.parametrize("stored", [None, ["10.0.0.1"]])
@pytest.mark.parametrize("declared", [{}, {"text_arrays": "tags"}], ids=["undeclared", "declared"])
def test_a_null_array_behind_a_gap_that_an_attached_table_has_missed_needs_its_type(topic, cluster, stored, declared):
    """An `inet[]` that has become large in the gap has the same messages, whatever the row had."""
    events = Debezium(n=INT, tags={"type": "array", "items": TEXT})
    topic.create()
    topic.send_each(events.at(1).insert(id=1, n=1, tags=stored))
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int, tags text[])")
    cluster.sql(f"ALTER TABLE t SET {topic.source('t', format='debezium-json', **declared).removeprefix('WITH ')}")
    await_offsets(cluster, {"t/0": 0})
    cluster.kill()
    topic.send_each(*(events.at(n).update(id=1, n=n, tags=None) for n in (2, 3)))
    topic.remove(1)
    cluster.start()
    await_offsets(cluster, {"t/0": 2})
    if not declared:
        with refused("22000", "text_arrays"):
            cluster.sql("SELECT * FROM t")
        cluster.sql("ALTER TABLE t SET (text_arrays = 'tags')")
    assert cluster.sql("SELECT * FROM t") == [(1, 3, None)]


@pytest.mark.parametrize("id, type", [(1, "text[]"), (1, "jsonb"), (2, "text[]")])
def test_an_array_whose_first_large_value_lies_in_a_gap_does_not_turn_null(topic, cluster, id, type):
    events = Debezium(a={"type": "array", "items": TEXT})
    topic.create()
    topic.send_each(events.at(1).insert(id=1, a=None))
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, a {type}) {topic.source('t', format='debezium-json')}")
    cluster.kill()
    topic.send_each(events.at(2).update(id=id, a=["10.0.0.1"] * 2000), events.at(3).update(id=id, a=None))
    topic.remove(1)
    cluster.start()
    await_offsets(cluster, {"t/0": 2})
    with refused("22000", "text_arrays"):
        cluster.sql("ALTER TABLE t SET (time_unit = 'ms')", "SELECT * FROM t")
    declaration = "text_arrays = 'a'" if type == "text[]" else "replica_identity = 'full'"
    cluster.sql(f"ALTER TABLE t SET ({declaration})")
    assert cluster.sql("SELECT a FROM t") == [(None,)] * id


def test_an_array_whose_only_large_value_no_table_could_read_does_not_turn_null(topic, cluster):
    events = Debezium(a={"type": "array", "items": TEXT})
    topic.create()
    topic.send_each(events.at(1).insert(id=1, a=["10.0.0.1"] * 2000), events.at(2).update(id=1, a=None))
    topic.remove(0)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, a text[]) {topic.source('t', format='debezium-json')}")
    await_offsets(cluster, {"t/0": 1})
    assert cluster.sql("SELECT reason FROM t_rejected")


def test_a_transactions_marker_is_no_gap(stack, cluster, mock):
    """The mock doesn't show its topics' settings, so they count as compacted."""
    mend_markers(stack, mock, "t")
    producer = Producer(mock.settings | {"transactional.id": "p"})
    producer.init_transactions()
    for n, body in enumerate(["long", OMITTED, OMITTED]):
        producer.begin_transaction()
        producer.produce("t", f'{{"n": {n}, "body": "{body}"}}', "1", partition=0)
        producer.commit_transaction()
    cluster.sql(
        f"CREATE TABLE t (id int PRIMARY KEY, n int, body text) {mock.source('t', format='upsert-json', **KEEPS_NULLS)}"
    )
    assert cluster.sql("SELECT * FROM t") == [(1, 2, "long")]


def test_an_unread_truncation_is_no_lost_tombstone(topic, cluster, tmp_path):
    topic.create()
    events = Debezium(n=INT)
    topic.send_each(events.at(1, 1).insert(id=1, n=1))
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int) {topic.source('t', format='debezium-json')}")
    cluster.kill()
    topic.send_each(events.at(2, 2).event("t"), events.at(3, 3).insert(id=2, n=1), events.at(4, 4).update(id=2, n=2))
    topic.remove(2)
    reboot_with_slow_clocks(cluster, tmp_path)
    await_offsets(cluster, {"t/0": 3})
    assert cluster.sql("SELECT * FROM t") == [(2, 2)]


def test_another_producer_of_events_may_leave_out_an_array_that_is_null(topic, cluster):
    topic.create()
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, tags text[]) {topic.source('t', format='debezium-json')}")
    source = {"connector": "mongodb", "ts_ms": int(1000 * (time.time() + 30))}
    topic.send_each(({"id": 1}, {"op": "c", "after": {"id": 1}, "source": source}))
    await_offsets(cluster, {"t/0": 0})
    assert cluster.sql("SELECT * FROM t") == [(1, None)]


def test_an_array_that_debezium_leaves_out_is_rejected_in_a_first_event_that_comes_in_an_outage(topic, cluster):
    topic.create()
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, ds int[]) {topic.source('t', format='debezium-json')}")
    cluster.kill()
    topic.send_each(Debezium().at(1, int(1000 * time.time()) + 1 - NOON_MS).insert(id=1))
    cluster.start()
    await_offsets(cluster, {"t/0": 0})
    assert cluster.value("SELECT count(*) FROM t_rejected") == 1


def test_an_array_that_debezium_leaves_out_is_rejected_whatever_restarts_the_reader(topic, cluster):
    def insert(id):
        topic.send_each(Debezium().at(id, int(1000 * time.time()) + 1 - NOON_MS).insert(id=id))

    topic.create()
    topic.send_each(Debezium().at(1, -NOON_MS + 1).insert(id=1))
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, ds int[]) {topic.source('t', format='debezium-json')}")
    insert(2)
    await_offsets(cluster, {"t/0": 1})
    for change in "ADD z int", "SET (time_unit = 'ms')":
        with refused("22000", "leaves out"):
            cluster.sql(f"ALTER TABLE t {change}", "SELECT * FROM t")
    cluster.kill()
    insert(3)
    cluster.start()
    await_offsets(cluster, {"t/0": 2})
    assert cluster.value("SELECT count(*) FROM t_rejected") == 3
    cluster.sql("ALTER TABLE t SET (ignored_columns = 'ds')")
    assert cluster.sql("SELECT id FROM t ORDER BY id") == [(1,), (2,), (3,)]
