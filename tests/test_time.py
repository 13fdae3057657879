"""Rows expire with no write at all, and at each epoch a view agrees with that epoch's `now()`."""

import signal
from datetime import timedelta

from harness import patiently, until

ROWS, APART = 400, timedelta(milliseconds=20)


def test_rows_expire_by_themselves_through_a_backfill_and_a_crash(cluster):
    cluster.sql(
        "CREATE TABLE events (id int PRIMARY KEY, at timestamptz)",
        f"INSERT INTO events SELECT n, now() + n * interval '{APART}' FROM generate_series(1, {ROWS}) n",
    )
    times = [at for [at] in cluster.sql("SELECT at FROM events")]
    cluster.create_view("live", "SELECT at FROM events WHERE at > now() - interval '3 seconds'", rate=300)
    cluster.create_view("live_count", "SELECT count(*) FROM live")
    cluster.await_ready("live", "live_count")

    def check():
        [[now, count, kept]] = patiently(cluster.sql, "SELECT now(), count, (SELECT array_agg(at) FROM live) FROM live_count")
        expected = sorted(at for at in times if at > now - timedelta(seconds=3))
        assert (count, sorted(kept or [])) == (len(expected), expected)
        return count

    until(lambda: check() < ROWS, "the first row has expired")
    cluster.stop(cluster.workers[-1], signal.SIGKILL)
    until(lambda: check() == 0, "the last row has expired")
