"""`COPY` loads files as they are: nested, evolved, partitioned, compressed, as JSON Lines, or with bad rows."""

import bz2
import gzip
import io
import json
import lzma
import uuid
import zipfile
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.orc
import pyarrow.parquet as pq
import pytest

from harness import refused

NOON = datetime(2026, 5, 1, 12, 0, 0, 500)


class Loads:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.sql = cluster, folder, cluster.sql

    def write(self, name, content, **options):
        """Columns become Parquet."""
        (path := self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, dict):
            pq.write_table(pa.table(content), path, **options)
        else:
            path.write_bytes(content.encode() if isinstance(content, str) else content)

    def copy(self, path, options, into="t", data=None):
        """Empties `t` and loads a path, or else `data`. Returns the count, and keeps the notices."""
        self.notices = []
        with self.cluster.connect() as connection:
            connection.add_notice_handler(lambda it: self.notices.append(it.message_primary))
            cursor = connection.execute("TRUNCATE t")
            if data is None:
                return cursor.execute(f"COPY {into} FROM '{self.folder}/{path}' ({options})").rowcount
            with cursor.copy(f"COPY {into} FROM STDIN ({options})") as copy:
                copy.write(data)
            return cursor.rowcount

    def rows(self, columns="*"):
        return [tuple(row) for row in self.sql(f"SELECT {columns} FROM t ORDER BY id")]


@pytest.fixture
def loads(launch, tmp_path):
    (folder := tmp_path / "files").mkdir()
    return Loads(launch(workers=2, external=folder), folder)


def zstd(data):
    return pa.compress(data, "zstd", asbytes=True)


# Parquet

#: Each has a type of Arrow's, a value, and that value in JSON.
LEAVES = [
    (pa.bool_(), True, "true"),
    (pa.int8(), -5, "-5"),
    (pa.uint64(), 2**64 - 1, "18446744073709551615"),
    (pa.float32(), 0.1, "0.1"),
    (pa.float64(), -1e20, "-100000000000000000000"),
    (pa.float64(), float("nan"), '"NaN"'),
    (pa.decimal128(10, 2), Decimal("1.50"), "1.50"),
    (pa.decimal256(60, 1), Decimal("1" * 50), "1" * 50 + ".0"),
    (pa.string(), 'é"\\\n', r'"é\"\\\n"'),
    (pa.binary(), b"\x00\xff", r'"\\x00ff"'),
    (pa.uuid(), uuid.UUID(int=7).bytes, f'"{uuid.UUID(int=7)}"'),
    (pa.date32(), date(2026, 5, 1), '"2026-05-01"'),
    (pa.time64("ns"), time(1, 2, 3), '"01:02:03"'),
    (pa.timestamp("ns"), NOON, '"2026-05-01T12:00:00.0005"'),
    (pa.timestamp("us", "Asia/Tokyo"), NOON.replace(tzinfo=UTC), '"2026-05-01T12:00:00.0005+00:00"'),
    (pa.duration("ms"), timedelta(seconds=90), '"00:01:30"'),
    (pa.null(), None, "null"),
]


@pytest.mark.parametrize("is_int96", [False, True])
def test_each_value_within_a_struct_a_list_or_a_map_goes_into_jsonb(loads, is_int96):
    leaves = [pa.array([value, None], type) for type, value, _ in LEAVES]
    names = [f"f{place:02}" for place in range(len(LEAVES))]
    structs, offsets = pa.StructArray.from_arrays(leaves, names), pa.array([0, 0, 2], pa.int32())
    lists, maps = pa.ListArray.from_arrays(offsets, structs), pa.MapArray.from_arrays(offsets, [1, 2], structs)
    columns = {"id": [1, 2], "s": structs, "l": lists, "a": lists, "m": maps}
    loads.write("a.parquet", columns, use_deprecated_int96_timestamps=is_int96)
    loads.sql("CREATE TABLE t (id int, s jsonb, l json, a jsonb[], m jsonb)")
    loads.copy("a.parquet", "FORMAT parquet")
    full = "{" + ", ".join(f'"{name}": {text}' for name, (*_, text) in zip(names, LEAVES, strict=True)) + "}"
    empty = json.dumps(dict.fromkeys(names))
    both = f"[{full}, {empty}]"
    assert loads.rows("s::text, l::jsonb::text, to_jsonb(a)::text, m::text") == [
        (full, "[]", "[]", "{}"),
        (empty, both, both, f'{{"1": {full}, "2": {empty}}}'),
    ]


