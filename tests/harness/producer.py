"""Producers over Arrow Flight: a bare `Stream`, and a `Feed` that remembers all that it has sent."""

import contextlib
import json
import random
import threading

import pyarrow as pa
from pyarrow import flight

from .waiting import in_background, until


class Delete(tuple):
    """A row whose key is to be removed."""


class Stream:
    """One call of `DoPut`. One thread may send while another reads acknowledgements."""

    def __init__(self, cluster, table, schema, producer="p", worker=0, client=None, token=None):
        self.schema = schema
        self.client = client or flight.connect(cluster.workers[worker % len(cluster.workers)].flight)
        path = [table, producer, token] if token else [table, producer]
        self.writer, self.reader = self.client.do_put(flight.FlightDescriptor.for_path(*path), schema)
        cluster.clients.callback(self.close)

    def close(self):
        with contextlib.suppress(pa.ArrowException):
            self.writer.close()

    def send(self, offset, rows):
        """Sends tuples in the order of the schema. If that ends with `_delete`, the column is filled in."""
        rows = [dict(zip(self.schema.names, row), _delete=isinstance(row, Delete)) for row in rows]
        self.send_raw(pa.RecordBatch.from_pylist(rows, self.schema), json.dumps({"offset": offset}))

    def send_raw(self, batch, metadata):
        self.writer.write_with_metadata(batch, pa.py_buffer(metadata.encode()))

    def acknowledgement(self):
        """Waits for the next one."""
        metadata = self.reader.read()
        if metadata is None:
            self.writer.close()  # This is where pyarrow raises the error that ended the stream.
            raise AssertionError("the server has ended the stream without an error")
        return json.loads(metadata.to_pybytes())

    def await_offset(self, offset):
        while (acknowledgement := self.acknowledgement())["offset"] < offset:
            pass
        return acknowledgement


class Feed:
    """The one producer of a table. It retries only when told to, so a recovery that nobody caused fails the test."""

    def __init__(self, cluster, table, worker):
        self.cluster, self.table = cluster, table
        self.random = random.Random(table.name)
        self.sending = threading.Lock()
        #: The batch at each offset, counted from 1.
        self.sent = []
        self.acknowledged = 0
        self.connect(worker)

    def connect(self, worker=0):
        """Opens a new stream, and sends again whatever was not acknowledged."""
        schema = self.table.schema().append(pa.field("_delete", pa.bool_()))
        self.stream = Stream(self.cluster, self.table.name, schema, worker=worker)
        for offset in range(self.acknowledged + 1, len(self.sent) + 1):
            self.stream.send(offset, self.sent[offset - 1])

    def reconnect(self):
        """Tries one worker after another."""

        def connects():
            with contextlib.suppress(flight.FlightUnavailableError):
                self.connect(self.random.randrange(len(self.cluster.workers)))
                return True

        until(connects, f"a worker takes a stream for {self.table.name}")

    def send(self, rows):
        with self.sending:
            self.sent.append(list(rows))
            self.stream.send(len(self.sent), self.sent[-1])

    def write(self, put=(), delete=()):
        """Sends a batch that gives new values to the keys with some numbers, and removes those with others."""
        self.send([*map(self._row, put), *(Delete(self._row(number)) for number in delete)])

    def scramble(self, numbers):
        """Sends a batch that inserts, updates or deletes each of the keys with these numbers."""
        self.send(Delete(row) if self.random.random() < 0.4 else row for row in map(self._row, numbers))

    def scramble_anywhere(self, count):
        """Scrambles random keys, a few of them beyond both ends of the table."""
        self.scramble(self.random.randrange(-5, 2 * self.table.size + 5) for _ in range(count))

    def settle(self):
        """Waits until all that has been sent so far is acknowledged."""
        offset = len(self.sent)
        while self.acknowledged < offset:
            self.acknowledged = self.stream.acknowledgement()["offset"]

    def _row(self, number):
        return self.table.row(self.random, number)


def recover(*feeds):
    """Connects again as often as it takes, until all that has been sent is acknowledged."""

    def is_settled(feed):
        try:
            feed.scramble_anywhere(1)  # A stream with nothing to acknowledge would not notice that it has ended.
            feed.settle()
            return True
        except flight.FlightUnavailableError:
            feed.reconnect()

    for feed in feeds:
        until(lambda: is_settled(feed), f"the batches for {feed.table.name} are acknowledged")


@contextlib.contextmanager
def churn(*feeds, through_faults=False):
    """Keeps changing random rows during the block: a fifth of each table a second, up to 2,500 rows."""
    stop = threading.Event()

    def run():
        while not stop.wait(0.04):
            for feed in feeds:
                try:
                    feed.scramble_anywhere(min(1 + feed.table.size // 125, 100))
                except flight.FlightUnavailableError:
                    if not through_faults:
                        raise
                    feed.reconnect()

    running = in_background(run)
    try:
        yield
    finally:
        stop.set()
    running.result()
    if through_faults:
        recover(*feeds)
