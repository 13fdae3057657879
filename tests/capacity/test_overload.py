"""Under overload, writers are held back and new views are refused. A view lags alone only beyond a budget."""

import os
import threading
import time

import pyarrow as pa
import pytest

from harness import outcome, until
from harness.loads import USUAL, hashed, slowed, stream_steadily
from harness.staleness import PROMISE_S

pytestmark = pytest.mark.timed

VIEWS = [f"v{view}" for view in range(10)]


def query(view):
    return f"SELECT count(*) AS n, max(at) AS at FROM events WHERE {hashed(6, f'(n + {view[1:]})::text')} < '8'"


def stream(cluster, table, rows, stopped=None, **options):
    """Sends so many rows ten times a second. Each has the time at which it was due."""
    began = time.monotonic()

    def batch_at(offset):
        return pa.record_batch({"n": range(rows), "at": [began + offset / 10] * rows})

    stream_steadily(cluster, table, batch_at, 10, stopped, **options)


def loaded(launch, load, stopped=None):
    """A cluster whose views take about this share of its one thread."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql(
        "CREATE TABLE events (n bigint, at float8)",
        *(f"CREATE MATERIALIZED VIEW {view} AS {query(view)}" for view in VIEWS),
    )
    cluster.sql(*["INSERT INTO events SELECT n, 0 FROM generate_series(1, 10000) AS numbers (n)"] * 10)
    rows = int(load / 10 * 100_000 / cluster.value("SELECT sum(cpu_seconds) FROM seamline.views"))
    stream(cluster, "events", rows, stopped)
    time.sleep(12)
    return cluster


def throttled(cluster):
    return dict(cluster.sql("SELECT name, throttled_by FROM seamline.views WHERE throttled_by IS NOT NULL"))


def trailing(cluster):
    return {name for [name] in cluster.sql("SELECT name FROM seamline.views WHERE trailing")}


def staleness_s(cluster, view):
    return time.monotonic() - cluster.value(f"SELECT at FROM {view}")


def watch(cluster, seconds, fresh=(), may_trail=()):
    """For so long, the `fresh` views keep the five seconds, and no view trails unless it may."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        assert trailing(cluster) <= set(may_trail)
        assert not {view: stale_s for view in fresh if (stale_s := staleness_s(cluster, view)) > PROMISE_S}
        time.sleep(0.1)


def assert_exact(cluster):
    for view in VIEWS[0], VIEWS[-1]:
        assert cluster.sql(f"SELECT * FROM {view} EXCEPT {query(view)}") == []


def add_a_bystander(cluster):
    """`young` is the youngest view, and costs next to nothing. It reads another table."""
    cluster.sql(
        "CREATE TABLE other (n bigint, at float8)", "CREATE MATERIALIZED VIEW young AS SELECT max(at) AS at FROM other"
    )
    stream(cluster, "other", 10)
    until(lambda: cluster.value("SELECT at FROM young"), "it has rows")


def batch_rows(cluster):
    return cluster.value("SELECT max(n) FROM events WHERE at > 0") + 1


def test_a_slow_worker_holds_back_its_writers_and_its_views_stay_readable_and_catch_up(launch):
    cluster = loaded(launch, 0.4)
    with slowed(cluster.workers[0], 0.2):
        watch(cluster, 20)
        until(lambda: throttled(cluster) == dict.fromkeys(VIEWS, "overload"), "the status says why they are late")
        assert staleness_s(cluster, VIEWS[0]) > PROMISE_S
    until(lambda: not throttled(cluster) and staleness_s(cluster, VIEWS[-1]) < PROMISE_S, "all views are fresh")
    watch(cluster, 3, fresh=VIEWS)
    assert_exact(cluster)


@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes four minutes: set LONG_DRILLS")
def test_after_a_minute_at_one_and_a_half_times_the_capacity_all_views_are_fresh_within_three_at_seventy_percent(
    launch,
):
    cluster = loaded(launch, 0.5, stopped := threading.Event())
    spent = "SELECT sum(cpu_seconds) FROM seamline.views"
    before = cluster.value(spent)
    time.sleep(20)
    capacity = batch_rows(cluster) * 20 / (cluster.value(spent) - before)
    stopped.set()
    began = time.monotonic()

    def batch_at(offset):
        rows = int(capacity * (1.5 if 150 <= offset < 750 else 0.7))
        return pa.record_batch({"n": range(rows), "at": [began + offset / 10] * rows})

    stream_steadily(cluster, "events", batch_at, 10, stopped := threading.Event(), producer="surging")
    watch(cluster, 75)
    peak_s = staleness_s(cluster, VIEWS[0])
    assert peak_s > PROMISE_S
    late_at = time.monotonic()
    while time.monotonic() < late_at + 10:
        watch(cluster, 0.1)
        if throttled(cluster) or staleness_s(cluster, VIEWS[0]) > PROMISE_S:
            late_at = time.monotonic()
        assert late_at < began + 75 + 180
    print(f"{peak_s:.1f} s stale after the minute, and fresh {late_at - began - 75:.0f} s later")
    stopped.set()
    assert_exact(cluster)


