"""Seamline neither follows a standby, nor counts as the synchronous standby of a database that it follows."""

import contextlib
import copy
import time

import psycopg
import pytest

from harness import Upstream, in_background, patiently, refused, until
from harness.following import agree, await_error
from harness.postgres import Standby


@pytest.fixture
def upstream(stack):
    upstream = stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CREATE TABLE unfollowed (id int)")
    return upstream


@pytest.fixture
def standby(stack, upstream):
    standby = Standby(upstream)
    standby.start()
    stack.callback(standby.stop)
    return standby


def name_synchronous_standbys(upstream, names):
    upstream.administer(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'", "SELECT pg_reload_conf()")
    time.sleep(1)  # Each of the server's processes takes the setting in its own time.


def streaming(upstream):
    with upstream.superuser() as superuser:
        senders = superuser.execute("SELECT application_name FROM pg_stat_replication WHERE state = 'streaming'")
        return [name for [name] in senders]


def commits_within(seconds, upstream, statement):
    with contextlib.suppress(TimeoutError):
        in_background(upstream.sql, statement).result(seconds)
        return True
    return False


def test_control_a_database_with_a_named_synchronous_standby_is_followed(upstream, standby, cluster):
    name_synchronous_standbys(upstream, "walreceiver")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    assert commits_within(4, upstream, "INSERT INTO t VALUES (2)")
    agree(cluster, upstream, "SELECT id FROM t")


def test_following_does_not_hold_up_commits_where_any_standby_may_be_synchronous(upstream, standby, cluster):
    """After a restart, the first stream to come back would become the synchronous standby."""
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    name_synchronous_standbys(upstream, "*")
    standby.stop()
    upstream.crash()
    upstream.start()
    head_start = time.monotonic() + 15
    until(lambda: streaming(upstream) or time.monotonic() > head_start, "Seamline is back, or stays away")
    standby.start()
    until(lambda: "walreceiver" in streaming(upstream), "the standby is back")
    for id in range(2, 5):
        assert commits_within(4, upstream, f"INSERT INTO t VALUES ({id})")


def test_following_does_not_acknowledge_commits_in_place_of_a_standby(upstream, cluster):
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    name_synchronous_standbys(upstream, "*")
    assert not commits_within(8, upstream, "INSERT INTO unfollowed VALUES (1)")
    assert "names of the real standbys" in await_error(cluster, "t", "down")


@pytest.mark.parametrize("names", ["*", "FIRST 1 (*)", "ANY 1 (walreceiver, *)"])
def test_a_setting_that_comes_to_match_holds_up_no_commit_and_the_table_goes_on_once_it_is_changed(
    upstream, cluster, stack, names
):
    """Seamline's stream is the older, and so the one that the server would prefer."""
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    standby = Standby(upstream)
    standby.start()
    stack.callback(standby.stop)
    until(lambda: "walreceiver" in streaming(upstream), "the standby streams")
    with cluster.paused(*cluster.workers):
        name_synchronous_standbys(upstream, names)
        assert commits_within(4, upstream, "INSERT INTO t VALUES (2)")
    assert "names of the real standbys" in patiently(await_error, cluster, "t", "down")
    name_synchronous_standbys(upstream, "walreceiver")
    agree(cluster, upstream, "SELECT id FROM t")
    assert cluster.value("SELECT * FROM v") == 2
    assert not cluster.logged("is copied again")


def test_a_table_is_refused_for_just_the_settings_that_match_its_stream(upstream, cluster):
    upstream.administer("ALTER SYSTEM SET synchronous_commit = local")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    [own] = until(lambda: streaming(upstream), "Seamline streams")
    for names in ['"*"', "a,*", '2("a""b",*)', 'any 1 (a, "*")', f'a, "{own.upper()}"']:
        name_synchronous_standbys(upstream, names)
        with refused("22023", "names of the real standbys"):
            cluster.sql(f"CREATE TABLE second {upstream.source('t')}")
    name_synchronous_standbys(upstream, 'ANY 1 (seamline, "a*", "a""b")')
    cluster.sql(f"CREATE TABLE second {upstream.source('t')}")
    assert cluster.value("SELECT id FROM second") == 1


def test_a_standby_is_followed_or_refused(upstream, standby, cluster):
    create = f"CREATE TABLE t {upstream.source('t', url=standby.url)}"
    with refused("22023", "have the url lead to its primary"):
        cluster.sql(create)
    standby.promote()
    cluster.sql(create)
    assert cluster.value("SELECT id FROM t") == 1


def test_a_table_waits_while_its_server_is_a_standby(upstream, cluster):
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    upstream.crash()
    (upstream.folder / "data/standby.signal").touch()
    upstream.start()
    until(lambda: "is a standby" in await_error(cluster, "t", "down"), "the table says why it is down")
    upstream.administer("SELECT pg_promote()")
    upstream.sql("INSERT INTO t VALUES (2)")
    agree(cluster, upstream, "SELECT id FROM t")
    assert cluster.value("SELECT * FROM v") == 2


def needs_version_17(upstream):
    if upstream.sql("SELECT current_setting('server_version_num')::int < 170000") == [(True,)]:
        pytest.skip("set POSTGRES_BIN to the programs of PostgreSQL 17 or later")


@pytest.mark.parametrize("setting", ["idle_session_timeout", "transaction_timeout"])
def test_a_copy_outlasts_the_timeouts_of_its_user(upstream, cluster, setting):
    if setting == "transaction_timeout":
        needs_version_17(upstream)
    upstream.administer(f"ALTER ROLE app SET {setting} = '500ms'")
    cluster.sql(f"CREATE TABLE first {upstream.source('t')}")
    with upstream.superuser() as superuser, superuser.transaction():
        superuser.execute("INSERT INTO t VALUES (2)")
        creating = in_background(cluster.sql, f"CREATE TABLE t {upstream.source('t')}")
        time.sleep(2)
    creating.result()
    assert "due to" not in (upstream.folder / "log").read_text().replace("due to administrator", "")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("is_ahead", [False, True])
def test_tables_go_on_after_a_failover_and_are_copied_only_if_they_were_ahead(stack, upstream, cluster, is_ahead):
    needs_version_17(upstream)
    standby = Standby(upstream)
    upstream.settings += ["--hot_standby_feedback=on"]
    standby.start()
    stack.callback(lambda: standby.stop())
    promoted = copy.copy(upstream)
    promoted.port, promoted.url = standby.port, standby.url
    until(
        lambda: upstream.sql("SELECT 1 FROM pg_replication_slots WHERE xmin IS NOT NULL"), "the standby gives feedback"
    )
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE MATERIALIZED VIEW v AS SELECT sum(id) FROM t")
    upstream.sql("CREATE VIEW v AS SELECT sum(id) FROM t; INSERT INTO t VALUES (2)")
    agree(cluster, upstream, "SELECT * FROM v")
    synced = "SELECT 1 FROM pg_replication_slots, t WHERE synced AND NOT temporary AND id = 2"
    with promoted.superuser() as superuser:

        def is_synced():
            upstream.administer("SELECT pg_log_standby_snapshot()")
            with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):  # The standby is behind the slot.
                superuser.execute("SELECT pg_sync_replication_slots()")
            return superuser.execute(synced).fetchall()

        until(is_synced, "the standby has the slot")
    if is_ahead:
        standby.stop()
        upstream.sql("INSERT INTO t VALUES (40)")
        agree(cluster, upstream, "SELECT * FROM v")
    upstream.crash()
    if is_ahead:
        standby.start()
    standby.promote()
    promoted.sql("INSERT INTO t VALUES (500)")
    cluster.sql(f"ALTER TABLE t SET (url = '{standby.url}')")
    promoted.sql("INSERT INTO unfollowed SELECT generate_series(1, 10000); INSERT INTO t VALUES (6000)")
    agree(cluster, promoted, "SELECT * FROM t", "SELECT * FROM v")
    assert bool(cluster.logged("copied again")) == is_ahead
