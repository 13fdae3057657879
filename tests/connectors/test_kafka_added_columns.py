"""Columns that were added to a Kafka table before format 28, which recorded no unread fields, are withheld."""

import psycopg
import pytest

from harness import patiently, refused, until
from harness.kafka import Topic
from harness.releases import previous_release, release_of_format_30


def is_readable(cluster, query):
    try:
        return patiently(cluster.sql, query)
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return False


@pytest.mark.parametrize("was_upgraded", [False, True])
@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_column_that_lacks_expired_values_is_not_served(launch, mock, key, was_upgraded):
    with previous_release():
        topic = Topic(cluster := launch(workers=1), mock)
        topic.follow(f"id int {key}")
        topic.send({"id": 1, "n": 1})
        cluster.sql("ALTER TABLE t ADD n int")
        topic.send({"id": 2, "n": 2})
        cluster.kill()
    mock.trim("t", 1)
    if was_upgraded:
        with release_of_format_30():
            cluster.start()
            until(lambda: is_readable(cluster, "SELECT n FROM t"), "that release serves the NULL")
            cluster.kill()
    for start in cluster.start, topic.restart:
        start()
        with refused("55000", "partial_columns = 'n'"):
            patiently(cluster.sql, "SELECT n FROM t WHERE id = 1")
        assert cluster.value("SELECT sum(id) FROM t") == 3


def test_a_refresh_fills_a_column_that_an_earlier_release_has_added(launch, mock):
    with previous_release():
        topic = Topic(cluster := launch(workers=2), mock)
        topic.follow("id int")
        topic.send({"id": 1, "n": 1})
        cluster.sql("ALTER TABLE t ADD n int", "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
        cluster.kill()
    cluster.start()
    with refused("55000", "REFRESH TABLE fills it in"):
        patiently(cluster.sql, "SELECT * FROM v")
    assert cluster.sql("REFRESH TABLE t", "SELECT * FROM v") == [(1,)]


def test_many_ignored_fields_fail_no_column_that_a_refresh_has_filled(launch, mock):
    with previous_release():
        topic = Topic(cluster := launch(workers=1), mock)
        topic.follow("id int")
        cluster.kill()
    cluster.start()
    topic.send({"id": 1, "n": 1})
    cluster.sql("ALTER TABLE t ADD n int", "REFRESH TABLE t")
    topic.send({"id": 2, "n": 2} | {f"other{it}": 0 for it in range(300)})
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, 1), (2, 2)]


def test_an_upgrade_while_the_brokers_are_down_withholds_only_the_added_columns(launch, mock):
    with previous_release():
        topic = Topic(cluster := launch(workers=1), mock)
        topic.follow("id int")
        topic.send({"id": 1})
        cluster.sql("ALTER TABLE t ADD urgent int, ADD other int")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(urgent) FROM t")
        cluster.kill()
    for broker in 1, 2, 3:
        mock.set_up(broker, False)
    cluster.start()
    assert patiently(cluster.sql, "SELECT id FROM t") == [(1,)]
    with refused("55000", "partial_columns"):
        cluster.sql("SELECT * FROM v")
    assert cluster.sql("ALTER TABLE t SET (partial_columns = 'urgent')", "SELECT * FROM v") == [(0,)]
