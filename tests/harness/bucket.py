"""An S3 bucket in SeaweedFS, behind a relay that can hold requests back; and the etcd that goes with it."""

import contextlib
import os
import random
import shutil
import signal
import socket
import tempfile
import urllib.request
from pathlib import Path

from .processes import spawn
from .waiting import in_background, until


def free_ports(count):
    """Ports of this test process's own, below the range from which any outgoing connection could take them first."""
    first = 5000 + 100 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
    free = []
    for port in random.SystemRandom().sample(range(first, first + 100), 100):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            free.append(port)
    return free[:count]


class Relay:
    """Passes requests on to the server at `port`."""

    def __init__(self, port=None):
        self.port = port
        #: Called with the method and path of each request, which waits until it returns.
        self.delay = lambda method, path: None

    def __enter__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        in_background(self._accept)
        return self

    def __exit__(self, *_):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def _accept(self):
        while True:
            client, _ = self.listener.accept()
            server = socket.create_connection(("127.0.0.1", self.port))
            in_background(self._relay, client, server)
            in_background(self._relay, server, client)

    def _relay(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                # A client waits for each response, so a request always begins a read.
                if data.startswith((b"GET /", b"HEAD /", b"PUT /")):
                    self.delay(*data[:1000].decode("latin-1").split(" ")[:2])
                sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


class Bucket(Relay):
    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="seamline-bucket-"))
        names = [f"{part}.{port}" for part in ("s3", "master", "volume", "filer") for port in ("port", "port.grpc")]
        self.etcd_port, etcd_peer_port, *ports = free_ports(2 + len(names))
        ports = dict(zip(names, ports))
        self.port = ports["s3.port"]
        weed = ["weed", "server", f"-dir={self.folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"]
        weed += ["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=0"]
        weed += ["-s3.port.iceberg=0", "-s3.port.lance=0", *(f"-{name}={port}" for name, port in ports.items())]
        etcd = ["etcd", f"--listen-peer-urls=http://127.0.0.1:{etcd_peer_port}"]
        etcd += [f"--{use}-client-urls=http://127.0.0.1:{self.etcd_port}" for use in ("listen", "advertise")]
        self.servers = [spawn(server, self.folder / "log", signal.SIGKILL, cwd=self.folder) for server in (weed, etcd)]
        until(lambda: self._put("bucket"), "the bucket is made")
        until(lambda: self._put("bucket/probe", b"-" * 10_000), "the bucket takes objects")
        return super().__enter__()

    def __exit__(self, *_):
        super().__exit__()
        for server in self.servers:
            server.kill()
            server.wait()
        shutil.rmtree(self.folder)

    def flags(self):
        """What a cluster needs in order to use it."""
        environment = {"AWS_ENDPOINT": self.endpoint, "AWS_SKIP_SIGNATURE": "true"}
        meta = f"etcd://127.0.0.1:{self.etcd_port}/cluster"
        return {"store": "s3://bucket/cluster", "meta": meta, "environment": environment}

    def _put(self, path, body=None):
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(
                urllib.request.Request(f"http://127.0.0.1:{self.port}/{path}", body, method="PUT")
            )
