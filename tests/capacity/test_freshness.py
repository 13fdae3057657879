"""Ready views stay within five seconds, whatever else the cluster is asked to do. journal/five-seconds.md has the design
that these are waiting for. Each first measures a control on the same cluster, and needs about four cores."""

import contextlib
import itertools
import os
import random
import re
import signal
import subprocess
import threading
import time

import pyarrow as pa
import pytest

from harness import PATIENCE_S, RESUME_S, Stream, Upstream, in_background, known_issue, patiently, shows_bug, until
from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.following import catch_up
from harness.loads import QUADRATIC, USUAL, fill, hashed, run_or_be_refused, stream_steadily
from harness.relay import Bandwidth, Relay
from harness.staleness import PROMISE_S, Pulse, answers_within, delays_of_benchmark

pytestmark = pytest.mark.timed


def restart_on_a_slow_store(cluster):
    """From now on each request takes 100 ms, as one to a distant bucket may."""
    time.sleep(4)  # Merges end.
    cluster.kill()
    cluster.switches.append("--slow-store")
    cluster.start()


def assert_exact(cluster, *views):
    for view in views:
        assert cluster.sql(f"VERIFY MATERIALIZED VIEW {view}") == []


# With no new view


@known_issue("near its capacity a cluster has no reserve: views are late, and may not catch up", strict=False)
def test_a_heavy_load_alone_keeps_the_five_seconds():
    """It comes first, as it takes four minutes, and about 10 GB each of memory and of disk. It fails if it takes five."""
    flags = "--workers 2 --threads 1 --rows 100000000 --check-one-copy --standing 60 --scenario heavy-load-control --seconds 130"
    began = time.monotonic()
    delays = delays_of_benchmark(flags, timeout_s=900, may_stay_behind=True)
    with shows_bug():
        assert not delays and time.monotonic() - began <= 300


# While views are created


def test_new_views_that_are_each_affordable_are_not_all_let_in(launch):
    """Under a steady load, 40 views of about 4 µs a change are created together. Only those that fit may become ready."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    cluster.sql("CREATE TABLE events (n bigint)")
    pulse = Pulse(cluster)
    lag_s = stream_steadily(cluster, "events", lambda at: pa.record_batch({"n": range(at * 6000, (at + 1) * 6000)}), 10)
    pulse.control()
    recent = f"n > {cluster.value('SELECT max(n) FROM events')}"
    for view in range(40):
        test = hashed(12, f"(n + {view})::text")
        in_background(cluster.sql, f"CREATE MATERIALIZED VIEW v{view} AS SELECT count(*) FROM events WHERE {recent} AND {test} < '1'")
    pulse.assert_fresh(60)
    assert lag_s() <= PROMISE_S


def test_a_backfill_leaves_the_disk_cache_to_the_existing_views(launch):
    """The live table fits in --cache. A view over a larger table of history must not evict what the epochs look up."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2, "memory": "256MiB", "cache": "192MiB"})
    for table, rows in {"history": 8_000_000, "live": 1_400_000}.items():
        cluster.sql(f"CREATE TABLE {table} (id int PRIMARY KEY, text text)")
        fill(cluster, table, "id, md5(id::text) || md5((-id)::text)", range(rows))
    restart_on_a_slow_store(cluster)
    cluster.sql("SELECT max(text) FROM live")
    pulse, keys = Pulse(cluster), random.Random(1)
    updates = lambda _: pa.record_batch({"id": pa.array(keys.sample(range(1_400_000), 300), pa.int32()), "text": ["x"] * 300})  # noqa: E731
    lag_s = stream_steadily(cluster, "live", updates, 10)
    pulse.control(12)
    pulse.assert_fresh(45, [in_background(run_or_be_refused, cluster, "CREATE MATERIALIZED VIEW v AS SELECT text, id FROM history")])
    assert lag_s() <= PROMISE_S


