"""`COPY` from an Iceberg table loads exactly the rows that pyiceberg and DuckDB read, or says what it can't."""

import gzip
import json
import random
import re
import shutil
import threading
import uuid
from datetime import UTC, date, datetime, time
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs

import fastavro
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import DoubleType, LongType, StringType

from harness import refused
from harness.iceberg import CatalogBucket, duckdb_with_iceberg, local_catalog
from harness.lake_tables import Loader, by_id

ICEBERG = "FORMAT iceberg"
POSITION_DELETES, EQUALITY_DELETES = 1, 2
#: The fields of position delete files.
POSITION_IDS = {"file_path": 2147483546, "pos": 2147483545}


@pytest.fixture
def lake(launch, folder):
    return Loader(launch(external=folder, workers=2))


@pytest.fixture
def create(folder):
    """Makes the table in `folder/shop/orders`, with an identity partition for each of some columns."""

    def create(rows, partition_by=(), **properties):
        table = local_catalog(folder).create_table("shop.orders", rows.schema, properties=properties)
        with table.update_spec() as spec:
            for column in partition_by:
                spec.add_identity(column)
        table.append(rows)
        return table

    return create


def local(url):
    return Path(url.removeprefix("file://"))


def leave_hint(table):
    """Names its current metadata file in its folder, as some writers do after each commit."""
    (file := local(table.metadata_location)).with_name("version-hint.text").write_text(file.name)


def change_metadata(table, change):
    metadata = json.loads((file := local(table.metadata_location)).read_text())
    change(metadata)
    file.write_text(json.dumps(metadata))


def read_avro(url):
    with local(url).open("rb") as file:
        reader = fastavro.reader(file)
        notes = {key: value for key, value in reader.metadata.items() if not key.startswith("avro.")}
        return json.loads(reader.metadata["avro.schema"]), list(reader), notes


def write_avro(url, schema, records, notes):
    with local(url).open("wb") as file:
        fastavro.writer(file, schema, records, metadata=notes)


def change_entries(table, **fields):
    """Sets some fields of all files in the current snapshot's manifests."""
    for manifest in read_avro(table.current_snapshot().manifest_list)[1]:
        schema, entries, notes = read_avro(manifest["manifest_path"])
        write_avro(
            manifest["manifest_path"], schema, [it | {"data_file": it["data_file"] | fields} for it in entries], notes
        )


def add_deletes(table, rows, ids, sequence, partition=None, content=EQUALITY_DELETES, key=None):
    """Puts a delete file into the current snapshot, as Flink and Spark write them. `ids` has each column's field id."""
    fields = [field.with_metadata({"PARQUET:field_id": str(ids[field.name])}) for field in rows.schema]
    pq.write_table(rows.cast(pa.schema(fields)), file := local(table.location()) / f"data/{uuid.uuid4()}.parquet")
    list_schema, manifests, list_notes = read_avro(table.current_snapshot().manifest_list)
    like = next(it for it in manifests if bool(it["partitions"]) == bool(partition))
    schema, [entry, *_], notes = read_avro(like["manifest_path"])
    described = dict.fromkeys(entry["data_file"]) | {
        "content": content,
        "file_path": f"file://{file}",
        "file_format": "PARQUET",
    }
    described |= {"partition": partition or {}, "record_count": len(rows), "file_size_in_bytes": file.stat().st_size}
    described["equality_ids"] = (
        [ids[name] for name in key or rows.column_names] if content == EQUALITY_DELETES else None
    )
    entry |= {"status": 1, "sequence_number": None, "file_sequence_number": None, "data_file": described}
    manifest = file.parent.parent / f"metadata/{uuid.uuid4()}-m0.avro"
    write_avro(str(manifest), schema, [entry], notes | {"content": "deletes"})
    listed = like | {"manifest_path": f"file://{manifest}", "manifest_length": manifest.stat().st_size, "content": 1}
    listed |= {"sequence_number": sequence, "min_sequence_number": sequence, "partitions": None, "added_files_count": 1}
    write_avro(table.current_snapshot().manifest_list, list_schema, [*manifests, listed], list_notes)


def read_with_duckdb(table, columns="*"):
    with duckdb_with_iceberg() as connection:
        return by_id(
            connection.sql(f"SELECT {columns} FROM iceberg_scan('{local(table.metadata_location)}')").to_arrow_table()
        )


