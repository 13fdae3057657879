"""What surrounds a sample's cluster, as it is made or opened: its upstreams, its producer and its log."""

import base64
import contextlib
import fcntl
import json
import socket
import tempfile
import urllib.request
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
from pyarrow import flight

from harness import PATIENCE_S, Stream, Upstream, in_background
from harness.kafka import Mock
from harness.relay import Relay

#: Each user's password.
PASSWORDS = {"seamline": "first password", "ana": "second password"}
TOPIC = "events"
LOG_KEY = b"/cluster/commit"


class FixedPort(Relay):
    """Gives a server the port that a stored catalog names."""

    def __init__(self, own_port, server_port):
        super().__init__(server_port)
        self.own_port = own_port

    def __enter__(self):
        self.listener = socket.create_server(("127.0.0.1", self.own_port))
        in_background(self._accept)
        return self


@contextlib.contextmanager
def upstreams(messages, statements):
    """A broker with these messages and a database with these statements run, at the same addresses every time."""
    with contextlib.ExitStack() as stack:
        fcntl.flock(stack.enter_context(Path(tempfile.gettempdir(), "seamline-sample-ports").open("w")), fcntl.LOCK_EX)
        broker, database = stack.enter_context(Mock()), stack.enter_context(Upstream())
        # Without ids, and with the same timestamps, a topic that is made again is the same topic.
        broker.hide_ids()
        for message in messages:
            broker.producer.produce(TOPIC, message, partition=0, timestamp=1_700_000_000_000)
        assert broker.producer.flush(PATIENCE_S) == 0
        database.sql(*statements)
        stack.enter_context(FixedPort(4901, int(broker.settings["bootstrap.servers"].rpartition(":")[2])))
        stack.enter_context(FixedPort(4902, database.port))
        database.url = database.url.replace(f":{database.port}/", ":4902/")
        yield SimpleNamespace(broker=broker, database=database, brokers="127.0.0.1:4901")


def send_batches(cluster, offsets):
    """Sends `streamed` a batch at each offset, with that offset as its one row."""
    client = flight.connect(cluster.workers[0].flight)
    options = flight.FlightCallOptions(headers=[client.authenticate_basic_token("seamline", PASSWORDS["seamline"])])
    logged_in = SimpleNamespace(do_put=lambda *arguments: client.do_put(*arguments, options))
    stream = Stream(cluster, "streamed", pa.schema({"n": pa.int64()}), client=logged_in)
    for offset in offsets:
        stream.send(offset, [(offset,)])
    stream.await_offset(offsets[-1])
    stream.close()


def ask_etcd(port, call, **fields):
    body = json.dumps({name: base64.b64encode(value).decode() for name, value in fields.items()})
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/v3/kv/{call}", body.encode()) as answer:
        return json.load(answer)
