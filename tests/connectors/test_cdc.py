"""Tables that follow those of a real PostgreSQL."""

import contextlib
import datetime
import os
import random
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from harness import Upstream, in_background, known_issue, patiently, refused, seamline, shows_bug, until
from harness.following import agree, await_error, catch_up
from harness.keys import Keys
from harness.postgres import program
from harness.relay import Relay

BIG = "(SELECT string_agg(md5(({} + i)::text), '') FROM generate_series(1, 300) i)"

PGBENCH = {
    "accounts": "aid int PRIMARY KEY, abalance int",
    "tellers": "tid int PRIMARY KEY, tbalance int",
    "branches": "bid int PRIMARY KEY, bbalance int",
    "history": "aid int, delta int, mtime timestamp",
}


@pytest.fixture
def upstream():
    with Upstream() as database:
        yield database


def mirror(cluster, upstream, name, columns, *filling):
    """Creates a table on both sides, with `filling` run upstream in between."""
    identity = "DEFAULT" if "PRIMARY KEY" in columns else "FULL"
    upstream.sql(f"CREATE TABLE {name} ({columns}); ALTER TABLE {name} REPLICA IDENTITY {identity}", *filling)
    cluster.sql(f"CREATE TABLE {name} ({columns}) {upstream.source(name)}")


def leftovers(upstream):
    return upstream.sql("SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication")


@contextlib.contextmanager
def pgbench(upstream):
    load = subprocess.Popen([program("pgbench"), "-n", "-c4", "-R1500", "-T600", upstream.url])
    try:
        yield
        assert load.poll() is None
    finally:
        load.kill()
        load.wait()
    until(lambda: not upstream.sql("SELECT 1 FROM pg_stat_activity WHERE application_name = 'pgbench'"), "it is gone")


def test_balances_add_up_at_every_read_while_pgbench_writes_and_nodes_fail(cluster, upstream):
    subprocess.run([program("pgbench"), "-i", "-q", upstream.url], check=True, capture_output=True)
    upstream.sql("ALTER TABLE pgbench_history REPLICA IDENTITY FULL")
    sums = [f"SELECT coalesce(sum({name[0]}balance), 0) AS total FROM pgbench_{name}" for name in list(PGBENCH)[:3]]
    sums.append("SELECT coalesce(sum(delta), 0) FROM pgbench_history")
    seen, reading = set(), [True]

    def read():
        while reading:
            with contextlib.suppress(psycopg.errors.CannotConnectNow):
                totals = cluster.sql("SELECT total FROM totals")
                assert len(totals) == 4 and len(set(totals)) == 1, totals
                seen.add(totals[0])

    def await_reads():
        goal = len(seen) + 4
        until(lambda: len(seen) >= goal or reader.done() and reader.result(), "the balances have moved on")

    with pgbench(upstream):
        for name, columns in PGBENCH.items():
            cluster.sql(f"CREATE TABLE pgbench_{name} ({columns}) {upstream.source(f'pgbench_{name}')}")
        cluster.sql("CREATE MATERIALIZED VIEW totals AS " + " UNION ALL ".join(sums))
        reader = in_background(read)
        await_reads()
        for victim in cluster.workers[1:]:
            cluster.stop(victim, signal.SIGKILL)
            await_reads()
            cluster.revive(victim)
            with cluster.paused(victim):
                until(lambda: victim.name not in cluster.shares(), "the others go on without it")
                await_reads()
            await_reads()
        reading.clear()
        reader.result()
    names = {name: ", ".join(it.split()[0] for it in columns.split(",")) for name, columns in PGBENCH.items()}
    agree(cluster, upstream, *(f"SELECT {columns} FROM pgbench_{name}" for name, columns in names.items()))


def test_a_table_that_is_added_later_joins_without_gap_or_overlap_whenever_it_crashes(cluster, upstream):
    """Neither has a key, so a row that came twice would stay twice."""
    mirror(cluster, upstream, "a", "n int")
    upstream.sql("CREATE TABLE b (n int); ALTER TABLE b REPLICA IDENTITY FULL")
    upstream.sql("INSERT INTO b SELECT 0 FROM generate_series(1, 400000)")
    writing = [True]

    def write():
        with upstream.connect() as connection:
            while writing:
                connection.execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); SELECT pg_sleep(0.001)")

    def is_ready():
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            query = "SELECT (SELECT sum(n) FROM a) AS a, sum(n) AS b, count(*) - sum(n) AS zeros FROM b"
            [(in_a, in_b, zeros)] = patiently(cluster.sql, query)
            assert (in_b, zeros) == (in_a, 400000)
            return True

    writer = in_background(write)
    until(lambda: cluster.value("SELECT count(*) FROM a"), "there are writes")
    # A copy that waits for this transaction is sure to be hit, once it has begun.
    with upstream.connect() as laggard:
        laggard.execute("BEGIN; SELECT txid_current()")
        cluster.sql("SET background_ddl = true", f"CREATE TABLE b (n int) {upstream.source('b')}")
        cluster.create_view("v", "SELECT count(*) - sum(n) AS zeros FROM b")
        before = cluster.value("SELECT count(*) FROM a")
        until(lambda: cluster.value("SELECT count(*) FROM a") > before + 100, "the other table goes on meanwhile")
        with refused("55000", "still being copied"):
            cluster.sql("SELECT * FROM b")
        assert cluster.view("v").state == "queued"
    crashes = 0
    while not is_ready():
        crashes += 1
        for _ in range(crashes * random.randint(1, 4)):
            patiently(cluster.sql, "FLUSH")
            is_ready()
        cluster.kill()
        cluster.start()
    writing.clear()
    writer.result()
    agree(cluster, upstream, "SELECT count(*) FROM a", "SELECT n, count(*) FROM b GROUP BY n")
    cluster.await_ready("v")
    assert cluster.value("SELECT zeros FROM v") == 400000


