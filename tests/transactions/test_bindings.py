"""A statement takes effect on what its names meant when it was bound. If another session has changed that, it is bound again, or
refused whole with `40001`. A block's statements see its own earlier definitions."""

import os
import signal
import socket
import struct
import time

import pyarrow as pa
import pytest

from harness import PATIENCE_S, Stream, Upstream, in_background, outcome, patiently, refused, until
from harness.following import await_error, catch_up

SWAP = "BEGIN; ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t; COMMIT"
RETAIN = "ALTER TABLE {} SET (retention = '{}', retention_column = 'at', retention_timezone = 'UTC')"


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


@pytest.fixture
def upstream():
    with Upstream() as database:
        yield database


def run_block(connection, *statements):
    """Runs a block, and calls the functions among its statements."""
    for statement in ["BEGIN", *statements, "COMMIT"]:
        statement() if callable(statement) else connection.execute(statement)


def run_pipeline(connection, *statements):
    """The same for statements with one `Sync` at their end, and nothing between them that would have the server answer."""
    message = lambda kind, body=b"": kind + struct.pack("!I", len(body) + 4) + body  # noqa: E731
    with socket.socket(fileno=os.dup(connection.fileno())) as bare:
        bare.settimeout(PATIENCE_S)
        for statement in statements:
            if callable(statement):
                time.sleep(0.5)
                statement()
            else:
                bare.sendall(message(b"P", b"\0%s\0\0\0" % statement.encode()) + message(b"B", bytes(8)) + message(b"E", bytes(5)))
        bare.sendall(message(b"S"))
        answers = b""
        while not answers.endswith(message(b"Z", b"I")):
            answers += bare.recv(1 << 16)
    assert answers.count(b"INSERT 0 1") == sum(not callable(it) for it in statements), answers


# Writes


@pytest.mark.parametrize("way", [run_block, run_pipeline])
def test_a_value_in_a_column_that_was_added_between_two_inserts_is_stored(cluster, way):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    alter = lambda: cluster.sql("ALTER TABLE t ADD note text DEFAULT '-', ALTER n TYPE bigint", worker=1)  # noqa: E731
    with cluster.connect() as connection:
        way(connection, "INSERT INTO t VALUES (1, 1)", alter, "INSERT INTO t VALUES (2, 1e10, 'precious')")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1, 1, "-"), (2, 10**10, "precious")]


def test_inserts_that_wait_in_a_pipeline_go_to_the_table_that_has_the_name_by_then(cluster):
    cluster.sql("CREATE TABLE t (id int, n int)", "CREATE TABLE u (n bigint, id int, added text DEFAULT 'new')")
    inserts = [f"INSERT INTO t (id, n) VALUES ({id}, 0)" for id in (1, 2)]
    with cluster.connect() as connection:
        run_pipeline(connection, *inserts, lambda: cluster.sql(SWAP, worker=1))
    assert (cluster.sql("SELECT * FROM t ORDER BY id"), cluster.sql("SELECT * FROM old")) == ([(0, 1, "new"), (0, 2, "new")], [])


def test_a_copy_outlasts_a_new_column_but_not_a_name_that_has_come_to_mean_another(cluster):
    cluster.sql("CREATE TABLE t (id int, n int)", "CREATE TABLE u (id int, n int)")

    def copy_during(change):
        with cluster.connect() as connection, connection.cursor().copy("COPY t (id, n) FROM STDIN") as copy:
            copy.write("1\t1\n")
            cluster.sql(change, worker=1)

    copy_during("ALTER TABLE t ADD note text DEFAULT '-'")
    for change in ["ALTER TABLE t DROP n, ADD n int", SWAP]:
        with refused("40001"):
            copy_during(change)
    assert (cluster.sql("SELECT * FROM old"), cluster.sql("SELECT * FROM t")) == ([(1, "-", None)], [])


