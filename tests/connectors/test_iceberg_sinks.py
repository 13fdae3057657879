"""Each snapshot of an Iceberg sink's table is its view at one epoch, to pyiceberg, to DuckDB and to `COPY`."""

import contextlib
import itertools
import os
import random
import re
import signal
import threading
from concurrent.futures import Future
from datetime import UTC, date, datetime, time
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from pyarrow.fs import FileSelector

from harness import PATIENCE_S, in_background, patiently, refused, until
from harness.iceberg_sink import ALL_ROWS, UNAVAILABLE, Lake, bag


@pytest.fixture
def lake(stack, launch):
    return Lake(stack, launch)


def change(rng, step):
    """One statement that changes the rows of `v`."""
    low = rng.randrange(900)
    return rng.choice([
        f"UPDATE t SET n = {step} WHERE id BETWEEN {low} AND {low + 60} OR id = 1000",
        f"UPDATE t SET n = CASE WHEN id = 1000 THEN {step} ELSE -1 END WHERE id % 97 = {low % 97} OR id = 1000",
        f"INSERT INTO t SELECT i, {step}, NULL FROM generate_series({step * 1000 + 1000}, {step * 1000 + 1020}) i",
    ])  # fmt: skip


def test_each_snapshot_is_the_view_at_its_epoch(lake):
    cluster, rng = lake.launch(), random.Random(1)
    lake.start()
    #: The view's rows, with the first and the last epoch that may have had them.
    states, since = [], 0
    for step in range(1, 41):
        rows, before = bag(cluster.sql("SELECT * FROM v")), cluster.value("SELECT current_epoch()")
        cluster.sql(change(rng, step) if step % 9 else f"DELETE FROM t WHERE id % 50 = {step} AND id < 1000")
        states.append((rows, since, cluster.value("SELECT current_epoch()") - 1))
        since = before + 1
        if step % 4 == 0:
            lake.settle()
    lake.check_all_readers()
    states.append((lake.rows(), since, cluster.value("SELECT current_epoch()")))
    snapshots = lake.versions()
    epochs = [int(it.summary["seamline.epoch"]) for it in snapshots]
    assert len(epochs) > 10 and epochs == sorted(set(epochs))
    for snapshot in lake.snapshots():
        epoch = int(snapshot.summary["seamline.epoch"])
        assert lake.rows(snapshot.snapshot_id) in [rows for rows, first, last in states if first <= epoch <= last]
    assert any(int(it.summary["total-position-deletes"]) for it in snapshots)
    assert lake.full_writes() == 1
    # Readers skip files by their bounds.
    for condition in "id = 1000", "id > 20000", "n >= 30", "note < '1'", "note IS NULL":
        assert lake.rows(row_filter=condition) == bag(cluster.sql(f"SELECT * FROM v WHERE {condition}"))
    # A change that is undone within an epoch is none.
    snapshots = lake.snapshots()
    cluster.sql("BEGIN", "UPDATE t SET n = n + 1", "UPDATE t SET n = n - 1", "COMMIT")
    cluster.pass_commits(10)
    assert len(lake.snapshots()) == len(snapshots)
    cluster.sql("TRUNCATE t")
    lake.check_all_readers()
    assert lake.snapshots()[-1].summary["total-data-files"] == "0"


