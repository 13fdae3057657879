"""A write does what it says: any error but 40003 means that nothing happened, and all that is accepted is honoured."""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import in_background, outcome, until
from capacity.test_hostile_clients import bare_socket, message


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


def commits(connection, *statements):
    """Runs a block, and says whether it committed. It may only be refused for a conflict, and then whole."""
    for statement in ["BEGIN", *statements]:
        statement() if callable(statement) else connection.execute(statement)
    state = outcome(connection, "COMMIT").sqlstate
    assert state in (None, "40001")
    return state is None


@pytest.mark.parametrize("way", ["statement", "reversed", "string", "block", "other_connection"])
def test_a_serial_number_never_replaces_a_row(cluster, way):
    """One row is given its key by hand, and another by `serial`. Both are kept, unless a block is refused."""
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, what text)")
    by_hand, by_serial = "INSERT INTO t VALUES (1, 'by hand')", "INSERT INTO t (what) VALUES ('by serial')"
    expected = [("by hand",), ("by serial",)]
    with cluster.connect() as connection:
        if way == "statement":
            connection.execute(f"{by_hand}, (DEFAULT, 'by serial')")
        elif way == "reversed":
            connection.execute("INSERT INTO t VALUES (DEFAULT, 'by serial'), (1, 'by hand')")
        elif way == "string":
            connection.execute(f"{by_hand}; {by_serial}")
        elif way == "block":
            expected = expected if commits(connection, by_hand, by_serial) else []
        elif not commits(connection, by_serial, lambda: cluster.sql(f"{by_hand} ON CONFLICT DO NOTHING", worker=1)):
            expected.pop()
    assert cluster.sql("SELECT what FROM t ORDER BY 1") == expected


def test_copy_numbers_only_the_serial_columns_that_it_leaves_out(cluster):
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, n serial, x int)")

    def copy(columns, line):
        with cluster.connect() as connection, connection.cursor().copy(f"COPY t {columns} FROM STDIN") as stream:
            stream.write(line)

    for columns, line in [("", "\\N\t2\t2\n"), ("", "3\t\\N\t3\n"), ("(n)", "\\N\n")]:
        with pytest.raises(psycopg.errors.NotNullViolation):
            copy(columns, line)
    copy("(n, x)", "7\t8\n")
    assert cluster.sql("SELECT * FROM t") == [(1, 7, 8)]


@pytest.mark.parametrize("hand_worker", [0, 1])
def test_serial_numbers_give_way_to_keys_that_have_yet_to_commit(cluster, hand_worker):
    cluster.sql("CREATE TABLE t (kind text, id serial, what text, PRIMARY KEY (kind, id))")
    cluster.sql("CREATE MATERIALIZED VIEW counts AS SELECT what, count(*) FROM t GROUP BY what")
    cluster.sql("INSERT INTO t (kind, what) VALUES ('a', 'serial')")
    by_serial = "INSERT INTO t (kind, what) SELECT 'a', 'serial' FROM generate_series(1, 20) RETURNING id"
    with cluster.commits_held():
        by_hand = in_background(lambda: cluster.sql("INSERT INTO t SELECT 'a', generate_series(2, 50), 'hand'", worker=hand_worker))
        until(lambda: cluster.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'INSERT%hand%'"), "the insert has begun")
        time.sleep(2)
        numbered = [in_background(cluster.sql, by_serial) for _ in range(4)]
        time.sleep(1)
    by_hand.result()
    returned = sorted(row.id for rows in numbered for row in rows.result())
    assert cluster.sql("SELECT * FROM counts ORDER BY 1") == [("hand", 49), ("serial", 81)]
    assert [row.id for row in cluster.sql("SELECT id FROM t WHERE what = 'serial' ORDER BY 1")] == [1, *returned]


def test_a_serial_number_skips_the_keys_of_its_own_block(cluster):
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, what text)")
    cluster.sql("BEGIN", "INSERT INTO t SELECT generate_series(1, 5), 'hand'", "INSERT INTO t (what) VALUES ('serial')", "COMMIT")
    assert cluster.value("SELECT id FROM t WHERE what = 'serial'") == 6


