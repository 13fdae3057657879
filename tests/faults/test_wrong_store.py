"""A coordinator with a wrong store isn't ready, so that a rollout halts before it has replaced the leader too."""

import shutil
import signal
import time
import urllib.error
import urllib.request

from harness import known_issue, shows_bug, until
from harness.cluster import with_flags


def restart_the_standby(launch, tmp_path, **flags):
    """As the Helm chart does, with an empty folder."""
    cluster = launch(workers=1, coordinators=2, meta=tmp_path / "log")
    leader = cluster.leader()
    [standby] = [node for node in cluster.nodes if node.role == "coordinator" and node is not leader]
    cluster.stop(standby, signal.SIGKILL)
    shutil.rmtree(standby.dir)
    cluster.spawn_node(with_flags(standby.argv, flags), "restarted")
    return cluster, standby


def is_ready(node):
    port = int(node.argv[node.argv.index("--port") + 1]) + 2
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{port}/ready").status == 200
    except urllib.error.URLError:
        return False


@known_issue("its check of readiness looks only at the commit log")
def test_a_coordinator_with_a_wrong_store_is_not_ready(launch, tmp_path):
    (tmp_path / "misspelt").mkdir()
    cluster, standby = restart_the_standby(launch, tmp_path, store=tmp_path / "misspelt")
    refusals = "SELECT 1 FROM seamline.nodes WHERE error LIKE '%its store is not this cluster%'"
    until(lambda: cluster.sql(refusals), "the leader has refused it")
    with shows_bug():
        assert not any(is_ready(standby) or time.sleep(0.1) for _ in range(30))


def test_a_coordinator_with_the_right_store_is_ready(launch, tmp_path):
    _, standby = restart_the_standby(launch, tmp_path)
    until(lambda: is_ready(standby), "it is ready")
