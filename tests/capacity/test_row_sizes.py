"""Rows that take far more than they seem to: with an added column's default, with what they replace, or once unpacked.

A few bytes must never take a worker past its memory, since a stream, a source or a merge would bring them again at each start.
"""

import time

import pyarrow as pa
import pytest
from confluent_kafka import Producer
from pyarrow import flight

from harness import Stream, Upstream, patiently, refused, until
from harness.following import agree
from harness.kafka import Tansu
from harness.loads import USUAL, fill, stream_steadily
from harness.memory import within_memory

MEMORY_MIB = 256
#: Gives a test's `cluster` the partitions and the barriers that users have.
with_usual_flags = pytest.mark.parametrize("cluster", [USUAL], ids=["usual"], indirect=True)


@pytest.fixture
def cluster(launch, request):
    """One worker, which must stay within a quarter more than its memory."""
    cluster = launch(**getattr(request, "param", {}) | {"workers": 1, "memory": f"{MEMORY_MIB}MiB"})
    with within_memory(cluster.workers[0], MEMORY_MIB):
        yield cluster


def listed(pattern, count):
    return ", ".join(pattern.format(index) for index in range(count))


def ids(numbers):
    return pa.record_batch({"id": pa.array(numbers, pa.int32())})


def send(cluster, batch, compression=None):
    """Streams one batch to the table `t`, and waits for its acknowledgement."""
    options = flight.FlightCallOptions(write_options=pa.ipc.IpcWriteOptions(compression=compression))
    with flight.connect(cluster.workers[0].flight) as client:
        writer, answers = client.do_put(flight.FlightDescriptor.for_path("t", "p"), batch.schema, options)
        with writer:
            writer.write_with_metadata(batch, b'{"offset": 1}')
            writer.done_writing()
            answers.read()


def too_large():
    return pytest.raises(pa.ArrowInvalid, match="larger than 64 MiB")


def merge_all(cluster, table, columns, rows):
    """Adds nine runs that are about as large as the table's own. That makes a merge of its oldest run due."""
    size = min(rows, 100_000)
    for first in range(-size, -10 * size, -size):
        fill(cluster, table, columns, range(first, first + size))


# The default of an added column


@with_usual_flags
def test_an_added_column_s_default_counts_toward_the_size_of_a_page(cluster):
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, key int, text text)")
    fill(cluster, "t", "id, 7, md5(id::text) || md5((-id)::text)", range(100_000))
    cluster.sql(f"ALTER TABLE t ADD COLUMN terms text DEFAULT '{'x' * 20_000}'")
    for statement in ["DELETE FROM t", "UPDATE t SET text = ''", f"DELETE FROM t WHERE id IN ({listed('{}', 20_000)})"]:
        with refused("54000", "split it"):
            cluster.sql(statement)
    assert cluster.value("SELECT sum(octet_length(terms || id % 2)) FROM t") == 100_000 * 20_001