def test_a_serial_number_skips_its_blocks_keys_however_they_were_written(cluster):
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, what text)")
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        with connection.cursor().copy("COPY t (id) FROM STDIN") as copy:
            copy.write("".join(f"{key}\n" for key in [*range(3000, 10, -1), 2147483647, -2147483648]))
        connection.execute("INSERT INTO t VALUES (4), (2), (3), (3), (7) RETURNING id")
        # The second of these is numbered before the first has been handed to the block.
        connection.execute("INSERT INTO t VALUES (1), (9); INSERT INTO t (what) VALUES ('serial')")
        with connection.cursor().copy("COPY t (what) FROM STDIN") as copy:
            copy.write("serial\n" * 2)
        connection.execute("INSERT INTO t (what) VALUES ('serial'), ('serial') RETURNING id")
        connection.execute("COMMIT")
    assert [row.id for row in cluster.sql("SELECT id FROM t WHERE what = 'serial' ORDER BY 1")] == [5, 6, 8, 10, 3001]


def test_numbered_rows_that_are_spilled_give_way_too(launch):
    """Both writes are too large for an epoch to hold, and only their last keys collide."""
    cluster = launch(workers=2, memory="256MiB")
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, what text, pad text)", "INSERT INTO t (what) VALUES ('first')")
    cluster.sql("CREATE MATERIALIZED VIEW counts AS SELECT what, count(*) FROM t GROUP BY what")
    by_hand = "INSERT INTO t SELECT generate_series(20001, 40000), 'hand', repeat('x', 1000)"
    by_serial = "INSERT INTO t (what, pad) SELECT 'serial', repeat('x', 1000) FROM generate_series(1, 20000)"
    with cluster.connect() as connection:
        assert not commits(connection, by_serial, lambda: cluster.sql(by_hand, worker=1))
    assert cluster.sql("SELECT * FROM counts ORDER BY 1") == [("first", 1), ("hand", 20000)]


def test_inserters_on_all_workers_are_never_refused_and_share_no_number(cluster):
    """Not even while the numbers are restarted, though a restart may come between any two of a statement's steps."""
    cluster.sql("CREATE TABLE keyed (id serial PRIMARY KEY)", "CREATE TABLE restarted (id serial, v int)")

    def insert(client):
        with cluster.connect(client % 2) as connection:
            for size in [1, 700, 1, 1500] * 2:
                connection.execute(f"INSERT INTO restarted (v) SELECT generate_series(1, {size})")
                yield from connection.execute(f"INSERT INTO keyed VALUES {', '.join(['(DEFAULT)'] * size)} RETURNING id")

    inserters = [in_background(list, insert(client)) for client in range(6)]
    for _ in range(5):
        cluster.sql("TRUNCATE restarted RESTART IDENTITY")
        cluster.pass_commits(5)
        assert cluster.value("SELECT count(*) - count(DISTINCT id) FROM restarted") == 0
    returned = sorted(row for inserter in inserters for row in inserter.result())
    assert cluster.sql("SELECT id FROM keyed ORDER BY 1") == returned
    assert cluster.value("SELECT count(*) - count(DISTINCT id) FROM restarted") == 0


def test_a_block_of_numbered_rows_outlasts_changes_of_its_columns(cluster):
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, v int)")
    with cluster.connect() as connection:
        alter = "ALTER TABLE t ADD COLUMN more int DEFAULT 7, ALTER id TYPE bigint"
        inserts = ["INSERT INTO t (v) VALUES (1)", "INSERT INTO t VALUES (1, 2)", "INSERT INTO t (v) VALUES (3)"]
        assert commits(connection, *inserts, lambda: cluster.sql(alter))
    assert cluster.sql("SELECT * FROM t ORDER BY 1") == [(1, 2, 7), (2, 3, 7)]


def test_default_values_numbers_a_first_column(oracle):
    oracle.run("CREATE TABLE t (id serial PRIMARY KEY, v int DEFAULT 7)", "INSERT INTO t DEFAULT VALUES")
    oracle.run("INSERT INTO t DEFAULT VALUES RETURNING *", "SELECT * FROM t")


def test_one_high_key_doesnt_use_up_a_serial_column(cluster):
    """Only the numbers that rows have are skipped, however those lie."""
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'first'), (2147483647, 'unknown')")
    assert cluster.sql("INSERT INTO t (v) VALUES ('next') RETURNING id") == [(2,)]
    cluster.sql("INSERT INTO t SELECT n, 'imported' FROM generate_series(3, 100000) n WHERE n % 1000 <> 0")
    given = cluster.sql("INSERT INTO t (v) SELECT 'next' FROM generate_series(1, 102) RETURNING id")
    assert sorted(row.id for row in given) == [*range(1000, 100001, 1000), 100001, 100002]
    assert cluster.value("SELECT count(*) FROM t") == 100003


