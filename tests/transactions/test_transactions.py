"""Transactions of several writes: as blocks, as query strings and as pipelines, alone and side by side."""

import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
import sqlalchemy
from sqlalchemy import orm

from harness import PATIENCE_S, Upstream, in_background, outcome, patiently, refused, until
from harness.loads import STAGING

TABLES = """CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE log (id int);
    INSERT INTO t VALUES (1, 0), (2, 0); INSERT INTO log VALUES (0)"""
COLUMNS = "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2"


def rows(cluster, table="t"):
    return cluster.sql(f"SELECT * FROM {table} ORDER BY 1")


# Strings and pipelines


def test_control_ordinary_strings_alterations_and_escapes(cluster):
    cluster.sql("CREATE TABLE t (id int, a int)", "INSERT INTO t VALUES (1, 5); INSERT INTO t VALUES (2, 6)")
    cluster.sql("ALTER TABLE t ADD IF NOT EXISTS b text, DROP a")
    with cluster.connect() as connection, connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write(b"3\tx\\\\.y\\tz\n\\.\n")
    assert rows(cluster) == [(1, None), (2, None), (3, "x\\.y\tz")]


def test_a_string_of_statements_is_atomic(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    with pytest.raises(psycopg.Error):
        cluster.sql("DELETE FROM t; INSERT INTO t VALUES (1 / 0)")
    assert rows(cluster) == [(1,)]


@pytest.mark.parametrize("way", ["string", "pipeline"])
def test_a_request_that_fails_has_written_truncated_and_dropped_nothing(cluster, way):
    cluster.sql(TABLES, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM log")
    before = [cluster.sql(COLUMNS), rows(cluster), rows(cluster, "log")]
    for string in [
        "UPDATE t SET n = 5; INSERT INTO log VALUES (1); SELECT 1 / 0",
        "TRUNCATE t, log; INSERT INTO t VALUES (NULL)",
        "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (5); INSERT INTO t VALUES (NULL)",
        "DROP TABLE t; CREATE TABLE t AS SELECT 1 / id FROM log",
        "CREATE TABLE new AS SELECT * FROM t; DELETE FROM t; SELECT 1 / 0",
        "ALTER TABLE t DROP n; INSERT INTO t VALUES (3); SELECT 1 / 0",
        "DROP TABLE t; CREATE TABLE t (id int) WITH (connector = 'kafka')",
        "DELETE FROM t; DROP TABLE missing",
        "DELETE FROM t; DROP TABLE log",
        "DELETE FROM t; DROP USER missing",
        "DELETE FROM t; CREATE TABLE log (id int)",
        "DELETE FROM t; CREATE MATERIALIZED VIEW w AS SELECT missing FROM t",
        "DELETE FROM t; SELECT * FROM v; SELECT 1 / 0",
        "DELETE FROM t; BEGIN; DELETE FROM log; SELECT 1 / 0",
    ]:
        with cluster.connect() as connection, pytest.raises(psycopg.Error):
            if way == "string":
                connection.execute(string)
            else:
                with connection.pipeline():
                    for statement in string.split("; "):
                        connection.execute(statement)
        assert [cluster.sql("FLUSH", COLUMNS), rows(cluster), rows(cluster, "log")] == before, string


def test_executemany_is_all_or_nothing(cluster):
    """Its answers are too many to wait in the output."""
    cluster.sql(TABLES)
    with cluster.connect() as connection, connection.cursor() as cursor:
        with refused("22012"):
            cursor.executemany("INSERT INTO log VALUES (1 / %s)", [[n] for n in range(12000, -1, -1)])
        with refused("22012"):
            cursor.executemany("UPDATE t SET n = n + 1 / %s", [[1], [1], [0]])
        assert (rows(cluster), rows(cluster, "log")) == ([(1, 0), (2, 0)], [(0,)])
        cursor.executemany("UPDATE t SET n = n + 1 WHERE id = %s", [[1], [2]] * 2100)
    assert rows(cluster) == [(1, 2100), (2, 2100)]


def test_a_script_creates_fills_and_reads_tables_and_views(cluster):
    script = """CREATE SCHEMA s; CREATE TABLE s.t (id serial PRIMARY KEY, n int); INSERT INTO s.t (n) VALUES (1), (2);
        CREATE MATERIALIZED VIEW v AS SELECT sum(n), max(id) FROM s.t; INSERT INTO s.t (n) VALUES (4);
        CREATE INDEX ON s.t (n);
        UPDATE s.t SET n = n * 10; CREATE TABLE other (id int); FLUSH; DELETE FROM s.t WHERE id = 1; SELECT * FROM v"""
    with cluster.connect() as connection:
        cursor = connection.execute(script)
        while cursor.nextset():
            pass
        assert cursor.fetchall() == [(60, 3)]


def test_a_migration_in_one_string_gives_postgresqls_tables(oracle):
    oracle.run(
        TABLES,
        """CREATE TABLE a (id serial PRIMARY KEY, n int); ALTER TABLE t ADD m text; UPDATE t SET m = n + id;
        INSERT INTO a (n) SELECT id FROM t ORDER BY id; ALTER TABLE t DROP n; CREATE TABLE b (id int);
        CREATE VIEW ab AS SELECT * FROM a LEFT JOIN b USING (id)""",
        "INSERT INTO a (n) VALUES (9)",
        "SELECT * FROM ab",
        "INSERT INTO t SELECT id + 10 FROM a; TRUNCATE a RESTART IDENTITY; "
        "INSERT INTO a (n) VALUES (7); ALTER TABLE t RENAME TO u",
        "INSERT INTO a (n) VALUES (8)",
        "SELECT * FROM ab",
        "SELECT * FROM u",
    )


def test_clients_that_each_create_a_table_if_it_is_missing_and_fill_it_all_succeed(cluster):
    script = "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY); INSERT INTO t VALUES (0), ({})".format
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda client: cluster.sql(script(client), worker=client), range(1, 7)))
    cluster.sql("BEGIN", script(7), "COMMIT")
    assert rows(cluster) == [(n,) for n in range(8)]