def test_a_longer_retention_stops_the_deletions_of_the_shorter_one(cluster):
    rows, at_once = 3_000_000, 500_000
    cluster.sql("CREATE TABLE events (id int PRIMARY KEY, at timestamptz)")
    for first in range(0, rows, at_once):
        cluster.sql(f"INSERT INTO events SELECT i, now() - interval '10 days' FROM generate_series({first + 1}, {first + at_once}) i")
    count = lambda: cluster.value("SELECT count(*) FROM events")  # noqa: E731
    cluster.sql(RETAIN.format("events", "1 day"))
    until(lambda: count() < rows, "the first rows have expired")
    cluster.sql(RETAIN.format("events", "100 days"))
    left = count()
    assert left > 0, "the pass was over before the retention was changed"
    cluster.pass_commits(20)
    time.sleep(2)
    assert count() == left


def test_a_prepared_statement_doesnt_give_one_columns_values_under_anothers_name(cluster):
    cluster.sql("CREATE TABLE t (price int, weight int)", "INSERT INTO t VALUES (1, 2)")
    with cluster.connect() as connection:
        connection.execute("SELECT * FROM t", prepare=True)
        cluster.sql("ALTER TABLE t DROP COLUMN price, ADD COLUMN cents int DEFAULT 100")
        with refused("0A000", "result type"):
            connection.execute("SELECT * FROM t", prepare=True)


# Streams


def open_streams(cluster, schema, row):
    """Both workers have streams whose home is the other, and streams whose home they are, as far as eight names give that."""
    streams = [Stream(cluster, "t", schema, producer=f"p{number}", worker=number) for number in range(8)]
    send(streams, 1, row)
    return streams


def send(streams, offset, row):
    for stream in streams:
        stream.send(offset, [row])
    for stream in streams:
        stream.await_offset(offset)


def assert_refused(streams, offset, row, saying):
    for stream in streams:
        with pytest.raises(pa.ArrowInvalid, match=saying):
            send([stream], offset, row)


@pytest.mark.parametrize("change", ["DROP COLUMN price", "RENAME COLUMN price TO old_price"], ids=["drop", "rename"])
def test_an_open_stream_writes_to_the_column_that_now_has_the_name(cluster, change):
    cluster.sql("CREATE TABLE t (id int)", "ALTER TABLE t ADD price real")
    streams = open_streams(cluster, pa.schema({"id": pa.int32(), "price": pa.float32()}), (1, 1.5))
    cluster.sql(f"ALTER TABLE t {change}")
    send(streams, 2, (2, 2.5))
    cluster.sql("ALTER TABLE t ADD COLUMN price double precision")
    for stream in streams:
        for offset in range(3, 10):
            stream.send(offset, [(offset, 3.5)])
    send(streams, 10, (10, 3.5))
    assert cluster.sql("SELECT price, count(*) FROM t GROUP BY 1 ORDER BY 1") == [(3.5, 64), (None, 16)]


def test_an_open_stream_follows_columns_that_swap_their_names_or_grow_wider(cluster):
    cluster.sql("CREATE TABLE t (a int, b int, code varchar(2))")
    streams = open_streams(cluster, pa.schema({"a": pa.int32(), "b": pa.int32(), "code": pa.utf8()}), (0, 0, ""))
    cluster.sql(*(f"ALTER TABLE t RENAME {old} TO {new}" for old, new in ["ac", "ba", "cb"]))
    send(streams, 2, (1, 2, "xy"))
    cluster.sql("ALTER TABLE t ALTER code TYPE text")
    send(streams, 3, (1, 2, "longer"))
    assert cluster.sql("SELECT DISTINCT a, b, code FROM t ORDER BY code") == [(0, 0, ""), (1, 2, "longer"), (1, 2, "xy")]


def test_an_open_stream_ends_once_another_table_has_its_tables_name(cluster):
    cluster.sql("CREATE TABLE t (id int)")
    streams = open_streams(cluster, pa.schema({"id": pa.int32()}), (1,))
    cluster.sql("ALTER TABLE t RENAME TO old")
    send(streams, 2, (2,))
    cluster.sql("CREATE TABLE t (id int)")
    assert_refused(streams, 3, (3,), "another has taken its name")
    assert cluster.sql("FLUSH", "SELECT (SELECT max(id) FROM old), (SELECT count(*) FROM t)") == [(2, 0)]


