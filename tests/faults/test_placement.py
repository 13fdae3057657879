"""Where partitions lie, with second homes."""

import itertools
import re
import signal
from urllib.request import urlopen

from harness import until
from harness.cluster import patiently

QUERY = "SELECT id % 7 AS k, count(*) AS n FROM t GROUP BY 1"


def test_workers_that_join_from_another_zone_go_between_the_others_and_outlast_their_zone(launch):
    cluster = launch(workers=2, zones=1, second_homes="on", partitions=16)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 2000)")
    cluster.create_view("v", QUERY, rate=0)
    founders = cluster.workers
    newcomers = [cluster.start_newcomer(name, zone="far") for name in ("far-0", "far-1")]
    until(lambda: len(cluster.shares()) == 4, "all have their shares")

    def ring():
        owners = [scan.worker for scan in patiently(cluster.scans, "v")]
        return len(set(owners)) == 4 and [a for a, b in itertools.pairwise(owners + owners[:1]) if a != b]

    assert "".join(name[0] for name in until(ring, "all have scans")) in ("fwfw", "wfwf")

    cluster.set_rate(500, "v")
    for node in founders:
        cluster.stop(node, signal.SIGKILL)
    for node in newcomers:
        node.role, node.pid = "worker", node.process.pid
    cluster.nodes += newcomers
    patiently(cluster.await_ready, "v")
    assert patiently(cluster.sql, "SELECT * FROM v ORDER BY k") == patiently(cluster.sql, f"{QUERY} ORDER BY 1")


def test_a_second_home_keeps_its_copies_through_a_restart(launch):
    cluster = launch(workers=2, second_homes="on", environment={"SEAMLINE_LOG": "info,seamline_node=debug"})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, v text)")
    cluster.sql("INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 40000) i")

    def fetched_bytes():
        log = cluster.folder / f"{cluster.workers[0].name}.log"
        before = log.read_text().count("followed")
        until(lambda: log.read_text().count("followed") >= before + 2, "it has caught up")
        with urlopen(f"{cluster.workers[0].http}/metrics") as metrics:
            return float(re.search(r'cache_read_bytes_total\{from="bucket"\} (\S+)', metrics.read().decode())[1])

    assert fetched_bytes() > 300_000
    cluster.kill()
    cluster.start()
    cluster.pass_commits(5)
    assert fetched_bytes() < 100_000