def test_views_take_the_default_of_an_added_column_in_pieces(cluster):
    """In a backfill, as the other side of a join, and when a truncation takes the rows away."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE wanted (id int PRIMARY KEY)")
    fill(cluster, "t", "id", range(30_000))
    cluster.sql(f"ALTER TABLE t ADD COLUMN terms text DEFAULT '{'x' * 20_000}'")
    total = "SELECT sum(octet_length(terms || t.id % 2)) FROM t"
    cluster.create_view("scanned", total)
    cluster.create_view("joined", f"{total} JOIN wanted ON t.id = wanted.id AND left(terms, wanted.id % 2) <> 'y'", broadcast_joins="never")
    cluster.await_ready("scanned", "joined")
    fill(cluster, "wanted", "id", range(0, 60_000))
    assert cluster.value("SELECT * FROM scanned") == cluster.value("SELECT * FROM joined") == 30_000 * 20_001
    cluster.sql("TRUNCATE t")
    assert cluster.value("SELECT * FROM scanned") is cluster.value("SELECT * FROM joined") is None


def test_a_large_default_of_an_added_column_doesnt_crash_every_start(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int)", "INSERT INTO t SELECT generate_series(1, 100000)")
    with refused("54000", "64 KiB"):
        cluster.sql("ALTER TABLE t ADD COLUMN picture text DEFAULT repeat('x', 300000)")
    cluster.sql("ALTER TABLE t ADD COLUMN picture text DEFAULT repeat('x', 30000)")
    for start in range(1, 3):
        with within_memory(cluster.workers[0], MEMORY_MIB):
            patiently(cluster.sql, "FLUSH")
            merge_all(cluster, "t", "id, ''", 100_000)
            assert cluster.sql("SELECT count(*), sum(octet_length(picture)) FROM t") == [(100_000 + 900_000 * start, 100_000 * 30_000)]
        cluster.kill()
        cluster.start()


@pytest.mark.parametrize(("rows", "length"), [(390_000, 8000), (20_000, 40_000)])
def test_a_merge_of_rows_from_before_a_column_with_a_long_default_keeps_within_memory(cluster, rows, length):
    """The merge writes the default out, but not once for each row."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    fill(cluster, "t", "id", range(rows), step=130_000)
    cluster.sql(f"ALTER TABLE t ADD COLUMN note text DEFAULT repeat('x', {length})")
    merge_all(cluster, "t", "id, ''", rows)
    stored = "SELECT rows_bytes FROM seamline.storage WHERE name = 't'"
    assert until(lambda: (size := cluster.value(stored)) > 10 << 20 and size, "the old rows have been merged") < rows * length // 8


def test_a_row_can_be_written_after_a_column_with_a_very_long_default_was_added(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 300000)")
    with refused("54000", "64 KiB"):
        cluster.sql("ALTER TABLE t ADD COLUMN note text DEFAULT repeat('x', 200000)")
    cluster.sql("ALTER TABLE t ADD COLUMN note text DEFAULT repeat('x', 65536)", "INSERT INTO t VALUES (7, '')")
    assert cluster.sql("SELECT id, length(note) FROM t WHERE id IN (5, 7) ORDER BY id") == [(5, 65536), (7, 0)]


def test_replacing_rows_that_have_the_default_of_an_added_column_stays_within_memory(launch):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    fill(cluster, "t", "id, 0", range(200_000))
    cluster.sql(f"ALTER TABLE t ADD COLUMN terms text DEFAULT '{'x' * 4000}'")
    with within_memory(cluster.workers[0], 128):
        fill(cluster, "t", "id, 1, ''", range(200_000))
        assert cluster.sql("SELECT count(*), sum(n), max(terms) FROM t") == [(200_000, 200_000, "")]


