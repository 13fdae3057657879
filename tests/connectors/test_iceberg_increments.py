"""An incremental reader of an insert-only sink gets each row once, and no damaged or lost file stays in the table."""

import contextlib
import itertools
import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import PATIENCE_S, patiently, until
from harness.iceberg_sink import UNAVAILABLE, Lake, bag
from harness.releases import release_of_format_33


@pytest.fixture
def lake(stack, launch):
    return Lake(stack, launch)


class Follower:
    """Inserts rows, and reads the sink's table as Flink and Spark follow one."""

    def __init__(self, lake):
        self.lake, self.firsts = lake, itertools.count(10_000, 10)
        self.position, self.rows = lake.table().current_snapshot().snapshot_id, lake.rows()

    def insert(self):
        first = next(self.firsts)
        return f"INSERT INTO t (id, n, note) SELECT i, 0, 'x' FROM generate_series({first}, {first + 9}) i"

    def check(self, view="v", operations=("append", "replace")):
        """Waits for the sink, and reads what is new."""
        expected = bag(patiently(self.lake.cluster.sql, f"SELECT id, n, note FROM {view}"))
        await_rows(self.lake, expected)
        table = self.lake.table()
        snapshots = sorted(table.snapshots(), key=lambda it: it.sequence_number)
        new = table.incremental_append_scan(from_snapshot_id_exclusive=self.position).to_arrow()
        self.rows += bag(row.values() for row in new.to_pylist())
        assert self.rows == expected
        unread = itertools.takewhile(lambda it: it.snapshot_id != self.position, reversed(snapshots))
        assert {it.summary.operation.value for it in unread} <= set(operations)
        self.position = table.current_snapshot().snapshot_id


def await_rows(lake, expected):
    def has_them():
        # Until the sink has replaced a damaged or a lost file, a read fails in one of many ways.
        with contextlib.suppress(Exception):
            return lake.rows() == expected

    until(has_them, "the table has the view's rows")


@contextlib.contextmanager
def sink_held(lake):
    """The sink's next request to the catalog waits for the block's end."""
    forward, waits, released = lake.front.forward, threading.Event(), threading.Event()
    lake.front.forward = lambda *request: (waits.set(), released.wait(PATIENCE_S)) and forward(*request)
    until(lambda: lake.cluster.sql("FLUSH") or waits.is_set(), "the sink waits")
    yield
    lake.front.forward = forward
    released.set()


