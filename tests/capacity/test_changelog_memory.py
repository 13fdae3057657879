"""The changes that are kept so that subscribers can resume count against a worker's memory."""

import pytest

from harness import in_background, known_issue, shows_bug
from harness.loads import USUAL
from harness.marks import long_drill
from harness.memory import TOLERANCE, mib_of, peak_of, resident_mib

MEMORY, VIEWS, CLIENTS = "256MiB", 500, 25


@long_drill
@pytest.mark.parametrize("subscribes", [False, pytest.param(True, marks=known_issue("nothing bounds those changes"))])
def test_views_that_have_had_a_subscriber_keep_a_worker_within_its_memory(launch, subscribes):
    """All subscribers have gone before the first change. Each commit changes 20 rows of each view."""
    cluster, allowed_mib = launch(**USUAL | {"memory": MEMORY}, workers=1), mib_of(MEMORY) * TOLERANCE
    cluster.sql(
        "CREATE TABLE t (id int PRIMARY KEY, g int, n bigint)",
        "INSERT INTO t SELECT i, i % 100, i FROM generate_series(1, 1000) i",
    )

    def create_views(client):
        for it in range(client, VIEWS, CLIENTS):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{it} AS SELECT g, sum(n + {it}) FROM t GROUP BY g")
            if subscribes:
                cluster.sql(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE v{it}", "FETCH 1 c", "CLOSE c")

    for creating in [in_background(create_views, client) for client in range(CLIENTS)]:
        creating.result()
    with peak_of(lambda: resident_mib(cluster.workers[0])) as peak_mib:
        for _ in range(250):
            if peak_mib[0] <= 1.2 * allowed_mib:
                cluster.sql("UPDATE t SET n = n + 1 WHERE id <= 20")
    # This test judges the peak itself, so the cluster's own watch must forget it.
    cluster.memory_watch.excesses()
    with shows_bug():
        assert peak_mib[0] <= allowed_mib
