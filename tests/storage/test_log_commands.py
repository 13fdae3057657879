"""`restore` and `rebuild-log` need only a quorum of etcd, end in time, and take a log of any age."""

import contextlib
import shutil
import signal

import pytest

from harness import patiently, seamline, until
from harness.bucket import etcd, free_ports
from harness.processes import spawn
from harness.relay import Relay


@contextlib.contextmanager
def two_of_three_members(folder, clients, peers, missing):
    """An empty etcd with these ports, of which one member never starts."""
    folder.mkdir()
    members = ",".join(f"m{number}=http://127.0.0.1:{port}" for number, port in enumerate(peers))
    with contextlib.ExitStack() as servers:
        for number in {0, 1, 2} - {missing}:
            argv = ["etcd", f"--name=m{number}", f"--initial-cluster={members}"]
            argv += [f"--{use}-client-urls=http://127.0.0.1:{clients[number]}" for use in ("listen", "advertise")]
            argv += [f"--{use}-peer-urls=http://127.0.0.1:{peers[number]}" for use in ("listen", "initial-advertise")]
            server = spawn(argv, folder / f"m{number}.txt", signal.SIGKILL, cwd=folder)
            servers.callback(server.wait)
            servers.callback(server.kill)
        until(lambda: all("ready to serve" in log.read_text() for log in folder.glob("*.txt")), "etcd has a quorum")
        yield


def meta_of(ports):
    return f"etcd://{','.join(f'127.0.0.1:{port}' for port in ports)}/cluster"


def back_up_one_row(cluster, to):
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    seamline("backup", "--dir", cluster.folder, "--to", to, check=True)
    cluster.kill()
    cluster.nodes.clear()


@pytest.mark.parametrize("missing", [0, 2])
@pytest.mark.parametrize("command", ["rebuild-log", "restore"])
def test_a_command_works_while_any_member_of_etcd_is_down_and_in_any_order(stack, launch, tmp_path, command, missing):
    ports, store = free_ports(6), tmp_path / "store"
    clients, peers = ports[:3], ports[3:]
    with two_of_three_members(tmp_path / "lost", clients, peers, missing):
        cluster = launch(workers=1, store=store, meta=meta_of(reversed(clients)))
        back_up_one_row(cluster, tmp_path / "backups")
    stack.enter_context(two_of_three_members(tmp_path / "empty", clients, peers, missing))

    arguments = ["--store", store, "--meta", meta_of(clients)]
    if command == "restore":
        shutil.rmtree(store)
        arguments += ["--from", tmp_path / "backups"]
    done = seamline(command, *arguments)
    assert done.returncode == 0, done.stderr
    cluster.start()
    assert patiently(cluster.sql, "SELECT * FROM t") == [(1,)]


def test_a_restore_gives_up_on_an_etcd_that_takes_no_write_and_can_be_run_again(stack, launch, tmp_path):
    relay = stack.enter_context(Relay(stack.enter_context(etcd()).port))
    back_up_one_row(launch(workers=1, meta=f"etcd://{relay.address}/original"), tmp_path / "backups")
    store, meta = tmp_path / "store", f"etcd://{relay.address}/copy"
    restore = ["restore", "--from", tmp_path / "backups", "--store", store, "--meta", meta]

    relay.drops = lambda _connection, data, is_request: is_request and b"SLOG" in data
    assert "run this again" in seamline(*restore, timeout=60).stderr
    relay.drops = lambda *_: False
    seamline(*restore, check=True)
    assert patiently(launch(workers=1, store=store, meta=meta).sql, "SELECT * FROM t") == [(1,)]