def test_nested_values_keep_their_rows_across_batches_and_row_groups(loads):
    def stop(n):
        return None if n % 7 == 0 else {"at": [[n], None, []][: n % 4], "tags": [(f'k"{n}', "x" * (n % 900))] * (n % 2)}

    type = pa.list_(pa.struct({"at": pa.list_(pa.list_(pa.int64())), "tags": pa.map_(pa.string(), pa.string())}))
    values = [None if n % 11 == 0 else [stop(n + place) for place in range(n % 5)] for n in range(30_000)]
    loads.write("a.parquet", {"id": range(len(values)), "v": pa.array(values, type)}, row_group_size=13_000)
    loads.sql("CREATE TABLE t (id int, v jsonb)")
    loads.copy("a.parquet", "FORMAT parquet")
    expected = [stops and [it and it | {"tags": dict(it["tags"])} for it in stops] for stops in values]
    assert [value for (value,) in loads.rows("v")] == expected
    assert loads.sql("SELECT 1 FROM t WHERE v = 'null'") == []


def test_lists_of_structs_that_share_one_large_string_load_within_a_small_memory(launch, tmp_path):
    """Their 300 MB take a few kilobytes in the file."""
    loads, count = Loads(launch(workers=1, memory="256MiB", external=tmp_path), tmp_path), 6000
    notes = pa.DictionaryArray.from_arrays([0] * count, ["x" * 50_000])
    structs = pa.StructArray.from_arrays([notes, pa.array(range(count))], ["note", "n"])
    lists = pa.ListArray.from_arrays(pa.array(range(count + 1), pa.int32()), structs)
    loads.write("a.parquet", {"id": range(count), "v": lists})
    loads.sql("CREATE TABLE t (id int, v jsonb)")
    assert loads.copy("a.parquet", "FORMAT parquet") == count
    whole = "(v -> 0 ->> 'n')::int = id AND length(v -> 0 ->> 'note') = 50000"
    assert loads.sql(f"SELECT count(*) FROM t WHERE {whole}") == [(count,)]


def test_a_column_that_older_files_lack_gets_its_default(loads):
    loads.write("1.parquet", {"id": [1, 2]})
    loads.write("2.parquet", {"id": [3, 4], "fee": [1.5, None], "kind": ["new", None], "token": [0.0, 0.0]})
    loads.sql(
        "CREATE TABLE t (id int, fee float8, kind text DEFAULT 'old', token float8 NOT NULL DEFAULT 1 + random())"
    )
    assert (loads.copy("", "FORMAT parquet"), loads.notices) == (4, [])
    assert loads.rows("id, fee, kind") == [(1, None, "old"), (2, None, "old"), (3, 1.5, "new"), (4, None, None)]
    assert len(set(loads.rows("token"))) == 3


def test_a_column_that_a_file_lacks_does_not_get_the_values_of_its_namesake_in_another_case(loads):
    loads.write("1.parquet", {"id": [1], "t": [2]})
    loads.write("2.parquet", {"id": [2], "t": [2], "T": [3]})
    loads.sql('CREATE TABLE t (id int, t int, "T" int)')
    loads.copy("", "FORMAT parquet")
    assert loads.rows() == [(1, 2, None), (2, 2, 3)]


@pytest.mark.parametrize("serial", ["", ", n serial"], ids=["side by side", "in order"])
def test_a_column_that_no_file_has_is_an_error(loads, serial):
    loads.write("files/1.parquet", {"id": [1]})
    loads.write("files/2.parquet", {"id": [2], "fee": [1]})
    loads.write("stray.parquet", {"other": [1]})
    loads.sql(f"CREATE TABLE t (id int, fee int, feee int DEFAULT 0, required int NOT NULL DEFAULT 0 {serial})")
    with refused("42703", 'nor any other file has a column "feee"'):
        loads.copy("files", "FORMAT parquet", "t (id, fee, feee)")
    with refused("42703", 'stray.parquet": the file has none of the columns'):
        loads.copy("", "FORMAT parquet", "t (id, fee)")
    loads.sql(f"DROP TABLE t; CREATE TABLE t (id int, fee int NOT NULL {serial})")
    with refused("42703", '1.parquet": column fee'):
        loads.copy("files", "FORMAT parquet", "t (id, fee)")
    assert loads.rows() == []


