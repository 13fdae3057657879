"""A Debezium table with a retention lacks rows that its upstream still has, and may still update."""

import time

import pytest

from harness import debezium, known_issue, shows_bug, until
from harness.kafka import Topic

RETENTION = {"retention": "1 day", "retention_column": "at", "retention_timezone": "UTC"}


@pytest.mark.parametrize("expires", [False, pytest.param(True, marks=known_issue("the update is rejected"))])
def test_an_update_of_an_old_row_that_omits_a_large_value_blocks_no_reads(launch, mock, expires):
    cluster = launch(workers=1)
    topic = Topic(cluster, mock, format="debezium-json")
    events = debezium.Debezium(at=debezium.MICROSECONDS, n=debezium.INT, v=debezium.TEXT)
    topic.follow("id int PRIMARY KEY, at timestamp, n int, v text", **(RETENTION if expires else {}))
    now, old = (int((time.time() - days * 86400) * 1e6) for days in (0, 10))
    topic.send(events.at(1).insert(id=1, at=old, n=1, v="long"), events.at(2).insert(id=2, at=now, n=1, v="long"))
    until(lambda: cluster.sql("SELECT min(id), max(id) FROM t") == [(2 if expires else 1, 2)], "the live rows are left")
    topic.send(events.at(3).update(id=1, at=old, n=2, v=debezium.OMITTED))
    until(lambda: cluster.sql("SELECT 1 FROM seamline.source_offsets WHERE last_offset >= 2"), "the update is read")
    with shows_bug("22000"):
        assert cluster.value("SELECT n FROM t WHERE id = 2") == 1
