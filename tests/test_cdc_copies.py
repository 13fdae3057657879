"""A followed table's copy among recoveries."""

import threading

from harness import PATIENCE_S, Upstream
from harness.following import agree, await_error
from harness.relay import Relay


def test_a_copy_that_keeps_starting_over_says_so_and_ends_once_it_has_time(stack, launch):
    cluster, upstream = launch(workers=1), stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    relay, attempts = stack.enter_context(Relay(upstream.port)), threading.Semaphore(0)

    def stall_the_copy(_connection, data, _is_request):
        if is_copy := b"SELECT tableoid" in data:
            attempts.release()
        return is_copy

    relay.drops = stall_the_copy
    url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
    cluster.sql("SET background_ddl = true", f"CREATE TABLE t {upstream.source('t', url=url)}")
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
