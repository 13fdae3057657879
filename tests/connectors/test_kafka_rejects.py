"""What follows from a rejected Kafka message: a table is unreadable until the reject is dealt with."""

import random
import signal
from datetime import datetime, timedelta

import pytest

from harness import in_background, outcome, patiently, refused, until
from harness.debezium import KEEPS_NULLS
from harness.kafka import await_offsets, await_state, first_release
from harness.releases import release_of_format_30

OMITTED = "__debezium_unavailable_value"


def at(seconds):
    return datetime(1970, 1, 1) + timedelta(seconds=seconds)


def rejected(cluster):
    return [offset for [offset] in patiently(cluster.sql, "SELECT source_offset FROM t_rejected ORDER BY 1")]


def assert_blocked(cluster, *relations):
    for relation in relations:
        with refused("22000", "t_rejected"):
            patiently(cluster.sql, f"SELECT * FROM {relation}")


@pytest.fixture
def stale(cluster, mock):
    """A table whose row 1 has missed an update, with a view."""
    mock.create("t", 4)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int) {mock.source('t', format='upsert-json')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    mock.send("t", [(1, {"n": 1}), (1, {"n": "many"}), (2, {"n": 10})])
    await_offsets(cluster, {"t/0": 2})
    assert_blocked(cluster, "t", "v")


@pytest.mark.parametrize("value, total", [({"n": 5}, 15), (None, 10)])
@pytest.mark.parametrize("after_a_crash", [False, True])
def test_a_reject_blocks_reads_until_its_key_has_another_message(cluster, mock, stale, value, total, after_a_crash):
    """The later message spells the key otherwise, and is in another partition."""
    assert "offset 1 of t/0" in cluster.value("SELECT error FROM seamline.sources")
    if after_a_crash:
        cluster.kill()
        cluster.start()
    mock.send("t", [({"id": "1"}, value)], partition=2)
    await_offsets(cluster, {"t/0": 2, "t/2": 0})
    assert (cluster.value("SELECT * FROM v"), rejected(cluster)) == (total, [])


def test_deleting_a_reject_accepts_the_row_as_it_is(cluster, stale):
    cluster.sql("DELETE FROM t_rejected")
    assert cluster.value("SELECT * FROM v") == 11


def test_on_error_decides_whether_rejects_block(cluster, stale):
    cluster.sql("ALTER TABLE t SET (on_error = 'skip')")
    assert (cluster.value("SELECT * FROM v"), rejected(cluster)) == (11, [1])
    cluster.sql("ALTER TABLE t RESET (on_error)")
    assert_blocked(cluster, "t", "v")


@pytest.mark.parametrize(
    "remedy, total", [("DELETE FROM t_rejected", 12), ("ALTER TABLE t SET (time_unit = 's')", 112)]
)
def test_a_table_without_a_key_gives_no_total_that_lacks_a_rejected_message(cluster, mock, remedy, total):
    cluster.sql(f"CREATE TABLE t (n int, at timestamp) {mock.source('t')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    mock.send("t", [{"n": 5}, {"n": 100, "at": 1}, {"n": 7}])
    await_offsets(cluster, {"t/0": 2})
    assert_blocked(cluster, "t", "v")
    cluster.sql(remedy)
    assert cluster.value("SELECT * FROM v") == total


def test_a_reject_without_a_known_key_outlasts_all_later_rows(cluster, mock):
    mock.send("t", [b"{", {"id": 1, "n": "many"}, {"id": 1, "n": 1}])
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int) {mock.source('t')}")
    assert rejected(cluster) == [0]
    assert_blocked(cluster, "t")


@pytest.mark.parametrize("on_error", ["block", "skip"])
def test_an_omitted_value_is_not_taken_from_a_row_whose_last_update_was_rejected(cluster, mock, on_error):
    source = mock.source("t", format="debezium-json", on_error=on_error, **KEEPS_NULLS)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, list text[], n int) {source}")
    first, unfit = {"id": 1, "list": ["old"], "n": 1}, {"id": 1, "list": ["new"], "n": 2**40}
    mock.send("t", [{"op": "c", "after": first}, {"op": "u", "before": first, "after": unfit}])
    mock.send("t", [{"op": "u", "before": unfit, "after": {"id": 1, "list": [OMITTED], "n": 3}}])
    await_offsets(cluster, {"t/0": 2})
    assert rejected(cluster) == [1, 2]
    if on_error == "block":
        assert_blocked(cluster, "t")

    cluster.sql("DELETE FROM t_rejected")
    assert cluster.sql("SELECT * FROM t") == [(1, ["old"], 1)]
    mock.send("t", [{"op": "u", "after": {"id": 1, "list": [OMITTED], "n": 4}}])
    await_offsets(cluster, {"t/0": 3})
    assert cluster.sql("SELECT * FROM t") == [(1, ["old"], 4)]


