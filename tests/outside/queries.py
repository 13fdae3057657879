"""The queries whose answers are judged. SQLite takes them too, and gives the expected rows."""

TABLES = {
    "events": "id bigint PRIMARY KEY, producer text, seq bigint, g bigint, v bigint, note text",
    "groups": "g bigint PRIMARY KEY, weight bigint",
}
#: Each stream's table.
PRODUCERS = {"a": "events", "b": "events", "c": "events", "w": "groups", "s": "shifting", "r": "aging"}
JOINED = "events e JOIN groups r ON r.g = e.g"

VIEWS = {
    "totals": "SELECT g, count(*) AS n, sum(v) AS s, sum(id * seq) AS digest, sum(length(note)) AS l FROM events GROUP BY g",
    "extremes": "SELECT g, min(v) AS lo, max(v) AS hi, count(DISTINCT v % 50) AS d FROM events GROUP BY g",
    "joined": f"SELECT r.weight, count(*) AS n, sum(e.v * r.weight) AS s FROM {JOINED} GROUP BY r.weight",
    "outer_joined": "SELECT r.weight, count(*) AS n FROM events e LEFT JOIN groups r ON r.g = e.g GROUP BY r.weight",
    "orphans": "SELECT g, count(*) AS n FROM events e WHERE NOT EXISTS (SELECT 1 FROM groups r WHERE r.g = e.g) GROUP BY g",
    "ranged": "SELECT r.g, count(*) AS n FROM groups r JOIN events e ON e.g = r.g AND e.v < r.weight * 100 GROUP BY r.g",
    "paired": "SELECT a.producer, count(*) AS n, sum(b.v) AS s FROM events a JOIN events b ON b.id = a.v GROUP BY a.producer",
    "above_average": "SELECT e.g, count(*) AS n FROM events e JOIN (SELECT g, avg(v) AS a FROM events GROUP BY g) s ON s.g = e.g "
    "WHERE e.v > s.a GROUP BY e.g",
    "leaders": "SELECT id, v FROM events ORDER BY v DESC, id LIMIT 10",
    "ranked": "SELECT g, id FROM (SELECT g, id, row_number() OVER (PARTITION BY g ORDER BY v, id) AS k FROM events) x WHERE k = 2",
    "filtered": "SELECT id, v, note FROM events WHERE v < 8",
    "floats": "SELECT g, producer, sum(CAST(v AS double precision)) AS s FROM events GROUP BY g, producer",
    "float_totals": "SELECT g, sum(CAST(v AS double precision)) AS s FROM events GROUP BY g",
}
STANDING = ["totals", "extremes", "joined", "leaders"]

#: The same rows by different plans and keys, to be swapped under a view that reads them.
EQUIVALENTS = [
    "SELECT id, g, v FROM events",
    "SELECT id, min(g) AS g, min(v) AS v FROM events GROUP BY id",
    "SELECT DISTINCT id, g, v FROM events",
    "SELECT id, g, v FROM events WHERE v < 500 UNION ALL SELECT id, g, v FROM events WHERE v >= 500",
]

BULK_ROWS, BULK_GROUPS = 300_000, 100
BULK_TABLES = {"bulk": "id bigint PRIMARY KEY, g bigint, v bigint", "bulk_groups": "g bigint PRIMARY KEY, kind bigint"}
#: Each has a row even while `bulk` is empty, so that a read can name its epoch.
BULK_VIEWS = {
    "bulk_joined": "SELECT r.kind, count(b.id) AS n, sum(b.v) AS s FROM bulk_groups r LEFT JOIN bulk b ON b.g = r.g GROUP BY r.kind",
    "bulk_paired": "SELECT count(*) AS n, sum(a.v * b.v) AS s FROM bulk a JOIN bulk b ON b.id = a.id + 2",
    "bulk_windowed": "SELECT count(*) AS n, sum(v * k) AS s FROM "
    "(SELECT v, lag(v) OVER (PARTITION BY g ORDER BY id) AS k FROM bulk) x",
    "bulk_rolled_up": "SELECT sum(n) AS n, max(s) AS s FROM bulk_joined",
}


def bulk_columns(version):
    """The row of `bulk` for an `id`."""
    return f"id, id % {BULK_GROUPS}, id * {version} % 997"


def over(relation):
    return f"SELECT g, count(*) AS n, sum(v) AS s FROM {relation} GROUP BY g"


def progress(version, table="events"):
    """Its rows name the offsets and the version that they come from, so they can be judged wherever they turn up."""
    columns = f"producer, max(seq) AS seq, {version} AS version, g % 3 AS bucket, count(*) AS n, sum(v + {version}) AS s"
    return f"SELECT {columns} FROM {table} GROUP BY producer, g % 3"


def rollup(relation):
    return f"SELECT producer, min(version) AS lo, max(version) AS hi, sum(s) AS s FROM {relation} GROUP BY producer"


def transfer(number):
    """The account and the amount of an upstream transaction."""
    return number % 8, number * 37 % 101