@pytest.mark.parametrize(("key", "rows", "length"), [("", 500_000, 5000), ("PRIMARY KEY", 1_000_000, 2200)], ids=["keyless", "keyed"])
def test_an_open_stream_survives_an_added_column_with_a_default(cluster, key, rows, length):
    """So does one that is opened later, and lacks the column too."""
    cluster.sql(f"CREATE TABLE t (id int {key})", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    stream = Stream(cluster, "t", ids([]).schema, "early")
    stream.send(1, [(-1,)])
    stream.await_offset(1)
    cluster.sql(f"ALTER TABLE t ADD COLUMN terms text DEFAULT repeat('x', {length})")
    stream.send_raw(ids(range(rows)), '{"offset": 2}')
    stream.await_offset(2)
    send(cluster, ids(range(rows, rows + 100_000)))
    count = rows + 100_001
    assert cluster.value("SELECT * FROM v") == count
    assert cluster.sql("SELECT count(DISTINCT id), sum(octet_length(terms)) FROM t") == [(count, count * length)]


def test_a_stream_may_lack_an_added_column_and_have_a_later_one(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "ALTER TABLE t ADD a int DEFAULT 7, ADD b int DEFAULT 8, ADD c int, ADD d int")
    cluster.sql("ALTER TABLE t ALTER a TYPE bigint, DROP c")
    send(cluster, pa.record_batch({"id": pa.array([1], pa.int32()), "b": pa.nulls(1)}))
    assert cluster.sql("SELECT * FROM t") == [(1, 7, None, None)]


# The rows that a write replaces

DOCUMENTS = 20_000


def load_documents(cluster, count=DOCUMENTS):
    """Rows of 19 kB, which come to more than a worker's memory."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int, document text)")
    fill(cluster, "t", "id, 1, repeat(md5(id::text), 600)", range(count), step=500)


@pytest.mark.parametrize("apart", [1, 250], ids=["together", "scattered"])
@with_usual_flags
def test_a_write_that_replaces_the_few_wide_rows_of_a_table_stays_within_memory(cluster, apart):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")
    fill(cluster, "t", "id, ''", range(3_000_000))
    fill(cluster, "t", f"id * {apart}, id || repeat('x', 100000)", range(8000), step=100)
    fill(cluster, "t", f"id * {apart}, ''", range(8000))
    assert cluster.sql("SELECT count(*), max(text) FROM t") == [(3_000_000, "")]


def test_a_small_insert_over_wide_rows_stays_within_memory(cluster):
    count = 40_000
    load_documents(cluster, count)
    insert = f"INSERT INTO t (id, n) SELECT id, 2 FROM generate_series(0, {count}) id"
    with refused("54000", "split it"):
        cluster.sql(f"{insert} ON CONFLICT (id) DO UPDATE SET n = 2")
    cluster.sql(f"{insert} ON CONFLICT DO NOTHING")
    assert cluster.value("SELECT sum(n) FROM t") == count + 2
    cluster.sql(insert)
    assert cluster.sql("SELECT sum(n), count(document) FROM t") == [(2 * count + 2, 0)]


def test_a_batch_that_deletes_more_than_memory_holds_appears_whole_in_the_table_and_its_views(cluster):
    load_documents(cluster)
    queries = {
        "summed": "SELECT count(*), sum(octet_length(document)) FROM t",
        "joined": "SELECT count(*), min(left(document, other.id % 2)) FROM t JOIN other ON t.id = other.id",
    }
    cluster.sql("CREATE TABLE other (id int PRIMARY KEY)", f"INSERT INTO other SELECT generate_series(0, {DOCUMENTS})")
    for name, query in queries.items():
        cluster.create_view(name, query, broadcast_joins="never")
    cluster.await_ready(*queries)
    rest = {"n": pa.nulls(DOCUMENTS - 1), "document": pa.nulls(DOCUMENTS - 1), "_delete": pa.repeat(True, DOCUMENTS - 1)}
    batch = pa.record_batch({"id": pa.array(range(1, DOCUMENTS), pa.int32())} | rest)
    Stream(cluster, "t", batch.schema).send_raw(batch, '{"offset": 1}')
    counts, seen = "SELECT (SELECT count(*) FROM t), summed.count AS a, joined.count AS b FROM summed, joined", set()
    until(lambda: seen.update(map(tuple, cluster.sql(counts))) or (1, 1, 1) in seen, "the batch has arrived")
    assert seen <= {(DOCUMENTS,) * 3, (1, 1, 1)}
    assert all(cluster.sql(f"SELECT * FROM {name}") == cluster.sql(query) for name, query in queries.items())


def test_a_few_keys_may_join_more_wide_rows_than_memory_holds(cluster):
    load_documents(cluster)
    cluster.sql("CREATE TABLE wanted (id int PRIMARY KEY)")
    query = "SELECT count(*) FROM wanted JOIN t ON t.id = wanted.id AND left(document, wanted.id % 2) <> 'y'"
    cluster.create_view("v", query, broadcast_joins="never")
    cluster.await_ready("v")
    fill(cluster, "wanted", "id", range(DOCUMENTS))
    assert cluster.value("SELECT * FROM v") == DOCUMENTS


@pytest.mark.parametrize(
    "query",
    [
        "SELECT min(document) AS it FROM t GROUP BY id % 5000",
        "SELECT document AS it FROM (SELECT *, row_number() OVER (PARTITION BY id % 5000 ORDER BY document) AS r FROM t) x WHERE r = 1",
        "SELECT lag(document) OVER (PARTITION BY id % 5000 ORDER BY id) AS it FROM t",
    ],
    ids=["aggregate", "top-n", "window"],
)
def test_a_few_rows_may_fall_into_groups_of_more_wide_rows_than_memory_holds(cluster, query):
    load_documents(cluster)
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT left(it, 1) AS it FROM ({query}) q")
    fill(cluster, "t", "id, 2, ''", range(DOCUMENTS, DOCUMENTS + 5000))
    assert cluster.value("SELECT count(*) FROM v") == (DOCUMENTS + 5000 if "lag" in query else 5000)


@pytest.mark.parametrize("change", ["UPDATE t SET n = 1", "UPDATE t SET id = -id", "DELETE FROM t"], ids=["update", "move", "delete"])
@pytest.mark.parametrize(("workers", "memory_mib", "rows", "wide"), [(1, 512, 1_000_000, 3000), (2, 256, 500_000, 2000)], ids=["one", "two"])
def test_a_change_to_the_few_wide_rows_of_a_followed_table_stays_within_memory(launch, change, workers, memory_mib, rows, wide):
    """The log leaves out the documents that an update doesn't touch, even if their rows move to another worker."""
    cluster = launch(workers=workers, memory=f"{memory_mib}MiB")
    document = f"CASE WHEN id <= {wide} THEN repeat(md5(id::text), 8000) END"
    query = "SELECT count(*), sum(n) AS n, sum(id) AS id, count(*) FILTER (WHERE left(document, 32) = md5(abs(id)::text)) AS whole FROM t"
    with Upstream() as upstream:
        upstream.sql(
            "CREATE TABLE t (id int PRIMARY KEY, n int, document text)",
            f"INSERT INTO t SELECT id, 0, {document} FROM generate_series(1, {rows}) id",
        )
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}", f"CREATE MATERIALIZED VIEW v AS {query}")
        with within_memory(cluster.workers[0], memory_mib), within_memory(cluster.workers[-1], memory_mib):
            upstream.sql(f"{change} WHERE id <= {wide}")
            agree(cluster, upstream, query)
            assert cluster.sql("SELECT * FROM v") == upstream.sql(query)


