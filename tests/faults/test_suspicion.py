"""What ails most workers at once is laid to the service, and moves no partitions while commits go on."""

import time

import pytest

from harness import patiently, seconds_until, until
from harness.bucket import Bucket
from harness.relay import Relay


@pytest.mark.timed
def test_most_workers_keep_their_partitions_until_they_stop_commits(stack, launch):
    """Two of three reach the bucket by one gateway. That first drops their pings, and then everything."""
    bucket = stack.enter_context(Bucket())
    cluster, gateway = launch(**bucket.flags()), stack.enter_context(Relay(bucket.port))
    for name in "worker-1", "worker-2":
        cluster.restart(name, environment={"AWS_ENDPOINT": gateway.endpoint})
    until(lambda: len(cluster.shares()) == 3, "all have partitions")
    patiently(cluster.sql, "CREATE TABLE t (id int PRIMARY KEY)")
    insert = "INSERT INTO t SELECT generate_series(1, {}) ON CONFLICT DO NOTHING"

    gateway.drops = lambda _, data, __: data.startswith(b"HEAD /bucket/cluster/probes/")
    until(lambda: cluster.logged("is suspect") or cluster.logged("is left out"), "the leader has a verdict")
    time.sleep(1)
    assert len(cluster.shares()) == 3, cluster.states()
    assert any("2 of 3 workers are suspect" in (error or "") for *_, error in cluster.states())
    cluster.sql(insert.format(100))

    gateway.drops = lambda *_: True
    assert seconds_until(lambda: cluster.sql(insert.format(200)), 30) is not None, cluster.states()
    gateway.drops = lambda *_: False
    until(lambda: len(cluster.shares()) == 3, "both are back")
