"""The cluster under test. Each node is a process, and so is each of its links: from its peers, to the store, to the log."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import BINARY
from harness.processes import spawn

PASSWORD = "outside-admin-password"
SECRET = "outside-secret-that-all-nodes-share"
MEMORY_MIB = 768
#: Workers that are down at first, and may join.
SPARE_WORKERS = 2
#: A node's own four ports, then one for each link.
PORTS_PER_NODE = 7
PORTS_PER_CLUSTER = 200


def claim_ports(count):
    """A socket that claims the `count` ports after its own while it is open.

    They are above those of outgoing connections and of `seamline up`. Otherwise another cluster could take the ports of a
    node that is down, and answer its clients.
    """
    assert count < PORTS_PER_CLUSTER
    while True:
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", random.SystemRandom().randrange(61_000, 65_400, PORTS_PER_CLUSTER)))


class Process:
    """`child` is None while it is meant to be down."""

    def __init__(self, argv, log, environment=None):
        self.argv, self.log, self.child = list(map(str, argv)), log, None
        self.environment = os.environ | (environment or {})

    def command(self):
        return self.argv

    def start(self):
        self.child = self.child or spawn(self.command(), self.log, signal.SIGKILL, env=self.environment)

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
        self.folder, self.peak_mib, self.peak_at = cluster.folder / self.name, 0, None
        self.cpu_ticks = {}  # Of each process that it has been.
        targets, environment = {"peers": port + 3}, {"RUST_BACKTRACE": "1"}
        is_worker = role != "coordinator"
        argv = [BINARY, "worker" if is_worker else role, "--name", self.name, "--dir", self.folder, "--port", port, "--store", cluster.store]
        argv += ["--peer-advertise", f"127.0.0.1:{port + 4}", "--admin-password-file", cluster.folder / "password"]
        argv += ["--secret-file", cluster.folder / "secret"]
        argv += ["--partitions", cluster.partitions] if role == "coordinator" and cluster.partitions else []
        argv += ["--threads", 2, "--memory", f"{MEMORY_MIB}MiB"] if is_worker else []
        argv += ["--external", cluster.folder / "external"] if is_worker else []
        if cluster.lake and is_worker:
            argv += ["--external", "s3://warehouse", "--external", cluster.catalog]
            environment |= {"AWS_ENDPOINT": f"http://127.0.0.1:{cluster.lake.port}", "AWS_SKIP_SIGNATURE": "true"}
        if cluster.bucket:
            targets |= {"store": cluster.bucket.port, "log": cluster.bucket.etcd_port}
            environment |= {"AWS_ENDPOINT": f"http://127.0.0.1:{port + 5}", "AWS_SKIP_SIGNATURE": "true"}
            argv += ["--meta", f"etcd://127.0.0.1:{port + 6}/cluster"]
        self.links = {name: Link(port + 4 + at, target, cluster.folder) for at, (name, target) in enumerate(targets.items())}
        super().__init__(argv, cluster.folder / f"{self.name}.log", environment)

    def command(self):
        return self.argv + ["--backfill-only"] * (self.role == "builder")

    def measure(self):
        """Keeps the peak of its memory, mapped files aside, and its time. Kills it at three times its limit, to protect the machine."""
        with contextlib.suppress(OSError, AttributeError, TypeError):
            status = Path(f"/proc/{self.child.pid}/status").read_text()
            mib = int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10
            self.cpu_ticks[self.child.pid] = int(Path(f"/proc/{self.child.pid}/stat").read_bytes().split()[13])
            if mib > self.peak_mib:
                self.peak_mib, self.peak_at = mib, time.monotonic()
            if mib > 3 * MEMORY_MIB:
                self.child.kill()


class Nodes:
    """Two coordinators and some workers, on `bucket` and its etcd, or else on the folder `store` within `folder`.

    Builders are workers with `--backfill-only`. `lake` is a bucket with an Iceberg catalog, which has a link of its own.
    """

    def __init__(self, folder, workers, bucket=None, partitions=None, builders=0, lake=None):
        self.builders, self.lake = builders, lake
        self.folder, self.bucket, self.partitions = folder, bucket, partitions
        self.store = "s3://bucket/cluster" if bucket else folder / "store"
        roles = [("coordinator", 0), ("coordinator", 1), *(("builder", n) for n in range(builders))]
        roles += [("worker", n) for n in range(workers + SPARE_WORKERS)]
        self.claim = claim_ports(PORTS_PER_NODE * len(roles) + 1)
        first = self.claim.getsockname()[1] + 1
        last = first + PORTS_PER_NODE * len(roles)
        self.catalog, self.catalog_link = f"http://127.0.0.1:{last}", lake and Link(last, lake.catalog_port, folder)
        self.all = [Node(*role, first + PORTS_PER_NODE * at, self) for at, role in enumerate(roles)]
        self.ports = [node.port for node in self.all if node.role == "worker"]

    def __enter__(self):
        (self.folder / "external").mkdir(parents=True, exist_ok=True)
        (self.folder / "password").write_text(PASSWORD)
        (self.folder / "secret").write_text(SECRET)
        # A store that has been restored holds its cluster already, and is left as it is.
        environment = self.bucket.flags()["environment"] if self.bucket else {}
        subprocess.run([BINARY, "init", "--store", self.store], env=os.environ | environment, capture_output=True)
        for process in [*self.links(), *self.all[:-SPARE_WORKERS]]:
            process.start()
        return self

    def __exit__(self, *_):
        for process in [*self.all, *self.links()]:
            process.kill()
        self.claim.close()

    def stranger(self, name, flags):
        """A worker that is like the others but for these flags, of which None leaves one out."""
        model = self.all[-1]
        flags = {"--name": name, "--dir": self.folder / name, "--port": 0, "--peer-advertise": None} | flags
        flags = dict(zip(model.argv[2::2], model.argv[3::2])) | flags
        argv = [word for flag in flags.items() if flag[1] is not None for word in flag]
        return Process([*model.argv[:2], *argv], self.folder / "strangers.txt", model.environment)

    def links(self):
        return [link for node in self.all for link in node.links.values()] + [self.catalog_link] * bool(self.lake)

    def running(self, role=None):
        return [node for node in self.all if node.child and role in (None, node.role)]
