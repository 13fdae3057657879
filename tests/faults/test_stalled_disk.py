"""No commit, epoch or read waits for the disk of a worker's cache. There is one worker, so none can be left out."""

import fcntl
import os
import time
from pathlib import Path

import pytest

from harness.staleness import PROMISE_S, answers_within

pytestmark = pytest.mark.timed


@pytest.fixture
def filled(launch):
    cluster = launch(workers=1, barrier_interval="250ms")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int, word text)")
    cluster.sql("INSERT INTO t SELECT id, 0, md5(id::text) FROM generate_series(1, 50000) id")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id % 1000 AS part, sum(n) AS total FROM t GROUP BY 1")
    return cluster


def cache_of(cluster):
    return Path(cluster.node("worker-0").dir) / "cache"


def assert_updates_are_prompt_and_right(cluster, count):
    for number in range(1, count + 1):
        assert answers_within(PROMISE_S, cluster, f"UPDATE t SET n = n + 1 WHERE id % 10 = {number % 10}")
        assert answers_within(PROMISE_S, cluster, "SELECT max(word) FROM t")
        assert cluster.value("SELECT sum(total) FROM v") == 5000 * number
    assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []


def test_commits_go_on_while_the_disk_takes_no_writes(filled):
    """Each new file of the cache is a FIFO, whose `open` blocks. There are more than can be written behind."""
    cache = cache_of(filled)
    generation, writer, sequence = max(tuple(map(int, file.name.split("-"))) for file in cache.iterdir())
    for later in range(sequence + 1, sequence + 3000):
        if not (file := cache / f"{generation}-{writer}-{later}").exists():
            os.mkfifo(cache / "next")
            (cache / "next").rename(file)
    assert_updates_are_prompt_and_right(filled, 80)


def test_reads_come_from_the_store_while_the_disk_answers_none(stack, filled):
    """A lease on each file of the cache makes others' `open` wait for 45 s."""
    time.sleep(4)  # Merges end.
    cache = cache_of(filled)
    filled.kill()
    for path in cache.iterdir():
        file = stack.enter_context(path.open("r+b"))
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        fcntl.fcntl(file, fcntl.F_SETOWN, 0)  # No signal asks for it back.
    filled.start()
    assert_updates_are_prompt_and_right(filled, 3)
