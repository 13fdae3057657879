"""`COPY` from files, and other loads of any size: all of their rows at one commit, or an error that changes nothing."""

import asyncio
import contextlib
import csv
import gzip
import os
import random
import signal
import uuid
from datetime import UTC, date, datetime, time
from decimal import Decimal

import asyncpg
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import in_background, outcome, patiently, refused, until
from harness.bucket import Bucket
from harness.cluster import seamline
from harness.loads import LOGGED_EPOCHS, STAGING, of_epochs

TOTALS = "CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(id) FROM t"


@pytest.fixture
def cluster(launch, folder):
    return launch(external=folder)


def write(path, columns, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, **options)
    return path


def noted(ids, width=50):
    """Rows with notes that don't compress."""
    dice = random.Random(ids[0])
    return {"id": ids, "note": [dice.randbytes(width // 2).hex() for _ in ids]}


def rows(cluster):
    return cluster.sql("SELECT * FROM t ORDER BY 1")


def run(cluster, statement, worker=0):
    """A statement's count of rows, and its notices."""
    with cluster.connect(worker) as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        return connection.execute(statement).rowcount, notices


NOON = datetime(2026, 5, 1, 12, 0, 0, 5000)
#: A column's type, the file's type and value, and the text of what is stored.
VALUES = [
    ("smallint", pa.int64(), -7, "-7"),
    ("bigint", pa.uint32(), 2**32 - 1, "4294967295"),
    ("numeric", pa.uint64(), 2**64 - 1, "18446744073709551615"),
    ("int", pa.float64(), 3.0, "3"),
    ("float8", pa.int32(), 3, "3"),
    ("float8", pa.float32(), float("nan"), "NaN"),
    ("numeric(10, 2)", pa.decimal128(9, 3), Decimal("1.235"), "1.24"),
    ("numeric(10, 2)", pa.float64(), 19.99, "19.99"),
    ("numeric", pa.decimal256(50, 1), Decimal("-0.5"), "-0.5"),
    ("boolean", pa.bool_(), True, "true"),
    ("text", pa.dictionary(pa.int8(), pa.string()), "é", "é"),
    ("text", pa.large_binary(), b"old", "old"),
    ("text", pa.time64("us"), time(1, 2, 3), "01:02:03"),
    ("bytea", pa.binary(2), b"\0\xff", r"\x00ff"),
    ("uuid", pa.binary(16), uuid.UUID(int=1).bytes, str(uuid.UUID(int=1))),
    ("jsonb", pa.string(), '{"b":1, "a":2}', '{"a": 2, "b": 1}'),
    ("date", pa.date32(), date(1, 1, 1), "0001-01-01"),
    ("date", pa.string(), "2026-05-01", "2026-05-01"),
    ("timestamp", pa.timestamp("ns"), 1500, "1970-01-01 00:00:00.000002"),
    ("timestamp", pa.timestamp("ms"), NOON, "2026-05-01 12:00:00.005"),
    ("timestamptz", pa.timestamp("us", "Asia/Tokyo"), NOON.replace(tzinfo=UTC), "2026-05-01 12:00:00.005+00"),
    ("int[]", pa.large_list(pa.int64()), [1, None], "{1,NULL}"),
    ("text[]", pa.list_(pa.string()), ["a b", ""], '{"a b",""}'),
    ("int", pa.null(), None, None),
]


@pytest.mark.parametrize("compression", ["none", "snappy", "gzip", "zstd", "lz4", "brotli"])
def test_parquets_types_are_read_by_name(cluster, folder, compression):
    columns = {f"C{n}": pa.array([value, None], type) for n, (_, type, value, _) in enumerate(VALUES)}
    path = write(folder / "a.parquet", {"extra": [{"x": 1}] * 2} | columns | {"id": [1, 2]}, compression=compression)
    cluster.sql(f"CREATE TABLE t (id int, {', '.join(f'c{n} {it[0]}' for n, it in enumerate(VALUES))})")
    assert run(cluster, f"COPY t FROM '{path}'") == (2, [])
    texts = cluster.sql(f"SELECT {', '.join(f'{name}::text' for name in columns)} FROM t ORDER BY id")
    assert texts == [tuple(it[3] for it in VALUES), (None,) * len(VALUES)]


def test_sparks_folders_and_timestamps_are_read(cluster, folder):
    for id, day in enumerate(["2026-05-01", "__HIVE_DEFAULT_PARTITION__"]):
        columns = {"id": [id], "at": [datetime(9999, 12, 31)], "list": [[datetime(1, 1, 1)]], "note": ["x"]}
        write(folder / f"t/day={day}/city=a%2Fb/part-0.parquet", columns, use_deprecated_int96_timestamps=True)
    for name in "_SUCCESS", ".part-0.crc":
        (folder / "t" / name).write_text("")
    cluster.sql("CREATE TABLE t (id int, at timestamp, list timestamp[], note text, day date, city text)")
    cluster.sql(f"COPY t FROM '{folder}/t' (FORMAT parquet)")
    same = datetime(9999, 12, 31), [datetime(1, 1, 1)], "x"
    assert rows(cluster) == [(0, *same, date(2026, 5, 1), "a/b"), (1, *same, None, "a/b")]


def test_local_times_are_in_the_sessions_zone(cluster, folder):
    (folder / "a.csv").write_text("1,2026-05-01 12:00:00.005\n")
    write(folder / "a.parquet", {"id": [2], "at": [NOON]})
    cluster.sql("CREATE TABLE t (id int, at timestamptz)")

    async def as_jdbc():
        connection = await asyncpg.connect(
            cluster.workers[0].sql,
            server_settings={"client_encoding": "UTF8", "DateStyle": "ISO", "TimeZone": "Asia/Tokyo"},
        )
        await connection.execute(f"COPY t FROM '{folder}/a.csv' CSV; COPY t FROM '{folder}/a.parquet'")
        await connection.close()

    asyncio.run(as_jdbc())
    assert rows(cluster) == [(id, NOON.replace(hour=3, tzinfo=UTC)) for id in (1, 2)]


def test_a_large_csv_is_cut_between_records_and_errors_have_their_lines(cluster, folder):
    """Most of its newlines are quoted, and what follows them looks like a record."""
    dice, path = random.Random(1), folder / "a.csv"
    records = [(id, "".join(dice.choices(['\n7,"x"', "\r\n8,y", '"', "é"], k=30))) for id in range(60_000)]
    records[9] = 9, "1,a\n" * 700_000
    with path.open("w", encoding="utf-8-sig", newline="") as file:
        csv.writer(file).writerows([("id", "note"), *records])
    (folder / "a.csv.gz").write_bytes(gzip.compress(path.read_bytes(), 1))
    for name in "a.csv", "a.csv.gz":
        cluster.sql("DROP TABLE IF EXISTS t", "CREATE TABLE t (id int, note text)")
        assert run(cluster, f"COPY t FROM '{folder / name}' (FORMAT csv, HEADER)") == (len(records), [])
        assert rows(cluster) == records
    path.write_bytes(path.read_bytes().replace(b"\n50000,", b"\nfifty,"))
    with refused("22P02", f'"{path}": line 50002, column id'):
        cluster.sql(f"COPY t FROM '{path}' (FORMAT csv, HEADER)")
    assert cluster.value("SELECT count(*) FROM t") == len(records)


def test_all_workers_read_one_large_file(cluster, folder):
    path = write(folder / "a.parquet", noted(range(200_000), 200), row_group_size=5000)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, note text)", TOTALS)
    assert run(cluster, f"COPY t FROM '{path}'") == (200_000, [])
    assert cluster.sql("SELECT * FROM totals") == [(200_000, sum(range(200_000)))]
    cluster.restart("worker-2", external=folder / "other")
    until(lambda: len(cluster.sql("SELECT * FROM seamline.nodes WHERE partitions > 0")) == 3, "it has joined")
    with refused("42501", "every worker"):
        patiently(cluster.sql, f"COPY t FROM '{path}'")


def test_the_last_row_of_a_key_stays_and_serials_follow_the_files(cluster, folder):
    for n in range(6):
        write(folder / f"{n}.parquet", noted(range(n, 30_000)) | {"n": [n] * (30_000 - n)})
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (-1, 9), (3, 9)", TOTALS)
    count, [notice] = run(cluster, f"COPY t FROM '{folder}/*.parquet'")
    assert count == 179_985 and "149985 of the rows repeat a key" in notice
    assert rows(cluster) == [(-1, 9), *((id, min(id, 5)) for id in range(30_000))]
    assert cluster.sql("VERIFY MATERIALIZED VIEW totals") == []

    cluster.sql("CREATE TABLE s (number serial PRIMARY KEY, id int, n int, origin text DEFAULT 'lake')")
    cluster.sql(f"COPY s (id, n) FROM '{folder}/?.parquet'")
    expected = [(n, id, "lake") for n in range(6) for id in range(n, 30_000)]
    assert cluster.sql("SELECT n, id, origin FROM s ORDER BY number") == expected


def test_a_bad_file_is_named_and_changes_nothing(cluster, folder):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, note varchar(3))", "INSERT INTO t VALUES (1, 'old')")
    good = write(folder / "good.parquet", {"id": [1, 2], "note": ["a", "b"]}).read_bytes()
    (folder / "good.csv").write_text("1,a\n")
    checked = write(folder / "x", {"id": [3], "note": ["abc"]}, compression="none", write_page_checksum=True)
    for suffix, content, sqlstate, saying in [
        ("parquet", {"id": [3, 2**40], "note": ["a", "b"]}, "22003", "row 2, column id"),
        ("parquet", {"id": [3, 4.5], "note": ["a", "b"]}, "22P02", "row 2, column id"),
        ("parquet", {"id": [3, 4], "note": ["a", "long"]}, "22001", "row 2, column note"),
        ("parquet", {"id": [3, None], "note": ["a", "b"]}, "23502", 'row 2: null value in column "id"'),
        ("parquet", {"id": [NOON], "note": ["a"]}, "42804", "column id"),
        ("parquet", {"id": [3], "note": [{"a": 1}]}, "42804", "column note: the file has a struct"),
        ("parquet", {"note": ["a"]}, "42703", "column id"),
        ("parquet", {"Id": [3], "ID": [4], "note": ["a"]}, "42701", "column id"),
        ("parquet", good[:-1], "22P04", "it is not a Parquet file"),
        ("parquet", b"", "22P04", "it is not a Parquet file"),
        ("parquet", checked.read_bytes().replace(b"abc", b"abd"), "22P04", "it can't be read"),
        ("csv", b"3,a\n4\n", "22P04", 'line 2: missing data for column "note"'),
        ("csv", b"3,a\r\n\r\n4,b\r\n", "22P04", 'line 2: missing data for column "note"; the line is blank'),
        ("csv", b"3;a\n", "22P04", 'line 1: missing data for column "note"; the line has semicolons'),
        ("csv", b'3\t"a,b"\n', "22P04", 'line 1: missing data for column "note"; the line has tabs'),
        ("csv", b"3;a,b,c\n", "22P04", "line 1: extra data after last expected column; the line has semicolons"),
        ("csv", b'3,a\n4,"b\n', "22P04", "line 2: unterminated"),
        ("csv", b"3,a\n4,\xe9\n", "22021", "line 2, column note"),
        ("csv", b"3,a\n\\.\n4,b\n", "22P04", "line 2: data follows"),
        ("csv.gz", gzip.compress(b"3,a\n")[:-3], "22P04", ""),
    ]:
        path, format = folder / f"bad.{suffix}", suffix.removesuffix(".gz")
        write(path, content) if isinstance(content, dict) else path.write_bytes(content)
        with refused(sqlstate, f'"{path}": {saying}'):
            cluster.sql(f"COPY t FROM '{folder}/*.{format}*' (FORMAT {format})")
        path.unlink()
    assert rows(cluster) == [(1, "old")]
    until(lambda: not cluster.sql(STAGING), "the staging tables are gone")


def test_damaged_parquet_harms_only_its_statement(launch, folder):
    cluster, dice = launch(workers=1, external=folder), random.Random(int(os.environ.get("SEED", 1)))
    columns = {"id": range(50), "note": ["a", None] * 25, "list": [[1.5], []] * 25, "n": [Decimal("1.5")] * 50}
    cluster.sql("CREATE TABLE t (id int, note text, list float8[], n numeric)")
    forms = [{"compression": "none"}, {"data_page_version": "2.0", "use_dictionary": False}]
    originals = [write(folder / "a.parquet", columns, store_schema=False, **it).read_bytes() for it in forms]
    with cluster.connect() as connection:
        for _ in range(int(os.environ.get("DAMAGED_FILES", 300))):
            data = bytearray(dice.choice(originals))
            for _ in range(dice.randint(1, 3)):
                data[dice.randrange(len(data))] = dice.choice([0, 1, 0x7F, 0xFF, dice.randrange(256)])
            (folder / "a.parquet").write_bytes(data)
            result = outcome(connection, f"COPY t FROM '{folder}/a.parquet'")
            assert result.sqlstate is None or result.sqlstate != "XX000" and "a.parquet" in result.message, result
    assert len(cluster.sql("SELECT * FROM t")) > 0


def test_only_external_files_are_read(cluster, folder, tmp_path):
    cluster.sql("CREATE TABLE t (line text)")
    (tmp_path / "lake2").mkdir()
    (tmp_path / "lake2/private").write_text("x\n")
    (folder / "link").symlink_to(tmp_path / "lake2/private")
    (folder / "door").symlink_to(tmp_path / "lake2")
    os.mkfifo(folder / "pipe.csv")
    for path in "2/private", "/../lake2/private", "/link", "/l*", "/door/*", "/d*/private", "*/private", "2/missing":
        with refused("42501", "--external"):
            cluster.sql(f"COPY t FROM '{folder}{path}'")
    for path, sqlstate in {"missing": "58P01", "*.missing": "58P01", "*.csv": "42809"}.items():
        with refused(sqlstate):
            cluster.sql(f"COPY t FROM '{folder}/{path}'")
    for external in tmp_path, tmp_path / "cluster/store/x", folder / "door/../cluster":
        result = seamline("up", "--dir", tmp_path / "cluster", "--port", 0, "--external", external)
        assert result.returncode and "overlaps" in result.stderr


def test_files_are_read_from_a_bucket(stack, launch, folder):
    bucket = stack.enter_context(Bucket())
    for n in range(3):
        path = write(folder / "a", noted(range(n * 50_000, (n + 1) * 50_000)), row_group_size=20_000)
        assert bucket._put(f"bucket/lake/t/month={n}/a%20b.parquet", path.read_bytes())
    assert bucket._put("bucket/lake/t.csv", "".join(f"{-id},x\n" for id in range(1, 300_001)).encode())
    cluster = launch(external="s3://bucket/lake", **bucket.flags())
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, note text)", TOTALS)
    for path, count in {"t/month=1/a b.parquet": 50_000, "t/*/*.parquet": 150_000, "t/": 150_000}.items():
        assert run(cluster, f"COPY t FROM 's3://bucket/lake/{path}' (FORMAT parquet)") == (count, [])
    cluster.sql("COPY t FROM 's3://bucket/lake/t.csv' (FORMAT csv)")
    assert cluster.sql("SELECT * FROM totals") == [(450_000, sum(range(-300_000, 150_000)))]
    for path, sqlstate in {"cluster/*": "42501", "lake/../cluster/": "42501", "lake/none": "58P01"}.items():
        with refused(sqlstate):
            cluster.sql(f"COPY t FROM 's3://bucket/{path}'")


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_load_takes_its_place_among_a_blocks_statements(cluster, folder, key):
    """Random blocks do to `t` with `COPY` what they do to `twin` with `INSERT`."""
    dice, loads = random.Random(1), 0
    for n in range(4):
        write(folder / f"{n}.parquet", {"id": range(n, n + 3), "n": [n] * 3})
    cluster.sql(f"CREATE TABLE t (id int {key}, n int)", f"CREATE TABLE twin (id int {key}, n int)", TOTALS)
    others = ["INSERT INTO {0} VALUES ({1}, 9)", "DELETE FROM {0} WHERE id = {1}", "TRUNCATE {0}", "SAVEPOINT s"]
    others += ["UPDATE {0} SET n = n + 10 WHERE id > {1}", "ROLLBACK TO s", "SELECT * FROM {0} ORDER BY 1, 2"]
    with cluster.connect() as ours, cluster.connect(1) as twins:
        for _ in range(40):
            script = [
                "BEGIN; SAVEPOINT s",
                *dice.choices(others + ["COPY"] * 3, k=6),
                dice.choice(["COMMIT"] * 5 + ["ROLLBACK"]),
            ]
            for statement in script:
                n = dice.randrange(4)
                own, other = statement.format("t", n), statement.format("twin", n)
                if statement == "COPY":
                    own, other = (
                        f"COPY t FROM '{folder}/{n}.parquet'",
                        f"INSERT INTO twin SELECT generate_series({n}, {n + 2}), {n}",
                    )
                result = outcome(ours, own)
                # A load turns the updates before it into bulk statements.
                if result.sqlstate == "54000" and statement.startswith("SELECT"):
                    ours.execute("ROLLBACK TO s")
                    twins.execute("ROLLBACK TO s")
                    continue
                loads += statement == "COPY"
                assert (result.sqlstate, result.rows) == (None, outcome(twins, other).rows), (script, own, result)
            assert cluster.sql("SELECT * FROM t ORDER BY 1, 2") == cluster.sql("SELECT * FROM twin ORDER BY 1, 2"), (
                script
            )
    assert loads > 50 and cluster.sql("VERIFY MATERIALIZED VIEW totals") == []


