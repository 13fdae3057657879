"""`COPY` from a Delta Lake table loads exactly the rows that `deltalake` reads, or says what it can't."""

import json
import shutil
import signal
import struct
import uuid
import zlib
from base64 import b85encode
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyroaring import BitMap64

from harness import in_background, refused, until
from harness.bucket import Bucket
from harness.lake_tables import Loader, by_id
from harness.loads import STAGING

DELTA = "FORMAT delta"
VECTORS = {"delta.enableDeletionVectors": "true"}
#: From Python's alphabet of Base85 to Z85's.
Z85 = bytes.maketrans(
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
    b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
)


@pytest.fixture
def lake(launch, folder):
    return Loader(launch(external=folder, workers=2))


def read(table, version=None):
    return by_id(DeltaTable(table, version=version).to_pyarrow_table(engine="datafusion"))


def actions(table, kind):
    lines = [line for file in sorted(table.glob("_delta_log/*.json")) for line in file.read_text().splitlines()]
    return [action[kind] for action in map(json.loads, lines) if kind in action]


def commit(table, *actions):
    """For what Spark writes and `deltalake` only reads."""
    version = max(int(file.stem) for file in table.glob("_delta_log/*.json")) + 1
    (table / f"_delta_log/{version:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions))


def change_schema(table, change):
    metadata = actions(table, "metaData")[-1]
    schema = json.loads(metadata["schemaString"])
    change(schema["fields"])
    commit(table, {"metaData": metadata | {"schemaString": json.dumps(schema)}})


def need_features(table, *features):
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": features, "writerFeatures": features}
    commit(table, {"protocol": protocol})


def delete_by_vector(table, add, positions, is_inline=False):
    """Replaces a file's entry with one that has a deletion vector. Returns that entry, and the vector's file."""
    bitmap, name = struct.pack("<I", 1681511377) + BitMap64(positions).serialize(), uuid.uuid4()
    vector, file = {"sizeInBytes": len(bitmap), "cardinality": len(positions)}, table / f"deletion_vector_{name}.bin"
    if is_inline:
        vector |= {"storageType": "i", "pathOrInlineDv": b85encode(bitmap, pad=True).translate(Z85).decode()}
    else:
        file.write_bytes(struct.pack(">BI", 1, len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap)))
        vector |= {"storageType": "u", "pathOrInlineDv": b85encode(name.bytes).translate(Z85).decode(), "offset": 1}
    removed = {"path": add["path"], "dataChange": True, "deletionVector": add.get("deletionVector")}
    commit(table, {"remove": removed}, {"add": (add := add | {"deletionVector": vector})})
    return add, file


def orders(ids, **more):
    columns = {"id": ids, "cents": [id * 10 for id in ids], "day": [id % 3 or None for id in ids]}
    return pa.table(columns | {"place": [{"lat": id / 4, "tags": ["a"] * (id % 3)} for id in ids]} | more)


@pytest.mark.parametrize("mapping", ["none", "name", "id"])
def test_each_version_has_its_writers_rows(lake, folder, mapping):
    table, columns = folder / "a b%20c#?*", "id bigint, cents bigint, day bigint, place jsonb"
    write_deltalake(
        table, orders(range(100)), partition_by=["day"], configuration={"delta.columnMapping.mode": mapping}
    )
    DeltaTable(table).update({"cents": "cents + 1"}, predicate="id % 5 = 0")
    DeltaTable(table).delete("id % 7 = 0")
    DeltaTable(table).create_checkpoint()
    write_deltalake(table, orders(range(100, 150)), mode="append")
    merger = DeltaTable(table).merge(orders(range(140, 160)), "s.id = t.id", source_alias="s", target_alias="t")
    merger.when_matched_delete().when_not_matched_insert_all().execute()
    DeltaTable(table).optimize.compact()
    DeltaTable(table).restore(2)
    last = DeltaTable(table).version()
    for version in range(last + 1):
        assert lake.load(columns, table, f"{DELTA}, VERSION {version}") == read(table, version) != []
    with refused("58P01", f"version {last + 1}"):
        lake.load(columns, table, f"{DELTA}, VERSION {last + 1}")
    for version in range(2):
        (table / f"_delta_log/{version:020}.json").unlink()
    assert lake.load(columns, f"file://{table}/", DELTA) == read(table)
    assert lake.notices == [f"loading version {last} of the Delta Lake table"]