def test_a_load_that_never_fitted_is_held_back_and_has_a_new_view_refused(launch):
    cluster = loaded(launch, 1.5, stopped := threading.Event())
    watch(cluster, 20)
    assert throttled(cluster) == dict.fromkeys(VIEWS, "overload")
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '80s'")
        began = time.monotonic()
        assert outcome(connection, f"CREATE MATERIALIZED VIEW v10 AS {query('v10')}").sqlstate == "53000"
        refused_after_s = time.monotonic() - began
        connection.execute("CREATE TABLE tiny (n int); INSERT INTO tiny SELECT generate_series(1, 1000)")
        connection.execute("CREATE MATERIALIZED VIEW small AS SELECT n % 10, count(*) FROM tiny GROUP BY 1")
    stopped.set()
    until(lambda: not throttled(cluster), "the overload is over")
    assert_exact(cluster)
    assert refused_after_s < 30


def test_a_costly_view_whose_filter_passes_no_stored_row_is_not_admitted(launch):
    """Its backfill takes a millisecond, and the rows to come would take it three times the worker's thread."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE events (n bigint, at float8)")
    stream(cluster, "events", 1000)
    time.sleep(4)
    stored = cluster.value("SELECT max(at) FROM events")
    cluster.create_view(
        "late", f"SELECT count(*) FROM events WHERE at > {stored} AND md5(repeat(md5(n::text), 10000)) < '8'"
    )
    for _ in range(50):
        assert cluster.view("late").state == "backfilling"
        time.sleep(0.1)


@pytest.mark.parametrize("is_sole_producer", [True, False])
def test_a_stream_that_does_not_fit_holds_back_neither_another_table_nor_a_steady_producer(launch, is_sole_producer):
    cluster = loaded(launch, 0.2, stopped := threading.Event())
    add_a_bystander(cluster)
    if is_sole_producer:
        stopped.set()
    time.sleep(6)
    rows = 8 * batch_rows(cluster)
    stream_steadily(
        cluster, "events", lambda _: pa.record_batch({"n": range(rows), "at": [0.0] * rows}), 10, producer="burst"
    )
    watch(cluster, 30, fresh=["young"] if is_sole_producer else ["young", VIEWS[0], VIEWS[-1]])
    assert throttled(cluster) == dict.fromkeys(VIEWS, "overload")


@pytest.mark.parametrize("team", [VIEWS[:6], VIEWS[4:]], ids=["older", "younger"])
def test_a_teams_views_at_twice_their_limit_lag_and_nobody_elses_do(launch, team):
    cluster = loaded(launch, 0.5)
    others = [view for view in VIEWS if view not in team]

    def cores_of_the_team(seconds, may_trail):
        spent = f"SELECT sum(cpu_seconds) FROM seamline.views WHERE name IN {tuple(team)}"
        began, before = time.monotonic(), cluster.value(spent)
        watch(cluster, seconds, fresh=others, may_trail=may_trail)
        return (cluster.value(spent) - before) / (time.monotonic() - began)

    cluster.sql("CREATE ROLE team", *(f"ALTER MATERIALIZED VIEW {view} OWNER TO team" for view in team))
    limit = cores_of_the_team(8, ()) / 2
    cluster.sql(f"ALTER ROLE team SET view_cpu_limit = {limit:.3f}")
    until(lambda: trailing(cluster), "some of its views trail")
    cores = cores_of_the_team(30, team)
    assert set(throttled(cluster).values()) == {"its owner's view_cpu_limit"}
    cluster.sql("ALTER ROLE team RESET view_cpu_limit")
    until(lambda: not trailing(cluster), "all views are back")
    assert_exact(cluster)
    # They may have a burst of five seconds, and finish two steps of half a second each.
    assert 30 * cores <= (30 + 5) * limit + 1