def test_a_string_whose_sink_is_refused_has_deleted_nothing(cluster):
    cluster.sql(TABLES)
    with pytest.raises(psycopg.Error):
        cluster.sql("DELETE FROM log; CREATE SINK s FROM t WITH (connector = 'postgres')")
    assert rows(cluster, "log") == [(0,)]


def test_a_string_creates_and_replaces_a_sink_only_if_its_receiver_agrees(cluster):
    with Upstream() as receiver:
        receiver.sql("CREATE TABLE taken AS SELECT 1 AS id, 1 AS n")
        cluster.sql(f"{TABLES}; CREATE SINK s FROM t {receiver.source('first')}; UPDATE t SET n = 1")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
        for string in [
            f"DELETE FROM t; CREATE SINK other FROM v {receiver.source('taken')}",
            f"DELETE FROM t; CREATE SINK other FROM t {receiver.source('second')}; SELECT 1 / 0",
            f"DELETE FROM t; DROP SINK s; CREATE SINK s FROM t {receiver.source('taken')}",
        ]:
            with pytest.raises(psycopg.DataError):
                cluster.sql(string)
            assert (cluster.sql("SELECT name FROM seamline.sinks"), len(rows(cluster))) == ([("s",)], 2), string
        until(lambda: rows(receiver, "first") == [(1, 1), (2, 1)], "the first sink has written")
        cluster.sql(f"UPDATE t SET n = 2; DROP SINK s; CREATE SINK s FROM v {receiver.source('second')}")
        until(lambda: rows(receiver, "second") == [(1, 2), (2, 2)], "the second sink has written")


