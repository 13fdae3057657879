"""Rows that begin alike for long have segments whose bounds are as long. Those share their beginnings."""

import hashlib
from random import Random

import pytest

from faults.test_drills import long
from harness import known_issue, patiently, until
from harness.memory import shows_excess_memory
from harness.releases import previous_release

#: The arrangement of each is ordered by `text`.
VIEWS = {
    "lowest": "SELECT id, md5(text) FROM (SELECT id, text FROM t ORDER BY text, id LIMIT 3) it",
    "highest": "SELECT id, md5(text) FROM (SELECT id, text FROM t ORDER BY text DESC, id DESC LIMIT 3) it",
    "different": "SELECT count(DISTINCT text) FROM t",
}


class Table:
    """Each text is a run of one letter, in one of two lengths, and then a number."""

    def __init__(self, cluster, width, rows):
        self.cluster, self.width, self.rows = cluster, width, rows
        self.random, self.texts = Random(width), {}
        cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
        cluster.sql(*(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in VIEWS.items()))

    def change(self):
        first, width = self.random.randrange(self.rows), self.width + self.random.choice([0, 1000])
        last, deleted = first + self.rows // 3, self.random.randrange(7)
        rows = f"SELECT id, repeat('x', {width}) || id / 2 FROM generate_series({first}, {last}) ids (id)"
        self.cluster.sql(
            f"INSERT INTO t {rows} ON CONFLICT (id) DO UPDATE SET text = excluded.text",
            f"DELETE FROM t WHERE id % 7 = {deleted}",
        )
        self.texts |= {id: "x" * width + str(id // 2) for id in range(first, last + 1)}
        self.texts = {id: text for id, text in self.texts.items() if id % 7 != deleted}

    def check(self):
        until(lambda: not any(patiently(self.cluster.view, name).trailing for name in VIEWS), "no view trails")
        ordered = sorted((text, id) for id, text in self.texts.items())
        rows = [(id, hashlib.md5(text.encode()).hexdigest()) for text, id in ordered]
        expected = [sorted(rows[:3]), sorted(rows[-3:]), [(len(set(self.texts.values())),)]]
        assert [patiently(self.cluster.sql, f"SELECT * FROM {name} ORDER BY 1") for name in VIEWS] == expected


@pytest.mark.parametrize(("width", "rows"), [(600, 12_000), (40_000, 240), (1_200_000, 15)])
def test_rows_that_begin_alike_stay_exact_through_merges_an_upgrade_and_a_restart(launch, width, rows):
    with previous_release():
        cluster = launch(workers=1, memory="1GiB")
    table = Table(cluster, width, rows)
    for changes in [2, 4]:
        for _ in range(changes):
            table.change()
        table.check()
        cluster.kill()
        cluster.start()
        table.check()
    table.change()
    table.check()


@long
@known_issue("each long beginning that many rows share stays in memory", strict=False)
def test_many_groups_of_wide_rows_that_begin_alike_stay_within_memory(launch):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE t (text text, id int)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT DISTINCT ON (text) id FROM t ORDER BY text, id")
    with shows_excess_memory(cluster):
        for group in range(100):
            cluster.sql(f"INSERT INTO t SELECT repeat(md5('{group}'), 32000), id FROM generate_series(1, 10) ids (id)")