def test_a_string_creates_and_loads_a_table_at_one_commit_or_never(cluster, folder):
    script = f"CREATE TABLE t (id int PRIMARY KEY); COPY t FROM '{write(folder / 'a.parquet', {'id': [1, 2]})}'"
    with refused("22012"):
        cluster.sql(f"{script}; SELECT 1 / 0")
    cluster.sql(script)
    assert rows(cluster) == [(1,), (2,)]


@pytest.mark.parametrize("victim", ["worker-0", "worker-1", "coordinator-0"])
@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_load_appears_whole_or_never_while_nodes_are_killed(launch, folder, victim, key):
    """The session is on `worker-0`. If that lives, so does the statement."""
    cluster, count = launch(external=folder, memory="128MiB"), 1_000_000
    write(folder / "a.parquet", noted(range(count), 100), row_group_size=20_000)
    cluster.sql(f"CREATE TABLE t (id int {key}, note text)", "INSERT INTO t VALUES (-1)", TOTALS)
    before, after = [(1, -1)], [(count + 1, sum(range(-1, count)))]
    copying = in_background(run, cluster, f"COPY t FROM '{folder}/a.parquet'")
    until(lambda: cluster.sql(STAGING), "the load has begun")
    until(lambda: cluster.sql(f"{STAGING} AND rows_bytes > 0", worker=2), "some rows are staged")
    node = cluster.node(victim)
    cluster.stop(node, signal.SIGKILL)
    cluster.revive(node)
    if victim == "worker-0":
        with pytest.raises(psycopg.OperationalError):
            copying.result()
        assert patiently(cluster.sql, "FLUSH", "SELECT * FROM totals") == before
        copying = in_background(run, cluster, f"COPY t FROM '{folder}/a.parquet'", 1)
    while not copying.done():
        with contextlib.suppress(psycopg.errors.CannotConnectNow):
            assert cluster.sql("SELECT count(*), sum(id) FROM t", worker=2) in (before, after)
    loaded, notices = copying.result()
    assert loaded == count and any("read again" in notice for notice in notices) == (victim == "coordinator-0")
    cluster.kill()
    cluster.start()
    assert patiently(cluster.sql, "SELECT * FROM totals") == cluster.sql("SELECT count(*), sum(id) FROM t") == after
    assert not cluster.sql(STAGING)


