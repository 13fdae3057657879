"""Files of the store whose reads never end hold up nothing but what needs them."""

import os
import re
import time
from concurrent import futures

import pytest

from harness import in_background, known_issue, shows_bug, until
from harness.bucket import Bucket

STUCK = "SELECT count(*) FROM cold WHERE word LIKE '%{}%'"
LARGE_PUT = re.compile(rb"^PUT (\S+/objects/\S+) .*?content-length: \d{7}", re.S)


def hang(file):
    file.unlink()
    os.mkfifo(file)


def test_a_spare_that_hangs_is_made_again(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (id int)")
    catalogs = (cluster.folder / "store/spares").glob(f"*-{2**32 - 1}-*")
    hang(spare := max(catalogs, key=lambda file: int(file.name.rsplit("-")[-1])))
    time.sleep(20)  # A pass begins, and meets it.
    until(spare.is_file, "it is a file again")


def launch_with_a_sound_table(launch, **flags):
    cluster = launch(workers=1, threads=2, barrier_interval="250ms", **flags)
    fill(cluster, "sound", 200_000)
    return cluster


def fill(cluster, table, rows):
    cluster.sql(f"CREATE TABLE {table} (id int PRIMARY KEY, word text)")
    cluster.sql(f"INSERT INTO {table} SELECT n, md5(n::text) FROM generate_series(1, {rows}) n")
    time.sleep(6)  # Merges end.


def build_beside_stuck_views(cluster, stuck_count, delay=0):
    """Starts the cluster, and so many views on `cold`. Returns the creation of one on `sound`, after a `delay`."""
    cluster.start()
    for number in range(stuck_count):
        cluster.create_view(f"stuck{number}", STUCK.format(number))
        time.sleep(1)
    time.sleep(delay)
    return in_background(cluster.sql, "CREATE MATERIALIZED VIEW small AS SELECT max(word) FROM sound")


def assert_the_stuck_view_ends(cluster):
    cluster.await_ready("stuck0")
    assert cluster.value("SELECT * FROM stuck0") == cluster.value(STUCK.format(0))


def with_hung_files(launch):
    """A cluster that is down and has no caches, and the contents of the files of `cold`, which hang."""
    cluster = launch_with_a_sound_table(launch)
    before = set(cluster.files("store/objects"))
    fill(cluster, "cold", 1_000_000)
    cluster.kill()
    cluster.wipe_node_folders()
    files = set(cluster.files("store/objects")) - before
    contents = {file: file.read_bytes() for file in files if file.stat().st_size > 300_000}
    for file in contents:
        hang(file)
    return cluster, contents


def test_many_files_that_hang_under_a_few_backfills_stop_no_other_view(launch):
    cluster, contents = with_hung_files(launch)
    creating = build_beside_stuck_views(cluster, 3)
    until(creating.done, "it is built")
    creating.result()
    for file, content in contents.items():
        (sound := cluster.folder / "sound").write_bytes(content)
        sound.replace(file)
    assert_the_stuck_view_ends(cluster)


def test_many_objects_that_hang_in_a_bucket_under_backfills_stop_no_other_view(stack, launch):
    bucket, large = stack.enter_context(Bucket()), set()
    cluster = launch_with_a_sound_table(launch, **bucket.flags())
    bucket.drops = lambda _, data, __: large.update(LARGE_PUT.findall(data[:2000]))
    fill(cluster, "cold", 3_000_000)
    cluster.kill()
    cluster.wipe_node_folders()
    assert large
    bucket.drops = lambda _, data, __: data.startswith(b"GET /") and data.split()[1] in large
    creating = build_beside_stuck_views(cluster, 3)
    until(creating.done, "it is built")
    creating.result()
    bucket.drops = lambda *_: False
    assert_the_stuck_view_ends(cluster)


@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS")
@known_issue("steps that wait for hung objects keep their slots", strict=False)
def test_many_files_that_hang_under_backfills_stop_no_other_view(launch):
    creating = build_beside_stuck_views(with_hung_files(launch)[0], 6)
    with shows_bug():
        until(creating.done, "it is built")
    creating.result()


@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS")
@known_issue("a read that has hung once goes on waiting behind those that hang for good", strict=False)
def test_a_backfill_goes_on_once_its_own_objects_no_longer_hang(stack, launch):
    bucket, large = stack.enter_context(Bucket()), {"sound": set(), "cold": set()}
    cluster = launch(workers=1, threads=2, barrier_interval="250ms", **bucket.flags())
    for table, rows in ("sound", 200_000), ("cold", 3_000_000):
        bucket.drops = lambda _, data, __, paths=large[table]: paths.update(LARGE_PUT.findall(data[:2000]))
        fill(cluster, table, rows)
    cluster.kill()
    cluster.wipe_node_folders()
    hung = large["sound"] | large["cold"]
    bucket.drops = lambda _, data, __: data.startswith(b"GET /") and data.split()[1] in hung
    creating = build_beside_stuck_views(cluster, 3, delay=8)
    time.sleep(12)  # Its reads are judged to hang.
    hung -= large["sound"]
    is_built = bool(futures.wait([creating], timeout=60).done)
    hung.clear()
    with shows_bug():
        assert is_built
    creating.result()
