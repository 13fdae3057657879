"""New views beside a live load: each becomes ready and exact, or is refused for a true reason."""

import contextlib
import os
import random
import threading
import time

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from harness import in_background, patiently, until
from harness.bucket import Bucket
from harness.loads import USUAL, fill, hashed, slowed, stream_steadily
from harness.memory import TOLERANCE, resident_mib
from harness.producer import Stream
from harness.relay import Bandwidth
from harness.staleness import PROMISE_S, answers_within

pytestmark = pytest.mark.timed

# LONG_DRILLS runs these on real processes. Off because each takes minutes, and quicker tests check most of their
# rules. Turn it on after a change to how views wait or are built. See journal/progress.md.
long_drill = pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS")


def trickle(cluster, table):
    """Updates one of a table's first thousand rows ten times a second."""
    stream_steadily(cluster, table, one_update, 10)


def one_update(offset):
    return pa.record_batch({"id": [offset % 1000], "n": [-offset]})


class Resender:
    """Sends `batch_at(offset)` ten times a second. After a fault it resends what wasn't acknowledged."""

    def __init__(self, cluster, table, batch_at):
        self.batch_at, self.began, self.acknowledged, self.is_over = batch_at, time.monotonic(), 0, threading.Event()
        cluster.clients.callback(self.is_over.set)
        in_background(self._run, cluster, table)

    def lag_s(self):
        return time.monotonic() - self.began - self.acknowledged / 10

    def _run(self, cluster, table):
        while not self.is_over.wait(0.05):
            with contextlib.suppress(pa.ArrowException, OSError):
                self._send(Stream(cluster, table, self.batch_at(1).schema))

    def _send(self, stream):
        def read():
            while True:  # It ends with the stream.
                self.acknowledged = stream.acknowledgement()["offset"]

        reading, offset = in_background(read), self.acknowledged + 1
        while not reading.done() and not self.is_over.wait(max(0, self.began + offset / 10 - time.monotonic())):
            stream.send_raw(self.batch_at(offset), f'{{"offset": {offset}}}')
            offset += 1


def verdict(cluster, name):
    """The view's row in `seamline.views`, once it is readable or has failed."""

    def settled():
        view = patiently(cluster.view, name)
        return (view.state == "failed" or (view.state == "ready" and not view.trailing)) and view

    return until(settled, f"{name} is ready or has failed")


def assert_exact(cluster, name, query):
    with cluster.connect() as connection:
        connection.execute("BEGIN READ ONLY")
        assert sorted(connection.execute(f"SELECT * FROM {name}")) == sorted(connection.execute(query))


def assert_ready_within(limit_s, cluster, name, query):
    assert answers_within(limit_s, cluster, f"CREATE MATERIALIZED VIEW {name} AS {query}"), cluster.view(name)
    assert_exact(cluster, name, query)


def rows_per_batch(cluster, insert, cores):
    """The size of the batches with which the present views take about so many cores. `insert` adds 10,000 rows."""
    cluster.sql(*[insert] * 10)
    return int(cores / 10 * 100_000 / cluster.value("SELECT sum(cpu_seconds) FROM seamline.views"))


