"""Everyday views of millions of events, too many to form all pairs or to compute whole partitions."""

import pytest

from harness.loads import USUAL
from views.test_waits import Database

#: Every view here is ready in a few seconds.
READY_S = 20

pytestmark = pytest.mark.timed

#: An event each second, of 1,000 devices, 20 shops, 50,000 users and 5 kinds.
#: One in fifty is late, and one in ten has a quote.
COLUMNS = "id bigint PRIMARY KEY, dev int, shop int, usr int, kind int, ts timestamp, val int, quote int"
EVENT = """n, n * 7919 % 1000, n * 13 % 20, n * n % 1000003 % 50000, n * n % 997 % 5,
    timestamp '2026-01-01' + (n - CASE WHEN n % 50 = 7 THEN n * 31 % 7200 ELSE 0 END) * interval '1 second',
    n * n % 999983, CASE WHEN n * n % 101 < 10 THEN n * 17 % 9973 END"""


class Events(Database):
    """A cluster with a table of `events`, and one view `v`."""

    table, columns, row = "events", COLUMNS, EVENT

    def write(self, *statements):
        for statement in statements:
            self.within(READY_S, statement)
        self.written += statements

    def index(self, columns):
        """For PostgreSQL alone, which must also be made to use it."""
        self.written += [
            f"CREATE INDEX ON events ({columns})",
            "ANALYZE events",
            "SET enable_hashjoin = off; SET enable_mergejoin = off",
        ]

    def create(self, query):
        """Makes the view `v` under live writes, and then changes some of the latest rows."""
        with self.trickle():
            self.within(READY_S, f"CREATE MATERIALIZED VIEW v AS {query}")
        recent = f"id > {self.size - 500}"
        self.write(f"UPDATE events SET kind = 1, val = val + 1 WHERE {recent} AND id % 7 = 0")
        self.write(f"DELETE FROM events WHERE {recent} AND id % 11 = 0")

    def check(self, query):
        super().check("v", query)


@pytest.fixture
def db(launch, postgres):
    with postgres.empty_schema() as reference:
        reference.execute("SET work_mem = '128MB'; SET temp_buffers = '512MB'; SET statement_timeout = '60s'")
        yield Events(launch(workers=2, threads=1, **USUAL), reference)


def add_teams(db):
    """Ten thousand teams of three users, in a tree."""
    team = "n, ARRAY[n * 7 % 50000, n * 11 % 50000, n * 13 % 50000], nullif(n / 4, 0)"
    db.write("CREATE TABLE teams (team int PRIMARY KEY, members int[], parent int)")
    db.write(f"INSERT INTO teams SELECT {team} FROM generate_series(1, 10000) AS numbers (n)")


def test_overdue_events_without_an_answer_are_accepted(db):
    query = """SELECT dev, count(*), sum(id) FROM events a WHERE kind = 0 AND ts < now() - interval '2 minutes'
        AND NOT EXISTS
        (SELECT FROM events b WHERE b.shop = a.shop AND b.kind = 1 AND b.ts BETWEEN a.ts
        AND a.ts + interval '2 minutes') GROUP BY 1"""
    db.append(2_000_000)
    db.index("shop, kind, ts")
    db.create(query)
    db.check(query)


def test_a_subquery_counts_the_users_of_the_minutes_before_each_event(db):
    earlier = "b.shop = a.shop AND b.ts BETWEEN a.ts - interval '3 minutes' AND a.ts"
    query = f"SELECT id, (SELECT count(DISTINCT b.usr) FROM events b WHERE {earlier}) FROM events a"
    db.append(400_000)
    db.index("shop, ts")
    db.create(query)
    db.check(query)


def test_a_join_to_any_element_of_an_array_is_accepted(db):
    query = "SELECT team, count(id), sum(val) FROM teams LEFT JOIN events ON usr = ANY (members) GROUP BY 1"
    add_teams(db)
    db.append(1_000_000)
    db.index("usr")
    db.create(query)
    db.check(query)


def test_a_view_walks_a_tree(db):
    query = """WITH RECURSIVE tree AS (SELECT team, team AS root FROM teams WHERE parent IS NULL
        UNION ALL SELECT child.team, root FROM teams child JOIN tree ON child.parent = tree.team)
        SELECT root, count(*), sum(val) FROM tree JOIN events ON usr = team GROUP BY 1"""
    add_teams(db)
    db.append(100_000)
    db.create(query)
    db.write("UPDATE teams SET parent = 3 WHERE team = 4", "DELETE FROM teams WHERE team = 9")
    db.check(query)


def test_a_running_max_finds_the_latest_quote_in_one_long_series(db):
    latest = "SELECT dev, id - max(CASE WHEN quote IS NOT NULL THEN id END) OVER (ORDER BY ts, id) AS age FROM events"
    query = f"SELECT dev, sum(age) FROM ({latest}) AS aged GROUP BY 1"
    db.append(3_000_000)
    db.create(query)
    db.check(query)


def test_last_value_ignores_nulls(db):
    db.append(100_000)
    db.create("SELECT id, last_value(quote IGNORE NULLS) OVER (PARTITION BY shop ORDER BY ts, id) FROM events")
    runs = "SELECT *, count(quote) OVER (PARTITION BY shop ORDER BY ts, id) AS run FROM events"
    db.check(f"SELECT id, max(quote) OVER (PARTITION BY shop, run) FROM ({runs}) AS runs")


def test_a_window_counts_distinct_values(db):
    db.append(100_000)
    db.index("shop, ts")
    window = "PARTITION BY shop ORDER BY ts RANGE interval '3 minutes' PRECEDING"
    db.create(f"SELECT id, count(DISTINCT kind) OVER ({window}) FROM events")
    earlier = "b.shop = a.shop AND b.ts BETWEEN a.ts - interval '3 minutes' AND a.ts"
    db.check(f"SELECT id, (SELECT count(DISTINCT b.kind) FROM events b WHERE {earlier}) FROM events a")
