"""One user of many can neither take what belongs to the others, nor learn values that it may not read."""

import psycopg
import pytest

from harness import refused, team, until


@pytest.fixture
def cluster(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    return team.set_up(launch(workers=1), team.TABLES)


#: A statement of each kind that takes a right, on objects to which Cy has none. A new kind of statement belongs here.
FORBIDDEN = """SELECT * FROM pay; SELECT * FROM v; SELECT * FROM m; SUBSCRIBE m; SUBSCRIBE pay SINCE 1
    DECLARE c CURSOR WITH HOLD FOR SELECT * FROM pay; VERIFY MATERIALIZED VIEW m; EXPLAIN SELECT * FROM pay
    EXPLAIN MATERIALIZED VIEW m; EXPLAIN CREATE INDEX ON pay (amount)
    EXPLAIN CREATE MATERIALIZED VIEW cy.m AS SELECT * FROM pay
    INSERT INTO pay VALUES (2); UPDATE pay SET amount = ''; DELETE FROM pay; TRUNCATE pay
    INSERT INTO cy.t SELECT * FROM pay; UPDATE cy.t SET amount = pay.amount FROM pay
    DELETE FROM cy.t WHERE id IN (SELECT id FROM pay)
    COPY pay TO STDOUT; COPY pay FROM STDIN; COPY cy.t FROM '/a.parquet'; COPY cy.t TO '/a.parquet'
    CREATE TABLE cy.u AS SELECT * FROM pay; CREATE TEMPORARY TABLE u AS SELECT * FROM pay; CREATE TABLE u (n int)
    CREATE MATERIALIZED VIEW cy.m AS SELECT * FROM v; CREATE VIEW w AS SELECT 1; CREATE INDEX ON pay (id, amount)
    CREATE OR REPLACE VIEW v AS SELECT 1; CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT * FROM cy.t
    CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2; REFRESH MATERIALIZED VIEW m; CREATE SCHEMA s
    CREATE TABLE cy.u (n int) WITH (connector = 'kafka'); CREATE SINK cy.s FROM cy.t WITH (connector = 'kafka')
    ALTER TABLE cy.t SET (connector = 'kafka'); ALTER TABLE cy.t OWNER TO bob; ALTER TABLE cy.t SET SCHEMA bob
    ALTER TABLE pay ADD n int; ALTER TABLE pay DROP amount CASCADE; ALTER TABLE pay ALTER amount TYPE varchar
    ALTER TABLE pay RENAME TO u; ALTER TABLE pay RENAME amount TO n; ALTER TABLE pay OWNER TO cy
    ALTER TABLE pay SET SCHEMA cy; ALTER TABLE pay SET SCHEMA public; ALTER TABLE pay RESET (retention)
    ALTER MATERIALIZED VIEW m SET backfill_rate_limit = 0; ALTER INDEX i RENAME TO j; ALTER SCHEMA bob RENAME TO s
    ALTER SCHEMA bob OWNER TO cy; COMMENT ON TABLE pay IS 'x'; COMMENT ON SCHEMA bob IS 'x'
    DROP TABLE pay CASCADE; DROP VIEW v; DROP MATERIALIZED VIEW m; DROP INDEX i; DROP FUNCTION f; DROP SCHEMA bob
    DROP SINK s; GRANT SELECT ON pay TO cy; REVOKE SELECT ON orders FROM analysts; GRANT analysts TO cy
    GRANT reader TO cy; GRANT SELECT ON ALL TABLES IN SCHEMA bob TO cy
    ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT SELECT ON TABLES TO cy; REASSIGN OWNED BY bob TO cy; DROP OWNED BY bob
    CREATE ROLE r; ALTER USER cy ROLE admin; ALTER USER bob PASSWORD 'x'; ALTER USER bob SET search_path = cy
    ALTER ROLE ALL SET search_path = cy; DROP USER bob; SET ROLE bob; ALTER SYSTEM ADOPT SOURCES
    ALTER SYSTEM SET hold_commits = on"""


def test_a_new_user_may_do_nothing_that_it_was_not_granted(cluster):
    cluster.sql(
        f"CREATE USER cy PASSWORD '{team.PASSWORD}'; CREATE SCHEMA AUTHORIZATION cy",
        "CREATE VIEW v AS SELECT * FROM pay; CREATE FUNCTION f() RETURNS int RETURN 1",
        "CREATE MATERIALIZED VIEW m AS SELECT * FROM pay",
        "CREATE INDEX i ON pay (amount)",
    )
    cy = team.log_in(cluster, "cy")
    cy.execute("CREATE TABLE cy.t (id int PRIMARY KEY, amount text)")

    def sqlstate(statement):
        try:
            cy.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate

    answers = {it: sqlstate(it) for it in FORBIDDEN.replace("\n", ";").split(";")}
    assert {statement: state for statement, state in answers.items() if state != "42501"} == {}
    cy.execute("SELECT set_config('search_path', '', false); SET check_function_bodies = false")
    assert sqlstate("SET SESSION AUTHORIZATION seamline") == "42501"


def test_a_member_takes_neither_the_grants_nor_the_objects_of_its_group(cluster):
    team.log_in(cluster, "ana").execute("DROP OWNED BY analysts")
    assert team.log_in(cluster, "bob").execute("SELECT * FROM orders").fetchall() == [(1,)]
    cluster.sql("ALTER TABLE pay OWNER TO analysts; ALTER USER ana NOINHERIT")
    for statement in "REASSIGN OWNED BY analysts TO ana", "DROP OWNED BY analysts":
        with refused("42501"):
            team.log_in(cluster, "ana").execute(statement)


def test_a_users_cascade_leaves_the_views_that_another_is_building(cluster):
    ana, bob = team.log_in(cluster, "ana"), team.log_in(cluster, "bob")
    ana.execute("CREATE TABLE ana.t (id int PRIMARY KEY); INSERT INTO ana.t VALUES (1)")
    ana.execute("GRANT USAGE ON SCHEMA ana TO bob; GRANT SELECT ON ana.t TO bob")
    with bob.transaction(force_rollback=True):
        bob.execute("CREATE TABLE bob.t (id int)")
        bob.execute("CREATE MATERIALIZED VIEW bob.staged AS SELECT * FROM ana.t")
        with refused("42501", "bob"):
            ana.execute("DROP TABLE ana.t CASCADE")
    until(lambda: not cluster.sql("SELECT name FROM seamline.views"), "the block's view is gone")

    bob.execute("CREATE MATERIALIZED VIEW bob.m AS SELECT * FROM orders")
    bob.execute("SET background_ddl = on; SET backfill_rate_limit = 0")
    bob.execute("CREATE OR REPLACE MATERIALIZED VIEW bob.m AS SELECT * FROM ana.t")
    with refused("42501", "bob"):
        ana.execute("DROP TABLE ana.t CASCADE")
    cluster.sql("GRANT writer TO ana")
    ana.execute("DROP MATERIALIZED VIEW bob.m; DROP TABLE ana.t")


def test_only_its_owner_restarts_a_tables_numbers(cluster):
    cluster.sql("CREATE TABLE t (id serial); GRANT TRUNCATE ON t, pay TO bob")
    bob = team.log_in(cluster, "bob")
    bob.execute("TRUNCATE t; TRUNCATE pay RESTART IDENTITY")
    with refused("42501", "must be owner"):
        bob.execute("TRUNCATE t RESTART IDENTITY")


def test_a_topics_values_reach_only_those_who_may_read_them(cluster, mock):
    mock.send("salaries", [({"id": 1}, {"id": 1, "amount": 5, "ssn": "left out"})])
    cluster.sql(
        f"CREATE TABLE salaries (id int PRIMARY KEY, amount int) {mock.source('salaries')}",
        "CREATE MATERIALIZED VIEW headcount AS SELECT count(*) FROM salaries",
        "GRANT SELECT ON headcount TO bob; ALTER TABLE salaries OWNER TO ana",
    )
    ana, bob = team.log_in(cluster, "ana"), team.log_in(cluster, "bob")
    with refused("42501", "admin"):
        ana.execute("ALTER TABLE salaries ADD ssn text")

    mock.send("salaries", [({"id": 2}, {"id": 2, "amount": "250000 EUR"})])
    until(lambda: cluster.sql("SELECT * FROM salaries_rejected"), "the message is rejected")
    with refused("22000", "250000"):
        ana.execute("SELECT * FROM salaries")
    with refused("22000", "250000"):
        cluster.sql("SELECT * FROM headcount")
    with pytest.raises(psycopg.DataError) as read:
        bob.execute("SELECT * FROM headcount")
    for error in str(read.value), bob.execute("SELECT error FROM seamline.views").fetchone()[0]:
        assert "salaries_rejected" in error
        assert "250000" not in error


def test_a_futile_grant_gives_few_warnings(cluster):
    cluster.sql("GRANT reader TO ana", "; ".join(f"CREATE TABLE t{number} (a int)" for number in range(50)))
    ana, notices = team.log_in(cluster, "ana"), []
    ana.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    ana.execute(f"GRANT SELECT ON ALL TABLES IN SCHEMA {', '.join(['public'] * 100)} TO bob")
    assert (len(notices), notices[-1]) == (11, "the same goes for 42 more relations")


def test_one_user_cannot_fill_the_catalog_for_the_others_or_the_admin(cluster):
    def fill(session, table):
        """Comments on the columns of a new table, with ever shorter texts."""
        size = 8 << 20
        session.execute(f"CREATE TABLE {table} ({', '.join(f'c{number} int' for number in range(60))})")
        for number in range(60):
            try:
                session.execute(f"COMMENT ON COLUMN {table}.c{number} IS '{'x' * size}'")
            except psycopg.errors.ProgramLimitExceeded:
                size //= 2

    ana, bob = team.log_in(cluster, "ana"), team.log_in(cluster, "bob")
    fill(ana, "pg_temp.t")
    bob.execute("CREATE TABLE bob.t (id int); CREATE TEMPORARY TABLE t (id int)")
    fill(ana, "ana.t")
    bob.execute("CREATE TABLE bob.second (id int)")
    fill(team.log_in(cluster, "seamline"), "public.t")
    with refused("54000"):
        bob.execute("CREATE TABLE bob.u (id int)")
    cluster.sql("REVOKE TEMPORARY ON DATABASE seamline FROM PUBLIC")


def test_a_transaction_of_too_many_grants_is_refused(cluster):
    cluster.sql("; ".join(f"CREATE TABLE t{number} (a int)" for number in range(400)))
    with refused("54000", "split it"):
        cluster.sql("GRANT SELECT ON ALL TABLES IN SCHEMA public TO bob;" * 2500)
