"""Following a table leaves upstream's own work alone, and goes on through its maintenance."""

import struct
import time

import pytest

from harness import Upstream, patiently, refused, until
from harness.following import agree, await_error, catch_up
from harness.relay import Relay


@pytest.fixture
def upstream(stack):
    return stack.enter_context(Upstream())


@pytest.fixture
def relay(stack, upstream):
    return stack.enter_context(Relay(upstream.port))


def source_behind(relay, upstream, table):
    return upstream.source(table, url=upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address))


CONCURRENT_MIGRATIONS = [
    "CREATE INDEX CONCURRENTLY ON unrelated (x)",
    "CREATE INDEX CONCURRENTLY again ON t (s)",
    "REINDEX TABLE CONCURRENTLY t",
    "DROP INDEX CONCURRENTLY i",
]


def test_a_copy_holds_up_no_concurrent_migration_and_keeps_its_snapshot(upstream, relay, launch):
    cluster, readers, exports, is_held = launch(workers=1), [], [], True
    upstream.sql(
        "CREATE TABLE t (id int PRIMARY KEY, s text); CREATE INDEX i ON t (s); CREATE TABLE unrelated (x int)",
        "INSERT INTO t SELECT n, repeat('x', 100) FROM generate_series(1, 100000) n",
    )

    def hold_the_rows(connection, data, is_request):
        readers.extend([connection] * (is_request and b"SELECT tableoid" in data))
        exports.extend([connection] * (is_request and b"EXPORT_SNAPSHOT" in data.replace(b"NOEXPORT_SNAPSHOT", b"")))
        while is_held and not is_request and connection in readers and b"xxxx" in data:
            time.sleep(0.05)

    relay.drops = hold_the_rows
    try:
        cluster.sql("SET background_ddl = true", f"CREATE TABLE t {source_behind(relay, upstream, 't')}")
        until(lambda: readers, "the copy is under way")
        upstream.sql("DELETE FROM t WHERE id % 3 = 0", "UPDATE t SET s = 'new' WHERE id % 3 = 1")
        for migration in CONCURRENT_MIGRATIONS:
            upstream.sql("SET statement_timeout = '60s'", migration)
        upstream.sql("VACUUM t")
    finally:
        is_held = False
    agree(cluster, upstream, "SELECT s, count(*), sum(id) FROM t GROUP BY s ORDER BY s")
    assert len(exports) == 1 and len(readers) > 1, "the copy has gone on, and not started over"


def create_a_table_with_a_partition(upstream, constraint):
    upstream.sql(
        "CREATE TABLE t (id int, day int, n int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)",
        "CREATE TABLE recent PARTITION OF t FOR VALUES FROM (10) TO (20)",
        f"CREATE TABLE old (id int NOT NULL, day int NOT NULL, n int, {constraint}); INSERT INTO old VALUES (1, 1, 1)",
    )


