"""A block builds a materialized view beside other changes, under a name that other sessions can see."""

from harness import refused


def test_a_view_that_a_block_has_yet_to_commit_cannot_be_dropped_by_name(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    with cluster.connect() as block:
        for statement in "BEGIN", "CREATE TABLE beside (n int)", "CREATE MATERIALIZED VIEW v AS SELECT * FROM t":
            block.execute(statement)
        staged = cluster.value("SELECT name FROM seamline.views")
        with refused("55006", "open transaction"):
            cluster.sql(f"DROP MATERIALIZED VIEW {staged} CASCADE")
        block.execute("COMMIT")
    assert cluster.sql("SELECT * FROM v") == [(1,)]


def test_a_view_whose_upstream_goes_before_it_is_built_is_a_conflict_and_no_recovery(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n", "CREATE VIEW upstream AS SELECT * FROM t")
    for meddling in "CREATE OR REPLACE VIEW upstream AS SELECT n + 1 AS n FROM t", "DROP VIEW upstream":
        with cluster.connect() as block:
            block.execute("BEGIN")
            # The view is built only once the block does something else.
            block.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM upstream")
            cluster.sql(meddling)
            with refused("40001", 'that "v" reads'):
                block.execute("SELECT * FROM t")
            block.execute("ROLLBACK")
    assert not cluster.sql("SELECT * FROM seamline.views")
