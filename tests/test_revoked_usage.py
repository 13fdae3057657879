"""A `READ ONLY` block may not read on in a schema whose `USAGE` it has lost."""

import psycopg
import pytest

from harness import known_issue, shows_bug, team

BY_NAME = known_issue("a block gets back a revoked USAGE through another schema that has taken the name")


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


@pytest.mark.parametrize("name", ["mine", pytest.param("live", marks=BY_NAME)])
def test_a_users_own_new_schema_undoes_no_revocation(schemas, name):
    cluster, block = schemas
    cluster.sql("REVOKE USAGE ON SCHEMA live FROM ana", "DROP SCHEMA live CASCADE")
    team.log_in(cluster, "ana").execute(f"CREATE SCHEMA {name}")
    with shows_bug(), pytest.raises(psycopg.errors.InsufficientPrivilege):
        block.execute("SELECT * FROM live.m")


@pytest.mark.parametrize("grant", ["FLUSH", pytest.param("GRANT USAGE ON SCHEMA live TO ana", marks=BY_NAME)])
def test_a_revocation_holds_after_a_swap_of_schemas(schemas, grant):
    cluster, block = schemas
    swap = "ALTER SCHEMA live RENAME TO tmp; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA tmp RENAME TO next"
    cluster.sql(swap, grant, "REVOKE USAGE ON SCHEMA next FROM ana")
    with shows_bug(), pytest.raises(psycopg.errors.InsufficientPrivilege):
        block.execute("SELECT * FROM live.m")
