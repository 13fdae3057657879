"""A followed database goes back in time, to before something that its tables have learnt outside its log."""

import shutil
import subprocess

import pytest

from harness import Upstream, until
from harness.following import agree, await_error, catch_up

FILLER = "CREATE TABLE filler AS SELECT generate_series(1, {})".format


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


@pytest.fixture
def upstream(stack):
    upstream = stack.enter_context(Upstream())
    upstream.administer("CREATE USER reader REPLICATION PASSWORD 'reader'")
    upstream.sql("""CREATE TABLE t (id int PRIMARY KEY, note varchar(5)); INSERT INTO t VALUES (1, 'a');
        CREATE PUBLICATION given FOR TABLE t; GRANT SELECT ON t TO reader;
        CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE old PARTITION OF parted FOR VALUES FROM (0) TO (100);
        CREATE TABLE new PARTITION OF parted FOR VALUES FROM (100) TO (999);
        INSERT INTO parted SELECT generate_series(0, 199)""")
    return upstream


def as_reader(upstream):
    return upstream.source("t", url=f"postgresql://reader:reader@127.0.0.1:{upstream.port}/app", publication="given")


def follow(cluster, upstream, *tables):
    cluster.sql(*(f"CREATE TABLE {table} {upstream.source(table)}" for table in tables))
    catch_up(cluster, upstream)


@pytest.mark.parametrize("mistake", ["DROP TABLE old", "ALTER TABLE parted DETACH PARTITION old", "DELETE FROM old"])
def test_a_partition_that_a_restore_brings_back_has_its_rows(cluster, upstream, mistake):
    follow(cluster, upstream, "t", "parted")
    with upstream.undone():
        upstream.sql(mistake)
        agree(cluster, upstream, "SELECT count(*) FROM parted")
        cluster.kill()
    upstream.sql(FILLER(30000), "INSERT INTO parted VALUES (500)")
    cluster.start()
    agree(cluster, upstream, "SELECT count(*) FROM parted")


@pytest.mark.parametrize(
    "user, recopy",
    [
        ("reader", "REFRESH TABLE t"),
        ("reader", "ALTER TABLE t ADD COLUMN note text"),
        ("reader", "FLUSH"),
        ("reader who may write no marker", "REFRESH TABLE t"),
        ("owner", "REFRESH TABLE t"),
    ],
)
def test_a_restore_is_noticed_by_a_table_whose_slot_was_made_anew(cluster, upstream, user, recopy):
    if "no marker" in user:
        with upstream.superuser() as superuser:
            superuser.execute(
                "UPDATE pg_proc SET proacl = '{oracle=X/oracle}' WHERE proname = 'pg_logical_emit_message'"
            )
    source = upstream.source("t") if user == "owner" else as_reader(upstream)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY) {source}")
    with upstream.undone():
        upstream.sql("INSERT INTO t VALUES (2)", FILLER(10000))
        agree(cluster, upstream, "SELECT id FROM t")
        cluster.sql(recopy)
        agree(cluster, upstream, "SELECT id FROM t")
        cluster.kill()
    upstream.sql("INSERT INTO t VALUES (3)", FILLER(30000), "INSERT INTO t VALUES (4)")
    cluster.start()
    agree(cluster, upstream, "SELECT id FROM t")


def test_a_table_that_was_first_copied_in_a_lost_history_goes_on(cluster, upstream):
    follow(cluster, upstream, "parted")
    with upstream.undone():
        upstream.sql("INSERT INTO t VALUES (2)")
        follow(cluster, upstream, "t")
        cluster.kill()
    upstream.sql("INSERT INTO t VALUES (3)", FILLER(30000))
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t", "SELECT * FROM parted")


def test_a_migration_that_is_corrected_after_a_restore_is_not_taken_for_the_lost_one(cluster, upstream):
    """Both have the same transaction id, which is all that the catalog shows of a column's versions."""

    def migrate(id, change):
        with upstream.connect() as connection:
            while connection.execute("SELECT txid_current()").fetchone()[0] < id - 1:
                pass
            connection.execute(f"ALTER TABLE t ALTER note TYPE {change}")

    follow(cluster, upstream, "t")
    [[id]] = upstream.sql("SELECT txid_current() + 100")
    with upstream.undone():
        migrate(id, "varchar(9)")
        agree(cluster, upstream, "SELECT * FROM t")
        cluster.kill()
    migrate(id, "varchar(9) USING upper(note)")
    upstream.sql(FILLER(30000))
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t")