def test_a_table_in_a_bucket_loads(stack, launch, tmp_path):
    bucket, table = stack.enter_context(Bucket()), tmp_path / "orders"
    write_deltalake(table, orders(range(100)), partition_by=["day"], configuration=VECTORS)
    DeltaTable(table).create_checkpoint()
    delete_by_vector(table, actions(table, "add")[0], [1, 2])
    for file in filter(lambda it: it.is_file(), table.rglob("*")):
        assert bucket._put(f"bucket/lake/{file.relative_to(tmp_path)}", file.read_bytes())
    lake = Loader(launch(external="s3://bucket/lake", environment=bucket.flags()["environment"]))
    rows = lake.load("id bigint, cents bigint, day bigint, place jsonb", "s3://bucket/lake/orders", DELTA)
    assert rows == read(table) and len(rows) == 98


def test_partition_values_come_from_the_log_in_any_time_zone(lake, folder):
    noon = datetime(2026, 5, 1, 12, 0, 0, 5)
    values = {
        "a text": ["a/b c%20=é", "", None],
        "b date": [date(1969, 12, 31), date(2026, 5, 1), None],
        "c timestamptz": [noon.replace(tzinfo=UTC), datetime(1960, 1, 1, tzinfo=UTC), None],
        "d timestamp": [noon, datetime(1960, 1, 1), None],
        "e boolean": [True, False, None],
        "f numeric": [Decimal("1.50"), Decimal("20.25"), None],
        "g float8": [0.1, -3.0, None],
    }
    rows = pa.table({"id": [1, 2, 3]} | {name[0]: column for name, column in values.items()})
    write_deltalake(folder / "id=9", rows, partition_by=rows.column_names[1:])
    lake.cluster.options += " -c timezone=Asia/Tokyo"
    assert lake.load(f"id int, {', '.join(values)}", folder / "id=9", DELTA) == by_id(rows)


def test_an_added_column_is_null_in_older_files_whatever_the_targets_default(lake, folder):
    write_deltalake(folder, orders([1, 2]))
    write_deltalake(folder, orders([3], Note=["new"], place=[{"lon": 1.5}]), mode="append", schema_mode="merge")
    rows = lake.load("id int, note text DEFAULT 'ours', place jsonb", folder, DELTA)
    assert rows == [{"id": it["id"], "note": it["Note"], "place": it["place"]} for it in read(folder)]
    assert rows[0] == {"id": 1, "note": None, "place": {"lat": 0.25, "tags": ["a"], "lon": None}}
    with refused("23502"):
        lake.load("id int, note text NOT NULL", folder, DELTA)
    with refused("42703", 'the snapshot has no column "notes"'):
        lake.load("id int, notes text", folder, DELTA)


@pytest.mark.parametrize("mapping", ["name", "id"])
def test_renamed_columns_keep_their_values_and_a_dropped_one_does_not_come_back(lake, folder, mapping):
    write_deltalake(
        folder, orders([1, 2], old=[5, 6]), partition_by=["day"], configuration={"delta.columnMapping.mode": mapping}
    )

    def change(fields):
        named = {field["name"]: field for field in fields}
        named["id"]["name"], named["cents"]["name"] = "cents", "id"
        named["place"]["type"]["fields"][0]["name"] = "latitude"
        named["old"]["metadata"] = {"delta.columnMapping.id": 99, "delta.columnMapping.physicalName": "col-new"}

    change_schema(folder, change)
    rows = lake.load("id int, cents int, day int, place jsonb, old int", folder, DELTA)
    assert rows == read(folder)
    assert rows[0] == {"id": 10, "cents": 1, "day": 1, "place": {"latitude": 0.25, "tags": ["a"]}, "old": None}


def test_older_files_are_read_in_the_widened_types(lake, folder):
    narrow = {"id": pa.array([1], pa.int8()), "f": pa.array([0.1], pa.float32()), "d": [date(2026, 5, 1)]}
    write_deltalake(folder, pa.table(narrow))
    need_features(folder, "typeWidening", "timestampNtz")
    wide = ["decimal(12,2)", "double", "timestamp_ntz"]
    change_schema(folder, lambda fields: [field.update(type=type) for field, type in zip(fields, wide, strict=True)])
    rows = lake.load("id text, f text, d text", folder, DELTA)
    assert rows == [{"id": "1.00", "f": "0.10000000149011612", "d": "2026-05-01 00:00:00"}]


