"""A block or a statement that names many relations, for which the leader indexes the catalog."""

import psycopg
import pytest

COUNT = 20


def test_a_block_of_many_definitions_sees_its_own_names_and_dependencies(cluster):
    cluster.sql("CREATE TABLE t (n int)", "CREATE VIEW old AS SELECT n FROM t")
    with cluster.connect() as connection, connection.transaction():
        for number in range(COUNT):
            connection.execute(f"CREATE TABLE t{number} (n int)")
            connection.execute(f"CREATE VIEW v AS SELECT n FROM t{number} UNION ALL SELECT n FROM old")
            connection.execute(f"ALTER VIEW v RENAME TO v{number}")
        connection.execute("DROP TABLE t0 CASCADE")
    views = "SELECT count(*) FROM information_schema.views WHERE table_schema = 'public'"
    assert cluster.value(views) == COUNT

    drop = f"DROP TABLE {', '.join(f't{number}' for number in range(2, COUNT))}"
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        cluster.sql(drop)
    cluster.sql(f"{drop} CASCADE")
    assert cluster.value(views) == 2
    assert cluster.value("SELECT count(*) FROM v1") == 0
