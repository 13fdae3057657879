"""The limits of a Kafka topic that Tansu lacks."""

import io
import socket
import struct

from .relay import Relay
from .waiting import in_background


class LimitedBroker(Relay):
    """Stands before Tansu. It refuses a batch of over `max_message_bytes`, and shows only so many `partitions`."""

    PRODUCE, METADATA, VERSIONS, MESSAGE_TOO_LARGE = 0, 3, 18, 10
    #: It offers none of the versions that have tagged fields.
    LAST_VERSIONS = {PRODUCE: 7, METADATA: 4}

    def __init__(self, max_message_bytes=1 << 20, partitions=1000):
        super().__init__()
        self.max_message_bytes, self.partitions = max_message_bytes, partitions

    def _accept(self):
        while True:
            in_background(self._serve, self.listener.accept()[0])

    def _serve(self, client):
        with client, socket.create_connection(("127.0.0.1", self.port)) as server:
            requests, answers = client.makefile("rb"), server.makefile("rb")
            while True:
                request = requests.read(*self._take(requests, "i"))
                [kind] = struct.unpack_from(">h", request)
                if not (answer := kind == self.PRODUCE and self._refusal(io.BytesIO(request))):
                    server.sendall(struct.pack(">i", len(request)) + request)
                    answer = answers.read(*self._take(answers, "i"))
                if kind == self.VERSIONS:
                    answer = self._with_old_versions(bytearray(answer))
                elif kind == self.METADATA:
                    answer = self._with_fewer_partitions(answer)
                client.sendall(struct.pack(">i", len(answer)) + answer)

    def _refusal(self, request):
        """librdkafka sends one partition's batch in each request."""
        _, _, correlation = self._take(request, "hhi")
        _client, _transaction, _acks, topic = (
            self._text(request),
            self._text(request),
            self._take(request, "hii"),
            self._text(request),
        )
        _, partition, batch_bytes = self._take(request, "iii")
        if batch_bytes > self.max_message_bytes:
            verdict = struct.pack(">iihqqqi", 1, partition, self.MESSAGE_TOO_LARGE, -1, -1, -1, 0)
            return struct.pack(">iih", correlation, 1, len(topic)) + topic + verdict

    def _with_old_versions(self, answer):
        for at in range(7, 7 * answer[6], 7):
            if last := self.LAST_VERSIONS.get(*struct.unpack_from(">h", answer, at)):
                struct.pack_into(">h", answer, at + 4, last)
        return answer

    def _with_fewer_partitions(self, answer):
        rest = io.BytesIO(answer)
        for _ in range(self._take(rest, "iii")[2]):
            _id, _host, _port, _rack = self._take(rest, "i"), self._text(rest), self._take(rest, "i"), self._text(rest)
        _cluster, (_, topics) = self._text(rest), self._take(rest, "ii")
        shown = answer[: rest.tell()]
        for _ in range(topics):
            start = rest.tell()
            _error, _name, _is_internal = self._take(rest, "h"), self._text(rest), self._take(rest, "b")
            shown, partitions = shown + answer[start : rest.tell()], []
            for _ in range(*self._take(rest, "i")):
                start, (_, number, _) = rest.tell(), self._take(rest, "hii")
                for _ in "replicas", "in sync":
                    rest.read(4 * self._take(rest, "i")[0])
                partitions += [answer[start : rest.tell()]] * (number < self.partitions)
            shown += struct.pack(">i", len(partitions)) + b"".join(partitions)
        return shown

    @staticmethod
    def _take(stream, format):
        return struct.unpack(f">{format}", stream.read(struct.calcsize(f">{format}")))

    def _text(self, stream):
        return stream.read(max(0, *self._take(stream, "h")))
