"""A column whose older rows may have false NULLs is withheld from reads and sinks, and only from those that use it."""

import contextlib

import pytest

from harness import Upstream, patiently, refused, until
from harness.following import catch_up
from harness.kafka import Topic
from harness.releases import release_of_format_33

from .test_iceberg_sinks import Lake


def sink_error(cluster):
    return cluster.value("SELECT max(error) FROM seamline.sinks WHERE state = 'down'") or ""


@pytest.mark.parametrize("before", [[], ["ALTER TABLE t DROP COLUMN t"]])
def test_an_added_column_is_withheld_if_its_field_has_gone_to_a_namesake(launch, mock, before):
    topic = Topic(cluster := launch(workers=1), mock)
    topic.follow("id int PRIMARY KEY, t int")
    topic.send({"id": 1, "t": 5, "T": 20})
    cluster.sql(*before, 'ALTER TABLE t ADD COLUMN "T" int')
    with refused("55000", "REFRESH TABLE"):
        cluster.sql('SELECT "T" FROM t')
    assert before or cluster.sql("SELECT t FROM t") == [(5,)]
    assert cluster.sql("REFRESH TABLE t", 'SELECT "T" FROM t') == [(20,)]


def test_an_upgrade_withholds_such_a_column(launch, mock):
    with release_of_format_33():
        topic = Topic(cluster := launch(workers=1), mock)
    topic.follow("id int PRIMARY KEY, t int")
    topic.send({"id": 1, "t": 5, "T": 20})
    cluster.sql('ALTER TABLE t ADD COLUMN "T" int', "ALTER TABLE t ADD COLUMN u int")
    topic.restart()
    assert patiently(cluster.sql, "FLUSH", "SELECT t, u FROM t") == [(5, None)]
    with refused("55000", "REFRESH TABLE"):
        cluster.sql('SELECT "T" FROM t')


@pytest.mark.parametrize("release", [contextlib.nullcontext, release_of_format_33], ids=["this", "upgraded"])
def test_a_column_that_is_no_longer_ignored_is_withheld(launch, mock, release):
    with release():
        topic = Topic(cluster := launch(workers=1), mock)
    topic.follow("id int PRIMARY KEY, a int, b int", ignored_columns="a, b")
    topic.send({"id": 1, "a": 5, "b": 6})
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    assert cluster.sql("ALTER TABLE t SET (ignored_columns = 'b')", "SELECT b FROM t") == [(None,)]
    cluster.sql("ALTER TABLE t RESET (ignored_columns)")
    for column in "ab":
        with refused("55000", "REFRESH TABLE"):
            cluster.sql(f"SELECT {column} FROM t")
    assert cluster.sql("REFRESH TABLE t", "SELECT * FROM t") == [(1, 5, 6)]


@pytest.mark.parametrize("relation", ["t", "v"])
def test_a_sink_to_postgresql_is_down_while_one_of_its_columns_is_withheld(stack, launch, mock, relation):
    receiver, topic = stack.enter_context(Upstream()), Topic(cluster := launch(workers=1), mock)
    topic.follow("id int PRIMARY KEY, total int")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    topic.send({"id": 1, "amount": 5})
    cluster.sql(f"CREATE SINK s FROM {relation} {receiver.source('sent', primary_key='id')}")
    until(lambda: receiver.sql("SELECT * FROM sent"), "the receiver has the row")
    cluster.sql("ALTER TABLE t SET (field_aliases = 'total=amount')")
    topic.send({"id": 2, "amount": 7})
    until(lambda: "partial_columns" in sink_error(cluster), "the sink is down")
    assert receiver.sql("SELECT * FROM sent") == [(1, None)]
    cluster.sql("REFRESH TABLE t")
    until(lambda: receiver.sql("SELECT * FROM sent ORDER BY id") == [(1, 5), (2, 7)], "the receiver has the values")


def test_a_sink_to_iceberg_is_down_too(stack, launch, mock):
    lake = Lake(stack, launch)
    topic = Topic(cluster := lake.launch(workers=1), mock)
    topic.follow("id int PRIMARY KEY, total int")
    topic.send({"id": 1, "amount": 5})
    cluster.sql(lake.sink(of="t"))
    lake.settle("t")
    cluster.sql("ALTER TABLE t SET (field_aliases = 'total=amount')")
    topic.send({"id": 2, "amount": 7})
    until(lambda: "partial_columns" in sink_error(cluster), "the sink is down")
    assert lake.table().scan().to_arrow().to_pylist() == [{"id": 1, "total": None}]


@pytest.mark.parametrize("relation", ["t", "v"])
def test_a_sink_goes_on_when_a_column_that_it_does_not_send_is_dropped_upstream(stack, launch, relation):
    database, cluster = stack.enter_context(Upstream()), launch(workers=1)
    database.sql("CREATE TABLE t (id int PRIMARY KEY, n int, later text)", "INSERT INTO t VALUES (1, 1, 'a')")
    cluster.sql(
        f"CREATE TABLE t (id int PRIMARY KEY, n int) {database.source('t')}",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM t",
        f"CREATE SINK s FROM {relation} {database.source('sent', primary_key='id')}",
        "ALTER TABLE t ADD COLUMN later text",
    )
    until(lambda: database.sql("SELECT * FROM sent") == [(1, 1)], "the receiver has the row")
    database.sql("ALTER TABLE t DROP COLUMN later", "UPDATE t SET n = 2")
    catch_up(cluster, database)
    until(lambda: database.sql("SELECT * FROM sent") == [(1, 2)], "the receiver has the update")