def orders(ids):
    columns = {"id": pa.array(ids, pa.int32()), "price": pa.array([id / 10 for id in ids], pa.float32())}
    stops = [[{"city": f"c{id}", "miles": id}] * (id % 3) for id in ids]
    tags = pa.array([{"k": {"n": id}} for id in ids], pa.map_(pa.string(), pa.struct({"n": pa.int64()})))
    return pa.table(columns | {"day": [id % 3 or None for id in ids], "stops": stops, "tags": tags})


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
@pytest.mark.parametrize(("version", "codec"), [("1", "gzip"), ("2", "zstd")])
def test_each_snapshot_has_pyicebergs_rows_in_its_own_schema(lake, create, version, codec):
    table = create(orders(range(100)), ["day"], **{"format-version": version, "write.avro.compression-codec": codec})
    columns = "id int, day int, stops jsonb, tags jsonb"
    table.delete("id < 10 or id = 50")
    with table.update_spec() as spec:
        spec.remove_field("day").add_field("id", BucketTransform(4))
    table.overwrite(orders(range(90, 130)), "id >= 90")
    with table.update_schema() as schema:
        schema.rename_column("stops.city", "town").delete_column("stops.miles").add_column(
            ("stops", "note"), StringType()
        )
        schema.rename_column("tags.n", "count").update_column("id", LongType()).update_column("price", DoubleType())
    with table.update_schema() as schema:
        schema.add_column(("stops", "miles"), LongType()).add_column("note", StringType()).move_first("tags")
    rows = lake.load(f"{columns}, price float8, note text DEFAULT 'ours'", table.metadata_location, ICEBERG)
    assert rows == by_id(table.scan().to_arrow()) and len(rows) == 119
    assert rows[0]["stops"] == [{"town": "c10", "note": None, "miles": None}]
    assert lake.notices == [
        f'loading snapshot {table.current_snapshot().snapshot_id} of "{local(table.metadata_location)}"'
    ]
    for snapshot in table.snapshots():
        expected = by_id(table.scan(snapshot_id=snapshot.snapshot_id).to_arrow())
        assert (
            lake.load(f"{columns}, price float8", table.metadata_location, f"{ICEBERG}, VERSION {snapshot.snapshot_id}")
            == expected
        )
    with refused("58P01", "has no snapshot 7"):
        lake.load(columns, table.metadata_location, f"{ICEBERG}, VERSION 7")


def test_columns_go_by_field_id_and_not_by_name(lake, create):
    table = create(pa.table({"id": [1], "a": [2], "b": [3], "c": [4]}))
    for old, new in ("a", "x"), ("b", "a"), ("x", "b"):
        table.update_schema().rename_column(old, new).commit()
    table.update_schema().delete_column("c").commit()
    table.update_schema().add_column("c", LongType()).commit()
    assert lake.load("id int, a int, b int, c int", table.metadata_location, ICEBERG) == [
        {"id": 1, "a": 3, "b": 2, "c": None}
    ]


NOON = datetime(2026, 5, 1, 12, 0, 0, 5)
#: A column, a value, and that as a default in a table's metadata.
VALUES = [
    ("a text", "a/b c%20=é", "a/b c%20=é"),
    ("b date", date(1969, 12, 31), "1969-12-31"),
    ("c timestamptz", NOON.replace(tzinfo=UTC), "2026-05-01T12:00:00.000005+00:00"),
    ("d timestamp", NOON, "2026-05-01T12:00:00.000005"),
    ("e boolean", True, True),
    ("f numeric", Decimal("-1.50"), "-1.50"),
    ("g float8", 0.1, 0.1),
    ("h bigint", 2**62 + 1, 2**62 + 1),
    ("i time", time(1, 2, 3, 4), "01:02:03.000004"),
    ("j bytea", b"\x00\xff", "00ff"),
]


