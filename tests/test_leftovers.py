"""A temporary table goes with its session, however that ends."""

import signal

from harness import known_issue, patiently, shows_bug, until


@known_issue("temporary tables outlast a drain")
def test_a_drain_leaves_no_temporary_table(launch):
    cluster = launch(workers=2)
    with cluster.connect(1) as session:
        session.execute("CREATE TEMP TABLE scratch AS SELECT generate_series(1, 1000) n")
        cluster.stop(cluster.workers[1], signal.SIGTERM)
    with shows_bug():
        until(lambda: not patiently(cluster.sql, "SELECT name FROM seamline.storage"), "its rows are gone")