def test_a_producers_column_is_not_ignored_because_an_earlier_one_of_that_name_was_dropped(cluster):
    cluster.sql("CREATE TABLE t (id int, price int)", "ALTER TABLE t DROP price, ADD price int", "ALTER TABLE t RENAME price TO cost")
    assert_refused([Stream(cluster, "t", pa.schema({"id": pa.int32(), "price": pa.int32()}))], 1, (1, 1), 'no column "price"')


# A block and its own definitions


def test_a_retention_set_in_a_block_goes_to_the_table_that_has_the_name_by_then(cluster):
    create = "CREATE TABLE events (id int PRIMARY KEY, at timestamptz)"
    cluster.sql(create, "INSERT INTO events VALUES (1, '2020-01-01')")
    with cluster.connect() as connection:
        unrelated = lambda: cluster.sql("CREATE TABLE other (id int, at timestamptz)")  # noqa: E731
        run_block(connection, "ALTER TABLE events RENAME TO archive", create, RETAIN.format("events", "1 day"), unrelated)
    has_retention = lambda table: "retention" in cluster.value(f"SHOW CREATE TABLE {table}")  # noqa: E731
    assert [has_retention(table) for table in ("events", "archive", "other")] == [True, False, False]
    cluster.sql("INSERT INTO events VALUES (2, '2020-01-01')")
    until(lambda: not cluster.sql("SELECT id FROM events"), "the new table's row has expired")
    assert cluster.sql("SELECT id FROM archive") == [(1,)]


def test_a_block_drops_the_table_that_it_has_just_created_and_not_its_namesake(cluster):
    cluster.sql("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)", "CREATE SCHEMA scratch")
    with cluster.connect() as connection:
        connection.execute("SET search_path = scratch, public")
        run_block(connection, "CREATE TABLE orders (id int)", "DROP TABLE orders")
        assert connection.execute("SELECT * FROM orders").fetchall() == [(1,)]


#: What comes first, the block, and a query with the answer that PostgreSQL gives afterwards.
BLOCKS = {
    "view_after_a_swap": (
        "CREATE SCHEMA s; CREATE TABLE s.live AS SELECT 'old' AS v; CREATE TABLE s.next AS SELECT 'new' AS v",
        ["ALTER TABLE s.live RENAME TO past", "ALTER TABLE s.next RENAME TO live", "CREATE VIEW s.v AS SELECT * FROM s.live"],
        ("SELECT * FROM s.v", [("new",)]),
    ),
    "table_in_a_new_schema": (
        "SELECT 1",
        ["CREATE SCHEMA tenant", "SET search_path = tenant, public", "CREATE TABLE t (id int)"],
        ("SELECT schemaname FROM pg_tables WHERE tablename = 't'", [("tenant",)]),
    ),
    "views_of_new_relations": (
        "CREATE TABLE t AS SELECT 1 AS a",
        ["ALTER TABLE t ADD b int DEFAULT 2", "CREATE TABLE u (c int)", "CREATE VIEW v AS SELECT * FROM t LEFT JOIN u ON a = c"]
        + ["ALTER TABLE u ADD d int", "CREATE VIEW w AS SELECT * FROM v"],
        ("SELECT * FROM w", [(1, 2, None)]),
    ),
    "after_a_savepoint": (
        "CREATE TABLE t AS SELECT 1 AS a",
        ["CREATE TABLE u (a int)", "SAVEPOINT s", "DROP TABLE t", "CREATE TABLE t (b int)", "ROLLBACK TO s"]
        + ["CREATE VIEW v AS SELECT a FROM t"],
        ("SELECT * FROM v", [(1,)]),
    ),
}


@pytest.mark.parametrize("name", BLOCKS)
def test_definitions_in_a_block_see_those_before_them(cluster, name):
    """Meanwhile another session creates relations, which take the ids that the block's own would have had."""
    before, block, (query, rows) = BLOCKS[name]
    others = (lambda n=n: cluster.sql(f"CREATE TABLE other{n} (x text)", worker=1) for n in range(len(block)))
    with cluster.connect() as connection:
        connection.execute(before)
        run_block(connection, *(step for pair in zip(block, others) for step in pair))
        assert connection.execute(query).fetchall() == rows