def test_a_column_that_a_file_lacks_has_its_partitions_value_or_its_initial_default(lake, create):
    rows = pa.table({"id": [1, 2]} | {column[0]: [value, None] for column, value, _ in VALUES})
    table, columns = create(rows, rows.column_names[1:]), f"id int, {', '.join(it[0] for it in VALUES)}"
    lake.cluster.options += " -c timezone=Asia/Tokyo"
    assert lake.load(columns, table.metadata_location, ICEBERG) == by_id(rows)
    # As in a table that was migrated from Hive.
    for task in table.scan().plan_files():
        pq.write_table(pq.ParquetFile(file := local(task.file.file_path)).read(["id"]), file)
    change_entries(table, file_size_in_bytes=file.stat().st_size)
    assert lake.load(columns, table.metadata_location, ICEBERG) == by_id(rows)

    def add_anew(metadata):
        metadata["format-version"] = 3
        for field, (_, _, default) in zip(metadata["schemas"][-1]["fields"][1:], VALUES, strict=True):
            field |= {"id": field["id"] + 100, "initial-default": default, "write-default": None}

    change_metadata(table, add_anew)
    assert lake.load(columns, table.metadata_location, ICEBERG) == [by_id(rows)[0] | {"id": id} for id in (1, 2)]


def test_a_default_of_type_double_is_exact_to_its_last_bit(lake, create):
    table, randomly = create(pa.table({"id": [1]})), random.Random(1)
    defaults = {f"c{n}": randomly.uniform(-1, 1) * 10.0 ** randomly.randint(-30, 30) for n in range(2, 60)}
    fields = [
        {"id": int(name[1:]), "name": name, "type": "double", "required": False, "initial-default": default}
        for name, default in defaults.items()
    ]
    change_metadata(table, lambda it: it["schemas"][-1]["fields"].extend(fields))
    assert lake.load(", ".join(f"{name} float8" for name in defaults), table.metadata_location, ICEBERG) == [defaults]


def test_large_delete_files_are_held_one_at_a_time(launch, create, folder):
    lake, table = Loader(launch(external=folder, workers=1, memory="256MiB")), create(pa.table({"id": range(20)}))
    for id in range(16):
        rows = pa.table({"id": [id] * 2500, "note": [random.randbytes(3000) for _ in range(2500)]})
        add_deletes(table, rows, {"id": 1, "note": 2}, 2, key=["id"])
    assert lake.load("id int", table.metadata_location, ICEBERG) == [{"id": id} for id in range(16, 20)]


def test_a_partitions_value_fills_a_field_of_a_struct_that_a_file_lacks(lake, create):
    table = create(pa.table({"id": [1], "place": [{"country": "fr", "city": "Lyon"}]}), ["place.country"])
    [task] = table.scan().plan_files()
    pq.write_table(pq.ParquetFile(file := local(task.file.file_path)).read(["id"]), file)
    change_entries(table, file_size_in_bytes=file.stat().st_size)
    rows = lake.load("id int, place jsonb", table.metadata_location, ICEBERG)
    assert rows == [{"id": 1, "place": {"country": "fr", "city": None}}]


def test_a_partition_column_may_have_any_name(lake, create):
    names = ["año", "日期", "1st day"]
    table = create(rows := pa.table({"id": [1, 2]} | dict.fromkeys(names, ["a", "b"])), names)
    columns = ", ".join(f'"{name}" text' for name in names)
    assert lake.load(f"id int, {columns}", table.metadata_location, ICEBERG) == by_id(rows)


def test_registered_files_are_read_by_the_name_mapping(lake, create, folder):
    table = create(pa.table({"id": [1], "place": [{"lat": 1}]}))
    pq.write_table(pa.table({"place": [{"lat": 2}], "id": [2]}), folder / "plain.parquet")
    table.add_files([f"file://{folder}/plain.parquet"])
    table.update_schema().rename_column("place", "spot").commit()
    table.update_schema().rename_column("spot.lat", "y").commit()
    rows = lake.load("id int, spot jsonb", table.metadata_location, ICEBERG)
    assert rows == by_id(table.scan().to_arrow()) == [{"id": id, "spot": {"y": id}} for id in (1, 2)]
    change_metadata(table, lambda it: it["properties"].clear())
    with refused("0A000", "without field ids"):
        lake.load("id int", table.metadata_location, ICEBERG)


