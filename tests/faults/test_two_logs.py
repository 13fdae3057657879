"""If two commit logs lead to one store, only one goes on, and nothing that either has acknowledged is lost."""

import contextlib
import shutil
import signal
import time

import psycopg

from harness import patiently, seamline, until
from harness.cluster import BINARY
from harness.processes import is_running, spawn


def test_of_two_clusters_that_are_founded_on_one_store_only_one_starts(stack, tmp_path):
    """Each coordinator has claimed its own log before any worker comes."""
    seamline("init", "--store", tmp_path / "store", check=True)

    def start(role, site):
        flags = ["--name", role, "--dir", tmp_path / site / role, "--port", "0", "--slow-store"]
        argv = [BINARY, role, *flags, "--store", tmp_path / "store", "--meta", tmp_path / site / "log"]
        process = spawn(argv, tmp_path / f"{site}-{role}.log", signal.SIGKILL)
        stack.callback(process.wait)
        stack.callback(process.kill)
        return process

    def sites_whose(role, text):
        return [site for site in "ab" if text in (tmp_path / f"{site}-{role}.log").read_text()]

    coordinators = [start("coordinator", site) for site in "ab"]
    until(lambda: len(sites_whose("coordinator", "leading, from")) == 2, "both lead")
    for site in "ab":
        start("worker", site)

    def is_decided():
        exited = [it for it in coordinators if it.poll() is not None]
        return len(sites_whose("coordinator", "has committed")) + len(exited) >= 2

    until(is_decided, "each has committed or given up")
    assert len(sites_whose("coordinator", "starts from epoch")) == 1
    assert len(sites_whose("coordinator", "check --store and --meta")) == 1


def test_a_cluster_acknowledges_nothing_once_a_copy_of_its_log_has_a_leader(launch, tmp_path):
    seldom = {"workers": 1, "store": tmp_path / "store", "barrier_interval": "2s", "freshness": "20s"}
    first = launch(meta=tmp_path / "log", **seldom)
    first.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    first.nodes.remove(leader := first.leader())
    with first.paused(leader):
        time.sleep(0.2)
        second = launch(meta=shutil.copytree(tmp_path / "log", tmp_path / "copy"), **seldom)
        patiently(second.sql, "FLUSH")
    acknowledged = [(1,)]
    with contextlib.suppress(psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown):
        first.sql("INSERT INTO t VALUES (2)")
        acknowledged.append((2,))
    assert patiently(second.sql, "FLUSH", "SELECT * FROM t ORDER BY n") == acknowledged
    until(lambda: not is_running(leader.pid, first.folder), "the first coordinator has given up")
