"""Ordinary views that must not hang, wait or be refused. Each must also have the rows that PostgreSQL gives."""

import contextlib
import threading
import time
from collections import Counter

import psycopg
import pytest

from harness import in_background
from harness.loads import USUAL

pytestmark = pytest.mark.timed

#: Every view here can be computed in a second or two.
READY_S = 15
#: How long a read may wait for a view to take in a few hundred rows.
READ_S = 5

#: A reading each second, of 1,000 devices, 200,000 users and 5 kinds.
COLUMNS = "id bigint PRIMARY KEY, dev int, usr int, kind int, ts timestamp, val int"
READING = """n, n * 7919 % 1000, n * n % 1000003 % 200000, n * 31 % 997 % 5,
    timestamp '2026-01-01' + n * interval '1 second', n * n % 999983"""


class Database:
    """A cluster with a table of `readings`. It remembers what was written, for PostgreSQL to repeat."""

    table, columns, row = "readings", COLUMNS, READING

    def __init__(self, cluster, reference):
        self.cluster, self.reference, self.written, self.size = cluster, reference, [], 0
        self.write(f"CREATE TABLE {self.table} ({self.columns})")

    def write(self, *statements):
        self.cluster.sql(*statements, worker=1)
        self.written += statements

    def append(self, count):
        last = self.size + count
        for first in range(self.size + 1, last + 1, 500_000):
            numbers = f"generate_series({first}::bigint, {min(first + 499_999, last)}) AS numbers (n)"
            self.write(f"INSERT INTO {self.table} SELECT {self.row} FROM {numbers}")
        self.size = last

    def load(self, count):
        """Appends, and lets the wait that follows a bulk load pass, since that has a test of its own."""
        self.append(count)
        time.sleep(11)

    @contextlib.contextmanager
    def trickle(self):
        """Appends 100 rows four times a second during the block."""
        stop = threading.Event()

        def keep_appending():
            while not stop.is_set():
                self.append(100)
                stop.wait(0.25)

        appending = in_background(keep_appending)
        try:
            yield
        finally:
            stop.set()
        appending.result()

    def within(self, seconds, statement):
        try:
            return self.cluster.sql(f"SET statement_timeout = '{seconds}s'", statement)
        except psycopg.Error as error:
            problem = f"{statement.partition(' AS ')[0]}, given {seconds} s, ended with {error.sqlstate}: {error}"
        pytest.fail(problem)

    def create(self, name, query, within_s=READY_S):
        """Returns how long the view took to become ready."""
        began = time.monotonic()
        self.within(within_s, f"CREATE MATERIALIZED VIEW {name} AS {query}")
        return time.monotonic() - began

    def keep_reading(self, name, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.within(READ_S, f"SELECT * FROM {name} LIMIT 1")
            time.sleep(0.5)

    def check(self, name, query):
        """The view must have the rows that PostgreSQL gives for the query."""
        ours = Counter(map(tuple, self.within(READY_S, f"SELECT * FROM {name}")))
        while self.written:
            self.reference.execute(
                self.written.pop(0).replace("CREATE TABLE", "CREATE TEMP TABLE").replace(" PRIMARY KEY", "")
            )
        theirs = Counter(self.reference.execute(query))
        extra, missing = list(ours - theirs)[:3], list(theirs - ours)[:3]
        assert theirs and not extra and not missing


@pytest.fixture
def db(launch, postgres):
    with postgres.empty_schema() as reference:
        reference.execute("SET work_mem = '128MB'")
        yield Database(launch(workers=2, threads=1, **USUAL), reference)


# Large groups under a trickle of writes

LARGE_GROUPS = {
    "array_agg": "SELECT kind, array_length(array_agg(val), 1) FROM readings GROUP BY kind",
    "median": "SELECT kind, percentile_cont(0.5) WITHIN GROUP (ORDER BY val) FROM readings GROUP BY kind",
    "distinct_list": """SELECT kind, string_agg(DISTINCT (dev % 20)::text, ',' ORDER BY (dev % 20)::text)
        FROM readings GROUP BY kind""",
    "latest_value": "SELECT kind, (array_agg(val ORDER BY ts DESC))[1], count(*) FROM readings GROUP BY kind",
    "latest_row_and_count": """SELECT dev, val, n FROM (SELECT *, count(*) OVER (PARTITION BY dev % 30) AS n,
        row_number() OVER (PARTITION BY dev % 30 ORDER BY ts DESC) AS place FROM readings) AS ranked WHERE place = 1""",
}


@pytest.mark.parametrize("shape", ["array_agg", "latest_value", "latest_row_and_count"])
def test_a_ready_view_answers_reads_under_a_trickle(db, shape):
    """It is built in seconds, and must then keep up with 400 new rows a second."""
    db.append(1_000_000 if shape == "array_agg" else 3_000_000)
    db.create("v", LARGE_GROUPS[shape])
    with db.trickle():
        db.keep_reading("v", 20)
    db.check("v", LARGE_GROUPS[shape])


@pytest.mark.parametrize("shape", ["median", "distinct_list", "latest_value", "latest_row_and_count"])
def test_a_cheap_view_becomes_ready_under_a_trickle(db, shape):
    """On a quiet table it is ready in seconds. Here it must also catch up with 400 new rows a second."""
    db.load(3_000_000)
    with db.trickle():
        db.create("v", LARGE_GROUPS[shape])
        db.keep_reading("v", 3)
    db.check("v", LARGE_GROUPS[shape])


# Builds that wait for no reason


def test_a_trivial_view_does_not_wait_behind_a_costly_backfill(db):
    """A count of 30,000 rows takes 0.05 s alone. Each step of the cross join's backfill takes many seconds."""
    db.append(30_000)
    db.cluster.create_view(
        "heavy", "SELECT count(*) FROM readings x, readings y WHERE md5(x.val::text || y.val::text) < '0001'"
    )
    time.sleep(3)
    db.create("v", "SELECT count(*) FROM readings", within_s=5)
    db.check("v", "SELECT count(*) FROM readings")


def test_a_view_is_as_quick_just_after_a_bulk_load_as_later(db):
    """The rate of a load that has ended must not count toward what a view would cost."""
    query = "SELECT date_trunc('hour', ts), percentile_cont(0.5) WITHIN GROUP (ORDER BY val) FROM readings GROUP BY 1"
    db.append(3_000_000)
    with db.trickle():
        just_after_s = max(db.create("one", query), db.create("other", query))
    db.cluster.sql("DROP MATERIALIZED VIEW other", "DROP MATERIALIZED VIEW one")
    quiet_s = db.create("v", query)
    assert just_after_s <= 2 * quiet_s + 2
    db.check("v", query)
