"""One slow member of etcd's three delays no view."""

import signal
import time

import pytest

from harness import known_issue, shows_bug, until
from harness.bucket import free_ports
from harness.marks import long_drill
from harness.processes import spawn
from harness.relay import Relay


def start_members(stack, folder):
    """Returns the three ports for clients."""
    ports = free_ports(6)
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    peers = ",".join(f"m{it}={urls[3 + it]}" for it in range(3))
    for it in range(3):
        argv = ["etcd", f"--name=m{it}", f"--data-dir={folder}/m{it}", f"--initial-cluster={peers}"]
        argv += [f"--{use}-peer-urls={urls[3 + it]}" for use in ("listen", "initial-advertise")]
        argv += [f"--{use}-client-urls={urls[it]}" for use in ("listen", "advertise")]
        member = spawn(argv, folder / f"m{it}.log", signal.SIGKILL)
        stack.callback(member.wait)
        stack.callback(member.kill)
    logs = [folder / f"m{it}.log" for it in range(3)]
    until(lambda: all("ready to serve client requests" in log.read_text() for log in logs), "etcd serves")
    return ports[:3]


@long_drill
@pytest.mark.parametrize("slow", [2, pytest.param(0, marks=known_issue("nodes stay with the first member", False))])
def test_nodes_turn_from_a_slow_member_of_etcd(stack, launch, tmp_path, slow):
    """The link to one member holds each piece of an answer for 0.8 s."""
    ports = start_members(stack, tmp_path)
    relay = stack.enter_context(Relay(ports[slow]))
    members = [relay.address if it == slow else f"127.0.0.1:{port}" for it, port in enumerate(ports)]
    cluster = launch(workers=2, threads=1, meta=f"etcd://{','.join(members)}/cluster")
    cluster.sql("CREATE TABLE t (k int)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    relay.drops, delays_s = lambda _, data, is_request: not is_request and time.sleep(0.8), []
    with cluster.connect() as connection:
        for count in range(1, 6):
            began = time.monotonic()
            connection.execute("INSERT INTO t VALUES (1)")
            assert connection.execute("SELECT * FROM v").fetchone() == (count,)
            delays_s.append(time.monotonic() - began)
    with shows_bug():
        assert max(delays_s) < 5