def test_other_programs_messages_and_restarts_on_both_sides_have_no_table_copied_again(cluster, upstream):
    follow(cluster, upstream, "t", "parted")
    for is_transactional in True, False:
        upstream.sql(f"SELECT pg_logical_emit_message({is_transactional}, 'seamline', '\\xff'::bytea), txid_current()")
        catch_up(cluster, upstream)
        cluster.kill()
        upstream.crash()
        upstream.start()
        cluster.start()
    upstream.sql("INSERT INTO t VALUES (2)")
    agree(cluster, upstream, "SELECT * FROM t")
    assert not cluster.logged("copied again")


def test_a_table_stops_though_the_cause_keeps_its_history_from_being_checked(cluster, upstream):
    follow(cluster, upstream, "t")
    upstream.sql("INSERT INTO t VALUES (2)")
    catch_up(cluster, upstream)
    cluster.kill()
    upstream.crash()
    upstream.start()
    [[slot]] = upstream.sql("SELECT slot_name FROM pg_replication_slots")
    upstream.sql(f"DROP PUBLICATION {slot}", "INSERT INTO t VALUES (3)")
    cluster.start()
    assert "no longer published" in await_error(cluster, "t", "stopped")
    until(lambda: not upstream.sql("TABLE pg_replication_slots"), "the slot is gone")


def test_a_return_to_a_history_that_a_restore_had_abandoned_is_noticed(cluster, upstream):
    data, abandoned = upstream.folder / "data", upstream.folder / "abandoned"
    cluster.sql(f"CREATE TABLE t {as_reader(upstream)}")
    with upstream.undone():
        [[end]] = upstream.sql("INSERT INTO t VALUES (2)", FILLER(30000), "SELECT pg_current_wal_lsn()")
        agree(cluster, upstream, "SELECT id FROM t")
        until(
            lambda: upstream.sql(f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'"), "it moves"
        )
        cluster.kill()
        until(lambda: not upstream.sql("SELECT 1 FROM pg_replication_slots WHERE active"), "the slot is free")
        # This only has the server save the slot's position now, as it otherwise does from time to time.
        upstream.sql("SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_replication_slots")
        upstream.administer("CHECKPOINT")
        upstream.crash()
        subprocess.run(["cp", "-a", data, abandoned], check=True)
    # The restart for the snapshot has cost a copy too, if it came before the first marker was read.
    copies = len(cluster.logged("has been copied again"))
    cluster.start()
    until(lambda: len(cluster.logged("has been copied again")) > copies, "the first restore is noticed")
    agree(cluster, upstream, "SELECT id FROM t")
    cluster.kill()
    cluster.start()
    upstream.sql(FILLER(60000))
    agree(cluster, upstream, "SELECT id FROM t")
    assert len(cluster.logged("has been copied again")) == copies + 1
    cluster.kill()
    upstream.crash()
    shutil.rmtree(data)
    abandoned.rename(data)
    upstream.start()
    upstream.sql("INSERT INTO filler SELECT generate_series(1, 60000)")
    cluster.start()
    catch_up(cluster, upstream)
    assert cluster.sql("SELECT id FROM t ORDER BY id") == [(1,), (2,)]


def test_the_slot_of_an_idle_table_moves_on_after_a_restore(cluster, upstream):
    def fill_segments(count):
        for _ in range(count):
            upstream.administer("SELECT txid_current()", "SELECT pg_switch_wal()")
            catch_up(cluster, upstream)

    follow(cluster, upstream, "t")
    with upstream.undone():
        fill_segments(5)
    until(lambda: cluster.logged("has been copied again"), "the restore is noticed")
    fill_segments(1)
    [[end]] = upstream.sql("SELECT pg_current_wal_lsn()")
    fill_segments(2)
    has_moved = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'"
    until(lambda: upstream.sql(has_moved), "the slot has moved")