def test_a_view_is_built_or_refused_with_a_disk_cache_of_half_the_state(launch):
    """Updates fall anywhere in a table of 100 MB, so epochs and the backfill both read from the store."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2, "memory": "128MiB", "cache": "48MiB"})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
    fill(cluster, "t", "id, md5(id::text) || md5((-id)::text)", range(1_400_000), step=50_000)
    pulse, keys = Pulse(cluster), random.Random(1)
    updates = lambda _: pa.record_batch({"id": pa.array(keys.sample(range(1_400_000), 300), pa.int32()), "text": ["x"] * 300})  # noqa: E731
    lag_s = stream_steadily(cluster, "t", updates, 10)
    pulse.control(2)
    building = in_background(run_or_be_refused, cluster, "CREATE MATERIALIZED VIEW v AS SELECT id / 10, min(text) FROM t GROUP BY 1")
    pulse.assert_fresh(90, [building])
    assert building.done() and lag_s() <= PROMISE_S


def test_a_limited_view_that_cannot_keep_up_is_refused_before_it_fills_the_store(launch):
    """Its backlog keeps every change that it has yet to see, which here is 10 MB a second."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
    fill(cluster, "t", "id, md5(id::text)", range(100_000))

    def updates(offset):
        first = lowest_key + offset % 10 * 10_000
        texts = [os.urandom(16).hex() for _ in range(10_000)]
        return pa.record_batch({"id": pa.array(range(first, first + 10_000), pa.int32()), "text": texts})

    def stored_mib():
        sizes = []
        for file in (cluster.folder / "store" / "objects").iterdir():
            with contextlib.suppress(FileNotFoundError):
                sizes.append(file.stat().st_size)
        return sum(sizes) >> 20

    lowest_key = 0
    stream_steadily(cluster, "t", updates, 10)
    time.sleep(8)
    control = stored_mib()
    cluster.create_view("v", f"SELECT count(*) FROM t WHERE {hashed(100, 'text')} < '1'", rate=10)
    time.sleep(2)
    lowest_key = 200_000  # These keys lie beyond the scan's end, so the view has to take their changes.
    end = time.monotonic() + 70
    while time.monotonic() < end and cluster.view("v").state != "failed":
        time.sleep(0.5)
    view, stored = cluster.view("v"), stored_mib()
    assert view.state == "failed" or stored < 200, f"the store went from {control} to {stored} MiB, and the view is {view.state}"


# Beside other work


