"""The proxies of `seamline chaos` hold up no node but a cut's victim. It takes minutes, so it runs with LONG_DRILLS."""

import contextlib
import os
import re
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness.cluster import BINARY

pytestmark = [
    pytest.mark.timed,
    pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS"),
]


def proxies_of(chaos):
    """The addresses at which its nodes dial each other."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            if int((process / "stat").read_text().rpartition(")")[2].split()[1]) == chaos.pid:
                argv = (process / "cmdline").read_text().split("\0")
                host, port = argv[argv.index("--peer-advertise") + 1].split(":")
                yield host, int(port)


@pytest.mark.parametrize("fault", ["DiallingCut", "Resize"])
def test_sound_workers_can_dial_each_other_while_many_dials_are_given_up(tmp_path, fault):
    """During the third fault each proxy gets dials that end at once, as a node's do that time out."""
    argv = [BINARY, "chaos", "--seed", "1", "--only", fault, "--faults", "3", "--keep", "--dir", tmp_path / "chaos"]
    report = tmp_path / "report"
    with report.open("w") as output, subprocess.Popen(argv, stdout=output, stderr=subprocess.STDOUT) as chaos:
        try:
            while "    3  " not in report.read_text() and chaos.poll() is None:
                time.sleep(0.02)
            proxies, end = list(proxies_of(chaos)), time.monotonic() + 5
            while time.monotonic() < end and chaos.poll() is None:
                for proxy in proxies * 20:
                    with contextlib.suppress(OSError):
                        socket.create_connection(proxy).close()
                time.sleep(0.1)
            chaos.wait(240)
        finally:
            chaos.terminate()
    victims = set(re.findall(r"^\d\d:[\d:.]+ +\d+  .*?(worker-\d+)", report.read_text(), re.MULTILINE))
    assert victims, report.read_text()
    logs = "".join(log.read_text() for log in (tmp_path / "chaos/logs").glob("coordinator-*.log"))
    assert not [it for it in re.findall(r"(worker-\d+) can't dial (worker-\d+)", logs) if victims.isdisjoint(it)]
