"""A sink deletes no row that another live sink has sent, unless it is told to take that one's topic over."""

import time

import pytest

from connectors.test_kafka_sinks import await_down, sink
from harness import Upstream, patiently, refused, until
from harness.cluster import seamline
from harness.readback import Readback
from harness.releases import release_of_format_30

THREE = [(1,), (2,), (3,)]
TABLE = "CREATE TABLE t (id int PRIMARY KEY)"
FILL = "INSERT INTO t VALUES (1), (2), (3)"
TAKE_OVER = "take_over = 'true'"


@pytest.fixture
def topic(stack, mock):
    mock.create("out", 2)
    return stack.enter_context(Readback(mock, "out"))


def with_sink(cluster, mock, *statements, **options):
    cluster.sql(TABLE, *statements, sink(mock, "t", **options))
    return cluster


def restored(original, launch, tmp_path):
    seamline("backup", "--dir", original.folder, "--to", tmp_path / "backup", check=True)
    seamline("restore", "--from", tmp_path / "backup", "--store", tmp_path / "store", check=True)
    return launch(store=tmp_path / "store", workers=1)


def upgrade(cluster):
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")


def await_a_round(cluster):
    until(lambda: cluster.value("SELECT lag_seconds FROM seamline.sinks") is not None, "the sink's round has ended")
    cluster.pass_commits(3)


def assert_goes_on_and_has_lost_nothing(cluster, topic):
    cluster.sql("INSERT INTO t VALUES (99)")
    topic.await_rows(cluster.sql("SELECT * FROM t"))
    assert all(it.value for it in topic.messages), "no row was ever deleted"


@pytest.mark.parametrize("name", ["s", "s2"])
def test_a_sink_of_another_cluster_deletes_no_row_of_a_live_sinks_topic(mock, topic, launch, name):
    original = with_sink(launch(workers=1), mock, FILL)
    topic.await_rows(THREE)
    with refused("22023", TAKE_OVER):
        with_sink(launch(workers=1), mock, name=name)
    time.sleep(8)
    assert_goes_on_and_has_lost_nothing(original, topic)


def test_a_restored_backup_takes_the_originals_topic_only_with_the_option(mock, topic, launch, tmp_path):
    original = with_sink(launch(workers=1), mock, FILL)
    copy = restored(original, launch, tmp_path)
    original.sql("INSERT INTO t VALUES (4)")
    topic.await_rows([*THREE, (4,)])
    await_down(copy, "a copy of")
    copy.sql("ALTER SYSTEM ADOPT SOURCES", "DROP SINK s")
    for options in {}, {"take_over": "false"}:
        with refused("22023", TAKE_OVER):
            copy.sql(sink(mock, "t", **options))
    with refused("22023", "must be one of"):
        copy.sql(sink(mock, "t", take_over="perhaps"))
    assert_goes_on_and_has_lost_nothing(original, topic)

    copy.sql(sink(mock, "t", take_over="true"))
    topic.await_rows(THREE)
    await_down(original, "has taken over its topic")
    assert "take_over" not in str(copy.sql("SHOW CREATE SINK s")), "a dump's statement would take the topic in turn"
    copy.sql("DROP SINK s", sink(mock, "t"), "INSERT INTO t VALUES (5)")
    topic.await_rows([*THREE, (5,)])


def test_a_topic_that_was_taken_over_with_the_same_rows_is_not_taken_back_without_the_option(mock, topic, launch):
    first = with_sink(launch(workers=1), mock, FILL)
    topic.await_rows(THREE)
    second = with_sink(launch(workers=1), mock, FILL, take_over="true")
    await_down(first, "has taken over its topic")
    with refused("22023", TAKE_OVER):
        first.sql("DROP SINK s", "DELETE FROM t", sink(mock, "t"))
    assert_goes_on_and_has_lost_nothing(second, topic)


@pytest.mark.parametrize("writer", [0, 1], ids=["older", "newer"])
def test_of_two_clusters_sinks_on_an_empty_topic_the_first_to_write_keeps_it(mock, topic, launch, writer):
    clusters = [with_sink(launch(workers=1), mock) for _ in range(2)]
    clusters[writer].sql(FILL)
    await_down(other := clusters[1 - writer], TAKE_OVER)
    other.sql("INSERT INTO t VALUES (7)")
    other.kill()
    other.start()
    patiently(other.pass_commits, 10)
    assert_goes_on_and_has_lost_nothing(clusters[writer], topic)