def test_a_prepared_statement_in_a_block_is_described_by_its_own_definitions(cluster):
    with cluster.connect() as connection:
        connection.execute("BEGIN; CREATE SCHEMA s; CREATE TABLE s.t (a int)")
        connection.execute("CREATE VIEW s.v AS SELECT a FROM s.t", prepare=True)
        assert connection.execute("SELECT 's.v'::regclass::text", prepare=True).fetchall() == [("s.v",)]
        connection.execute("COMMIT")
    assert cluster.sql("SELECT * FROM s.v") == []


@pytest.mark.parametrize("definition, rows", [("AS VALUES (5)", [(5,)]), ("(a int)", [])])
def test_a_block_reads_the_table_that_it_has_created_and_not_the_one_that_it_has_dropped(cluster, definition, rows):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS a")
    with cluster.connect() as connection, connection.transaction():
        connection.execute("DROP TABLE t")
        connection.execute(f"CREATE TABLE t {definition}")
        assert (connection.execute("SELECT * FROM t").fetchall(), cluster.sql("SELECT * FROM t")) == (rows, [(1,)])
    assert cluster.sql("SELECT * FROM t") == rows


def test_a_block_refuses_to_explain_or_build_a_view_on_its_own_relations(cluster):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS a")
    reads = ["EXPLAIN SELECT * FROM t", "CREATE MATERIALIZED VIEW v AS SELECT * FROM t JOIN t u USING (a)"]
    with cluster.connect() as connection:
        for statements in (["CREATE TABLE t (a int)", read] for read in reads):
            with refused("0A000"):
                run_block(connection, "DROP TABLE t", *statements)
            connection.execute("ROLLBACK")
    assert cluster.sql("SELECT * FROM t") == [(1,)]


# A block and other sessions

TABLES = """CREATE TABLE t (id int PRIMARY KEY, n int, at date); CREATE TABLE u (id int PRIMARY KEY, n int, at date);
    INSERT INTO t VALUES (1, 1, '2020-01-01'); INSERT INTO u VALUES (2, 2, '2020-01-01'); CREATE SCHEMA first"""
EVERYTHING = """SELECT table_schema, table_name, column_name, data_type FROM information_schema.columns
    WHERE table_schema IN ('public', 'first', 'later') ORDER BY 1, 2, 3"""
ON_T = [
    "INSERT INTO t VALUES (3, 3)",
    "INSERT INTO t VALUES (2, 3) ON CONFLICT (id) DO UPDATE SET n = 0",
    "UPDATE t SET n = 0",
    "DELETE FROM t",
    "TRUNCATE t",
    "DROP TABLE t",
    "ALTER TABLE t RENAME TO w",
    "ALTER TABLE t RENAME n TO m",
    "ALTER TABLE t ADD m int",
    "ALTER TABLE t DROP n",
    "ALTER TABLE t ALTER n TYPE bigint",
    RETAIN.format("t", "1 day"),
    "CREATE VIEW v AS SELECT n FROM t",
    "CREATE MATERIALIZED VIEW v AS SELECT n FROM t",
    "CREATE INDEX ON t (n)",
]
#: What another session does, how that is undone, and the statements whose meaning it changes.
RACES = {
    "swap": (SWAP, "ALTER TABLE t RENAME TO u; ALTER TABLE old RENAME TO t", ON_T),
    "shadow": ("CREATE TABLE first.t (id int)", "DROP TABLE first.t", ON_T),
    "schema": ("CREATE SCHEMA later", "DROP SCHEMA later", ["CREATE TABLE w (id int)", "CREATE VIEW v AS SELECT 1"]),
    "column": (
        "ALTER TABLE t RENAME n TO old; ALTER TABLE t ADD n int",
        "ALTER TABLE t DROP n; ALTER TABLE t RENAME old TO n",
        [statement for statement in ON_T if statement.startswith("INSERT") or " n " in statement + " "],
    ),
}


