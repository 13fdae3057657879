"""`COPY` reads files as spreadsheets and editors save them."""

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
