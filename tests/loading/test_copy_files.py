"""`COPY` reads files as spreadsheets and editors save them."""

import gzip

import pytest

from harness import refused

MARK = "\ufeff"


def load(connection, format, data):
    connection.execute("DELETE FROM t")
    with connection.cursor().copy(f"COPY t FROM STDIN (FORMAT {format})") as copy:
        copy.write(data)
    return sorted(value for [value] in connection.execute("SELECT * FROM t"))


@pytest.mark.parametrize("format", ["text", "csv"])
def test_line_ends_and_a_byte_order_mark_change_no_row(cluster, format):
    cluster.sql("CREATE TABLE t (s text)")
    values = [f"{n:0100}" for n in range(10_000)]
    with cluster.connect() as connection:
        for mark, end in [("", "\r"), (MARK, "\n"), (MARK, "\r\n"), (MARK, "\r")]:
            assert load(connection, format, mark + end.join(values) + end) == values
        for data, saying in [("a\rb\nc\r", "newline"), ("a\nb\rc\n", "carriage return")]:
            with refused("22P04", saying):
                load(connection, format, data)


@pytest.mark.parametrize("format", ["text", "csv"])
def test_a_value_that_begins_like_a_byte_order_mark_survives_a_round_trip(cluster, format):
    cluster.sql(f"CREATE TABLE t AS SELECT '{MARK}a' AS s")
    with cluster.connect() as connection:
        with connection.cursor().copy(f"COPY t TO STDOUT (FORMAT {format})") as copy:
            data = b"".join(map(bytes, copy))
        assert load(connection, format, data) == [f"{MARK}a"]


def test_a_compressed_file_is_not_skipped_as_a_header(launch, tmp_path):
    cluster = launch(workers=1, external=tmp_path)
    for name in "A.CSV.GZ", "b.csv":
        (tmp_path / name).write_bytes(gzip.compress(b"id,name\n1,a\n2,b\n", mtime=0))
    cluster.sql("CREATE TABLE t (id int, name text)", f"COPY t FROM '{tmp_path}/A.CSV.GZ' (FORMAT csv, HEADER)")
    assert cluster.value("SELECT count(*) FROM t") == 2
    with refused("22021"):
        cluster.sql(f"COPY t FROM '{tmp_path}/b.csv' (FORMAT csv, HEADER)")


def test_a_file_that_is_read_again_adds_no_more_rows_than_it_has(launch, tmp_path):
    cluster = launch(workers=1, external=tmp_path)
    (tmp_path / "a.csv").write_text("".join(f"{n // 10}\n" for n in range(1000)))
    cluster.sql("CREATE TABLE t (id int, salt int DEFAULT (random() * 99)::int, PRIMARY KEY (id, salt))")
    cluster.sql(f"COPY t (id) FROM '{tmp_path}/a.csv' (FORMAT csv)")
    assert cluster.value("SELECT count(*) FROM t") <= 1000
