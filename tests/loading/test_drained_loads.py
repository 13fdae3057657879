"""A load from files goes on, or starts over, when another worker leaves."""

import signal
import threading
import time

from harness import LAGGING_COMMITS, PATIENCE_S, in_background, known_issue, patiently, shows_bug
from harness.marks import long_drill


@long_drill
@known_issue("the load is thrown away", strict=False)
def test_a_load_into_a_keyed_table_outlasts_a_worker_that_leaves_at_its_end(launch, folder):
    """The notice of a skipped row tells that the file has been read. Commits are a second apart."""
    cluster = launch(workers=3, external=folder, barrier_interval="100ms", **LAGGING_COMMITS)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY)")
    (folder / "ids.csv").write_text("bad\n" + "".join(f"{id}\n" for id in range(1000)))
    has_read = threading.Event()

    def drain():
        assert has_read.wait(PATIENCE_S)
        time.sleep(0.1)
        cluster.stop(cluster.workers[2], signal.SIGTERM)

    with cluster.connect() as connection:
        connection.add_notice_handler(lambda _: has_read.set())
        draining = in_background(drain)
        try:
            with shows_bug("57P03"):
                connection.execute(f"COPY t FROM '{folder}/ids.csv' (FORMAT csv, ON_ERROR ignore)")
        finally:
            draining.result(PATIENCE_S)
    assert patiently(cluster.value, "SELECT count(*) FROM t") == 1000
