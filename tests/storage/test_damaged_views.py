"""All views that rest on a damaged object are built again at once, and no rows that can't be read pass for none."""

import signal
from collections import Counter
from pathlib import Path

import pytest

from clients.test_subscribe import Subscriber
from harness import outcome, patiently, refused, seamline, until
from harness.bucket import Bucket
from harness.releases import release_of_format_33
from storage.test_damage import flip_bits, harming_what_is_stored, insert_secrets

#: A record of the write-ahead log is written for 64 arrangements or more.
VIEW_COUNT = 70
#: The upkeep of the first reads no state, and that of the second does.
FILTER = "SELECT k, x FROM t WHERE x > -{}"
MAXIMUM = "SELECT g, max(x + {}) FROM t GROUP BY g"
LOGS_FOLDS = {"SEAMLINE_LOG": "info,seamline_store::state::wal=debug"}
RECORD_IS_LOST = "a record of the write-ahead log can't be read"


def create_views(cluster, query, count=VIEW_COUNT, **others):
    views = {f"v{number}": query.format(number) for number in range(count)} | others
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, g int, x int, spare int)", "CREATE INDEX ON t (spare)")
    cluster.sql(
        "SET background_ddl = true", *(f"CREATE MATERIALIZED VIEW {name} AS {it}" for name, it in views.items())
    )
    await_all_ready(cluster)
    return views


def insert_rows(cluster):
    cluster.sql("INSERT INTO t SELECT i, i % 20, i, i FROM generate_series(1, 60) i")


def await_all_ready(cluster):
    unready = "SELECT name FROM seamline.views WHERE state <> 'ready'"
    until(lambda: not patiently(cluster.sql, unready), "all views and indexes are ready")


def assert_exact(cluster, views):
    await_all_ready(cluster)
    with cluster.connect() as connection:
        for name, query in views.items():
            expected = Counter(connection.execute(query))
            assert expected and Counter(connection.execute(f"SELECT * FROM {name}")) == expected, name


def generations(cluster):
    return len(cluster.logged("starts from epoch"))


def ordinary_objects(cluster):
    """Those that have no metadata replica."""
    store = cluster.folder / "store"
    return {
        path
        for path in (store / "objects").iterdir()
        if path.name != "probe" and not (store / "spares" / path.name).exists()
    }


