"""Every node holds the whole catalog, so it may take only a share of `--memory`. No statement that is accepted keeps a node from starting."""

import contextlib
import signal

import pytest

from harness import in_background, patiently, refused, until
from harness.memory import within_memory

MEMORY_MIB = 512
COLUMNS = ", ".join(f"c{index} int" for index in range(1500))
DEFAULTS = ", ".join(f"ADD c{index} text DEFAULT repeat('x', 60000)" for index in range(80))
VALUES = ", ".join(map(str, range(5000)))
OF_9_MB = "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT 1 FROM t WHERE s = repeat('x', 9000000)"

#: Statements that each add much to the catalog, by their number.
LARGE = {
    "constants": lambda n: f"CREATE MATERIALIZED VIEW v{n} AS SELECT id FROM t WHERE s = repeat('{n % 10}', 30000000)",
    "lists": lambda n: f"CREATE MATERIALIZED VIEW v{n} AS SELECT id FROM t WHERE id + {n} IN ({VALUES})",
    "defaults": lambda n: f"CREATE TABLE v{n} (a int); ALTER TABLE v{n} {DEFAULTS}",
    "columns": lambda n: f"CREATE TABLE v{n} ({COLUMNS})",
}


@pytest.fixture
def cluster(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, s text)")
    return cluster


@contextlib.contextmanager
def all_within_memory(cluster):
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            stack.enter_context(within_memory(node, MEMORY_MIB))
        yield


@pytest.mark.parametrize("kind", LARGE)
def test_the_catalog_stays_within_memory(cluster, kind):
    """It is filled until it refuses more. The cluster then restarts and takes writes, and a drop makes room again."""
    with all_within_memory(cluster), cluster.connect() as connection, refused("54000", "drop some views"):
        for number in range(500):
            connection.execute(LARGE[kind](number))
    cluster.kill()
    cluster.start()
    with all_within_memory(cluster):
        cluster.sql("INSERT INTO t VALUES (1, 'a')", f"DROP {'TABLE' if 'TABLE' in LARGE[kind](0) else 'MATERIALIZED VIEW'} v0")
        cluster.sql(LARGE[kind](0))


def test_a_definition_that_is_too_large_by_itself_is_refused_also_in_a_block(cluster):
    """A block that has grown past all bounds is refused before its end."""
    with all_within_memory(cluster), cluster.connect() as connection:
        with refused("54000", "large constants"):
            connection.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE s = repeat('x', 35000000)")
        with refused("54000", "large constants"):
            connection.execute("; ".join(["BEGIN", *map(LARGE["defaults"], range(8)), "COMMIT"]))
        connection.execute("ROLLBACK")
        with refused("54000"):
            connection.execute("; ".join(["BEGIN", *map(LARGE["defaults"], range(100))]))
    assert cluster.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'") == [("t",)]


def test_the_catalog_stays_small_enough_for_a_worker_that_is_down(launch):
    cluster = launch(workers=2, memory="1GiB")
    cluster.sql("CREATE TABLE t (s text)")
    cluster.restart(small := cluster.workers[1].name, memory="256MiB")
    cluster.stop(cluster.node(small), signal.SIGKILL)
    patiently(cluster.sql, "FLUSH")
    with refused("54000"):
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT 1 FROM t WHERE s = repeat('x', 17000000)")


def test_a_new_leader_knows_of_a_small_worker_that_is_down_until_that_is_replaced(launch):
    cluster = launch(workers=1, memory="1GiB")
    cluster.sql("CREATE TABLE t (s text)")
    small = cluster.start_newcomer("small", memory="128MiB")
    until(lambda: "small" in patiently(cluster.shares), "the small worker has partitions")
    small.process.kill()
    small.process.wait()
    patiently(cluster.pass_commits, 2)
    cluster.restart(cluster.leader().name)
    patiently(cluster.sql, "FLUSH")
    with refused("54000", "replace small"):
        cluster.sql(OF_9_MB)
    cluster.start_newcomer("large", memory="1GiB")
    until(lambda: "large" in patiently(cluster.shares), "its replacement has partitions")
    patiently(cluster.sql, OF_9_MB)


def test_a_small_worker_that_has_been_drained_limits_the_catalog_no_more(launch):
    cluster = launch(workers=1, memory="1GiB")
    cluster.sql("CREATE TABLE t (s text)")
    small = cluster.start_newcomer("small", memory="128MiB")
    until(lambda: "small" in patiently(cluster.shares), "the small worker has partitions")
    small.process.terminate()
    small.process.wait()
    until(lambda: not patiently(cluster.sql, "SELECT 1 FROM seamline.nodes WHERE name = 'small'"), "it has left")
    patiently(cluster.sql, OF_9_MB)


def test_a_lost_worker_that_was_too_small_for_the_catalog_anyway_stops_no_definition(launch):
    cluster = launch(workers=1, memory="1GiB")
    cluster.sql("CREATE TABLE t (s text)", OF_9_MB)
    small = cluster.start_newcomer("small", memory="128MiB")
    until(lambda: patiently(cluster.sql, "SELECT 1 FROM seamline.nodes WHERE name = 'small'"), "it has connected")
    small.process.kill()
    small.process.wait()
    patiently(cluster.pass_commits, 2)
    patiently(cluster.sql, "CREATE TABLE IF NOT EXISTS u (n int)")
    assert all(excess.startswith("small ") for excess in cluster.memory_watch.excesses())


def test_one_statement_can_add_as_many_columns_as_a_table_may_have(cluster):
    cluster.sql("INSERT INTO t VALUES (1, 'a')", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    with all_within_memory(cluster):
        cluster.sql("ALTER TABLE t ALTER id TYPE bigint, " + ", ".join(f"ADD c{n} int DEFAULT {n}" for n in range(1598)) + ", DROP s")
    assert cluster.sql("INSERT INTO t VALUES (2, 7)", "SELECT id, c0, c1597 FROM t ORDER BY 1") == [(1, 0, 1597), (2, 7, 1597)]
    assert cluster.value("SELECT * FROM v") == 2


def test_thousands_of_ordinary_views_fit_on_a_small_worker(cluster):
    view = "CREATE MATERIALIZED VIEW v{0} AS SELECT s, count(*), sum(id) FROM t WHERE id > {0} GROUP BY s".format
    shares = [range(first, 2000, 40) for first in range(40)]
    for creating in [in_background(cluster.sql, "SET background_ddl = true", *map(view, share)) for share in shares]:
        creating.result()
    assert cluster.value("SELECT count(*) FROM seamline.views") == 2000
