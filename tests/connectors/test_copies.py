"""A copy of a cluster's folder leaves the original's upstreams alone, and a cluster that was moved can carry on."""

import os
import shutil
import signal
import subprocess

import psycopg
import pytest

from harness import Upstream, patiently, refused, seamline, until
from harness.cluster import with_flags
from harness.kafka import Mock
from connectors.test_cdc import agree, await_error, leftovers, mirror

SLOTS = "SELECT slot_name, active_pid, confirmed_flush_lsn FROM pg_replication_slots"


@pytest.fixture
def upstream():
    with Upstream() as database:
        yield database


@pytest.fixture
def copy_of(launch):
    """Returns a cluster that is down, and whose store is a copy of the given one's. That is down too, afterwards."""

    def make(original):
        copy = launch()
        copy.kill()
        original.kill()
        shutil.rmtree(copy.folder / "store")
        copy.wipe_node_folders()
        shutil.copytree(original.folder / "store", copy.folder / "store")
        return copy

    return make


@pytest.fixture
def mounted_twice(tmp_path):
    """Two paths of one empty folder."""
    paths = tmp_path / "store", tmp_path / "mount"
    for path in paths:
        path.mkdir()
    if subprocess.run(["mount", "--bind", *paths]).returncode:
        pytest.skip("needs the right to mount")
    yield paths
    subprocess.run(["umount", "--lazy", paths[1]], check=True)


def test_a_copy_leaves_the_slot_of_a_running_original_alone_even_if_it_is_adopted(cluster, copy_of, upstream):
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    copy = copy_of(cluster)
    cluster.start()
    [[written]] = upstream.sql("INSERT INTO t VALUES (1)", "SELECT pg_current_wal_lsn()")
    until(lambda: upstream.sql(f"{SLOTS} WHERE confirmed_flush_lsn >= '{written}'"), "the slot has moved")
    [(slot, reader, _)] = upstream.sql(SLOTS)

    copy.start()
    assert "ADOPT SOURCES" in await_error(copy, "t", "stopped")
    with refused("55000", "is a copy"):
        copy.sql("SELECT * FROM t")
    copy.sql("ALTER SYSTEM ADOPT SOURCES")
    assert "ADOPT SOURCES" in await_error(copy, "t", "stopped")

    copy.sql("DROP TABLE t", f"CREATE TABLE t (n int PRIMARY KEY) {upstream.source('t')}")
    upstream.sql("INSERT INTO t VALUES (2)")
    agree(copy, upstream, "SELECT * FROM t")
    copy.sql("DROP TABLE t")
    until(lambda: leftovers(upstream) == [(slot,), (slot,)], "only the copy's own slot and publication are gone")
    assert upstream.sql(SLOTS)[0][1] == reader
    agree(cluster, upstream, "SELECT * FROM t")


@pytest.mark.parametrize("is_copy_running", [False, True])
def test_an_original_whose_slot_a_copy_has_adopted_by_mistake_stops_and_can_be_refreshed(cluster, copy_of, upstream, is_copy_running):
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    copy = copy_of(cluster)
    copy.start()
    patiently(copy.sql, "ALTER SYSTEM ADOPT SOURCES")
    [[written]] = upstream.sql("INSERT INTO t VALUES (1)", "SELECT pg_current_wal_lsn()")
    until(lambda: upstream.sql(f"{SLOTS} WHERE confirmed_flush_lsn >= '{written}'"), "the copy has moved the slot")
    if not is_copy_running:
        copy.kill()
        until(lambda: not upstream.sql(f"{SLOTS} WHERE active"), "upstream has noticed")
    upstream.sql("INSERT INTO t VALUES (2)")

    cluster.start()
    if is_copy_running:
        assert "ADOPT SOURCES" in patiently(await_error, cluster, "t", "stopped")
        copy.kill()
        until(lambda: not upstream.sql(f"{SLOTS} WHERE active"), "upstream has noticed")
        cluster.sql("ALTER SYSTEM ADOPT SOURCES")
    assert "REFRESH TABLE" in patiently(await_error, cluster, "t", "stopped")
    with refused("55000", "no longer has the log"):
        cluster.sql("SELECT * FROM v")
    cluster.sql("REFRESH TABLE t")
    assert cluster.value("SELECT * FROM v") == 3
    copy.start()
    patiently(await_error, copy, "t", "stopped")
    upstream.sql("INSERT INTO t VALUES (3)")
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_repeated_adoption_costs_an_earlier_original_only_a_refresh(cluster, copy_of, launch, upstream, tmp_path):
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    [(slot, _, _)] = upstream.sql(f"{SLOTS} WHERE NOT temporary")
    staging = copy_of(cluster)
    staging.start()
    await_error(staging, "t", "stopped")
    mirror(staging, upstream, "own", "n int PRIMARY KEY")
    staging.kill()
    staging.nodes = []
    staging = launch(store=shutil.move(staging.folder / "store", tmp_path / "store"))
    await_error(staging, "own", "stopped")
    upstream.sql("INSERT INTO t VALUES (1)")
    staging.sql("ALTER SYSTEM ADOPT SOURCES", "ALTER SYSTEM ADOPT SOURCES")
    until(lambda: (slot,) not in leftovers(upstream), "the original's slot and publication are gone")

    cluster.start()
    assert "REFRESH TABLE" in patiently(await_error, cluster, "t", "stopped")
    cluster.sql("REFRESH TABLE t")
    upstream.sql("INSERT INTO t VALUES (2)")
    for each in cluster, staging:
        agree(each, upstream, "SELECT * FROM t")
        assert each.value("SELECT * FROM v") == 3


