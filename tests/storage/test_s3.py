"""Unlike SeaweedFS, a real S3 keeps delete markers, limits rates, fails for some keys, and expires tokens."""

import io
import signal
import time

import pyarrow.parquet as pq
import pytest

from harness import in_background, patiently, seamline, until
from harness.fake_s3 import FakeS3
from harness.releases import release_of_format_30

MARKERS_OF_A_MONTH = 2_600_000


@pytest.fixture
def s3(stack):
    return stack.enter_context(FakeS3())


def used_for_a_month(s3, launch):
    """A cluster whose bucket has a month's delete markers, before the live keys of each folder that has deletions."""
    cluster = launch(workers=1, coordinators=2, **s3.flags())
    cluster.sql("CREATE TABLE t (n int)", *["INSERT INTO t VALUES (0)"] * 60)
    until(lambda: not s3.keys(f"cluster/commits/{40:020}"), "old copies of the log's entries are deleted")
    until(lambda: s3.keys("cluster/commits/")[0] > f"cluster/commits/{40:020}", "all of them are")
    time.sleep(1)
    places = [f"commits/{2:020}-", f"takeovers/{2:020}-", "objects/0", "spares/0"]
    s3.markers = {f"cluster/{place}": MARKERS_OF_A_MONTH for place in places}
    s3.counts.clear()
    s3.aged_at = time.monotonic()
    return cluster


def assert_only_the_collector_has_met_markers(s3, leaders):
    """It reads a page of each folder when a leader begins, and then one a second."""
    assert s3.counts["marker pages commits"] == s3.counts["marker pages takeovers"] == 0
    most = time.monotonic() - s3.aged_at + leaders
    assert s3.counts["marker pages objects"] <= most and s3.counts["marker pages spares"] <= most


def assert_writes(cluster):
    patiently(cluster.sql, "FLUSH")
    patiently(cluster.sql, "INSERT INTO t VALUES (1)")
    assert patiently(cluster.sql, "SELECT count(*) FILTER (WHERE n = 0), max(n) FROM t") == [(60, 1)]


def test_no_failover_start_or_backup_passes_the_delete_markers(s3, launch, tmp_path):
    cluster = used_for_a_month(s3, launch)
    cluster.stop(cluster.leader(), signal.SIGKILL)
    assert_writes(cluster)
    cluster.join("newcomer")
    backup = seamline("backup", "--dir", cluster.folder, "--to", tmp_path, env=cluster.environment)
    assert backup.returncode == 0 and any((tmp_path / "spares").iterdir()), backup.stderr
    cluster.kill()
    cluster.start()
    assert_writes(cluster)
    oldest = s3.keys("cluster/commits/")[0]
    until(lambda: oldest not in s3.objects, "the new leader trims the copies too")
    assert_only_the_collector_has_met_markers(s3, leaders=3)


def test_no_upgrade_passes_the_delete_markers(s3, launch):
    with release_of_format_30():
        cluster = used_for_a_month(s3, launch)
        cluster.kill()
    oldest = s3.keys("cluster/commits/")[0]
    s3.counts.clear()
    cluster.start()
    assert_writes(cluster)
    cluster.pass_commits(10)
    until(lambda: oldest not in s3.objects, "the earlier release's copies are trimmed")
    assert_only_the_collector_has_met_markers(s3, leaders=2)


def test_a_lost_log_is_noticed_and_rebuilt_without_a_pass_over_the_markers(s3, launch):
    """A listing from the log's own end is begun too, and dropped."""
    cluster = used_for_a_month(s3, launch)
    cluster.kill()
    cluster.flags["meta"] += "-empty"
    places = ["--store", cluster.flags["store"], "--meta", cluster.flags["meta"]]
    lone = seamline(
        "coordinator", "--name=c", "--port=0", "--dir", cluster.folder / "c", *places, env=cluster.environment
    )
    assert lone.returncode == 1 and "rebuild-log" in lone.stderr
    rebuild = seamline("rebuild-log", *places, "--old-site-is-off", env=cluster.environment)
    assert rebuild.returncode == 0, rebuild.stderr
    cluster.start()
    assert_writes(cluster)
    assert sum(count for name, count in s3.counts.items() if name.startswith("marker pages")) < 500


@pytest.mark.parametrize("point", [b"99999999", b"garbled"])
def test_a_wrong_trim_point_hides_no_lost_log(s3, launch, point):
    cluster = launch(workers=1, **s3.flags())
    cluster.pass_commits(5)
    cluster.kill()
    s3.put("cluster/trim/point", point)
    cluster.flags["meta"] += "-empty"
    places = ["--store", cluster.flags["store"], "--meta", cluster.flags["meta"]]
    rebuild = seamline("rebuild-log", *places, "--old-site-is-off", env=cluster.environment)
    assert "It is now at" in rebuild.stdout and len(s3.keys("cluster/commits/")) == 1, rebuild.stderr
    cluster.start()


