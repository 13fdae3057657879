"""Producers over Arrow Flight."""

import base64
import contextlib
import datetime
import json
import threading
import time

import pyarrow as pa
from pyarrow import flight

from ..nodes import PASSWORD
from ..queries import PRODUCERS

KEYS_PER_PRODUCER = 3000
MAX_UNACKNOWLEDGED = 100
NUMBER, TEXT, DELETE = pa.int64(), pa.string(), {"_delete": pa.bool_()}
COLUMNS = {
    "events": {"id": NUMBER, "producer": TEXT, "seq": NUMBER, "g": NUMBER, "v": NUMBER, "note": TEXT} | DELETE,
    "groups": {"g": NUMBER, "weight": NUMBER} | DELETE,
    "shifting": {"seq": NUMBER, "part": NUMBER},
    "aging": {"seq": NUMBER, "at": pa.timestamp("us")},
    "ballast": {"id": NUMBER, "word": TEXT},
    "stakes": {"tag": TEXT, "n": NUMBER, "word": TEXT},
    "refusals": {"id": NUMBER, "is_bad": pa.bool_()},
}


class Stream:
    def __init__(self, client, table, producer, port=None):
        self.schema = pa.schema(COLUMNS[table])
        login = (b"authorization", b"Basic " + base64.b64encode(f"seamline:{PASSWORD}".encode()))
        self.flight = flight.connect(f"grpc://127.0.0.1:{(port or client.random.choice(client.run.ports)) + 1}")
        path, options = flight.FlightDescriptor.for_path(table, producer), flight.FlightCallOptions(headers=[login])
        self.writer, self.reader = self.flight.do_put(path, self.schema, options)

    def send(self, offset, rows):
        batch = pa.record_batch([pa.array(column, kind) for column, kind in zip(zip(*rows), self.schema.types)], self.schema)
        self.writer.write_with_metadata(batch, json.dumps({"offset": offset}).encode())

    def answer(self):
        """The next acknowledgement, or None once the stream has ended."""
        with contextlib.suppress(pa.ArrowException):
            return (metadata := self.reader.read()) and json.loads(metadata.to_pybytes())


def record_flood(client, table, producer, send, port):
    """Opens a stream for `send`, which counts its batches in the call. Returns the call, once the stream has ended."""
    with client.recorder.call("flood", sent=0, acknowledged=0) as call:
        try:
            send(stream := Stream(client, table, producer, port), call)
            stream.writer.done_writing()
            while answer := stream.answer():
                call.acknowledged = answer["offset"]
            stream.writer.close()
        except pa.ArrowException as error:
            call.status, call.message = type(error).__name__, str(error)[:300]
    return call


def batch(random, producer, offset):
    table = PRODUCERS[producer]
    if table == "groups":
        return [[random.randrange(30), random.randrange(1, 9), random.random() < 0.2] for _ in range(40 if offset == 1 else 1)]
    if table == "shifting":
        return [[offset, part] for part in range(5)]
    if table == "aging":  # One row to expire, and two to stay.
        now = int(datetime.datetime.now().timestamp() * 1e6)
        return [[offset, 0], [offset, now], [offset, None]]
    keys = range(1, KEYS_PER_PRODUCER) if offset == 1 else [random.randrange(1, KEYS_PER_PRODUCER) for _ in range(40)]

    def row(key):
        note = random.choice([None, "", "x" * random.randrange(40)])
        values = [producer, offset, random.randrange(30), random.randrange(1000), note]
        return [key * 3 + "abc".index(producer), *values, key > 0 and random.random() < 0.2]

    # The key 0 comes last and is never deleted, so `max(seq)` is the producer's offset.
    return [*map(row, keys), row(0)]


def producer(client):
    """Sends without waiting. After any error it resends, on another worker, all that was not acknowledged."""
    name, sent, acknowledged = client.name, [], [0]

    def listen(stream):
        while answer := stream.answer():
            client.recorder.note("acknowledgement", producer=name, offset=answer["offset"], epoch=answer["epoch"])
            acknowledged[0] = max(acknowledged[0], answer["offset"])

    def send_until_ended(stream):
        listener = threading.Thread(target=listen, args=[stream], daemon=True)
        resend_from = max(1, acknowledged[0] + 1 - client.random.randrange(3))
        listener.start()
        with contextlib.suppress(pa.ArrowException):
            for offset in range(resend_from, len(sent) + 1):
                stream.send(offset, sent[offset - 1])
            while listener.is_alive():
                time.sleep(0.06)
                if len(sent) < acknowledged[0] + MAX_UNACKNOWLEDGED:
                    sent.append(batch(client.random, name, len(sent) + 1))
                    client.recorder.note("batch", producer=name, offset=len(sent), rows=sent[-1])
                    stream.send(len(sent), sent[-1])
        listener.join()
        stream.writer.close()

    port = None
    while True:
        port = client.random.choice([other for other in client.run.ports if other != port])
        with client.recorder.call("stream", producer=name, port=port):
            try:
                send_until_ended(Stream(client, PRODUCERS[name], name, port))
            except pa.ArrowException as error:
                client.recorder.note("stream_end", producer=name, status=type(error).__name__, message=str(error)[:300])
        time.sleep(0.1)


def bad_producer(client, number):
    """Sends a gap, a NULL key, other rows under an old offset, or a batch on a stream that has been fenced."""
    name, kind, streams = f"bad-{number}", client.random.choice(["gap", "null", "fenced", "other"]), []
    with contextlib.suppress(pa.ArrowException):
        for offset in [1, 2] if kind == "fenced" else [1]:
            streams.append(Stream(client, "refusals", name))
            streams[-1].send(offset, [[-1, False]])
            if not streams[-1].answer():
                break
        else:
            streams[0].send({"null": 2, "other": 1}.get(kind, 3), [[number, True], [None if kind == "null" else -1, False]])
            answer = streams[0].answer()
            client.recorder.note("trespass", promise=45 if kind == "other" else 46, about=f"a bad batch is acknowledged: {kind}", succeeded=bool(answer))
            client.insist("look", "FLUSH", "SELECT id FROM refusals WHERE is_bad", promise=46, allowed=[[]], about=kind)
    for stream in streams:
        with contextlib.suppress(pa.ArrowException):
            stream.writer.close()
    time.sleep(2)
