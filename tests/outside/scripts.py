"""Tables that one client changes by numbered transactions, and the views on them. DuckDB takes the same SQL.

Each transaction writes its number to `steps`, so a read that takes that number along says which rows it should have.
"""

import random
from typing import NamedTuple

#: Over a million, below which no key counts as hot.
CROWD_ROWS, CROWD_KEYS = 1_200_000, 100
#: A path has fewer edges than this, so no recursion needs over 128 levels.
VERTICES = 70


class View(NamedTuple):
    promise: int
    query: str
    #: What is read of it. Large views are summed up.
    columns: str = "*"

    def read_from(self, relation):
        return f"SELECT {self.columns} FROM {relation} AS it"


TABLES = {
    "crowd": {"crowd": "id bigint PRIMARY KEY, k bigint, n bigint", "crowd_keys": "k bigint PRIMARY KEY, w bigint"},
    "graph": {"edges": "id bigint PRIMARY KEY, a bigint, b bigint", "tree": "id bigint PRIMARY KEY, parent bigint"},
}
DIGEST = "count(*), sum(a), sum(b), sum((a % 1009) * (b % 1013))"
VIEWS = {
    "crowd": {
        "hot_extremes": View(171, "SELECT k, min(n) AS lo, max(n) AS hi, count(*) AS n FROM crowd GROUP BY k"),
        "hot_best": View(
            171,
            "SELECT k, id FROM (SELECT k, id, row_number() OVER (PARTITION BY k ORDER BY n DESC, id) AS place "
            "FROM crowd) x WHERE place <= 3",
        ),
        "hot_joined": View(
            171,
            "SELECT w, count(*) AS n, sum(id % (w + 5)) AS s FROM crowd c JOIN crowd_keys r ON r.k = c.k GROUP BY w",
        ),
        "hot_padded": View(
            171,
            "SELECT w, count(*) AS n, sum((id + coalesce(w, 9)) % 11) AS s "
            "FROM crowd c LEFT JOIN crowd_keys r ON r.k = c.k GROUP BY w",
        ),
        "hot_unmatched": View(
            171,
            "SELECT count(*) AS n, sum(id % 7) AS s FROM crowd c "
            "WHERE NOT EXISTS (SELECT 1 FROM crowd_keys r WHERE r.k = c.k)",
        ),
        # These have much state, so backfill-only workers have much to send back.
        "big_groups": View(172, "SELECT id % 500000 AS g, sum(n) AS a, max(id) AS b FROM crowd GROUP BY 1", DIGEST),
        "big_pairs": View(172, "SELECT c.id AS a, o.k + o.n AS b FROM crowd c JOIN crowd o ON o.id = c.n", DIGEST),
        "big_words": View(
            172,
            "SELECT md5(CAST(id % 700000 AS text)) AS word, sum(n) AS a, max(id) AS b FROM crowd GROUP BY 1",
            f"{DIGEST}, sum(ascii(word) * b)",
        ),
    },
    "graph": {
        "reached": View(
            170,
            "WITH RECURSIVE r AS (SELECT CAST(0 AS bigint) AS v UNION SELECT b FROM r JOIN edges ON a = v) "
            "SELECT v FROM r",
        ),
        "closure": View(
            170,
            "WITH RECURSIVE r AS (SELECT a, b FROM edges UNION SELECT r.a, e.b FROM r JOIN edges e ON e.a = r.b) "
            "SELECT a, b FROM r",
            DIGEST,
        ),
        "depths": View(
            170,
            "WITH RECURSIVE r AS (SELECT id, 0 AS depth FROM tree WHERE parent IS NULL "
            "UNION ALL SELECT t.id, depth + 1 FROM r JOIN tree t ON t.parent = r.id) SELECT id, depth FROM r",
        ),
        "hops": View(
            170,
            "WITH RECURSIVE r AS (SELECT CAST(0 AS bigint) AS v, 0 AS n UNION SELECT b, n + 1 FROM r JOIN edges "
            "ON a = v WHERE n < 20) SELECT v, min(n) AS n FROM r GROUP BY v",
        ),
    },
}
STANDING = {"crowd": ["hot_extremes", "hot_joined"], "graph": ["reached", "depths"]}


def crowd_rows(first, last):
    """Seven rows in eight have the key 0."""
    columns = f"g, CASE WHEN g % 8 > 0 THEN 0 ELSE g % {CROWD_KEYS + 1} END, CAST(g AS bigint) * 7919 % {CROWD_ROWS}"
    return f"INSERT INTO crowd SELECT {columns} FROM generate_series({first}, {last}) AS s(g)"


def crowd_step(chance: random.Random, number):
    if number == 1:
        keys = f"INSERT INTO crowd_keys SELECT g, g % 7 FROM generate_series(0, {CROWD_KEYS - 1}) AS s(g)"
        return [keys, crowd_rows(1, CROWD_ROWS)]
    low, other, key = chance.randrange(1, CROWD_ROWS), chance.randrange(1, CROWD_ROWS), chance.randrange(1, CROWD_KEYS)
    # A change to the hot key's match touches a million joined rows, so it is rare.
    key *= chance.random() > 0.01
    return [
        f"DELETE FROM crowd WHERE id BETWEEN {low} AND {low + 60}",
        crowd_rows(low, low + 40),
        # Four rows take turns in having the highest and lowest values, which their next change takes away.
        f"UPDATE crowd SET n = {chance.choice([-number, CROWD_ROWS + number, 7])} WHERE id = {1 + number % 4}",
        f"UPDATE crowd SET k = {chance.choice([0, key, 'NULL'])} WHERE id BETWEEN {other} AND {other + 20}",
        f"DELETE FROM crowd_keys WHERE k = {key}",
        *([f"INSERT INTO crowd_keys VALUES ({key}, {number % 7})"] if not key or chance.random() < 0.8 else []),
    ]


def graph_step(chance: random.Random, number):
    """Edges come and go, in cycles too. The tree is in turn flat and deep, so that views run out of levels."""
    if number == 1:
        series = f"FROM generate_series(0, {VERTICES - 1}) AS s(g)"
        return [
            f"INSERT INTO edges SELECT g, g, (g + 1) % 8 {series}",
            f"INSERT INTO tree SELECT g, CASE WHEN g > 0 THEN 0 END {series}",
        ]
    statements, is_deep = [], number // 60 % 2
    for id in chance.sample(range(VERTICES + 40), 3):
        target = (id + 1 if chance.random() < 0.6 else chance.randrange(VERTICES)) % VERTICES
        statements.append(f"DELETE FROM edges WHERE id = {id}")
        statements += [f"INSERT INTO edges VALUES ({id}, {id % VERTICES}, {target})"] * (chance.random() < 0.9)
    for id in chance.sample(range(1, VERTICES), 4):
        parent = max(0, id - chance.randint(1, 2)) if is_deep else chance.randrange(id)
        statements.append(f"UPDATE tree SET parent = {parent} WHERE id = {id}")
    return statements


STEPS = {"crowd": crowd_step, "graph": graph_step}
