"""The mark of a known issue excuses the one failure that shows its bug, and nothing else."""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness.cluster import BINARY

MARKED_TESTS = """
import os, signal, pytest
from harness import Cluster, known_issue, refused, shows_bug, until
from harness.processes import is_running

pytestmark = known_issue("a view is late", strict=False)

@pytest.fixture
def cluster():
    with Cluster(workers=1) as cluster:
        yield cluster

def test_excused_assertion():
    with shows_bug():
        assert 6 <= 5

def test_excused_lack_of_an_error():
    with shows_bug(), refused("22012"):
        pass

def test_excused_sqlstate(cluster):
    with shows_bug("22012"):
        cluster.sql("SELECT 1 / 0")

def test_failing_assertion_outside():
    assert 6 <= 5

def test_failing_assertion_where_an_error_is_expected():
    with shows_bug("22012"):
        assert 6 <= 5

def test_failing_other_sqlstate(cluster):
    with shows_bug("54000"):
        cluster.sql("SELECT 1 / 0")

def test_failing_dead_node(cluster):
    os.kill(pid := cluster.workers[0].pid, signal.SIGKILL)
    until(lambda: not is_running(pid, cluster.folder), "it has exited")
    with shows_bug():
        assert 6 <= 5
"""


def test_the_mark_excuses_only_what_shows_the_bug(tmp_path):
    (tmp_path / "test_marked.py").write_text(MARKED_TESTS)
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1]), "SEAMLINE": str(BINARY)}
    argv = [sys.executable, "-m", "pytest", "-q", "-rfEx", "--tb=no"]
    summary = subprocess.run(argv, cwd=tmp_path, env=environment, capture_output=True, text=True).stdout
    failed = set(re.findall(r"^(?:FAILED|ERROR) \S+::(\w+)", summary, re.MULTILINE))
    excused = set(re.findall(r"^XFAIL \S+::(\w+)", summary, re.MULTILINE)) - failed
    assert failed == set(re.findall(r"test_failing_\w+", MARKED_TESTS)), summary
    assert excused == set(re.findall(r"test_excused_\w+", MARKED_TESTS)), summary
