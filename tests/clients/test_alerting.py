"""The documented alert and the console's headline show each kind of staleness that a client can see."""

import os
import secrets
import signal
import threading
import time

import pyarrow as pa
import pytest
from playwright.sync_api import expect

from clients.test_watching import metrics, page
from harness import Upstream, in_background, patiently, until
from harness.bucket import Bucket, etcd
from harness.loads import QUADRATIC, USUAL, hashed, stream_steadily
from harness.relay import Relay
from harness.staleness import PROMISE_S

__all__ = ["page"]


def gauge(cluster, name):
    return metrics(cluster.workers[0]).get((f"seamline_{name}_seconds",), float("nan"))


def test_a_trailing_view_sets_off_the_alert_and_is_named_in_the_headline(launch, page):
    cluster = launch(**USUAL | {"workers": 1})
    cluster.sql("CREATE TABLE t (n int)", f'CREATE MATERIALIZED VIEW "<b>slow" AS SELECT {QUADRATIC} FROM t')
    cluster.sql("INSERT INTO t VALUES (1000000)")
    until(lambda: cluster.view("<b>slow").staleness_seconds > PROMISE_S, "the view is stale")
    until(lambda: gauge(cluster, "staleness") > PROMISE_S, "the alert fires")
    page.goto(cluster.workers[0].http)
    expect(page.locator("#health")).to_contain_text("<b>slow trails by")
    expect(page.locator("#staleness .line.bad")).to_have_count(1)
    cluster.sql('DROP MATERIALIZED VIEW "<b>slow"')
    until(lambda: gauge(cluster, "staleness") < PROMISE_S, "the alert ends")
    expect(page.locator("#health")).to_have_text("Healthy")


def test_changes_that_wait_in_a_producer_set_off_the_alert(launch, page):
    cluster = launch(**USUAL | {"workers": 1, "threads": 1})
    cluster.sql("CREATE TABLE t (n bigint)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t WHERE {hashed(12, 'n::text')} < '1'")
    assert gauge(cluster, "held_back") == 0
    batch = pa.record_batch({"n": range(5000)})
    stream_steadily(cluster, "t", lambda _: batch, 1000)
    until(lambda: gauge(cluster, "held_back") > PROMISE_S, "the producer's wait shows")
    until(lambda: gauge(cluster, "staleness") > PROMISE_S, "the alert fires")
    page.goto(cluster.workers[0].http)
    expect(page.locator("#health")).to_contain_text("Writers have been held back for")
    cluster.sql("DROP TABLE t CASCADE")
    until(lambda: gauge(cluster, "staleness") < PROMISE_S, "the alert ends")


def test_the_alert_fires_while_the_log_is_down(stack, launch):
    log = stack.enter_context(etcd())
    cluster = launch(workers=1, meta=f"etcd://127.0.0.1:{log.port}/cluster")
    until(lambda: metrics(cluster.workers[0])[("seamline_leader_reachable",)] == 1, "the alert is silent")
    log.kill()
    until(lambda: metrics(cluster.workers[0]) == {("seamline_leader_reachable",): 0}, "only the alert's series is left")


def test_a_followed_tables_lag_outlasts_a_change_of_leader(stack, launch):
    upstream = stack.enter_context(Upstream())
    upstream.sql("CREATE TABLE t (id int PRIMARY KEY)")
    cluster, lag = launch(workers=1, coordinators=2), "SELECT lag_seconds FROM seamline.sources"
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    upstream.crash()
    crashed = time.monotonic()
    until(lambda: (cluster.value(lag) or 0) > 6, "the lag grows")
    cluster.stop(cluster.leader(), signal.SIGTERM)
    patiently(cluster.pass_commits, 3)
    time.sleep(3)
    age_s, lag_s = time.monotonic() - crashed, patiently(cluster.value, lag)
    assert lag_s is None or lag_s > age_s - 2


def test_the_alert_goes_on_firing_under_a_new_leader_that_cannot_commit(stack, launch):
    bucket = stack.enter_context(Bucket())
    gateway = stack.enter_context(Relay(bucket.port))
    cluster = launch(workers=2, **bucket.flags())
    for name in "worker-0", "worker-1":
        cluster.restart(name, {"AWS_ENDPOINT": gateway.endpoint})
    patiently(cluster.sql, "CREATE TABLE IF NOT EXISTS t (n int)")
    gateway.drops = lambda _, data, is_request: is_request and data.startswith(b"PUT /bucket/cluster/objects")
    in_background(cluster.sql, "INSERT INTO t VALUES (1)")
    until(lambda: gauge(cluster, "staleness") > PROMISE_S, "the alert fires")
    cluster.stop(leader := cluster.node("coordinator-0"), signal.SIGKILL)
    cluster.revive(leader)
    until(lambda: gauge(cluster, "staleness") > PROMISE_S, "it fires under the new leader")