@pytest.fixture
def counted(launch):
    """A cluster with twenty views on `events`, each of which takes about 1 µs for a change."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE events (n bigint)")
    for view in range(20):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT count(*) FROM events WHERE {hashed(2, f'(n + {view})::text')} < '1'")
    return cluster


@known_issue("on a slow machine, the epoch of one very large INSERT and its upload still come to five seconds", strict=False)
def test_one_large_insert_leaves_unrelated_views_fresh(counted):
    """Its 32 MB are an eighth of what a statement may write, and about a minute's work for the table's own views."""
    pulse = Pulse(counted)
    pulse.control()
    insert = in_background(run_or_be_refused, counted, "INSERT INTO events SELECT generate_series(1, 4000000)")
    worst_s = pulse.watch(60, [insert])
    insert.result(PATIENCE_S)
    pulse.await_catch_up()
    assert counted.value("SELECT count(*) FROM events") in (0, 4_000_000)
    with shows_bug():
        assert worst_s <= PROMISE_S


@known_issue("all commits wait while the keys that a string has spilled are looked up", strict=False)
@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it loads 80 million rows: set LONG_DRILLS")
def test_a_huge_string_of_inserts_into_a_keyed_table_leaves_unrelated_views_fresh(launch):
    cluster = launch(workers=2, memory="512MiB")
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, n int)")
    part = "INSERT INTO t SELECT 40 * id + {}, {} FROM generate_series(1, 1000000) id".format
    cluster.sql(*(part(place, 0) for place in range(40)))
    pulse = Pulse(cluster)
    pulse.control()
    string = in_background(cluster.sql, "; ".join(part(place, 1) for place in range(40)))
    worst_s = pulse.watch(600, [string])
    string.result()
    assert cluster.sql("SELECT count(*), sum(n) FROM t") == [(40_000_000, 40_000_000)]
    with shows_bug():
        assert worst_s <= PROMISE_S


def test_a_drop_gets_through_an_overload(counted):
    """A stream sends more than the views can take. Dropping one of them is the remedy, and must not wait for long."""
    assert answers_within(PROMISE_S, counted, "DROP MATERIALIZED VIEW v0"), "even the control is slow"
    batch = pa.record_batch({"n": range(200_000)})
    stream_steadily(counted, "events", lambda _: batch, 10)
    time.sleep(10)
    for view in 1, 2:
        assert answers_within(PROMISE_S, counted, f"DROP MATERIALIZED VIEW v{view}")


@known_issue("in a flood, a pause or a DROP waits for the running intake and then for a commit, which is over 2 s", strict=False)
def test_a_pause_and_a_drop_are_answered_within_two_seconds_in_a_flood():
    """The first two rounds of the jam."""
    flags = "--scenario jam --workers 2 --threads 1 --memory 2GiB --rows 4000000 --views lane_market"
    began = time.monotonic()
    with subprocess.Popen([BINARY, "bench", *flags.split()], stdout=subprocess.PIPE, text=True) as bench:
        (deadline := threading.Timer(3 * PATIENCE_S, bench.terminate)).start()
        try:
            rounds = list(itertools.islice((line for line in bench.stdout if line.startswith("pause:")), 2))
            took_s = time.monotonic() - began
        finally:
            deadline.cancel()
            bench.terminate()
    assert len(rounds) == 2
    with shows_bug():
        assert max(map(float, re.findall(r"([\d.]+) s\b", "".join(rounds)))) <= 2 and took_s <= PATIENCE_S, rounds


def test_one_large_delete_leaves_unrelated_views_fresh(launch):
    """Nothing in the statement says how many changes it will make."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    fill(cluster, "t", "id", range(300_000))
    test = hashed(24, "id::text")
    cluster.sql(*(f"CREATE MATERIALIZED VIEW v{view} AS SELECT count(*) FROM t WHERE {test} < '{view}'" for view in range(3)))
    pulse = Pulse(cluster)
    pulse.control()
    pulse.assert_fresh(30, [in_background(cluster.sql, "DELETE FROM t WHERE id > 0")])


def test_a_flood_pushes_back_on_its_own_producers_and_makes_no_view_trail(counted):
    """An inbox that was full of these rows would be half a minute's work."""
    pulse, batch = Pulse(counted), pa.record_batch({"n": range(5000)})
    pulse.control()
    stream_steadily(counted, "events", lambda _: batch, 1000)
    for _ in range(15):
        pulse.assert_fresh(1)
        assert counted.sql("SELECT name FROM seamline.views WHERE trailing") == []
    assert counted.value("SELECT count(*) FROM events") > 200_000


@known_issue("on a slow machine, floods that begin on many tables at once cost more than is assumed until they are measured", strict=False)
def test_floods_that_begin_on_many_tables_at_once_make_no_view_trail(launch):
    """Until an intake has shown them all, each table's quota is the whole of one."""
    cluster, batch = launch(**USUAL | {"workers": 1, "threads": 1}), pa.record_batch({"n": range(5000)})
    for table in range(10):
        query = f"SELECT count(*) FROM t{table} WHERE {hashed(12, 'n::text')} < '1'"
        cluster.sql(f"CREATE TABLE t{table} (n bigint)", f"CREATE MATERIALIZED VIEW v{table} AS {query}")
    pulse, stopped, seconds = Pulse(cluster), threading.Event(), []
    pulse.control()
    for starting in [in_background(stream_steadily, cluster, f"t{table}", lambda _: batch, 1000, stopped) for table in range(10)]:
        starting.result()
    for _ in range(12):
        seconds.append((pulse.watch(1), cluster.sql("SELECT name FROM seamline.views WHERE trailing")))
    stopped.set()
    pulse.await_catch_up()
    assert_exact(cluster, "v0", "v9")
    with shows_bug():
        assert all(worst_s <= PROMISE_S and not trailing for worst_s, trailing in seconds), seconds


