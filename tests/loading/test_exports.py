"""`COPY ... TO` writes one epoch as one whole file of Parquet, or nothing, and only where it may."""

import datetime
import os
import signal
import time
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from harness import in_background, refused, until
from harness.bucket import Bucket
from harness.producer import churn
from shop import orders
from typed import TYPED, TYPED_ROWS

ENDLESS = "SELECT md5(n::text) FROM generate_series(1, 2000000000) n"


@pytest.fixture
def cluster(launch, folder):
    return launch(external=folder)


def files(folder):
    return [path for path in folder.rglob("*") if path.is_file()]


def test_each_type_is_read_by_pyarrow_and_loads_again(cluster, folder):
    cluster.sql(
        f"CREATE TABLE typed ({TYPED})", f"CREATE TABLE back ({TYPED})", f"INSERT INTO typed VALUES {TYPED_ROWS}"
    )
    with cluster.connect() as connection:
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        assert connection.execute(f"COPY typed TO '{folder}/a/b/' (FORMAT parquet)").rowcount == 3
        connection.execute(f"COPY back FROM '{folder}/a/' (FORMAT parquet)")
    as_text = "SELECT to_json(it)::text FROM {} it ORDER BY 1"
    assert cluster.sql(as_text.format("back")) == cluster.sql(as_text.format("typed"))
    row = min(pq.read_table(folder / "a/b/data.parquet").to_pylist(), key=lambda row: row["code"])
    expected = {
        "code": "ab  ",
        "at": datetime.time(23, 59, 59, 999999),
        "price": Decimal("-1.28"),
        "exact": "1.500",
        "bytes": b"\0\xff",
        "instant": datetime.datetime(2026, 1, 31, 8, tzinfo=datetime.UTC),
        "numbers": [1, None],
    }
    assert {name: row[name] for name in expected} == expected
    cluster.sql(f"COPY (SELECT * FROM typed WHERE false) TO '{folder}/a/none.parquet'")
    assert pq.read_table(folder / "a/none.parquet").shape == (0, 22)


def test_a_numeric_loses_no_digit_and_is_a_decimal_if_its_digits_are_known(cluster, folder):
    values = ["0.000000000000000000001", "1" + "0" * 40, "NaN"]
    columns = f"sum(price), avg(price), avg(price)::numeric(10, 4) AS cast, ARRAY{values}::numeric[] AS odd"
    cluster.sql("CREATE TABLE t (price numeric(8, 2))", "INSERT INTO t VALUES (0), (0), (2)")
    cluster.sql(f"COPY (SELECT {columns} FROM t) TO '{folder}/totals.parquet'")
    expected = {"sum": Decimal(2), "avg": "0.66666666666666666667", "cast": Decimal("0.6667"), "odd": values}
    assert pq.read_table(folder / "totals.parquet").to_pylist() == [expected]


def test_the_files_of_one_block_have_one_epoch(cluster, oracle, folder):
    [feed] = oracle.load(orders(20_000))
    cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(price) FROM orders")
    with churn(feed), cluster.connect() as connection:
        connection.execute(f"BEGIN READ ONLY; COPY orders TO '{folder}/orders.parquet'")
        cluster.pass_commits(3)
        connection.execute(f"COPY totals TO '{folder}/totals.parquet'")
        [epoch] = connection.execute("SELECT current_epoch()").fetchone()
    rows, [totals] = pq.read_table(folder / "orders.parquet"), pq.read_table(folder / "totals.parquet").to_pylist()
    assert (totals["count"], Decimal(totals["sum"])) == (len(rows), pc.sum(rows["price"]).as_py())
    assert {int(pq.read_metadata(path).metadata[b"seamline.epoch"]) for path in files(folder)} == {epoch}


def test_a_copy_that_fails_is_cancelled_or_loses_its_worker_leaves_nothing_to_read(cluster, folder):
    with refused("22012"):
        cluster.sql(f"COPY (SELECT 1 / (100000 - n) FROM generate_series(1, 100000) n) TO '{folder}/' (FORMAT parquet)")
    copy = f"COPY ({ENDLESS}) TO '{folder}/' (FORMAT parquet)"
    with refused("57014"):
        cluster.sql("SET statement_timeout = 500", copy)
    until(lambda: not files(folder), "nothing is left")
    copying = in_background(cluster.sql, copy)
    until(lambda: files(folder), "the copy has begun")
    cluster.stop(node := cluster.workers[0], signal.SIGKILL)
    with pytest.raises(psycopg.OperationalError):
        copying.result()
    cluster.revive(node)
    cluster.sql(f"COPY (SELECT 1 AS n) TO '{folder}' (FORMAT parquet)")
    assert pq.read_table(folder).to_pylist() == [{"n": 1}]