@pytest.mark.parametrize("columns", ["id int", "id int PRIMARY KEY", "n serial, id int"])
def test_a_load_goes_on_through_more_restarts_than_it_has_attempts(launch, folder, columns):
    cluster, count = launch(external=folder, memory="128MiB"), 3_000_000
    write(folder / "a.parquet", noted(range(count), 100), row_group_size=20_000)
    cluster.sql(f"CREATE TABLE t ({columns}, note text)")
    copying, restarts = in_background(run, cluster, f"COPY t (id, note) FROM '{folder}/a.parquet'"), 0
    until(lambda: cluster.sql(f"{STAGING} AND rows_bytes > 0"), "some rows are staged")
    while not copying.done() and restarts < 6:
        cluster.restart(f"worker-{1 + restarts % 2}")
        restarts += 1
    assert copying.result() == (count, []) and restarts >= 3
    assert patiently(cluster.sql, "SELECT count(*), sum(id) FROM t") == [(count, sum(range(count)))]
    assert not cluster.sql(STAGING) and not cluster.sql("SELECT * FROM seamline.source_offsets")


def test_a_cancelled_load_and_one_whose_file_changes_leave_nothing(launch, folder):
    cluster = launch(external=folder, memory="128MiB")
    path = write(folder / "a.parquet", noted(range(1_000_000), 100), row_group_size=20_000)
    cluster.sql("CREATE TABLE t (id int, note text)")
    with cluster.connect() as connection:
        for disturb, sqlstate in (connection.cancel, "57014"), (path.touch, "58030"):
            copying = in_background(outcome, connection, f"COPY t FROM '{path}'")
            until(lambda: cluster.sql(STAGING), "the load has begun")
            disturb()
            assert copying.result().sqlstate == sqlstate
            until(lambda: not cluster.sql(STAGING), "the staging table is gone")
    assert rows(cluster) == []