def test_values_of_all_types_arrive_and_can_be_the_key(lake):
    at = datetime(2026, 5, 1, 2, 3, 4, 5)
    values = {
        "boolean": ("true", True),
        "smallint": ("-3", -3),
        "bigint": ("-9000000000", -9000000000),
        "real": ("1.5", 1.5),
        "float8": ("-0.1", -0.1),
        "numeric(1, 0)": ("7", Decimal(7)),
        "numeric(9, 2)": ("-1.25", Decimal("-1.25")),
        "numeric(38, 3)": ("1e30", Decimal("1e30")),
        "numeric": ("1.50", "1.50"),
        "text": ("ü" * 100, "ü" * 100),
        "char(3)": ("a", "a  "),
        "bytea": ("\\x00ff", b"\0\xff"),
        "date": ("2026-05-01", date(2026, 5, 1)),
        "time": ("02:03:04.000005", time(2, 3, 4, 5)),
        "timestamp": (at, at),
        "timestamptz": (f"{at}+00", at.replace(tzinfo=UTC)),
        "interval": ("1 day", "1 day"),
        "uuid": ("0" * 32, "00000000-0000-0000-0000-000000000000"),
        "jsonb": ('{"a":1}', '{"a": 1}'),
        "smallint[]": ("{1,NULL}", (1, None)),
        "text[]": ("{a,b}", ("a", "b")),
    }
    cluster, names = lake.launch(), [f"c{index}" for index in range(len(values))]
    literals, expected = ", ".join(f"'{text}'" for text, _ in values.values()), [it for _, it in values.values()]
    cluster.sql(
        f"CREATE TABLE v (id int, {', '.join(f'{name} {type}' for name, type in zip(names, values, strict=True))})",
        f"INSERT INTO v SELECT i, {literals} FROM generate_series(1, 10) i",
        "INSERT INTO v (id) VALUES (11), (12)",
        lake.sink(primary_key=", ".join([*names, "id"])),
    )
    rows = {id: (id, *(expected if id <= 10 else [None] * len(values))) for id in range(1, 13)}
    until(lambda: lake.rows() == bag(rows.values()), "the table has all rows")
    # So that the keys are read back from the files.
    cluster.kill()
    cluster.start()
    for gone in [1, 11], [2, 3, 4]:
        patiently(cluster.sql, f"DELETE FROM v WHERE id = ANY (ARRAY{gone})")
        rows = {id: row for id, row in rows.items() if id not in gone}
        until(lambda rows=rows: lake.rows() == bag(rows.values()), "the rows are gone")
        with lake.bucket.duckdb() as duckdb:
            assert (
                bag(row.values() for row in duckdb.sql("FROM lake.shop.v").to_arrow_table().to_pylist()) == lake.rows()
            )
        assert sorted(lake.copied("v")) == sorted(cluster.sql("SELECT * FROM v"))
    assert lake.full_writes() == 1


def test_kills_in_the_middle_of_commits_lose_and_repeat_nothing(lake):
    cluster, rng = lake.launch(), random.Random(2)
    lake.start()
    for step, moment in enumerate(["before", "after", "late", "too late"] * 2, 1):
        arrived, released, count = Future(), threading.Event(), len(lake.versions())

        def hold(forward, _, arrived=arrived, released=released):
            lake.front.pass_commits()
            arrived.set_result(forward)
            released.wait(PATIENCE_S)
            return UNAVAILABLE

        lake.front.on_commit = hold
        cluster.sql(change(rng, step))
        forward = arrived.result(PATIENCE_S)
        if moment == "after":
            assert forward()[0] == 200
        cluster.kill()
        released.set()
        if moment == "late":
            # It lands between the successor's load of the table and its commit.
            def overtake(own, _, forward=forward):
                lake.front.pass_commits()
                forward()
                return own()

            lake.front.on_commit = overtake
        cluster.start()
        lake.settle()
        if moment == "too late":
            assert forward()[0] == 409
        lake.check_all_readers()
        assert len(lake.versions()) == count + 1, moment
        operations = [it.summary.operation.value for it in lake.snapshots()]
        assert all(after == "append" for it, after in itertools.pairwise([*operations, None]) if it == "replace")
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, change(rng, 99))
    lake.check_all_readers()
    until(lambda: lake.stored() == lake.needed(), "the files of the lost commits are deleted")
    assert lake.full_writes() == 1


def test_every_snapshot_is_whole_while_writes_flow_and_the_cluster_is_killed(lake):
    """Each statement moves a tenth of the rows to the next step, so a snapshot's last step decides all its rows."""
    cluster, rng, step = lake.launch(), random.Random(5), 0
    lake.start(rows=300, commit_interval="0")

    def write():
        with contextlib.suppress(psycopg.Error), cluster.connect() as connection:
            for next_step in itertools.count(step + 1):
                connection.execute(f"UPDATE t SET n = {next_step} WHERE id % 10 = {next_step % 10}")

    for _ in range(5):
        writing, goal = in_background(write), len(lake.snapshots()) + rng.randrange(2, 6)
        until(lambda goal=goal: len(lake.snapshots()) >= goal, "there are new snapshots")
        cluster.kill()
        writing.result(PATIENCE_S)
        cluster.start()
        step = patiently(cluster.value, "SELECT max(n) FROM t")
    lake.check_all_readers()
    steps = []
    for snapshot in lake.snapshots()[:40]:
        rows = lake.rows(snapshot.snapshot_id, selected_fields=("id", "n"))
        steps.append(last := max(n for _, n in rows))
        assert rows == bag((id, max(0, last - (last - id) % 10)) for id in range(1, 301))
    assert steps == sorted(set(steps)) and lake.full_writes() == 1