def test_truncate_restarts_identity_or_is_refused(cluster):
    """It restarts it on all workers, and no number from before is written afterwards."""
    insert = "INSERT INTO t (v) VALUES (0) RETURNING id"
    cluster.sql("CREATE TABLE t (id serial, v int)", insert, "TRUNCATE t CONTINUE IDENTITY")
    assert cluster.sql(insert) == [(2,)]
    cluster.sql(insert, worker=1)
    with cluster.connect() as connection:
        assert not commits(connection, insert, lambda: cluster.sql("TRUNCATE t RESTART IDENTITY"))
    assert cluster.sql(insert, worker=1) == [(1,)]
    cluster.kill()
    cluster.start()
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda worker: cluster.sql("INSERT INTO t (v) SELECT generate_series(1, 1500)", worker=worker), range(2)))
    assert cluster.value("SELECT count(DISTINCT id) FROM t") == 3001


@pytest.mark.parametrize("cause", ["altered_table", "timeout"])
def test_a_write_with_returning_that_fails_has_written_nothing(cluster, cause):
    """Its result is checked before the write, and once that is committed no timeout stops its rows."""
    cluster.sql("CREATE TABLE t (id int, note text)")
    with cluster.connect() as connection:
        if cause == "altered_table":
            insert = "INSERT INTO t VALUES (1, 'a') RETURNING *"
            connection.execute(insert, prepare=True)
            cluster.sql("DELETE FROM t", "ALTER TABLE t ADD COLUMN more int")
            state = outcome(connection, insert, prepare=True).sqlstate
        else:
            connection.execute("SET statement_timeout = '4s'")
            connection.pgconn.send_query(b"INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, 25000) g RETURNING *")
            time.sleep(6)
            states = [it.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for it in iter(connection.pgconn.get_result, None)]
            state = states[-1] and states[-1].decode()
    if state not in (None, "40003"):
        assert cluster.sql("FLUSH", "SELECT count(*) FROM t") == [(0,)], f"the statement failed with {state}"


