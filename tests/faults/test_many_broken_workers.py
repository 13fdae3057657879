"""More workers fail at once than may be left out on suspicion."""

from harness import patiently, seconds_until
from harness.bucket import Bucket
from harness.relay import Relay

UPSERT = "INSERT INTO t SELECT generate_series(1, 100)"


def test_commits_go_on_when_two_of_four_workers_lose_the_store(stack, launch):
    bucket = stack.enter_context(Bucket())
    cluster = launch(workers=4, threads=1, **bucket.flags())
    relay = stack.enter_context(Relay(bucket.port))
    for name in "worker-2", "worker-3":
        cluster.restart(name, {"AWS_ENDPOINT": relay.endpoint})
    patiently(cluster.sql, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)")
    relay.drops = lambda *_: True
    took = seconds_until(lambda: cluster.sql(UPSERT), 120)
    assert took and patiently(cluster.value, "SELECT count(*) FROM t") == 100
    assert took < 10