def test_equality_deletes_apply_to_older_files_in_their_partition(lake, create):
    def batch(n):
        kinds = [None if id % 2 else "a" for id in range(12)]
        return pa.table({"id": range(n * 100, n * 100 + 12), "k": range(12), "kind": kinds, "day": [0] * 6 + [1] * 6})

    table, ids = create(batch(1)), {"id": 1, "k": 2, "kind": 3, "day": 4}
    table.update_spec().add_identity("day").commit()
    table.append(batch(2))
    table.append(batch(3))
    add_deletes(table, pa.table({"k": [0]}), ids, 3)
    add_deletes(table, pa.table({"k": [0, 1]}), ids, 2)
    add_deletes(table, pa.table({"k": [2, 8]}), ids, 3, {"day": 1})
    add_deletes(table, pa.table({"kind": [None, None, "a"], "k": [3, 4, 5], "id": [0] * 3}), ids, 3, key=["kind", "k"])
    gone = {100, 200, 101, 208, 103, 203}
    expected = [{"id": id} for n in (1, 2, 3) for id in batch(n)["id"].to_pylist() if id not in gone]
    assert lake.load("id int", table.metadata_location, ICEBERG) == expected == read_with_duckdb(table, "id")
    table.update_schema().delete_column("kind").rename_column("k", "key").commit()
    assert lake.load("id int", table.metadata_location, ICEBERG) == expected


def test_equality_deletes_go_by_nested_widened_and_added_columns(lake, create):
    table = create(
        pa.table({"id": pa.array([1, 2, 3, 4, 5], pa.int32()), "s": [{"k": 7}, {"k": 8}, None, {"k": None}, {"k": 9}]})
    )
    table.update_schema().update_column("id", LongType()).add_column("z", LongType()).commit()
    table.append(pa.table({"id": [6], "z": [1]}))
    nested = pa.struct([pa.field("k", pa.int64(), metadata={"PARQUET:field_id": "3"})])
    add_deletes(table, pa.table({"s": pa.array([{"k": 7}, None], nested)}), {"s": 2, "k": 3}, 2, key=["k"])
    add_deletes(table, pa.table({"id": [2, 5], "z": [None, 1]}), {"id": 1, "z": 4}, 2)
    assert lake.load("id int", table.metadata_location, ICEBERG) == [{"id": 5}, {"id": 6}]
    add_deletes(table, pa.table({"k": [9]}), {"k": 3}, 2)
    assert lake.load("id int", table.metadata_location, ICEBERG) == [{"id": 6}]


def test_a_position_delete_file_may_name_several_data_files_and_those_of_its_own_commit(lake, create):
    table = create(pa.table({"id": [10, 11, 12]}))
    table.append(pa.table({"id": [20, 21, 22]}))
    table.append(pa.table({"id": [30, 31, 32]}))
    paths = sorted(task.file.file_path for task in table.scan().plan_files())
    add_deletes(table, pa.table({"file_path": paths, "pos": [1] * 3}), POSITION_IDS, 2, content=POSITION_DELETES)
    add_deletes(table, pa.table({"file_path": paths, "pos": [0] * 3}), POSITION_IDS, 1, content=POSITION_DELETES)
    assert [row["id"] for row in lake.load("id int", table.metadata_location, ICEBERG)] == [12, 20, 22, 30, 31, 32]


@pytest.mark.parametrize("version", [2, 3])
def test_a_table_that_duckdb_has_changed_loads_through_the_catalog(stack, launch, version):
    """Version 2 has position delete files, and version 3 deletion vectors and defaults."""
    bucket = stack.enter_context(CatalogBucket())
    cluster = launch(
        external=["s3://warehouse", "s3://bucket/data", bucket.address], environment=bucket.flags()["environment"]
    )
    lake, duckdb = Loader(cluster), stack.enter_context(bucket.duckdb())
    options = f"{ICEBERG}, CATALOG '{bucket.address}', WAREHOUSE 's3://warehouse'"
    # SeaweedFS takes no deletion vectors in a warehouse's own bucket.
    duckdb.sql(f"""CREATE TABLE lake.shop.orders
        (id int, day date, key uuid, total decimal(9, 2), place struct(lat int))
        PARTITIONED BY (day) WITH ('format-version' = '{version}', 'write.data.path' = 's3://bucket/data')""")
    columns = "id int, day date, key uuid, total numeric, place jsonb"
    assert lake.load(columns, "shop.orders", options) == []
    for statement in [
        "INSERT INTO {} SELECT i, DATE '2026-05-01' + (i % 3)::int, uuid(), i / 8, {{lat: i}} FROM range(9000) t (i)",
        "DELETE FROM {} WHERE id % 7 = 0",
        "UPDATE {} SET total = -total WHERE id % 5 = 0",
        "ALTER TABLE {} RENAME place.lat TO y",
        "DELETE FROM {} WHERE id BETWEEN 100 AND 4000",
        "ALTER TABLE {} ALTER total TYPE decimal(20, 2)",
        "ALTER TABLE {} ADD place.x int DEFAULT 7"
        if version == 3
        else "CALL iceberg_rewrite_data_files('{}', min_input_files = 1)",
        "DELETE FROM {} WHERE id % 11 = 0",
    ]:
        duckdb.execute(statement.format("lake.shop.orders"))
        result = duckdb.sql("SELECT * FROM lake.shop.orders ORDER BY id")
        expected = [dict(zip(result.columns, row, strict=True)) for row in result.fetchall()]
        assert lake.load(columns, "shop.orders", options) == expected, statement
    files = duckdb.sql("SELECT content, lower(file_format) FROM iceberg_metadata(lake.shop.orders)").fetchall()
    assert ("POSITION_DELETES", "parquet" if version == 2 else "puffin") in files
    assert lake.load(columns, "s3://warehouse/shop/orders", ICEBERG) == expected
    assert lake.load("id int, key text", "shop.orders", options)[0]["key"] == str(expected[0]["key"])
    with refused("58P01", 'the table "shop.missing"'):
        lake.load(columns, "shop.missing", options)


