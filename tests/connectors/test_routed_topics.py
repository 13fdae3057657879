"""No row is lost in silence if several upstream tables are routed to one topic."""

import contextlib

import psycopg
import pytest

from harness import known_issue, shows_bug
from harness.debezium import TEXT, Debezium
from harness.kafka import Topic

COLUMNS = "id int PRIMARY KEY, s text"
OPTIONS = {"format": "debezium-json", "replace_null_with_default": "false"}


class Shard(Debezium):
    """The events of one table, whose keys have the field that Debezium's router adds."""

    def __init__(self, name):
        super().__init__(schemas=False, s=TEXT)
        self.SOURCE = self.source = Debezium.SOURCE | {"table": name}
        self.routing = {"__dbz__physicalTableIdentifier": f"db.public.{name}"}

    def event(self, op, before=None, after=None):
        key, value = super().event(op, before, after)
        return key | self.routing, value


@pytest.fixture
def topic(launch, mock):
    topic = Topic(launch(workers=1), mock, **OPTIONS)
    topic.follow(COLUMNS)
    return topic


@known_issue("nothing records which table a row is from")
def test_a_key_that_two_tables_have_loses_no_row(topic):
    topic.send(Shard("t_1").at(10).insert(id=1, s="a"), Shard("t_2").at(20, 1).insert(id=1, s="b"))
    with shows_bug(), contextlib.suppress(psycopg.DataError):
        assert len(topic.rows()) == 2


@pytest.mark.parametrize("inserts_first", [False, pytest.param(True, marks=known_issue("the deletion removes it"))])
def test_a_row_that_moves_between_two_tables_stays(topic, inserts_first):
    one, other = Shard("t_1"), Shard("t_2")
    topic.send(one.at(10).insert(id=1, s="a"))
    deletion, insertion = one.at(20 + 2 * inserts_first, 1).delete(id=1, s=None), other.at(21, 1).insert(id=1, s="b")
    topic.send(*([insertion, *deletion] if inserts_first else [*deletion, insertion]))
    with shows_bug():
        assert topic.rows() == [(1, "b")]