def test_a_session_that_is_terminated_during_its_write_is_not_told_that_nothing_happened(cluster):
    cluster.sql("CREATE TABLE t (id int)")
    with cluster.connect() as victim, cluster.commits_held():
        writing = in_background(outcome, victim, "INSERT INTO t VALUES (1)")
        until(lambda: cluster.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'INSERT%'"), "the insert has begun")
        time.sleep(1)
        cluster.sql(f"SELECT pg_terminate_backend({victim.info.backend_pid})")
        state = writing.result().sqlstate
    assert state == "40003" or cluster.sql("FLUSH", "SELECT * FROM t") == []


def test_a_default_keeps_its_quotes(oracle):
    """It means what was written, in `CREATE TABLE` and in `ADD COLUMN`."""
    defaults = [
        "text DEFAULT 'name <> '''''",
        r"text DEFAULT 'a\''b' NOT NULL",
        r"text DEFAULT E'\\n\'''é' || $x$'$x$",
        "int DEFAULT - -1",
        "int CONSTRAINT named DEFAULT 1 -- one\n + 2 NULL",
        "interval DEFAULT interval(0) '1.6 s'",
        "text[] DEFAULT ARRAY['''''', NULL]",
        "text DEFAULT null",
    ]
    columns = ", ".join(f"c{place} {default}" for place, default in enumerate(defaults))
    oracle.run(f"CREATE TABLE t (id int, {columns})", "INSERT INTO t (id) VALUES (1)")
    oracle.run("ALTER TABLE t " + ", ".join(f"ADD d{place} {default}" for place, default in enumerate(defaults)))
    oracle.run("INSERT INTO t (id) VALUES (2)", "SELECT * FROM t")


def test_copy_reads_the_columns_that_it_names(cluster):
    cluster.sql('CREATE TABLE "t""""" ("a""" int, "a""""" int)', 'INSERT INTO "t""""" VALUES (1, 2)')
    with cluster.connect() as connection, connection.cursor().copy('COPY "t""""" ("a""""") TO STDOUT') as copy:
        assert list(copy.rows()) == [("2",)]


def test_no_clause_is_dropped(oracle):
    oracle.run("CREATE TABLE t (id serial PRIMARY KEY, v int)", "CREATE TABLE u (id int)", "INSERT INTO t (v) VALUES (1), (2)")
    for statement in [
        "CREATE TABLE bad (id serial DEFAULT 5)",
        "CREATE TABLE bad (id int DEFAULT 1 DEFAULT 2)",
        "CREATE TABLE bad (id int NULL NOT NULL)",
        "CREATE TABLE bad (id int,)",
        "CREATE TABLE bad (id int AUTO_INCREMENT)",
        "COPY t TO STDOUT (NULL)",
        "ALTER TABLE IF EXISTS missing RESET (retention)",
        "DELETE FROM t AND",
        "DELETE FROM t AS WHERE",
        "DELETE FROM t 'id = 1'",
        "INSERT INTO t VALUES (5) WHERE id > 0",
        "CREATE TABLE local (id int)",
        "INSERT INTO local VALUES (5)",
        "UPDATE ONLY t SET v = 3 WHERE id = 1",
        "DELETE FROM ONLY t WHERE id = 2",
        "SELECT * FROM t",
        "TRUNCATE ONLY t, ONLY u RESTART IDENTITY CASCADE",
        "INSERT INTO t (v) VALUES (4) RETURNING id",
    ]:
        oracle.same(statement)


NOT_BUILT = """
COPY t TO 's3://bucket/key'; COPY t TO '/tmp/t'; COPY t FROM PROGRAM 'true'; COPY t FROM STDIN WHERE id > 0
COPY t FROM STDIN (ENCODING 'sjis'); COPY t TO STDOUT (ENCODING 'latin1'); COPY (DELETE FROM t RETURNING id) TO STDOUT
ALTER TABLE t SET (topic = 'other'); ALTER TABLE t RESET (retention_days)
GRANT SELECT (v) ON t TO PUBLIC; REVOKE ALL ON TYPE e FROM PUBLIC; CREATE POLICY p ON t; CREATE ROLE ana CREATEROLE
ALTER ROLE a RENAME TO b; SET SESSION AUTHORIZATION seamline; SET LOCAL SESSION AUTHORIZATION ana; SET session_authorization = ana
SELECT set_config('session_authorization', 'ana', false); CREATE ROLE ana VALID UNTIL '2030-01-01'
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r) CYCLE n SET c USING p SELECT * FROM r
CREATE RECURSIVE VIEW twin (n) AS SELECT 1
SELECT rank(1) WITHIN GROUP (ORDER BY v) FROM t
SELECT * FROM t FOR UPDATE; INSERT INTO t VALUES (5) FOR UPDATE; LOCK t; SELECT pg_advisory_lock(1); PREPARE TRANSACTION 'a'
COMMIT PREPARED 'a'; COMMIT AND CHAIN; SET CONSTRAINTS ALL DEFERRED; SET TRANSACTION SNAPSHOT '1'
UPDATE t SET v = 1 FROM date RETURNING v; INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = (SELECT 2)
MERGE INTO t USING date ON true WHEN MATCHED THEN DELETE; WITH w AS (DELETE FROM t RETURNING id) SELECT * FROM w
WITH w AS (SELECT 5) INSERT INTO t SELECT * FROM w; INSERT INTO t VALUES (5) ON CONFLICT DO NOTHING RETURNING id
UPDATE t SET id = DEFAULT; UPDATE t AS x (v, id) SET v = 5; DELETE FROM t WHERE CURRENT OF c; DELETE FROM t WITH ORDINALITY
INSERT INTO t OVERRIDING USER VALUE VALUES (5); SELECT 1 INTO twin
SELECT 'ab' LIKE ALL (ARRAY['a%']); SELECT 'ab' NOT ILIKE ALL (ARRAY['a%']); SELECT parse_ident(str := 'a')
SELECT ((SELECT 2) UNION SELECT 2); SELECT ((SELECT abs(2)) EXCEPT (SELECT 2))
SELECT concat(VARIADIC ARRAY['a']); SELECT concat_ws(',', VARIADIC ARRAY['a']); SELECT * FROM ROWS FROM (generate_series(1, 2))
INSERT INTO t TABLE t; INSERT INTO public.t TABLE public.t LIMIT 0; INSERT INTO t (id) TABLE t; SELECT * FROM (TABLE t) x
INSERT INTO t (VALUES (5), (6)) ORDER BY 1; INSERT INTO t (WITH w AS (SELECT 5) SELECT * FROM w)
INSERT INTO t VALUES (5) ON CONFLICT (id) WHERE id > 0 DO NOTHING; INSERT INTO t VALUES (5) ON CONFLICT ((id)) DO NOTHING
UPDATE t SET a[1] = 5; UPDATE t SET v = 5, a[1:2] = '{}'; INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET a[1] = 5
CREATE TABLE twin (s text COMPRESSION pglz); CREATE TABLE twin (id int PRIMARY KEY USING INDEX TABLESPACE pg_default)
CREATE TABLE twin (id int UNIQUE); CREATE TABLE twin (id int, UNIQUE (id)); CREATE TABLE twin (id int CHECK (id > 0))
CREATE TABLE twin (id int REFERENCES t); CREATE TABLE twin (id int, FOREIGN KEY (id) REFERENCES t); ALTER TABLE t ADD UNIQUE (v)
CREATE TABLE twin (id int, n int GENERATED ALWAYS AS (id) STORED); CREATE TABLE twin (id int GENERATED ALWAYS AS IDENTITY)
CREATE TABLE twin (id int GENERATED BY DEFAULT AS IDENTITY (START WITH 5)); CREATE TABLE twin (id int, PRIMARY KEY (id DESC))
CREATE TABLE twin (id int PRIMARY KEY DEFERRABLE); CREATE TABLE twin (id int) WITH (fillfactor = 50); ALTER TABLE t ADD n serial
CREATE UNIQUE INDEX ON t (v); CREATE INDEX ON t (v) WHERE v > 0; CREATE INDEX ON t ((v + 1)); CREATE INDEX ON t USING gin (v)
CREATE TEMPORARY TABLE twin (id int) ON COMMIT DROP; CREATE UNLOGGED TABLE twin (id int); CREATE TABLE twin (id int) PARTITION BY HASH (id)
CREATE TABLE twin (id int) INHERITS (t); ALTER TABLE t ALTER v SET NOT NULL; ALTER TABLE t ALTER v SET DEFAULT 1
ALTER TABLE t ALTER v TYPE bigint USING v + 1; CREATE TABLE twin (LIKE date); CREATE TABLE twin (n int, LIKE t INCLUDING ALL)
CREATE VIEW twin AS SELECT * FROM t WITH CHECK OPTION; REFRESH MATERIALIZED VIEW twin WITH NO DATA
CREATE SEQUENCE s; SELECT nextval('s'); CREATE FUNCTION f() RETURNS int RETURN (SELECT v FROM t); CALL p(); CREATE TYPE e AS ENUM ('a')
CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION f(); CREATE DOMAIN d AS int; CREATE EXTENSION hstore; CREATE DATABASE d
COMMENT ON TYPE e IS 'a'; LISTEN c; CREATE MATERIALIZED VIEW twin AS SELECT random() FROM t
CREATE MATERIALIZED VIEW twin AS SELECT name FROM seamline.views; CREATE MATERIALIZED VIEW twin AS SELECT id, now() FROM t
CREATE TABLE twin (at timetz); CREATE TABLE twin (c bit(3)); CREATE TABLE twin (a inet); SELECT ARRAY[[1], [2]]
SELECT date 'infinity'; SELECT 'a' COLLATE "en_US"; CREATE TABLE twin (s text COLLATE "en_US")
SET TIME ZONE -7; SET NAMES 'latin1'; SET DateStyle = German; SET extra_float_digits = 0; SET work_mem = '1GB'
SET transaction_timeout = '1h'; SET transaction_read_only = on
DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT 1; DECLARE c BINARY CURSOR WITH HOLD FOR SELECT 1; FETCH PRIOR c; MOVE c
"""


def test_what_is_not_built_is_refused_as_such(cluster):
    """With 0A000, nothing changed, and the connection still usable."""
    cluster.sql("CREATE TABLE t (id serial PRIMARY KEY, v int)", "CREATE TABLE date (day date)", "INSERT INTO t VALUES (1, 0)")
    with cluster.connect() as connection:
        statements = NOT_BUILT.strip().replace("\n", "; ").split("; ")
        states = {statement: outcome(connection, statement).sqlstate for statement in statements}
        assert {statement: state for statement, state in states.items() if state != "0A000"} == {}
        assert connection.execute("SELECT *, current_user, to_regclass('twin') FROM t").fetchall() == [(1, 0, "seamline", None)]
        connection.execute("RESET ROLE; SET ROLE NONE; SET SESSION AUTHORIZATION DEFAULT; RESET SESSION AUTHORIZATION")


def test_a_primary_key_keeps_its_name(oracle):
    oracle.run("CREATE TABLE t (id int, CONSTRAINT own PRIMARY KEY (id))", 'CREATE TABLE u (id int CONSTRAINT "Its" PRIMARY KEY)')
    for table, name in [("t", "own"), ("t", "t_pkey"), ("u", '"Its"')]:
        oracle.same(f"INSERT INTO {table} VALUES (1) ON CONFLICT ON CONSTRAINT {name} DO NOTHING")
    oracle.run("SELECT conname::text FROM pg_constraint WHERE conrelid IN ('t'::regclass, 'u'::regclass)")
    assert "CONSTRAINT own PRIMARY KEY (id)" in oracle.cluster.value("SHOW CREATE TABLE t")


def test_a_serializable_statement_is_isolated_or_refused(cluster):
    """Outside a block too. Writes without a query are serial anyway, and still work."""
    cluster.sql("CREATE TABLE bookings (seat int)")

    def book(worker):
        with cluster.connect(worker) as connection:
            connection.execute("SET default_transaction_isolation = serializable")
            outcome(connection, "INSERT INTO bookings SELECT 7 WHERE NOT EXISTS (SELECT 1 FROM bookings WHERE seat = 7)")
            connection.execute("INSERT INTO bookings VALUES (1); UPDATE bookings SET seat = 2 WHERE seat = 1")

    with cluster.commits_held():
        bookings = [in_background(book, worker) for worker in range(2)]
        time.sleep(2)
    for booking in bookings:
        booking.result()
    assert cluster.value("SELECT count(*) FROM bookings WHERE seat = 7") <= 1


def test_serializable_updates_that_return_rows_come_out_as_in_some_order(cluster):
    """Whichever comes second finds both rows, and leaves one colour."""
    cluster.sql("CREATE TABLE dots (id int PRIMARY KEY, colour text)")
    paint = "UPDATE dots SET colour = '{}' WHERE colour = '{}' RETURNING id".format
    sessions = [cluster.connect(0), cluster.connect(1)]
    for session in sessions:
        session.execute("SET default_transaction_isolation = serializable")
    assert sessions[0].execute("DELETE FROM dots RETURNING id").fetchall() == []
    for _ in range(3):
        cluster.sql("INSERT INTO dots VALUES (1, 'white'), (2, 'black'), (3, NULL)")
        with cluster.commits_held():
            updates = [in_background(outcome, *it) for it in zip(sessions, [paint("black", "white"), paint("white", "black")])]
            time.sleep(0.5)
        codes = {update.result().sqlstate for update in updates}
        assert codes <= {None, "40001"}
        assert cluster.value("SELECT count(DISTINCT colour) FROM dots") == 1 or codes == {"40001"}
    assert sessions[0].execute(paint("red", "green")).fetchall() == []
    assert sessions[0].execute("DELETE FROM dots WHERE colour IS NULL RETURNING id").fetchall() == [(3,)]
    assert sorted(sessions[0].execute("DELETE FROM dots WHERE random() < 2 RETURNING id")) == [(1,), (2,)]


def test_the_mode_of_a_transaction_is_honoured_or_refused(oracle):
    oracle.run("CREATE TABLE t (id int)")
    mode = "SELECT current_setting('transaction_isolation'), current_setting('Transaction_Read_Only')"
    script = [
        *["BEGIN", "INSERT INTO t VALUES (1)", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "COMMIT"],
        *["BEGIN", "BEGIN READ ONLY", "INSERT INTO t VALUES (2)", "COMMIT"],
        *["BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", "SELECT 1", "ROLLBACK TO s", "INSERT INTO t VALUES (3)", "COMMIT"],
        *[mode, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", mode, "COMMIT"],
        *["BEGIN ISOLATION LEVEL SERIALIZABLE", "SHOW transaction_isolation", "DISCARD ALL", "COMMIT", "SELECT * FROM t"],
    ]

    def seen(connection):
        return [(it.sqlstate, it.tag, it.rows) for it in (outcome(connection, statement) for statement in script)]

    with oracle.cluster.connect() as ours:
        assert seen(ours) == seen(oracle.postgres)


def test_discard_all_must_be_a_transaction_by_itself(oracle):
    oracle.run("CREATE TABLE t (n int)", "INSERT INTO t VALUES (0)")

    def as_pipeline(connection, statements):
        try:
            with connection.pipeline():
                for statement in statements:
                    connection.execute(statement, prepare=False)
        except psycopg.Error as error:
            return error.sqlstate

    def as_string(connection, statements):
        return outcome(connection, "; ".join(statements)).sqlstate

    def seen(connection):
        connection.prepare_threshold = None
        t = connection.execute("SELECT current_schema() || '.t'").fetchone()[0]
        update, discard = f"UPDATE {t} SET n = n + 1", "DISCARD ALL"
        for send in as_string, as_pipeline:
            for statements in [update, discard], [discard, update], ["SELECT 1", discard], [discard, "SELECT 1 / 0"], [discard]:
                connection.execute("SET statement_timeout = 77777")
                yield send(connection, statements), outcome(connection, f"SELECT * FROM {t}").rows
                yield outcome(connection, "SHOW statement_timeout").rows == [("77777ms",)]

    with oracle.cluster.connect() as ours, psycopg.connect(oracle.postgres.info.dsn, autocommit=True) as theirs:
        theirs.execute(f"SET search_path = {oracle.postgres.execute('SELECT current_schema()').fetchone()[0]}")
        assert list(seen(ours)) == list(seen(theirs))


def test_rolling_back_to_a_savepoint_closes_the_cursors_declared_since(oracle):
    script = [
        *["DECLARE held CURSOR WITH HOLD FOR SELECT 1", "BEGIN", "SAVEPOINT gone", "DECLARE earlier CURSOR FOR SELECT 2"],
        *["RELEASE gone", "SAVEPOINT s", "SAVEPOINT inside", "DECLARE later CURSOR WITH HOLD FOR SELECT 3", "RELEASE inside"],
        *["ROLLBACK TO s", "FETCH held", "FETCH earlier", "FETCH later", "ROLLBACK TO s", "DECLARE later CURSOR FOR SELECT 4"],
        *["FETCH later", "COMMIT"],
    ]
    with oracle.cluster.connect() as ours:
        for statement in script:
            assert outcome(ours, statement) == outcome(oracle.postgres, statement), statement


def answers(bare):
    """The kind and the body of each message, up to the end of a request or of the connection."""
    with bare.makefile("rb") as stream:
        while (kind := stream.read(1)) not in (b"", b"Z"):
            yield kind, stream.read(struct.unpack("!I", stream.read(4))[0] - 4)
        stream.read(5)


def test_a_portal_returns_no_rows_of_a_write_that_has_been_rolled_back(cluster):
    cluster.sql("CREATE TABLE t (id int)")
    one_row = message(b"E", b"p\0" + struct.pack("!i", 1)) + message(b"S")
    with cluster.connect() as connection, bare_socket(connection) as bare:
        connection.execute("BEGIN; SAVEPOINT s")
        bare.sendall(message(b"P", b"\0INSERT INTO t VALUES (1), (2) RETURNING id\0\0\0") + message(b"B", b"p" + bytes(8)) + one_row)
        assert [kind for kind, _ in answers(bare)] == [b"1", b"2", b"D", b"s"]
        connection.execute("ROLLBACK TO s")
        bare.sendall(one_row)
        [(kind, body)] = answers(bare)
        assert kind == b"E" and b"C34000" in body


def test_a_portal_outlives_an_error_under_a_later_savepoint(cluster):
    one_row = message(b"E", b"p\0" + struct.pack("!i", 1)) + message(b"S")
    with cluster.connect() as connection, bare_socket(connection) as bare:
        connection.execute("BEGIN")
        bare.sendall(message(b"P", b"\0SELECT n FROM generate_series(1, 3) n ORDER BY n\0\0\0") + message(b"B", b"p" + bytes(8)) + one_row)
        assert dict(answers(bare))[b"D"].endswith(b"1")
        connection.execute("SAVEPOINT s")
        assert outcome(connection, "SELECT 1 / 0").sqlstate == "22012"
        bare.sendall(one_row)
        [(kind, body)] = answers(bare)
        assert kind == b"E" and b"C25P02" in body
        connection.execute("ROLLBACK TO s")
        bare.sendall(one_row)
        assert dict(answers(bare))[b"D"].endswith(b"2")


def test_no_driver_is_told_to_repeat_a_request_that_has_written(cluster):
    """JDBC sends all statements of a string again if the error names this routine."""
    cluster.sql("CREATE TABLE t (id int)")
    select = message(b"B", b"\0s\0" + bytes(6)) + message(b"E", bytes(5)) + message(b"S")
    insert = message(b"P", b"\0INSERT INTO t VALUES (1)\0\0\0") + message(b"B", bytes(8)) + message(b"E", bytes(5))
    flush = message(b"P", b"\0FLUSH\0\0\0") + message(b"B", bytes(8)) + message(b"E", bytes(5))
    with cluster.connect() as connection, bare_socket(connection) as bare:
        bare.sendall(message(b"P", b"s\0SELECT * FROM t\0\0\0") + message(b"S"))
        assert [kind for kind, _ in answers(bare)] == [b"1"]
        connection.execute("ALTER TABLE t ADD n int")
        for request, may_repeat in (select, True), (insert + select, True), (insert + flush + select, False):
            bare.sendall(request)
            error = dict(answers(bare))[b"E"]
            assert b"C0A000" in error and (b"RRevalidateCachedQuery" in error) == may_repeat
            assert cluster.sql("FLUSH", "SELECT id FROM t") == ([] if may_repeat else [(1,)])


def started_with(cluster, query="SELECT 1", **parameters):
    """The body of the last message of each kind, for a connection with just these parameters and then a query."""
    address = psycopg.conninfo.conninfo_to_dict(cluster.workers[0].sql)
    startup = b"".join(f"{name}\0{value}\0".encode() for name, value in {"user": "seamline", **parameters}.items()) + b"\0"
    with socket.create_connection((address["host"], address["port"]), timeout=60) as bare:
        bare.sendall(message(b"", struct.pack("!I", 3 << 16) + startup))
        greeting = dict(answers(bare))
        if b"E" in greeting:
            return greeting
        bare.sendall(message(b"Q", query.encode() + b"\0"))
        return greeting | dict(answers(bare))


AS_JDBC_SENDS = {"client_encoding": "UTF8", "DateStyle": "ISO", "TimeZone": "America/New_York"}


def test_a_zone_or_an_encoding_that_a_client_starts_with_is_honoured_or_refused(cluster):
    assert started_with(cluster, "SHOW TimeZone", timezone="asia/tokyo")[b"D"].endswith(b"Asia/Tokyo")
    for asked in [{"TimeZone": "JST-9"}, {"client_encoding": "LATIN1"}]:
        assert b"C0A000" in started_with(cluster, **asked).get(b"E", b""), asked
    for asked in [{"TimeZone": "Etc/UTC"}, {"client_encoding": "'utf-8'"}, {"client_encoding": "SQL_ASCII"}, AS_JDBC_SENDS | {"TimeZone": "GMT"}]:
        assert started_with(cluster, **asked).keys() & {b"D", b"E", b"N"} == {b"D"}, asked
    jdbc = started_with(cluster, "SHOW TimeZone", **AS_JDBC_SENDS)
    assert jdbc[b"D"].endswith(b"America/New_York") and b"N" not in jdbc
    assert b"C22023" in started_with(cluster, **AS_JDBC_SENDS | {"TimeZone": "Mars/Olympus"})[b"E"]


def test_the_zone_that_jdbc_sends_is_honoured(cluster):
    query = "SELECT timestamptz '2024-01-01 12:00' = timestamptz '2024-01-01 17:00+00'"
    assert started_with(cluster, query, **AS_JDBC_SENDS)[b"D"].endswith(b"t")


def test_a_time_zone_that_is_asked_for_in_the_options_is_honoured_or_refused(cluster):
    """And so is any other setting."""
    assert started_with(cluster, "SHOW TimeZone", options="-c TimeZone=America/New_York")[b"D"].endswith(b"New_York")
    for option in ["DateStyle=ISO,DMY", "extra_float_digits=0", "session_authorization=ana"]:
        with pytest.raises(psycopg.OperationalError, match=option.split("=")[0]):
            psycopg.connect(cluster.workers[0].sql, options=f"-c {option}").close()
    psycopg.connect(cluster.workers[0].sql, options="-c TimeZone=UTC -c extra_float_digits=3").close()


def test_a_block_that_is_left_idle_ends_at_its_timeout(cluster):
    cluster.sql("CREATE TABLE t (id int)")
    with cluster.connect() as connection:
        connection.execute("SET idle_in_transaction_session_timeout = '200ms'")
        time.sleep(0.5)
        connection.execute("BEGIN; INSERT INTO t VALUES (1)")
        is_listed = f"SELECT 1 FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
        until(lambda: not cluster.sql(is_listed), "the session has ended")
        with pytest.raises(psycopg.Error):
            connection.execute("COMMIT")
    assert cluster.sql("FLUSH", "SELECT * FROM t") == []
