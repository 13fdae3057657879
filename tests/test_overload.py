"""When a steady load no longer fits, the youngest views trail and the oldest stay fresh."""

import os
import threading
import time

import pyarrow as pa
import pytest

from harness import known_issue, outcome, shows_bug, until
from harness.loads import USUAL, hashed, slowed, stream_steadily
from harness.staleness import PROMISE_S

pytestmark = pytest.mark.timed

#: Oldest first.
VIEWS = [f"v{view}" for view in range(10)]


def query(view):
    return f"SELECT count(*) AS n, max(at) AS at FROM events WHERE {hashed(6, f'(n + {view[1:]})::text')} < '8'"


def loaded(launch, load, stopped=None):
    """A cluster whose views take about this share of its one thread. Each row has the time at which it was due."""
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql(
        "CREATE TABLE events (n bigint, at float8)",
        *(f"CREATE MATERIALIZED VIEW {view} AS {query(view)}" for view in VIEWS),
    )
    cluster.sql(*["INSERT INTO events SELECT n, 0 FROM generate_series(1, 10000) AS numbers (n)"] * 10)
    rows = int(load / 10 * 100_000 / cluster.value("SELECT sum(cpu_seconds) FROM seamline.views"))
    began = time.monotonic()
    stream_steadily(
        cluster,
        "events",
        lambda offset: pa.record_batch({"n": range(rows), "at": [began + offset / 10] * rows}),
        10,
        stopped,
    )
    time.sleep(12)
    return cluster


def trailing(cluster):
    return dict(cluster.sql("SELECT name, throttled_by FROM seamline.views WHERE trailing ORDER BY name"))


def staleness_s(cluster, view):
    return time.monotonic() - cluster.value(f"SELECT at FROM {view}")


def test_the_youngest_views_trail_on_a_slow_worker_and_are_exact_once_they_are_back(launch):
    cluster = loaded(launch, 0.4)
    with slowed(cluster.workers[0], 0.2):
        shed = until(lambda: trailing(cluster), "some views trail")
        assert shed == dict.fromkeys(VIEWS[-len(shed) :], "older views") and VIEWS[0] not in shed
        until(lambda: staleness_s(cluster, VIEWS[0]) < PROMISE_S, "the oldest view is fresh")
    until(lambda: not trailing(cluster), "all views are back")
    for view in VIEWS[0], VIEWS[-1]:
        assert cluster.sql(f"SELECT * FROM {view} EXCEPT {query(view)}") == []


def test_a_load_that_never_fitted_sheds_the_youngest_views_and_has_a_new_one_refused_at_once(launch):
    cluster = loaded(launch, 1.5, stopped := threading.Event())
    until(lambda: trailing(cluster) and staleness_s(cluster, VIEWS[0]) < PROMISE_S, "the oldest view is fresh")
    time.sleep(20)
    shed = trailing(cluster)
    assert VIEWS[-1] in shed and VIEWS[0] not in shed
    assert cluster.value("SELECT max(staleness_seconds) FROM seamline.views") > PROMISE_S
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '30s'")
        assert outcome(connection, f"CREATE MATERIALIZED VIEW v10 AS {query('v10')}").sqlstate == "53000"
        connection.execute("CREATE TABLE tiny (n int); INSERT INTO tiny SELECT generate_series(1, 1000)")
        connection.execute("CREATE MATERIALIZED VIEW small AS SELECT n % 10, count(*) FROM tiny GROUP BY 1")
    stopped.set()
    until(lambda: not trailing(cluster), "all views are back")
    assert cluster.sql(f"SELECT * FROM {VIEWS[-1]} EXCEPT {query(VIEWS[-1])}") == []


def burst_beside_a_young_view(launch, is_sole_producer):
    """A cluster whose `events` have just begun to bring 1.5 times its capacity. `young` reads another table."""
    cluster = loaded(launch, 0.2, stopped := threading.Event())
    rows = cluster.value("SELECT max(n) FROM events WHERE at > 0") + 1
    cluster.sql(
        "CREATE TABLE other (n bigint, at float8)",
        f"CREATE MATERIALIZED VIEW young AS {query('v0').replace('events', 'other')}",
    )

    def batch_at(offset):
        return pa.record_batch({"n": range(5 * rows), "at": [float(offset)] * 5 * rows})

    stream_steadily(cluster, "other", batch_at, 10)
    if is_sole_producer:
        stopped.set()
    time.sleep(6)
    stream_steadily(cluster, "events", batch_at, 15, producer="burst")
    return cluster


def test_a_load_that_never_fitted_sheds_no_view_of_another_table(launch):
    cluster = burst_beside_a_young_view(launch, is_sole_producer=True)
    assert "young" not in until(lambda: trailing(cluster), "some views trail")


@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes a minute: set LONG_DRILLS")
def test_views_are_shed_for_a_second_producer_that_overloads_their_table(launch):
    cluster = burst_beside_a_young_view(launch, is_sole_producer=False)
    time.sleep(30)
    assert trailing(cluster)


# LONG_DRILLS shows a known issue here. Off because it takes two minutes. Turn it on after a change to load shedding.
# See journal/shedding.md.
@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS")
@known_issue("the oldest views can be late as a slowdown begins, and the youngest slow to return", strict=False)
def test_the_oldest_views_keep_the_five_seconds_at_half_speed(launch):
    cluster, samples = loaded(launch, 0.7), []
    with slowed(cluster.workers[0], 0.5):
        end = time.monotonic() + 60
        while time.monotonic() < end:
            samples.append(staleness_s(cluster, VIEWS[0]))
            time.sleep(0.1)
        shed = list(trailing(cluster))
    until(lambda: not trailing(cluster), "all views are back")
    back_s, late = time.monotonic() - end, sum(sample > PROMISE_S for sample in samples) / len(samples)
    print(f"the oldest was up to {max(samples):.1f} s stale, and late {late:.0%} of the time")
    print(f"{shed} were back after {back_s:.0f} s")
    for view in VIEWS[0], VIEWS[-1]:
        assert cluster.sql(f"SELECT * FROM {view} EXCEPT {query(view)}") == []
    with shows_bug():
        assert max(samples) <= PROMISE_S and back_s <= 60