# What a write unpacks to


@with_usual_flags
def test_narrow_rows_count_for_what_they_take_in_an_epoch(cluster):
    cluster.sql("CREATE TABLE t (flag boolean)")
    with refused("54000", "split it"):
        cluster.sql("INSERT INTO t SELECT n > 0 FROM generate_series(1, 40000000) AS numbers (n) RETURNING flag")
    with too_large():
        send(cluster, pa.record_batch({"flag": pa.repeat(True, 40_000_000)}))
    cluster.sql("INSERT INTO t SELECT n > 0 FROM generate_series(1, 6000000) AS numbers (n)")
    send(cluster, pa.record_batch({"flag": pa.repeat(True, 6_000_000)}))
    assert cluster.value("SELECT count(*) FROM t") == 12_000_000


def test_a_flood_of_narrow_rows_is_pushed_back_and_makes_no_view_trail(launch):
    """Their changes are seven times as large as they are. An epoch must take no more of them than it can hold."""
    cluster = launch(workers=1, memory="128MiB", barrier_interval="250ms")
    cluster.sql("CREATE TABLE t (id int)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    batch, end = ids(range(20_000)), time.monotonic() + 15
    stream_steadily(cluster, "t", lambda _: batch, per_second=10_000)
    while time.monotonic() < end:
        assert cluster.view("v").throttled_by != "a bulk change upstream"
        time.sleep(0.05)
    assert cluster.value("SELECT * FROM v") > 0


def test_a_stream_whose_every_batch_spills_waits_for_its_views(launch):
    cluster = launch(workers=1, memory="128MiB", barrier_interval="250ms")
    cluster.sql("CREATE TABLE t (id int)", "CREATE MATERIALIZED VIEW v AS SELECT count(*), max(md5(id::text)) FROM t")
    batch = ids(range(800_000))
    stream_steadily(cluster, "t", lambda _: batch, per_second=100)
    until(lambda: cluster.view("v").throttled_by == "a bulk change upstream", "the view trails")
    until(lambda: cluster.value("SELECT count FROM v") >= 3 * 800_000, "the view has been whole after three batches")


def test_the_columns_that_a_write_leaves_out_count_towards_its_size(cluster):
    """A statement that can't be staged is refused. A stream's batch is taken, as its producer may not know of the columns."""
    cluster.sql("CREATE TABLE t (id int)", f"ALTER TABLE t {listed('ADD COLUMN c{} bigint', 60)}")
    cluster.sql("CREATE TABLE notes (id int, note text DEFAULT repeat('x', 30000))")
    for table, rows in {"t": 3_000_000, "notes": 30_000}.items():
        with refused("54000", "split it"):
            cluster.sql(f"INSERT INTO {table} (id) SELECT generate_series(1, {rows}) RETURNING id")
        with cluster.connect() as connection, connection.cursor().copy(f"COPY {table} (id) FROM STDIN") as data:
            data.write("1\n" * rows)
        assert cluster.value(f"SELECT count(*) FROM {table}") == rows
        cluster.sql(f"TRUNCATE {table}")
    send(cluster, ids(range(3_000_000)))
    assert cluster.sql("SELECT count(*), count(c59) AS last FROM t") == [(3_000_000, 0)]


@pytest.mark.parametrize("compression", ["zstd", "lz4"])
def test_a_compressed_batch_is_limited_by_its_unpacked_size(cluster, compression):
    cluster.sql("CREATE TABLE t (id bigint)")
    with too_large():
        send(cluster, pa.record_batch({"id": pa.repeat(0, 150_000_000)}), compression)
    send(cluster, pa.record_batch({"id": pa.repeat(0, 1_000_000)}), compression)
    assert cluster.value("SELECT count(*) FROM t") == 1_000_000


def shared_strings():
    """Lists of one string each, all of which are the same 100 kB."""
    one = pa.array(["x" * 100_000], pa.string_view()).buffers()
    views = pa.py_buffer(one[1].to_pybytes()[:16] * 15_000)
    return pa.ListArray.from_arrays(range(15_001), pa.Array.from_buffers(pa.string_view(), 15_000, [None, views, one[2]]))


@pytest.mark.parametrize(
    ("type", "column", "compression"),
    [
        ("text", lambda: pa.repeat("x" * 1000, 800_000), "zstd"),
        ("text[]", shared_strings, None),
        ("boolean[]", lambda: pa.ListArray.from_arrays([0, 200_000_000], pa.repeat(True, 200_000_000)), None),
    ],
    ids=["compressed", "list-of-views", "list-of-booleans"],
)
def test_one_small_batch_stays_within_memory_or_is_refused(cluster, type, column, compression):
    cluster.sql(f"CREATE TABLE t (value {type})")
    with too_large():
        send(cluster, pa.record_batch({"value": column()}), compression)


def test_a_backlog_that_compresses_well_stays_within_memory(launch, tmp_path):
    cluster = launch(workers=1, memory="512MiB")
    with Tansu(tmp_path) as broker:
        broker.create("t", 4)
        broker.producer = Producer(broker.settings | {"compression.type": "zstd", "linger.ms": 50})
        message = b'{"n": 1, "ignored": "%s"}' % (b"x" * 20_000)
        for batch in range(60):
            broker.send("t", [message] * 2000, partition=batch % 4)
        with within_memory(cluster.workers[0], 512):
            cluster.sql(f"CREATE TABLE t (n int) {broker.source('t')}")
            until(lambda: cluster.value("SELECT count(*) FROM t") == 120_000, "all have arrived")


# What the store keeps beside the rows


def test_updating_a_small_column_behind_a_large_one_keeps_within_memory(cluster):
    """An old row and its new version differ only at their ends, and no manifest may need all of both to tell them apart."""
    cluster.sql("CREATE TABLE docs (id int PRIMARY KEY, body text, state int)")
    fill(cluster, "docs", "id, repeat(md5(id::text), 65000), 0", range(240), step=4)
    for first in range(0, 76, 2):
        cluster.sql(f"UPDATE docs SET state = 1 WHERE id IN ({first}, {first + 1})")
        assert cluster.value("SELECT max(manifest_bytes) FROM seamline.commits") < 1 << 20
    assert cluster.value("SELECT sum(state) FROM docs") == 76


def test_rows_far_larger_than_a_segment_are_merged_a_few_at_a_time(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, document text, n int)")
    fill(cluster, "t", "id, repeat(md5(id::text), 300000), 0", range(24), step=1)
    cluster.sql(*(f"UPDATE t SET n = 1 WHERE id = {id}" for id in range(6)))
    assert cluster.value("SELECT sum(n) FROM t") == 6


def test_the_versions_of_wide_rows_cancel_exactly(launch):
    """They are compared in place. These differ only at their ends, come back, and have copies and narrow neighbours."""
    cluster = launch(workers=1, partitions=1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, kind int, text text)", "CREATE TABLE kinds (kind int)")
    query = "SELECT kind, md5(text) FROM t JOIN kinds USING (kind)"
    cluster.create_view("v", query, broadcast_joins="never")
    cluster.await_ready("v")
    for step in range(12):
        text = f"CASE WHEN id = {step} THEN NULL ELSE repeat('x', 100000) || (id + {step}) / 2 % 3 END"
        rows = f"SELECT id, id / 3, {text} FROM generate_series(1, 6) ids (id)"
        cluster.sql(f"INSERT INTO t {rows} ON CONFLICT (id) DO UPDATE SET text = excluded.text")
        cluster.sql(f"INSERT INTO kinds VALUES ({step % 3})")
        assert cluster.sql("SELECT id, kind, md5(text) FROM t ORDER BY 1") == cluster.sql(f"SELECT a, b, md5(c) FROM ({rows}) x (a, b, c) ORDER BY 1")
        assert cluster.sql("SELECT * FROM v ORDER BY 1, 2") == cluster.sql(f"{query} ORDER BY 1, 2")


def test_a_table_of_1600_narrow_columns_keeps_within_memory(cluster):
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, {listed('c{} boolean', 1599)})")
    fill(cluster, "t (id)", "id", range(10_000), step=2000)
    assert cluster.value("SELECT rows_bytes FROM seamline.storage WHERE name = 't'") < 10 << 20