@pytest.mark.parametrize("source", ["parquet", "dictionary", "csv", "stdin", "query"])
def test_a_load_far_larger_than_the_memory_stays_within_it(launch, folder, source):
    """The harness watches the memory. Each file of Parquet is one row group."""
    cluster, count, width = launch(workers=1, external=folder, memory="128MiB"), 200_000, 2000
    columns = {"id": range(count), "note": ["x" * width] * count}
    lines = (f"{id},{'x' * width}\n" for id in range(count))
    cluster.sql(
        f"CREATE TABLE t (id int PRIMARY KEY, note text DEFAULT repeat('x', {width}))", "INSERT INTO t VALUES (7, '')"
    )
    if source == "stdin":
        with (
            cluster.connect() as connection,
            connection.transaction(),
            connection.cursor().copy("COPY t FROM STDIN CSV") as copy,
        ):
            for line in lines:
                copy.write(line)
    elif source == "query":
        cluster.sql(f"INSERT INTO t (id) SELECT generate_series(0, {count - 1})")
    elif source == "csv":
        with (folder / "a").open("w") as file:
            file.writelines(lines)
        cluster.sql(f"COPY t FROM '{folder}/a' (FORMAT csv)")
        (folder / "a").unlink()
    else:
        path = write(folder / "a.parquet", columns, use_dictionary=source == "dictionary", write_batch_size=100)
        cluster.sql(f"COPY t FROM '{path}'")
    assert cluster.sql("SELECT count(*), sum(id), min(length(note)) FROM t") == [(count, sum(range(count)), width)]


