"""Owners, roles and grants: statements get the same answers as in PostgreSQL, and rights hold at every door."""

import contextlib
import json
import random
import urllib.request
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import refused, until
from harness.postgres import Lookalike
from security.test_security import basic

PASSWORD = "secret"
FIRST_ADMIN = f"CREATE USER seamline PASSWORD '{PASSWORD}' ROLE admin"
ACLS = """SELECT relname::text, pg_get_userbyid(relowner)::text, string_agg(item, ' ' ORDER BY item)
    FROM pg_class,
        unnest(coalesce(relacl::text[], ARRAY[format('%1$s=arwdDxt/%1$s', pg_get_userbyid(relowner))])) AS item
    WHERE relname IN ('t', 'u', 'v', 'w', 'm') GROUP BY 1, 2"""


@pytest.fixture
def cluster(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", PASSWORD)
    cluster = launch(workers=2)
    cluster.sql(FIRST_ADMIN)
    return cluster


def log_in(stack, url, user):
    return stack.enter_context(
        contextlib.closing(psycopg.connect(url, user=user, autocommit=True, prepare_threshold=None))
    )


@pytest.fixture
def both(cluster):
    """Runs a statement as a user, here and in PostgreSQL. Returns the two answers."""

    def answer(session, statement):
        try:
            cursor = session.execute(statement)
            return sorted(cursor.fetchall(), key=repr) if cursor.description else "done"
        except psycopg.Error as error:
            return error.sqlstate

    with Lookalike() as postgres, contextlib.ExitStack() as stack:
        sessions = {}
        for number, user in enumerate(["seamline", "ana", "bob", "cy"]):
            for admin in sessions.get("seamline", []):
                admin.execute(f"CREATE ROLE {user} LOGIN PASSWORD '{PASSWORD}'")
            sessions[user] = [log_in(stack, url, user) for url in (cluster.workers[number % 2].sql, postgres.url)]
        yield lambda user, statement: [answer(session, statement) for session in sessions[user]]


def test_a_teams_statements_are_allowed_and_refused_as_in_postgres(both):
    script = Path(__file__).with_name("rights.sql").read_text()
    paragraphs = [text.removeprefix("-- ").splitlines() for text in script.split("\n\n")[1:]]
    answers = [
        (user, it, *both(user, it.replace("ACLS", ACLS))) for user, *statements in paragraphs for it in statements
    ]
    assert len(answers) > 150
    assert [answer for answer in answers if answer[2] != answer[3]] == []


def test_random_grants_leave_the_same_rights_as_in_postgres(both):
    """Grant options go only down the list of users, as PostgreSQL refuses a cycle of them, and never to the group."""
    dice, users, seen = random.Random(1), ["seamline", "ana", "bob", "cy"], set()
    both("seamline", "CREATE ROLE team; GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE TABLE t (a int)")
    both("ana", "CREATE TABLE u (a int); CREATE VIEW v AS SELECT * FROM t")
    for _ in range(300):
        place, on = dice.randrange(3), dice.choice("tuv")
        privileges, grantee = (
            dice.choice(["SELECT", "SELECT", "DELETE", "SELECT, DELETE", "ALL"]),
            dice.choice(users[place + 1 :]),
        )
        anyone, table = dice.choice([grantee, "team", "PUBLIC"]), dice.choice("tu")
        changes = [
            f"GRANT {privileges} ON {on} TO {anyone}",
            f"GRANT {privileges} ON {on} TO {grantee} WITH GRANT OPTION",
            f"REVOKE {privileges} ON {on} FROM {anyone}",
            f"REVOKE {dice.choice(['', 'GRANT OPTION FOR'])} {privileges} ON {on} FROM {anyone} CASCADE",
            dice.choice([f"GRANT team TO {grantee}", f"REVOKE team FROM {grantee}"]),
        ]
        uses = [f"SELECT * FROM {on}", f"DELETE FROM {table} WHERE a = 1", ACLS]
        for user, statement in (users[place], dice.choice(changes)), (dice.choice(users[1:]), dice.choice(uses)):
            ours, theirs = both(user, statement)
            assert ours == theirs, (user, statement)
            seen.add(str(ours))
    assert {"done", "[]", "42501", "2BP01"} <= seen


def over_http(cluster, user, sql):
    headers = {"authorization": basic(user, PASSWORD), "content-type": "application/json"}
    request = urllib.request.Request(f"{cluster.workers[1].http}/api/sql", json.dumps({"sql": sql}).encode(), headers)
    answer = json.load(urllib.request.urlopen(request))
    return answer["error"]["sqlstate"] if answer.get("error") else answer["results"][-1]["rows"]


def test_only_an_admin_changes_a_roles_view_cpu_limit(cluster, stack):
    def shown():
        return log_in(stack, cluster.workers[1].sql, "ana").execute("SHOW view_cpu_limit").fetchone()[0]

    cluster.sql(f"CREATE USER ana PASSWORD '{PASSWORD}'")
    assert shown() == "unlimited"
    for value in "0", "-1", "'NaN'", "'many'":
        with refused("22023"):
            cluster.sql(f"ALTER ROLE ana SET view_cpu_limit = {value}")
    cluster.sql("ALTER ROLE ana SET view_cpu_limit = 1.5", "ALTER ROLE ALL SET view_cpu_limit = 4")
    ana = log_in(stack, cluster.workers[0].sql, "ana")
    for statement in "SET view_cpu_limit = 9", 'SET "View_Cpu_Limit" TO DEFAULT', "RESET view_cpu_limit":
        with refused("42501"):
            ana.execute(f"ALTER ROLE ana {statement}")
        with refused("55P02"):
            ana.execute(statement)
    ana.execute("ALTER ROLE ana RESET ALL")
    assert shown() == "1.5"
    cluster.sql("ALTER ROLE ana RESET ALL")
    assert shown() == "4"


def test_rights_hold_at_every_door_and_outlast_a_restart(cluster, stack):
    cluster.sql(
        f"CREATE TABLE t (id bigint PRIMARY KEY); CREATE ROLE team; CREATE USER ana PASSWORD '{PASSWORD}' IN ROLE team"
    )
    cluster.sql("CREATE MATERIALIZED VIEW m AS SELECT * FROM t", "ALTER USER ana SET statement_timeout = '9min'")
    cluster.sql("ALTER ROLE ALL SET statement_timeout = '8min'; ALTER ROLE ALL SET app.team = 'all'")
    ana, schema = log_in(stack, cluster.workers[1].sql, "ana"), pa.schema([("id", pa.int64()), ("_delete", pa.bool_())])
    client = flight.connect(cluster.workers[1].flight)

    def stream(producer):
        options = flight.FlightCallOptions(headers=[(b"authorization", basic("ana", PASSWORD).encode())], timeout=60)
        return client.do_put(flight.FlightDescriptor.for_path("t", producer), schema, options)

    def put(stream, offset, deletes=False):
        stream[0].write_with_metadata(pa.record_batch([[offset], [deletes]], schema), b'{"offset": %d}' % offset)
        if stream[1].read() is None:
            stream[0].close()

    def copy(statement):
        with ana.cursor().copy(statement) as rows:
            return list(rows) if "TO" in statement else rows.write("7\n")

    doors = [
        lambda: copy("COPY t FROM STDIN"),
        lambda: copy("COPY t TO STDOUT"),
        lambda: ana.execute("VERIFY MATERIALIZED VIEW m"),
        lambda: ana.execute("EXPLAIN MATERIALIZED VIEW m"),
        lambda: ana.execute("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE m"),
    ]
    for door in doors:
        with refused("42501"):
            door()
    with pytest.raises(flight.FlightUnauthorizedError):
        put(stream("first"), 1)
    assert over_http(cluster, "ana", "SELECT * FROM t") == "42501"

    cluster.sql("GRANT SELECT, INSERT ON t, m TO team")
    for door in doors:
        door()
    put(standing := stream("second"), 1)
    with pytest.raises(flight.FlightUnauthorizedError):
        put(stream("third"), 1, deletes=True)
    with refused("42501"):
        ana.execute("COPY t FROM '/rows.csv' (FORMAT csv)")
    assert over_http(cluster, "ana", "SELECT count(*), current_setting('statement_timeout') FROM m") == [["2", "9min"]]

    in_block, subscriber = (log_in(stack, cluster.workers[0].sql, "ana") for _ in range(2))
    in_block.execute("BEGIN READ ONLY; SELECT * FROM t")
    next(changes := subscriber.cursor().stream("SUBSCRIBE m"))
    cluster.sql("REVOKE team FROM ana", "INSERT INTO t VALUES (99)")
    for session, statement in (ana, "FETCH 1 FROM c"), (in_block, "SELECT * FROM t"):
        with refused("42501"):
            session.execute(statement)
    with refused("42501"):
        for _, _, key in changes:
            assert key != 99
    with pytest.raises(flight.FlightUnauthorizedError):
        put(standing, 2)

    cluster.sql("GRANT team TO ana")
    ana.execute("BEGIN; INSERT INTO t VALUES (100)")
    cluster.sql("REVOKE INSERT ON t FROM team", "COMMENT ON TABLE t IS 'kept'", "CREATE VIEW later AS SELECT 1")
    with refused("42501"):
        ana.execute("COMMIT")

    cluster.kill()
    cluster.start()
    cluster.sql("FLUSH")
    kept = "count(*), has_table_privilege('t', 'INSERT'), obj_description('t'::regclass)"
    kept += ", current_setting('statement_timeout')"
    ana = log_in(stack, cluster.workers[1].sql, "ana")
    assert ana.execute(f"SELECT {kept}, current_setting('app.team') FROM m").fetchall() == [
        (3, False, "kept", "9min", "all")
    ]
    for change, saying in (
        ("REVOKE CONNECT ON DATABASE seamline FROM PUBLIC", "denied"),
        ("ALTER USER ana NOLOGIN", "not permitted"),
    ):
        cluster.sql(change)
        with pytest.raises(psycopg.OperationalError, match=saying):
            log_in(stack, cluster.workers[1].sql, "ana")


def test_a_kept_plan_and_a_batch_lose_a_revoked_right(cluster, stack):
    cluster.sql(f"CREATE ROLE ana LOGIN PASSWORD '{PASSWORD}'; CREATE ROLE idle; GRANT idle TO ana")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON t TO ana")
    ana = log_in(stack, cluster.workers[1].sql, "ana")

    def read():
        return ana.execute("SELECT * FROM t WHERE id = %s", [1]).fetchall()

    def write():
        ana.cursor().executemany("INSERT INTO t VALUES (%s) ON CONFLICT DO NOTHING", [[1], [2], [3]])

    for lose in [lambda: ana.execute("SET ROLE idle"), lambda: cluster.sql("REVOKE ALL ON t FROM ana")]:
        ana.execute("RESET ROLE")
        write()
        assert read() == read() == read() == [(1,)]
        lose()
        for use in [read, write]:
            with refused("42501"):
                use()


def test_only_an_admins_cascade_takes_what_others_own(cluster, stack):
    cluster.sql(f"""CREATE USER ana PASSWORD '{PASSWORD}' ROLE none; CREATE USER bob PASSWORD '{PASSWORD}' ROLE none;
        CREATE USER will PASSWORD '{PASSWORD}' ROLE writer; CREATE SCHEMA AUTHORIZATION ana;
        GRANT ALL ON SCHEMA ana TO bob""")
    ana, bob, will = (log_in(stack, cluster.workers[1].sql, user) for user in ("ana", "bob", "will"))
    ana.execute("CREATE TABLE ana.t (a int, b int); INSERT INTO ana.t SELECT n, 1 FROM generate_series(1, 3) n")
    ana.execute("CREATE MATERIALIZED VIEW ana.m AS SELECT a FROM ana.t; GRANT SELECT ON ana.m TO bob")
    # A replacement keeps the owner and the grants, with readers and without.
    will.execute("CREATE OR REPLACE MATERIALIZED VIEW ana.m AS SELECT a FROM ana.t WHERE a > 1")
    bob.execute("CREATE MATERIALIZED VIEW ana.his AS SELECT count(a) FROM ana.m")
    will.execute("CREATE OR REPLACE MATERIALIZED VIEW ana.m AS SELECT a FROM ana.t WHERE a > 2")
    cascades = [
        "DROP MATERIALIZED VIEW ana.m",
        "DROP TABLE ana.t",
        "ALTER TABLE ana.t DROP a",
        "DROP SCHEMA ana",
        "DROP OWNED BY ana",
    ]
    for session, statement in [(will, cascades[0]), *((ana, it) for it in cascades)]:
        with refused("42501", 'ana.his: it belongs to "bob"'):
            session.execute(f"{statement} CASCADE")
    assert bob.execute("SELECT * FROM ana.his, ana.m").fetchall() == [(1, 3)]

    ana.execute("INSERT INTO ana.t SELECT 0, n FROM generate_series(1, 100000) n")
    will.execute(
        "SET background_ddl = on; SET backfill_rate_limit = 100; CREATE MATERIALIZED VIEW slow AS SELECT b FROM ana.t"
    )
    positions = "SELECT count(*) > 0, count(scan_position) > 0 FROM seamline.backfill_partitions"
    until(lambda: ana.execute(positions).fetchone() == (True, True), "the owner sees the keys of the scan")
    assert bob.execute(positions).fetchone() == (True, False)

    cluster.sql("ALTER USER will ROLE reader", "ALTER USER will ROLE admin")
    will.execute("CREATE SCHEMA s; CREATE TABLE t (a int)")
    cluster.sql("ALTER USER will ROLE reader")
    for statement in "INSERT INTO t VALUES (1)", "DROP TABLE t", "CREATE TABLE s.t (a int)", "DROP SCHEMA s":
        with refused("42501"):
            will.execute(statement)
    cluster.sql("ALTER USER will ROLE writer")
    will.execute("CREATE VIEW last AS SELECT 1")
    cluster.sql("DROP USER will")
    owners = "SELECT matviewname, matviewowner FROM pg_matviews ORDER BY 1"
    assert cluster.sql(owners) == [("his", "bob"), ("m", "ana"), ("slow", "writer")]
    assert cluster.sql("DROP SCHEMA ana CASCADE", owners) == []