def test_nothing_is_replaced_or_written_outside_the_external_places(cluster, folder, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (folder / "door").symlink_to(outside)
    (folder / "link.parquet").symlink_to(outside / "new.parquet")
    cluster.sql(f"COPY (SELECT 1 AS n) TO '{folder}/a/one.parquet'", "CREATE ROLE ana")
    for path, sqlstate in {
        "a/one.parquet": "58P02",
        "a/": "58P02",
        "link.parquet": "58P02",
        "../outside/": "42501",
        "door/": "42501",
        "door/deeper/b.parquet": "42501",
        "*/": "22023",
    }.items():
        with refused(sqlstate):
            cluster.sql(f"COPY (SELECT 2 AS n) TO '{folder}/{path}' (FORMAT parquet)")
    for statement, sqlstate in {
        "COPY (SELECT 1) TO 'b.parquet'": "42501",
        f"SET ROLE ana; COPY (SELECT 1) TO '{folder}/b.parquet'": "42501",
        f"COPY (SELECT 1 AS n, 2 AS n) TO '{folder}/b.parquet'": "42701",
        f"COPY (SELECT 1) TO '{folder}/b.csv' (FORMAT csv)": "0A000",
        f"COPY (SELECT 1) TO '{folder}/b.parquet' (HEADER)": "0A000",
    }.items():
        with refused(sqlstate):
            cluster.sql(statement)
    assert list(outside.iterdir()) == [] and pq.read_table(folder / "a").to_pylist() == [{"n": 1}]


def test_a_client_may_pause_while_it_reads_wide_computed_values(launch):
    cluster, wide = launch(workers=1, memory="128MiB"), " || ".join(f"md5((n + {n})::text)" for n in range(16))
    statement = f"COPY (SELECT n, {wide} FROM generate_series(1, 300000) n) TO STDOUT"
    with cluster.connect() as connection, connection.cursor().copy(statement) as copy:
        time.sleep(3)
        assert sum(1 for _ in copy) == 300_000


@pytest.mark.parametrize("width", [640, 1500])
def test_a_long_result_of_wide_values_reserves_no_batches_that_it_could_do_without(launch, width):
    cluster = launch(workers=1, memory="128MiB")
    statement = f"COPY (SELECT n, rpad(n::text, {width}) FROM generate_series(1, 100000) n) TO STDOUT"
    with cluster.connect() as connection, connection.cursor().copy(statement) as copy:
        assert sum(1 for _ in copy) == 100_000


def test_a_copy_to_a_bucket_that_is_larger_than_the_memory_stays_within_it(stack, launch, folder):
    """The harness watches the memory."""
    bucket = stack.enter_context(Bucket())
    rows = pa.table({"n": range(300_000), "noise": [os.urandom(512) for _ in range(300_000)]})
    pq.write_table(rows, folder / "in.parquet", row_group_size=10_000)
    assert bucket._put("bucket/lake/in.parquet", (folder / "in.parquet").read_bytes())
    cluster = launch(workers=1, external="s3://bucket/lake", memory="128MiB", environment=bucket.flags()["environment"])
    cluster.sql("CREATE TABLE t (n int, noise bytea)", "COPY t FROM 's3://bucket/lake/in.parquet'")
    cluster.sql("COPY t TO 's3://bucket/lake/a b/' (FORMAT parquet)")
    with refused("58P02"):
        cluster.sql("COPY (SELECT 1 AS n) TO 's3://bucket/lake/a b/' (FORMAT parquet)")
    cluster.sql("CREATE TABLE back (n int)", "COPY back FROM 's3://bucket/lake/a b/data.parquet'")
    assert cluster.sql("SELECT count(*), sum(n) FROM back") == [(300_000, sum(range(300_000)))]