# JSON Lines


def test_members_go_to_the_columns_of_their_names(loads):
    loads.sql("""CREATE TABLE t (id bigint, name text DEFAULT 'none', price numeric, at timestamp, ok bool,
        tags text[], doc jsonb, docs jsonb[])""")
    lines = [
        '\ufeff{"id": 9007199254740993, "name": "\\u00e9\\n", "price": 0.10000000000000000001, "other": {"id": 0}}\r',
        "",
        '{"ID": 1.0, "at": "2026-05-01T12:00:00.0005", "ok": true, "tags": ["a,b", null, "NULL", 1], "docs": []}',
        ' {"id": "2", "Id": 7, "name": null, "doc": {"a": [1, null]}, "docs": ["x", {"y": 1}], "tags": []} ',
        '{"name": 1, "name": {"a": 1}, "doc": "text", "id": 3, "price": null}',
    ]
    expected = [
        (1, "none", None, NOON, True, ["a,b", None, "NULL", "1"], None, []),
        (2, None, None, None, None, [], {"a": [1, None]}, ["x", {"y": 1}]),
        (3, '{"a": 1}', None, None, None, None, "text", None),
        (2**53 + 1, "é\n", Decimal("0.10000000000000000001"), None, None, None, None, None),
    ]
    loads.write("a.jsonl", text := "\n".join(lines))
    for data in None, text:
        assert (loads.copy("a.jsonl", "FORMAT json", data=data), loads.notices, loads.rows()) == (4, [], expected)


@pytest.mark.parametrize("type", ["date", "timestamp", "timestamptz", "time", "interval", "timestamp[]"])
def test_a_number_in_json_is_not_taken_for_a_time(loads, type):
    """As text, these seconds since 1970 are a day of the year 170101."""
    loads.sql(f"CREATE TABLE t (id int, at {type})")
    loads.write("a.json", json.dumps({"id": 1, "at": [1701011201] if "[]" in type else 1701011201}))
    with refused("22P04", 'line 1: member "at": a number is no'):
        loads.copy("a.json", "FORMAT json")


def test_a_member_that_no_line_has_is_told(loads):
    loads.write("a.jsonl", '{"id": 1}\n')
    loads.write("empty.jsonl", "")
    loads.sql("CREATE TABLE t (id int, a int, b int)")
    assert (loads.copy("empty.jsonl", "FORMAT json"), loads.notices) == (0, [])
    assert loads.copy("a.jsonl", "FORMAT json") == 1
    assert loads.notices == ['no line has a member "a" or "b", so all rows got the default']
    with refused("42703", 'no line has a member "a"'):
        loads.copy("a.jsonl", "FORMAT json", "t (a)")


def test_large_json_is_cut_between_lines_and_errors_have_theirs(loads):
    lines = [json.dumps({"id": n, "note": '"' * (n % 90)}) if n % 1000 else "" for n in range(60_000)]
    loads.write("a.jsonl", "\n".join(lines))
    loads.sql("CREATE TABLE t (id int, note text)")
    assert loads.copy("a.jsonl", "FORMAT json") == 59_940
    assert loads.sql("SELECT count(DISTINCT id) FROM t WHERE note = repeat('\"', id % 90)") == [(59_940,)]
    for line, sqlstate, saying in [
        ('{"id": "x"}', "22P02", ", column id"),
        ('{"id": 1.5}', "22P02", ", column id"),
        ('{"id": 1', "22P04", ": invalid JSON"),
        ('{"id": 1} {"id": 2}', "22P04", ": invalid JSON"),
        ("7", "22P04", ": expected a JSON object"),
    ]:
        loads.write("a.jsonl", "\n".join([*lines[:50_123], line, *lines[50_123:]]))
        with refused(sqlstate, f"line 50124{saying}"):
            loads.copy("a.jsonl", "FORMAT json")
        assert loads.copy("a.jsonl", "FORMAT json, ON_ERROR ignore") == 59_940
        assert loads.notices[0].startswith("1 row was skipped") and f"line 50124{saying}" in loads.notices[0]


# Compression, and other forms


