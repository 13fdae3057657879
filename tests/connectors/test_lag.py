"""A table or a sink has all that is older than its `lag_seconds`."""

import time

import pytest

from harness import Upstream, patiently, until
from harness.following import agree, await_error
from harness.postgres import Standby
from harness.relay import Relay

LAG = "SELECT lag_seconds FROM seamline.sources"


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


@pytest.fixture
def upstream(stack):
    upstream = stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    return upstream


def assert_lag_covers_a_new_row(cluster, upstream):
    upstream.sql("INSERT INTO t VALUES (1)")
    time.sleep(4)
    lag = cluster.value(LAG)
    assert cluster.sql("SELECT * FROM t") == [] and lag > 3.5


def test_a_table_that_upstream_holds_back_for_its_standby_shows_its_lag(stack, cluster, upstream):
    if upstream.sql("SELECT current_setting('server_version_num')::int < 170000") == [(True,)]:
        pytest.skip("set POSTGRES_BIN to the programs of PostgreSQL 17 or later")
    standby = Standby(upstream)
    standby.start()
    stack.callback(standby.stop)
    upstream.administer("ALTER SYSTEM SET synchronized_standby_slots = 'standby'", "SELECT pg_reload_conf()")
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    until(lambda: cluster.sql(f"{LAG} WHERE lag_seconds < 3"), "it keeps up")
    standby.stop()
    assert_lag_covers_a_new_row(cluster, upstream)
    standby.start()
    agree(cluster, upstream, "SELECT * FROM t")
    until(lambda: cluster.sql(f"{LAG} WHERE lag_seconds < 3"), "it keeps up again")


def test_a_table_whose_stream_has_only_keepalives_shows_its_lag(stack, cluster, upstream):
    """That is what a server of any release would send if it held its log back."""
    relay, keepalives = stack.enter_context(Relay(upstream.port)), []

    def note_keepalives(data):
        if data.startswith(b"d\0\0\0\x16k"):
            keepalives.append(data[:23])
        return data

    url = upstream.url.replace(f"127.0.0.1:{upstream.port}", relay.address)
    cluster.sql(f"CREATE TABLE t {upstream.source('t', url=url)}")
    relay.change = note_keepalives
    until(lambda: keepalives and cluster.sql(f"{LAG} WHERE lag_seconds < 3"), "it keeps up")
    relay.change = lambda data: keepalives[0] if data[:3] == b"d\0\0" and data[5] in b"kw" else data
    assert_lag_covers_a_new_row(cluster, upstream)


def test_a_log_that_ends_inside_an_open_transaction_is_no_lag(cluster, upstream):
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    with upstream.connect() as writer, writer.transaction():
        writer.execute("INSERT INTO t SELECT generate_series(1, 1000)")
        time.sleep(5)
        assert cluster.value(LAG) < 4


def test_no_lag_starts_from_zero_after_a_recovery(mock, cluster, upstream):
    mock.create("in", 1)
    cluster.sql(
        f"CREATE TABLE t {upstream.source('t')}",
        f"CREATE TABLE fed (id int) {mock.source('in')}",
        f"CREATE SINK s FROM fed {upstream.source('received')}",
    )
    lags = f"{LAG} UNION ALL SELECT lag_seconds FROM seamline.sinks"
    upstream.crash()
    for broker in 1, 2, 3:
        mock.set_up(broker, False)
    cluster.kill()
    cluster.start()
    await_error(cluster, "t", "down")
    until(lambda: cluster.value("SELECT state FROM seamline.sinks") == "down", "the sink is down")
    assert cluster.sql(lags) == [(None,)] * 3
    upstream.start()
    for broker in 1, 2, 3:
        mock.set_up(broker, True)
    until(lambda: (None,) not in patiently(cluster.sql, lags), "each lag is known again")