def test_a_large_insert_keeps_the_last_row_of_each_key_or_fails_whole(launch):
    cluster = launch(workers=2, memory="128MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int, note text DEFAULT repeat('x', 1000))")
    with refused("22012"):
        cluster.sql("INSERT INTO t (id, n) SELECT n, 1 / (50000 - n) FROM generate_series(1, 50000) n")
    assert rows(cluster) == []
    with cluster.connect() as connection, connection.cursor().copy("COPY t (id, n) FROM STDIN") as copy:
        copy.write("".join(f"{n % 10}\t{n}\n" for n in range(50_000)))
    assert cluster.sql("SELECT id, n FROM t ORDER BY id") == [(id, 49_990 + id) for id in range(10)]


def test_a_load_replaces_the_rows_that_others_write_while_its_keys_are_looked_up(cluster, folder):
    cluster.sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(-600000, 99), 0", TOTALS
    )
    dice, count = random.Random(1), 1_500_000
    for n in 1, 2:
        ids = range((n - 1) * count, n * count)
        copying = in_background(
            run, cluster, f"COPY t FROM '{write(folder / 'a.parquet', {'id': ids, 'n': [n] * count})}'"
        )
        with cluster.connect(1) as connection:
            while not copying.done():
                connection.execute(f"INSERT INTO t VALUES ({dice.choice(ids)}, {n})")
        assert copying.result() == (count, [])
    assert cluster.sql("SELECT n, count(*) FROM t GROUP BY n ORDER BY n") == [(0, 600_000), (1, count), (2, count)]
    assert cluster.sql("SELECT * FROM totals") == [(600_000 + 2 * count, sum(range(-600_000, 2 * count)))]