@pytest.mark.parametrize("format, line", [("csv", "{},a"), ("text", "{}\ta"), ("json", '{{"id": {}, "note": "a"}}')])
def test_compressed_text_is_read_to_its_last_frame(loads, format, line):
    halves = ["".join(line.format(n) + "\n" for n in range(first, 100_000, 2)).encode() for first in (0, 1)]
    loads.sql("CREATE TABLE t (id int, note text)")
    for name, compress in ("a.gz", gzip.compress), ("b.ZST", zstd), ("c.zstd", zstd):
        loads.write(name, packed := b"".join(map(compress, halves)))
        assert loads.copy(name, f"FORMAT {format}") == 100_000
        assert loads.sql("SELECT count(DISTINCT id) FROM t WHERE note = 'a'") == [(100_000,)]
        loads.write(name, packed[:-9])
        with refused("22P04", name):
            loads.copy(name, f"FORMAT {format}, ON_ERROR ignore")


def test_a_form_that_is_not_read_is_named(loads):
    text, table = b"id\n" + b"".join(b"%d\n" % n for n in range(100)), pa.table({"id": [1]})

    def written(write):
        write(out := io.BytesIO())
        return out.getvalue()

    def zipped(out):
        with zipfile.ZipFile(out, "w") as archive:
            archive.writestr("a.csv", text)

    forms = {
        "gzip": gzip.compress(text),
        "zstd": zstd(text),
        "bzip2": bz2.compress(text),
        "xz": lzma.compress(text),
        "LZ4": pa.compress(text, "lz4", asbytes=True),
        "ZIP": written(zipped),
        "ORC": written(lambda out: pyarrow.orc.write_table(table, out)),
        "Arrow": written(lambda out: pa.ipc.new_file(out, table.schema).close()),
        "Avro": b"Obj\x01\x04\x14avro.codec",
        "UTF-16": text.decode().encode("utf-16"),
    }
    loads.sql("CREATE TABLE t (id text)")
    for form, content in forms.items():
        loads.write("file", content)
        for format in "csv, HEADER", "json, ON_ERROR ignore", "binary", "parquet":
            with refused("22021" if "," in format else "22P04", form):
                loads.copy("file", f"FORMAT {format}")
    loads.write("file", {"id": [1]})
    with refused("22021", "use FORMAT parquet"):
        loads.copy("file", "FORMAT csv")
    loads.write("file", '[\n{"id": 1},\n{"id": 2}\n]')
    with refused("22P04", "a JSON array"):
        loads.copy("file", "FORMAT json, ON_ERROR ignore")
    loads.write("file", "ORCL\nPAR1\n")
    assert loads.copy("file", "FORMAT csv") == 2


# Partitions


@pytest.mark.parametrize("header", ["", ", HEADER MATCH"])
def test_folders_give_csv_the_columns_that_it_lacks(loads, header):
    """One file is large enough to be cut, one is compressed, and with headers one has all columns."""
    short, whole = ("id,note\n", "id,day,note,region\n2,2026-05-03,,own\n") if header else ("", "")
    loads.write("day=2026-05-01/region=a%2Fb/a.csv", short + "".join(f'{n},"x\n{n:050}"\n' for n in range(3, 60_000)))
    loads.write("DAY=2026-05-02/region=__HIVE_DEFAULT_PARTITION__/b.csv.gz", gzip.compress(f'{short}1,""'.encode()))
    loads.write(last := "day=none/region=c/c.csv" if header else "day=2026-05-03/region=own/c.csv", whole or "2,\n")
    loads.write("day=none/region=c/empty.csv", "")
    loads.sql("CREATE TABLE t (id int, day date, note text, region text)")
    assert loads.copy("", f"FORMAT csv, FORCE_NULL (note) {header}") == 59_999
    first, second, *rest = loads.rows()
    assert (first, second) == ((1, date(2026, 5, 2), None, None), (2, date(2026, 5, 3), None, "own"))
    assert rest == [(n, date(2026, 5, 1), f"x\n{n:050}", "a/b") for n in range(3, 60_000)]
    loads.write(last, f"{whole}3,short\n" if header else "2,\n3\n")
    with refused("22P04", "missing data"):
        loads.copy(last, f"FORMAT csv {header}")


@pytest.mark.parametrize("header", ["", "id,price,\n", "a,b,c\n"])
def test_the_number_of_fields_never_decides_whether_a_file_has_its_folders_column(loads, header):
    options = f"FORMAT csv, HEADER {bool(header)}"
    loads.write("day=1/a.csv", f"{header}7,100,\n")
    loads.sql("CREATE TABLE t (id int, price int, day int)")
    with refused("22P04", "add the option HIVE_PARTITIONING false"):
        loads.copy("", options)
    loads.copy("", f"{options}, HIVE_PARTITIONING false")
    assert loads.rows() == [(7, 100, None)]
    loads.write("day=1/a.csv", f"{header}7,1\n")
    with refused("22P04", "missing data"):
        loads.copy("", f"{options}, HIVE_PARTITIONING false")


