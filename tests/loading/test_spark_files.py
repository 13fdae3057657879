"""`COPY` reads what Spark has written as Spark does: only the committed files, and old dates in their own calendar."""

import json
import shutil
from datetime import date
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from harness import refused
from harness.bucket import Bucket
from harness.lake_tables import Loader

FORMATS = {"parquet": "FORMAT parquet", "csv": "FORMAT csv, HIVE_PARTITIONING false", "json": "FORMAT json"}


def write(path, id):
    """A file with one row, in the format of its extension."""
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".parquet":
        pq.write_table(pa.table({"id": [id]}), path)
    else:
        path.write_text(json.dumps({"id": id}) if path.suffix == ".json" else str(id))


def write_stream(folder, format):
    """Its committed files have the ids 1 to 3, and the others 0. It has moved since it was written."""
    names = [f"{partition}/part-{id}.c000.{format}" for id, partition in enumerate(["k=a", "k=a", "k=b%3A c", "k=a"])]
    for id, name in enumerate(names):
        write(folder / name, id)
    write(folder / f"k=b%3A c/part-1.c000.{format}", 0)
    (log := folder / "_spark_metadata").mkdir()
    for batch, ids in {"7": [0], "9.compact": [1, 2], "10": [3], "11": [], ".12.tmp": [0]}.items():
        entries = [{"path": f"s3a://old/{quote(names[id], '/=')}", "isDir": False, "action": "add"} for id in ids]
        (log / batch).write_text("\n".join(["v1", *map(json.dumps, entries)]))


def write_jobs(folder, format):
    """The same, by jobs on Databricks: 5 was cleaned up, 6 overwritten by 7, which had a failed attempt, and 8 runs."""
    files = {(5, "a"): 1, (6, "a"): 0, (7, "a"): 2, (7, "b"): 0, (7, "c"): 3, (8, "a"): 0}
    names = {(job, task): f"part-00000-tid-{job}-{task}-c000.{format}" for job, task in files}
    for key, id in files.items():
        write(folder / "k=a" / names[key], id)
    for job in 6, 7, 8:
        (folder / f"k=a/_started_{job}").write_text("-")
    (folder / "k=a/_committed_6").write_text(json.dumps({"added": [names[6, "a"]], "removed": []}))
    committed = {"added": [names[7, "a"], names[7, "c"]], "removed": [names[6, "a"]]}
    (folder / "k=a/_committed_7").write_text(json.dumps(committed))


@pytest.mark.parametrize("place", ["folder", "bucket"])
def test_only_committed_files_are_loaded(stack, launch, folder, place):
    for format in FORMATS:
        write_stream(folder / f"stream_{format}", format)
        write_jobs(folder / f"jobs_{format}", format)
    write(folder / "plain/_started_at=1/a.csv", 4)
    write(shutil.copytree(folder / "jobs_csv", folder / "mixed") / "k=a/other.csv", 4)
    (shutil.copytree(folder / "stream_csv", folder / "gap") / "_spark_metadata/10").unlink()
    url, flags = str(folder), {}
    if place == "bucket":
        bucket = stack.enter_context(Bucket())
        url, flags = "s3://bucket/lake", {"environment": bucket.flags()["environment"]}
        for file in filter(lambda it: it.is_file(), folder.rglob("*")):
            assert bucket._put(f"bucket/lake/{quote(str(file.relative_to(folder)))}", file.read_bytes())
    lake = Loader(launch(workers=1, external=url, **flags))

    def ids(path, options=FORMATS["csv"]):
        return [row["id"] for row in lake.load("id int", f"{url}/{path}", options)]

    for format, options in FORMATS.items():
        for writer, left_out in ("stream", 2), ("jobs", 3):
            for path in "/", f"/**/*.{format}", f"*/*/part*.{format}":
                assert ids(f"{writer}_{format}{path}", options) == [1, 2, 3], path
                assert lake.notices == [f"files that Spark has not committed are left out: {left_out}"]
            assert len(ids(f"{writer}_{format}/", f"{options}, PLAIN_FILES")) == 3 + left_out
    assert ids("stream_csv/k=a/") == ids("stream_csv/k=a/*.csv") == [1, 3]
    assert ids("jobs_csv/k=a/") == ids("jobs_csv/k=a/*") == [1, 2, 3]
    assert ids("stream_csv/k=a/part-1.c000.csv") + ids("jobs_csv/k=a/part-00000-tid-7-a-c000.csv") == [1, 2]
    assert ids("plain/") == [4]
    for path in "stream_csv/k=a/part-0.c000.csv", "jobs_csv/k=a/part-00000-tid-8-a-c000.csv":
        with refused("58P01", "no file that Spark has committed"):
            ids(path)
    for path, saying in ("mixed/", "no marker of the jobs"), ("gap/", "it lacks batch 10"):
        with refused("0A000", saying):
            ids(path)
    if place == "bucket":
        bucket.refuse(lambda request: "list-type" in request)
        assert ids("jobs_csv/k=a/part-00000-tid-7-a-c000.csv") == [2]


