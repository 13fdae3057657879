"""An S3 bucket in SeaweedFS, behind a relay that can hold requests back; and the etcd that goes with it."""

import collections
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
from .relay import Relay
from .waiting import until


#: The UDP twins of the ports that were last handed out. Holding them keeps any test from choosing one again before its server listens.
CLAIMS = collections.deque(maxlen=20)


def free_ports(count):
    """Ports of this test process's own, below the range from which any outgoing connection could take them first."""
    first = 5000 + 100 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
    free = []
    for port in random.SystemRandom().sample(range(first, first + 100), 100):
        claim = socket.socket(type=socket.SOCK_DGRAM)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            claim.bind(("127.0.0.1", port))
            CLAIMS.append(claim)
            free.append(port)
        if len(free) == count:
            return free
    raise AssertionError(f"fewer than {count} ports are free from {first} on")


@contextlib.contextmanager
def etcd():
    """Runs an etcd, and gives its process, which has its `port`."""
    with tempfile.TemporaryDirectory(prefix="seamline-etcd-") as folder:
        port, peer_port = free_ports(2)
        argv = ["etcd", f"--listen-peer-urls=http://127.0.0.1:{peer_port}"]
        argv += [f"--{use}-client-urls=http://127.0.0.1:{port}" for use in ("listen", "advertise")]
        server = spawn(argv, Path(folder, "log"), signal.SIGKILL, cwd=folder)
        try:
            until(lambda: is_listening(port), "etcd listens")
            server.port = port
            yield server
        finally:
            server.kill()
            server.wait()


def is_listening(port):
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
        return True


class Bucket(Relay):
    #: Whether SeaweedFS also serves its Iceberg catalog, at `catalog_port`.
    has_catalog = False

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="seamline-bucket-"))
        names = [f"{part}.{port}" for part in ("s3", "master", "volume", "filer") for port in ("port", "port.grpc")]
        self.etcd = etcd()
        self.servers = [self.etcd.__enter__()]
        self.etcd_port = self.servers[0].port
        names += ["s3.port.iceberg"] * self.has_catalog
        ports = {"s3.port.iceberg": 0} | dict(zip(names, free_ports(len(names))))
        self.port, self.catalog_port = ports["s3.port"], ports["s3.port.iceberg"]
        weed = ["weed", "server", f"-dir={self.folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"]
        weed += ["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=0"]
        weed += ["-s3.port.lance=0", *(f"-{name}={port}" for name, port in ports.items())]
        self.weed = spawn(weed, self.folder / "log", signal.SIGKILL, cwd=self.folder)
        self.servers.append(self.weed)
        until(lambda: self._put("bucket"), "the bucket is made")
        until(lambda: self._put("bucket/probe", b"-" * 10_000), "the bucket takes objects")
        return super().__enter__()

    def __exit__(self, *_):
        super().__exit__()
        self.weed.kill()
        self.weed.wait()
        self.etcd.__exit__(None, None, None)
        shutil.rmtree(self.folder)

    def flags(self):
        """What a cluster needs in order to use it."""
        environment = {"AWS_ENDPOINT": self.endpoint, "AWS_SKIP_SIGNATURE": "true"}
        meta = f"etcd://127.0.0.1:{self.etcd_port}/cluster"
        return {"store": "s3://bucket/cluster", "meta": meta, "environment": environment}

    def refuse(self, is_refused):
        """Answers 403 to each read for whose first line this returns true."""

        def drops(connection, data, is_request):
            if is_request and data.startswith((b"GET /", b"HEAD /")) and is_refused(data.partition(b"\r\n")[0].decode()):
                connection.client.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                return True

        self.drops = drops

    def _put(self, path, body=None):
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(
                urllib.request.Request(f"http://127.0.0.1:{self.port}/{path}", body, method="PUT")
            )