def test_only_a_flush_or_a_view_commits_a_strings_writes(cluster):
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE f (id int PRIMARY KEY); INSERT INTO f VALUES (7)")
        source = upstream.source("f")
        cluster.sql(f"""{TABLES}; CREATE TABLE f {source}; CREATE SINK s FROM t {upstream.source("first")};
            CREATE MATERIALIZED VIEW v AS SELECT * FROM log""")
        for statements, sqlstate in [
            ("REFRESH TABLE f", "22012"),
            ("ALTER TABLE f SET (table = 'public.f')", "22012"),
            ("ALTER TABLE f RENAME TO h; REFRESH TABLE h", "22012"),
            (f"CREATE TABLE g {source}; SELECT * FROM g", "22012"),
            (f"DROP TABLE f; CREATE TABLE f {source}", "22012"),
            (f"DROP SINK s; CREATE SINK s FROM t {upstream.source('second')}", "22012"),
            ("REFRESH MATERIALIZED VIEW v", "22012"),
            ("ALTER SYSTEM ADOPT SOURCES", "22012"),
            ("CREATE TABLE new (id int); EXPLAIN SELECT * FROM new JOIN t USING (id)", "22012"),
            (f"DROP TABLE f; CREATE TABLE f {source}; SELECT * FROM f", "0A000"),
            (f"DROP SINK s; CREATE SINK s FROM t {upstream.source('first')}", "22023"),
            ("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t", "0A000"),
        ]:
            with refused(sqlstate, "zero" if sqlstate == "22012" else "a FLUSH before"):
                cluster.sql(f"DELETE FROM log; {statements}; SELECT 1 / 0")
            assert (cluster.sql("FLUSH", "SELECT * FROM log"), rows(cluster, "f")) == ([(0,)], [(7,)]), statements
        cluster.sql("UPDATE t SET n = 1")
        until(lambda: rows(upstream, "first") == [(1, 1), (2, 1)], "the sink that was not dropped goes on")


def test_a_string_needs_a_flush_to_read_a_table_that_its_rejects_had_blocked(cluster, mock):
    cluster.sql(f"CREATE TABLE k (id int PRIMARY KEY) {mock.source('k')}")
    cluster.sql("DELETE FROM k_rejected; SELECT * FROM k")
    mock.send("k", [b"{"])
    until(lambda: rows(cluster, "k_rejected"), "the message is rejected")
    with refused("0A000", "a FLUSH before"):
        cluster.sql("DELETE FROM k_rejected; SELECT * FROM k")
    assert rows(cluster, "k_rejected")
    cluster.sql("DELETE FROM k_rejected; FLUSH; SELECT * FROM k")


def test_a_script_mixes_sources_with_writes_and_views(cluster):
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE f (id int PRIMARY KEY); INSERT INTO f VALUES (7)")
        source = upstream.source("f")
        cluster.sql(f"{TABLES}; CREATE TABLE f {source}; INSERT INTO log SELECT * FROM f")
        assert rows(cluster, "log") == [(0,), (7,)]
        cluster.sql("TRUNCATE log; REFRESH TABLE f; INSERT INTO log SELECT * FROM f")
        assert rows(cluster, "log") == [(7,)]
        for count in [1, 2]:
            cluster.sql(f"""UPDATE t SET n = n + 1; DROP TABLE IF EXISTS g CASCADE; CREATE TABLE g {source};
                DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE TABLE s.f {source};
                CREATE VIEW plain AS SELECT * FROM g UNION ALL SELECT * FROM s.f""")
            assert (rows(cluster, "plain"), rows(cluster)[0]) == ([(7,), (7,)], (1, count))
        cluster.sql(f"DROP TABLE f; CREATE TABLE f {source}; CREATE MATERIALIZED VIEW v AS SELECT sum(id) FROM f")
        assert rows(cluster, "v") == [(7,)]
        upstream.sql("INSERT INTO f VALUES (1)")
        until(lambda: rows(cluster, "v") == [(8,)] and len(rows(cluster, "plain")) == 4, "the tables follow")


def test_a_string_whose_change_of_a_source_is_refused_has_deleted_nothing(cluster):
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE f (id int PRIMARY KEY)")
        cluster.sql(TABLES, f"CREATE TABLE f {upstream.source('f')}")
        with refused("22023"):
            cluster.sql("DELETE FROM log; ALTER TABLE f SET (unknown = 'option')")
        assert rows(cluster, "log") == [(0,)]
        cluster.sql("DELETE FROM log; REFRESH TABLE f")
        upstream.sql("DROP TABLE f")
        with pytest.raises(psycopg.Error):
            cluster.sql("INSERT INTO log VALUES (1); REFRESH TABLE f")
        assert rows(cluster, "log") == []