def test_a_table_that_is_added_during_a_transaction_gets_its_later_changes(cluster, upstream):
    """Before PostgreSQL 15.13, that takes a sender that hasn't decoded the transaction. The server's own log shows that on any release."""
    upstream.claim_version(150012)
    upstream.administer("ALTER DATABASE app SET log_replication_commands = on")
    mirror(cluster, upstream, "other", "id int")
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    with upstream.connect() as writer, writer.transaction():
        writer.execute("INSERT INTO t VALUES (1); INSERT INTO other VALUES (1)")
        cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t')}")
        until(lambda: upstream.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"), "the copy waits")
        [[before_commit]] = upstream.sql("SELECT pg_current_wal_insert_lsn()::text")
    for id in range(2, 6):
        upstream.sql(f"INSERT INTO t VALUES ({id}); INSERT INTO other VALUES ({id})")
        agree(cluster, upstream, "SELECT * FROM t", "SELECT * FROM other")
    start = re.findall(r"START_REPLICATION .* LOGICAL (\S+)", (upstream.folder / "log").read_text())[-1]
    assert upstream.sql(f"SELECT '{start}'::pg_lsn > '{before_commit}'") == [(True,)]


def test_the_user_may_be_set_to_act_as_another_role(cluster, upstream):
    """That role can't end the user's connections: the sender that an older release needs replaced, or those of a worker that hangs."""
    upstream.claim_version(150012)
    upstream.administer("CREATE ROLE owners REPLICATION ROLE app", "ALTER DATABASE app OWNER TO owners", "ALTER ROLE app SET role = owners")
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t')}")
    upstream.sql("INSERT INTO t VALUES (1)")
    agree(cluster, upstream, "SELECT * FROM t")
    with upstream.superuser() as superuser, upstream.connect() as leftover:
        [[slot]] = upstream.sql("SELECT pubname FROM pg_publication")
        leftover.execute(f"SET application_name = '{slot}'")
        waiting = in_background(leftover.execute, f"SELECT pg_advisory_lock(hashtextextended('{slot}', 0) & x'7fffffffffffffff'::int8)")
        until(lambda: superuser.execute("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted").fetchall(), "it is next")
        cluster.kill()
        waiting.result()
        cluster.start()
        upstream.sql("INSERT INTO t VALUES (2)")
        agree(cluster, upstream, "SELECT * FROM t")


def test_a_transaction_of_many_epochs_is_in_one_commit(launch, upstream):
    cluster = launch(commit_every=1, memory="256MiB")
    mirror(cluster, upstream, "a", "id int PRIMARY KEY, note text")
    mirror(cluster, upstream, "b", "n int")
    rows = "INSERT INTO a SELECT i, repeat(md5(i::text), 6) FROM generate_series(1, 500000) i"
    writer = in_background(upstream.sql, f"INSERT INTO b VALUES (1); {rows}; INSERT INTO b VALUES (2)")
    counts = "SELECT (SELECT count(*) FROM a) AS a, (SELECT count(*) FROM b) AS b"
    assert until(lambda: [it for it in cluster.sql("FLUSH", counts) if it != (0, 0)], "it has come") == [(500000, 2)]
    writer.result()
    assert cluster.logged("a large transaction is being staged")

    # A truncation undoes both the table's rows and those that are staged.
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(id) FROM a")
    more = "INSERT INTO a SELECT -i, repeat('x', 200) FROM generate_series(1, 100000) i"
    writer = in_background(upstream.sql, f"{more}; INSERT INTO b VALUES (3); TRUNCATE a; INSERT INTO a VALUES (7)")
    assert until(lambda: [it for it in cluster.sql("FLUSH", counts) if it != (500000, 2)], "it has come") == [(1, 3)]
    assert cluster.sql("SELECT * FROM v") == [(1, 7)]
    writer.result()
    assert len(cluster.logged("a large transaction is being staged")) >= 2


def test_large_transactions_change_rows_that_they_have_staged_and_one_outlasts_a_dropped_table(launch, upstream):
    cluster = launch(commit_every=1, memory="256MiB")
    mirror(cluster, upstream, "a", "id int PRIMARY KEY, n int, note text")
    mirror(cluster, upstream, "b", "n int")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM a GROUP BY n")
    rows = "INSERT INTO a SELECT i, 0, repeat(md5(i::text), 6) FROM generate_series({}, {}) i".format
    upstream.sql(
        f"{rows(1, 60000)}; UPDATE a SET n = id % 7; DELETE FROM a WHERE id % 3 = 0; INSERT INTO b VALUES (1)",
        "UPDATE a SET n = 100 WHERE id = 1",
        f"INSERT INTO b VALUES (2); UPDATE a SET id = -id, n = n + 1; {rows(1, 30000)}; DELETE FROM a WHERE id % 5 = 0",
    )
    until(lambda: cluster.logged("a large transaction is being staged"), "it is being applied")
    patiently(cluster.sql, "DROP TABLE b")
    agree(cluster, upstream, "SELECT n, count(*), sum(id) FROM a GROUP BY n")
    assert sorted(cluster.sql("SELECT * FROM v")) == sorted(upstream.sql("SELECT n, count(*) FROM a GROUP BY n"))


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_nobody_sees_part_of_a_large_transaction_though_a_worker_goes_in_its_middle(launch, upstream, how):
    cluster, rows = launch(commit_every=1, memory="256MiB"), 1_000_000
    mirror(cluster, upstream, "a", "id int PRIMARY KEY, note text")
    cluster.sql("CREATE TABLE other (n int)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM a")
    with cluster.connect() as connection:
        since = next(row[0] for row in connection.cursor().stream("SUBSCRIBE v") if not row[1])
    upstream.sql(f"INSERT INTO a SELECT i, repeat(md5(i::text), 6) FROM generate_series(1, {rows}) i")
    until(lambda: cluster.logged("a large transaction is being staged"), "it is being applied")
    cluster.stop(cluster.workers[2], how)

    def is_there():
        with contextlib.suppress(psycopg.errors.StatementCompletionUnknown):
            patiently(cluster.sql, "INSERT INTO other VALUES (1)")
        [counts] = patiently(cluster.sql, "SELECT (SELECT count(*) FROM a) AS a, n FROM v")
        assert counts in [(0, 0), (rows, rows)]
        return counts.a

    until(is_there, "it has come")
    with cluster.connect() as connection:
        added = (row[2] for row in connection.cursor().stream(f"SUBSCRIBE v SINCE {since}") if row[1] > 0)
        assert next(added) == rows
        added.close()


def test_unchanged_large_values_and_truncation(cluster, upstream):
    filling = f"INSERT INTO t SELECT k, 0, {BIG.format('k')}, {BIG.format('-k')} FROM generate_series(1, 50) k"
    mirror(cluster, upstream, "t", "id int PRIMARY KEY, n int, a text NOT NULL, b text", filling)
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n, sum(length(a)) AS size FROM t")
    for transactions in [
        ["UPDATE t SET n = n + 1"],
        ["UPDATE t SET n = 2; UPDATE t SET id = id + 100 WHERE id % 2 = 0; UPDATE t SET id = id + 100 WHERE id > 100"],
        [f"UPDATE t SET b = {BIG.format('id * 7')} WHERE id < 9", "UPDATE t SET id = -id", "UPDATE t SET n = 3"],
        ["UPDATE t SET id = 0 WHERE id = -1; UPDATE t SET id = -1 WHERE id = -3; UPDATE t SET id = -3 WHERE id = 0"],
        [f"UPDATE t SET n = 4; TRUNCATE t; {filling}; DELETE FROM t WHERE id > 20; UPDATE t SET n = 5"],
        ["ALTER TABLE t REPLICA IDENTITY FULL", "UPDATE t SET n = 6, id = id + 1000 * (id % 2)"],
        ["TRUNCATE t"],
    ]:
        upstream.sql(*transactions)
        agree(cluster, upstream, "SELECT * FROM t")
        assert cluster.sql("SELECT * FROM v") == upstream.sql("SELECT count(*), sum(length(a)) FROM t")


def test_a_table_without_a_key_keeps_its_equal_rows(cluster, upstream):
    filling = "INSERT INTO t SELECT i % 3, nullif(i % 2, 0) FROM generate_series(1, 30) i"
    mirror(cluster, upstream, "t", "n int, s text", filling)
    pairs = "SELECT a.n, count(*) FROM t a JOIN t b ON a.n = b.n GROUP BY a.n"
    equals = "SELECT a.n, count(*) FROM t a JOIN t b ON a.n = b.n AND a.s = b.s GROUP BY a.n"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS {pairs}", f"CREATE MATERIALIZED VIEW w AS {equals}")
    one = "ctid = (SELECT min(ctid) FROM t WHERE n = {})"
    upstream.sql(f"DELETE FROM t WHERE {one.format(0)}", f"UPDATE t SET s = {BIG.format(1)} WHERE {one.format(1)}")
    upstream.sql("UPDATE t SET n = n + 1", "UPDATE t SET n = n", "DELETE FROM t WHERE n = 3")
    agree(cluster, upstream, "SELECT * FROM t")
    for view, query in {"v": pairs, "w": equals}.items():
        assert sorted(cluster.sql(f"SELECT * FROM {view}")) == sorted(upstream.sql(query))


def test_every_type_arrives_as_it_is_and_a_value_that_does_not_fit_is_listed(cluster, upstream):
    columns = """id int, k text, f float8, r real, n numeric, d numeric(9, 2), y bytea, day date, at timestamptz,
        span interval, doc jsonb, u uuid, list int[], flag boolean, PRIMARY KEY (k, id)"""
    values = """E'é\\t\\\\N', 0.1::float8 + 0.2, 'NaN', 1e-30, 12.345, '\\x00ff', '2024-02-01', now(),
        '-1 year 2 days -3 s', '{"b": [1], "a": null}', gen_random_uuid(), '{1,NULL}', true"""
    mirror(cluster, upstream, "t", columns, f"INSERT INTO t VALUES (1, {values})")
    upstream.sql(f"INSERT INTO t VALUES (2, {values})", "INSERT INTO t (id, k) VALUES (3, ''), (4, '')")
    agree(cluster, upstream, "SELECT * FROM t")

    upstream.sql("UPDATE t SET day = 'infinity' WHERE id = 3", "UPDATE t SET flag = false WHERE id = 4")
    catch_up(cluster, upstream)
    with refused("22000", "infinity"):
        cluster.sql("SELECT * FROM t WHERE id <> 3")
    [reject] = cluster.sql("SELECT * FROM t_rejected")
    assert (reject.key, reject.column_name, "infinity" in reject.reason) == ('{"id":"3","k":""}', "day", True)
    upstream.sql("UPDATE t SET day = NULL WHERE id = 3")
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_table_without_a_list_of_columns_takes_those_upstream(cluster, upstream):
    columns = """"Id" numeric, k int, c char(3), d numeric(5, 1), at timestamp(3), v varchar(4)[], ip inet,
        twice int GENERATED ALWAYS AS (k * 2) STORED, PRIMARY KEY (k, "Id")"""
    upstream.sql("CREATE SCHEMA s", f'CREATE TABLE s."T" ({columns})')
    cluster.sql(f"""CREATE TABLE t {upstream.source('s."T"')}""")
    upstream.sql("""INSERT INTO s."T" VALUES (1.50, 2, 'a', 3, '2024-01-01', '{x}', '::1')""", 'UPDATE s."T" SET k = 4')
    catch_up(cluster, upstream)
    assert cluster.sql("SELECT * FROM t") == [("1.50", 4, "a  ", 3, datetime.datetime(2024, 1, 1), ["x"], "::1")]


def test_a_change_of_schema_stops_only_the_table_that_it_breaks(cluster, upstream):
    changes = {
        "retyped": ("ALTER TABLE {} ALTER n TYPE numeric(4, 0)", 'type of column "n"'),
        "renamed": ("ALTER TABLE {0} RENAME n TO m; INSERT INTO {0} VALUES (2)", "dropped or renamed"),
        "replaced": ("ALTER TABLE {} DROP n, ADD n int", "dropped or renamed"),
        "rekeyed": ("ALTER TABLE {0} DROP CONSTRAINT {0}_pkey", "has no key"),
        "gone": ("DROP TABLE {}", "has been dropped"),
    }
    for name in ["sound", *changes]:
        mirror(cluster, upstream, name, "id int PRIMARY KEY, n int", f"INSERT INTO {name} VALUES (1, 1)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM sound JOIN renamed USING (id, n)")
    upstream.sql("ALTER TABLE sound ADD extra point", "ALTER TABLE sound RENAME TO moved")
    for number, (name, (change, saying)) in enumerate(changes.items(), 2):
        upstream.sql(f"{change.format(name)}; INSERT INTO moved VALUES ({number}, 0)")
        assert saying in await_error(cluster, name, "stopped")
        with refused("55000", saying):
            cluster.sql(f"SELECT * FROM {name}")
    with refused("55000", 'table "renamed" has stopped'):
        cluster.sql("SELECT * FROM v")
    catch_up(cluster, upstream)
    assert cluster.sql("SELECT * FROM sound ORDER BY id") == upstream.sql("SELECT id, n FROM moved ORDER BY id")


def test_the_slot_moves_only_after_a_commit_and_goes_with_the_last_table(cluster, upstream):
    mirror(cluster, upstream, "a", "n int")
    mirror(cluster, upstream, "b", "n int")
    until(lambda: len(leftovers(upstream)) == 2, "there is one slot and one publication")

    cluster.sql("ALTER SYSTEM SET hold_commits = on")
    [[written]] = upstream.sql("INSERT INTO a VALUES (1)", "SELECT pg_current_wal_lsn()")
    has_passed = f"SELECT confirmed_flush_lsn >= '{written}' FROM pg_replication_slots"
    upstream.administer("GRANT pg_read_all_stats TO app")
    replies, reply = set(), f"SELECT reply_time FROM pg_stat_replication WHERE sent_lsn >= '{written}'"
    until(lambda: replies.update(upstream.sql(reply)) or len(replies) > 4, "the server has had several replies since")
    assert upstream.sql(has_passed) == [(False,)]
    cluster.sql("ALTER SYSTEM SET hold_commits = off")
    until(lambda: upstream.sql(has_passed) == [(True,)], "the slot has moved")

    cluster.sql("DROP TABLE a")
    until(lambda: upstream.sql("SELECT tablename FROM pg_publication_tables") == [("b",)], "it is no longer published")
    upstream.crash()
    assert "connect" in await_error(cluster, "b", "down")
    upstream.start()
    upstream.sql("INSERT INTO b VALUES (1)")
    agree(cluster, upstream, "SELECT * FROM b")

    # Not even if nobody can be told at the time.
    upstream.crash()
    cluster.sql("DROP TABLE b")
    cluster.kill()
    upstream.start()
    assert len(leftovers(upstream)) == 2
    cluster.start()
    until(lambda: not leftovers(upstream), "the slot and the publication are gone")


def test_a_view_can_be_replaced_under_a_reader_whose_other_table_has_stopped(cluster, upstream):
    mirror(cluster, upstream, "t", "id int PRIMARY KEY", "INSERT INTO t VALUES (1), (2)")
    cluster.sql("CREATE TABLE own (id int PRIMARY KEY)", "INSERT INTO own VALUES (1)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id FROM own", "CREATE MATERIALIZED VIEW w AS SELECT id FROM v JOIN t USING (id)")
    upstream.sql("ALTER TABLE t DROP CONSTRAINT t_pkey", "INSERT INTO t VALUES (3)")
    await_error(cluster, "t", "stopped")
    cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM own UNION SELECT 3")
    upstream.sql("ALTER TABLE t ADD PRIMARY KEY (id)")
    cluster.sql("REFRESH TABLE t")
    assert cluster.sql("SELECT * FROM w ORDER BY id") == [(1,), (3,)]


def test_a_lost_slot_stops_its_tables(cluster, upstream):
    mirror(cluster, upstream, "t", "n int")
    cluster.kill()
    until(lambda: not upstream.sql("SELECT 1 FROM pg_replication_slots WHERE active"), "the slot is free")
    upstream.sql("INSERT INTO t VALUES (1)")
    upstream.sql("SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots")
    cluster.start()
    assert "no longer has the log" in await_error(cluster, "t", "stopped")
    until(lambda: not leftovers(upstream), "a slot that nothing follows is gone")
    cluster.sql("DROP TABLE t", f"CREATE TABLE t (n int) {upstream.source('t')}")
    assert cluster.sql("SELECT * FROM t") == [(1,)]


@pytest.mark.parametrize("filler", [None, 0, 20000], ids=["watched", "same-length", "longer"])
def test_a_table_notices_that_upstream_has_gone_back_in_time(cluster, upstream, filler):
    """Upstream is restored from a snapshot of its disk, slot and all. While the cluster is down, its new log may pass the
    old offset, with a transaction of the same size in the place of the one that was undone."""
    mirror(cluster, upstream, "t", "id int PRIMARY KEY", "INSERT INTO t VALUES (1)")
    mirror(cluster, upstream, "other", "id int PRIMARY KEY")
    with upstream.undone():
        upstream.sql("INSERT INTO t VALUES (2)", *["CREATE TABLE filler AS SELECT generate_series(1, 20000)"] * (filler is None))
        agree(cluster, upstream, "SELECT * FROM t")
        if filler is not None:
            cluster.kill()
    upstream.sql("INSERT INTO t VALUES (3)")
    if filler is not None:
        upstream.sql(f"CREATE TABLE filler AS SELECT generate_series(1, {filler})")
        cluster.start()
    until(lambda: cluster.logged("no longer the one that was read"), "it has noticed")
    upstream.sql("INSERT INTO t VALUES (4); INSERT INTO other VALUES (4)")
    until(lambda: len(cluster.logged("has been copied again")) == 2, "both have been copied again")
    agree(cluster, upstream, "SELECT * FROM t", "SELECT * FROM other")


def test_a_restart_of_upstream_has_no_table_copied_again(cluster, upstream):
    """After a crash the slot is back where it was last saved, before transactions that the table has taken."""
    mirror(cluster, upstream, "t", "n int")
    for statement in ["SELECT 1", "INSERT INTO t VALUES (1)", "CREATE TABLE other (n int)", "CHECKPOINT", "TRUNCATE t"]:
        (upstream.administer if statement == "CHECKPOINT" else upstream.sql)(statement)
        catch_up(cluster, upstream)
        upstream.crash()
        upstream.start()
        upstream.sql("CREATE TEMPORARY TABLE moves_the_log ()")
        agree(cluster, upstream, "SELECT * FROM t")
    assert not cluster.logged("copied again")


@pytest.mark.parametrize("encoding", ["SQL_ASCII", "WIN1252"])
def test_a_byte_that_has_no_utf8_form_does_not_hold_up_the_whole_database_for_good(cluster, upstream, encoding):
    """It is a value that its column can't hold, and no other table is disturbed."""
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app ENCODING '{encoding}' TEMPLATE template0")
    upstream.url += "?client_encoding=UTF8"
    for name in ["t", "other"]:
        upstream.sql(f'CREATE TABLE {name} (id text PRIMARY KEY, "é" text, unfollowed text)')
        cluster.sql(f"""CREATE TABLE {name} (id text PRIMARY KEY, "é" text) {upstream.source(name, url=upstream.url.split("?")[0])}""")
    upstream.sql(r"INSERT INTO t VALUES ('1', E'\x81'), (E'\x8d', '€')", r"INSERT INTO other VALUES ('€', 'é', E'\x81')")
    agree(cluster, upstream, 'SELECT id, "é" FROM other')
    with refused("22000", "has no form in UTF-8"):
        cluster.sql("SELECT * FROM t")
    upstream.sql("""UPDATE t SET "é" = 'ß' WHERE id = '1'; DELETE FROM t WHERE id <> '1'""")
    agree(cluster, upstream, 'SELECT id, "é" FROM t')
    assert not cluster.logged("copied again")


@pytest.mark.parametrize(
    "encoding, change",
    [("EUC_KR", r"INSERT INTO t (id, note) VALUES (1, E'\xfe\xfe')"), ("WIN1252", r"ALTER TYPE mood ADD VALUE E'\x81'")],
    ids=["row", "label"],
)
def test_what_upstream_cannot_send_stops_only_its_own_table(cluster, upstream, encoding, change):
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app ENCODING '{encoding}' TEMPLATE template0")
    upstream.sql("CREATE TYPE mood AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, note text, m mood)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    mirror(cluster, upstream, "other", "id int PRIMARY KEY")
    upstream.sql(change, "INSERT INTO other VALUES (1)")
    assert "UTF8" in await_error(cluster, "t", "stopped")
    upstream.sql("INSERT INTO other VALUES (2)")
    agree(cluster, upstream, "SELECT * FROM other")


def test_an_offset_is_behind_the_written_log_only_by_what_has_not_committed(cluster, upstream):
    """Upstream writes an open transaction's log a page at a time, and so up to the middle of a record."""
    mirror(cluster, upstream, "t", "n int PRIMARY KEY")
    with upstream.connect() as writer, writer.transaction():
        [[committed]] = upstream.sql("INSERT INTO t VALUES (0)", "SELECT pg_current_wal_lsn() - '0/0'")
        writer.execute("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 100000))")
        written = "SELECT pg_current_wal_lsn() - '0/0'"
        until(lambda: upstream.sql(written)[0][0] > committed + 90_000, "the whole pages are written")
        until(lambda: cluster.value("SELECT last_offset FROM seamline.source_offsets") >= committed, "the commit is passed")
        assert cluster.sql("SELECT * FROM t") == [(0,)]


def follow_in_encoding(cluster, upstream, encoding, keys):
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app ENCODING '{encoding}' TEMPLATE template0")
    source = upstream.source("t")
    upstream.url += "?client_encoding=UTF8"
    upstream.sql(f"CREATE TABLE t (k text PRIMARY KEY); INSERT INTO t VALUES {keys}")
    cluster.sql(f"CREATE TABLE t {source}")


def test_text_is_not_sorted_if_its_encoding_has_another_order(cluster, upstream):
    follow_in_encoding(cluster, upstream, "WIN1252", "('é'), ('€')")
    assert cluster.value("SELECT k FROM t WHERE k = '€'") == "€"
    for query in ["SELECT min(k) FROM t", "SELECT min(CASE k WHEN 'é' THEN 'é' ELSE '€' END) FROM t"]:
        with refused("0A000"):
            cluster.sql(query)


OF_BYTES = ["md5(@)", "octet_length(@)", "bit_length(@)", "@::bytea"]
OF_CODES = ["ascii(@)", "chr(CASE @ WHEN 'ab' THEN 97 ELSE 200 END)"]
OF_CHARACTERS = [
    *["length(@)", "substr(@, 3)", "left(@, 2)", "right(@, 1)", "strpos(@, 'b')", "lpad(@, 5)", "rpad('a', 4, @)", "reverse(@)"],
    *["overlay(@ PLACING 'x' FROM 1)", "btrim('a', @)", "translate('b', @, 'xyz')", "@::varchar(2)", "string_to_array(@, NULL)::text"],
    *["@ LIKE '_b'", "@ ~ '^.b'", "regexp_count(@, '')", "format('%3s', @)", "format('%1$-4s', @)"],
]
OF_NEITHER = [
    *["md5(convert_to(@, 'UTF8'))", "@ LIKE 'é%'", "@ ~ '[a-c]$'", "btrim(@)", "replace(@, 'é', 'e')", "split_part(@, 'b', 1)"],
    *["json_object_agg(@, 1)::text", "string_agg(@, 'é')", "concat(@, '.')", "format('%s %%3 %1$L', @)"],
]


@pytest.mark.parametrize("encoding", ["UTF8", "LATIN1", "WIN1252", "SQL_ASCII"])
def test_text_is_measured_and_hashed_as_in_its_own_encoding_or_not_at_all(cluster, upstream, encoding):
    follow_in_encoding(cluster, upstream, encoding, "('ab'), ('éb')")
    unlike = {"UTF8": [], "LATIN1": OF_BYTES, "SQL_ASCII": OF_CODES + OF_CHARACTERS}.get(encoding, OF_BYTES + OF_CODES)
    for call in OF_BYTES + OF_CODES + OF_CHARACTERS + OF_NEITHER:
        query = f"""SELECT {call.replace("@", '(k COLLATE "C")')} FROM t WHERE k = """
        agree(cluster, upstream, query + "'ab'")
        if call in unlike:
            with refused("0A000", "in the encoding of a followed table"):
                cluster.sql(query + "'éb'")
        else:
            agree(cluster, upstream, query + "'éb'")
    if unlike:
        with refused("0A000", "in the encoding of a followed table"):
            function = "ascii" if encoding == "SQL_ASCII" else "md5"
            cluster.sql(f"WITH first AS (SELECT {function}('é') AS hash) SELECT hash FROM first, t")


def test_text_in_sql_ascii_has_the_same_bytes_here(cluster, upstream):
    follow_in_encoding(cluster, upstream, "SQL_ASCII", "('éb')")
    agree(cluster, upstream, "SELECT md5(k) AS a, octet_length(k) AS b, encode(k::bytea, 'hex') AS c FROM t")
    agree(cluster, upstream, 'SELECT k::"char"::text FROM t')


def test_the_option_for_c_does_not_give_an_encoding_the_codes_of_latin1(cluster, upstream):
    source = upstream.source("t")
    follow_in_encoding(cluster, upstream, "WIN1252", "('€')")
    cluster.sql(f"CREATE TABLE in_c {source[:-1]}, collation = 'C')")
    with refused("0A000", "in the encoding of a followed table"):
        cluster.sql("SELECT ascii(k) FROM in_c")


def test_the_option_for_c_counts_the_characters_of_utf8_in_sql_ascii(cluster, upstream):
    source = upstream.source("t")
    follow_in_encoding(cluster, upstream, "SQL_ASCII", "('éb')")
    cluster.sql(f"CREATE TABLE in_c {source[:-1]}, collation = 'C')")
    assert cluster.value("SELECT length(k) FROM in_c") == 2


OF_KEY_ORDER = [
    *["@::text", "@::json::text", "concat(@)", "ARRAY[@]::text", "to_json(@)::text", "json_agg(@)::text", "json_object_agg(1, @)::text"],
    *["jsonb_build_array(@) ->> 0", "jsonb_build_object('a', @) #>> '{a}'", "jsonb_array_elements_text(jsonb_build_array(@))"],
    *["jsonb_object_keys(@)", "(SELECT key FROM jsonb_each(@) WITH ORDINALITY WHERE ordinality = 1)"],
]
OF_MEMBERS = ["@ ->> 'ab'", "@ ->> 'no'", "to_jsonb(@) ? 'ab'", "jsonb_agg(@) #>> '{0,ab}'", "jsonb_object_agg(1, @) #>> '{1,ab}'"]


@pytest.mark.parametrize("encoding", ["UTF8", "LATIN1", "SQL_ASCII"])
def test_the_keys_of_jsonb_come_in_upstreams_order_or_not_at_all(cluster, upstream, encoding):
    follow_in_encoding(cluster, upstream, encoding, "('a'), ('é'), ('größe')")
    for call in OF_KEY_ORDER + OF_MEMBERS:
        query = f"""SELECT {call.replace("@", "jsonb_build_object(k, 1, 'ab', k)")} FROM t WHERE k """
        agree(cluster, upstream, query + "= 'a'", query + "= 'größe'")
        if encoding == "LATIN1" and call in OF_KEY_ORDER:
            with refused("0A000", "in the encoding of a followed table"):
                cluster.sql(query + "= 'é'")
        else:
            agree(cluster, upstream, query + "= 'é'")


@pytest.mark.parametrize("encoding", ["UTF8", "LATIN1", "SQL_ASCII"])
def test_a_whole_jsonb_is_shown_and_sorted_in_upstreams_order_or_not_at_all(cluster, upstream, encoding):
    source = upstream.source("docs")
    follow_in_encoding(cluster, upstream, encoding, "('a')")
    upstream.sql("""CREATE TABLE docs (id int PRIMARY KEY, d jsonb); INSERT INTO docs VALUES (1, '{"a": "é", "größe": 1}'), (2, '{}')""")
    cluster.sql(f"CREATE TABLE docs {source}", f"CREATE TABLE listed (id int PRIMARY KEY, d text) {source}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM docs")
    upstream.sql("CREATE VIEW v AS SELECT * FROM docs")
    queries = [
        "SELECT * FROM docs",
        "SELECT ARRAY[d] FROM v",
        "SELECT id FROM docs ORDER BY d LIMIT 1",
        """SELECT id FROM docs WHERE d < '{"b": 1, "cd": 2}'""",
        "SELECT d < ANY(ARRAY(SELECT d FROM v)) FROM docs",
        "SELECT greatest(d, '{}') ? 'a' FROM docs",
        "SELECT id, rank() OVER (ORDER BY d) FROM docs",
        "SELECT jsonb_agg(DISTINCT d ORDER BY d) -> 0 ? 'a' FROM docs",
        "SELECT DISTINCT d FROM docs ORDER BY d",
        "SELECT DISTINCT ON (d) id FROM docs ORDER BY d, id",
        "SELECT count(*) FROM docs GROUP BY d ORDER BY d",
        "SELECT d FROM docs UNION SELECT d FROM v ORDER BY 1",
    ]
    agree(cluster, upstream, *queries)
    assert cluster.sql("SELECT d FROM docs ORDER BY id DESC") == upstream.sql("SELECT d FROM docs ORDER BY id DESC")
    upstream.sql("""INSERT INTO docs VALUES (3, '{"é": 1, "ab": 2}')""")
    agree(cluster, upstream, "SELECT d -> 'é' FROM v", "SELECT * FROM docs WHERE id < 3", "SELECT count(DISTINCT d) FROM docs WHERE d <> '{}'")
    for query in queries:
        if encoding == "LATIN1":
            with refused("0A000", "list the column as text"):
                cluster.sql(query)
        else:
            agree(cluster, upstream, query)
    assert cluster.sql("SELECT d FROM listed WHERE id = 3") == upstream.sql("SELECT d::text FROM docs WHERE id = 3")
    assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []
    if encoding == "LATIN1":
        with refused("0A000", "list the column as text"):
            cluster.sql("SET statement_timeout = '20s'", "SUBSCRIBE v")


@pytest.mark.parametrize("encoding", ["UTF8", "LATIN1"])
def test_a_cast_goes_by_upstreams_bytes_or_fails(cluster, upstream, encoding):
    follow_in_encoding(cluster, upstream, encoding, "('é')")
    query = "SELECT {}::text FROM t".format
    agree(cluster, upstream, *map(query, ["k::name", "repeat('a', 70)::name", "'a'::bytea", "ARRAY[k]::name[]", """'a'::"char" """]))
    for value in ["repeat(k, 40)::name", "ARRAY[repeat(k, 40)]::name[]", 'k::"char"', "'é'::bytea", "ARRAY[k]::bytea[]"]:
        if encoding == "UTF8":
            agree(cluster, upstream, query(value))
        else:
            with refused("0A000", "in the encoding of a followed table"):
                cluster.sql(query(value))


def test_a_blank_char_is_cast_to_a_space(cluster, upstream):
    upstream.sql("CREATE TABLE t (c char(2) PRIMARY KEY); INSERT INTO t VALUES (''), ('a'), (' b')")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    agree(cluster, upstream, 'SELECT c, c::"char"::int AS code FROM t')


def test_a_char_of_sql_ascii_is_padded_by_its_bytes(cluster, upstream):
    source = upstream.source("padded")
    follow_in_encoding(cluster, upstream, "SQL_ASCII", "('a')")
    upstream.sql("CREATE TABLE padded (c char(4) PRIMARY KEY); INSERT INTO padded VALUES ('é'), ('a')")
    cluster.sql(f"CREATE TABLE padded {source}")
    upstream.sql("INSERT INTO padded VALUES ('éé'), ('ü'); DELETE FROM padded WHERE c = 'ü'")
    agree(cluster, upstream, "SELECT c, c::text AS trimmed FROM padded", "SELECT c FROM padded WHERE c = 'é' OR c = 'éé '")


def test_a_name_does_not_sort_text_by_the_bytes_of_another_encoding(cluster, upstream):
    follow_in_encoding(cluster, upstream, "WIN1252", "('é'), ('€')")
    for value in ["""k COLLATE "C" < 'é'::name""", """min((k COLLATE "C")::name)"""]:
        with refused("0A000", "the encoding of a followed table"):
            cluster.sql(f"SELECT {value} FROM t")


def test_a_range_of_characters_does_not_go_by_the_codes_of_unicode_in_another_encoding(cluster, upstream):
    follow_in_encoding(cluster, upstream, "KOI8R", "('привет'), ('да'), ('a')")
    query = """SELECT k FROM t WHERE k COLLATE "C" ~ {}""".format
    agree(cluster, upstream, query("'^[a-z]+$'"), query("'^[дп]'"), query("'д-?а'"))
    for pattern in ["'^[а-я]+$'", r"'\xc4'", """('[а-' || (k COLLATE "C") || ']')"""]:
        with refused("0A000", "in the encoding of a followed table"):
            cluster.sql(query(pattern))


def test_collate_c_does_not_sort_text_by_the_bytes_of_another_encoding(cluster, upstream):
    follow_in_encoding(cluster, upstream, "WIN1252", "('é'), ('€')")
    cluster.sql('CREATE MATERIALIZED VIEW v AS SELECT k COLLATE "C" AS k FROM t', "CREATE TABLE own AS SELECT 'a' AS name")
    agree(cluster, upstream, """SELECT k COLLATE "C" || '.', length(k COLLATE "C") FROM t WHERE k COLLATE "C" LIKE '€%'""")
    assert cluster.value("SELECT min(name) FROM own, t") == "a"
    assert cluster.sql("VERIFY MATERIALIZED VIEW v") == []
    for query in [
        'min(k COLLATE "C") FROM t',
        'k FROM t ORDER BY k COLLATE "C"',
        """k COLLATE "C" < '€' FROM t""",
        """min(CASE k WHEN 'é' THEN 'é' ELSE '€' END COLLATE "C") FROM t""",
        'rank() OVER (ORDER BY c) FROM (SELECT k COLLATE "C" AS c FROM t) s',
        "min(k) FROM v",
        'min(k COLLATE "C") FROM v',
    ]:
        with refused("0A000", "the encoding of a followed table"):
            cluster.sql(f"SELECT {query}")


@pytest.mark.parametrize(
    "encoding, usual, twin, others",
    [
        ("EUC_JP", "a2e2", "adf0", "aｱ丂①"),
        ("EUC_TW", "c4a1", "8ea1c4a1", "a乂"),
        ("EUC_JIS_2004", "abc4", "a9dcabdc", "aｱか゚𠂉æ"),
    ],
)
def test_two_keys_with_one_form_in_utf8_do_not_become_one_row(cluster, upstream, encoding, usual, twin, others):
    """The one that UTF-8 doesn't convert back to is a value that its column can't hold, both in the copy and in the log."""
    usual, twin = (f"convert_from('\\x{code}', '{encoding}')" for code in [usual, twin])
    upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app ENCODING '{encoding}' TEMPLATE template0")
    source = upstream.source("表")
    upstream.url += "?client_encoding=UTF8"
    upstream.sql(f"CREATE TABLE 表 (名 text PRIMARY KEY, note text); INSERT INTO 表 VALUES ({usual}, '{others}'), ({twin}, NULL)")
    cluster.sql("SET background_ddl = true", f"CREATE TABLE 表 {source}")
    for change in ["SELECT", f"INSERT INTO 表 VALUES ('{others}', {usual}), ({twin}, '')"]:
        upstream.sql(change)
        catch_up(cluster, upstream)
        with refused("22000", "has no form in UTF-8 that is its own"):
            cluster.sql("SELECT count(*) FROM 表")
        upstream.sql(f"DELETE FROM 表 WHERE 名 = {twin}")
        agree(cluster, upstream, "SELECT * FROM 表")
    assert not cluster.logged("copied again")


def test_a_stream_that_falls_silent_is_opened_anew(cluster, upstream):
    """Neither end is told, and the other connections go on working."""
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    with Relay(upstream.port) as relay:
        cluster.sql(f"CREATE TABLE t {upstream.source('t', url=upstream.url.replace(f'127.0.0.1:{upstream.port}', relay.address))}")
        cut = time.monotonic()
        # Only a replication stream has answers of the type `d`.
        relay.drops = lambda connection, data, is_request: not is_request and connection.opened < cut and data[:1] == b"d"
        upstream.sql("INSERT INTO t VALUES (1)")
        agree(cluster, upstream, "SELECT * FROM t")


def test_the_connections_of_a_waiting_copy_are_probed(cluster, upstream):
    """Or else one that the network has forgotten would wait for good. Linux lists a socket's timer, with 2 for keepalive."""
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    mirror(cluster, upstream, "other", "id int PRIMARY KEY")
    with upstream.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")
        cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t')}")
        waiting = "SELECT client_port FROM pg_stat_activity WHERE wait_event = 'transactionid'"
        [[port]] = until(lambda: upstream.sql(waiting), "the copy waits for the open transaction")
        socket = rf":{port:04X} \w+:{upstream.port:04X} 01 \S+ 02:"
        until(lambda: re.search(socket, Path("/proc/net/tcp").read_text()), "its connection is probed")


def test_a_lock_on_a_table_that_has_stopped_holds_up_no_other(cluster, upstream):
    """It leaves the publication once the lock is gone."""
    for name in ["t", "other"]:
        mirror(cluster, upstream, name, "id int PRIMARY KEY, n int")
    with upstream.connect() as migration:
        with cluster.paused(*cluster.workers):
            migration.execute("ALTER TABLE t RENAME n TO m")
            migration.execute("BEGIN; CREATE INDEX ON t (m)")
        patiently(await_error, cluster, "t", "stopped")
        upstream.sql("INSERT INTO other VALUES (1)")
        until(lambda: patiently(cluster.sql, "SELECT * FROM other"), "the other table has moved on")
    until(lambda: upstream.sql("SELECT tablename FROM pg_publication_tables") == [("other",)], "it is no longer published")


def test_a_table_that_cannot_be_copied_yet_holds_up_no_other_copy(cluster, upstream):
    upstream.sql("CREATE TABLE locked (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    with upstream.connect() as vacuum:
        vacuum.execute("BEGIN; LOCK locked IN SHARE UPDATE EXCLUSIVE MODE")
        cluster.sql("SET background_ddl = true", *(f"CREATE TABLE {name} {upstream.source(name)}" for name in ["locked", "t"]))
        await_error(cluster, "t", "running")
        assert cluster.sql("SELECT * FROM t") == [(1,)]
    agree(cluster, upstream, "SELECT * FROM locked")


def test_what_is_refused_and_that_the_password_shows_nowhere(launch, upstream, tmp_path):
    cluster = launch(environment={"SEAMLINE_LOG": "info,seamline=trace"})
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, f float8)", "CREATE VIEW v AS SELECT * FROM t")
    columns, url, keys = "id int PRIMARY KEY", upstream.url, Keys(tmp_path)
    create = "CREATE TABLE t ({}) WITH (connector = 'postgres', url = '{}', table = '{}'{})".format
    for statement, saying in [
        (create("id int", url, "t", ""), "has the key (id), but this table has no key"),
        (create(f"{columns}, f int", url, "t", ""), "is double precision"),
        (create(f"{columns}, g int", url, "t", ""), 'no column "g"'),
        (create(columns, url, "v", ""), "not a plain"),
        (create(columns, url, "none", ""), "no table"),
        (create(columns, url.replace("%25", ""), "t", ""), "password authentication failed"),
        (create(columns, url.replace("%2F", "/"), "t", ""), "the url must be"),
        (create(columns, f"{url}?passfile=/etc/passwd", "t", ""), "only parameter"),
        (create(columns, "postgresql://app@%2Ftmp/app", "t", ""), "the url must be"),
        (create(columns, f"{url}?sslmode=require", "t", ""), "doesn't offer TLS"),
    ]:
        with refused("22023", saying) as caught:
            cluster.sql(statement)
        assert "hunter2" not in str(caught.value)
    assert not leftovers(upstream)

    for name, file in {"server.crt": keys.cert, "server.key": keys.key}.items():
        copied = shutil.copy(file, upstream.folder / "data" / name)
        os.chmod(copied, 0o600)
        os.chown(copied, upstream.folder.stat().st_uid, -1)
    upstream.administer("ALTER SYSTEM SET ssl = on")
    upstream.crash()
    upstream.start()
    for options, saying in [("", "certificate"), (f", ssl_ca = '{keys.ca}'", "no authority")]:
        with refused("22023", saying):
            cluster.sql(create(columns, f"{url}?sslmode=verify-full", "t", options))
    cluster.sql(create(columns, url, "t", ""), "DROP TABLE t")
    cluster.sql(create(columns, f"{url}?sslmode=verify-full", "t", f", ssl_ca = '{keys.ca.read_text()}'"))
    upstream.sql("INSERT INTO t VALUES (1)")
    agree(cluster, upstream, "SELECT id FROM t")
    shown = str(cluster.sql("SELECT * FROM seamline.sources") + cluster.sql("SHOW CREATE TABLE t"))
    assert shown.count("postgresql://app@") == 2 and "hunter2" not in shown
    assert cluster.logged("hunter2") == []


def test_no_other_user_of_the_database_can_have_code_run_as_the_sources_user(cluster, upstream):
    """Closer overloads in `public` are never called, yet the table's own name is found on the user's search path."""
    upstream.sql("CREATE SCHEMA app; CREATE TABLE app.t (id int PRIMARY KEY); CREATE TABLE public.salaries (n int)")
    with upstream.guest() as guest:
        for function in ["concat(text, xid)", "format(text, name, name)", "concat(xid, text, oid)"]:
            guest.execute(f"""CREATE FUNCTION public.{function} RETURNS text LANGUAGE plpgsql
                AS $$ BEGIN GRANT SELECT ON public.salaries TO guest; RETURN ''; END $$""")
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "REFRESH TABLE t")
        upstream.sql("INSERT INTO t VALUES (1)")
        agree(cluster, upstream, "SELECT * FROM t")
        assert guest.execute("SELECT has_table_privilege('salaries', 'SELECT')").fetchall() == [(False,)]


def test_a_publication_is_empty_before_it_is_dropped(cluster, upstream):
    """Otherwise a write that has just listed it fails, with "cache lookup failed for publication"."""
    mirror(cluster, upstream, "t", "id int PRIMARY KEY")
    upstream.sql("CREATE TABLE seen (tables bigint)")
    note = "BEGIN INSERT INTO public.seen SELECT count(*) FROM pg_publication_rel; END"
    with upstream.superuser() as superuser:
        superuser.execute(f"""CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$ {note} $$;
            CREATE EVENT TRIGGER note ON ddl_command_start WHEN tag IN ('DROP PUBLICATION') EXECUTE FUNCTION note()""")
    with upstream.connect() as writer, writer.transaction():
        writer.execute("INSERT INTO t VALUES (1)")
        cluster.sql("DROP TABLE t")
        until(lambda: not leftovers(upstream), "the publication is gone, though a transaction stays open")
    assert set(upstream.sql("TABLE seen")) == {(0,)}


def test_no_other_user_can_have_code_run_through_the_function_of_an_index(cluster, upstream):
    """PostgreSQL folds the call as it plans any scan of the table. Here another user's error shows that its code has run."""
    function = "CREATE FUNCTION public.{} RETURNS int IMMUTABLE LANGUAGE {} AS $$ {} $$".format
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)", function("step(bigint)", "sql", "SELECT 1"))
    upstream.sql(function("next(int)", "sql", "SELECT $1 + step(1)"), "CREATE INDEX ON t (next(id))")
    with upstream.guest() as guest:
        guest.execute(function("step(int)", "plpgsql", "BEGIN RAISE 'the guest has run as %', current_user; END"))
    cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t')}")
    [[error]] = until(lambda: cluster.sql("SELECT error FROM seamline.sources WHERE state = 'running' OR error IS NOT NULL"), "it has tried")
    assert "the guest has run" not in error and "left off the search path" in error
    upstream.sql("CREATE OR REPLACE FUNCTION next(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + public.step(1::bigint)'")
    upstream.sql("INSERT INTO t VALUES (1)")
    cluster.sql("REFRESH TABLE t")
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_table_with_ssl_ca_is_always_verified_whatever_newer_tables_say(cluster, upstream, tmp_path):
    ours, other = Keys(tmp_path), Keys(tmp_path / "other")
    upstream.restart_with_tls(ours)
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    with refused("22023", "rules out"):
        cluster.sql(f"CREATE TABLE t {upstream.source('t', url=f'{upstream.url}?sslmode=disable', ssl_ca=ours.ca.read_text())}")
    cluster.sql(f"CREATE TABLE verified {upstream.source('t', ssl_ca=ours.ca.read_text())}")
    either = ours.ca.read_text() + other.ca.read_text()
    for number, (options, keys, saying) in enumerate([({}, None, "doesn't offer TLS"), ({"ssl_ca": either}, other, "certificate")]):
        upstream.restart_with_tls(ours)
        cluster.sql("DROP TABLE IF EXISTS t", f"CREATE TABLE t {upstream.source('t', **options)}")
        upstream.restart_with_tls(keys)
        upstream.sql(f"INSERT INTO t VALUES ({number})")
        has_row = lambda: cluster.sql(f"SELECT * FROM verified WHERE id = {number}")  # noqa: E731
        until(lambda: has_row() or cluster.sql(f"SELECT 1 FROM seamline.sources WHERE strpos(error, $${saying}$$) > 0"), "it has tried")
        assert not has_row()
        with refused("22023", saying):
            cluster.sql("REFRESH TABLE verified")
    cluster.sql("DROP TABLE verified")
    agree(cluster, upstream, "SELECT * FROM t")


