"""The leader keeps etcd from filling up, and leaves other programs their recent history."""

import json
import re
import signal
import urllib.request

import pytest

from harness import bucket, in_background, until
from harness.bucket import free_ports, is_listening
from harness.processes import spawn
from harness.relay import Relay


@pytest.fixture
def etcd(tmp_path):
    """The address of an etcd with a quota of 2 MiB, which doesn't compact itself."""
    port, peer_port = free_ports(2)
    argv = ["etcd", f"--quota-backend-bytes={2 << 20}", f"--listen-peer-urls=http://127.0.0.1:{peer_port}"]
    argv += [f"--{use}-client-urls=http://127.0.0.1:{port}" for use in ("listen", "advertise")]
    process = spawn(argv, tmp_path / "log", signal.SIGKILL, cwd=tmp_path)
    until(lambda: is_listening(port), "etcd listens")
    yield f"127.0.0.1:{port}"
    process.kill()
    process.wait()


def commit(launch, etcd, count):
    cluster = launch(workers=1, partitions=1024, meta=f"etcd://{etcd}/cluster")
    inserts = [f"INSERT INTO t VALUES ({n})" for n in range(count)]
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "SET statement_timeout = '10s'", *inserts)
    assert cluster.value("SELECT count(*) FROM t") == count


def test_commits_do_not_fill_an_etcd_that_does_not_compact_itself(etcd, launch):
    commit(launch, etcd, 2000)


def test_another_program_keeps_its_recent_history(etcd, launch):
    def call(name, **fields):
        body = json.dumps({"key": "a2V5", **fields}).encode()
        return json.load(urllib.request.urlopen(f"http://{etcd}/v3/kv/{name}", body))

    revision = call("put", value="b2xk")["header"]["revision"]
    call("put", value="bmV3")
    commit(launch, etcd, 300)
    assert call("range", revision=revision)["kvs"][0]["value"] == "b2xk"


def test_a_refused_compaction_is_shown_to_operators(stack, etcd, launch):
    """The relay has each compaction ask for revision 127, which is yet to come."""
    relay = stack.enter_context(Relay(int(etcd.rpartition(":")[2])))
    relay.change = lambda data: re.sub(rb"(?s)(?<=\0\0\0\0\x02\x08).", b"\x7f", data)
    cluster = launch(workers=1, meta=f"etcd://{relay.address}/cluster")
    warning = until(
        lambda: cluster.value("SELECT error FROM seamline.nodes WHERE is_leader"), "the leader has a warning"
    )
    assert "future revision" in warning and "--auto-compaction-retention" in warning


def test_a_commits_record_fits_etcd_however_many_views_fail(stack, launch, monkeypatch):
    """This etcd takes a thousandth of the usual 1.5 MB."""
    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", "1500")
    cluster = launch(workers=1, meta=f"etcd://127.0.0.1:{stack.enter_context(bucket.etcd()).port}/cluster")
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    views = (f"CREATE MATERIALIZED VIEW v{n} AS SELECT {n + 1} / n FROM t" for n in range(400))
    cluster.sql("BEGIN", *views, "COMMIT")
    insert = in_background(cluster.sql, "INSERT INTO t VALUES (0)")
    until(lambda: insert.done() or cluster.logged("too large"), "the leader has tried to commit")
    assert insert.done()
    insert.result()


def test_a_member_that_does_not_answer_is_named(stack, etcd, launch):
    second = stack.enter_context(Relay(int(etcd.split(":")[1])))
    cluster = launch(workers=1, meta=f"etcd://{etcd},{second.address}/cluster")

    def is_named():
        return second.address in (cluster.value("SELECT error FROM seamline.nodes WHERE is_leader") or "")

    second.drops = lambda *_: True
    until(is_named, "the leader names it")
    second.drops = lambda *_: False
    until(lambda: not is_named(), "it is back")


def test_a_coordinator_is_ready_only_while_it_reaches_etcd(stack, etcd, launch):
    relay = stack.enter_context(Relay(int(etcd.split(":")[1])))
    coordinator = launch(workers=1, meta=f"etcd://{relay.address}/cluster").node("coordinator-0")

    def status():
        try:
            with urllib.request.urlopen(f"{coordinator.http}/ready", timeout=30) as answer:
                return answer.status
        except urllib.error.HTTPError as error:
            return error.code

    until(lambda: status() == 200, "it is ready")
    relay.drops = lambda *_: True
    assert status() == 503
    relay.drops = lambda *_: False
    until(lambda: status() == 200, "it is ready again")