def test_a_new_option_applies_the_rejects_in_order_though_the_topic_has_lost_them(cluster, mock):
    columns = "id int PRIMARY KEY, at timestamp, note text"
    cluster.sql(f"CREATE TABLE t ({columns}) {mock.source('t', format='upsert-json')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, at FROM t")
    mock.send("t", [(1, {"at": 1}), (2, {"at": 2}), (3, {"at": 3})], partition=3)
    mock.send("t", [(1, {"at": 10}), (2, None), (3, {"at": str(at(30))})], timestamp=2**42)
    await_offsets(cluster, {"t/0": 2, "t/3": 2})
    mock.trim("t", 3)
    assert_blocked(cluster, "v")
    cluster.sql("ALTER TABLE t SET (time_unit = 's')")
    assert (cluster.sql("SELECT * FROM v ORDER BY id"), rejected(cluster)) == ([(1, at(10)), (3, at(30))], [])


@pytest.mark.parametrize("is_followed", [False, True])
def test_a_reject_whose_key_needed_the_option_replaces_no_later_row(cluster, mock, is_followed):
    messages = [{"at": str(at(1)), "n": 1}, {"at": 1, "n": 2}, {"at": 1, "n": 3}]
    mock.send("t", messages + [{"at": str(at(1)), "n": 4}] * is_followed)
    cluster.sql(f"CREATE TABLE t (at timestamp PRIMARY KEY, n int) {mock.source('t')}")
    cluster.sql("ALTER TABLE t SET (time_unit = 's')")
    if is_followed:
        assert_blocked(cluster, "t")
        cluster.sql("REFRESH TABLE t")
    assert cluster.sql("SELECT * FROM t") == [(at(1), 3 + is_followed)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
@pytest.mark.parametrize("crashes", [False, True])
def test_an_option_that_is_set_while_messages_flow_loses_and_doubles_none(cluster, mock, key, crashes):
    mock.create("t", 4)
    cluster.sql(f"CREATE TABLE t (id int {key}, at timestamp) {mock.source('t')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, at FROM t")
    dice, sent = random.Random(1), []

    def send(rounds):
        for partition in [0, 1, 2, 3] * rounds:
            rows = [(int(dice.random() ** 3 * 20_000), len(sent) + n) for n in range(500)]
            messages = [{"id": id, "at": n if dice.random() < 0.8 else str(at(n))} for id, n in rows]
            sent.extend((id, at(n)) for id, n in rows)
            mock.send("t", messages, partition, timestamp=len(sent))

    send(30)
    await_offsets(cluster, {f"t/{partition}": 14_999 for partition in range(4)})
    sending = in_background(send, 30)
    cluster.sql("SET background_ddl = true", "ALTER TABLE t SET (time_unit = 's')")
    if crashes:
        cluster.stop(cluster.workers[1], signal.SIGKILL)
    sending.result()
    await_offsets(cluster, {f"t/{partition}": 29_999 for partition in range(4)})
    patiently(await_state, cluster, "running")
    assert rejected(cluster) == []
    assert cluster.sql("SELECT * FROM v ORDER BY 1, 2") == sorted(dict(sent).items() if key else sent)


def test_a_table_with_more_rejects_than_fit_in_memory_stops_until_they_are_mended(launch, mock):
    cluster = launch(workers=1, memory="256MiB")
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, at timestamp) {mock.source('t')}")
    for partition in range(4):
        mock.send("t", [b'{"id":%d,"at":1}' % id for id in range(partition, 200_000, 4)], partition)
    assert "more rejects" in await_state(cluster, "stopped")
    cluster.sql("ALTER TABLE t SET (time_unit = 's')")
    assert cluster.value("SELECT count(*) FROM t") == 200_000