def test_older_partitions_are_read_in_the_widened_types(lake, folder):
    narrow = {"n": pa.array([Decimal("1.50")], pa.decimal128(5, 2)), "i": pa.array([-7], pa.int32())}
    narrow |= {"f": pa.array([7], pa.int32()), "d": [date(1969, 5, 1)]}
    write_deltalake(folder, pa.table({"id": [1]} | narrow), partition_by=list(narrow))
    need_features(folder, "typeWidening", "timestampNtz")
    wide = ["long", "decimal(9,4)", "decimal(12,2)", "double", "timestamp_ntz"]
    change_schema(folder, lambda fields: [field.update(type=type) for field, type in zip(fields, wide, strict=True)])
    rows = lake.load("n text, i text, f text, d text", folder, DELTA)
    assert rows == [{"n": "1.5000", "i": "-7.00", "f": "7", "d": "1969-05-01 00:00:00"}]


def test_deletion_vectors_apply_to_each_piece_of_a_file(lake, folder):
    count = 400_000
    write_deltalake(
        folder, pa.table({"id": [0], "day": [1], "note": [""]}), partition_by=["day"], configuration=VECTORS
    )
    rows = pa.table({"id": range(1, count + 1), "note": [uuid.uuid4().hex for _ in range(count)]})
    pq.write_table(rows, large := folder / "large.parquet", row_group_size=30_001)
    small = actions(folder, "add")[0]
    add = small | {"path": large.name, "size": large.stat().st_size, "stats": json.dumps({"numRecords": count})}
    commit(folder, {"add": add})
    add, _ = delete_by_vector(folder, add, [5])
    _, vector = delete_by_vector(folder, add, {5, count - 1, *range(0, count, 7), *range(60_000, 130_000)})
    delete_by_vector(folder, small, [0], is_inline=True)
    ids = DeltaTable(folder).to_pyarrow_table(engine="datafusion")["id"].to_pylist()
    assert [row["id"] for row in lake.load("id int", folder, DELTA)] == sorted(ids) and len(ids) < count - 100_000
    assert lake.load("day int", folder, DELTA) == [{"day": 1}] * len(ids)
    vector.write_bytes(vector.read_bytes()[:-1] + b"x" if vector.read_bytes()[-1:] != b"x" else b"")
    with refused("22P04", "deletion vector"):
        lake.load("id int", folder, DELTA)
    vector.unlink()
    with refused("58P01", vector.name):
        lake.load("id int", folder, DELTA)


def test_a_deleted_rows_value_is_no_error_and_a_bad_one_has_its_place_in_the_file(lake, folder):
    write_deltalake(folder, pa.table({"id": ["gone", "1", "bad", "2"]}), configuration=VECTORS)
    delete_by_vector(folder, actions(folder, "add")[0], [0])
    with refused("22P02", "row 3, column id"):
        lake.load("id int", folder, DELTA)
    assert lake.load("id int", folder, f"{DELTA}, ON_ERROR ignore") == [{"id": 1}, {"id": 2}]
    assert lake.notices[1].startswith("1 row was skipped")
    assert lake.load("n serial, id int", folder, f"{DELTA}, ON_ERROR ignore", "(id)") == [
        {"n": 1, "id": 1},
        {"n": 2, "id": 2},
    ]


def test_an_empty_table_loads_and_a_repeated_key_does_not(lake, folder):
    write_deltalake(folder, pa.table({"id": [1, 1]}))
    with refused("23505", "repeat a key"):
        lake.load("id int PRIMARY KEY", folder, DELTA)
    with refused("23505", "1 of the rows repeat a key"):
        lake.load("n serial, id int PRIMARY KEY", folder, DELTA, "(id)")
    assert len(lake.load("n serial PRIMARY KEY, id int", folder, DELTA, "(id)")) == 2
    DeltaTable(folder).delete()
    assert lake.load("id int PRIMARY KEY", folder, DELTA) == []
    write_deltalake(folder, pa.table({"id": [1, 2]}), mode="append")
    assert len(lake.load("n serial, id int PRIMARY KEY", folder, DELTA, "(id)")) == 2


def test_what_is_not_supported_is_refused_by_name(lake, folder):
    write_deltalake(folder, orders([1]))
    need_features(folder, "variantType")
    change_schema(
        folder, lambda fields: fields.append({"name": "v", "type": "variant", "nullable": True, "metadata": {}})
    )
    with refused("0A000", 'column "v" has the type variant'):
        lake.load("id int, v jsonb", folder, DELTA)
    assert lake.load("id int", folder, DELTA) == [{"id": 1}]
    change_schema(folder, list.pop)
    need_features(folder, "tomorrowsFeature")
    with refused("0A000", "tomorrowsFeature"):
        lake.load("id int", folder, DELTA)
    commit(folder, {"protocol": {"minReaderVersion": 4, "minWriterVersion": 2}})
    with refused("0A000", "version 4"):
        lake.load("id int", folder, DELTA)
    for options, sqlstate in (
        ("VERSION -1", "22023"),
        ("VERSION", "42601"),
        ("HEADER", "42601"),
        ("CATALOG 'x'", "42601"),
    ):
        with refused(sqlstate):
            lake.load("id int", folder, f"{DELTA}, {options}")