def test_a_folder_is_refused_if_only_its_catalog_knows_its_current_metadata(lake, create, folder):
    table = create(pa.table({"id": [1]}))
    first = local(table.metadata_location)
    leave_hint(table)
    shutil.copy(first, loser := first.with_name(f"{first.name[:5]}-{uuid.uuid4()}.metadata.json"))
    with refused("22023", loser.name):
        lake.load("id int", table.location(), ICEBERG)
    table.append(pa.table({"id": [2]}))
    leave_hint(table)
    assert len(lake.load("id int", table.location(), ICEBERG)) == 2
    (zipped := folder / "v1.gz.metadata.json").write_bytes(gzip.compress(first.read_bytes()))
    assert lake.load("id int", first, ICEBERG) == lake.load("id int", zipped, ICEBERG) == [{"id": 1}]
    table.catalog.drop_table("shop.orders")
    table = create(pa.table({"id": [3]}))
    with refused("22023", "use the option CATALOG"):
        lake.load("id int", table.location(), ICEBERG)
    with refused("58P01", "is not an Iceberg table"):
        lake.load("id int", folder, ICEBERG)


def test_a_folder_is_refused_if_its_table_has_moved_into_a_catalog_that_numbers_its_files_anew(lake, create):
    table = create(pa.table({"id": [1]}))
    metadata = local(table.metadata_location).parent
    local(table.metadata_location).rename(metadata / "v7.metadata.json")
    for file in metadata.glob("0*.metadata.json"):
        file.unlink()
    table = table.catalog.register_table("shop.moved", f"file://{metadata}/v7.metadata.json")
    assert lake.load("id int", table.location(), ICEBERG) == [{"id": 1}]
    table.append(pa.table({"id": [2]}))
    with refused("22023", "use the option CATALOG"):
        lake.load("id int", table.location(), ICEBERG)


def write_uncommitted(table):
    """Leaves the files of an append that has not reached the catalog. Returns the committed metadata file."""
    committed = table.metadata_location
    table.append(pa.table({"id": [2]}))
    table.catalog.drop_table("shop.orders")
    assert table.catalog.register_table("shop.orders", committed).scan().count() == 1
    return local(committed)


@pytest.mark.parametrize(
    "spell",
    [lambda name: name, lambda name: name.removesuffix(".metadata.json"), lambda name: f"{int(name[:5])}\n"],
    ids=["name", "stem", "number"],
)
def test_a_folder_is_refused_if_its_last_metadata_file_is_not_the_one_that_its_hint_names(lake, create, spell):
    table = create(pa.table({"id": [1]}))
    committed = local(table.metadata_location)
    committed.with_name("version-hint.text").write_text(spell(committed.name))
    assert lake.load("id int", table.location(), ICEBERG) == [{"id": 1}]
    write_uncommitted(table)
    with refused("22023", "use the option CATALOG, or give the path of the metadata file"):
        lake.load("id int", table.location(), ICEBERG)
    assert lake.load("id int", committed, ICEBERG) == [{"id": 1}]
    # Without a catalog, the file's creation is the commit, and the hint comes later.
    local(table.metadata_location).rename(committed.with_name("v9.metadata.json"))
    assert len(lake.load("id int", table.location(), ICEBERG)) == 2