def test_a_copy_never_says_that_it_follows_the_originals_upstream(launch, upstream, tmp_path):
    """Its barriers are slow, which draws out those commits."""
    original = launch(workers=1)
    mirror(original, upstream, "t", "n int PRIMARY KEY")
    original.kill()
    copy = launch(workers=1, store=shutil.copytree(original.folder / "store", tmp_path / "store"), barrier_interval="1s")
    assert patiently(copy.value, "SELECT state FROM seamline.sources") == "stopped"
    with refused("55000", "is a copy"):
        copy.sql("SELECT * FROM t")
    original.start()


def test_a_copy_of_a_copy_adopts_sources_for_itself(launch, upstream, tmp_path):
    """Its barriers are slow, so the statement comes before the commit that detaches them anew."""
    original = launch(workers=1)
    for table in "abc":
        mirror(original, upstream, table, "n int PRIMARY KEY")
    original.kill()
    first = launch(workers=1, store=shutil.copytree(original.folder / "store", tmp_path / "first"))
    await_error(first, "c", "stopped")
    first.kill()
    second = launch(workers=1, store=shutil.copytree(tmp_path / "first", tmp_path / "second"), barrier_interval="1s")
    patiently(second.sql, "ALTER SYSTEM ADOPT SOURCES")
    upstream.sql(*(f"INSERT INTO {table} VALUES (1)" for table in "abc"))
    agree(second, upstream, "SELECT count(*) FROM a, b, c")
    original.nodes = first.nodes = []


def test_adopting_a_moved_cluster_with_many_sources_adopts_them_all(launch, upstream, tmp_path):
    """Over a slow store, to detach them one commit at a time would take longer than a statement waits."""
    original, count = launch(workers=1), 30
    upstream.sql(*(f"CREATE TABLE t{n} (n int PRIMARY KEY)" for n in range(count)))
    original.sql("SET background_ddl = true", *(f"CREATE TABLE t{n} {upstream.source(f't{n}')}" for n in range(count)))
    running = "SELECT count(*) FROM seamline.sources WHERE state = 'running'"
    until(lambda: original.value(running) == count, "all are copied")
    original.kill()
    original.nodes = []
    moved = launch(workers=1, store=shutil.move(original.folder / "store", tmp_path / "store"), slow_store=True)
    patiently(moved.sql, "ALTER SYSTEM ADOPT SOURCES")
    moved.pass_commits(3)
    assert moved.sql("SELECT table_name, state FROM seamline.sources WHERE error ~ 'copy'") == []