def flip_a_bit(contents):
    """A Parquet file with one bit changed; if possible, so that a reader finds another value."""
    rows = pq.read_table(pa.BufferReader(contents))
    for place in [*range(len(contents) // 2, 4, -1), 10]:
        changed = contents[:place] + bytes([contents[place] ^ 1]) + contents[place + 1 :]
        with contextlib.suppress(OSError, ValueError, pa.ArrowException):
            if (found := pq.read_table(pa.BufferReader(changed))).num_rows == rows.num_rows and found != rows:
                break
    return changed


def test_each_inserted_row_is_read_once_through_compactions_and_kills(lake):
    cluster = lake.launch()
    lake.start(rows=10)
    follower = Follower(lake)
    for step in range(1, 19):
        lake.commit(follower.insert())
        if step % 9 == 0:
            cluster.kill()
            cluster.start()
    follower.check()
    lake.check_all_readers()
    compactions = [it for it in lake.snapshots() if it.summary.operation.value == "replace"]
    assert len(compactions) >= 4 and len(lake.data_files()) <= 7 and lake.full_writes() == 1
    for it in compactions:
        assert lake.rows(it.snapshot_id) == lake.rows(it.parent_snapshot_id)
        parent = lake.table().snapshot_by_id(it.parent_snapshot_id)
        assert it.summary["seamline.epoch"] == parent.summary["seamline.epoch"]


def test_each_inserted_row_is_read_once_when_all_rows_are_written_again(lake):
    cluster = lake.launch(workers=1)
    cluster.sql(
        "CREATE TABLE t (id int, n bigint, note text)",
        "INSERT INTO t SELECT i % 50, 0, 'x' FROM generate_series(1, 100) i",
        lake.sink(of="t"),
    )
    lake.settle("t")
    follower = Follower(lake)
    again = "INSERT INTO t (id, n, note) VALUES (1, 0, 'x')"

    # The changes tell which rows are new.
    with sink_held(lake):
        lake.delete(lake.data_files()[0])
        cluster.sql(follower.insert(), again)
    follower.check("t")
    with sink_held(lake):
        table = lake.table()
        table.append(pa.table({"id": pa.array([-1], pa.int32()), "n": [1], "note": ["other"]}))
        follower.position = table.current_snapshot().snapshot_id
        cluster.sql(follower.insert(), again)
    follower.check("t", ("append", "overwrite"))

    # The table's files tell.
    cluster.sql("DROP SINK s", follower.insert(), again, lake.sink(of="t"))
    follower.check("t")
    with sink_held(lake):
        cluster.sql(follower.insert(), "ALTER TABLE t ADD COLUMN later int", again)
    follower.check("t")
    assert lake.full_writes() == 5

    # Once a row is gone, no snapshot claims to have only added some.
    cluster.sql(
        "DROP SINK s", "ALTER TABLE t DROP COLUMN later", "DELETE FROM t WHERE id = 2", again, lake.sink(of="t")
    )
    lake.check_all_readers("t")
    assert lake.snapshots()[-1].summary.operation.value == "overwrite"


def test_no_flipped_bit_is_copied_into_a_new_file(lake):
    cluster = lake.launch(workers=1)
    lake.start()

    def delete_file():
        return next(it.file_path for task in lake.table().scan().plan_files() for it in task.delete_files)

    def manifest():
        table = lake.table()
        return table.current_snapshot().manifests(table.io)[0].manifest_path

    def in_the_header(contents):
        """No parser notices this one."""
        return contents.replace(b"format-version", b"format-versioo")

    for step, (path, damage, statement) in enumerate([
        (lambda: lake.data_files()[0], flip_a_bit, "DELETE FROM t WHERE id > 500"),
        (delete_file, flip_a_bit, "DELETE FROM t WHERE id = 1"),
        (manifest, in_the_header, "DELETE FROM t WHERE id = 2"),
        (lambda: lake.table().current_snapshot().manifest_list, in_the_header, "DELETE FROM t WHERE id = 3"),
    ], 1):  # fmt: skip
        if step == 2:
            lake.commit("DELETE FROM t WHERE id % 10 = 7")
        with sink_held(lake):
            lake.write(damaged := path(), damage(lake.read(damaged)))
            cluster.sql(statement)
        await_rows(lake, bag(cluster.sql("SELECT * FROM v")))
        assert lake.full_writes() == 1 + step and len(cluster.logged("its checksum is wrong")) == step
    lake.check_all_readers()


def test_a_lost_file_is_replaced_although_nothing_changes(lake):
    cluster = lake.launch(workers=1)
    lake.start()
    expected = lake.settle()
    lake.delete(lake.data_files()[0])
    cluster.sql("FLUSH")
    await_rows(lake, expected)

    # A clean-up takes the files of a commit that the catalog has yet to accept.
    lake.front.on_commit = lambda *_: UNAVAILABLE
    cluster.sql("UPDATE t SET n = 1 WHERE id = 1")
    lake.await_down("503")
    with sink_held(lake):
        for name in lake.stored() - lake.needed():
            lake.delete(f"warehouse/shop/v/{'data' if name.endswith('.parquet') else 'metadata'}/{name}")
        lake.front.pass_commits()
    lake.check_all_readers()
    assert lake.full_writes() == 2


def test_a_refusal_of_the_bucket_is_not_taken_for_a_lost_file(lake):
    cluster = lake.launch(workers=1)
    lake.bucket.refuse(lambda request: "list-type" in request)
    lake.start(keep_snapshots=2)
    for _ in range(3):
        lake.commit("UPDATE t SET n = n + 1 WHERE id = 1")
    lake.bucket.refuse(lambda _: True)
    cluster.sql("UPDATE t SET n = n + 1 WHERE id = 1")
    lake.await_down("403")
    lake.bucket.refuse(lambda _: False)
    lake.check_all_readers()
    assert lake.full_writes() == 1


def test_the_files_of_0_33_are_replaced_unread(lake):
    """They have no checksums."""
    with release_of_format_33():
        cluster = lake.launch(workers=1)
        lake.start()
    follower = Follower(lake)
    [old] = lake.data_files()
    lake.write(old, flip_a_bit(lake.read(old)))
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, follower.insert())
    follower.check()
    assert old not in lake.data_files() and cluster.logged("have no checksums")
    lake.commit("DELETE FROM t WHERE id % 2 = 0")
    lake.check_all_readers()