@pytest.mark.parametrize("header", ["id,day", '\ufeff"Day",id'])
def test_a_file_whose_header_names_its_folders_column_lacks_another(loads, header):
    loads.write("day=5/a.csv", f"{header}\n5,5\n")
    loads.sql("CREATE TABLE t (id int, day int, note text)")
    with refused("22P04", 'missing data for column "note"'):
        loads.copy("", "FORMAT csv, HEADER")


def test_a_folder_gives_a_line_of_json_the_member_that_it_lacks(loads):
    loads.write("day=1/a.json", '{"id": 1}\n{"id": 2, "day": 9}\n{"id": 3, "day": null}')
    loads.sql("CREATE TABLE t (id int, day int DEFAULT 0)")
    loads.copy("", "FORMAT json")
    assert (loads.rows(), loads.notices) == ([(1, 1), (2, 9), (3, None)], [])


# ON_ERROR


@pytest.mark.parametrize("format", ["csv", "json", "parquet", "stdin"])
@pytest.mark.parametrize("extra", ["", "PRIMARY KEY", ", n serial"], ids=["plain", "a repeated key", "a serial"])
def test_rows_with_bad_values_are_skipped_and_counted(loads, format, extra):
    rows = [
        (str(n), "$1" if n % 100 == 7 else "1e9" if n % 1000 == 8 else "1.5", "x" * (n % 51)) for n in range(70_000)
    ]
    rows += [rows[0], ("many", "bad", "x" * 51)]
    good = [row for row in rows if row[1] == "1.5" and len(row[2]) < 50]
    names, text = ["id", "price", "note"], "".join(",".join(row) + "\n" for row in rows)
    json_lines = "\n".join(json.dumps(dict(zip(names, row, strict=True))) for row in rows)
    loads.write(
        "file",
        {"json": json_lines, "parquet": dict(zip(names, map(list, zip(*rows, strict=True)), strict=False))}.get(
            format, text
        ),
    )
    loads.sql(f"CREATE TABLE t (price numeric(5, 2), note varchar(49), id int {extra})")
    options, data = f"FORMAT {format.replace('stdin', 'csv')}, ON_ERROR ", text if format == "stdin" else None
    with pytest.raises(psycopg.DataError):
        loads.copy("file", options + "stop", "t (id, price, note)", data)
    assert loads.copy("file", options + "ignore", "t (id, price, note)", data) == len(good)
    [notice] = [it for it in loads.notices if "skipped" in it]
    assert notice.startswith(f"{len(rows) - len(good)} rows were skipped") and " 8, column price" in notice
    found = [(str(id), note or "") for id, note in loads.rows("id, note")]
    assert found == sorted([(it[0], it[2]) for it in good[: -1 if "KEY" in extra else None]], key=lambda it: int(it[0]))


def test_only_bad_values_are_skipped(loads):
    """As in PostgreSQL 17. An error after a skipped row has its own line."""
    loads.sql("CREATE TABLE t (id int NOT NULL, note text)")
    for line, sqlstate in (b"2", "22P04"), (b",a", "23502"), (b"2,\xe9", "22021"), (b"2,\xc3\n\xa9,a", "22021"):
        with refused(sqlstate) as failure:
            loads.copy(None, "FORMAT csv, ON_ERROR ignore", data=b"x,a\n1,a\n" + line)
        assert "line 3" in str(failure.value)
    loads.write("a.parquet", {"id": ["x", "1", None], "note": ["a"] * 3})
    with refused("23502", "row 3"):
        loads.copy("a.parquet", "ON_ERROR ignore")
    for statement, sqlstate in [
        ("FROM STDIN (FORMAT binary, ON_ERROR ignore)", "42601"),
        ("FROM STDIN (ON_ERROR other)", "22023"),
        ("TO STDOUT (ON_ERROR ignore)", "22023"),
        ("TO STDOUT (FORMAT json)", "0A000"),
    ]:
        with refused(sqlstate):
            loads.sql(f"COPY t {statement}")