def test_no_key_is_deleted_that_never_existed(s3, launch):
    written, deleted = set(), set()
    s3.fails = lambda method, key: {"PUT": written, "DELETE": deleted}.get(method, set()).add(key)
    cluster = launch(workers=1, **s3.flags())
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", *(f"INSERT INTO t VALUES (1, {n})" for n in range(100)))
    until(lambda: len(s3.keys("cluster/objects/")) < 60 > len(s3.keys("cluster/spares/")), "the garbage is gone")
    cluster.kill()
    cluster.start()
    assert deleted <= written


def add_garbage(s3, count):
    """Returns a function that gives what is left of it."""
    for number in range(count):
        s3.put(f"cluster/objects/0-7-{number}", b"garbage")
    return lambda: s3.keys("cluster/objects/0-7-")


def test_slow_down_on_a_bulk_delete_adds_few_requests(s3, launch):
    cluster = launch(workers=1, **s3.flags())
    cluster.sql("CREATE TABLE t (n int)")
    s3.write_rate, left = 700, add_garbage(s3, 10_000)
    s3.counts.clear()
    until(lambda: cluster.sql("INSERT INTO t VALUES (1)") or time.sleep(0.5) or not left(), "the garbage is gone")
    print(s3.counts)
    assert s3.counts["throttled"] and s3.counts["POST "] < 1000 and s3.counts["DELETE objects"] == 0
    assert not cluster.logged("garbage will be collected later")


def test_keys_that_fail_in_a_bulk_delete_hold_up_no_others(s3, launch):
    cluster, once = launch(workers=1, **s3.flags()), {f"cluster/objects/0-7-{n}" for n in range(1, 6000, 50)}

    def fails(method, key):
        if method == "DELETE" and key in once:
            once.remove(key)
            return 500, "InternalError"
        return (403, "AccessDenied") if (method, key) == ("DELETE", "cluster/objects/0-7-0") else None

    s3.fails, left = fails, add_garbage(s3, 6000)
    until(lambda: cluster.sql("FLUSH") or left() == ["cluster/objects/0-7-0"], "all else is gone")
    assert s3.counts["DELETE objects"] == 0


@pytest.mark.parametrize(
    "failure", [(500, "InternalError"), (400, "RequestTimeout"), (400, "KMS.ThrottlingException")], ids=str
)
def test_a_passing_failure_of_some_keys_is_not_damage(s3, launch, failure):
    cluster = launch(workers=1, **s3.flags())
    cluster.sql("CREATE TABLE t AS SELECT n, md5(n::text) AS word FROM generate_series(1, 3000) n")
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    cluster.sql("FLUSH")
    old = set(s3.keys("cluster/objects/")) - {"cluster/objects/probe"}
    s3.fails = lambda method, key: failure if method == "GET" and key in old else None
    count = in_background(patiently, cluster.value, "SELECT count(DISTINCT word) FROM t")
    time.sleep(15)
    assert not count.done(), count.result()
    s3.fails = lambda method, key: None
    assert count.result() == 3000 and not cluster.logged("is unreadable")


def test_a_token_that_cannot_be_refreshed_is_used_while_it_is_valid(s3, launch):
    cluster = launch(workers=1, external="s3://bucket/lake", **s3.flags(is_signed=True))
    cluster.sql("CREATE TABLE t (n int)", "COPY t TO 's3://bucket/lake/before.parquet'")
    s3.gives_credentials = False
    until(lambda: s3.counts["refused credentials"] > 5, "refreshes fail")
    cluster.sql(
        "SET statement_timeout = '20s'", "INSERT INTO t VALUES (1)", "COPY t TO 's3://bucket/lake/after.parquet'"
    )
    assert not cluster.logged("the store failed")


def test_an_export_has_parts_of_one_size(s3, launch):
    """R2 takes no others."""
    cluster = launch(workers=1, memory="256MiB", external="s3://bucket/lake", **s3.flags())
    cluster.sql("COPY (SELECT n, md5(n::text) FROM generate_series(1, 700000) n) TO 's3://bucket/lake/out.parquet'")
    *parts, last = s3.part_sizes["lake/out.parquet"]
    assert len(parts) >= 3 and len(set(parts)) == 1 and last <= parts[0]
    assert pq.read_table(io.BytesIO(s3.objects["lake/out.parquet"][0]))["n"].to_pylist() == list(range(1, 700001))