@pytest.mark.parametrize("constraint", ["UNIQUE (id, day)", "UNIQUE (id, day), PRIMARY KEY (id) DEFERRABLE"])
def test_a_table_is_refused_whose_partition_could_not_be_updated_while_it_is_followed(upstream, launch, constraint):
    cluster = launch(workers=1)
    create_a_table_with_a_partition(upstream, constraint)
    upstream.sql("ALTER TABLE t ATTACH PARTITION old DEFAULT")
    with refused("22023", "ALTER TABLE public.old REPLICA IDENTITY FULL"):
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    upstream.sql("UPDATE t SET n = 2", "ALTER TABLE public.old REPLICA IDENTITY FULL")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    upstream.sql("UPDATE t SET n = 3")
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_table_stops_and_is_no_longer_published_once_such_a_partition_is_attached(upstream, launch):
    cluster = launch(workers=1)
    create_a_table_with_a_partition(upstream, "UNIQUE (id, day)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    upstream.sql("ALTER TABLE t ATTACH PARTITION old DEFAULT")
    await_error(cluster, "t", "stopped")
    until(lambda: not upstream.sql("TABLE pg_publication_rel"), "it is no longer published")
    upstream.sql("UPDATE t SET n = 2")


@pytest.mark.parametrize(
    ("change", "is_copied"),
    [("REINDEX TABLE CONCURRENTLY t", False), ("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id)", True)],
    ids=["reindexed", "created anew"],
)
def test_a_table_with_a_full_identity_is_copied_again_only_if_its_key_has_had_a_break(
    upstream, launch, change, is_copied
):
    cluster = launch(workers=1)
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY FULL")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    upstream.sql(change, "INSERT INTO t VALUES (1)")
    catch_up(cluster, upstream)
    assert bool(cluster.logged("is copied again")) == is_copied


VISITS = {
    "partition": ("ALTER TABLE t ATTACH PARTITION spare DEFAULT", "ALTER TABLE t DETACH PARTITION spare"),
    "partition of a partition": ("ALTER TABLE high ATTACH PARTITION spare DEFAULT", "DROP TABLE spare"),
    "child": ("ALTER TABLE spare INHERIT t", "ALTER TABLE spare NO INHERIT t"),
}


@pytest.mark.parametrize("visit", VISITS)
def test_no_epoch_lacks_rows_that_come_and_go_within_one_check(upstream, relay, launch, visit):
    """Upstream, `t` has a row just when `marker` has one. Advisory locks stand for a backend that is held up."""
    cluster, (come, go), checks = launch(workers=1), VISITS[visit], []
    upstream.sql("CREATE TABLE spare (id int PRIMARY KEY); INSERT INTO spare VALUES (200)")
    upstream.sql("CREATE TABLE marker (id int PRIMARY KEY)")
    if visit == "child":
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY)", come, go)
    else:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)")
    if visit == "partition of a partition":
        upstream.sql("CREATE TABLE high PARTITION OF t FOR VALUES FROM (100) TO (300) PARTITION BY RANGE (id)")
        upstream.sql(come, "ALTER TABLE high DETACH PARTITION spare")  # Only a first partition leaves a trace.
    cluster.sql(*(f"CREATE TABLE {name} {source_behind(relay, upstream, name)}" for name in ["t", "marker"]))
    catch_up(cluster, upstream)

    def with_gates(data):
        """The first check waits for the locks 1 and 2 around its look at the log's end, and the next for 3."""
        start = data.find(b"BEGIN; EXECUTE children") - 5
        if start < 0 or len(checks) == 2:
            return data
        checks.append(request := data[start + 5 :])
        gate = b"DO $$ BEGIN PERFORM pg_advisory_xact_lock_shared(%d); END $$; "
        request = request.replace(
            b"SELECT pg_current_wal", gate % (1 if len(checks) == 1 else 3) + b"SELECT pg_current_wal"
        )
        request = request.replace(b"COMMIT;", gate % 2 + b"COMMIT;")
        return data[:start] + b"Q" + struct.pack(">i", 4 + len(request)) + request

    def await_gate(number):
        waiting = f"SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND objid = {number} AND NOT granted"
        until(lambda: upstream.sql(waiting), f"a check waits at gate {number}")

    counts = "SELECT (SELECT count(*) FROM t) AS rows, (SELECT count(*) FROM marker) AS markers"
    with upstream.connect() as writer:
        writer.execute("SELECT pg_advisory_lock(n) FROM generate_series(1, 3) n")
        relay.change = with_gates
        for number, transaction in enumerate(
            [f"{come}; INSERT INTO marker VALUES (1)", f"{go}; DELETE FROM marker"], 1
        ):
            await_gate(number)
            writer.execute(transaction)
            writer.execute(f"SELECT pg_advisory_unlock({number})")
        await_gate(3)
        time.sleep(1)
        assert patiently(cluster.sql, "FLUSH", counts) == [(0, 0)]
    catch_up(cluster, upstream)
    assert cluster.sql(counts) == [(0, 0)]