# What a view makes of a row


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT {listed('repeat(chr(65 + {0}), n) AS c{0}', 25)} FROM t",
        f"SELECT id FROM t WHERE concat({listed('repeat(chr(65 + {}), n)', 25)}) <> ''",
        f"SELECT a.id, b.n FROM t a LEFT JOIN t b ON a.id = b.id AND concat({listed('repeat(chr(65 + {} + a.id), b.n)', 25)}) <> ''",
    ],
    ids=["row", "filter", "join"],
)
@with_usual_flags
def test_many_large_values_in_one_row_of_a_view_stay_within_memory(cluster, query):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", f"CREATE MATERIALIZED VIEW v AS {query}")
    cluster.sql("INSERT INTO t VALUES (1, 60000000)")
    until(lambda: cluster.view("v").state == "failed", "the view fails")
    assert "a single row" in cluster.view("v").error
    cluster.sql("INSERT INTO t VALUES (2, 1)")


def test_a_view_whose_one_row_is_larger_than_memory_fails_alone(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    for length in [30_000_000, 5_000_000]:
        cluster.sql(f"INSERT INTO t VALUES (1, {length})")
        with refused("53000", "a single row"):
            cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT id, {listed('repeat(chr(33 + {0}), n) AS c{0}', 100)} FROM t")
    cluster.sql("CREATE MATERIALIZED VIEW w AS SELECT id, repeat('x', n) FROM t")
    assert cluster.value("SELECT length(repeat) FROM w") == 5_000_000


def test_a_few_rows_with_many_large_values_are_computed_in_parts(cluster):
    values = listed("max(repeat(chr(65 + {0}), n)) AS c{0}", 10)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT {values} FROM t")
    fill(cluster, "t", "id, 100000 - id % 2", range(500))
    assert cluster.value("SELECT length(c9) FROM v") == 100_000


def test_an_offset_over_many_copies_of_a_row_stays_within_memory(launch):
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, kind int)")
    fill(cluster, "t", "id, 1", range(7000))
    with within_memory(cluster.workers[0], 128):
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT a.kind FROM t a JOIN t b USING (kind) ORDER BY 1 OFFSET 5")
        assert cluster.value("SELECT count(*) FROM v") == 7000**2 - 5