def test_a_folder_without_a_hint_gives_no_uncommitted_rows(lake, create):
    committed = write_uncommitted(table := create(pa.table({"id": [1]})))
    for options in ICEBERG, f"{ICEBERG}, VERSION {table.current_snapshot().snapshot_id}":
        with refused("22023", "use the option CATALOG, or give the path of the metadata file"):
            lake.load("id int", table.location(), options)
    assert lake.load("id int", committed, ICEBERG) == [{"id": 1}]


def test_a_folder_gives_no_old_rows_once_its_metadata_has_moved(lake, create, folder):
    table = create(pa.table({"id": [1]}))
    last_here, moved = local(table.metadata_location), {"write.metadata.path": f"file://{folder}/elsewhere"}
    table.transaction().set_properties(moved).commit_transaction()
    table.append(pa.table({"id": [2]}))
    with refused("22023", "use the option CATALOG"):
        lake.load("id int", table.location(), ICEBERG)
    # Some catalogs put the file that sets the property into the old folder.
    metadata = json.loads(last_here.read_text())
    last_here.with_name("v9.metadata.json").write_text(json.dumps(metadata | {"properties": moved}))
    with refused("22023", "write.metadata.path"):
        lake.load("id int", table.location(), ICEBERG)
    assert len(lake.load("id int", table.metadata_location, ICEBERG)) == 2


def test_a_registered_file_has_all_its_rows_and_its_table_has_the_live_ones(lake, create, folder):
    """The table changes no byte of the file, nor of its folder."""
    table = create(pa.table({"id": [1]}))
    (plain := folder / "plain").mkdir()
    pq.write_table(pa.table({"id": [2, 3]}), file := plain / "rows.parquet")
    written = file.read_bytes()
    table.add_files([f"file://{file}"])
    table.delete("id = 2")
    assert (list(plain.iterdir()), file.read_bytes()) == ([file], written)
    assert lake.load("id int", file, "FORMAT parquet") == [{"id": 2}, {"id": 3}]
    assert lake.load("id int", table.metadata_location, ICEBERG) == [{"id": 1}, {"id": 3}]


def test_what_is_not_supported_or_outside_external_is_refused(lake, create, folder):
    table = create(pa.table({"id": [1], "v": [2]}))
    [task], manifest_list = table.scan().plan_files(), table.current_snapshot().manifest_list
    outside = shutil.copy(local(task.file.file_path), folder.parent / "outside.parquet")
    shutil.copytree(local(table.location()), backup := folder.parent / "backup")
    moved_list = str(backup / "metadata" / local(manifest_list).name)
    for sqlstate, saying, change in [
        ("0A000", "format version 4", lambda it: it.update({"format-version": 4})),
        ("0A000", "the type variant", lambda it: it["schemas"][0]["fields"][1].update(type="variant")),
        ("0A000", "the type geometry", lambda it: it["schemas"][0]["fields"][1].update(type="geometry(srid:1)")),
        ("0A000", "encrypted", lambda it: it["snapshots"][0].update({"key-id": "k"})),
        ("42804", "its table's schema", lambda it: it["schemas"][0]["fields"][1].update(type="date")),
        ("42501", moved_list, lambda it: it["snapshots"][0].update({"manifest-list": moved_list})),
        ("0A000", "data file in ORC", {"file_format": "ORC"}),
        ("0A000", "delete file in AVRO", {"file_format": "avro", "content": 1}),
        ("0A000", "encrypted", {"key_metadata": b"key"}),
        ("42501", "--external", {"file_path": f"file:{outside}"}),
        ("42501", "--external", {"file_path": f"{folder}/../outside.parquet"}),
        ("42501", "hdfs://", {"file_path": "hdfs://namenode/a.parquet"}),
        ("58030", "another size", {"file_size_in_bytes": 100}),
    ]:
        change_metadata(table, change) if callable(change) else change_entries(table, **change)
        with refused(sqlstate, saying):
            lake.load("id int, v text", table.metadata_location, ICEBERG)
        shutil.copytree(backup, local(table.location()), dirs_exist_ok=True)
    assert lake.load("id int", table.metadata_location, ICEBERG) == [{"id": 1}]
    local(manifest_list).write_bytes(local(manifest_list).read_bytes()[:-20])
    with refused("22P04", local(manifest_list).name):
        lake.load("id int", table.metadata_location, ICEBERG)


