"""After a `REVOKE`, no row comes by way of a view, a subscription, a sink, a cursor or an open transaction."""

import asyncio

import asyncpg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import Upstream, outcome, patiently, refused, team, until
from harness.dumps import dump, restore
from harness.releases import previous_release, release_of_format_30
from security.test_security import basic


@pytest.fixture
def cluster(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    return team.set_up(launch(workers=1), team.TABLES)


def test_a_materialized_view_gives_no_rows_while_its_owner_lacks_the_right(cluster, stack):
    receiver, ana, bob = stack.enter_context(Upstream()), team.log_in(cluster, "ana"), team.log_in(cluster, "bob")
    receiver.sql("CREATE TABLE sent (id int PRIMARY KEY, amount text)")
    cluster.sql("GRANT SELECT ON pay TO ana")
    ana.execute("CREATE MATERIALIZED VIEW ana.m AS SELECT * FROM pay")
    ana.execute("GRANT USAGE ON SCHEMA ana TO bob; GRANT SELECT ON ana.m TO bob")
    bob.execute("CREATE MATERIALIZED VIEW bob.m AS SELECT * FROM ana.m")
    cluster.sql(f"CREATE SINK s FROM ana.m {receiver.source('sent')}")
    until(lambda: receiver.sql("SELECT id FROM sent") == [(1,)], "the sink has sent the first row")
    next(changes := team.log_in(cluster, "ana").cursor().stream("SUBSCRIBE ana.m"))

    cluster.sql("REVOKE SELECT ON pay FROM ana", "INSERT INTO pay VALUES (2, 'later')")
    for session, statement in [
        (ana, "SELECT * FROM ana.m"),
        (ana, "VERIFY MATERIALIZED VIEW ana.m"),
        (ana, "CREATE OR REPLACE MATERIALIZED VIEW ana.m AS SELECT id, '' AS amount FROM orders"),
        (bob, "SELECT * FROM ana.m WHERE id = 2"),
        (bob, "SELECT * FROM bob.m"),
    ]:
        with refused("42501", "table pay"):
            session.execute(statement)
    with refused("42501"):
        for _, _, key, _ in changes:
            assert key != 2
    until(lambda: "permission denied" in str(cluster.value("SELECT error FROM seamline.sinks")), "the sink is down")
    assert receiver.sql("SELECT id FROM sent") == [(1,)]
    assert cluster.value("SELECT count(*) FROM ana.m") == 2

    cluster.sql("GRANT SELECT ON pay TO ana")
    assert bob.execute("SELECT count(*) FROM bob.m").fetchall() == [(2,)]
    until(lambda: len(receiver.sql("SELECT id FROM sent")) == 2, "the sink has caught up")


def test_a_materialized_view_on_a_granted_view_needs_no_right_beneath_that(cluster):
    cluster.sql("CREATE VIEW keys AS SELECT id FROM pay; GRANT SELECT ON keys TO ana", "CREATE INDEX ON pay (amount)")
    ana = team.log_in(cluster, "ana")
    ana.execute("CREATE MATERIALIZED VIEW ana.m AS SELECT id FROM keys NATURAL JOIN orders WHERE now() > '2000-01-01'")
    assert ana.execute("SELECT * FROM ana.m").fetchall() == [(1,)]
    cluster.sql("REVOKE SELECT ON keys FROM ana")
    with refused("42501", "view keys"):
        ana.execute("SELECT * FROM ana.m")


@pytest.mark.parametrize("noun", ["VIEW", "MATERIALIZED VIEW"])
def test_a_revoke_holds_for_a_view_that_has_been_replaced_or_dropped(cluster, noun):
    replace, revoke = f"CREATE OR REPLACE {noun} v AS SELECT id, '' AS amount FROM pay", "REVOKE ALL ON v FROM bob"
    for changes in [replace], [revoke, replace], [replace, revoke], [revoke, f"DROP {noun} v"]:
        cluster.sql(f"CREATE OR REPLACE {noun} v AS SELECT * FROM pay", "GRANT SELECT ON v TO bob")
        in_block, with_cursor = team.log_in(cluster, "bob"), team.log_in(cluster, "bob")
        in_block.execute("BEGIN READ ONLY; SELECT * FROM orders")
        with_cursor.execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM v")
        cluster.sql(*changes)
        for session, statement in (in_block, "SELECT * FROM v"), (with_cursor, "FETCH c"):
            if revoke in changes:
                with refused("42501"):
                    session.execute(statement)
            else:
                assert session.execute(statement).fetchall() == [(1, "confidential")]


def test_a_block_keeps_its_epoch_unless_its_own_right_is_revoked(cluster):
    drop, rename = "DROP MATERIALIZED VIEW m", "ALTER MATERIALIZED VIEW m RENAME TO n"
    replace, revoke = "CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT 2 AS id", "REVOKE SELECT ON m FROM "
    system_views = [f"SELECT count(*) FROM seamline.{view}" for view in ("views", "sources", "sinks")]
    for changes in [drop], [replace, rename], [drop, replace], [revoke + "bob", drop], [f"{revoke}ana; {drop}"]:
        cluster.sql("DROP MATERIALIZED VIEW IF EXISTS m, n", "CREATE MATERIALIZED VIEW m AS SELECT * FROM orders")
        cluster.sql("GRANT SELECT ON m TO ana, bob")
        ana = team.log_in(cluster, "ana")
        ana.execute("BEGIN READ ONLY; SELECT * FROM orders")
        cluster.sql(*changes)
        if "ana" in changes[0]:
            with refused("42501"):
                ana.execute("SELECT * FROM m")
        else:
            assert ana.execute("SELECT * FROM m").fetchall() == [(1,)]
            assert all(ana.execute(query).fetchall() for query in system_views)


def test_a_block_goes_by_the_latest_grants_on_its_view_or_by_none_that_was_revoked(cluster):
    replace, revoke = "CREATE OR REPLACE MATERIALIZED VIEW s.m AS SELECT 2 AS id", "REVOKE SELECT ON {} FROM ana".format
    for changes, may_read in [
        (["REVOKE USAGE ON SCHEMA s FROM ana", "DROP SCHEMA s CASCADE"], False),
        ([replace, "ALTER MATERIALIZED VIEW s.m RENAME TO n", revoke("s.n")], False),
        ([replace, "ALTER SCHEMA s RENAME TO old", revoke("old.m")], False),
        (["GRANT SELECT ON s.m TO analysts", revoke("s.m")], True),
        ([revoke("s.m"), "GRANT SELECT ON s.m TO ana"], True),
        ([replace, "GRANT SELECT ON s.m TO analysts", revoke("s.m")], False),
        ([revoke("s.m"), "GRANT SELECT ON s.m TO ana", "DROP SCHEMA s CASCADE"], False),
    ]:
        cluster.sql("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE MATERIALIZED VIEW s.m AS SELECT 1 AS id")
        cluster.sql("GRANT USAGE ON SCHEMA s TO ana; GRANT SELECT ON s.m TO ana")
        ana = team.log_in(cluster, "ana")
        ana.execute("BEGIN READ ONLY; SELECT * FROM orders")
        cluster.sql(*changes)
        read = outcome(ana, "SELECT * FROM s.m")
        assert (read.sqlstate or read.rows) == ([(b"1",)] if may_read else "42501"), changes


def test_a_revoke_ends_a_drivers_cursor(cluster):
    cluster.sql("INSERT INTO pay SELECT generate_series(2, 5000)")

    async def read(query):
        cluster.sql("GRANT SELECT ON pay TO ana")
        ana = await asyncpg.connect(cluster.workers[0].sql, user="ana", password=team.PASSWORD)
        await ana.transaction().start()
        # From its second run on, a read by key has a kept plan.
        for _ in range(3):
            cursor = await ana.cursor(query)
            assert len(await cursor.fetch(1)) == len(await cursor.fetch(1)) == 1
        cluster.sql("REVOKE SELECT ON pay FROM ana")
        with pytest.raises(asyncpg.InsufficientPrivilegeError):
            await cursor.fetch(1)
        ana.terminate()

    for query in "SELECT * FROM pay", "SELECT * FROM pay WHERE id IN (1, 2, 3, 4)":
        asyncio.run(read(query))


def test_a_former_admins_block_shows_no_more_of_the_system_views(cluster):
    cluster.sql("CREATE VIEW activity AS SELECT query FROM pg_stat_activity; GRANT SELECT ON activity TO ana")
    for view in "pg_stat_activity", "activity", "seamline.sinks":
        cluster.sql("ALTER USER ana ROLE admin")
        ana = team.log_in(cluster, "ana")
        ana.execute("BEGIN READ ONLY; SELECT * FROM orders")
        cluster.sql("ALTER USER ana ROLE none")
        with refused("42501"):
            ana.execute(f"SELECT * FROM {view}")
        ana.execute("ROLLBACK")
        assert "ALTER USER" not in str(ana.execute(f"SELECT * FROM {view}").fetchall())


def build_on_a_plain_view(cluster):
    ana = team.log_in(cluster, "ana")
    ana.execute("CREATE VIEW ana.staged AS SELECT * FROM orders")
    ana.execute("CREATE MATERIALIZED VIEW ana.mart AS SELECT * FROM ana.staged")
    ana.execute("GRANT USAGE ON SCHEMA ana TO bob; GRANT SELECT ON ana.staged, ana.mart TO bob")


def test_a_plain_view_beneath_a_materialized_one_stops_only_those_who_lack_the_right_too(cluster):
    build_on_a_plain_view(cluster)
    assert cluster.sql("REVOKE SELECT ON orders FROM analysts", "SELECT * FROM ana.mart") == [(1,)]
    bob = team.log_in(cluster, "bob")
    for statement in (
        "SELECT * FROM ana.mart",
        "SELECT * FROM ana.staged",
        "CREATE MATERIALIZED VIEW bob.m AS SELECT * FROM ana.staged",
    ):
        with refused("42501"):
            bob.execute(statement)


def test_a_dump_restores_a_materialized_view_before_the_grants_that_it_needs(cluster, launch):
    build_on_a_plain_view(cluster)
    restore(copy := team.set_up(launch(workers=1)), dump(cluster))
    copy.sql("INSERT INTO orders VALUES (2)")
    assert team.log_in(copy, "bob").execute("SELECT * FROM ana.mart").fetchall() == [(2,)]


SCHEMAS = """CREATE SCHEMA live; CREATE SCHEMA next; CREATE SCHEMA archive;
    CREATE TABLE live.t (id int); INSERT INTO live.t VALUES (7), (8);
    GRANT USAGE ON SCHEMA live, next TO ana; GRANT SELECT, INSERT ON live.t TO ana"""
#: Each with the schema that then has the table.
RENAMES = {
    "FLUSH": "live",
    "ALTER SCHEMA live RENAME TO old": "old",
    "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live": "old",
    "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA archive RENAME TO live": "old",
}


@pytest.mark.parametrize("rename", RENAMES)
def test_a_revoke_of_usage_ends_what_is_open_whatever_its_schema_is_called_by_then(cluster, rename):
    cluster.sql(SCHEMAS)
    cursor, block, schema = team.log_in(cluster, "ana"), team.log_in(cluster, "ana"), pa.schema([("id", pa.int32())])
    cursor.execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM live.t")
    block.execute("BEGIN READ ONLY; SELECT * FROM live.t")
    options = flight.FlightCallOptions(headers=[(b"authorization", basic("ana", team.PASSWORD).encode())], timeout=60)
    client = flight.connect(cluster.workers[0].flight)
    writer, answers = client.do_put(flight.FlightDescriptor.for_path("live.t", "p"), schema, options)

    def put(offset):
        writer.write_with_metadata(pa.record_batch([[offset]], schema), b'{"offset": %d}' % offset)
        if answers.read() is None:
            writer.close()

    put(1)
    cluster.sql(rename)
    reads = [(cursor, "FETCH 1 c"), (block, "SELECT * FROM live.t")]
    assert all(session.execute(read).fetchall() for session, read in reads)
    cluster.sql(f"REVOKE USAGE ON SCHEMA {RENAMES[rename]} FROM ana")
    for session, read in reads:
        with refused("42501"):
            session.execute(read)
    with pytest.raises(pa.ArrowException, match="permission denied for schema"):
        put(2)


def test_a_block_reads_on_when_its_table_moves_to_a_schema_that_it_may_not_use(cluster):
    cluster.sql(SCHEMAS)
    ana = team.log_in(cluster, "ana")
    ana.execute("BEGIN READ ONLY; SELECT * FROM live.t")
    cluster.sql("ALTER TABLE live.t SET SCHEMA archive")
    assert len(ana.execute("SELECT * FROM live.t").fetchall()) == 2


def test_a_revoke_of_usage_fails_the_commit_of_a_block_that_has_written(cluster):
    cluster.sql(SCHEMAS)
    ana = team.log_in(cluster, "ana")
    ana.execute("BEGIN; INSERT INTO live.t VALUES (9)")
    cluster.sql("REVOKE USAGE ON SCHEMA live FROM ana")
    with refused("42501"):
        ana.execute("COMMIT")
    assert cluster.value("SELECT count(*) FROM live.t") == 2


@pytest.mark.parametrize(
    "newcomer, grants",
    [
        ("ana", ["GRANT SELECT ON pay TO ana"]),
        ("ana", ["GRANT payroll TO ana"]),
        ("ana", ["GRANT reader TO analysts"]),
        ("cy", ["GRANT SELECT ON pay TO PUBLIC", f"CREATE USER cy PASSWORD '{team.PASSWORD}'"]),
    ],
)
def test_a_subscriber_gets_no_changes_from_before_its_right(cluster, newcomer, grants):
    def subscribe(user, since):
        session = team.log_in(cluster, user)
        session.execute(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE pay SINCE {since}")
        return session.execute("FETCH 1 c").fetchone()

    cluster.sql("CREATE ROLE payroll; GRANT SELECT ON pay TO payroll, bob")
    cluster.sql("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE pay", "FETCH 1 c")
    before = cluster.value("SELECT current_epoch()")
    cluster.sql("DELETE FROM pay", *grants)
    after = cluster.value("SELECT current_epoch()")
    with refused("72000", "without SINCE"):
        subscribe(newcomer, before)
    assert subscribe(newcomer, after)[0] >= after
    assert subscribe("bob", before)[0] >= before


def test_a_block_reads_a_dropped_table_after_grants_and_after_revocations_from_others(cluster):
    ana = team.log_in(cluster, "ana")
    ana.execute("BEGIN READ ONLY; SELECT * FROM orders")
    cluster.sql("DROP TABLE orders", "CREATE TABLE other (n int)", "GRANT SELECT ON other TO analysts")
    team.log_in(cluster, "ana").execute("CREATE VIEW ana.v AS SELECT 1; CREATE OR REPLACE VIEW ana.v AS SELECT 2")
    cluster.sql("GRANT SELECT ON pay TO bob; REVOKE SELECT ON pay FROM bob;" * 300)
    assert ana.execute("SELECT * FROM orders").fetchall() == [(1,)]
    cluster.sql("REVOKE SELECT ON other FROM analysts")
    with refused("42501", "start a new transaction"):
        ana.execute("SELECT * FROM orders")


def test_a_block_reads_a_table_that_has_stayed_after_any_number_of_revocations(cluster):
    ana = team.log_in(cluster, "ana")
    ana.execute("BEGIN READ ONLY; SELECT * FROM orders")
    cluster.sql("GRANT SELECT ON pay TO analysts; REVOKE SELECT ON pay FROM analysts;" * 300, "DROP TABLE pay")
    assert ana.execute("SELECT * FROM orders").fetchall() == [(1,)]


def test_a_revoke_from_a_views_owner_holds_for_a_dropped_table(cluster):
    cluster.sql("GRANT SELECT ON pay TO bob")
    bob, ana = team.log_in(cluster, "bob"), team.log_in(cluster, "ana")
    bob.execute(
        "CREATE VIEW bob.v AS SELECT * FROM pay; GRANT USAGE ON SCHEMA bob TO ana; GRANT SELECT ON bob.v TO ana"
    )
    ana.execute("BEGIN READ ONLY; SELECT * FROM bob.v")
    cluster.sql("REVOKE SELECT ON pay FROM bob", "DROP TABLE pay CASCADE")
    with refused("42501"):
        ana.execute("SELECT * FROM bob.v")


def test_no_number_of_dropped_tables_makes_a_block_forget_a_revocation(cluster):
    ana, roles = team.log_in(cluster, "ana"), [f"r{n}" for n in range(65)]
    cluster.sql("CREATE SCHEMA s;" + "".join(f"CREATE ROLE {it}; CREATE VIEW s.{it} AS SELECT 1;" for it in roles))
    ana.execute("BEGIN READ ONLY; SELECT * FROM orders")
    cluster.sql("REVOKE SELECT ON orders FROM analysts; DROP TABLE orders")
    for change in "GRANT {} TO {}", "REVOKE {} FROM {}":
        cluster.sql(change.format("SELECT ON ALL TABLES IN SCHEMA s", ", ".join(roles)))
    cluster.sql("DROP SCHEMA s CASCADE")
    with refused("42501"):
        ana.execute("SELECT * FROM orders")


def test_a_revoke_holds_for_a_table_that_was_dropped_and_created_again(cluster):
    ana = team.log_in(cluster, "ana")
    ana.execute("BEGIN READ ONLY; SELECT * FROM orders")
    cluster.sql("DROP TABLE orders; CREATE TABLE orders (n int); GRANT SELECT ON orders TO analysts")
    for change in "REVOKE SELECT ON orders FROM analysts", "ALTER TABLE orders RENAME TO old", "DROP TABLE old":
        cluster.sql(change)
        with refused("42501"):
            ana.execute("SAVEPOINT s; SELECT * FROM orders")
        ana.execute("ROLLBACK TO s")


def test_verify_quotes_no_reject_to_a_reader_of_the_view(cluster, mock):
    mock.send("t", [{"id": 1, "salary": 1}])
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, salary int) {mock.source('t')}")
    cluster.sql("CREATE MATERIALIZED VIEW ids AS SELECT id FROM t", "GRANT SELECT ON ids TO ana")
    mock.send("t", [{"id": 2, "salary": "hidden"}])
    until(lambda: cluster.sql("SELECT * FROM t_rejected"), "it is rejected")
    ana, heard = team.log_in(cluster, "ana"), []
    ana.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    ana.execute("VERIFY MATERIALIZED VIEW ids")
    assert "both fail" in str(heard) and "hidden" not in str(heard)


def first_epoch(session, what):
    session.execute(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {what}")
    epoch = session.execute("FETCH 1 c").fetchone()[0]
    session.execute("CLOSE c")
    return epoch


@pytest.mark.parametrize("role", ["payroll", "reader"])
def test_a_new_member_gets_no_earlier_changes_by_setting_its_role(cluster, role):
    cluster.sql("CREATE ROLE payroll; GRANT SELECT ON pay TO payroll, bob; ALTER USER ana NOINHERIT")
    before = first_epoch(team.log_in(cluster, "bob"), "pay")
    cluster.sql("DELETE FROM pay", f"GRANT {role} TO ana")
    (ana := team.log_in(cluster, "ana")).execute(f"SET ROLE {role}")
    first_epoch(ana, f"pay SINCE {first_epoch(ana, 'pay')}")
    with refused("72000", "without SINCE"):
        first_epoch(ana, f"pay SINCE {before}")


@pytest.mark.parametrize("has_joined_late", [False, True])
def test_a_member_resumes_after_its_right_has_moved_to_another_role(cluster, has_joined_late):
    cluster.sql("CREATE ROLE old_team; CREATE ROLE new_team; GRANT SELECT ON pay TO old_team, bob")
    cluster.sql("ALTER USER ana NOINHERIT", "FLUSH" if has_joined_late else "GRANT old_team TO ana")
    first = first_epoch(team.log_in(cluster, "bob"), "pay")
    cluster.sql("CREATE TABLE later (n int)", "GRANT old_team TO ana")
    (ana := team.log_in(cluster, "ana")).execute("SET ROLE old_team")
    before = first_epoch(ana, "pay")
    cluster.sql("DELETE FROM pay", "GRANT SELECT ON pay TO new_team", "GRANT new_team TO ana")
    cluster.sql("REVOKE old_team FROM ana")
    (ana := team.log_in(cluster, "ana")).execute("SET ROLE new_team")
    first_epoch(ana, f"pay SINCE {before}")
    if has_joined_late:
        with refused("72000", "without SINCE"):
            first_epoch(ana, f"pay SINCE {first}")


def test_a_member_of_two_roles_resumes_after_one_string_has_moved_the_right_between_them(cluster):
    cluster.sql("CREATE ROLE old_team; CREATE ROLE new_team; GRANT SELECT ON pay TO old_team")
    cluster.sql("ALTER USER ana NOINHERIT", "GRANT old_team, new_team TO ana")
    (ana := team.log_in(cluster, "ana")).execute("SET ROLE old_team")
    before = first_epoch(ana, "pay")
    cluster.sql("DELETE FROM pay", "GRANT SELECT ON pay TO new_team; REVOKE SELECT ON pay FROM old_team")
    (ana := team.log_in(cluster, "ana")).execute("SET ROLE new_team")
    assert first_epoch(ana, f"pay SINCE {before}") >= before


@pytest.mark.parametrize("remedy", ["GRANT SELECT ON pay TO ana", "{}"], ids=["granted", "replaced"])
def test_a_view_gives_no_changes_of_the_time_when_its_owner_lacked_the_right(cluster, remedy):
    cluster.sql("GRANT SELECT ON pay TO ana")
    ana = team.log_in(cluster, "ana")
    ana.execute("CREATE MATERIALIZED VIEW ana.copy AS SELECT * FROM pay")
    ana.execute("CREATE MATERIALIZED VIEW ana.top AS SELECT * FROM ana.copy")
    before = first_epoch(ana, "ana.top")
    cluster.sql("REVOKE SELECT ON pay FROM ana", "INSERT INTO pay VALUES (2, 'later')")
    replace = "CREATE OR REPLACE MATERIALIZED VIEW ana.copy AS SELECT id, '' AS amount FROM orders"
    with refused("42501"):
        ana.execute(replace)
    cluster.sql(remedy.format(replace))
    with refused("72000", "without SINCE"):
        first_epoch(ana, f"ana.top SINCE {before}")


@pytest.mark.parametrize("by_way_of_format_30", [False, True])
def test_a_grant_of_the_previous_release_opens_no_earlier_changes(launch, monkeypatch, by_way_of_format_30):
    def restart():
        cluster.kill()
        cluster.start()
        patiently(cluster.sql, "FLUSH")

    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    with previous_release():
        cluster = team.set_up(launch(workers=1), team.TABLES)
    before = first_epoch(cluster.connect(), "pay")
    cluster.sql("DELETE FROM pay", "GRANT SELECT ON pay TO ana")
    if by_way_of_format_30:
        with release_of_format_30():
            restart()
    restart()
    with refused("72000", "without SINCE"):
        first_epoch(team.log_in(cluster, "ana"), f"pay SINCE {before}")
    first_epoch(cluster.connect(), f"pay SINCE {before}")
    after = first_epoch(team.log_in(cluster, "ana"), "pay")
    cluster.sql("CREATE TABLE other (n int)", "GRANT SELECT ON other TO ana")
    restart()
    first_epoch(team.log_in(cluster, "ana"), f"pay SINCE {after}")