@known_issue("the one epoch that is filled before the new cost is known can be too long", strict=False)
def test_a_flood_whose_rows_become_dearer_leaves_unrelated_views_fresh(launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE t (n bigint, k bigint)")
    for view in range(10):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT count(*) FROM t WHERE md5(repeat((n + {view})::text, k::int)) < '1'")
    cheap, dear = (pa.record_batch({"n": range(10_000, 15_000), "k": [k] * 5000}) for k in (40, 100))
    pulse, stopped = Pulse(cluster), threading.Event()
    pulse.control()
    stream_steadily(cluster, "t", lambda offset: dear if offset > 100 else cheap, 1000, stopped)
    worst_s = pulse.watch(20)
    stopped.set()
    pulse.await_catch_up()
    assert_exact(cluster, "v0", "v9")
    assert worst_s <= 2 * PROMISE_S
    with shows_bug():
        assert worst_s <= PROMISE_S


def test_a_rescan_from_the_store_holds_up_no_other_view(launch):
    """A broadcast join's table has grown tenfold, past --cache, so one change to its small side fetches all of it."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2, "memory": "256MiB", "cache": "16MiB"})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, k int, text text)", "CREATE TABLE small (k int PRIMARY KEY, n int)")
    row = "id, id % 100000, md5(id::text) || md5((-id)::text)"
    fill(cluster, "small", "id, 0", range(1000))
    fill(cluster, "t", row, range(600_000))
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, n FROM t JOIN small USING (k)")
    fill(cluster, "t", row, range(600_000, 6_000_000))
    restart_on_a_slow_store(cluster)
    pulse = Pulse(cluster)
    pulse.control(6)
    pulse.assert_fresh(45, [in_background(cluster.sql, "UPDATE small SET n = 1 WHERE k = 1")])


def test_any_number_of_runaway_views_hold_an_epoch_for_about_two_seconds(launch):
    """One row is costly for each of 900 views."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE t (n int)")
    creates = [f"CREATE MATERIALIZED VIEW v{view} AS SELECT {QUADRATIC} + {view} FROM t" for view in range(900)]
    for creating in [in_background(cluster.sql, *creates[first::8]) for first in range(8)]:
        creating.result()
    pulse = Pulse(cluster)
    pulse.control(10, [in_background(cluster.sql, "INSERT INTO t VALUES (10)")])
    pulse.assert_fresh(30, [in_background(cluster.sql, "INSERT INTO t VALUES (100000)")])


