"""A role's `view_cpu_limit` binds that role's views however their rows arrive, and binds nobody else."""

import time

import pyarrow as pa
import pytest

from harness import Stream, known_issue, shows_bug
from harness.loads import USUAL, hashed
from harness.marks import long_drill
from harness.staleness import answers_within

pytestmark = long_drill


def limit_a_team(cluster, query, cores):
    cluster.sql(
        "CREATE ROLE team",
        f"CREATE MATERIALIZED VIEW theirs AS {query}",
        "ALTER MATERIALIZED VIEW theirs OWNER TO team",
        f"ALTER ROLE team SET view_cpu_limit = {cores}",
    )


@pytest.mark.parametrize("cores", [2, pytest.param(0.02, marks=known_issue("the insert waits for the team's view"))])
def test_a_view_that_waits_for_its_owners_limit_holds_back_no_writer(launch, cores):
    cluster = launch(**USUAL, workers=1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, g int, s text)")
    cluster.sql("CREATE MATERIALIZED VIEW ours AS SELECT max(id) FROM t")
    limit_a_team(cluster, f"SELECT g, max({hashed(16, 's')}) FROM t GROUP BY g", cores)
    insert = "INSERT INTO t SELECT i, i % 1000, i::text FROM generate_series({}, {}) i"
    cluster.sql(insert.format(1, 1_000_000))
    assert cluster.view("theirs").throttled_by in ("a bulk change upstream", "its owner's view_cpu_limit")
    with shows_bug():
        assert answers_within(40, cluster, insert.format(1_000_001, 1_200_000))


@known_issue("it runs unchecked until some rows fall into a data epoch", strict=False)
@pytest.mark.parametrize("path", ["sql", "flight"])
def test_an_owners_limit_holds_however_the_rows_arrive(launch, path):
    cluster, cores, seconds = launch(**USUAL, workers=1), 0.02, 15
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, g int, n int)")
    limit_a_team(cluster, "SELECT g, sum(length(md5(repeat('x', n)))) FROM t GROUP BY g", cores)
    stream = Stream(cluster, "t", pa.schema([(name, pa.int32()) for name in ("id", "g", "n")]))
    offset, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        offset += 1
        rows = [(100 * offset + group, group, 200_000) for group in range(100)]
        if path == "flight":
            stream.send(offset, rows)
        else:
            cluster.sql(f"INSERT INTO t VALUES {', '.join(map(str, rows))}")
        cluster.sql("FLUSH")
        time.sleep(0.05)
    # The limit allows a burst of five seconds' worth. One second more is for the work that was under way.
    allowed_s = cores * (seconds + 5) + 1
    with shows_bug():
        assert cluster.view("theirs").cpu_seconds <= allowed_s