@pytest.mark.parametrize("form", ["{}", "BEGIN; {}; COMMIT"])
def test_a_truncation_and_an_update_in_one_string_share_a_commit(launch, form):
    cluster = launch(workers=2, early_commit="off")
    cluster.sql(TABLES)
    string = in_background(cluster.sql, form.format("TRUNCATE log; UPDATE t SET n = 1"))
    while not string.done():
        assert cluster.value("SELECT (SELECT count(*) FROM log) + (SELECT max(n) FROM t)") == 1
    string.result()
    assert (rows(cluster), rows(cluster, "log")) == ([(1, 1), (2, 1)], [])


@pytest.mark.parametrize("form", ["{}", "BEGIN; {}; COMMIT"])
def test_a_new_column_and_its_update_in_one_string_share_a_commit(launch, form):
    cluster = launch(workers=2, early_commit="off")
    cluster.sql(TABLES)
    string = in_background(cluster.sql, form.format("ALTER TABLE t ADD m int; UPDATE t SET m = 1"))
    while not string.done():
        assert rows(cluster)[0] in [(1, 0), (1, 0, 1)]
    string.result()
    assert rows(cluster) == [(1, 0, 1), (2, 0, 1)]


def test_a_block_creates_and_drops_tables_as_it_writes_to_another(cluster):
    cluster.sql(TABLES)
    tables = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1"
    with cluster.connect() as connection, connection.transaction():
        for statement in ["CREATE TABLE w (k int)", "INSERT INTO t VALUES (3, 0)", INCREMENT, "DROP TABLE log"]:
            connection.execute(statement)
        assert (cluster.sql("FLUSH", tables), rows(cluster)) == ([("log",), ("t",)], [(1, 0), (2, 0)])
    assert (cluster.sql(tables), rows(cluster)) == ([("t",), ("w",)], [(1, 1), (2, 0), (3, 0)])


def test_a_block_rolls_back_an_alteration_and_the_writes_after_it(oracle):
    oracle.run(TABLES)
    for undone in ["ALTER TABLE t ADD m text DEFAULT 'a'", "ALTER TABLE t ALTER n TYPE bigint", "TRUNCATE log; " * 4]:
        for rest in ["", "ALTER TABLE t ADD m int DEFAULT 7; UPDATE t SET n = n + m; ALTER TABLE t DROP m"]:
            start = f"BEGIN; UPDATE t SET n = n + 1; SAVEPOINT s; {undone}; UPDATE t SET n = 0; ROLLBACK TO s"
            oracle.run(f"{start}; {rest}; COMMIT", "SELECT * FROM t", "SELECT * FROM log")


def test_definitions_and_updates_stay_together_while_nodes_fail(launch):
    cluster = launch(workers=3)
    cluster.sql(TABLES, "CREATE TABLE copy (id int PRIMARY KEY)", "INSERT INTO copy VALUES (0)")
    cluster.sql("CREATE TABLE altered (id int PRIMARY KEY, m int)", "INSERT INTO altered VALUES (1, 0)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n FROM t UNION ALL SELECT id FROM log")
    string = """UPDATE t SET n = {0}; TRUNCATE log; INSERT INTO log VALUES ({0});
        ALTER TABLE altered DROP m, ADD m int; UPDATE altered SET m = {0};
        DROP TABLE copy; CREATE TABLE copy (id int PRIMARY KEY); INSERT INTO copy VALUES ({0})"""
    everywhere = "SELECT n FROM t UNION ALL SELECT * FROM log UNION ALL SELECT * FROM copy UNION ALL SELECT * FROM v"
    everywhere += " UNION ALL SELECT m FROM altered"
    numbers, outcomes, seen, is_done = itertools.count(1), {0: None}, set(), threading.Event()

    def fail():
        for kills_leader in [False, True] * 4:
            enough = list(outcomes.values()).count(None) + 3
            until(lambda enough=enough: list(outcomes.values()).count(None) >= enough, "more strings have committed")
            time.sleep(random.random() / 4)
            node = cluster.leader() if kills_leader else cluster.workers[2]
            cluster.stop(node, signal.SIGKILL)
            cluster.revive(node)

    def write(worker):
        with cluster.connect(worker) as connection:
            while not is_done.is_set():
                number = next(numbers)
                outcomes[number] = outcome(connection, string.format(number)).sqlstate

    def read():
        while not all(writer.done() for writer in writers):
            found = [n for [n] in patiently(cluster.sql, everywhere)]
            assert found == found[:1] * 8
            seen.add(found[0])

    writers = [in_background(write, worker) for worker in range(2)]
    reader = in_background(read)
    try:
        # A revived node would die with a background thread.
        fail()
    finally:
        is_done.set()
    for task in [reader, *writers]:
        task.result()
    assert {outcomes[number] for number in seen} <= {None, "40003"}
    until(lambda: not patiently(cluster.sql, STAGING), "the staging tables are gone")