def test_a_copy_leaves_the_slot_of_an_original_that_is_down_alone(cluster, copy_of, upstream):
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    copy = copy_of(cluster)
    before = until(lambda: upstream.sql(f"{SLOTS} WHERE NOT active"), "the slot is free")
    upstream.sql("INSERT INTO t VALUES (1)")
    copy.start()
    await_error(copy, "t", "stopped")
    copy.sql("DROP TABLE t")
    until(lambda: copy.logged("is left in its database"), "the copy has forgotten the slot")
    assert upstream.sql(SLOTS) == before
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_cluster_that_was_moved_adopts_its_sources_and_until_then_tells_no_consumer_group(cluster, copy_of, upstream):
    with Mock() as broker:
        broker.create("events", 4)
        broker.send("events", [{"n": 1}], 0)
        cluster.sql(f"CREATE TABLE events (n int) {broker.source('events', format='json', group_id='g')}")
        mirror(cluster, upstream, "t", "n int PRIMARY KEY", "INSERT INTO t VALUES (1)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t JOIN events USING (n)")
        until(lambda: broker.committed("g", "events", 0) == 1, "the group has heard")
        moved = copy_of(cluster)
        broker.send("events", [{"n": 2}], 0)
        upstream.sql("INSERT INTO t VALUES (2)")

        moved.start()
        await_error(moved, "t", "stopped")
        await_error(moved, "events", "stopped")
        assert broker.committed("g", "events", 0) == 1
        moved.sql("ALTER SYSTEM ADOPT SOURCES")
        until(lambda: moved.value("SELECT * FROM v") == 2, "both tables have carried on")
        until(lambda: broker.committed("g", "events", 0) == 2, "the group has heard")
        moved.kill()
        moved.start()
        upstream.sql("INSERT INTO t VALUES (3)")
        until(lambda: moved.value("SELECT count(*) FROM t") == 3, "the adoption has outlasted a restart")
        cluster.nodes = []


@pytest.mark.parametrize("stopped", ["b", "ab"])
def test_a_table_that_had_stopped_before_a_move_is_adopted_too_and_can_be_refreshed(cluster, copy_of, upstream, stopped):
    for table in "ab":
        mirror(cluster, upstream, table, "id int PRIMARY KEY, n int")
    for table in stopped:
        upstream.sql(f"ALTER TABLE {table} RENAME n TO m")
        await_error(cluster, table, "stopped")
        upstream.sql(f"ALTER TABLE {table} RENAME m TO n")
    moved = copy_of(cluster)
    cluster.nodes = []
    moved.start()
    patiently(moved.sql, "ALTER SYSTEM ADOPT SOURCES")
    assert "ADOPT SOURCES" not in await_error(moved, "b", "stopped")
    moved.sql(*(f"REFRESH TABLE {table}" for table in stopped))
    upstream.sql("INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (1, 2)")
    agree(moved, upstream, "SELECT a.n + b.n FROM a, b")


def test_a_worker_that_mounts_the_store_at_another_path_reads_its_share_or_says_why_not(mounted_twice, launch):
    store, other_path = mounted_twice
    cluster = launch(workers=2, store=store)
    with Mock() as broker:
        broker.create("events", 4)
        cluster.sql(f"CREATE TABLE events (n int) {broker.source('events', format='json')}")
        for round, worker in enumerate(cluster.workers, 1):
            cluster.restart(worker.name, store=other_path)
            until(lambda: len(patiently(cluster.shares)) == 2, "it has its share")
            for partition in range(4):
                broker.send("events", [{"n": partition}], partition)
            until(lambda: patiently(cluster.value, "SELECT count(*) FROM events") == 4 * round, "all partitions are read")

        cluster.restart(cluster.workers[0].name, store=store)
        until(lambda: len(patiently(cluster.shares)) == 2, "it has its share")
        # With another marker the store looks like a copy, in which the alias counts for nothing.
        os.utime(store / "marker", (1, 1))
        patiently(cluster.sql, "CREATE TABLE IF NOT EXISTS change_of_the_catalog (n int)")
        await_error(cluster, "events", "stopped")
        cluster.sql("ALTER SYSTEM ADOPT SOURCES")
        assert "looks like a copy" in await_error(cluster, "events", "down")


