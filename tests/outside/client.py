"""What all clients share: a connection to some worker, and calls that are recorded whatever comes of them."""

import contextlib
import copy
import random
import time

import psycopg

from .history import LOST, Recorder
from .nodes import PASSWORD


def url(port, user="seamline", password=PASSWORD):
    return f"postgresql://{user}:{password}@127.0.0.1:{port}/seamline?connect_timeout=3&sslmode=disable"


class Client:
    """`run` has the settings: `history`, `seed`, the workers' `ports`, and the `upstream` database."""

    def __init__(self, run, name):
        self.run, self.name, self.connection = run, name, None
        self.recorder, self.random = Recorder(run.history, name), random.Random(f"{run.seed} {name}")

    def another(self):
        """The same client, on a connection of its own."""
        other = copy.copy(self)
        other.connection = None
        return other

    def connect(self, preferred_port=None):
        while not self.connection:
            self.port, preferred_port = preferred_port or self.random.choice(self.run.ports), None
            try:
                self.connection = psycopg.connect(url(self.port), autocommit=True, prepare_threshold=None)
            except psycopg.OperationalError:
                time.sleep(0.05)

    def disconnect(self):
        if self.connection:
            self.connection.close()
        self.connection = None

    @contextlib.contextmanager
    def call(self, op, expecting=(), **fields):
        """An error ends the block and is recorded. `expecting` has the SQLSTATEs that the request itself may deserve."""
        self.connect()
        with self.recorder.call(op, port=self.port, expecting=expecting, **fields) as call:
            try:
                yield call
            except psycopg.Error as error:
                call.error, call.message = error.sqlstate or LOST, str(error)[:400]
        if call.error or self.random.random() < 0.1:
            self.disconnect()
        if call.error:
            time.sleep(0.1)

    def sql(self, *statements):
        """Within a call: runs the statements, and returns the last one's rows."""
        for statement in statements:
            cursor = self.connection.execute(statement)
        return [list(row) for row in cursor] if cursor.description else None

    def begin_reading(self, call):
        """Within a call: opens a block, and records its epoch and offsets."""
        [[call.epoch]] = self.sql("BEGIN READ ONLY", "SELECT current_epoch()")
        offsets = self.sql("SELECT producer, last_offset FROM seamline.source_offsets")
        call.offsets = {producer: offset for producer, offset in offsets if producer in self.run.producers}

    def end_reading(self, call):
        [[call.last_epoch]] = self.sql("SELECT current_epoch()")
        self.sql("COMMIT")

    def attempt(self, op, *statements, **fields):
        """One call. If its outcome is unknown, waits until that is settled."""
        with self.call(op, statements=statements, **fields) as call:
            call.rows = self.sql(*statements)
        self.settle(call)
        return call

    def settle(self, call):
        if call.error and call.may_have_happened and call.op != "flush":
            self.insist("flush", "FLUSH")

    def insist(self, op, *statements, **fields):
        """Repeats statements that may be repeated, until they succeed or are refused for good."""
        while (call := self.attempt(op, *statements, **fields)).error in (LOST, "57P03", "40003", "40001", "53200"):
            pass
        return call
