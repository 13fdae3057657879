"""`COPY` from Parquet keeps each value, and reads each of a folder's rows once."""

import io
from datetime import datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import refused
from harness.bucket import Bucket


def parquet(values, **options):
    pq.write_table(pa.table({"x": values}), file := io.BytesIO(), **options)
    return file.getvalue()


@pytest.fixture
def cluster(launch, tmp_path):
    return launch(workers=1, external=tmp_path)


def rows_from(cluster, path, column="int"):
    cluster.sql("DROP TABLE IF EXISTS t", f"CREATE TABLE t (x {column})", f"COPY t FROM '{path}' (FORMAT parquet)")
    return [x for [x] in cluster.sql("SELECT x FROM t ORDER BY x")]


@pytest.fixture
def load(cluster, tmp_path):
    def load(values, column, **options):
        (tmp_path / "a.parquet").write_bytes(parquet(values, **options))
        return rows_from(cluster, tmp_path / "a.parquet", column)

    return load


def test_a_float_keeps_its_value_in_a_wider_column(load):
    values = pa.array([0.1, 1234567.875, 123456792.0, 2.0**31, 2.0**62], pa.float32())
    assert load(values, "double precision") == values.to_pylist()
    assert load(values[1:], "numeric") == load(values[1:], "numeric(30, 3)") == values[1:].to_pylist()
    assert load(pa.array([values], pa.list_(pa.float32())), "float8[]") == [values.to_pylist()]
    assert load(values[:1], "text") == ["0.1"]


def test_an_integer_column_takes_a_whole_number_of_any_type_and_no_other(load):
    for type in pa.decimal128(38, 10), pa.decimal256(50, 10), pa.float32(), pa.float64():
        values = pa.array([Decimal(-(2**62)), Decimal(0), Decimal(2_000_000)]).cast(type)
        assert load(values, "bigint") == [-(2**62), 0, 2_000_000]
        with refused("22003"):
            load(values, "int")
        with refused("22P02"):
            load(pa.array([Decimal("10.5")]).cast(type), "bigint")


def test_a_boolean_goes_into_text_as_a_cast_gives_it(load):
    assert load([False, True], "text") == ["false", "true"]


def test_an_infinite_timestamp_in_nanoseconds_becomes_no_date(load):
    for ticks, sqlstate in (2**63 - 1, "0A000"), (1 - 2**63, "22008"):
        for column in "timestamp", "date":
            with refused(sqlstate):
                load(pa.array([ticks], pa.timestamp("ns")), column)


@pytest.mark.parametrize("use_dictionary", [False, True])
def test_an_int96_is_rounded_and_may_be_of_any_year(load, use_dictionary):
    options = {"use_deprecated_int96_timestamps": True, "use_dictionary": use_dictionary}
    rounded = [datetime(1970, 1, 1, 0, 0, 0, 123457), None]
    assert load(pa.array([123456789, None], pa.timestamp("ns")), "timestamp", **options) == rounded
    far = [datetime(1000, 1, 1), datetime(9999, 12, 31, 23, 59, 59, 999999)]
    assert load([far], "timestamp[]", **options) == [far]


def test_no_wildcard_enters_a_folder_of_unfinished_files(cluster, tmp_path):
    for folder, value in {"t/_day=1": 1, "t/_day=2": 2, "t/_temporary/0": 2}.items():
        (tmp_path / folder).mkdir(parents=True)
        (tmp_path / folder / "part.parquet").write_bytes(parquet([value]))
    for path in "t/", "t/**/*.parquet":
        assert rows_from(cluster, f"{tmp_path}/{path}") == [1, 2]
    assert rows_from(cluster, tmp_path / "*/_temporary/*/*.parquet") == [2]


def test_a_folder_in_a_bucket_is_loaded_though_its_name_has_a_dot(stack, launch):
    """Hadoop's S3A and the S3 console mark a folder with an empty object, whose key ends in a slash."""
    bucket = stack.enter_context(Bucket())
    for key, content in {"": b"", "k=1.5_$folder$": b"", "k=1.5/": b"", "k=1.5/a.parquet": parquet([1, 2])}.items():
        assert bucket._put(f"bucket/lake/orders.parquet/{key}", content)
    cluster = launch(workers=1, external="s3://bucket/lake", **bucket.flags())
    assert rows_from(cluster, "s3://bucket/lake/orders.parquet/") == [1, 2]
    assert bucket._put("bucket/lake/orders.parquet/cut.parquet", b"")
    with refused("22P04", "cut.parquet"):
        rows_from(cluster, "s3://bucket/lake/orders.parquet/")


@pytest.mark.parametrize("zone, hour", [(None, 12), ("UTC", 6)])
@pytest.mark.parametrize("is_int96", [False, True])
def test_only_an_instant_is_converted_to_the_sessions_zone(cluster, tmp_path, is_int96, zone, hour):
    values = pa.array([datetime(2026, 1, 1, 12)], pa.timestamp("us", zone))
    (tmp_path / "a.parquet").write_bytes(parquet(values, use_deprecated_int96_timestamps=is_int96))
    cluster.sql(
        "SET TimeZone = 'America/Chicago'", "CREATE TABLE t (x timestamp)", f"COPY t FROM '{tmp_path}/a.parquet'"
    )
    assert cluster.value("SELECT x FROM t").hour == hour


@pytest.mark.parametrize("name", ["order date", "année"])
def test_a_folder_may_escape_the_name_of_its_column(cluster, tmp_path, name):
    pq.write_to_dataset(pa.table({"id": [1], name: [2026]}), tmp_path / "d", partition_cols=[name])
    cluster.sql(f'CREATE TABLE t (id int, "{name}" int)', f"COPY t FROM '{tmp_path}/d/' (FORMAT parquet)")
    assert cluster.sql("SELECT * FROM t") == [(1, 2026)]


def test_the_end_of_a_day_survives_an_export(cluster, tmp_path):
    cluster.sql("CREATE TABLE t (x time); INSERT INTO t VALUES ('24:00')")
    cluster.sql(f"COPY t TO '{tmp_path}/a.parquet'", f"COPY t FROM '{tmp_path}/a.parquet'")
    assert cluster.sql("SELECT x::text FROM t") == [("24:00:00",)] * 2