def test_sources_sinks_and_backups_go_on_when_a_coordinator_leads_from_another_path(mounted_twice, launch, upstream, tmp_path):
    store, other_path = mounted_twice
    cluster = launch(workers=2, store=store)
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    cluster.sql(f"CREATE SINK s FROM t {upstream.source('s')}")
    coordinator = cluster.leader().name
    for n, path in enumerate([store, other_path, store], 1):
        cluster.restart(coordinator, store=path)
        upstream.sql(f"INSERT INTO t VALUES ({n})")
        until(lambda: len(upstream.sql("SELECT * FROM s")) == n, "the row has come back")
        backup = seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups")
        assert backup.returncode == 0, backup.stderr


def test_statements_that_fail_on_a_worker_at_a_new_path_before_it_is_admitted_stop_no_source_or_sink(mounted_twice, launch, upstream):
    store, other_path = mounted_twice
    cluster = launch(workers=1, store=store)
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    cluster.sql(f"CREATE SINK s FROM t {upstream.source('s')}")
    upstream.sql("CREATE TABLE u (n int PRIMARY KEY)")
    coordinator, [worker] = cluster.leader(), cluster.workers
    for node in coordinator, worker:
        cluster.stop(node, signal.SIGKILL)
    starts = len(cluster.logged(" port="))
    worker.pid = cluster.spawn_node(with_flags(worker.argv, {"store": other_path}), worker.name).pid
    cluster.nodes.append(worker)
    until(lambda: len(cluster.logged(" port=")) > starts, "the worker has its port")
    patiently(cluster.sql, "SELECT 1")
    for statement in f"CREATE TABLE u (n int PRIMARY KEY) {upstream.source('u')}", f"CREATE SINK z FROM t {upstream.source('z')}":
        with pytest.raises(psycopg.OperationalError, match="no coordinator"):
            cluster.sql(statement)
    cluster.revive(coordinator)
    upstream.sql("INSERT INTO t VALUES (1)")
    until(lambda: upstream.sql("SELECT * FROM s"), "the row has come back")


@pytest.mark.parametrize("is_original_running", [False, True])
def test_adopted_tables_share_one_slot_with_those_that_were_created_after_the_move(cluster, copy_of, upstream, is_original_running):
    """Two slots would tear the database's transactions."""
    for table in "ab":
        mirror(cluster, upstream, table, "n int PRIMARY KEY", f"INSERT INTO {table} VALUES (1)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM a JOIN b USING (n)")
    moved = copy_of(cluster)
    if is_original_running:
        cluster.start()
    else:
        cluster.nodes = []
    upstream.sql("UPDATE a SET n = 2; UPDATE b SET n = 2")
    moved.start()
    await_error(moved, "a", "stopped")
    mirror(moved, upstream, "c", "n int PRIMARY KEY")
    if is_original_running:
        agree(cluster, upstream, "SELECT * FROM a")
    moved.sql("ALTER SYSTEM ADOPT SOURCES")
    [(slot,)] = moved.sql("SELECT DISTINCT slot FROM seamline.sources")

    upstream.sql("INSERT INTO a VALUES (3); INSERT INTO b VALUES (3); INSERT INTO c VALUES (3)")
    until(lambda: moved.value("SELECT count(*) FROM seamline.sources WHERE state = 'running'") == 3, "all are copied")
    agree(moved, upstream, "SELECT a.n AS a, b.n AS b, c.n AS c FROM a, b, c")
    assert moved.sql("SELECT n FROM v ORDER BY n") == [(2,), (3,)]
    if is_original_running:
        until(lambda: moved.logged("is left in its database"), "the copy has forgotten the slot")
        agree(cluster, upstream, "SELECT * FROM a")
    else:
        until(lambda: leftovers(upstream) == [(slot,), (slot,)], "the old slot and publication are gone")