def test_small_views_do_not_wait_for_the_uploads_of_large_backfills(stack, launch):
    """Large uploads get 8 MB a second, so views of 500 MB take a minute. Commits are small, and stay quick."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**USUAL | {"workers": 2, "threads": 1} | bucket.flags())
    by_group = "SELECT id % 10 AS k, count(DISTINCT n) AS m FROM rates GROUP BY 1"
    cluster.sql(
        "CREATE TABLE big (id bigint PRIMARY KEY, n bigint)",
        "CREATE TABLE rates (id bigint PRIMARY KEY, n bigint)",
        f"CREATE MATERIALIZED VIEW old AS {by_group}",
    )
    fill(cluster, "big", "id, id", range(2_000_000), 500_000)
    trickle(cluster, "rates")
    bucket.drops = Bandwidth(8_000_000, of_requests=True)

    def assert_prompt(new_view):
        cluster.sql("TRUNCATE rates; INSERT INTO rates SELECT n, n FROM generate_series(1, 1000) AS numbers (n)")
        assert answers_within(PROMISE_S, cluster, "SELECT * FROM old"), cluster.view("old")
        assert_exact(cluster, "old", by_group)
        assert_ready_within(PROMISE_S, cluster, new_view, f"SELECT sum(n), '{new_view}' AS name FROM rates")

    assert_prompt("control")
    for view in "wide", "wider":
        columns = ", ".join(f"md5(n || '{view}{column}') AS c{column}" for column in range(4))
        cluster.create_view(view, f"SELECT id, {columns} FROM big")
    until(lambda: bucket.drops.carried > 30_000_000, "the large views are being uploaded")
    assert_prompt("tiny")
    assert cluster.view("wider").state == "backfilling"


def test_a_view_that_trails_for_a_hot_key_keeps_no_unrelated_view_out(launch):
    """A join takes 1.5 of four threads. Once all events have one carrier it can use only one, and so trails."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 4})
    cluster.sql(
        "CREATE TABLE events (carrier bigint, n bigint)",
        "CREATE TABLE carriers (carrier bigint PRIMARY KEY, salt bigint)",
        "CREATE TABLE notes (id bigint PRIMARY KEY, n bigint)",
    )
    fill(cluster, "carriers", "id, id", range(1000))
    fill(cluster, "notes", "id, id", range(1_000_000))
    test = f"{hashed(20, '(n + salt)::text')} < '8'"
    costly = f"SELECT count(*) AS n FROM events JOIN carriers USING (carrier) WHERE {test}"
    cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW costly AS {costly}")
    insert = "INSERT INTO events SELECT n % 1000, n FROM generate_series(1, 10000) AS numbers (n)"
    rows, is_skewed = rows_per_batch(cluster, insert, 1.5), threading.Event()
    numbers, spread, hot = pa.array(range(rows)), pa.array([n % 1000 for n in range(rows)]), pa.array([7] * rows)

    def events(offset):
        return pa.record_batch({"carrier": hot if is_skewed.is_set() else spread, "n": pc.add(numbers, offset * rows)})

    stream_steadily(cluster, "events", events, 10)
    trickle(cluster, "notes")
    time.sleep(10)
    assert_ready_within(2 * PROMISE_S, cluster, "control", "SELECT count(*) FROM notes")
    is_skewed.set()
    time.sleep(12)
    assert_ready_within(2 * PROMISE_S, cluster, "tiny", "SELECT sum(n) FROM notes")
    assert_ready_within(45, cluster, "larger", f"SELECT count(*) FROM notes WHERE {hashed(20, 'n::text')} < '8'")


