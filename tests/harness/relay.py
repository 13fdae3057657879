"""A TCP relay that can delay, drop or damage what passes, as a faulty network does."""

import contextlib
import socket
import threading
import time
from types import SimpleNamespace

from .waiting import in_background


class Relay:
    """Passes connections on to the server at `port`."""

    #: The most that it reads, and shows to its rules, at a time.
    piece_bytes = 1 << 20

    def __init__(self, port=None):
        self.port = port
        #: Called with the method and path of each HTTP request, which waits until it returns.
        self.delay = lambda method, path: None
        #: Called with each piece that is read. Once it returns true, nothing more passes in that direction of that
        #: connection, and neither end is told. It may also block, or keep notes on the connection.
        self.drops = lambda connection, data, is_request: False
        #: Gives what is sent on in the place of a piece.
        self.change = lambda data: data
        self.connections = {}

    def __enter__(self):
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.endpoint = f"http://{self.address}"
        in_background(self._accept)
        return self

    def __exit__(self, *_):
        for end in [self.listener, *self.connections.copy()]:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def _accept(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                client.close()
                continue
            in_background(self._serve, client, server)

    def _serve(self, client, server):
        self.connections |= dict.fromkeys([client, server], SimpleNamespace(client=client, opened=time.monotonic()))
        answers = in_background(self._relay, server, client)
        self._relay(client, server)
        answers.result()
        for end in client, server:
            del self.connections[end]
            end.close()

    def _relay(self, source, sink):
        connection, is_dropped = self.connections[source], False
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(self.piece_bytes):
                # A client waits for each response, so a request always begins a read.
                if data.startswith((b"GET /", b"HEAD /", b"PUT /")):
                    self.delay(*data[:1000].decode("latin-1").split(" ")[:2])
                is_dropped = is_dropped or self.drops(connection, data, source is connection.client)
                if not is_dropped:
                    sink.sendall(self.change(data))
        with contextlib.suppress(OSError):
            if not is_dropped:
                sink.shutdown(socket.SHUT_WR)


class Bandwidth:
    """A rule for `Relay.drops` that drops nothing: all large requests together, or all large answers, get so many
    bytes a second."""

    def __init__(self, bytes_a_second, of_requests):
        self.bytes_a_second, self.of_requests = bytes_a_second, of_requests
        self.lock, self.free_at, self.carried = threading.Lock(), 0, 0

    def __call__(self, _connection, data, is_request):
        if is_request == self.of_requests and len(data) > 4096:
            with self.lock:
                self.free_at = due = max(self.free_at, time.monotonic()) + len(data) / self.bytes_a_second
                self.carried += len(data)
            time.sleep(max(0, due - time.monotonic()))