def julian_day(year, month, day):
    """Days since 1970, for a date in the Julian calendar."""
    lengths = [31, 28 + (year % 4 == 0), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31]
    return -719164 + 365 * (year - 1) + (year - 1) // 4 + sum(lengths[: month - 1]) + day - 1


def write_noted(path, table, notes, **options):
    with pq.ParquetWriter(path, table.schema, store_schema=False, **options) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({f"org.apache.spark.{key}": value for key, value in notes.items()})
    return path


def days(numbers):
    return pa.array(numbers, pa.int32()).cast(pa.date32())


LEGACY = {"version": "3.5.0", "legacyDateTime": "", "legacyINT96": "", "timeZone": "UTC"}
FIRST_DAY = julian_day(1, 1, 1)


@pytest.fixture
def lake(launch, folder):
    return Loader(launch(workers=1, external=folder))


def test_julian_dates_keep_their_day(lake, folder):
    dates = [(year, *day) for year in (1, *range(100, 1600, 100)) for day in ((1, 1), (2, 28), (3, 1))]
    expected = {julian_day(*it): date(*it) for it in [*dates, (1582, 10, 4)]}
    expected |= {
        julian_day(1000, 2, 29): date(1000, 3, 1),
        -141427: date(1582, 10, 15),
        0: date(1970, 1, 1),
        None: None,
    }
    table = pa.table({"id": range(len(expected)), "d": days(list(expected))})
    for notes in LEGACY, {"version": "2.4.8"}, {"sql.parquet.row.metadata": "{}"}:
        rows = lake.load("id int, d date", write_noted(folder / "a.parquet", table, notes), "FORMAT parquet")
        assert [row["d"] for row in rows] == list(expected.values())
    table = pa.table({"d": days([FIRST_DAY])})
    for notes in {}, {"version": "3.0.0"}, {"version": "10.0.0"}, {"version": "3.5.0", "legacyINT96": ""}:
        rows = lake.load("d text", write_noted(folder / "a.parquet", table, notes), "FORMAT parquet")
        assert rows == [{"d": "0001-12-30 BC"}]
    pq.write_table(table.replace_schema_metadata({"writer.date.proleptic": "false"}), folder / "hive.parquet")
    assert lake.load("d text", folder / "hive.parquet", "FORMAT parquet") == [{"d": "0001-01-01"}]


def test_julian_dates_keep_their_day_in_nested_values_and_in_delta_lake(lake, folder):
    one = days([FIRST_DAY])
    table = pa.table({"d": one, "list": pa.ListArray.from_arrays([0, 1], one)})
    table = table.append_column("map", pa.MapArray.from_arrays([0, 1], ["k"], pa.StructArray.from_arrays([one], ["d"])))
    columns = "d date, list date[], map jsonb"
    expected = [{"d": date.min, "list": [date.min], "map": {"k": {"d": "0001-01-01"}}}]
    assert lake.load(columns, write_noted(folder / "a.parquet", table, LEGACY), "FORMAT parquet") == expected
    write_deltalake(folder / "delta", table.slice(0, 0))
    size = write_noted(folder / "delta/old.parquet", table, LEGACY).stat().st_size
    added = {"path": "old.parquet", "partitionValues": {}, "size": size, "modificationTime": 0, "dataChange": True}
    (folder / f"delta/_delta_log/{1:020}.json").write_text(json.dumps({"add": added}))
    assert lake.load(columns, folder / "delta", "FORMAT delta") == expected


def test_julian_timestamps_keep_their_time_or_are_refused(lake, folder):
    def load(day, notes, unit, is_int96):
        instants = pa.array([day * 86_400 + 3600], pa.timestamp("s", "UTC")).cast(pa.timestamp(unit, "UTC"))
        table = pa.table({"at": instants, "local": instants.cast(pa.timestamp(unit))})
        file = write_noted(folder / "a.parquet", table, notes, use_deprecated_int96_timestamps=is_int96)
        return lake.load("at text, local text", file, "FORMAT parquet, ON_ERROR ignore")[0]

    old = julian_day(1500, 3, 1)
    for stored in ("ms", False), ("us", False), ("us", True):
        assert load(old, LEGACY, *stored)["at"] == "1500-03-01 01:00:00+00"
        assert load(old, {"version": "3.1.0"}, *stored)["at"] == "1500-03-11 01:00:00+00"
        for notes in LEGACY | {"timeZone": "Europe/Paris"}, {"version": "2.4.8"}:
            assert load(-25567, notes, *stored)["at"] == "1900-01-01 01:00:00+00"
            with refused("0A000", "row 1, column at: a timestamp before 1900"):
                load(-25568, notes, *stored)
    # Spark 3.0 has the old calendar only in `INT96`, and none has it in timestamps without a zone.
    assert load(old, {"version": "3.0.3"}, "us", False)["at"] == "1500-03-11 01:00:00+00"
    with refused("0A000", "legacy calendar"):
        load(old, {"version": "3.0.3"}, "us", True)
    assert load(old, LEGACY, "us", False)["local"] == "1500-03-11 01:00:00"