def test_a_table_with_a_missing_or_damaged_file_does_not_load(lake, folder):
    with refused("58P01", "is not a Delta Lake table"):
        lake.load("id int", folder, DELTA)
    for id in range(3):
        write_deltalake(folder, orders([id + 1], day=[1], place=[1]), mode="append")
    (log := folder / f"_delta_log/{1:020}.json").write_text((text := log.read_text())[:-30])
    with refused("22P04"):
        lake.load("id int", folder, DELTA)
    log.unlink()
    with refused("22P04", "gap in the delta log"):
        lake.load("id int", folder, DELTA)
    log.write_text(text)
    (file := folder / actions(folder, "add")[0]["path"]).unlink()
    with refused("58P01", file.name):
        lake.load("id int", folder, DELTA)


def test_external_bounds_every_path_in_the_log(lake, folder):
    write_deltalake(outside := folder.parent / "outside", pa.table({"id": [1, 2]}), configuration=VECTORS)
    add = actions(outside, "add")[0]
    with refused("42501"):
        lake.load("id int", outside, DELTA)
    (folder / "link").symlink_to(outside)
    file = f"outside/{add['path']}"
    paths = [f"file://{folder.parent}/{file}", f"../../{file}", f"%2E%2E%2F%2E%2E%2F{file}", f"../link/{add['path']}"]
    changes = [{"path": path} for path in [*paths, "s3://bucket/a.parquet", "gs://user:hunter2@bucket/a?key=hunter2"]]
    vector = {
        "storageType": "p",
        "pathOrInlineDv": f"file://{outside}/a.bin",
        "offset": 1,
        "sizeInBytes": 9,
        "cardinality": 1,
    }
    (outside / "a.bin").touch()
    for number, change in enumerate([*changes, {"deletionVector": vector}]):
        shutil.copytree(outside, table := folder / str(number))
        commit(table, {"remove": {"path": add["path"], "dataChange": True}}, {"add": add | change})
        with refused("42501", "--external") as failure:
            lake.load("id int", table, DELTA)
        assert "hunter2" not in str(failure.value)
    shutil.copytree(outside, clone := folder / "clone")
    commit(clone, {"add": add | {"path": f"file://{folder}/0/{add['path']}"}})
    assert len(lake.load("id int", clone, DELTA)) == 4


def test_a_load_keeps_its_snapshot_and_its_deletes_when_a_worker_is_killed(launch, folder):
    cluster, count = launch(external=folder, memory="128MiB"), 1_000_000
    write_deltalake(folder, pa.table({"id": [-1], "note": [""]}), configuration=VECTORS)
    rows = pa.table({"id": range(count), "note": [f"{id:0100}" for id in range(count)]})
    pq.write_table(rows, large := folder / "large.parquet", row_group_size=20_000)
    add = actions(folder, "add")[0] | {"path": large.name, "size": large.stat().st_size, "stats": None}
    commit(folder, {"add": add})
    add, _ = delete_by_vector(folder, add, range(0, count, 10))
    cluster.sql("CREATE TABLE t (id int, note text)")
    copying = in_background(cluster.sql, f"COPY t FROM '{folder}' ({DELTA})")
    until(lambda: cluster.sql(f"{STAGING} AND rows_bytes > 0", worker=2), "some rows are staged")
    delete_by_vector(folder, add, range(count))
    cluster.stop(node := cluster.node("worker-1"), signal.SIGKILL)
    cluster.revive(node)
    copying.result()
    live = [-1, *(id for id in range(count) if id % 10)]
    assert cluster.sql("SELECT count(*), sum(id) FROM t") == [(len(live), sum(live))]


def test_a_topic_goes_on_from_a_loaded_table(mock, lake, folder):
    write_deltalake(folder, pa.table({"id": [1, 2], "cents": [10, 20]}))
    lake.load("id int PRIMARY KEY, cents int", folder, DELTA)
    lake.cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(cents) FROM t")
    mock.create("t", 1)
    mock.send("t", [({"id": id}, {"id": id, "cents": 100}) for id in (2, 3)])
    lake.cluster.sql(f"ALTER TABLE t SET {mock.source('t').removeprefix('WITH ')}")
    until(lambda: lake.cluster.value("SELECT * FROM total") == 210, "the view has the topic's rows")
