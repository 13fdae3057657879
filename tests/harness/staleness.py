"""Staleness as a client sees it. Each watch ends as soon as its limit is passed."""

import contextlib
import os
import subprocess
import time

import pyarrow as pa

from . import waiting
from .cluster import BINARY
from .loads import stream_steadily
from .waiting import in_background

#: The most staleness that a ready view may have.
PROMISE_S = 5
#: The exit code of a benchmark that was exact, but late.
LATE = 3
#: Its error if the cluster never caught up, and nothing else is wrong.
STAYED_BEHIND = "the views were exact, but caught up only once the load was stopped"


def answers_within(limit_s, cluster, statement):
    """Whether a statement succeeds in that time. If not, it is left running."""
    with contextlib.suppress(TimeoutError):
        in_background(cluster.sql, statement).result(limit_s)
        return True
    return False


def delays_of_benchmark(flags, timeout_s, environment=None, may_stay_behind=False):
    """Runs `seamline bench`, which must end exact, and gives the lines in which it says what was late. Its views must
    also catch up under the load, unless they `may_stay_behind`."""
    argv = [BINARY, "bench", *flags.split()]
    with subprocess.Popen(argv, env=os.environ | (environment or {}), stderr=subprocess.PIPE, text=True) as bench:
        try:
            _, errors = bench.communicate(timeout=timeout_s)
        finally:
            bench.terminate()
    print(errors)
    if may_stay_behind and bench.returncode == 1 and STAYED_BEHIND in errors:
        return [STAYED_BEHIND]
    delays = [line for line in errors.splitlines() if line.startswith("late: ")]
    assert bench.returncode == (LATE if delays else 0), errors
    return delays


class Pulse:
    """A table that is sent the time ten times a second, and a view on it whose staleness is watched."""

    def __init__(self, cluster, query="SELECT max(at) AS at FROM beats"):
        cluster.sql("CREATE TABLE beats (id int PRIMARY KEY, at float8)", f"CREATE MATERIALIZED VIEW pulse AS {query}")
        self.shown, self.peak = time.monotonic(), 0
        stream_steadily(cluster, "beats", self._beat, 10)
        in_background(self._read, cluster)

    @staticmethod
    def _beat(_offset):
        return pa.record_batch({"id": pa.array([1], pa.int32()), "at": [time.monotonic()]})

    def _read(self, cluster):
        with cluster.connect() as connection:
            while True:  # It ends with the cluster.
                [at] = connection.execute("SELECT at FROM pulse").fetchone()
                self.peak, self.shown = self._worst(), at or self.shown
                time.sleep(0.1)

    def _worst(self):
        return max(self.peak, time.monotonic() - self.shown)

    def watch(self, seconds, until=()):
        """The most staleness in the next `seconds`, or until two seconds after all those futures are done."""
        self.peak, end = 0, time.monotonic() + seconds
        while time.monotonic() < end and self._worst() <= PROMISE_S:
            if until and all(future.done() for future in until):
                end = min(end, time.monotonic() + 2)
            time.sleep(0.05)
        return self._worst()

    def control(self, seconds=4, until=()):
        """Watches before the hardship begins, so that a slow machine isn't taken for its effect."""
        self.in_control = self.watch(seconds, until)
        assert self.in_control <= PROMISE_S, "even the control is stale"

    def await_catch_up(self):
        now = time.monotonic()
        waiting.until(lambda: self.shown >= now, "the watched view has caught up")

    def assert_fresh(self, seconds, until=()):
        worst = self.watch(seconds, until)
        assert worst <= PROMISE_S, f"the view was at least {worst:.1f} s stale, and {self.in_control:.1f} s in the control"
        for future in until:
            if future.done():
                future.result()