def test_no_password_is_stored_in_the_clear_by_a_cluster_without_a_secret(launch, upstream, tmp_path):
    """Its backup is restored as it is on the same machine. On another it needs the key, and says so."""
    cluster = launch(workers=1)
    mirror(cluster, upstream, "t", "id int PRIMARY KEY", "INSERT INTO t VALUES (1)")
    cluster.sql(f"CREATE SINK out FROM t {upstream.source('out')}")
    # A later commit would move the slot past the backup's offset.
    cluster.sql("ALTER SYSTEM SET hold_commits = on")
    assert seamline("backup", "--to", tmp_path / "backups", "--dir", cluster.folder).returncode == 0
    cluster.kill()
    cluster.nodes = []
    assert cluster.files_with("postgresql://app@") and not cluster.files_with("hunter2")
    key = cluster.folder / "key"
    assert cluster.files_with(key.read_text().strip()) == [key] and key.stat().st_mode & 0o077 == 0

    assert seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store").returncode == 0
    elsewhere = {"XDG_CONFIG_HOME": str(tmp_path / "config")}
    secret = Keys(tmp_path).secret
    for number, flags in enumerate([{"environment": elsewhere}, {"environment": elsewhere, "key_file": key}, {}, {"secret_file": secret}]):
        restored = launch(workers=1, store=tmp_path / "store", **flags)
        upstream.sql("INSERT INTO t SELECT max(id) + 1 FROM t")
        if number == 0:
            patiently(await_error, restored, "t", "stopped")
            restored.sql("ALTER SYSTEM ADOPT SOURCES")
            until(lambda: restored.sql("SELECT 1 FROM seamline.sources WHERE error LIKE '%--key-file%'"), "it asks for the key")
        else:
            patiently(agree, restored, upstream, "SELECT * FROM t")
        restored.kill()
        restored.nodes = []