@pytest.mark.parametrize("was_upgraded", [False, True])
@pytest.mark.parametrize("key, format", [("PRIMARY KEY", "upsert-json"), ("", "json")])
def test_the_rejects_of_the_first_release_block_reads(launch, mock, monkeypatch, key, format, was_upgraded):
    """Its topic was trimmed before it was created, which that release allowed."""
    for id in range(2):
        mock.send("t", [{"id": id}])
    mock.trim("t", 1)
    with first_release(launch, monkeypatch) as cluster:
        cluster.sql(f"CREATE TABLE t (id int {key}, at timestamp) {mock.source('t', format=format)}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(id) FROM t")
        mock.send("t", [{"id": 10, "at": 1}])
        await_offsets(cluster, {"t/0": 2})
    if was_upgraded:
        with release_of_format_30():
            cluster.start()
            assert patiently(cluster.value, "SELECT sum(id) FROM t") == 1
            cluster.kill()
    mock.send("t", [{"id": 100}, {"id": 1000, "at": 1}])
    cluster.start()
    await_offsets(cluster, {"t/0": 4})
    with cluster.connect() as connection:
        until(lambda: outcome(connection, "SELECT * FROM t").sqlstate != "55000", "the upgrade's check has ended")
    cluster.sql("DELETE FROM t_rejected WHERE source_offset = 4")
    assert_blocked(cluster, "t")
    definition = cluster.value("SHOW CREATE TABLE t")
    assert "key_partitioning" not in definition and "on_error" not in definition
    cluster.sql("ALTER TABLE t SET (on_error = 'skip')")
    assert (cluster.value("SELECT sum(id) FROM t"), rejected(cluster)) == (101, [2])
    cluster.sql("ALTER TABLE t RESET (on_error)")
    cluster.sql("ALTER TABLE t SET (time_unit = 's', history = 'partial')", "REFRESH TABLE t")
    cluster.await_ready("v")
    assert cluster.value("SELECT * FROM v") == 1111


def test_a_whole_row_clears_a_reject_of_the_first_release_and_no_option_applies_one(launch, mock, monkeypatch):
    """That release didn't note that the second message had superseded the first."""
    with first_release(launch, monkeypatch) as cluster:
        cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, at timestamp) {mock.source('t')}")
        mock.send("t", [{"id": 1, "at": 1}, {"id": 1, "at": str(at(2))}, {"id": 2, "at": 3}])
        await_offsets(cluster, {"t/0": 2})
    mock.send("t", [{"id": 2, "at": str(at(4))}])
    cluster.start()
    await_offsets(cluster, {"t/0": 3})
    cluster.sql("ALTER TABLE t SET (time_unit = 's')")
    assert rejected(cluster) == [0]
    assert cluster.sql("DELETE FROM t_rejected", "SELECT * FROM t ORDER BY id") == [(1, at(2)), (2, at(4))]


def test_a_key_of_a_table_of_the_first_release_may_move_between_partitions(launch, mock, monkeypatch):
    mock.create("t", 4)
    with first_release(launch, monkeypatch) as cluster:
        cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, v text) {mock.source('t')}", "CREATE TABLE next (n int)")
    for partition, (v, timestamp) in enumerate([("new", 2000), ("old", 1000)]):
        cluster.kill()
        cluster.start()
        mock.send("t", [{"id": 1, "v": v}], partition, timestamp)
        await_offsets(cluster, {f"t/{it}": 0 for it in range(partition + 1)})
    assert cluster.sql("SELECT v FROM t") == [("new",)]
    cluster.sql("DROP TABLE t")