def test_a_live_sink_that_has_sent_nothing_keeps_its_topic_however_the_brokers_are_spelt(mock, topic, launch):
    first, second, _ = mock.settings["bootstrap.servers"].split(",")
    cluster = with_sink(launch(workers=1), mock, brokers=first)
    for brokers in second, second.replace("127.0.0.1", "localhost"):
        with refused("22023", 'the sink "s" already writes'):
            cluster.sql(sink(mock, "t", name="other", brokers=brokers, take_over="true"))


def test_a_live_sink_keeps_its_topic_under_an_address_that_the_brokers_do_not_give(mock, topic, launch):
    """Neither is any of the topic's messages its own, once it has been created again."""
    first, second, _ = mock.settings["bootstrap.servers"].split(",")
    alias = first.replace("127.0.0.1", "localhost")
    cluster = with_sink(launch(workers=1), mock, "CREATE TABLE u (id int)", brokers=alias)
    cluster.sql("CREATE SCHEMA staging", other := sink(mock, "u", name="staging.s", brokers=second), FILL)
    await_down(cluster, "of this cluster has taken over its topic")
    topic.await_rows(THREE)
    for statements in ["DROP SINK staging.s"], ["DROP SINK s", sink(mock, "t", brokers=alias)]:
        cluster.sql(*statements)
        with refused("22023", "of this cluster"):
            cluster.sql(other)
    assert_goes_on_and_has_lost_nothing(cluster, topic)


def test_a_sink_of_format_30_goes_on_keeps_its_topic_and_can_be_created_again(mock, topic, launch):
    with release_of_format_30():
        original = with_sink(launch(workers=1), mock, FILL)
        topic.await_rows(THREE)
    upgrade(original)
    with refused("22023", TAKE_OVER):
        with_sink(launch(workers=1), mock)
    assert_goes_on_and_has_lost_nothing(original, topic)
    original.sql("DROP SINK s", sink(mock, "t"), "DELETE FROM t WHERE id = 99")
    topic.await_rows(THREE)


def test_a_sink_of_format_30_that_has_another_clusters_topic_goes_on_when_it_compares_all_rows(mock, launch, stack):
    mock.create("out", 1)
    topic = stack.enter_context(Readback(mock, "out"))
    with release_of_format_30():
        first = with_sink(launch(workers=1), mock, FILL)
        topic.await_rows(THREE)
        first.kill()
        second = with_sink(launch(workers=1), mock, FILL, "INSERT INTO t VALUES (4)")
        topic.await_rows([*THREE, (4,)])
        await_a_round(second)
    first.nodes.clear()
    upgrade(second)
    mock.trim("out", 1)
    second.sql("INSERT INTO t VALUES (5)")
    stack.enter_context(Readback(mock, "out")).await_rows(second.sql("SELECT * FROM t"))


def test_a_sink_of_format_30_on_an_empty_topic_deletes_no_row_that_another_cluster_sends_later(mock, topic, launch):
    with release_of_format_30():
        older, newer = (with_sink(launch(workers=1), mock) for _ in range(2))
    for cluster in older, newer:
        upgrade(cluster)
    older.sql(FILL)
    await_down(newer, TAKE_OVER)
    assert_goes_on_and_has_lost_nothing(older, topic)


def test_no_other_cluster_empties_the_table_of_a_sink_to_postgres(stack, launch, tmp_path):
    """Also while the original is down, so that it holds no lock there."""
    receiver, original, other = stack.enter_context(Upstream()), launch(workers=1), launch(workers=1)
    create = f"CREATE SINK s FROM t {receiver.source('report')}"
    original.sql(TABLE, create)
    copy = restored(original, launch, tmp_path)
    patiently(copy.sql, "DROP SINK s")
    other.sql(TABLE)
    original.sql(FILL)
    await_rows = lambda count: until(lambda: len(receiver.sql("TABLE report")) == count, "the rows have come")  # noqa: E731
    await_rows(3)
    with refused("22023", "another sink writes"):
        copy.sql(create)
    original.kill()
    for cluster in copy, other:
        with refused("22023", "is not empty"):
            cluster.sql(create)
    original.start()
    patiently(original.sql, "INSERT INTO t VALUES (4)")
    await_rows(4)


def test_an_unrelated_sink_does_not_empty_the_topic_of_a_dropped_one(mock, topic, launch):
    cluster = with_sink(launch(workers=1), mock, FILL, "CREATE TABLE u AS SELECT 7 AS id")
    topic.await_rows(THREE)
    with refused("22023"):
        cluster.sql("DROP SINK s", sink(mock, "u", name="unrelated"))
