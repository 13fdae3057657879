"""A cluster of real processes, started by `seamline up` and found through its `cluster.json`."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import psycopg
import pytest
from psycopg.rows import namedtuple_row
from pyarrow import flight

from .memory import MemoryWatch
from .processes import is_exiting, is_running, spawn
from .relay import Relay
from .waiting import PATIENCE_S, in_background, until

BINARY = Path(os.environ.get("SEAMLINE", Path(__file__).parents[2] / "target/debug/seamline")).resolve()

# Nodes make a key there, and must leave the user's own alone.
os.environ["XDG_CONFIG_HOME"] = str(Path(__file__).resolve().parents[2] / "target/config")

DEFAULT_FLAGS = {"workers": 3, "threads": 2, "memory": "512MiB", "partitions": 12, "barrier_interval": "50ms"}

#: Nothing brings a commit forward, so nine epochs in ten end uncommitted.
LAGGING_COMMITS = {"early_commit": "off", "commit_every": 10}

#: How long commits and streams may take to resume after a fault.
RESUME_S = 10


def seamline(*arguments, timeout=PATIENCE_S, **options):
    """Runs a command of the binary to its end."""
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)


def with_flags(argv, flags):
    """A command line with some flags changed or added. One that takes no value is given as `True`, and a repeated one as a list."""
    argv = list(argv)
    for name, value in flags.items():
        flag = f"--{name.replace('_', '-')}"
        if isinstance(value, list):
            argv += [word for item in value for word in (flag, str(item))]
        elif flag in argv:
            argv[argv.index(flag) + 1] = str(value)
        else:
            argv += [flag] if value is True else [flag, str(value)]
    return argv


@contextlib.contextmanager
def refused(sqlstate, saying=""):
    """Expects an error with this SQLSTATE, whose message or context holds `saying`."""
    with pytest.raises(psycopg.Error) as caught:
        yield caught
    assert caught.value.sqlstate == sqlstate, str(caught.value)
    assert saying.lower() in str(caught.value).lower()


def patiently(function, *arguments):
    """Calls `function` again for as long as the cluster says that it is recovering, and that nothing happened."""

    def attempt():
        with contextlib.suppress(psycopg.errors.CannotConnectNow):
            return [function(*arguments)]

    return until(attempt, "the cluster has recovered")[0]


def seconds_until(attempt, limit_s):
    """How long it takes until `attempt` returns, if it is repeated on the errors of a recovery. None if over `limit_s`."""
    began = time.monotonic()

    def keep_trying():
        while time.monotonic() < began + limit_s:
            with contextlib.suppress(psycopg.OperationalError, flight.FlightUnavailableError):
                attempt()
                return time.monotonic() - began
            time.sleep(0.1)

    with contextlib.suppress(TimeoutError):
        return in_background(keep_trying).result(limit_s)


class Cluster:
    """Runs with `--no-restart` unless told to `restart`, so that a node that crashes can't go unnoticed.
    Its test also fails if any node panics, or takes more memory than it may."""

    running = []

    def __init__(self, environment=None, restart=False, seed_views=True, **flags):
        #: A view that starts from its twin skips the scan, which some tests are about.
        self.options = f"-c seed_views={'on' if seed_views else 'off'}"
        self.switches = [] if restart else ["--no-restart"]
        self.flags = DEFAULT_FLAGS | flags
        self.environment = os.environ | {"RUST_BACKTRACE": "1"} | (environment or {})
        self.nodes, self.spawned = [], []
        #: Closed once the nodes are gone, when closing can no longer wait for them.
        self.clients = contextlib.ExitStack()
        #: The first port of each node that `seamline up` has started.
        self.chosen_ports = []

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="seamline-test-")).resolve()
        Cluster.running.append(self)
        # A statement that hangs can't be interrupted, but it does fail once its server is gone.
        self.watchdog = threading.Timer(3 * PATIENCE_S, self.kill)
        self.watchdog.start()
        self.memory_watch = MemoryWatch(self.folder, self.flags["memory"], self._pids)
        try:
            self.start()
        except BaseException:
            print(*(text for section in self.log_tails() for text in section), sep="\n")
            self._remove()
            raise
        return self

    def __exit__(self, *_):
        dead = [node.name for node in self.nodes if not is_running(node.pid, self.folder)]
        panics = self.logged("panicked at")
        self._remove()
        assert not panics
        assert not self.memory_watch.excesses()
        assert not dead, "these nodes crashed, or were killed because the test hung"

    def _remove(self):
        self.watchdog.cancel()
        self.memory_watch.stop.set()
        self.kill()
        self.clients.close()
        Cluster.running.remove(self)
        self._remove_folder(self.folder)

    def _remove_folder(self, folder):
        until(lambda: not any(is_exiting(node.pid) for node in self.nodes), "the nodes' last threads have exited")
        shutil.rmtree(folder)

    def _pids(self):
        """Of all nodes, including those that `up` has restarted and those that have yet to join."""
        pids = {process.pid for process in self.spawned if process.returncode is None}
        with contextlib.suppress(OSError, ValueError):
            pids |= {node.pid for node in self.listed()}
        return pids

    def files(self, under=""):
        """Unlike `rglob`, this doesn't mind a folder of the store that is removed meanwhile."""
        return [Path(folder, name) for folder, _, names in os.walk(self.folder / under) for name in names]

    def _logs(self):
        return sorted(file for file in self.files() if file.suffix == ".log")

    def logged(self, text):
        return [line for log in self._logs() for line in log.read_text().splitlines() if text in line]

    def files_with(self, text):
        """Those of the store and of the nodes' own folders. The cluster must be down."""
        return [file for file in self.folder.rglob("*") if file.is_file() and text.encode() in file.read_bytes()]

    def log_tails(self):
        return [(str(log), "\n".join(log.read_text().splitlines()[-40:])) for log in self._logs()]

    # Processes

    def start(self):
        """Starts the cluster, or resumes it."""
        listing = self.folder / "cluster.json"
        listing.unlink(missing_ok=True)
        argv = with_flags([BINARY, "up", "--dir", self.folder, "--port", "0", *self.switches], self.flags)
        self.up = spawn(argv, self.folder / "up.log", env=self.environment, start_new_session=True)
        until(lambda: listing.exists() or self.up.poll() is not None, "the cluster serves SQL")
        assert listing.exists(), "`seamline up` has exited"
        self.nodes = self.listed()
        self.chosen_ports = [int(node.argv[node.argv.index("--port") + 1]) for node in self.nodes]

    def listed(self):
        return [SimpleNamespace(**node) for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]]

    @property
    def workers(self):
        return sorted((node for node in self.nodes if node.role == "worker"), key=lambda node: node.name)

    def kill(self):
        """Kills every process with SIGKILL."""
        if self.up.returncode is None:
            os.killpg(self.up.pid, signal.SIGKILL)
        for node in self.nodes:
            if is_running(node.pid, self.folder):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node.pid, signal.SIGKILL)
        self.up.wait()
        self.await_exit()
        self._claim_ports()

    def _claim_ports(self):
        """Takes over the UDP ports by which `seamline up` kept other clusters from choosing its nodes' addresses."""
        for port in self.chosen_ports:
            claim = self.clients.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            with contextlib.suppress(OSError):
                claim.bind(("127.0.0.1", port))

    def await_exit(self):
        until(lambda: not any(is_running(node.pid, self.folder) for node in self.nodes), "all nodes have exited")

    def wipe_node_folders(self):
        for node in self.nodes:
            self._remove_folder(node.dir)

    def stall(self, worker):
        """Freezes a worker for several barriers: long enough to delay its messages, too short to count as a failure."""
        os.kill(self.workers[worker].pid, signal.SIGSTOP)
        time.sleep(0.3)
        os.kill(self.workers[worker].pid, signal.SIGCONT)

    def node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def leader(self, worker=0):
        return self.node(self.value("SELECT name FROM seamline.nodes WHERE is_leader", worker=worker))

    def stop(self, node, how):
        """Sends a node a signal, and waits until it has exited."""
        os.kill(node.pid, how)
        until(lambda: not is_running(node.pid, self.folder), f"{node.name} has exited")
        self.nodes.remove(node)

    def spawn_node(self, argv, log, environment=None):
        """Starts a process that ends with the cluster, and logs to the file `log`.log in its folder."""
        # Linux shares the processors among sessions. In ours, a node would compete with all tests and builds, and be starved
        # beside its peers, which have the session of `up`.
        options = {"env": self.environment | (environment or {}), "start_new_session": True}
        process = spawn(argv, self.folder / f"{log}.log", signal.SIGKILL, **options)
        self.spawned.append(process)
        self.clients.callback(process.wait)
        self.clients.callback(process.kill)
        return process

    def revive(self, node, environment=None):
        """Runs the command line of a node that is down, and waits until the cluster has a use for it."""
        process = self.spawn_node(node.argv, node.name, environment)
        node.pid = process.pid
        try:
            # A killed process keeps its sockets for a moment, and so may still be listed as active.
            log = self.folder / f"{node.name}.log"
            until(lambda: f" pid={node.pid} " in log.read_text(), f"{node.name} has its ports")
            query = f"SELECT * FROM seamline.nodes WHERE name = '{node.name}' AND state IN ('active', 'standby')"
            [row] = until(lambda: patiently(self.sql, query), f"{node.name} is active or stands by")
        finally:
            self.nodes.append(node)
        if node.role == "worker":
            node.sql, node.flight = f"postgresql://seamline@{row.sql_address}/seamline", f"grpc://{row.flight_address}"

    def join(self, name):
        """Starts a worker under a new name."""
        folder = str(self.folder / name)
        argv = with_flags(self.workers[0].argv, {"name": name, "dir": folder, "port": 0})
        self.revive(SimpleNamespace(name=name, role="worker", dir=folder, argv=argv))

    def restart(self, name, environment=None, **flags):
        """Stops a node with SIGTERM, and starts it again with other flags, or with variables of its own."""
        self.stop(node := self.node(name), signal.SIGTERM)
        node.argv = with_flags(node.argv, flags)
        self.revive(node, environment)

    def start_newcomer(self, name, environment=None, folder=None, **flags):
        """Starts one more worker, and waits only for its ports. It isn't among the `nodes`, and so it may exit."""
        folder = folder or name
        argv = with_flags(self.workers[0].argv, {"name": name, "dir": self.folder / folder, "port": 0} | flags)
        process, log = self.spawn_node(argv, folder, environment), self.folder / f"{folder}.log"
        until(lambda: " port=" in log.read_text() or process.poll() is not None, f"{name} has its ports")
        port = int(log.read_text().partition(" port=")[2].partition(" ")[0] or 0)
        addresses = {"sql": f"postgresql://seamline@127.0.0.1:{port}/seamline", "flight": f"grpc://127.0.0.1:{port + 1}"}
        return SimpleNamespace(name=name, process=process, **addresses)

    def put_behind_relay(self, name):
        """Restarts a worker so that its peers dial it through a relay, which is returned."""
        relay = self.clients.enter_context(Relay(int(self.node(name).peer.rpartition(":")[2])))
        self.restart(name, peer_advertise=relay.address)
        return relay

    def states(self):
        """What the cluster says of its nodes, for the message of a failed assertion."""
        with contextlib.suppress(psycopg.Error):
            return [tuple(row) for row in self.sql("SELECT name, state, partitions, error FROM seamline.nodes")]

    def shares(self):
        """How many partitions each worker owns, of those that own any."""
        return dict(patiently(self.sql, "SELECT name, partitions FROM seamline.nodes WHERE partitions > 0"))

    @contextlib.contextmanager
    def paused(self, *nodes):
        for node in nodes:
            os.kill(node.pid, signal.SIGSTOP)
        yield
        for node in nodes:
            os.kill(node.pid, signal.SIGCONT)

    # SQL

    def connect(self, worker=0):
        url = self.workers[worker % len(self.workers)].sql
        return psycopg.connect(url, autocommit=True, options=self.options)

    def sql(self, *statements, worker=0):
        """Runs statements on a connection of their own, and returns the last one's rows."""
        with self.connect(worker) as connection, connection.cursor(row_factory=namedtuple_row) as cursor:
            for statement in statements:
                cursor.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def value(self, query, worker=0):
        [[value]] = self.sql(query, worker=worker)
        return value

    def pass_commits(self, count):
        for _ in range(count):
            self.sql("FLUSH")

    @contextlib.contextmanager
    def commits_held(self):
        """Barriers and backfills go on inside the block, but nothing commits."""
        self.sql("ALTER SYSTEM SET hold_commits = on")
        yield
        self.sql("ALTER SYSTEM SET hold_commits = off")

    # Backfills

    def create_view(self, name, query, rate="DEFAULT", placement="owner", broadcast_joins="auto"):
        """Returns once the definition is committed."""
        settings = ["SET background_ddl = true", f"SET backfill_rate_limit = {rate}"]
        if placement != "owner":
            settings.append(f"SET backfill_placement = '{placement}'")
        if broadcast_joins != "auto":
            settings.append(f"SET broadcast_joins = {broadcast_joins}")
        self.sql(*settings, f"CREATE MATERIALIZED VIEW {name} AS {query}")

    def set_rate(self, rate, *views):
        alter = "ALTER MATERIALIZED VIEW {} SET backfill_rate_limit = {}"
        for change in [in_background(self.sql, alter.format(view, rate)) for view in views]:
            change.result()

    def view(self, name):
        """The view's row in `seamline.views`, if it has one."""
        return next(iter(self.sql(f"SELECT * FROM seamline.views WHERE name = '{name}'")), None)

    def scans(self, view):
        return self.sql(f"SELECT * FROM seamline.backfill_partitions WHERE view_name = '{view}' ORDER BY partition_id")

    def positions(self, view):
        """For each partition being scanned, the first column of the key at which its scan goes on: an integer."""
        started = [scan for scan in self.scans(view) if scan.scan_position]
        return {scan.partition_id: int(scan.scan_position[1:].split(")")[0].split(",")[0]) for scan in started}

    def await_scanned(self, name, rows):
        until(lambda: (view := self.view(name)) and view.rows_scanned >= rows, f"{name} has scanned {rows} rows")

    def await_ready(self, *names):
        for name in names:
            view = until(lambda: (v := self.view(name)).state in ("ready", "failed") and v, f"{name} is ready")
            assert view.state == "ready", view.error


class Clock:
    """While nothing commits, a scan's progress is the only sign that barriers pass. This one takes a row for each."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.sql("CREATE TABLE clock (tick int)", "INSERT INTO clock VALUES " + ", ".join(["(0)"] * 8000))
        cluster.create_view("ticks", "SELECT * FROM clock", rate=20)

    def pass_barriers(self, count):
        self.cluster.await_scanned("ticks", self.cluster.view("ticks").rows_scanned + count)
