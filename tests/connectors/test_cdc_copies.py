"""A followed table's copy among recoveries."""

import socket
import threading

from harness import PATIENCE_S, Upstream, patiently, until
from harness.clocks import wrong_clock
from harness.following import agree, await_error
from harness.relay import Relay


def with_a_copy_that_never_ends(stack, launch, is_cut):
    """Each attempt hangs or is cut off, until the relay drops no more. The semaphore counts them."""
    cluster, upstream = launch(workers=1), stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    relay, attempts = stack.enter_context(Relay(upstream.port)), threading.Semaphore(0)

    def drop_the_copy(connection, data, _is_request):
        if is_copy := b"SELECT tableoid" in data:
            attempts.release()
            if is_cut:
                connection.client.shutdown(socket.SHUT_RDWR)
        return is_copy

    relay.drops = drop_the_copy
    url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
    cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t', url=url)}")
    return cluster, upstream, relay, attempts


def test_a_copy_that_keeps_starting_over_says_so_and_ends_once_it_has_time(stack, launch):
    cluster, upstream, relay, attempts = with_a_copy_that_never_ends(stack, launch, is_cut=False)
    for _ in range(4):
        assert attempts.acquire(timeout=PATIENCE_S)
        cluster.kill()
        cluster.start()
    assert attempts.acquire(timeout=PATIENCE_S)
    assert "has been broken off" in await_error(cluster, "t", "down")
    relay.drops = lambda *_: False
    cluster.kill()
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_copy_that_has_kept_starting_over_for_an_hour_stops_its_table(stack, launch, tmp_path):
    cluster, upstream, relay, attempts = with_a_copy_that_never_ends(stack, launch, is_cut=True)
    assert all(attempts.acquire(timeout=PATIENCE_S) for _ in range(9))
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 3700)
    cluster.start()
    assert "has been given up" in patiently(await_error, cluster, "t", "stopped")
    until(lambda: not upstream.sql("SELECT 1 FROM pg_replication_slots"), "the slot is gone")
    relay.drops = lambda *_: False
    cluster.sql("REFRESH TABLE t")
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_table_that_is_created_anew_with_a_new_password_leaves_no_second_slot(stack, launch):
    cluster, upstream = launch(workers=1), stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    [old] = upstream.sql(slots := "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    upstream.set_password("new")
    cluster.sql("DROP TABLE t", f"CREATE TABLE t {upstream.source('t')}")
    until(lambda: old not in upstream.sql(slots), "the old slot is gone")


def test_a_copy_that_a_truncation_has_ended_is_not_held_against_the_next(stack, launch, tmp_path):
    cluster, upstream = launch(workers=1), stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
    relay, cuts, is_truncated = stack.enter_context(Relay(upstream.port)), [], threading.Event()

    def cut_seven_copies_and_truncate(connection, data, _is_request):
        if b"IN ACCESS SHARE MODE" in data and len(cuts) == 7 and not is_truncated.is_set():
            is_truncated.set()
            # The connections that were cut may still have their locks.
            upstream.sql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 't'::regclass")
            upstream.sql("TRUNCATE t; INSERT INTO t VALUES (2, 2)")
        if is_cut := b"SELECT tableoid" in data and len(cuts) < 7:
            cuts.append(connection.client.shutdown(socket.SHUT_RDWR))
        return is_cut

    relay.drops = cut_seven_copies_and_truncate
    url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
    cluster.sql(f"CREATE TABLE t {upstream.source('t', url=url)}")
    assert cluster.sql("SELECT * FROM t") == [(2, 2)]
    cluster.kill()
    cluster.environment |= wrong_clock(tmp_path, 3700)
    cluster.start()
    upstream.sql("ALTER TABLE t ALTER n TYPE bigint", "INSERT INTO t VALUES (3, 3)")
    agree(cluster, upstream, "SELECT * FROM t")
