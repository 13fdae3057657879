"""A `READ ONLY` block may not read on in a schema whose `USAGE` it has lost."""

import psycopg
import pytest

from harness import team


@pytest.fixture
def schemas(launch, monkeypatch):
    """A cluster with two schemas, and a block of ana's, who may read `live.m`."""
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster = team.set_up(launch(workers=1), team.TABLES)
    cluster.sql(
        "CREATE SCHEMA live; CREATE SCHEMA next; CREATE TABLE live.m (a int); CREATE TABLE next.m (a int)",
        "GRANT USAGE ON SCHEMA live TO ana; GRANT SELECT ON live.m TO ana; GRANT CREATE ON DATABASE seamline TO ana",
    )
    block = team.log_in(cluster, "ana")
    block.execute("BEGIN READ ONLY; SELECT * FROM orders")
    return cluster, block


@pytest.mark.parametrize("name", ["mine", "live"])
def test_a_users_own_new_schema_undoes_no_revocation(schemas, name):
    cluster, block = schemas
    cluster.sql("REVOKE USAGE ON SCHEMA live FROM ana", "DROP SCHEMA live CASCADE")
    team.log_in(cluster, "ana").execute(f"CREATE SCHEMA {name}")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        block.execute("SELECT * FROM live.m")


@pytest.mark.parametrize("grant", ["FLUSH", "GRANT USAGE ON SCHEMA live TO ana"])
def test_a_revocation_holds_after_a_swap_of_schemas(schemas, grant):
    cluster, block = schemas
    swap = "ALTER SCHEMA live RENAME TO tmp; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA tmp RENAME TO next"
    cluster.sql(swap, grant, "REVOKE USAGE ON SCHEMA next FROM ana")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        block.execute("SELECT * FROM live.m")


def test_a_block_reads_on_when_a_schema_that_it_may_not_use_takes_the_name(schemas):
    cluster, block = schemas
    cluster.sql("DROP SCHEMA live CASCADE; ALTER SCHEMA next RENAME TO live")
    assert block.execute("SELECT * FROM live.m").fetchall() == []


def test_a_revocation_holds_for_a_table_that_has_left_a_dropped_schema(schemas):
    cluster, block = schemas
    cluster.sql("GRANT USAGE ON SCHEMA next TO ana; DROP TABLE next.m; ALTER TABLE live.m SET SCHEMA next")
    cluster.sql("DROP SCHEMA live", "REVOKE USAGE ON SCHEMA next FROM ana")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        block.execute("SELECT * FROM live.m")


@pytest.mark.parametrize("drop", ["FLUSH", "DROP SCHEMA live, next CASCADE"])
def test_a_block_needs_the_schema_that_its_table_has_moved_to(schemas, drop):
    cluster, block = schemas
    cluster.sql("GRANT USAGE ON SCHEMA next TO ana; DROP TABLE next.m; ALTER TABLE live.m SET SCHEMA next")
    block.execute("SELECT * FROM live.m")
    cluster.sql("REVOKE USAGE ON SCHEMA next FROM ana", drop)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        block.execute("SELECT * FROM live.m")


@pytest.mark.parametrize("then", ["DROP TABLE next.m", "ALTER TABLE next.m SET SCHEMA public"])
def test_a_revocation_holds_for_a_moved_table_that_leaves_that_schema_too(schemas, then):
    cluster, block = schemas
    cluster.sql("GRANT USAGE ON SCHEMA next TO ana; DROP TABLE next.m; ALTER TABLE live.m SET SCHEMA next")
    cluster.sql("REVOKE USAGE ON SCHEMA next FROM ana", then)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        block.execute("SELECT * FROM live.m")


@pytest.mark.parametrize("grantee", ["analysts", "PUBLIC"])
@pytest.mark.parametrize("then", ["DROP TABLE next.m", "ALTER TABLE next.m SET SCHEMA public"])
def test_a_revocation_from_a_role_holds_for_a_cursor_on_such_a_table(schemas, grantee, then):
    cluster, _ = schemas
    (ana := team.log_in(cluster, "ana")).execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM live.m")
    cluster.sql(f"GRANT USAGE ON SCHEMA next TO {grantee}; DROP TABLE next.m; ALTER TABLE live.m SET SCHEMA next")
    cluster.sql(f"REVOKE USAGE ON SCHEMA next FROM {grantee}", then)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        ana.execute("FETCH c")
