"""Columns that an earlier release has added to a Kafka table are compared with its topic after the upgrade."""

import psycopg
import pytest

from harness import known_issue, patiently, refused, shows_bug, until
from harness.kafka import Topic
from harness.releases import previous_release


def verdict(cluster, query):
    """The rows of a query, or its error, once the comparison has ended."""

    def attempt():
        try:
            return [patiently(cluster.sql, query)]
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            return "being compared" not in str(error) and [str(error)]

    return until(attempt, "the columns have been compared")[0]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_only_a_column_that_lacks_values_of_its_topic_fails_after_an_upgrade(launch, mock, key):
    """`filled` came before a refresh, `timely` before its field, and `late` behind its field."""
    with previous_release():
        topic = Topic(cluster := launch(workers=2), mock)
        topic.follow(f"id int {key}")
        topic.send({"id": 1, "filled": 1, "late": 1}, {"id": 2})
        cluster.sql("ALTER TABLE t ADD filled int", "REFRESH TABLE t", "ALTER TABLE t ADD timely int, ADD late int")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(filled) AS a, max(timely) AS b FROM t")
        topic.send({"id": 3, "timely": 3, "late": 3}, {"id": 3}, {"id": 4, "timely": 4}, partition=1)
        cluster.kill()
    cluster.start()
    for _ in range(2):
        assert "REFRESH TABLE fills it in" in verdict(cluster, "SELECT late FROM t")
        assert verdict(cluster, "SELECT * FROM v") == [(1, 4)]
        topic.restart()
    patiently(cluster.sql, "REFRESH TABLE t")
    assert cluster.value("SELECT late FROM t WHERE id = 1") == 1


def test_a_value_that_another_partition_has_removed_is_not_missed(launch, mock):
    with previous_release():
        topic = Topic(cluster := launch(workers=1), mock)
        topic.follow("id int PRIMARY KEY")
        cluster.sql("ALTER TABLE t ADD n int")
        for id, n, partition in (1, 5, 0), (1, None, 1), (2, 5, 1), (2, None, 0):
            topic.send({"id": id, "n": n}, partition=partition)
        cluster.kill()
    cluster.start()
    assert verdict(cluster, "SELECT n FROM t") == [(None,)] * 2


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
    with refused("55000", "needs the brokers"):
        cluster.sql("SELECT * FROM v")
    assert cluster.sql("ALTER TABLE t SET (partial_columns = 'urgent')", "SELECT * FROM v") == [(0,)]
    for broker in 1, 2, 3:
        mock.set_up(broker, True)
    assert verdict(cluster, "SELECT * FROM t") == [(1, None, None)]


@known_issue("an added column's missing values go unnoticed if their messages expired before the upgrade")
def test_a_column_that_lacks_expired_values_is_not_served(launch, mock):
    with previous_release():
        topic = Topic(cluster := launch(workers=1), mock)
        topic.follow("id int")
        topic.send({"id": 1, "n": 1})
        cluster.sql("ALTER TABLE t ADD n int")
        topic.send({"id": 2, "n": 2})
        cluster.kill()
    mock.trim("t", 1)
    cluster.start()
    outcome = verdict(cluster, "SELECT n FROM t WHERE id = 1")
    with shows_bug():
        assert outcome != [(None,)]