@known_issue("on a busy machine, a costly edit in every other commit still comes to five seconds", strict=False)
def test_costly_updates_at_once_share_one_limit(launch):
    """Twenty UPDATEs of one row each run until they are refused as too costly."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1000000)")
    pulse, update = Pulse(cluster), f"UPDATE t SET n = {QUADRATIC} WHERE id = 1"
    pulse.control(10, [in_background(run_or_be_refused, cluster, update)])
    updates = [in_background(run_or_be_refused, cluster, update) for _ in range(20)]
    worst_s = pulse.watch(60, updates)
    pulse.await_catch_up()
    assert not [update.exception() for update in updates if update.done() and update.exception()]
    assert cluster.sql("SELECT * FROM t") == [(1, 1_000_000)]
    with shows_bug():
        assert worst_s <= PROMISE_S


def test_a_cheap_update_gets_through_between_costly_ones(launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1000000), (2, 0)")
    for _ in range(20):
        in_background(run_or_be_refused, cluster, f"UPDATE t SET n = {QUADRATIC} WHERE id = 1")
    time.sleep(1)
    assert answers_within(2 * PROMISE_S, cluster, "UPDATE t SET n = n + 1 WHERE id = 2")


def test_the_condition_of_a_delete_that_has_ended_holds_up_no_later_epoch(launch):
    """The DELETE searches its table in the background. For the row that is inserted next, its condition takes a quarter of an hour."""
    cluster = launch(**USUAL | {"workers": 2, "threads": 1})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    fill(cluster, "t", "id, 1", range(400_000))
    pulse = Pulse(cluster)
    pulse.control()
    run_or_be_refused(cluster, f"DELETE FROM t WHERE {QUADRATIC} = 0")
    pulse.assert_fresh(30, [in_background(cluster.sql, "INSERT INTO t VALUES (-1, 1000000)")])


def test_many_readers_cost_no_freshness(launch):
    """250 clients each run one SELECT of half a second."""
    cluster = launch(**USUAL | {"workers": 2, "threads": 1})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
    fill(cluster, "t", "id, md5(id::text)", range(900_000))
    pulse, query = Pulse(cluster), f"SELECT count(*) FROM t WHERE {hashed(2, 'text')} < '01'"
    pulse.control(10, [in_background(cluster.sql, query, query)])
    pulse.assert_fresh(45, [in_background(run_or_be_refused, cluster, query, client) for client in range(250)])


def test_slow_reads_keep_no_view_from_catching_up_or_being_built(launch):
    """As many slow SELECTs run as the worker has threads."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1000000)")
    cluster.sql("CREATE TABLE u (n int)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM u")

    def are_prompt(name):
        cluster.sql("INSERT INTO u VALUES (1)", "TRUNCATE u")
        statements = ["SELECT * FROM v", f"CREATE MATERIALIZED VIEW {name} AS SELECT max(n) FROM u"]
        return [timing.result() for timing in [in_background(answers_within, PROMISE_S, cluster, it) for it in statements]]

    assert all(are_prompt("control")), "even the control is slow"
    for _ in range(2):
        in_background(cluster.sql, f"SELECT id FROM t WHERE {QUADRATIC} = 0")
    time.sleep(2)
    assert are_prompt("beside") == [True, True]


@known_issue("on a busy machine, a flood of small transactions from upstream still comes to five seconds", strict=False)
def test_a_large_transaction_upstream_leaves_unrelated_views_fresh(launch):
    """One transaction in PostgreSQL inserts 2M rows. Before it, such rows come in small transactions."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 2, "memory": "512MiB"})
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
        for view in range(10):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{view} AS SELECT count(*) FROM t WHERE {hashed(8, f'(id + {view})::text')} < '1'")

        def insert(ids, at_once):
            rows = "INSERT INTO t SELECT id, repeat('x', 200) FROM generate_series({}, {}) AS ids (id)"
            upstream.sql(*(rows.format(first, first + at_once - 1) for first in ids[::at_once]))
            catch_up(cluster, upstream)

        pulse = Pulse(cluster)
        worst_s = pulse.watch(30, [small := in_background(insert, range(500_000), 10_000)])
        large = in_background(insert, range(500_000, 2_500_000), 2_000_000)
        worst_s = max(worst_s, pulse.watch(60, [large]))
        for inserting in small, large:
            inserting.result()
        assert cluster.value("SELECT count(*) FROM t") == 2_500_000
    with shows_bug():
        assert worst_s <= PROMISE_S


def test_large_transactions_in_a_row_leave_the_other_tables_of_their_slot_fresh(launch):
    """Each takes under a second to apply to its table, and ten to its view."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    with Upstream() as upstream:
        for table in "t", "other":
            upstream.sql(f"CREATE TABLE {table} (id int PRIMARY KEY)")
            cluster.sql(f"CREATE TABLE {table} {upstream.source(table)}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t WHERE md5(repeat(id::text, 4000)) < '1'")
        upstream.sql("INSERT INTO t SELECT -generate_series(1, 5000)")
        catch_up(cluster, upstream)
        delays_s = []
        for count, first in enumerate([0, 200_000], 1):
            upstream.sql(f"INSERT INTO t SELECT {first} + generate_series(1, 200000)", f"INSERT INTO other VALUES ({count})")
            began = time.monotonic()
            until(lambda: cluster.value("SELECT count(*) FROM other") == count, "the other table has its row")
            delays_s.append(time.monotonic() - began)
        assert cluster.value("SELECT count(*) FROM t") == 405_000
    assert max(delays_s) < PROMISE_S


