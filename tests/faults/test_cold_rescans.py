"""A view that scans a table which no cache has is to trail, and to hold up no other write."""

import threading
import time

from harness import Cluster, in_background, patiently
from harness.fake_s3 import FakeS3
from harness.marks import known_issue, shows_bug


@known_issue("a rescan over a narrow path to the bucket is stopped only after ten seconds or more")
def test_a_cold_rescan_stops_no_writes_to_an_unrelated_table():
    """The nodes restart with empty folders. The bucket gives 5 MB a second, and the join's large side has about 100."""
    with (
        FakeS3() as s3,
        Cluster(**s3.flags(), workers=2, partitions=8, memory="1GiB", barrier_interval="250ms") as cluster,
    ):
        cluster.sql(
            "CREATE TABLE big (id bigint PRIMARY KEY, g int, v text)",
            "CREATE TABLE small (g int PRIMARY KEY, w int)",
            "CREATE TABLE other (n int)",
            "INSERT INTO small SELECT i, i FROM generate_series(0, 999) i",
        )
        text = "md5(i::text) || md5(i::text || 'a') || md5(i::text || 'b')"
        for at in range(0, 1_500_000, 250_000):
            cluster.sql(f"INSERT INTO big SELECT i, i % 1000, {text} FROM generate_series({at}, {at + 249_999}) i")
        cluster.sql(
            "CREATE MATERIALIZED VIEW v AS SELECT w, count(*), sum(length(v)) FROM big JOIN small USING (g) GROUP BY w"
        )
        cluster.pass_commits(3)
        cluster.kill()
        cluster.wipe_node_folders()
        real, link = s3.answer, threading.Lock()

        def answer(method, *request):
            response = real(method, *request)
            time.sleep(0.03)
            if method == "GET" and len(response[2]) > 20_000:
                with link:
                    time.sleep(len(response[2]) / 5e6)
            return response

        s3.answer = answer
        cluster.start()
        patiently(cluster.sql, "INSERT INTO other VALUES (0)")
        in_background(cluster.sql, "UPDATE small SET w = -1 WHERE g = 5")
        waits = []
        while sum(waits) < 20:
            began = time.monotonic()
            patiently(cluster.sql, "INSERT INTO other VALUES (1)")
            waits.append(time.monotonic() - began)
        with shows_bug():
            assert max(waits) < 5
