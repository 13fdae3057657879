"""Files of the store whose reads never end hold up nothing but what needs them."""

import os
import time

import pytest

from harness import in_background, known_issue, shows_bug, until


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


@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS")
@known_issue("reads that hang under backfills keep the turns that all backfills share", strict=False)
def test_many_files_that_hang_under_backfills_stop_no_other_view(launch):
    cluster = launch(workers=1, threads=2, barrier_interval="250ms")

    def fill(table, rows):
        before = set(cluster.files("store/objects"))
        cluster.sql(f"CREATE TABLE {table} (id int PRIMARY KEY, word text)")
        cluster.sql(f"INSERT INTO {table} SELECT n, md5(n::text) FROM generate_series(1, {rows}) n")
        time.sleep(6)  # Merges end.
        return set(cluster.files("store/objects")) - before

    fill("sound", 200_000)
    files = fill("cold", 1_000_000)
    cluster.kill()
    cluster.wipe_node_folders()
    for file in files:
        if file.exists() and file.stat().st_size > 300_000:
            hang(file)
    cluster.start()
    for digit in range(6):
        cluster.create_view(f"stuck{digit}", f"SELECT count(*) FROM cold WHERE word LIKE '%{digit}%'")
        time.sleep(1)
    creating = in_background(cluster.sql, "CREATE MATERIALIZED VIEW small AS SELECT max(word) FROM sound")
    with shows_bug():
        until(creating.done, "it is built")
    creating.result()