def test_a_worker_that_was_replaced_and_wakes_harms_nothing(lake):
    cluster, rng, paused = lake.launch(workers=3), random.Random(3), Future()
    lake.start()
    [worker] = [it for it in cluster.workers if ALL_ROWS in next(cluster.folder.rglob(f"{it.name}.log")).read_text()]
    other = next(index for index, it in enumerate(cluster.workers) if it != worker)

    def pause(*_):
        lake.front.pass_commits()
        os.kill(worker.pid, signal.SIGSTOP)
        paused.set_result(None)
        return UNAVAILABLE

    lake.front.on_commit = pause
    cluster.sql(change(rng, 1), worker=other)
    paused.result(PATIENCE_S)
    try:
        until(lambda: len(lake.snapshots()) == 2, "another worker has made the commit")
        patiently(lambda: cluster.sql(change(rng, 2), worker=other))
        expected = bag(patiently(lambda: cluster.sql("SELECT * FROM v", worker=other)))
        until(lambda: lake.rows() == expected, "the table has the view's rows")
    finally:
        os.kill(worker.pid, signal.SIGCONT)
    state = f"SELECT state FROM seamline.nodes WHERE name = '{worker.name}'"
    until(lambda: patiently(lambda: cluster.sql(state, worker=other)) == [("active",)], "the worker is back")
    assert lake.settle() == expected and len(lake.snapshots()) == 3


def test_a_catalog_that_refuses_commits_gets_no_pile_of_files(lake):
    cluster, attempts = lake.launch(), []
    lake.start()
    lake.front.on_commit = lambda _, snapshot: attempts.append((snapshot["snapshot-id"], lake.stored())) or UNAVAILABLE
    cluster.sql("UPDATE t SET n = 1 WHERE id < 10")
    lake.await_down("503")
    cluster.sql("UPDATE t SET n = 2 WHERE id < 20")
    until(lambda: len(attempts) >= 3, "the commit is repeated")
    assert attempts[0] == attempts[1] == attempts[2]
    # The commits now succeed, but their answers are lost.
    lake.front.on_commit = lambda forward, _: forward() and UNAVAILABLE
    lake.check_all_readers()
    assert len(lake.snapshots()) == 3 and lake.full_writes() == 1
    until(lambda: cluster.value("SELECT state FROM seamline.sinks") == "running", "the sink runs")


def test_files_and_snapshots_do_not_pile_up(lake):
    cluster, rng = lake.launch(), random.Random(4)
    lake.start(keep_snapshots=4)
    tagged, first_rows = lake.snapshots()[0].snapshot_id, lake.rows()
    lake.table().manage_snapshots().create_tag(tagged, "audit").commit()
    with lake.s3.open_output_stream("warehouse/shop/v/data/another.parquet") as file:
        file.write(b"not the sink's")
    for step in range(1, 61):
        lake.commit(change(rng, step))
        total = {
            name: int(lake.snapshots()[-1].summary[f"total-{name}"])
            for name in ("data-files", "delete-files", "records", "position-deletes")
        }
        assert total["delete-files"] <= total["data-files"] <= 13 and 3 * total["position-deletes"] < total["records"]
        until(lambda: len(lake.versions()) <= 4 + 1 + 1, "the oldest snapshots have expired")
        # Each `replace` comes with one of the untagged others, and none outlasts its parent.
        snapshots = lake.snapshots()
        kept = {it.snapshot_id for it in snapshots}
        compactions = [it for it in snapshots if it.summary.operation.value == "replace"]
        assert len(snapshots) <= 2 * (4 + 1) and all(it.parent_snapshot_id in kept for it in compactions)
    lake.check_all_readers()
    until(lambda: lake.stored() == lake.needed(), "only the snapshots' files are left")
    assert lake.rows(tagged) == first_rows and len(lake.versions()) >= 5 and lake.full_writes() == 1
    assert lake.s3.get_file_info("warehouse/shop/v/data/another.parquet").is_file
    files = lake.s3.get_file_info(FileSelector("warehouse/shop/v/metadata"))
    assert 21 <= sum(file.base_name.endswith(".metadata.json") for file in files) <= 25
    cluster.sql("TRUNCATE copied", "COPY copied FROM 's3://warehouse/shop/v' (FORMAT iceberg)")
    assert bag(cluster.sql("SELECT * FROM copied")) == lake.rows()