@pytest.mark.parametrize("race", RACES)
def test_a_block_is_refused_whole_if_one_of_its_names_has_come_to_mean_something_else(cluster, race):
    change, undo, statements = RACES[race]
    cluster.sql(TABLES)
    state = lambda: [cluster.sql(query) for query in (EVERYTHING, "SELECT * FROM t UNION ALL SELECT * FROM u ORDER BY 1")]  # noqa: E731
    before = state()
    with cluster.connect() as connection:
        connection.execute("SET search_path = later, first, public")
        for statement in statements:
            with refused("40001"):
                run_block(connection, statement, lambda: cluster.sql(change, worker=1))
            cluster.sql(undo)
            assert state() == before, statement


def test_blocks_that_make_the_same_idempotent_change_all_commit(cluster):
    changes = ["CREATE SCHEMA IF NOT EXISTS s", "CREATE TABLE IF NOT EXISTS s.t (a int)", "ALTER TABLE s.t ADD IF NOT EXISTS b int"]
    with cluster.connect() as connection:
        for change in [*changes, "DROP TABLE IF EXISTS s.t CASCADE"]:
            run_block(connection, change, lambda: cluster.sql(change))


def test_a_view_in_a_block_is_not_bound_to_a_column_that_the_block_then_skips(cluster):
    cluster.sql("CREATE TABLE t AS SELECT 1 AS a")
    block = ["ALTER TABLE t ADD b int DEFAULT 2, ADD IF NOT EXISTS c int DEFAULT 3", "CREATE VIEW v AS SELECT b FROM t"]
    with cluster.connect() as connection, refused("40001"):
        run_block(connection, *block, lambda: cluster.sql("ALTER TABLE t ADD c int DEFAULT 3"))


def test_statements_outside_a_block_are_bound_again_while_tables_swap(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (n bigint, id int PRIMARY KEY)")
    cluster.sql("CREATE TABLE ticks AS SELECT generate_series(1, 1000)")
    cluster.create_view("mark", "SELECT * FROM ticks", rate=0)
    with cluster.commits_held():
        swap = in_background(cluster.sql, SWAP.replace("COMMIT", "ALTER MATERIALIZED VIEW mark SET backfill_rate_limit = 1; COMMIT"))
        until(lambda: cluster.view("mark").throttled_by != "paused", "the leader has decided the swap")
        time.sleep(1)
        late = ["INSERT INTO t (id, n) VALUES (1, 5)", "INSERT INTO t (id, n) VALUES (2, 5) ON CONFLICT DO NOTHING"]
        late = [in_background(cluster.sql, it) for it in [*late, "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t"]]
        time.sleep(1)
    for statement in [swap, *late]:
        statement.result()
    counts = [cluster.value(f"SELECT count(*) FROM {table}") for table in ("t", "old")]
    assert (counts, cluster.value("SELECT * FROM v")) == ([2, 0], 10)


# Replacements


def two_views_with_readers(cluster, other_columns):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, g int, n int)", "INSERT INTO t SELECT i, i % 5, i * 10 FROM generate_series(1, 20) i")
    for name, columns in [("v", "g, n"), ("w", other_columns)]:
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT {columns} FROM t")
        cluster.sql(f"CREATE MATERIALIZED VIEW on_{name} AS SELECT sum(n) FROM {name}")


REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT g, n FROM t WHERE id <= 10"
RENAMES = ["ALTER MATERIALIZED VIEW v RENAME TO old", "ALTER MATERIALIZED VIEW w RENAME TO v"]


def test_a_replacement_is_not_fitted_to_one_view_and_put_in_the_place_of_another(cluster):
    two_views_with_readers(cluster, "n, g")
    with cluster.connect() as connection, refused("40001"):
        run_block(connection, REPLACE, lambda: cluster.sql(*RENAMES))
    assert cluster.value("SELECT * FROM on_w") == cluster.value("SELECT sum(n) FROM v") == 2100