def test_a_scanner_that_hardly_runs_holds_no_backfill_up(launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE history (id bigint PRIMARY KEY, n bigint)")
    fill(cluster, "history", "id, id", range(1_000_000))
    trickle(cluster, "history")
    queries = [f"SELECT count(*) AS n FROM history WHERE {hashed(10, f'(n + {n})::text')} < '8'" for n in (1, 2)]
    began = time.monotonic()
    cluster.sql(f"CREATE MATERIALIZED VIEW unaided AS {queries[0]}")
    unaided_s = time.monotonic() - began

    scanner = cluster.start_newcomer("scanner", backfill_only=True)
    until(lambda: cluster.sql("SELECT 1 FROM seamline.nodes WHERE state = 'backfill-only'"), "the scanner is listed")
    time.sleep(3)
    with slowed(scanner.process, 0.01, period_s=0.04):
        assert_ready_within(2 * unaided_s + 10, cluster, "aided", queries[1])


@long_drill
@pytest.mark.parametrize("outage_s", [0, 60])
def test_the_backlog_of_an_outage_fails_no_backfill(launch, outage_s):
    """The standing views take about 55% of the one thread. The new one adds next to nothing, once it is built."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE events (n bigint)", "CREATE TABLE history (id bigint PRIMARY KEY, n bigint)")
    for view in range(10):
        test = f"{hashed(6, f'(n + {view})::text')} < '8'"
        cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT count(*) AS n FROM events WHERE {test}")
    fill(cluster, "history", "id, id", range(1_000_000))
    rows = rows_per_batch(cluster, "INSERT INTO events SELECT n FROM generate_series(1, 10000) AS numbers (n)", 0.55)
    batch = pa.record_batch({"n": range(rows)})
    events = Resender(cluster, "events", lambda _: batch)
    Resender(cluster, "history", one_update)
    time.sleep(8)
    assert events.lag_s() < PROMISE_S, "the load doesn't fit even without a fault"

    query = f"SELECT count(*) AS n FROM history WHERE {hashed(20, 'n::text')} < '8'"
    cluster.create_view("new", query)
    cluster.await_scanned("new", 1)
    with cluster.paused(cluster.leader()):
        time.sleep(outage_s)
    cluster.watchdog.cancel()  # The backlog takes minutes to clear.
    deadline = time.monotonic() + 300
    while time.monotonic() < deadline and events.lag_s() > PROMISE_S:
        time.sleep(1)
    assert verdict(cluster, "new").error is None
    assert_exact(cluster, "new", query)


@long_drill
@pytest.mark.parametrize("restart_every_s", [None, 40])
def test_a_hopeless_view_is_refused_although_a_worker_keeps_restarting(launch, restart_every_s):
    """The view would need four cores for the live changes alone, and the cluster has two threads."""
    cluster = launch(**USUAL | {"workers": 2, "threads": 1})
    query = f"SELECT count(*) AS n FROM events WHERE {hashed(20, 'repeat(n::text, 4000)')} < '8'"
    cluster.sql("CREATE TABLE events (n bigint)", f"CREATE MATERIALIZED VIEW gauge AS {query}")
    rows = rows_per_batch(cluster, "INSERT INTO events SELECT n FROM generate_series(10001, 20000) AS numbers (n)", 4)
    cluster.sql("DROP MATERIALIZED VIEW gauge")
    numbers = pa.array(range(10_000, 10_000 + rows))
    Resender(cluster, "events", lambda offset: pa.record_batch({"n": pc.add(numbers, offset * rows)}))
    cluster.create_view("hopeless", query)
    for second in range(1, 151):
        if (view := patiently(cluster.view, "hopeless")).state == "failed":
            break
        if restart_every_s and second % restart_every_s == 0:
            cluster.restart("worker-1")
        time.sleep(1)
    assert view.state == "failed", view


FAMILIES = [
    """SELECT r, count(*) AS n, sum(length(x || s)) AS l
        FROM b JOIN (SELECT k, r, name || '{0}' AS x FROM d WHERE k <> {0}) d USING (k) GROUP BY r""",
    "SELECT k, sum(p + {0}) AS t, max(p % (1000 + {0})) AS m FROM b WHERE p % (2 + {0}) <> 0 GROUP BY k",
    "SELECT (p + {0}) % 20 AS g, approx_count_distinct(s || '{0}') AS n FROM b GROUP BY 1",
    "SELECT DISTINCT ON (k) k, id, s FROM b WHERE p > {0} ORDER BY k, p * (1 + {0}) % 1009, id",
]


@long_drill
@pytest.mark.parametrize("count", [4, 120])
def test_many_backfills_at_once_stay_within_memory(launch, count):
    cluster = launch(**USUAL | {"workers": 1, "threads": 4, "memory": "128MiB"})
    cluster.sql(
        "CREATE TABLE b (id bigint PRIMARY KEY, k bigint, p bigint, s text)",
        "CREATE TABLE d (k bigint PRIMARY KEY, r bigint, name text)",
    )
    fill(cluster, "b", "id, id % 20011, id::bigint * 7919 % 100003, md5(id::text)", range(1_000_000), 100_000)
    fill(cluster, "d", "id, id % 10, md5(id::text) || md5((-id)::text)", range(20011))

    def updates(offset):
        ids = random.Random(offset).sample(range(1_000_000), 100)
        return pa.record_batch(
            {"id": ids, "k": [n % 20011 for n in ids], "p": [offset] * 100, "s": [str(offset)] * 100}
        )

    stream_steadily(cluster, "b", updates, 10)
    for view in range(count):
        created = in_background(cluster.create_view, f"v{view}", FAMILIES[view % 4].format(view))
        time.sleep(0.1)
    created.result()
    deadline = time.monotonic() + 150
    while time.monotonic() < deadline and cluster.sql("SELECT 1 FROM seamline.views WHERE state = 'backfilling'"):
        assert resident_mib(cluster.workers[0]) <= 128 * TOLERANCE
        time.sleep(0.5)
