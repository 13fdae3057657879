"""Large tables, costly expressions and steady streams, for the tests of time and memory."""

import contextlib
import itertools
import json
import os
import re
import signal
import threading
import time

from .oracle import outcome
from .producer import Stream
from .waiting import in_background

#: The flags that users have, where the harness has other defaults.
USUAL = {"barrier_interval": "250ms", "partitions": 1024, "memory": "2GiB"}
#: For `n` = 1,000,000 this takes a quarter of an hour.
QUADRATIC = "regexp_count(repeat('a', n), 'a*b|a')"

#: The names of the staging tables, which only this view shows.
STAGING = r"SELECT name FROM seamline.storage WHERE kind = 'table' AND name LIKE '%\_\_%'"
#: The environment of a cluster for `of_epochs`.
LOGGED_EPOCHS = {"SEAMLINE_LOG": "warn,seamline=info,seamline_dataflow::runtime=debug"}


def of_epochs(cluster, figure):
    """One figure of each epoch that a worker has run."""
    return [int(re.search(rf" {figure}=(\d+)", line)[1]) for line in cluster.logged("ran an epoch")]


def hashed(times, text):
    """An expression that costs about 0.3 µs, `times` over."""
    return "md5(" * times + text + ")" * times


def fill(cluster, table, columns, rows, step=200_000):
    """Inserts `columns`, which are expressions of `id`, for each `id` in the range `rows`."""
    for first in rows[::step]:
        ids = f"generate_series({first}, {min(first + step, rows.stop) - 1}) AS ids (id)"
        cluster.sql(f"INSERT INTO {table} SELECT {columns} FROM {ids}")


def run_or_be_refused(cluster, statement, worker=0):
    """The statement must succeed, or fail with one of the codes for what is too large or too costly."""
    with cluster.connect(worker) as connection:
        assert outcome(connection, statement).sqlstate in {None, "53000", "53200", "54000", "0A000"}


@contextlib.contextmanager
def slowed(worker, speed, period_s=0.02):
    """Lets the worker run for only this share of each period."""
    is_over = threading.Event()

    def keep_pausing():
        while not is_over.wait(period_s * speed):
            os.kill(worker.pid, signal.SIGSTOP)
            time.sleep(period_s * (1 - speed))
            os.kill(worker.pid, signal.SIGCONT)

    pausing = in_background(keep_pausing)
    try:
        yield
    finally:
        is_over.set()
        pausing.result()


def stream_steadily(cluster, table, batch_at, per_second, stopped=None, **options):
    """Sends `batch_at(offset)` on a fixed schedule, until the cluster ends or the event `stopped` is set. Returns a
    function that tells by how many seconds the table is behind that schedule."""
    stream, stopped, began = (
        Stream(cluster, table, batch_at(0).schema, **options),
        stopped or threading.Event(),
        time.monotonic(),
    )
    cluster.clients.callback(stopped.set)

    def send():
        for offset in itertools.count(1):
            stream.send_raw(batch_at(offset), json.dumps({"offset": offset}))
            if stopped.wait(max(0, began + offset / per_second - time.monotonic())):
                return

    def lag_s():
        offset = cluster.value(f"SELECT last_offset FROM seamline.source_offsets WHERE table_name = '{table}'")
        return time.monotonic() - began - offset / per_second

    in_background(send)
    return lag_s