@pytest.mark.parametrize("reader", ["CREATE MATERIALIZED VIEW w AS SELECT * FROM v", "CREATE INDEX ON v (n)"])
def test_a_replacement_of_a_view_that_has_just_got_its_first_reader_can_be_tried_again(cluster, reader):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, g int, n int)", "CREATE MATERIALIZED VIEW v AS SELECT g, n FROM t")
    with cluster.connect() as connection, refused("40001"):
        run_block(connection, REPLACE, lambda: cluster.sql(reader))
    cluster.sql(REPLACE)


def test_a_plain_view_doesnt_replace_another_that_has_taken_the_name_since(cluster):
    cluster.sql("CREATE VIEW t AS SELECT 1", "CREATE VIEW u AS SELECT 2")
    with cluster.connect() as connection, refused("40001"):
        run_block(connection, "CREATE OR REPLACE VIEW t AS SELECT 3", lambda: cluster.sql(SWAP))
    assert cluster.value("SELECT * FROM t") == 2


def test_a_replacement_that_meets_a_rename_never_drops_a_view_that_has_readers(cluster):
    """Here the second rename is not yet committed when the replacement is sent."""
    two_views_with_readers(cluster, "g, n")
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; {REPLACE}")
        cluster.sql(RENAMES[0])
        with cluster.commits_held():
            rename = in_background(cluster.sql, RENAMES[1])
            time.sleep(1)
            commit = in_background(outcome, connection, "COMMIT")
            time.sleep(1)
        rename.result()
        assert commit.result().sqlstate == "40001"
    cluster.kill()
    cluster.start()
    cluster.sql("INSERT INTO t VALUES (100, 1, 1)")
    assert cluster.value("SELECT * FROM on_w") == cluster.value("SELECT sum(n) FROM v") == 2101


# REFRESH TABLE

SWAP_UPSTREAM = "ALTER TABLE t RENAME TO old; ALTER TABLE fresh RENAME TO t"


def test_refresh_table_copies_the_table_that_now_has_the_name(cluster, upstream):
    """The connector's check of the old table is held up, and so notices its rename only after the refresh."""
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    upstream.sql("CREATE TABLE fresh (id int PRIMARY KEY); INSERT INTO fresh VALUES (2)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    catch_up(cluster, upstream)
    [[checker]] = upstream.sql("SELECT pid FROM pg_locks WHERE locktype = 'advisory'")
    with cluster.commits_held():
        os.kill(checker, signal.SIGSTOP)
        try:
            upstream.sql(SWAP_UPSTREAM)
            refresh = in_background(cluster.sql, "REFRESH TABLE t")
            time.sleep(2)
        finally:
            os.kill(checker, signal.SIGCONT)
        time.sleep(2)
    refresh.result(PATIENCE_S)
    assert patiently(cluster.sql, "SELECT * FROM t") == [(2,)]


@pytest.mark.parametrize("copy", ["first", "later"])
def test_refresh_table_is_not_ignored_while_the_table_is_being_copied(cluster, upstream, copy):
    """An open transaction upstream keeps the copy from starting."""
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE other (id int PRIMARY KEY)")
    cluster.sql(*(f"CREATE TABLE {table} {upstream.source(table)}" for table in ["other", "t"][: 1 + (copy == "later")]))
    with upstream.connect() as long_transaction:
        long_transaction.execute("BEGIN; SELECT txid_current()")
        if copy == "first":
            cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t')}")
        else:
            upstream.sql("ALTER TABLE t ALTER n TYPE int USING n + 1")
        await_error(cluster, "t", "copying")
        upstream.sql("CREATE TABLE fresh (id int PRIMARY KEY, n int); INSERT INTO fresh VALUES (2, 2)", SWAP_UPSTREAM)
        refresh = in_background(cluster.sql, "REFRESH TABLE t")
        time.sleep(3)
    refresh.result(PATIENCE_S)
    upstream.sql("INSERT INTO t VALUES (3, 3); INSERT INTO old VALUES (4, 4)")
    catch_up(cluster, upstream)
    assert patiently(cluster.sql, "SELECT * FROM t ORDER BY id") == [(2, 2), (3, 3)]