@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes over a minute: set LONG_DRILLS")
@known_issue("a table that shares its slot is not backpressured, so its views trail until its bulk changes end", strict=False)
def test_a_view_is_whole_at_times_while_large_transactions_keep_coming_through_a_shared_slot(launch):
    """Each takes the view about five seconds. Without the other table, the next would wait upstream until the view is back."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    with Upstream() as upstream:
        for table in "t", "other":
            upstream.sql(f"CREATE TABLE {table} (id serial PRIMARY KEY)")
            cluster.sql(f"CREATE TABLE {table} {upstream.source(table)}")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t WHERE md5(repeat(id::text, 4000)) < '1'")
        upstream.sql("INSERT INTO t SELECT FROM generate_series(1, 5000)")
        catch_up(cluster, upstream)
        upstream.sql(insert := "INSERT INTO t SELECT FROM generate_series(1, 100000)")
        until(lambda: cluster.value("SELECT throttled_by FROM seamline.views") == "a bulk change upstream", "it trails")
        reading = in_background(cluster.sql, "SET statement_timeout = '60s'", "SELECT * FROM v")
        while not reading.done():
            upstream.sql(insert)
            time.sleep(2)
        with shows_bug("57014"):
            reading.result()


def test_a_truncation_upstream_leaves_unrelated_views_fresh(launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 4000000)")
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t WHERE {hashed(8, 'id::text')} < '1'")
        pulse = Pulse(cluster)
        pulse.control()
        upstream.sql("TRUNCATE t")
        pulse.assert_fresh(30, [in_background(catch_up, cluster, upstream)])


def test_deletions_at_random_from_a_large_table_leave_unrelated_views_fresh(launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    fill(cluster, "t", "id", range(8_000_000), step=500_000)
    pulse = Pulse(cluster)
    pulse.control()
    delete = f"DELETE FROM t WHERE {hashed(1, '(id + random())::text')} < '0000'"
    pulse.assert_fresh(30, [in_background(run_or_be_refused, cluster, delete) for _ in range(4)])


# Through a join or a drain

SCHEMA = pa.schema([("id", pa.int64()), ("v", pa.string())])


def fill_with_wide_rows(cluster, keys):
    """Of half a kilobyte each."""
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    stream = Stream(cluster, "t", SCHEMA, producer="fill")
    for offset, first in enumerate(range(1, keys, 4000), 1):
        stream.send(offset, [(key, os.urandom(256).hex()) for key in range(first, first + 4000)])
    stream.await_offset(offset)
    stream.close()


class Upserts:
    """Upserts random keys of `t` ten times a second, through the first worker and across generations, and notes how
    late each batch is committed."""

    def __init__(self, cluster, keys, rows_a_batch):
        self.cluster, self.keys, self.rows = cluster, keys, rows_a_batch
        self.began, self.acknowledged, self.lateness, self.is_over = time.monotonic(), 0, [], False
        cluster.clients.callback(setattr, self, "is_over", True)
        in_background(self._run)

    def worst_s(self, since):
        waiting = time.monotonic() - self._due(self.acknowledged + 1)
        return max([waiting, *(late for at, late in self.lateness if at >= since)])

    def watch(self, since, seconds):
        """The worst lateness in those seconds. It returns as soon as that breaks the promise."""
        while time.monotonic() < since + seconds and self.worst_s(since) < PROMISE_S:
            time.sleep(0.1)
        return self.worst_s(since)

    def await_commit(self):
        acknowledged = self.acknowledged
        until(lambda: self.acknowledged > acknowledged, "another batch is committed")

    def assert_on_time(self, since, seconds):
        before_s = max((late for at, late in self.lateness if at < since), default=float("inf"))
        assert self.watch(since, seconds) < PROMISE_S, f"before, it was {before_s:.1f} s"

    def _due(self, offset):
        return self.began + offset / 10

    def _run(self):
        while not self.is_over:
            with contextlib.suppress(pa.ArrowException, AssertionError):
                stream = Stream(self.cluster, "t", SCHEMA)
                in_background(self._send, stream, self.acknowledged + 1)
                while True:
                    self.acknowledged = stream.acknowledgement()["offset"]
                    self.lateness.append((time.monotonic(), time.monotonic() - self._due(self.acknowledged)))

    def _send(self, stream, offset):
        while not self.is_over:
            time.sleep(max(0, self._due(offset) - time.monotonic()))
            stream.send(offset, [(random.randint(1, self.keys), os.urandom(256).hex()) for _ in range(self.rows)])
            offset += 1


@known_issue("a drain's prefetching can still clog a slow path to the bucket as the next generation opens", strict=False)
def test_a_drain_keeps_the_five_seconds_although_the_bucket_is_slow(stack, launch):
    """There is no time to warm all who would gain partitions, but the second homes are warm already."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags(), workers=4, partitions=24, barrier_interval="250ms")
    fill_with_wide_rows(cluster, 400_000)
    time.sleep(15)
    bucket.drops = Bandwidth(1_000_000, of_requests=False)
    load = Upserts(cluster, 400_000, 20)
    time.sleep(5)
    since = time.monotonic()
    cluster.stop(cluster.node("worker-3"), signal.SIGTERM)
    worst_s = load.watch(since, 30)
    load.await_commit()
    assert "worker-3" not in cluster.shares()
    with shows_bug():
        assert worst_s < PROMISE_S