def test_a_followed_table_that_lags_sets_off_the_alert(stack, launch):
    (upstream := stack.enter_context(Upstream())).sql("CREATE TABLE t (n int PRIMARY KEY)")
    cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    until(lambda: cluster.value("SELECT lag_seconds < 2 FROM seamline.sources"), "its lag is known")
    [[sender]] = upstream.sql("SELECT active_pid FROM pg_replication_slots WHERE active AND NOT temporary")
    os.kill(sender, signal.SIGSTOP)
    stack.callback(os.kill, sender, signal.SIGCONT)
    upstream.sql("INSERT INTO t VALUES (1)")
    until(lambda: gauge(cluster, "staleness") > PROMISE_S, "the alert fires")


def throttle_a_topic(stack, mock):
    """Returns what narrows the link to the broker, so that a table falls ever further behind the topic `t`."""
    relay, stop = stack.enter_context(Relay()), threading.Event()
    mock.create("t", 1)
    mock.lead("t", 0, 1)
    mock.send("t", [{"pad": ""}])
    relay.port, relay.piece_bytes = mock.advertise(1, relay.address), 4096

    def produce():
        while not stop.wait(0.1):
            mock.send("t", [{"pad": secrets.token_urlsafe(600)} for _ in range(8)])

    def start():
        relay.drops = lambda _, data, is_request: not is_request and time.sleep(len(data) / 10_000)
        stack.callback(in_background(produce).result)
        stack.callback(stop.set)

    return start


NEW_GENERATIONS = {
    "drain": lambda cluster: cluster.stop(cluster.workers[1], signal.SIGTERM),
    "join": lambda cluster: cluster.join("worker-new"),
    "new leader": lambda cluster: cluster.stop(cluster.leader(), signal.SIGKILL),
}


@pytest.mark.parametrize("change", NEW_GENERATIONS)
def test_the_alert_goes_on_firing_for_a_lagging_kafka_table_in_a_new_generation(mock, stack, launch, change):
    start = throttle_a_topic(stack, mock)
    cluster = launch(workers=2, coordinators=2)
    cluster.sql(f"CREATE TABLE t (pad text) {mock.source('t')}")
    until(lambda: cluster.value("SELECT lag_seconds FROM seamline.sources") is not None, "its lag is known")
    start()
    until(lambda: (cluster.value("SELECT lag_seconds FROM seamline.sources") or 0) > PROMISE_S + 1, "it lags")
    before = len(cluster.logged("has committed"))
    NEW_GENERATIONS[change](cluster)
    until(lambda: len(cluster.logged("has committed")) > before, "a new generation has committed")
    if change == "new leader":
        until(lambda: gauge(cluster, "staleness") > PROMISE_S, "the new leader has waited that long for a lag")
    for _ in range(6):
        time.sleep(0.5)
        patiently(cluster.sql, "FLUSH")
        assert (
            until(lambda: metrics(cluster.workers[0]).get(("seamline_staleness_seconds",)), "there is a sample")
            > PROMISE_S
        )


def test_the_alert_goes_on_firing_for_a_followed_table_whose_stream_cannot_start_again(stack, launch):
    (upstream := stack.enter_context(Upstream())).sql("CREATE TABLE t (n int PRIMARY KEY)")
    cluster = launch(workers=2)
    cluster.sql(f"CREATE TABLE t {upstream.source('t')}")
    until(lambda: cluster.value("SELECT lag_seconds < 2 FROM seamline.sources"), "its lag is known")
    [[sender]] = upstream.sql("SELECT active_pid FROM pg_replication_slots WHERE active AND NOT temporary")
    os.kill(sender, signal.SIGSTOP)
    stack.callback(os.kill, sender, signal.SIGCONT)
    upstream.sql("INSERT INTO t VALUES (1)")
    until(lambda: gauge(cluster, "staleness") > PROMISE_S + 1, "the alert fires")
    NEW_GENERATIONS["drain"](cluster)
    patiently(cluster.pass_commits, 2)
    assert gauge(cluster, "staleness") > PROMISE_S


def test_the_chart_shows_a_view_that_trailed_before_the_page_was_opened_and_before_a_restart(launch, page):
    cluster = launch(**USUAL | {"workers": 2})
    cluster.sql("CREATE TABLE t (n int)", f"CREATE MATERIALIZED VIEW slow AS SELECT {QUADRATIC} FROM t")
    cluster.sql("INSERT INTO t VALUES (1000000)")
    until(lambda: cluster.view("slow").staleness_seconds > 3 * PROMISE_S, "the view is stale")
    cluster.sql("DROP MATERIALIZED VIEW slow")
    # How far the line rises above the axis, in multiples of the promise.
    peak = """() => {
        const top = (selector) => document.querySelector(`#staleness ${selector}`).getBBox().y;
        return (top('.grid') - top('.line')) / (top('.grid') - top('.limit'));
    }"""
    for _ in range(2):
        page.goto(cluster.workers[1].http)
        expect(page.locator("#staleness .line")).to_have_count(1)
        assert page.evaluate(peak) > 2.5
        assert (
            cluster.value("SELECT max(trailed_until - whole_at) FROM seamline.trailing_history").seconds
            > 2.5 * PROMISE_S
        )
        page.goto("about:blank")
        cluster.kill()
        cluster.start()
        patiently(cluster.sql, "FLUSH")
