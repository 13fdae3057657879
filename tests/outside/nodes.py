"""The cluster under test. Each node is a process, and so is each of its links: from its peers, to the store, to the log."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import sys
from pathlib import Path

from harness.cluster import BINARY
from harness.processes import spawn

PASSWORD = "outside-admin-password"
MEMORY_MIB = 768
#: Workers that are down at first, and may join.
SPARE_WORKERS = 2
#: A node's own four ports, then one for each link.
PORTS_PER_NODE = 7


def free_port_range(count):
    """The first of `count` free ports, below those that outgoing connections take."""
    while True:
        first = random.SystemRandom().randrange(20_000, 32_000 - count)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first


class Process:
    """`child` is None while it is meant to be down."""

    def __init__(self, argv, log, environment=None):
        self.argv, self.log, self.child = list(map(str, argv)), log, None
        self.environment = os.environ | (environment or {})

    def start(self):
        self.child = self.child or spawn(self.argv, self.log, signal.SIGKILL, env=self.environment)

    def signal(self, number):
        if self.child:
            self.child.send_signal(number)

    def kill(self):
        child, self.child = self.child, None
        if child:
            child.kill()
            child.wait()


class Link(Process):
    def __init__(self, port, target, folder):
        self.rules = folder / f"link-{port}.json"
        super().__init__([sys.executable, "-IS", Path(__file__).with_name("relay.py"), port, target, self.rules], folder / "links.txt")

    def impair(self, **rules):
        """Replaces its rules, which `relay` lists. With none it is sound."""
        self.rules.write_text(json.dumps(rules))
        self.signal(signal.SIGUSR1)


class Node(Process):
    def __init__(self, role, number, port, cluster):
        self.role, self.name, self.port = role, f"{role}-{number}", port
        self.folder, self.peak_mib = cluster.folder / self.name, 0
        targets, environment = {"peers": port + 3}, {"RUST_BACKTRACE": "1"}
        argv = [BINARY, role, "--name", self.name, "--dir", self.folder, "--port", port, "--store", cluster.store]
        argv += ["--peer-advertise", f"127.0.0.1:{port + 4}", "--admin-password-file", cluster.folder / "password"]
        argv += ["--threads", 2, "--memory", f"{MEMORY_MIB}MiB"] if role == "worker" else []
        if cluster.bucket:
            targets |= {"store": cluster.bucket.port, "log": cluster.bucket.etcd_port}
            environment |= {"AWS_ENDPOINT": f"http://127.0.0.1:{port + 5}", "AWS_SKIP_SIGNATURE": "true"}
            argv += ["--meta", f"etcd://127.0.0.1:{port + 6}/cluster"]
        self.links = {name: Link(port + 4 + at, target, cluster.folder) for at, (name, target) in enumerate(targets.items())}
        super().__init__(argv, cluster.folder / f"{self.name}.log", environment)

    def measure(self):
        """Keeps the peak of its memory, mapped files aside. Kills it at three times its limit, to protect the machine."""
        with contextlib.suppress(OSError, AttributeError, TypeError):
            status = Path(f"/proc/{self.child.pid}/status").read_text()
            mib = int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10
            self.peak_mib = max(self.peak_mib, mib)
            if mib > 3 * MEMORY_MIB:
                self.child.kill()


class Nodes:
    """Two coordinators and some workers, on `bucket` and its etcd, or else on the folder `store` within `folder`."""

    def __init__(self, folder, workers, bucket=None):
        self.folder, self.bucket = folder, bucket
        self.store = "s3://bucket/cluster" if bucket else folder / "store"
        roles = [("coordinator", 0), ("coordinator", 1), *(("worker", n) for n in range(workers + SPARE_WORKERS))]
        first = free_port_range(PORTS_PER_NODE * len(roles))
        self.all = [Node(*role, first + PORTS_PER_NODE * at, self) for at, role in enumerate(roles)]
        self.ports = [node.port for node in self.all if node.role == "worker"]

    def __enter__(self):
        self.folder.mkdir(exist_ok=True)
        (self.folder / "password").write_text(PASSWORD)
        for process in [*self.links(), *self.all[:-SPARE_WORKERS]]:
            process.start()
        return self

    def __exit__(self, *_):
        for process in [*self.all, *self.links()]:
            process.kill()

    def links(self):
        return [link for node in self.all for link in node.links.values()]

    def running(self, role=None):
        return [node for node in self.all if node.child and role in (None, node.role)]
