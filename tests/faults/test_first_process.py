"""A node may be the first process of a container, which gets no signal that it doesn't handle."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import PATIENCE_S, until
from harness.cluster import with_flags

AS_FIRST = ["unshare", "--user", "--map-root-user", "--pid", "--kill-child"]


def test_sigterm_ends_a_coordinator_that_is_the_first_process(launch):
    if subprocess.run([*AS_FIRST, "true"], capture_output=True).returncode:
        pytest.skip("this system gives no namespace of process ids")
    cluster = launch(workers=1)
    argv = with_flags(cluster.node("coordinator-0").argv, {"name": "first", "dir": cluster.folder / "first", "port": 0})
    parent = cluster.spawn_node([*AS_FIRST, *argv], "first")
    until(lambda: cluster.value("SELECT count(*) FROM seamline.nodes WHERE name = 'first'"), "it stands by")
    assert " pid=1 " in (cluster.folder / "first.log").read_text()
    os.kill(int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text()), signal.SIGTERM)
    assert parent.wait(PATIENCE_S) == 0