class FakeCatalog(BaseHTTPRequestHandler):
    """Gives its server's `answers` by path, and notes the `requests`."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        self.server.requests.append((self.path, self.headers["Authorization"] or parse_qs(body)))
        status, answer = self.server.answers[self.path]
        self.send_response(status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    do_POST = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def server(stack):
    server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), FakeCatalog))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
    return server


def test_the_guides_examples_run(server, launch, create, folder):
    """One folder has an Iceberg table with one row, and a Delta Lake table with as many as it has versions."""
    table, address = create(pa.table({"id": [-1]})), f"http://127.0.0.1:{server.server_port}"
    leave_hint(table)
    for version in range(43):
        write_deltalake(folder / "shop/orders", pa.table({"id": [version]}), mode="append")
    loaded = {"metadata": json.loads(local(table.metadata_location).read_text())}
    server.requests = []
    server.answers = {
        "/api/v1/config?warehouse=main": (200, {}),
        "/api/v1/namespaces/shop/tables/orders": (200, loaded),
    }
    guide = (Path(__file__).parents[2] / "docs/reference/loading.md").read_text()
    guide = guide.replace("s3://lake", str(folder)).replace("https://catalog.example.com", address)
    cluster = launch(external=[folder, address], workers=1)
    cluster.sql("CREATE TABLE orders (id int)")
    with cluster.connect() as connection:
        examples = re.findall(r"(?m)^COPY .*FORMAT (?:delta|iceberg).*;$", guide)
        assert [connection.execute(example).rowcount for example in examples] == [43, 42, 1, 1]


def test_a_catalog_is_asked_only_within_external_and_no_credential_is_shown(server, launch, create, folder):
    host, path = f"127.0.0.1:{server.server_port}", "/api/v1/w%2F1/namespaces/eu%1Fshop/tables/a%20b"
    lake = Loader(launch(external=[folder, f"http://{host}/api/"], workers=1))
    loaded = {"metadata": json.loads(local(create(pa.table({"id": [1]})).metadata_location).read_text())}
    server.requests, server.answers = (
        [],
        {
            "/api/v1/oauth/tokens": (200, {"access_token": "hunter2-token"}),
            "/api/v1/config": (200, {"defaults": {"prefix": "other"}, "overrides": {"prefix": "w%2F1"}}),
            path: (200, loaded),
        },
    )

    def load(address=f"http://{host}/api", login="CREDENTIAL 'me:hunter2&', SCOPE 'all'"):
        return lake.load("id int", "eu.shop.a b", f"{ICEBERG}, CATALOG '{address}', {login}")

    def fails(sqlstate, saying, *arguments):
        with refused(sqlstate, saying) as failure:
            load(*arguments)
        assert "hunter2" not in str(failure.value)

    for address in "", "/apis", "/api/../other", "/api/%2e%2e/other":
        fails("42501", "--external", f"http://{host}{address}")
    for address in f"http://me:hunter2@{host}/api", f"http://{host}/api?token=hunter2", f"http://{host}/api/..%2Fother":
        fails("22023", "credentials go in", address)
    assert not server.requests
    assert load() == load(login="TOKEN 'hunter2-own'") == [{"id": 1}]
    form = {"grant_type": ["client_credentials"], "client_id": ["me"], "client_secret": ["hunter2&"], "scope": ["all"]}
    assert [login for _, login in server.requests] == [form] + ["Bearer hunter2-token"] * 2 + ["Bearer hunter2-own"] * 2
    for sqlstate, saying, answer in [
        ("28P01", "bad ********", (401, {"error": {"message": "bad hunter2-token of hunter2&"}})),
        ("08001", "302", (302, {})),
        ("0A000", "server-side scan planning", (200, loaded | {"config": {"scan-planning-mode": "server"}})),
        ("0A000", "read restrictions", (200, loaded | {"read-restrictions": {"required-row-filter": False}})),
        ("22P04", "not the metadata", (200, {})),
    ]:
        server.answers[path] = answer
        fails(sqlstate, saying)
    server.answers["/api/v1/config"] = (200, {"overrides": {"prefix": "../../other"}})
    fails("42501", "lead out of it")
    assert {path for path, _ in server.requests} == set(server.answers)
    assert not lake.cluster.logged("hunter2")
