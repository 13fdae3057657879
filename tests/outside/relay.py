"""A link, as a process: `relay.py PORT TARGET RULES`. Pausing it makes the link silent, and killing it resets connections.

At SIGUSR1 it reads the JSON file RULES, which may impair the link in these ways:

- `largest`: a connection stalls at the first piece of more bytes than this, as with a wrong MTU;
- `rate`: all connections share so many bytes a second;
- `dead_before`: the connections that were opened before this time are silent;
- `deaf_to`: so are those that these processes open;
- `one_way`: nothing reaches the target, while what it sends still passes;
- `refused`, `status`: HTTP requests that match the pattern get the status.

What was held back passes once the rule is lifted.
"""

import contextlib
import json
import os
import re
import signal
import socket
import struct
import sys
import threading
import time

#: What a narrow link sends at a time, so that its connections take turns.
NARROW_PIECE_BYTES = 4096
rules, narrows = {}, threading.Lock()


def inode(port, peer_port):
    """Of the TCP socket between these ports on loopback. To find it in /proc/net/tcp takes seconds on a crowded machine."""
    netlink_sock_diag, by_family, request, address = 4, 20, 1, socket.inet_aton("127.0.0.1")
    query = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + struct.pack("!HH16s16sIq", port, peer_port, address, address, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, netlink_sock_diag) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(query), by_family, request, 0, 0) + query)
        answer = kernel.recv(4096)
    return struct.unpack_from("=I", answer, 84)[0] if struct.unpack_from("=H", answer, 4)[0] == by_family else None


def is_opened_by(ports, pids):
    """Whether the TCP socket from the first port to the second belongs to one of the processes."""
    wanted = f"socket:[{inode(*ports)}]"
    for pid in pids:
        with contextlib.suppress(OSError):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(f"/proc/{pid}/fd/{descriptor}") == wanted:
                        return True
    return False


class Connection:
    def __init__(self, ports):
        self.ports, self.opened_at, self.openers = ports, time.monotonic(), {}

    def is_held(self, data):
        pids = tuple(rules.get("deaf_to", []))
        if pids and pids not in self.openers:
            self.openers[pids] = is_opened_by(self.ports, pids)
        is_dead = self.opened_at < rules.get("dead_before", 0)
        return is_dead or self.openers.get(pids) or len(data) > rules.get("largest", len(data))

    def forward(self, source, sink, is_inbound):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(NARROW_PIECE_BYTES if "rate" in rules else 1 << 20)
                while self.is_held(data) or (is_inbound and "one_way" in rules):
                    time.sleep(0.05)
                now = rules
                if not data:
                    break
                if "refused" in now and re.match(now["refused"].encode(), data):
                    source.sendall(f"HTTP/1.1 {now['status']}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode())
                    break
                if "rate" in now:
                    with narrows:
                        time.sleep(min(len(data), NARROW_PIECE_BYTES) / now["rate"])
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def serve(port, target, path):
    def read_rules(*_):
        global rules
        with open(path) as file:
            rules = json.load(file)

    signal.signal(signal.SIGUSR1, read_rules)
    listener = socket.create_server(("127.0.0.1", port), backlog=1024)
    # The signal may be delivered to another thread, and its handler runs only when this one wakes.
    listener.settimeout(0.1)
    while True:
        try:
            client, (_, client_port) = listener.accept()
        except TimeoutError:
            continue
        try:
            server = socket.create_connection(("127.0.0.1", target))
        except OSError:
            client.close()
            continue
        connection = Connection((client_port, port))
        for ends in (client, server, True), (server, client, False):
            threading.Thread(target=connection.forward, args=ends).start()


if __name__ == "__main__":
    serve(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