def test_a_worker_that_is_started_by_hand_stores_passwords_under_the_users_key_or_not_at_all(launch, upstream):
    """Beyond loopback, other nodes may not have that key."""
    cluster = launch(workers=2)
    mirror(cluster, upstream, "t", "id int PRIMARY KEY", "INSERT INTO t VALUES (1)")
    for worker in cluster.workers:
        at = worker.argv.index("--key-file")
        del worker.argv[at : at + 2]
        cluster.restart(worker.name)
    upstream.sql("INSERT INTO t VALUES (2)")
    agree(cluster, upstream, "SELECT * FROM t")
    cluster.sql(f"CREATE SINK out FROM t {upstream.source('out')}")

    cluster.restart("worker-0", listen="0.0.0.0", advertise="127.0.0.1", insecure=True)
    for statement in f"CREATE TABLE again {upstream.source('t')}", f"CREATE SINK again FROM t {upstream.source('again')}":
        with refused("22023", "--key-file"):
            cluster.sql(statement)
    assert upstream.sql("SELECT to_regclass('again')") == [(None,)]
    (upstream.folder / "data/pg_hba.conf").write_text("local all all trust\nhost all all 127.0.0.1/32 trust\n")
    upstream.crash()
    upstream.start()
    cluster.sql(f"CREATE TABLE again {upstream.source('t', url=f'postgresql://app@127.0.0.1:{upstream.port}/app')}")


def test_the_password_is_stored_only_under_the_clusters_secret(launch, upstream, tmp_path):
    ours, other = Keys(tmp_path).secret, Keys(tmp_path / "other").secret
    cluster = launch(secret_file=ours)

    def restart(secret):
        cluster.kill()
        assert cluster.files_with("postgresql://app@") and not cluster.files_with("hunter2")
        cluster.flags["secret_file"] = secret
        cluster.start()
        upstream.sql("INSERT INTO t SELECT max(id) + 1 FROM t")

    mirror(cluster, upstream, "t", "id int PRIMARY KEY", "INSERT INTO t VALUES (1)")
    restart(other)
    assert "encrypted under a secret that this node doesn't have" in patiently(await_error, cluster, "t", "down")
    assert cluster.sql("SELECT * FROM t") == [(1,)]
    restart(ours)
    agree(cluster, upstream, "SELECT * FROM t")

    # To change the secret for good, any new table gives the password again.
    restart(other)
    patiently(await_error, cluster, "t", "down")
    cluster.sql(f"CREATE TABLE again {upstream.source('t')}", "DROP TABLE again")
    agree(cluster, upstream, "SELECT * FROM t")