@pytest.mark.parametrize("before", [7000, 8000], ids=["within a piece", "at the end of a piece"])
def test_no_data_may_follow_an_end_marker(cluster, folder, before):
    line = b"z" * 99 + b"\n"
    (folder / "t.csv").write_bytes(line * before + b"\\.\n" + line * (16_000 - before))
    cluster.sql("CREATE TABLE t (note text)")
    with refused("22P04", "end-of-copy marker"):
        cluster.sql(f"COPY t FROM '{folder}/t.csv' (FORMAT csv)")
    assert cluster.value("SELECT count(*) FROM t") == 0


def test_a_boolean_of_parquet_goes_into_text_as_by_a_cast(cluster, folder):
    cluster.sql("CREATE TABLE t (v text)", f"COPY t FROM '{write(folder / 'a.parquet', {'v': pa.array([True])})}'")
    assert cluster.sql("SELECT * FROM t") == [("true",)]


@pytest.mark.parametrize(
    "values, text",
    [
        (pa.array([90], pa.duration("s")), "00:01:30"),
        (pa.array([-90_000_500], pa.duration("ms")), "-25:00:00.5"),
        (pa.array([b"\xff" * 16], pa.uuid()), str(uuid.UUID(bytes=b"\xff" * 16))),
    ],
)
def test_a_value_of_parquet_goes_into_text_as_by_a_cast(cluster, folder, values, text):
    cluster.sql("CREATE TABLE t (v text)")
    cluster.sql(f"COPY t FROM '{write(folder / 'a.parquet', {'v': values})}'")
    assert cluster.sql("SELECT * FROM t") == [(text,)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_millions_of_rows_that_fit_in_memory_take_several_epochs_and_one_commit(launch, key):
    cluster, rows = launch(environment=LOGGED_EPOCHS, workers=1, memory="2GiB"), 3_000_000
    cluster.sql(f"CREATE TABLE t (id serial {key}, n int)", "INSERT INTO t VALUES (0, 0)", TOTALS)
    inserting, seen = in_background(cluster.sql, f"INSERT INTO t (n) SELECT generate_series(1, {rows})"), {(1, 0)}
    while not inserting.done():
        seen.update(cluster.sql("SELECT * FROM totals"))
    inserting.result()
    assert seen | {*cluster.sql("SELECT * FROM totals")} == {(1, 0), (rows + 1, rows * (rows + 1) // 2)}
    assert cluster.value("INSERT INTO t (n) VALUES (0) RETURNING id") > rows
    assert max(of_epochs(cluster, "changes")) <= 2**21