def crash_with_a_damaged_record(cluster):
    """Flips a bit of the record with the last commit's changes to all views and an index. Returns what puts it back."""
    earlier = ordinary_objects(cluster)
    insert_rows(cluster)
    cluster.kill()
    record = max(ordinary_objects(cluster) - earlier, key=lambda path: path.stat().st_size)
    data = bytearray(sound := record.read_bytes())
    data[len(data) // 2] ^= 1
    record.write_bytes(data)
    cluster.wipe_node_folders()
    return lambda: record.write_bytes(sound)


def recover(cluster):
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    assert cluster.logged(RECORD_IS_LOST)


def assert_leaves_no_damage(cluster, tmp_path):
    await_all_ready(cluster)
    assert cluster.sql("SELECT k FROM t WHERE spare = 3") == [(3,)]
    backup = seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups")
    assert (backup.returncode, backup.stderr) == (0, "")


# A record of the write-ahead log


@pytest.mark.parametrize("workers", [1, 3])
def test_views_that_are_built_after_a_record_was_lost_have_all_rows(launch, workers):
    """The older views had no rows before that record. A new view on the table would start from one of them."""
    cluster = launch(workers=workers, partitions=6)
    views = create_views(cluster, FILTER, highest="SELECT max(x) FROM v0")
    crash_with_a_damaged_record(cluster)
    recover(cluster)
    new = {
        "on_table": "SELECT k FROM t WHERE x > 0",
        "on_view": "SELECT count(*) FROM v1",
        "on_index": "SELECT a.k FROM t a JOIN t b USING (spare)",
    }
    cluster.sql(*(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in new.items()))
    assert_exact(cluster, views | new)
    cluster.sql("DELETE FROM t WHERE k > 30")
    assert_exact(cluster, views | new)


def test_a_damaged_record_of_many_views_costs_one_recovery(launch):
    cluster = launch(workers=1, partitions=4)
    views = create_views(cluster, MAXIMUM)
    crash_with_a_damaged_record(cluster)
    before = generations(cluster)
    recover(cluster)
    cluster.sql("INSERT INTO t VALUES (1000, 1, 1)")
    assert_exact(cluster, views)
    assert generations(cluster) == before + 2, "one for the restart, and one for the damage"
    assert len(cluster.logged(RECORD_IS_LOST)) == 1, "the second generation has waited for the record again"


def test_an_alter_table_and_a_replacement_store_nothing_of_a_lost_record(launch, tmp_path):
    cluster = launch(workers=1, partitions=4)
    views = create_views(cluster, FILTER)
    crash_with_a_damaged_record(cluster)
    recover(cluster)
    cluster.sql("ALTER TABLE t ALTER spare TYPE bigint")
    await_all_ready(cluster)
    subscriber = Subscriber("v0")
    assert len(subscriber.catch_up(cluster)) == 60
    views["v0"] = "SELECT k, x FROM t WHERE x > 30"
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v0 AS {views['v0']}")
    assert len(subscriber.catch_up(cluster)) == 30
    assert_exact(cluster, views)
    assert_leaves_no_damage(cluster, tmp_path)


def alter_an_indexed_column(cluster, _):
    cluster.sql("ALTER TABLE t ALTER spare TYPE bigint")


def replace_a_subscribed_view(cluster, views):
    with refused("XX001"):
        Subscriber("v0").catch_up(cluster)
    views["v0"] = "SELECT k, x FROM t WHERE x > 30"
    cluster.sql("SET seed_views = off", f"CREATE OR REPLACE MATERIALIZED VIEW v0 AS {views['v0']}")


@pytest.mark.parametrize("change", [alter_an_indexed_column, replace_a_subscribed_view])
def test_views_in_which_format_33_has_stored_a_stand_in_for_a_record_are_built_again(launch, tmp_path, change):
    with release_of_format_33():
        cluster = launch(workers=1, partitions=4)
        views = create_views(cluster, FILTER)
        put_back = crash_with_a_damaged_record(cluster)
        recover(cluster)
        change(cluster, views)
        put_back()
        cluster.pass_commits(24)
        assert "XX001" in seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "failed").stderr
        cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    views["on_index"] = "SELECT a.k FROM t a JOIN t b USING (spare)"
    cluster.sql(f"CREATE MATERIALIZED VIEW on_index AS {views['on_index']}")
    assert_exact(cluster, views)
    assert_leaves_no_damage(cluster, tmp_path)


def test_an_upgrade_that_meets_a_damaged_record_builds_its_views_again(launch):
    with release_of_format_33():
        cluster = launch(workers=1, partitions=4)
        views = create_views(cluster, FILTER, counted="SELECT count(*) FROM v0")
        crash_with_a_damaged_record(cluster)
    recover(cluster)
    assert_exact(cluster, views)


def fail_reads(bucket, is_affected, fault, methods):
    """Has the bucket answer requests for the affected paths with the status `fault`, or not at all."""

    def fail(connection, data, is_request):
        if is_request and data.startswith(methods) and is_affected(data.split()[1].decode()):
            if fault != "hang":
                connection.client.sendall(
                    f"HTTP/1.1 {fault} No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode()
                )
            return True

    bucket.drops = fail


@pytest.mark.parametrize("fault", [403, 404, "hang"])
def test_a_dead_workers_record_that_cannot_be_read_for_a_while_stops_no_commits_and_leaves_no_damage(
    stack, launch, fault
):
    """The table's rows are in the same object, so the views can be built only once the bucket is well again."""
    bucket, written = stack.enter_context(Bucket()), set()
    cluster = launch(**bucket.flags(), workers=2, partitions=4)
    views = create_views(cluster, FILTER)

    def is_affected(path):
        return path in written and not path.endswith("/probe") and path.replace("/objects/", "/spares/") not in written

    bucket.delay = lambda method, path: method == "PUT" and "/commits/" not in path and written.add(path)
    fail_reads(bucket, is_affected, fault, b"GET /")  # The leader must still find the new objects.
    insert_rows(cluster)
    bucket.delay = lambda *_: None
    fail_reads(bucket, is_affected, fault, (b"GET /", b"HEAD /"))
    cluster.stop(cluster.workers[1], signal.SIGKILL)
    patiently(cluster.sql, "CREATE TABLE IF NOT EXISTS other (n int)")
    assert cluster.logged(RECORD_IS_LOST)
    written.clear()
    views["fresh"] = "SELECT count(*) FROM v0"
    await_all_ready(cluster)
    cluster.sql(f"CREATE MATERIALIZED VIEW fresh AS {views['fresh']}")
    assert_exact(cluster, views)


