"""Wide values, repeated or gathered by each operator. No batch may outgrow Arrow's 2 GiB, nor a worker its memory."""

import pytest

from harness import Upstream, outcome, patiently, refused
from harness.memory import within_memory
from connectors.test_cdc import catch_up, mirror

WIDE = 30_000
ROWS = 100_000


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=1, memory="512MiB")
    with within_memory(cluster.workers[0], 512):
        yield cluster


def load(cluster, rows=ROWS):
    """Narrow rows in `t`, all with the key of the one row in `notes`."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, key int)", "CREATE TABLE notes (key int PRIMARY KEY, note text)")
    cluster.sql(f"INSERT INTO t SELECT id, 7 FROM generate_series(1, {rows}) AS ids (id)")
    cluster.sql("INSERT INTO notes VALUES (7, 'x')")


def widen(cluster, width=WIDE):
    patiently(cluster.sql, f"UPDATE notes SET note = repeat('x', {width})")


def test_a_join_repeats_a_wide_row(cluster):
    load(cluster)
    query = "SELECT sum(octet_length(note) + id % 2) FROM t JOIN notes USING (key) WHERE left(note, id % 2) <> 'y'"
    cluster.sql(f"CREATE MATERIALIZED VIEW before AS {query}")
    widen(cluster)
    cluster.sql(f"CREATE MATERIALIZED VIEW after AS {query}")
    assert cluster.value("SELECT * FROM before") == cluster.value("SELECT * FROM after") == ROWS * WIDE + ROWS // 2


@pytest.mark.parametrize("width", [WIDE, 10 * WIDE])
def test_a_read_repeats_or_gathers_wide_values(cluster, width):
    rows = 600_000_000 // width
    load(cluster, rows)
    widen(cluster, width)
    cluster.sql("CREATE MATERIALIZED VIEW copies AS SELECT note FROM t JOIN notes USING (key)")
    sources = [
        "t JOIN notes USING (key)",
        "notes JOIN t USING (key)",
        "notes LEFT JOIN t USING (key)",
        "t FULL JOIN notes ON t.key = notes.key AND left(note, id % 2) <> 'y'",
        "t JOIN notes ON t.key <= notes.key",
        "notes, t",
        f"t JOIN (SELECT key, repeat('x', {width - 7} + key) AS note FROM notes) it USING (key)",
        f"notes, unnest(string_to_array(repeat('a', {rows - 7} + key), NULL)) AS it",
        "(SELECT first_value(note) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING) AS note FROM t LEFT JOIN notes ON id = 1) it",
        "copies JOIN (SELECT DISTINCT key FROM t) it ON left(note, 1) = chr(113 + key)",
    ]
    for source in sources:
        assert cluster.value(f"SELECT sum(octet_length(note)) FROM {source}") == rows * width, source


def test_a_read_that_meets_a_wide_value_after_it_has_returned_rows_goes_on_or_is_refused(cluster):
    load(cluster, 9000)
    notes = f"SELECT g, g / 200000 * 7 AS key, repeat('x', g / 200000 * {10 * WIDE}) AS note FROM generate_series(1, 200000) g"
    keys = "SELECT DISTINCT key FROM t UNION SELECT 0"
    with cluster.connect() as connection:
        once = connection.execute(f"SELECT left(note, key) FROM ({notes}) a LEFT JOIN ({keys}) b USING (key)").fetchall()
        assert len(once) == 200_000 and ("x" * 7,) in once
        repeated = outcome(connection, f"SELECT left(note, id % 2) FROM ({notes}) a LEFT JOIN t USING (key)")
        assert repeated.sqlstate in {None, "53200"}


def test_a_small_result_is_not_refused_for_a_wide_value_that_comes_after_its_first_row(cluster):
    notes = f"SELECT g, repeat('x', g / 200000 * {10 * WIDE}) AS note FROM generate_series(1, 200000) g"
    late = f"SELECT length(a.note || b) FROM (SELECT max(note) AS note FROM ({notes}) n) a, generate_series(1, 2) b"
    assert sorted(cluster.sql(f"SELECT 0 UNION ALL {late}")) == [(0,), (10 * WIDE + 1,), (10 * WIDE + 1,)]


def test_an_expression_widens_rows(cluster):
    load(cluster, 0)
    query = f"SELECT repeat(chr(97 + id % 2), {WIDE}) AS text, count(*) AS n FROM t GROUP BY 1"
    cluster.sql(f"CREATE MATERIALIZED VIEW before AS {query}")
    patiently(cluster.sql, f"INSERT INTO t SELECT id, 7 FROM generate_series(1, {ROWS}) AS ids (id)")
    cluster.sql(f"CREATE MATERIALIZED VIEW after AS {query}")
    for view in ["before", "after"]:
        assert cluster.sql(f"SELECT length(text), n FROM {view}") == [(WIDE, ROWS // 2)] * 2


def test_copies_of_a_wide_row_are_read_and_numbered(cluster):
    load(cluster, 9000)
    cluster.sql("CREATE MATERIALIZED VIEW copies AS SELECT note FROM t JOIN notes USING (key)")
    ranked = "SELECT note, row_number() OVER (ORDER BY note) AS n FROM copies"
    top = f"SELECT sum(octet_length(note) + n % 2) FROM ({ranked}) it WHERE n <= 8000"
    cluster.sql(f"CREATE MATERIALIZED VIEW top AS {top}")
    widen(cluster, 10 * WIDE)
    cluster.await_ready("copies", "top")
    assert cluster.value("SELECT sum(octet_length(note)) FROM copies") == 9000 * 10 * WIDE
    assert cluster.value("SELECT * FROM top") == 8000 * 10 * WIDE + 4000


def test_a_window_that_would_give_a_wide_value_to_too_many_rows_fails_until_it_is_gone(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, note text)")
    cluster.sql(f"INSERT INTO t SELECT id, 'x' FROM generate_series(1, {ROWS // 2}) AS ids (id)")
    firsts = f"SELECT first_value(note) OVER (ORDER BY id ROWS {ROWS} PRECEDING) AS note FROM t"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT sum(octet_length(note)) FROM ({firsts}) it")
    cluster.sql(f"UPDATE t SET note = repeat('x', {WIDE}) WHERE id = 1")
    with refused("54000"):
        cluster.sql("SELECT * FROM v")
    cluster.sql("DELETE FROM t WHERE id = 1")
    assert cluster.value("SELECT * FROM v") == ROWS // 2 - 1


def test_the_wide_rows_of_a_narrow_table_lie_under_one_key(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, key int, note text)", "CREATE TABLE keys (key int PRIMARY KEY)")
    for first in range(0, 3_000_000, 1_000_000):
        cluster.sql(f"INSERT INTO t SELECT {first} + id, id % 1000, '' FROM generate_series(1, 1000000) AS ids (id)")
    query = "SELECT sum(octet_length(note) + keys.key % 2) FROM t JOIN keys ON t.key = keys.key WHERE left(note, keys.key % 2) = ''"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    for first in range(0, 8000, 200):
        cluster.sql(f"INSERT INTO t SELECT -{first} - id, 2000, repeat('x', 100000) FROM generate_series(1, 200) AS ids (id)")
    cluster.sql("INSERT INTO keys VALUES (2000)")
    assert cluster.value("SELECT * FROM v") == 8000 * 100_000


@pytest.mark.parametrize("statement", ["TRUNCATE t", "DELETE FROM t", "UPDATE t SET n = 2"])
def test_a_few_bytes_of_an_upstream_log_displace_more_rows_than_memory_holds(cluster, statement):
    with Upstream() as upstream:
        filling = f"INSERT INTO t SELECT id, 1, id || repeat('x', {10 * WIDE}) FROM generate_series(1001, 3000) id"
        mirror(cluster, upstream, "t", "id int PRIMARY KEY, n int, note text", filling)
        query = "SELECT min(id), sum(n) AS n, sum(octet_length(note)) FROM t"
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {query}")
        upstream.sql(statement)
        catch_up(cluster, upstream)
        assert cluster.sql("SELECT * FROM v") == upstream.sql(query)
