"""The record of a run: a file of JSON lines, to which every process appends.

A call is written before it is sent and again when it ends, so one whose client was killed is still there, with an
unknown outcome. Times are seconds on the machine's monotonic clock, which all processes share.
"""

import contextlib
import json
import math
import os
import time
import uuid
from collections import defaultdict

#: The `error` of a call that got no answer.
LOST = "lost"


class Call(dict):
    """What was sent and what came back. A field that was never set is None."""

    __getattr__ = dict.get
    __setattr__ = dict.__setitem__

    @property
    def ok(self):
        return self.error is None

    @property
    def may_have_happened(self):
        return self.error in (None, LOST, "40003")

    @property
    def copy_history(self):
        """Of a `restore`: what was sent to the restored cluster."""
        return History(self.calls or [])


class Recorder:
    def __init__(self, path, client):
        self.file, self.client = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT), client

    def note(self, op, **fields):
        """Records something that takes no time."""
        now = time.monotonic()
        self._append(Call(op=op, id=uuid.uuid4().hex, client=self.client, start=now, end=now) | fields)

    @contextlib.contextmanager
    def call(self, op, **fields):
        call = Call(fields, op=op, id=uuid.uuid4().hex, client=self.client, start=time.monotonic())
        self._append(call | {"error": LOST, "end": math.inf})
        yield call
        call.end = time.monotonic()
        self._append(call)

    def _append(self, call):
        os.write(self.file, json.dumps(call, default=_plain).encode() + b"\n")


def _plain(decimal):
    return int(decimal) if decimal == int(decimal) else float(decimal)


class History:
    """Calls in the order in which they began."""

    def __init__(self, calls):
        self.calls = sorted(map(Call, calls), key=lambda call: call.start)
        self.by_op = defaultdict(list)
        for call in self.calls:
            self.by_op[call.op].append(call)

    @classmethod
    def load(cls, path):
        with open(path) as lines:
            return cls({call["id"]: call for call in map(json.loads, lines)}.values())

    def all(self, op, **fields):
        return [call for call in self.by_op[op] if all(call.get(name) == value for name, value in fields.items())]

    def ok(self, op, **fields):
        return self.all(op, error=None, **fields)
