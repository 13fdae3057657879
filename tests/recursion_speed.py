"""Times recursive views against PostgreSQL, over 3M rows, and checks their rows' count and sum.

    SEAMLINE=target/release/seamline python tests/recursion_speed.py [pattern]

It prints the time to ready, and what one changed row costs beyond its cost with no view, in wall and processor time.
`other_ms` is the same for a row of a table that only another view reads.
"""

import re
import sys
import time

from harness import Cluster, until
from harness.loads import USUAL
from harness.postgres import Postgres
from load_speed import processor_seconds

ROWS, CHANGES = 3_000_000, 20
ROOTS = "SELECT id, id AS root FROM links WHERE a = 0 UNION ALL SELECT c.id, root FROM links c JOIN r ON c.a = r.id"
REACH = "SELECT 1 AS id UNION SELECT b FROM r JOIN links ON a = r.id"
#: The ends `a` and `b` of the link `n`, the walk, and the levels that its view ends up with.
CASES = {
    "tree of 7 levels": ("n / 10, 0", ROOTS, 16),
    "tree of 22 levels": ("n / 2, 0", ROOTS, 32),
    "forest of 60 levels": ("greatest(n - 50000, 0), 0", ROOTS, 128),
    "graph with cycles": ("n % 1000000, n * n % 15485863 % 1000000", REACH, 32),
}


def change_ms(cluster: Cluster, change: str) -> tuple[float, float]:
    began, before = time.monotonic(), processor_seconds(cluster)
    for number in range(CHANGES):
        cluster.sql(f"{change} WHERE id = {ROWS - number}")
    return (time.monotonic() - began) / CHANGES * 1000, (processor_seconds(cluster) - before) / CHANGES * 1000


def measure(name: str) -> None:
    ends, walk, levels = CASES[name]
    query, changes = (
        f"WITH RECURSIVE r AS ({walk}) SELECT * FROM r",
        ["UPDATE links SET a = a - 1", "UPDATE o SET x = x + 1"],
    )
    load = [
        "CREATE TABLE links (id int PRIMARY KEY, a int, b int)",
        f"INSERT INTO links SELECT n, {ends} FROM generate_series(1::bigint, {ROWS}) numbers (n)",
        "CREATE TABLE o (id int PRIMARY KEY, x int)",
        f"INSERT INTO o SELECT {ROWS} - n, 0 FROM generate_series(0, {CHANGES}) numbers (n)",
        "CREATE MATERIALIZED VIEW other AS SELECT sum(x) FROM o",
    ]
    create, summary = f"CREATE MATERIALIZED VIEW v AS {query}", "SELECT count(*), sum(id) FROM v"
    with (
        Postgres() as postgres,
        postgres.empty_schema() as reference,
        Cluster(workers=2, threads=2, **USUAL) as cluster,
    ):
        reference.execute("; ".join([*load, "CREATE INDEX ON links (a)", "ANALYZE", "SET work_mem = '256MB'"]))
        began = time.monotonic()
        reference.execute(create)
        postgres_s = time.monotonic() - began

        cluster.sql(*load)
        began, before = time.monotonic(), processor_seconds(cluster)
        cluster.sql(create)
        ready_s, ready_cpu_s = time.monotonic() - began, processor_seconds(cluster) - before
        assert cluster.sql(summary) == reference.execute(summary).fetchall()
        until(lambda: f"than {levels} levels" in str(cluster.sql("EXPLAIN MATERIALIZED VIEW v")), "it has its levels")
        costs = [change_ms(cluster, change) for change in changes]
        assert not cluster.sql("VERIFY MATERIALIZED VIEW v")
        cluster.sql("DROP MATERIALIZED VIEW v")
        bare = [change_ms(cluster, change) for change in changes]
    (wall_ms, cpu_ms), (other_ms, _) = (
        (own[0] - base[0], own[1] - base[1]) for own, base in zip(costs, bare, strict=True)
    )
    print(
        f"{postgres_s=:.2f} {ready_s=:.2f} {ready_cpu_s=:.1f} {wall_ms=:.0f} {cpu_ms=:.0f} {other_ms=:.0f} {name}",
        flush=True,
    )


if __name__ == "__main__":
    for case in (case for case in CASES if re.search("".join(sys.argv[1:]), case)):
        measure(case)