def test_a_join_keeps_the_five_seconds_although_the_bucket_is_slow(stack, launch):
    """Only the newcomer's path to the bucket is slow: too slow to fetch all that the others write."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags(), workers=2, partitions=24, barrier_interval="250ms", second_homes="off")
    fill_with_wide_rows(cluster, 60_000)
    load = Upserts(cluster, 60_000, 200)
    time.sleep(5)
    since, path = time.monotonic(), stack.enter_context(Relay(bucket.port))
    path.drops = Bandwidth(1_500_000, of_requests=False)
    cluster.start_newcomer("worker-2", environment={"AWS_ENDPOINT": path.endpoint})
    load.assert_on_time(since, 65)
    assert cluster.shares().get("worker-2") == 8, cluster.states()


@known_issue("a newcomer's first fetches can still clog a very narrow path, and have it left out before it joins", strict=False)
def test_a_newcomer_whose_fetches_clog_its_path_to_the_bucket_joins_and_stays(stack, launch):
    """One whole segment would take that path for longer than a probe may, be it of its share or later of its second homes."""
    bucket = stack.enter_context(Bucket())
    cluster, path = launch(**bucket.flags(), workers=2, barrier_interval="250ms"), stack.enter_context(Relay(bucket.port))
    fill_with_wide_rows(cluster, 20_000)
    load, path.drops = Upserts(cluster, 20_000, 200), Bandwidth(200_000, of_requests=False)
    cluster.start_newcomer("worker-2", environment={"AWS_ENDPOINT": path.endpoint})
    until(lambda: len(cluster.shares()) == 3, "it has its share")
    generations = cluster.logged("starts from epoch")
    since = time.monotonic()
    time.sleep(14)
    worst_s = load.worst_s(since)
    assert cluster.logged("starts from epoch") == generations
    assert worst_s < PROMISE_S
    with shows_bug():
        assert not cluster.logged("is left out")


@known_issue("a worker with a narrow path to the bucket is left out late", strict=False)
def test_a_worker_that_is_much_slower_than_the_others_costs_no_freshness(stack, launch):
    bucket = stack.enter_context(Bucket())
    cluster, path = launch(**bucket.flags(), barrier_interval="250ms"), stack.enter_context(Relay(bucket.port))
    cluster.restart("worker-2", environment={"AWS_ENDPOINT": path.endpoint})
    patiently(cluster.sql, "CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    load = Upserts(cluster, 60_000, 200)
    time.sleep(2)
    path.drops = Bandwidth(200_000, of_requests=True)
    time.sleep(RESUME_S)
    with shows_bug():
        load.assert_on_time(time.monotonic(), 3)