@pytest.mark.parametrize("primary_key", ["id", None])
def test_rows_that_share_a_key_or_are_equal_are_deleted_one_by_one(lake, primary_key):
    cluster, rng = lake.launch(), random.Random(6)
    cluster.sql(
        "CREATE TABLE t (k int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, i % 4 FROM generate_series(0, 299) i",
        "CREATE MATERIALIZED VIEW v AS SELECT nullif(k % 5, 0) AS id, n, ARRAY[n, NULL] AS list FROM t",
        lake.sink(primary_key=primary_key),
    )
    lake.settle()
    for step in range(1, 9):
        changed, gone = rng.sample(range(300), 12), rng.sample(range(300), 3)
        cluster.sql(
            f"UPDATE t SET n = {step} WHERE k = ANY (ARRAY{changed}); DELETE FROM t WHERE k = ANY (ARRAY{gone})"
        )
        lake.settle()
    lake.check_all_readers()
    assert lake.full_writes() == 1


def test_a_snapshot_of_all_rows_names_the_files_that_it_replaces(lake):
    """Otherwise a reader of the table's changes would get each row a second time."""
    cluster = lake.launch(workers=1)
    lake.start()
    cluster.sql("UPDATE t SET n = 1 WHERE id < 10")
    lake.settle()
    cluster.sql("DROP SINK s", lake.sink())
    until(lambda: len(lake.snapshots()) == 3, "the new sink has written all rows")
    table, (_, before, after) = lake.table(), lake.snapshots()

    def files(snapshot, has):
        entries = [it.fetch_manifest_entry(table.io, discard_deleted=False) for it in snapshot.manifests(table.io)]
        return {it.data_file.file_path for it in itertools.chain(*entries) if it.status.name in has}

    assert files(after, ["DELETED"]) == files(before, ["ADDED", "EXISTING"]) and len(files(after, ["DELETED"])) == 3
    lake.check_all_readers()


def test_files_go_whoever_expires_their_snapshots_unless_the_table_forbids_it(lake):
    cluster = lake.launch(workers=1)
    lake.start(keep_snapshots=4)

    def commit(count):
        for _ in range(count):
            cluster.sql("UPDATE t SET n = n + 1")
            lake.settle()

    commit(1)
    lake.table().maintenance.expire_snapshots().by_id(lake.snapshots()[0].snapshot_id).commit()
    commit(1)
    until(lambda: lake.stored() == lake.needed(), "only the snapshots' files are left")
    lake.table().transaction().set_properties({"gc.enabled": "false"}).commit_transaction()
    files = lake.stored()
    lake.table().maintenance.expire_snapshots().by_id(lake.snapshots()[0].snapshot_id).commit()
    commit(5)
    assert len(lake.snapshots()) == 6 and files < lake.stored()


def test_what_others_do_to_the_table_is_undone_or_stops_the_sink(lake):
    cluster = lake.launch()
    lake.start()
    lake.table().append(pa.table({"id": pa.array([-1], pa.int32()), "n": [1], "note": ["other"]}))
    lake.check_all_readers()
    with lake.table().update_schema() as update:
        update.delete_column("note")
    lake.check_all_readers()
    # A file is lost.
    cluster.sql("UPDATE t SET n = 1 WHERE id = 1")
    lake.settle()
    lake.s3.delete_file(lake.snapshots()[-1].manifest_list.removeprefix("s3://"))
    count = len(lake.snapshots())
    cluster.sql("UPDATE t SET n = 2 WHERE id = 1")
    until(lambda: len(lake.snapshots()) > count, "there is a new snapshot")
    lake.check_all_readers()
    schema = lake.table().schema()
    lake.catalog.drop_table("shop.v")
    lake.await_down("404")
    lake.catalog.create_table("shop.v", schema)
    lake.await_down("another table has got the name")
    assert not lake.snapshots()


