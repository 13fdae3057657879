"""Towers: tables with long keys, each under a view that is replaced, with further views, an index, a sink and a subscriber on that.

SQLite takes the same statements, on a `model` whose keys are short and sort alike.
"""

from typing import NamedTuple


class Tower(NamedTuple):
    name: str
    rows: int
    groups: int
    #: One row in so many is in the views that clients take whole.
    sampling: int
    #: The rising lengths of what keys have in common before they differ, and the length of each key.
    prefixes: tuple
    key_bytes: int
    #: How many copies of each key the costly view hashes, so that it trails after a large change.
    hashed_copies: int

    @property
    def model(self):
        return self._replace(prefixes=(0, 1, 2, 3), key_bytes=10, hashed_copies=0)

    def key(self, number):
        prefix = f"CASE ({number}) % 4 {' '.join(f'WHEN {at} THEN {length}' for at, length in enumerate(self.prefixes))} END"
        return f"repeat('p', {prefix}) || CAST(100000 + {number} AS text) || repeat('s', {self.key_bytes - 6} - {prefix})"

    def statement(self, kind, first, last, number):
        """One that may be repeated."""
        within = f"id BETWEEN {first} AND {last}"
        row = f"{self.key('id')}, {self.key(f'1 + id % {self.groups}')}, id, id * {number} % 997"
        return {
            "insert": f"INSERT INTO {self.name} SELECT {row} FROM generate_series(1, {self.rows}) id WHERE {within}",
            "update": f"UPDATE {self.name} SET v = {number % 997} WHERE {within}",
            "delete": f"DELETE FROM {self.name} WHERE {within} AND id % 5 <> {number % 5}",
            "truncate": f"TRUNCATE {self.name}",
        }[kind]

    def base(self, version):
        """Most versions differ in every row, and some in a few."""
        return f"SELECT k, g, id, v + {version // 2} AS v FROM {self.name} WHERE id % 7 <> {version % 7}"

    def views(self):
        name, is_sampled = self.name, f"id % {self.sampling} = 0"
        lagged = f"SELECT id, v, lag(v) OVER (PARTITION BY g ORDER BY k) AS w FROM {name}_base"
        hashed = f"length(md5(repeat(k, {self.hashed_copies})))"
        return {
            f"{name}_sample": f"SELECT id, v FROM {name}_base WHERE {is_sampled}",
            f"{name}_groups": f"SELECT min(id) AS id, count(*) AS n, sum(v) AS s FROM {name}_base GROUP BY g",
            f"{name}_top": f"SELECT count(*) AS n, sum(n * s) AS s FROM {name}_groups",
            f"{name}_lagged": f"SELECT count(*) AS n, sum(id * w) AS s, sum(v * w) AS t FROM ({lagged}) x",
            f"{name}_paired": f"SELECT count(*) AS n, sum(a.v * b.v) AS s FROM {name}_base a JOIN {name} b ON b.k = a.g",
            f"{name}_costly": f"SELECT id % 8 AS id, count(*) AS n, sum(id * v * {hashed}) AS s FROM {name} GROUP BY id % 8",
        }

    def lookup(self, number):
        """By the index, and by a long key."""
        by_index = f"SELECT id, v FROM {self.name}_base WHERE id = {number}"
        return f"{by_index} UNION ALL SELECT id, v FROM {self.name} WHERE k = {self.key(number)}"


COLUMNS = "k text PRIMARY KEY, g text, id bigint, v bigint"
#: The bounds of runs keep 64 bytes of a key, and scan positions 64 KiB. Keys differ before, at and after those.
TOWERS = [
    Tower("tall", 6000, 50, 10, (10, 58, 61, 180), 200, 600),
    Tower("broad", 48, 4, 1, (10, 1000, 65_530, 66_000), 68_000, 120),
]
#: The views that have a subscriber and a sink, by their names' endings.
FOLLOWED = ["sample", "groups", "costly"]