def test_a_statement_before_a_flush_is_not_held_to_a_transactions_size(launch):
    cluster = launch(memory="256MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 400000)")
    cluster.sql("DELETE FROM t; FLUSH")
    assert rows(cluster) == []


# Blocks


@pytest.mark.parametrize("empty", ["DELETE FROM t", "TRUNCATE t"])
def test_a_table_that_is_emptied_and_filled_again_is_never_seen_empty(cluster, empty):
    fill = "INSERT INTO t SELECT id, {} FROM generate_series(1, 500) id".format
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", fill(0))
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY n")
    refills = in_background(lambda: [cluster.sql("BEGIN", empty, fill(n), "COMMIT") for n in range(1, 11)])
    while not refills.done():
        [in_view, in_table] = cluster.sql("SELECT * FROM v UNION ALL SELECT n, count(*) FROM t GROUP BY n", worker=1)
        assert in_view == in_table and in_view[1] == 500
    refills.result()
    assert rows(cluster, "v") == [(10, 500)]


def test_a_cursor_keeps_the_rows_that_its_block_had_when_it_was_declared(oracle):
    oracle.run(TABLES)
    script = ["BEGIN", "UPDATE t SET n = 1", "DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id", "DELETE FROM t"]
    with oracle.cluster.connect() as ours:
        for statement in [*script, "SELECT * FROM t", "FETCH ALL c", "COMMIT"]:
            assert outcome(ours, statement) == outcome(oracle.postgres, statement), statement


def test_random_values_are_committed_as_their_block_saw_them(cluster):
    cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 100) AS id, 0.0::float8 AS x")
    with cluster.connect() as connection, connection.transaction():
        connection.execute("UPDATE t SET x = random(); DELETE FROM t WHERE random() < 0.5")
        seen = connection.execute("SELECT * FROM t ORDER BY 1").fetchall()
    assert rows(cluster) == seen


def test_an_orm_session_reads_what_it_has_flushed(cluster):
    class Base(orm.DeclarativeBase):
        pass

    class Item(Base):
        __tablename__ = "t"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        name: orm.Mapped[str]

    engine = sqlalchemy.create_engine(cluster.workers[0].sql.replace("postgresql:", "postgresql+psycopg:"))
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session, session.begin():
        session.add_all(Item(name=name) for name in "abc")
        first, _, last = session.scalars(sqlalchemy.select(Item).order_by(Item.id))
        first.name = "A"
        session.delete(last)
        assert (session.query(Item).count(), rows(cluster)) == (2, [])
    engine.dispose()
    assert rows(cluster) == [(1, "A"), (2, "b")]


# Side by side

