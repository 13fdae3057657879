"""Views of sums through random changes of their readers, definitions and nodes, and through backups.

SEAMLINE_TOTALS_SEEDS sets the seeds, as in 0..10.
"""

import os
import random
import signal
from collections import Counter

import pytest

from harness import patiently
from harness.cluster import seamline

SUMS = [
    "SELECT g, count(*) AS n, sum(x) AS total FROM t GROUP BY g",
    "SELECT g, count(x) AS n, sum(k % 5) AS total FROM t GROUP BY g HAVING sum(x) > 3",
    "SELECT x AS g, count(*) AS n, sum(g) AS total FROM t GROUP BY x",
    "SELECT g, count(DISTINCT x) AS n, max(x)::bigint AS total FROM t GROUP BY g",
    "SELECT DISTINCT g, 1::bigint AS n, 2::bigint AS total FROM t",
    "SELECT t.g, count(*) AS n, sum(u.x) AS total FROM t JOIN t u ON u.k = t.g GROUP BY t.g",
]
ABOVE = "SELECT n, count(*), sum(total) FROM {} GROUP BY n"


class Story:
    """A table, some views, and what subscribers have of them."""

    def __init__(self, cluster, dice, count):
        self.cluster, self.dice = cluster, dice
        self.views, self.readers, self.copies = {f"v{n}": SUMS[n % len(SUMS)] for n in range(count)}, set(), {}
        self.sql("CREATE TABLE t (k int PRIMARY KEY, g int, x int)")
        self.sql("INSERT INTO t SELECT i, i % 50, i % 9 FROM generate_series(0, 3000) i")
        self.sql(*(f"CREATE MATERIALIZED VIEW {view} AS {query}" for view, query in self.views.items()))

    def sql(self, *statements):
        return patiently(self.cluster.sql, *statements)

    def write(self, _=None):
        last, n = self.dice.randrange(3000), self.dice.randrange(2, 60)
        insert = f"""INSERT INTO t SELECT i, nullif(i % {n}, 3), nullif(i % 9 - 4, 2)
            FROM generate_series({last // n}, {last}) i"""
        changes = [f"UPDATE t SET x = -x WHERE k % {n} = 0", f"DELETE FROM t WHERE g % {n} = 1"]
        self.sql(self.dice.choice([insert, *changes]))

    def truncate(self, _):
        self.sql("TRUNCATE t")

    def alter(self, _):
        self.sql("ALTER TABLE t ADD extra int DEFAULT 1", "ALTER TABLE t DROP extra")

    def replace(self, view):
        self.views[view] = self.dice.choice(SUMS)
        self.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {view} AS {self.views[view]}")

    def refresh(self, view):
        self.sql(f"REFRESH MATERIALIZED VIEW {view}")

    def toggle_reader(self, view):
        self.readers ^= {view}
        create = f"CREATE MATERIALIZED VIEW on_{view} AS {ABOVE.format(view)}"
        self.sql(create if view in self.readers else f"DROP MATERIALIZED VIEW on_{view}")

    def copy_to_table(self, view):
        assert Counter(self.sql(f"CREATE TABLE c AS SELECT * FROM {view}", "SELECT * FROM c")) == Counter(
            self.sql(self.views[view])
        )
        self.sql("DROP TABLE c")

    def crash(self, _):
        node = self.dice.choice([self.cluster.leader(), *self.cluster.workers[1:]])
        self.cluster.stop(node, signal.SIGKILL)
        self.cluster.revive(node)
        self.sql("FLUSH")

    def subscribe(self, view):
        """Brings the copy up to date, from where it was."""
        rows, reached = self.copies.get(view, (Counter(), -1))
        [[now]] = self.sql("FLUSH", f"SELECT current_epoch() FROM (SELECT count(*) FROM {view}) v")
        with self.cluster.connect() as connection:
            connection.execute(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {view}" + f" SINCE {reached}" * (reached > 0))
            while reached < now:
                for epoch, weight, *row in connection.execute("FETCH ALL c WITH (timeout = '20ms')"):
                    rows[tuple(row)] += weight
                    reached = reached if weight else epoch
        assert rows == Counter(self.sql(self.views[view])), view
        self.copies[view] = rows, reached

    def check(self, view):
        query = f"({self.views[view]}) v"
        for read in ["SELECT * FROM {}", "SELECT total FROM {} WHERE g IN (1, 2) AND n > 0"]:
            assert Counter(self.sql(read.format(view))) == Counter(self.sql(read.format(query))), view
        if view in self.readers:
            assert Counter(self.sql(f"SELECT * FROM on_{view}")) == Counter(self.sql(ABOVE.format(query))), view


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("SEAMLINE_TOTALS_SEEDS", "0..1").split(".."))))
def test_views_of_sums_stay_exact_as_their_readers_and_queries_change(cluster, seed):
    story = Story(cluster, dice := random.Random(seed), 6)
    steps = [story.truncate, story.alter, story.refresh, story.copy_to_table, story.subscribe]
    for step in dice.choices(steps + [story.replace, story.toggle_reader] * 3, k=40):
        view = dice.choice(list(story.views))
        for action in [story.write, step, story.check, story.write, story.check]:
            action(view)
    for view in story.views:
        story.subscribe(view)
        story.check(view)


def test_subscribers_and_backups_have_all_they_need_after_hundreds_of_commits(launch, tmp_path):
    story = Story(launch(), random.Random(0), 24)
    for turn in range(2):
        for view in ["v0", "v1", "v5"]:
            story.subscribe(view)
        for _ in range(330):
            story.sql("UPDATE t SET x = 1 - x WHERE k % 7 = 0")
        story.write()
        backup = seamline("backup", "--dir", story.cluster.folder, "--to", tmp_path / "backups")
        assert backup.returncode == 0, (turn, backup.stderr)
        story.crash(None)
    for view in story.copies:
        story.subscribe(view)
    table = Counter(story.sql("SELECT * FROM t"))
    assert seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store").returncode == 0
    story.cluster = launch(store=tmp_path / "store", workers=2)
    assert Counter(story.sql("SELECT * FROM t")) == table
    story.write()
    for view in story.views:
        story.check(view)


def test_an_open_block_keeps_its_chain_of_manifests_though_their_writer_has_gone(launch):
    story = Story(cluster := launch(), random.Random(1), 24)
    flip = "UPDATE t SET x = 1 - x WHERE k % 7 = 0"
    story.sql(*[flip] * 37)
    expected = {view: Counter(story.sql(query)) for view, query in story.views.items()}
    with cluster.connect() as block:
        block.execute("BEGIN READ ONLY; SELECT current_epoch()")
        for worker in cluster.workers[1:]:
            story.sql(*[flip] * 60, "UPDATE t SET x = x + 1")
            cluster.stop(worker, signal.SIGKILL)
            cluster.revive(worker)
            story.sql("FLUSH", "SELECT pg_sleep(3)")
        assert {view: Counter(block.execute(f"SELECT * FROM {view}")) for view in story.views} == expected
