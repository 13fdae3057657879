"""Times views of everyday constructs against DuckDB, over 3M rows.

    SEAMLINE=target/release/seamline python tests/everyday_speed.py [pattern]

It prints the time to ready, and what one changed row costs beyond its cost with no view, in wall and processor time.
"""

import itertools
import re
import sys
import time

import duckdb

from harness import Cluster
from harness.loads import USUAL
from load_speed import processor_seconds

ROWS, CHANGES = 3_000_000, 20
TABLE = "CREATE TABLE events (id bigint PRIMARY KEY, usr int, kind int, ts timestamp, val int, note text, lat float8)"
ROW = """n, n * n % 1000003 % 50000, n * n % 997 % 5, timestamp '2026-01-01' + n * interval '1 second', n * n % 999983,
    CASE WHEN n % 2 = 0 THEN 'x' ELSE '' END || n % 1000, n % 9000 / 100.0::float8"""
#: It changes every column, and moves the row into the least values or out of them.
CHANGE = """val = (val = 0)::int * 999, kind = (kind + 1) % 5, ts = ts - interval '1 hour', note = length(note) + val,
    lat = lat + 0.01"""
#: Each query, and DuckDB's if that is another.
QUERIES = [
    ["SELECT usr, val FROM events QUALIFY row_number() OVER (PARTITION BY usr ORDER BY ts DESC, id) = 1"],
    [
        "SELECT id FROM events ORDER BY val FETCH FIRST 10 ROWS WITH TIES",
        "SELECT id FROM events QUALIFY rank() OVER (ORDER BY val) <= 10",
    ],
    ["SELECT usr, bit_or(1 << kind), bit_and(kind) FROM events GROUP BY 1"],
    ["SELECT kind, bit_xor(val) FROM events GROUP BY 1"],
    ["SELECT usr, arg_max(note, ts) FROM events GROUP BY 1"],
    ["SELECT kind, arg_min(lat, val) FROM events GROUP BY 1"],
    ["SELECT kind, sum(try_cast(note AS int)) FROM events GROUP BY 1"],
    ["SELECT max(to_char(lat, 'FM990.00')) FROM events", "SELECT max(format('{:.2f}', lat)) FROM events"],
    ["SELECT sum(to_number(val::text, '999999')) FROM events", "SELECT sum(val::text::decimal) FROM events"],
    ["SELECT max(make_timestamptz(2026, 1, 1 + kind, val % 24, 0, 0, 'Asia/Tokyo')) FROM events"],
    [
        "SELECT count(json_value(jsonb_build_object('a', val), '$.a')) FROM events",
        "SELECT count(json_value(json_object('a', val), '$.a')) FROM events",
    ],
    [
        "SELECT count(*) FROM events TABLESAMPLE BERNOULLI (10)",
        "SELECT count(*) FROM events TABLESAMPLE BERNOULLI (10 PERCENT)",
    ],
    [
        """SELECT sum(earth_distance(ll_to_earth(lat, kind), ll_to_earth(1, 2))) FROM events
            WHERE point(kind, lat) <@ polygon '((0,0),(9,0),(9,90),(2,80))'""",
        "SELECT sum(asin(sin(lat) * cos(kind))) FROM events",
    ],
]


def change_ms(cluster: Cluster) -> tuple[float, float]:
    """The wall time and the processor time of an update of one row."""
    began, before = time.monotonic(), processor_seconds(cluster)
    for number in range(CHANGES):
        cluster.sql(f"UPDATE events SET {CHANGE} WHERE id = {ROWS - number}")
    return (time.monotonic() - began) / CHANGES * 1000, (processor_seconds(cluster) - before) / CHANGES * 1000


def main(pattern: str) -> None:
    duck = duckdb.connect(config={"threads": 4})
    duck.execute(TABLE.replace(" PRIMARY KEY", ""))
    duck.execute(f"INSERT INTO events SELECT {ROW} FROM generate_series(1, {ROWS}) numbers (n)")
    with Cluster(workers=2, threads=2, **USUAL) as cluster:
        cluster.sql(TABLE, f"INSERT INTO events SELECT {ROW} FROM generate_series(1::bigint, {ROWS}) numbers (n)")
        change_ms(cluster)
        bare = change_ms(cluster)
        for query, *other in (it for it in QUERIES if re.search(pattern, it[0])):
            times = [time.monotonic()]
            for run in [
                lambda: duck.execute(f"CREATE OR REPLACE TABLE v AS {[*other, query][0]}"),  # noqa: B023
                lambda: cluster.sql(f"EXPLAIN ANALYZE {query}"),  # noqa: B023
                lambda: cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}"),  # noqa: B023
            ]:
                run()
                times.append(time.monotonic())
            duckdb_s, read_s, ready_s = (end - start for start, end in itertools.pairwise(times))
            wall_ms, cpu_ms = (own - base for own, base in zip(change_ms(cluster), bare, strict=True))
            print(f"{duckdb_s=:.2f} {read_s=:.2f} {ready_s=:.2f} {wall_ms=:.0f} {cpu_ms=:.0f} {query[:70]}", flush=True)
            cluster.sql("DROP MATERIALIZED VIEW v")


if __name__ == "__main__":
    main("".join(sys.argv[1:]))