INCREMENT = "UPDATE t SET n = n + 1 WHERE id = 1"
OTHERS = "UPDATE t SET n = n + 10 WHERE id = 1"
#: A block, what another session commits before its COMMIT, and the rows afterwards; or None for 40001.
RACES = [
    ([INCREMENT, INCREMENT], OTHERS, [(1, 12), (2, 0)]),
    ([INCREMENT, "SELECT count(*) FROM t", "SELECT n FROM t WHERE id = 2"], OTHERS, [(1, 11), (2, 0)]),
    (
        ["INSERT INTO t VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1"],
        "INSERT INTO t VALUES (3, 10)",
        [(1, 0), (2, 0), (3, 11)],
    ),
    (["DELETE FROM t"], f"{OTHERS}; INSERT INTO t VALUES (3, 0)", [(3, 0)]),
    ([f"{INCREMENT} RETURNING n"], "UPDATE t SET n = 10 WHERE id = 2", [(1, 1), (2, 10)]),
    ([f"{INCREMENT} RETURNING n"], OTHERS, None),
    ([INCREMENT, "SELECT n FROM t WHERE id = 1"], OTHERS, None),
    ([INCREMENT, "SELECT id FROM t WHERE n > 5"], OTHERS, None),
    ([INCREMENT, "INSERT INTO log SELECT n FROM t"], OTHERS, None),
    (["UPDATE t SET n = n WHERE id = 1", "SELECT n FROM t", "UPDATE t SET n = 1 WHERE id = 1"], OTHERS, None),
    ([f"{INCREMENT} AND n = 0"], OTHERS, None),
    ([INCREMENT], "DELETE FROM t WHERE id = 1", None),
    (["DELETE FROM t WHERE id = 1"], "DELETE FROM t WHERE id = 1", None),
    (["INSERT INTO t VALUES (3, 1) ON CONFLICT DO NOTHING"], "INSERT INTO t VALUES (3, 10)", None),
    (["UPDATE t SET id = 3 WHERE id = 1"], "INSERT INTO t VALUES (3, 10)", None),
]


def test_a_block_commits_just_if_what_it_was_told_still_holds(cluster):
    for block, other, expected in RACES:
        cluster.sql(f"DROP TABLE IF EXISTS t, log; {TABLES}")
        with cluster.connect() as connection:
            for statement in ["BEGIN", "UPDATE log SET id = 1", "INSERT INTO log VALUES (2)", *block]:
                connection.execute(statement)
            cluster.sql(other, worker=1)
            wanted = (None, expected, [(1,), (2,)]) if expected else ("40001", rows(cluster), [(0,)])
            assert (outcome(connection, "COMMIT").sqlstate, rows(cluster), rows(cluster, "log")) == wanted, block


@pytest.mark.parametrize(
    ("other", "sqlstate"), [("DELETE FROM t WHERE id = 2", "40001"), ("CREATE VIEW v AS SELECT * FROM log", "2BP01")]
)
def test_a_block_whose_write_or_definition_is_refused_has_made_neither(cluster, other, sqlstate):
    cluster.sql(TABLES)
    with cluster.connect() as connection:
        connection.execute("BEGIN; UPDATE t SET n = 1; DROP TABLE log")
        cluster.sql(other, worker=1)
        assert outcome(connection, "COMMIT").sqlstate == sqlstate
    assert (rows(cluster)[0], rows(cluster, "log")) == ((1, 0), [(0,)])


def test_a_serial_number_that_another_row_takes_fails_the_whole_block(cluster):
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, n int)", "CREATE TABLE log (id int)")
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO log VALUES (1); INSERT INTO t (n) VALUES (1)")
        cluster.sql("INSERT INTO t VALUES (1, 2)")
        assert outcome(connection, "COMMIT").sqlstate == "40001"
    assert (rows(cluster), rows(cluster, "log")) == ([(1, 2)], [])


def test_transfers_between_busy_rows_are_never_refused_and_always_balance(cluster):
    for table in "ab":
        cluster.sql(
            f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} SELECT generate_series(0, 3), 0"
        )
    cluster.sql("CREATE TABLE log (n int)")
    sums = ", ".join(f"(SELECT coalesce(sum(n), 0) FROM {table}) AS {table}" for table in ["a", "b", "log"])
    cluster.sql(f"CREATE MATERIALIZED VIEW books AS SELECT {sums}")

    def transfer(client):
        account = random.Random(client).randrange
        with cluster.connect(client) as connection:
            for _ in range(25):
                with connection.transaction():
                    connection.execute("UPDATE a SET n = n - 3 WHERE id = %s", [account(4)])
                    connection.execute("UPDATE b SET n = n + 3 WHERE id = %s", [account(4)])
                    connection.execute("INSERT INTO log VALUES (3)")

    clients = [in_background(transfer, client) for client in range(8)]
    while not all(client.done() for client in clients):
        [books] = rows(cluster, "books")
        assert -books.a == books.b == books.log
    for client in clients:
        client.result()
    assert rows(cluster, "books") == [(-600, 600, 600)]