@pytest.mark.parametrize("then", ["SELECT 1", "DROP TABLE t"])
def test_a_copy_whose_tables_had_all_stopped_leaves_the_originals_slot_alone_even_if_it_is_adopted(cluster, copy_of, upstream, then):
    mirror(cluster, upstream, "t", "id int PRIMARY KEY, n int")
    upstream.sql("ALTER TABLE t RENAME n TO m")
    await_error(cluster, "t", "stopped")
    upstream.sql("ALTER TABLE t RENAME m TO n")
    copy = copy_of(cluster)
    cluster.start()
    patiently(cluster.sql, "REFRESH TABLE t")
    upstream.sql("INSERT INTO t VALUES (1, 1)")
    agree(cluster, upstream, "SELECT * FROM t")
    [(_, reader, _)] = until(lambda: upstream.sql(f"{SLOTS} WHERE active AND NOT temporary"), "the original reads")

    copy.start()
    assert "ADOPT SOURCES" in await_error(copy, "t", "stopped")
    copy.sql("ALTER SYSTEM ADOPT SOURCES", then)
    has_left_it = lambda: copy.logged("is left in its database") or copy.sql("SELECT 1 FROM seamline.sources WHERE error ~ 'ADOPT'")
    until(has_left_it, "the copy has left the slot to the original")
    assert upstream.sql(f"{SLOTS} WHERE active_pid = {reader}")
    upstream.sql("INSERT INTO t VALUES (2, 2)")
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_table_that_is_created_through_a_worker_with_another_key_stops_no_other_once_that_has_left(launch, upstream, tmp_path):
    cluster = launch(workers=1)
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    upstream.sql("CREATE TABLE u (n int PRIMARY KEY)")
    (tmp_path / "key").write_text("that of another user")
    newcomer = cluster.start_newcomer("worker-9", key_file=tmp_path / "key")
    has_joined = "SELECT 1 FROM seamline.nodes WHERE name = 'worker-9' AND partitions > 0"
    until(lambda: patiently(cluster.sql, has_joined), "it has joined")
    with psycopg.connect(newcomer.sql, autocommit=True) as connection:
        patiently(connection.execute, "SET background_ddl = true")
        patiently(connection.execute, f"CREATE TABLE u {upstream.source('u')}")
    newcomer.process.terminate()
    newcomer.process.wait()
    upstream.sql("INSERT INTO t VALUES (1)")
    until(lambda: patiently(cluster.sql, "SELECT * FROM t"), "t has followed")


@pytest.mark.parametrize("moves", [1, 2])
def test_a_copy_that_is_moved_adopts_its_own_sources_and_spares_its_originals(cluster, copy_of, launch, upstream, tmp_path, moves):
    """The original is down meanwhile."""
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    [(slot, _, _)] = upstream.sql(f"{SLOTS} WHERE NOT temporary")
    staging = copy_of(cluster)
    staging.start()
    await_error(staging, "t", "stopped")
    mirror(staging, upstream, "own", "n int PRIMARY KEY")
    store = staging.folder / "store"
    for move in range(moves):
        staging.kill()
        staging.nodes = []
        store = shutil.move(store, tmp_path / f"store-{move}")
        staging = launch(store=store)
        await_error(staging, "own", "stopped")

    staging.sql("ALTER SYSTEM ADOPT SOURCES")
    upstream.sql("INSERT INTO own VALUES (1)", "INSERT INTO t VALUES (1)")
    until(lambda: patiently(staging.sql, "SELECT * FROM own"), "its own table has carried on")
    staging.pass_commits(20)
    assert "ADOPT SOURCES" in staging.value("SELECT coalesce(error, '') FROM seamline.sources WHERE table_name = 't'")
    cluster.start()
    assert upstream.sql(f"{SLOTS} WHERE slot_name = '{slot}'"), "the original's slot has been dropped"
    agree(cluster, upstream, "SELECT * FROM t")


def test_the_sources_of_two_former_owners_are_adopted_in_turn(launch, upstream, tmp_path):
    """The cluster is moved twice, and gets another table in between."""
    cluster = launch(workers=1)
    store = cluster.folder / "store"
    for table in "older", "newer":
        mirror(cluster, upstream, table, "n int PRIMARY KEY")
        cluster.kill()
        cluster.nodes = []
        store = shutil.move(store, tmp_path / f"store-{table}")
        cluster = launch(workers=1, store=store)
        await_error(cluster, table, "stopped")

    notices = []
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("ALTER SYSTEM ADOPT SOURCES")
    assert [notice.split(",")[0] for notice in notices] == ['"older" is not adopted']
    cluster.sql("ALTER SYSTEM ADOPT SOURCES")
    upstream.sql("INSERT INTO older VALUES (1); INSERT INTO newer VALUES (2)")
    until(lambda: cluster.value("SELECT count(*) FROM seamline.sources WHERE state = 'running'") == 2, "both are followed")
    agree(cluster, upstream, "SELECT older.n + newer.n FROM older, newer")