def test_a_table_is_taken_over_only_when_the_sink_is_told_to(lake):
    lake.catalog.create_table("shop.v", pa.schema([("id", pa.string()), ("old", pa.int64())]))
    lake.table().append(pa.table({"id": ["a"], "old": [1]}))
    first = lake.launch(workers=1)
    with refused("22023", "was not made by a sink"):
        lake.start()
    first.sql(lake.sink(take_over="true"))
    lake.check_all_readers()
    assert lake.rows(lake.snapshots()[0].snapshot_id) == bag([("a", 1)])
    assert "take_over" not in str(first.sql("SELECT * FROM seamline.sinks"))
    with refused("22023", "already writes"):
        first.sql(lake.sink("twin", take_over="true"))
    with refused("0A000", "ALTER SINK"):
        first.sql("ALTER SINK s SET (primary_key = 'n')")

    # A sink of the same name goes on, with whatever columns.
    first.sql("DROP SINK s", "CREATE TABLE w AS SELECT n::text AS note, id, ARRAY[id] AS ids FROM t")
    with refused("22023", 'a sink named "s" of this cluster'):
        first.sql(lake.sink("other", "w"))
    first.sql(lake.sink("s", "w"))
    lake.check_all_readers("w")

    second = lake.launch(workers=1)
    with refused("22023", "of another cluster"):
        lake.start(rows=5)
    second.sql(lake.sink(take_over="true"))
    lake.settle()
    first.sql("DELETE FROM w WHERE id = 1")
    lake.await_down("of another cluster", first)
    assert len(lake.rows()) == 5


def test_a_sink_follows_its_view_through_a_replacement(lake):
    cluster = lake.launch()
    lake.start()
    cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n + 1 AS n, note FROM t WHERE id % 10 > 0")
    until(lambda: patiently(cluster.value, "SELECT count(*) FROM v") == 900, "the view is replaced")
    lake.check_all_readers()
    cluster.sql("DELETE FROM t WHERE id < 20")
    lake.check_all_readers()


def test_a_table_in_a_folder(lake, folder):
    """SeaweedFS has tables only in buckets, so the front gives this one another location."""
    forward = lake.front.forward

    def relocate(path, body):
        status, answer = forward(path, body)
        return status, answer.replace(b'"location":"s3://warehouse/shop/v"', f'"location":"file://{folder}/v"'.encode())

    lake.front.forward = relocate
    cluster = lake.launch(workers=1, external=[folder, lake.front.address])
    lake.start(keep_snapshots=2)
    for step in range(1, 4):
        cluster.sql(f"UPDATE t SET n = 1 WHERE id % 5 = {step}")
        assert lake.settle() == bag(lake.copied("v"))
    until(lambda: {it.name for it in folder.rglob("*.*")} == lake.needed(), "only the snapshots' files are left")


def test_options_and_places_are_checked(lake):
    cluster = lake.launch(workers=1, external=["s3://warehouse/shop/v", lake.front.address])
    cluster.sql("CREATE TABLE v (id int)")
    lake.catalog.create_table("shop.old", pa.schema([("id", pa.int32())]), properties={"format-version": "1"})
    with lake.catalog.create_table("shop.parts", pa.schema([("id", pa.int32())])).update_spec() as spec:
        spec.add_identity("id")
    for sqlstate, saying, options in [
        ("42501", "--external", {"catalog": lake.bucket.address}),
        ("42501", "--external", {"table": "shop.elsewhere"}),
        ("42501", "--external", {"location": "s3://warehouse/shop/v/../w"}),
        ("22023", "credentials go in", {"catalog": lake.front.address.replace("//", "//me:hunter2@")}),
        ("22023", "namespace.table", {"table": "v"}),
        ("22023", "is required", {"table": None}),
        ("22023", "no column", {"primary_key": "missing"}),
        ("22023", "commit_interval", {"commit_interval": "2 hours"}),
        ("22023", "commit_interval", {"commit_interval": "-1 second"}),
        ("22023", "keep_snapshots", {"keep_snapshots": 1}),
        ("22023", "either", {"token": "hunter2", "credential": "hunter2"}),
        ("22023", "no option", {"partition_by": "id"}),
        ("58P01", "missing.v", {"table": "missing.v"}),
        ("0A000", "format version 1", {"table": "shop.old", "take_over": "true"}),
        ("0A000", "partitioned", {"table": "shop.parts", "take_over": "true"}),
    ]:
        with refused(sqlstate, saying):
            cluster.sql(lake.sink(**options))
    assert not lake.catalog.table_exists("shop.v")
    cluster.sql(lake.sink(token="hunter2", commit_interval=None))
    lake.settle()
    assert "Bearer hunter2" in lake.front.logins
    assert "hunter2" not in str(cluster.sql("SELECT * FROM seamline.sinks"))
    # The next snapshot is a minute away.
    cluster.sql("INSERT INTO v VALUES (1)")
    cluster.pass_commits(10)
    assert len(lake.snapshots()) == 1
    cluster.kill()
    assert not cluster.files_with("hunter2")
    cluster.start()
    lake.settle()


