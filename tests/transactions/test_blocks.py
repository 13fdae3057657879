"""Between `BEGIN` and `COMMIT`, as drivers send them unasked: all takes effect at the end, or nothing does."""

import psycopg
import pytest

from harness import refused

ROWS = "SELECT * FROM t ORDER BY k"
RELATIONS = "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind <> 'i' ORDER BY 1"


@pytest.fixture
def block(cluster):
    """A connection that is not in autocommit."""
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, n int)", "CREATE TABLE u (k int)", "INSERT INTO t VALUES (1, 0)")
    with psycopg.connect(cluster.workers[1].sql) as connection:
        yield connection


def test_rows_appear_at_the_commit_and_a_rollback_or_an_error_undoes_them(cluster, block):
    block.execute("INSERT INTO t VALUES (2, 0)")
    block.rollback()
    block.execute("INSERT INTO t VALUES (3, 0)")
    with refused("23502"):
        block.execute("INSERT INTO t VALUES (NULL, 0)")
    block.commit()
    block.execute(ROWS)
    block.cursor().executemany("INSERT INTO t VALUES (4, %s)", [[1], [2]])
    with refused("22012"), block.transaction():
        block.execute("INSERT INTO t VALUES (5, 0)")
        block.execute("SELECT 1 / 0")
    with block.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("6\t0\n")
    assert cluster.sql("FLUSH", ROWS) == [(1, 0)]
    block.commit()
    assert cluster.sql(ROWS) == [(1, 0), (4, 2), (6, 0)]


def test_what_cannot_be_honoured_is_refused_with_nothing_applied(cluster, block):
    cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t")
    for first, second in [
        ("INSERT INTO t VALUES (2, 0)", "SELECT * FROM total"),
        ("DELETE FROM t; CREATE TABLE w (n int)", "CREATE MATERIALIZED VIEW v AS SELECT n FROM w"),
        ("DROP TABLE u; ALTER TABLE t ADD m int", "CREATE MATERIALIZED VIEW v AS SELECT m FROM t"),
    ]:
        block.execute(first)
        with refused("0A000", "autocommit"):
            block.execute(second)
        block.commit()
        assert (cluster.sql("FLUSH", ROWS), cluster.sql(RELATIONS)) == ([(1, 0)], [("t",), ("total",), ("u",)])


def test_an_update_commits_only_with_the_count_that_it_reported(cluster, block):
    assert block.execute("UPDATE t SET n = n + 1 WHERE k = 1").rowcount == 1
    cluster.sql("UPDATE t SET n = n + 10")
    block.commit()
    assert block.execute("UPDATE t SET n = 12 WHERE n = 11").rowcount == 1
    cluster.sql("UPDATE t SET n = 20")
    with refused("40001"):
        block.commit()
    assert block.execute("DELETE FROM t WHERE n = 0").rowcount == 0
    cluster.sql("INSERT INTO t VALUES (2, 0)")
    block.commit()
    assert block.execute(ROWS).fetchall() == [(1, 20), (2, 0)]


def test_definitions_change_together_or_not_at_all(cluster, block):
    block.execute("DROP TABLE u; ALTER TABLE t RENAME TO w; DROP TABLE missing")
    with refused("42P01"):
        block.commit()
    assert cluster.sql(RELATIONS) == [("t",), ("u",)]
    block.execute("CREATE VIEW v AS SELECT k FROM t; ALTER TABLE t RENAME TO w; ALTER TABLE v RENAME TO t")
    block.commit()
    block.execute("CREATE MATERIALIZED VIEW m AS SELECT * FROM t")
    block.commit()
    assert cluster.sql("SELECT * FROM m") == [(1,)]


def test_a_read_only_block_keeps_its_epoch_past_a_savepoint(cluster, block):
    block.read_only = True
    before = block.execute(ROWS).fetchall()
    cluster.sql("DELETE FROM t")
    with refused("22012"), block.transaction():
        block.execute("SELECT 1 / 0")
    assert block.execute(ROWS).fetchall() == before
