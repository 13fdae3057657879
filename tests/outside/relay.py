"""A link, as a process: `relay.py PORT TARGET`. Pausing it makes the link silent, and killing it resets connections."""

import contextlib
import socket
import sys
import threading


def forward(source, sink):
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(port, target):
    listener = socket.create_server(("127.0.0.1", port), backlog=1024)
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", target))
        except OSError:
            client.close()
            continue
        for ends in (client, server), (server, client):
            threading.Thread(target=forward, args=ends).start()


if __name__ == "__main__":
    serve(*map(int, sys.argv[1:]))