def test_a_table_and_changes_that_exceed_a_small_workers_shares_of_memory(lake):
    """The keys' hashes take 20 MB, of which 16 may be cached. The update is netted in several slices."""
    cluster, rows = lake.launch(workers=1, memory="256MiB"), 2_500_000
    cluster.sql("CREATE TABLE v (id int PRIMARY KEY, n bigint)")
    for first in range(0, rows, 250_000):
        cluster.sql(f"INSERT INTO v SELECT i, i FROM generate_series({first}, {first + 249_999}) i")
    cluster.sql(lake.sink())
    totals = "SELECT count(*), count(DISTINCT id), sum(n)::bigint FROM lake.shop.v"
    with lake.bucket.duckdb() as duckdb:
        for count, statement in enumerate(
            ["FLUSH", "UPDATE v SET n = -n WHERE id % 12 = 0", "DELETE FROM v WHERE id % 7 = 1"], 1
        ):
            cluster.sql(statement)
            until(lambda count=count: len(lake.snapshots()) == count, "there is a new snapshot")
            assert duckdb.sql(totals).fetchall() == cluster.sql(
                "SELECT count(*), count(*) AS ids, sum(n)::bigint FROM v"
            )
    assert lake.full_writes() == 1


def test_wide_rows_fit_a_small_worker(lake):
    """They take 300 MB, and compress to almost nothing, so a file's rewrite must decode few at a time."""
    cluster = lake.launch(workers=1, memory="256MiB")
    cluster.sql("CREATE TABLE v (id int PRIMARY KEY, body text)", lake.sink(commit_interval="2 seconds"))
    for first in range(0, 1500, 20):
        cluster.sql(f"INSERT INTO v SELECT i, repeat(md5(i::text), 6250) FROM generate_series({first}, {first + 19}) i")
    until(lambda: lake.live_rows() == 1500, "the table has all rows")
    for remainder in range(40):
        cluster.sql(f"DELETE FROM v WHERE id BETWEEN {remainder * 30} AND {remainder * 30 + 14}")
    until(lambda: lake.live_rows() == 900, "the rows are gone")
    totals = "SELECT count(*), sum(id * length(body)::bigint)::bigint FROM "
    with lake.bucket.duckdb() as duckdb:
        assert duckdb.sql(totals + "lake.shop.v").fetchall() == cluster.sql(totals + "v")
    assert any(int(it.summary["deleted-data-files"]) for it in lake.snapshots()) and lake.full_writes() == 1


def test_the_guide_runs(lake, tansu):
    may = int(datetime(2026, 5, 1, tzinfo=UTC).timestamp())
    orders = [{"id": id, "country": "DE" if id % 4 else "FR", "total": Decimal(id) / 4} for id in range(100)]
    schema = pa.schema([("id", pa.int64()), ("country", pa.string()), ("total", pa.decimal128(10, 2))])
    lake.catalog.create_table("shop.orders", schema).append(pa.Table.from_pylist(orders[:60], schema))
    tansu.create("orders", 1)
    for id, order in enumerate(orders):
        tansu.send("orders", [order | {"total": str(order["total"])}], 0, (may + id - 60) * 1000)
    guide = (Path(__file__).parents[2] / "docs/reference/iceberg-sinks.md").read_text().partition("\n## Options")[0]
    for shown, actual in [
        ("https://catalog.example.com/api", lake.front.address),
        ("'main'", "'s3://warehouse'"),
        ("kafka-1:9092", tansu.settings["bootstrap.servers"]),
        ("30 seconds", "50 ms"),
    ]:
        guide = guide.replace(shown, actual)
    *statements, in_duckdb = re.findall(r"(?s)```sql\n(.*?)```", guide)
    lake.launch().sql(*statements)
    with lake.bucket.duckdb() as duckdb:
        expected = [("DE", 75, Decimal("937.50")), ("FR", 25, Decimal("300.00"))]
        until(lambda: duckdb.sql(in_duckdb).fetchall() == expected, "DuckDB reads each order once")
