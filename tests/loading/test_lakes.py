"""A lakehouse table's folder holds dead files too. Loading it as plain files must not bring their rows back."""

import uuid

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from harness import refused
from harness.bucket import Bucket

PRICES = pa.table({"id": [1, 2, 3], "cents": [100, 200, 300]})
UUID = uuid.UUID(int=7)


def write(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".parquet":
        pq.write_table(PRICES, path)
    elif path.suffix == ".csv":
        pyarrow.csv.write_csv(PRICES, path)
    else:
        path.write_text("{}")


def write_delta(folder):
    """Its live rows are (1, 100) and (2, 250)."""
    write_deltalake(folder, PRICES.append_column("day", pa.array([1, 1, 1])), partition_by=["day"])
    DeltaTable(folder).update({"cents": "250"}, predicate="id = 2")
    DeltaTable(folder).delete("id = 3")


#: Tables in the formats whose writers the tests lack, by their files' names. The first is a data file.
LAYOUTS = {
    "iceberg": [f"data/day=1/00000-0-{UUID}.parquet", f"metadata/00001-{UUID}.metadata.json"],
    "iceberg_hadoop": ["data/a.parquet", "metadata/v2.gz.metadata.json"],
    "iceberg_migrated": ["day=1/a.parquet", f"metadata/{UUID}-m0.avro"],
    "hudi": [
        f"2026/05/{UUID}-0_1-4-0_20260501232758468.parquet",
        ".hoodie/hoodie.properties",
        "2026/05/.hoodie_partition_metadata",
    ],
}


class Lake:
    """A folder, which a cluster reads either in place or from a copy in a bucket."""

    def __init__(self, launch, folder, bucket):
        self.launch, self.folder, self.bucket = launch, folder, bucket
        self.url = "s3://bucket/lake" if bucket else str(folder)

    def add_tables(self):
        """Returns the path of one data file of each, beneath `tables`."""
        write_delta(delta := self.folder / "tables/delta")
        for table, names in LAYOUTS.items():
            for name in names:
                write(self.folder / "tables" / table / name)
        return {"delta": str(next(delta.glob("day=1/*")).relative_to(delta))} | {
            table: it[0] for table, it in LAYOUTS.items()
        }

    def open(self, root=""):
        flags = {"environment": self.bucket.flags()["environment"]} if self.bucket else {}
        for file in filter(lambda it: self.bucket and it.is_file(), self.folder.rglob("*")):
            assert self.bucket._put(f"bucket/lake/{file.relative_to(self.folder)}", file.read_bytes())
        self.cluster = self.launch(workers=1, external=f"{self.url}/{root}", **flags)
        self.cluster.sql("CREATE TABLE prices (id bigint, cents bigint)")

    def load(self, path, options="FORMAT parquet"):
        self.cluster.sql("TRUNCATE prices", f"COPY prices FROM '{self.url}/{path}' ({options})")
        return sorted(tuple(row) for row in self.cluster.sql("SELECT * FROM prices"))


@pytest.fixture(params=["folder", "bucket"])
def lake(request, stack, launch, tmp_path):
    return Lake(launch, tmp_path / "lake", stack.enter_context(Bucket()) if request.param == "bucket" else None)


def format_of(table):
    return table.split("_")[0].capitalize()


@pytest.mark.parametrize("is_changed", [True, False])
def test_a_delta_tables_dead_files_are_not_loaded_and_its_exported_snapshot_is(launch, tmp_path, is_changed):
    lake = Lake(launch, tmp_path / "lake", None)
    write_deltalake(folder := lake.folder / "prices", PRICES)
    if is_changed:
        DeltaTable(folder).update({"cents": "250"}, predicate="id = 2")
        DeltaTable(folder).delete("id = 3")
    lake.open()
    with refused("0A000", f"Load its current rows with COPY ... FROM '{folder}' (FORMAT delta)"):
        lake.load("prices/")
    pq.write_table(DeltaTable(folder).to_pyarrow_table(engine="datafusion"), lake.folder / "snapshot.parquet")
    assert lake.load("snapshot.parquet") == ([(1, 100), (2, 250)] if is_changed else [(1, 100), (2, 200), (3, 300)])


def test_no_path_in_or_above_a_table_is_loaded(lake):
    files = lake.add_tables()
    write(lake.folder / "tables/delta/notes/a.csv")
    lake.open()
    for table, file in files.items():
        partition = file.rpartition("/")[0]
        for path in "", "/", "/**/*.parquet", f"/{partition}/", f"/{partition}/*.parquet", f"/{file}", f"*/{file}":
            with refused("0A000", f"in {format_of(table)}"):
                lake.load(f"tables/{table}{path}")
    for path in "", "tables/", "**/*.parquet":
        with refused("0A000", "which include deleted and replaced rows"):
            lake.load(path)
    with refused("0A000", "Delta Lake"):
        lake.load("tables/delta/notes/a.csv", "FORMAT csv, HEADER")


def test_plain_files_load_beside_tables_and_in_folders_that_are_named_like_theirs(lake):
    lake.add_tables()
    spark = f"part-00000-{UUID}.c000.snappy.parquet"
    for name in (
        "tables/a.parquet",
        f"hive/day=1/{spark}",
        f"hive/day=2/{spark}",
        "hive/_SUCCESS",
        "tables/delta_export/a.parquet",
    ):
        write(lake.folder / name)
    for name in (
        f"data/00000-0-{UUID}.parquet",
        "metadata/a.parquet",
        "metadata/orders.metadata.json",
        "metadata/old/v1.metadata.json",
    ):
        write(lake.folder / "plain" / name)
    lake.open()
    counts = {"tables/*.parquet": 1, "tables/a.parquet": 1, "tables/delta_export/": 1, "hive/": 2, "hive/day=1/": 1}
    for path, files in (counts | {"plain/data/": 1, "plain/**/*.parquet": 2, "plain/metadata/a.parquet": 1}).items():
        assert len(lake.load(path)) == 3 * files, path


def test_a_table_is_not_loaded_through_an_external_that_lies_within_it(lake):
    files = lake.add_tables()
    for name in "hive/day=1/part-0.parquet", f"data/part-00000-{UUID}-c000.snappy.parquet":
        write(lake.folder / name)
    for table, folder in {"delta": "day=1", "iceberg": "data", "hudi": "2026/05"}.items():
        lake.open(f"tables/{table}/{folder}")
        for path in folder, files[table]:
            with refused("0A000", format_of(table)):
                lake.load(f"tables/{table}/{path}")
    for folder in "hive/day=1", "data":
        lake.open(folder)
        assert len(lake.load(folder)) == 3


def test_a_table_is_not_loaded_through_a_link(launch, tmp_path):
    lake = Lake(launch, tmp_path / "lake", None)
    file = lake.folder / "tables/delta" / lake.add_tables()["delta"]
    write(lake.folder / "elsewhere/a.parquet")
    (lake.folder / "folder").symlink_to(file.parent)
    (lake.folder / "file.parquet").symlink_to(file)
    (lake.folder / "tables/delta/day=2").symlink_to(lake.folder / "elsewhere")
    lake.open()
    for path in "folder/", "file.parquet", "*.parquet", "tables/delta/day=2/":
        with refused("0A000", "Delta Lake"):
            lake.load(path)


def test_the_search_for_markers_costs_no_request_for_each_partition_and_leaves_out_what_is_not_external(
    stack, launch, tmp_path
):
    lake, listings = Lake(launch, tmp_path / "lake", stack.enter_context(Bucket())), []
    for day in range(30):
        write(lake.folder / f"hive/day={day}/a.parquet")
    lake.open()

    def note_listing(_connection, data, is_request):
        if is_request and b"list-type=2" in data:
            listings.append(data)

    lake.bucket.drops = note_listing
    assert len(lake.load("hive/")) == 90
    assert len(listings) == 1 + 3 and all(b"prefix=lake" in it for it in listings)


def test_plain_files_with_uuids_load_from_beneath_an_external_named_data(lake):
    """The first is named as Athena's are. One random UUID in ten begins with five digits, like the second."""
    names = [f"athena/20260501_101500_00012_abcde_{UUID}.parquet", f"exports/2026/{UUID}.parquet"]
    for name in names:
        write(lake.folder / "data" / name)
    lake.open("data")
    for name in names:
        assert len(lake.load(f"data/{name}")) == 3


def write_with_ids(path, **notes):
    """As pyiceberg and DuckDB write a table's files. Java's writers add a note."""
    fields = [it.with_metadata({"PARQUET:field_id": str(id)}) for id, it in enumerate(PRICES.schema, 1)]
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(PRICES.cast(pa.schema(fields, notes)), path)


def test_an_iceberg_tables_files_outside_its_folder_are_told_by_their_footers(lake):
    write_with_ids(lake.folder / f"pyiceberg/00000-0-{UUID}.parquet")
    write_with_ids(lake.folder / f"duckdb/day=1/{UUID}.parquet")
    write_with_ids(lake.folder / "java/renamed.parquet", **{"iceberg.schema": "{}"})
    write_with_ids(lake.folder / "plain/ids.parquet")
    write_with_ids(lake.folder / f"plain/part-00000-{UUID}.parquet", **{"writer.model.name": "protobuf"})
    write(lake.folder / f"plain/00000-0-{UUID}.parquet")
    lake.add_tables()
    lake.open()
    for folder in "pyiceberg/", "duckdb/", "java/":
        with refused("0A000", "add the option PLAIN_FILES"):
            lake.load(folder)
        assert len(lake.load(folder, "FORMAT parquet, PLAIN_FILES")) == 3
    assert len(lake.load("plain/")) == 9
    with refused("0A000", "Delta Lake"):
        lake.load("tables/delta/", "FORMAT parquet, PLAIN_FILES")