@pytest.mark.parametrize("way", ["string", "block_in_a_string", "pipeline"])
def test_a_request_that_meets_a_conflict_is_run_again_and_answers_as_it_committed(cluster, way):
    cluster.sql(TABLES)
    statements = [f"{INCREMENT} RETURNING n", "INSERT INTO log SELECT n FROM t WHERE id = 1"]

    def draw(client):
        with cluster.connect(client) as connection:
            if way == "pipeline":
                with connection.pipeline():
                    cursor, _ = map(connection.execute, statements)
            elif way == "string":
                cursor = connection.execute("; ".join(statements))
            else:
                cursor = connection.execute("; ".join(["BEGIN", *statements, "COMMIT"]))
                cursor.nextset()
            return cursor.fetchone()

    with ThreadPoolExecutor(24) as pool:
        assert sorted([(0,), *pool.map(draw, range(100))]) == rows(cluster, "log") == [(n,) for n in range(101)]


def test_a_slow_string_gets_its_turn_at_a_row_that_others_keep_updating(cluster):
    cluster.sql(TABLES)
    string = "UPDATE t SET n = n + 1000000 WHERE id = 1; SELECT pg_sleep(1); SELECT n FROM t WHERE id = 1"
    slow, count = in_background(cluster.sql, string), 0
    while not slow.done():
        cluster.sql(INCREMENT, worker=1)
        count += 1
    slow.result()
    assert rows(cluster)[0] == (1, 1000000 + count)


def test_strings_wait_their_turns_however_long_that_takes(cluster):
    cluster.sql(TABLES)
    string = f"{INCREMENT}; INSERT INTO log SELECT n FROM t WHERE id = 1; SELECT pg_sleep(0.7)"
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(lambda number: cluster.sql(string, worker=number % 2), range(20)))
    assert rows(cluster, "log") == [(n,) for n in range(21)]


def test_the_rows_of_a_string_that_never_comes_back_are_soon_free(cluster):
    cluster.sql(TABLES)
    with cluster.connect() as connection:
        slow = in_background(outcome, connection, f"{INCREMENT} RETURNING n; SELECT pg_sleep(3)")
        while not slow.done():
            other = in_background(cluster.sql, INCREMENT)
            if wait([other], 1).not_done:
                connection.cancel()
            other.result(PATIENCE_S)
        assert slow.result().sqlstate in ["57014", "40003"]


def test_a_serializable_string_misses_no_row_that_came_before_its_commit(cluster):
    cluster.sql(TABLES)
    string = "UPDATE t SET n = 1 WHERE n = 0; SELECT pg_sleep(2)"
    update = in_background(cluster.sql, "SET default_transaction_isolation = serializable", string)
    until(
        lambda: cluster.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'UPDATE%'") or update.done(),
        "it has begun",
    )
    cluster.sql("SELECT pg_sleep(0.5)", "INSERT INTO t VALUES (3, 0)")
    came_first = rows(cluster)[0] == (1, 0)
    update.result()
    assert rows(cluster) == [(1, 1), (2, 1), (3, 1)] or not came_first


def test_a_slow_update_before_a_read_of_its_view_is_not_starved_by_deletions(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 100000), 0")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    update = in_background(cluster.sql, "UPDATE t SET n = 1; SELECT * FROM v")
    with cluster.connect(1) as connection:
        for key in itertools.takewhile(lambda _: not update.done(), itertools.count()):
            connection.execute("DELETE FROM t WHERE id = %s", [key])
    update.result()
    assert cluster.sql("SELECT DISTINCT n FROM t") == [(1,)]