# An ordinary object


def restart_with_harmed_runs(cluster, harm):
    """Harms the objects of a fold of the write-ahead log, which have runs of all views and none of the table."""
    insert_rows(cluster)
    earlier = ordinary_objects(cluster)
    until(
        lambda: cluster.sql("FLUSH") or len(cluster.logged("folded the write-ahead log")) == len(cluster.workers),
        "all have folded",
    )
    cluster.pass_commits(2)
    cluster.kill()
    for path in ordinary_objects(cluster) - earlier:
        if path.stat().st_size > 3000:  # A merge may have moved the table's few rows to an object of their own.
            harm(path)
    cluster.wipe_node_folders()
    cluster.start()
    patiently(cluster.sql, "FLUSH")


@pytest.mark.parametrize(("harm", "workers"), [(Path.unlink, 2), (flip_bits, 1)], ids=["lost", "flipped"])
def test_a_damaged_object_of_many_views_costs_no_recovery(launch, harm, workers):
    """The filter's upkeep never reads that object."""
    cluster = launch(workers=workers, partitions=4, environment=LOGS_FOLDS)
    views = create_views(cluster, MAXIMUM, filtered=FILTER.format(0))
    restart_with_harmed_runs(cluster, harm)
    before = generations(cluster)
    cluster.sql("INSERT INTO t SELECT 100 + i, i, 100 FROM generate_series(0, 19) i")
    assert cluster.logged("views have met damage")
    with cluster.connect() as connection:
        until(lambda: outcome(connection, "SELECT * FROM filtered").sqlstate is None, "the filter has been built again")
    assert_exact(cluster, views)
    assert generations(cluster) == before


@pytest.mark.parametrize(
    ("damaged", "query"),
    [
        (
            "MATERIALIZED VIEW old AS SELECT id, word FROM secrets WHERE id > -2",
            "SELECT id, word FROM secrets WHERE id > -1",
        ),
        ("MATERIALIZED VIEW old AS SELECT id, upper(word) FROM secrets", "SELECT max(upper) FROM old"),
        ("INDEX old ON secrets (word)", "SELECT a.id FROM secrets a JOIN secrets b USING (word)"),
    ],
    ids=["its seed", "its upstream", "its index"],
)
def test_a_view_can_be_created_beside_a_damaged_one_that_it_would_read(launch, damaged, query):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)")
    insert_secrets(cluster, 0)
    with harming_what_is_stored(cluster, flip_bits):
        cluster.sql(f"CREATE {damaged}")
    patiently(cluster.sql, "FLUSH")
    cluster.sql("SET broadcast_joins = never", f"CREATE MATERIALIZED VIEW new AS {query}")
    assert_exact(cluster, {"new": query})
    assert cluster.logged("is damaged")


@pytest.mark.parametrize("harm", [Path.unlink, flip_bits], ids=["lost", "flipped"])
def test_the_views_in_an_object_where_a_query_has_met_damage_are_listed_until_it_is_put_back(launch, harm):
    """The view on one of them has rows of its own, and can be read."""
    cluster, sound = launch(workers=2, partitions=4, environment=LOGS_FOLDS), {}
    views = create_views(cluster, FILTER)
    cluster.sql(
        "CREATE VIEW plain AS SELECT * FROM v1", "CREATE MATERIALIZED VIEW empty AS SELECT k FROM v1 WHERE x < 0"
    )
    restart_with_harmed_runs(cluster, lambda path: (sound.update({path: path.read_bytes()}), harm(path)))

    with cluster.connect() as connection:
        damaged = {name for name in [*views, "plain", "empty"] if outcome(connection, f"SELECT * FROM {name}").sqlstate}
    assert damaged and "empty" not in damaged
    listed = "SELECT name FROM seamline.unreadable"
    until(lambda: {name for [name] in cluster.sql(listed)} == damaged, "just those are listed")
    for path, content in sound.items():
        path.write_bytes(content)
    assert cluster.sql(listed) == []
    assert_exact(cluster, views)
