"""A node or a path that still answers, but can't do its work, stops only what needs it."""

import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import PATIENCE_S, RESUME_S, Cluster, Stream, in_background, patiently, seconds_until, until
from harness.bucket import Bucket, etcd
from harness.cluster import BINARY, with_flags
from harness.loads import hashed
from harness.relay import Bandwidth, Relay

SCHEMA = pa.schema([("id", pa.int64()), ("v", pa.string())])


def upsert(rows, value="md5(n::text)"):
    """A statement that can safely be sent again."""
    return f"INSERT INTO t SELECT n, {value} FROM generate_series(1, {rows}) AS n ON CONFLICT (id) DO UPDATE SET v = excluded.v"


def send_one(cluster, producer):
    stream = Stream(cluster, "t", SCHEMA, producer)
    stream.send(1, [(1, producer)])
    stream.await_offset(1)


class Producer:
    """Sends a batch whenever the last is acknowledged. After `UNAVAILABLE` it goes to the next worker at once, if it `moves_on`."""

    def __init__(self, cluster, name, worker, moves_on=True):
        self.moves_on = moves_on
        self.times, self.errors, self.stop = [time.monotonic()], [], threading.Event()
        cluster.clients.callback(self.stop.set)
        in_background(self._run, cluster, name, worker)

    def _run(self, cluster, name, worker):
        while not self.stop.wait(0.05):
            try:
                stream = Stream(cluster, "t", SCHEMA, name, worker)
                while not self.stop.is_set():
                    stream.send(offset := len(self.times), [(offset, name)])
                    stream.await_offset(offset)
                    self.times.append(time.monotonic())
            except flight.FlightUnavailableError as error:
                self.errors.append((round(time.monotonic() - self.times[-1], 1), worker % len(cluster.workers), str(error)[49:100]))
                worker += self.moves_on

    def longest_wait(self):
        times = [*self.times, time.monotonic()]
        return round(max(later - earlier for earlier, later in zip(times, times[1:])), 1)


@contextlib.contextmanager
def cut(relays):
    """Nothing passes during the block. What was sent meanwhile arrives afterwards."""
    healed = threading.Event()
    for relay in relays:
        relay.drops = lambda *_: not healed.wait()
    try:
        yield
    finally:
        healed.set()


def two_workers_behind_relays(launch):
    cluster = launch(workers=2, barrier_interval="250ms")
    relays = [cluster.put_behind_relay(node.name) for node in cluster.workers]
    until(lambda: len(cluster.shares()) == 2, "both workers have partitions")
    patiently(cluster.sql, "CREATE TABLE t (id bigint, v text)")
    return cluster, relays


def note_rows(with_rows, _connection, data, _is_request):
    """Adds the path of a large object that is being stored to `with_rows`."""
    if (put := re.match(rb"PUT (\S+) .*?content-length: (\d+)", data, re.I | re.S)) and int(put[2]) > 20_000:
        with_rows.add(put[1])


def throttle(paths, connection, data, _is_request):
    if data.startswith(b"GET /") and data.split()[1] in paths:
        connection.client.sendall(b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        return True


def lose_cache(node):
    for file in Path(node.dir, "cache").iterdir():
        with contextlib.suppress(FileNotFoundError):
            os.truncate(file, 0)


# Who is left out


@pytest.mark.timed
def test_a_worker_whose_path_drops_large_packets_is_left_out(launch):
    """Small messages reach one worker and large ones don't, as with a wrong MTU."""
    cluster = launch()
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    relay = cluster.put_behind_relay("worker-2")
    patiently(cluster.sql, upsert(3000))
    relay.drops = lambda _, data, is_request: len(data) > 1400
    took = seconds_until(lambda: cluster.sql(upsert(3000)), RESUME_S)
    assert took is not None, f"the write never commits: {cluster.states()}"


@pytest.mark.timed
def test_a_worker_whose_link_to_its_peers_is_narrow_is_left_out(launch):
    """It receives 400 kB a second, and its share of the write is 7 MB."""
    cluster = launch()
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    relay = cluster.put_behind_relay("worker-2")
    relay.piece_bytes = 16_384
    until(lambda: len(cluster.shares()) == 3, "all have partitions")
    patiently(cluster.sql, upsert(3000))
    relay.drops = Bandwidth(400_000, of_requests=True)
    took = seconds_until(lambda: cluster.sql(upsert(20_000, "repeat(md5(n::text), 32)")), RESUME_S)
    assert took is not None, f"nothing commits: {cluster.states()}"


@pytest.mark.timed
def test_a_worker_whose_cache_disk_hangs_is_left_out(launch):
    """Each new file of one worker's cache is a FIFO, whose `open` blocks."""
    cluster = launch()
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(3000))
    cache = Path(cluster.node("worker-2").dir) / "cache"
    names = until(lambda: [tuple(map(int, file.name.split("-"))) for file in cache.iterdir()], "it has cached an object")
    generation, writer, sequence = max(names)
    for later in range(sequence + 1, sequence + 2000):
        with contextlib.suppress(FileExistsError):
            os.mkfifo(cache / f"{generation}-{writer}-{later}")
    for value in "'a'", "'b'", "'c'":
        took = seconds_until(lambda: cluster.sql(upsert(3000, f"md5(n::text) || {value}")), RESUME_S)
        assert took is not None, f"nothing commits: {cluster.states()}"


@pytest.mark.timed
def test_a_worker_that_runs_just_enough_for_its_heartbeats_is_left_out(launch):
    cluster = launch()
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    cluster.create_view("v", "SELECT left(v, 2), count(*) FROM t GROUP BY 1")
    done = threading.Event()

    def crawl():
        while not done.wait(0.003):
            with cluster.paused(cluster.node("worker-2")):
                time.sleep(0.6)

    crawling = in_background(crawl)
    took = seconds_until(lambda: cluster.sql(upsert(300_000)), RESUME_S)
    done.set()
    crawling.result()
    assert took is not None, f"nothing commits: {cluster.states()}"


@pytest.mark.timed
def test_a_worker_that_can_store_only_tiny_objects_is_left_out(stack, launch):
    """One worker's path to the bucket drops large packets, and lets its probes through."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags())
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    relay = stack.enter_context(Relay(bucket.port))
    cluster.restart("worker-2", environment={"AWS_ENDPOINT": relay.endpoint})
    patiently(cluster.sql, upsert(3000))
    relay.drops = lambda _, data, is_request: is_request and len(data) > 1400
    took = seconds_until(lambda: cluster.sql(upsert(3000, "md5((-n)::text)")), RESUME_S)
    assert took is not None, f"nothing commits: {cluster.states()}"


@pytest.mark.timed
@pytest.mark.parametrize("most_bytes", [0, 200_000])
def test_a_worker_whose_objects_are_refused_says_so_and_is_back_only_once_they_are_not(stack, launch, most_bytes):
    """A proxy refuses all its objects, or the large ones, and lets every other request through."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags())
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    relay = stack.enter_context(Relay(bucket.port))
    cluster.restart("worker-2", environment={"AWS_ENDPOINT": relay.endpoint})
    until(lambda: len(cluster.shares()) == 3, "all have partitions")

    def refuse(connection, data, _):
        length = data.startswith(b"PUT /bucket/cluster/objects/") and re.search(rb"content-length: (\d+)", data, re.I)
        if length and int(length[1]) > most_bytes:
            connection.client.sendall(b"HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return True

    relay.drops = refuse
    assert seconds_until(lambda: cluster.sql(upsert(50_000)), RESUME_S) is not None, f"nothing commits: {cluster.states()}"
    [(state, _, error)] = [row[1:] for row in cluster.states() if row[0] == "worker-2"]
    assert state == "unreachable" and "413" in error
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(cluster.node("worker-2").http + "/ready", timeout=10)
    assert b"left out" in refusal.value.read()
    generations = cluster.logged("starts from epoch")
    time.sleep(6)
    assert cluster.logged("starts from epoch") == generations
    if not most_bytes:
        relay.drops = lambda *_: False
        until(lambda: len(cluster.shares()) == 3, "it is back")


@pytest.mark.timed
def test_a_worker_that_is_cut_off_from_etcd_stops_no_producer(stack, launch):
    """It has lost nothing else, and is the home of some of the producers."""
    port = stack.enter_context(etcd()).port
    cluster = launch(meta=f"etcd://127.0.0.1:{port}/cluster")
    cluster.sql("CREATE TABLE t (id bigint, v text)")
    relay = stack.enter_context(Relay(port))
    cluster.restart("worker-2", meta=f"etcd://{relay.address}/cluster")
    patiently(cluster.sql, "FLUSH")
    relay.drops = lambda *_: True

    def produce(producer):
        return seconds_until(lambda: send_one(cluster, producer), RESUME_S)

    sending = {f"p{number}": in_background(produce, f"p{number}") for number in range(12)}
    stuck = [producer for producer, took in sending.items() if took.result() is None]
    assert not stuck, f"these producers can't send to a sound worker: {stuck}; {cluster.states()}"


@pytest.mark.timed
def test_a_scanner_that_has_lost_the_store_fails_no_view(stack, launch):
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags(), workers=2)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(200_000))
    relay = stack.enter_context(Relay(bucket.port))
    cluster.start_newcomer("scanner", {"AWS_ENDPOINT": relay.endpoint}, backfill_only=True)
    until(lambda: ("scanner", "backfill-only", 0, None) in cluster.states(), "the scanner is listed")
    time.sleep(2)
    relay.drops = lambda *_: True
    time.sleep(8)
    cluster.create_view("v", "SELECT left(v, 2), count(*) FROM t GROUP BY 1")
    seconds_until(lambda: until(lambda: cluster.view("v").state in ("ready", "failed"), "the backfill ends"), 60)
    assert cluster.view("v").state == "ready", f"{cluster.view('v')}; {cluster.states()}"


@pytest.mark.timed
def test_a_newcomer_that_may_not_read_objects_stops_nothing(stack, launch):
    """It may HEAD and PUT, but its GETs are denied, as without the right to decrypt."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags(), workers=2)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(3000))
    relay = stack.enter_context(Relay(bucket.port))

    def deny_reads(connection, data, is_request):
        if is_request and data.startswith(b"GET /bucket/cluster/"):
            connection.client.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return True

    relay.drops = deny_reads
    cluster.start_newcomer("worker-2", environment={"AWS_ENDPOINT": relay.endpoint})
    time.sleep(5)
    took = seconds_until(lambda: cluster.sql(upsert(3000)), RESUME_S)
    assert took is not None, f"nothing commits: {cluster.states()}"


def restart_in_place(cluster, node, environment):
    """It is back before the leader can move its partitions. One that joined anew would fill its memory cache, and need no object."""
    leader = cluster.node("coordinator-0")

    def resume_leader():
        try:
            until(lambda: (cluster.folder / f"{node.name}.log").read_text().count(" pid=") == 2, "it has started again")
        finally:
            os.kill(leader.pid, signal.SIGCONT)

    os.kill(leader.pid, signal.SIGSTOP)
    in_background(resume_leader)
    cluster.stop(node, signal.SIGKILL)
    cluster.revive(node, environment)
    assert all(node.name in line for line in cluster.logged("starts from epoch"))


def with_one_workers_reads_throttled(stack, launch):
    """A cluster, and the proxy that throttles worker-1's reads of the objects with the table's rows, and none of its other requests."""
    bucket, with_rows = stack.enter_context(Bucket()), set()
    cluster, relay = launch(**bucket.flags(), workers=2), stack.enter_context(Relay(bucket.port))
    bucket.drops = lambda *request: note_rows(with_rows, *request)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(3000))
    restart_in_place(cluster, cluster.node("worker-1"), {"AWS_ENDPOINT": relay.endpoint})
    until(lambda: len(cluster.shares()) == 2, "both have partitions")
    relay.drops = lambda *request: throttle(with_rows, *request)
    lose_cache(cluster.node("worker-1"))
    return cluster, relay


@pytest.mark.timed
def test_a_worker_that_passes_its_probes_but_cannot_do_its_work_is_left_out(stack, launch):
    cluster, _ = with_one_workers_reads_throttled(stack, launch)
    took_s = seconds_until(lambda: cluster.sql(upsert(3000)), PATIENCE_S)
    assert took_s is not None, f"nothing commits: {cluster.states()}"
    assert took_s <= RESUME_S


def test_a_worker_that_alone_cannot_read_some_objects_says_so_and_is_back_once_it_can(stack, launch):
    cluster, relay = with_one_workers_reads_throttled(stack, launch)
    assert seconds_until(lambda: cluster.sql(upsert(3000, "'new'")), 60) is not None, f"nothing commits: {cluster.states()}"
    assert any(re.search(r"worker-1 is left out: .*(503|serve object)", line) for line in cluster.logged("is left out"))
    relay.drops = lambda *_: False
    until(lambda: len(cluster.shares()) == 2, "it is back")
    assert patiently(cluster.sql, "SELECT count(*) FROM t WHERE v = 'new'") == [(3000,)]


@pytest.mark.timed
def test_objects_that_are_throttled_for_all_leave_nobody_out(stack, launch):
    """Commits wait for the objects that hold the table's rows. Any other owner would have to as well."""
    bucket, with_rows, is_throttled = stack.enter_context(Bucket()), set(), threading.Event()
    cluster = launch(**bucket.flags())
    bucket.drops = lambda *request: note_rows(with_rows, *request) or is_throttled.is_set() and throttle(with_rows, *request)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(6000))
    restart_in_place(cluster, cluster.node("worker-1"), None)
    until(lambda: len(cluster.shares()) == 3, "all have partitions")
    is_throttled.set()
    lose_cache(cluster.node("worker-1"))
    writing = in_background(cluster.sql, upsert(6000))
    time.sleep(12)
    assert not writing.done() and not cluster.logged("is left out")
    is_throttled.clear()
    writing.result()


@pytest.mark.timed
def test_streams_resume_within_ten_seconds_of_a_cut_between_the_only_two_workers(launch):
    """Producers try the other worker at once after each error."""
    cluster, relays = two_workers_behind_relays(launch)
    producers = [Producer(cluster, f"p{number}", number) for number in range(24)]
    for _ in range(3):  # Which worker notices first is a matter of chance.
        until(lambda: len(cluster.shares()) == 2, "both workers have partitions")
        since = time.monotonic()
        until(lambda: all(producer.times[-1] > since for producer in producers), "all producers are acknowledged")
        with cut(relays):
            time.sleep(14)
            wait, errors = max((producer.longest_wait(), producer.errors[-3:]) for producer in producers)
        assert wait <= RESUME_S, f"(seconds into that wait, worker, error): {errors}"


@pytest.mark.timed
def test_a_worker_that_was_left_out_holds_no_stream_for_longer_than_the_five_seconds(launch):
    """Its cut has healed. Until it is back, it must say so at `/ready`, or refuse a stream promptly."""
    cluster, relays = two_workers_behind_relays(launch)
    with cut(relays):
        [kept] = until(lambda: len(shares := cluster.shares()) == 1 and shares, "one worker is left out")
        time.sleep(3)
    time.sleep(1)
    out = next(number for number, node in enumerate(cluster.workers) if node.name != kept)
    try:
        urllib.request.urlopen(cluster.workers[out].http + "/ready", timeout=10).close()
    except urllib.error.HTTPError:
        return  # A load balancer would send it no producer.
    producer = Producer(cluster, "p", out)
    until(lambda: len(producer.times) > 1, "the first batch is acknowledged")
    assert producer.longest_wait() <= 5, f"(seconds, worker, error): {producer.errors}"


@pytest.mark.timed
def test_a_worker_that_is_left_out_for_its_store_refuses_a_stream_at_once_and_answers_a_read_in_time(stack, launch):
    """It gets the latest catalog from the leader, and the rows from their owners."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags())
    relay = stack.enter_context(Relay(bucket.port))
    cluster.restart("worker-2", environment={"AWS_ENDPOINT": relay.endpoint})
    relay.drops = lambda *_: True
    until(lambda: ("worker-2", "unreachable") in [row[:2] for row in cluster.states() or []], "it is left out")
    patiently(cluster.sql, "CREATE TABLE t (id bigint, v text)")
    cluster.sql("INSERT INTO t VALUES (1, 'a')")

    def seconds_to_refuse(call):
        began = time.monotonic()
        with pytest.raises((flight.FlightUnavailableError, psycopg.OperationalError)):
            call()
        return time.monotonic() - began

    assert seconds_to_refuse(lambda: Stream(cluster, "t", SCHEMA, "p", 2).acknowledgement()) < 3
    began = time.monotonic()
    assert cluster.sql("SELECT * FROM t", worker=2) == [(1, "a")]
    assert time.monotonic() - began < 7


@pytest.mark.timed
def test_a_standby_that_reaches_no_node_leaves_the_leader_alone(launch):
    """It reaches the log and the store, but has another secret. Commits are 3.5 s apart."""
    cluster = launch(barrier_interval="250ms", commit_every=14, early_commit="off")
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    (secret := cluster.folder / "secret").write_text(os.urandom(32).hex())
    flags = {"name": "coordinator-1", "dir": cluster.folder / "standby", "port": 0, "secret_file": secret}
    cluster.spawn_node(with_flags(cluster.node("coordinator-0").argv, flags), "standby")
    producer = Producer(cluster, "p", 0)
    time.sleep(30)
    assert len(cluster.logged("leading, from")) == 1 and producer.longest_wait() <= 5


def test_a_standby_that_gets_the_store_back_leaves_the_leader_alone(stack, launch):
    """It is admitted only once it has stored its proof, and hears nothing from the leader until then."""
    bucket = stack.enter_context(Bucket())
    cluster, relay = launch(**bucket.flags(), workers=1), stack.enter_context(Relay(bucket.port))
    is_asked, is_back = threading.Event(), threading.Event()
    flags = {"name": "coordinator-1", "dir": cluster.folder / "standby", "port": 0}
    relay.delay = lambda method, _: (method == "PUT" or is_asked.is_set()) and (is_asked.set() or is_back.wait())
    with cluster.commits_held():
        cluster.spawn_node(with_flags(cluster.node("coordinator-0").argv, flags), "standby", {"AWS_ENDPOINT": relay.endpoint})
        assert is_asked.wait(PATIENCE_S)
        time.sleep(5)
        is_back.set()
        time.sleep(3)
        assert len(cluster.logged("leading, from")) == 1


@pytest.mark.timed
def test_a_store_that_is_slow_for_all_costs_no_recovery(stack, launch):
    """Each request for an object takes up to 3 s, and only one worker has rows to store."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags())
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    generations = cluster.logged("starts from epoch")
    bucket.delay = lambda _, path: time.sleep(("/objects/" in path) * (0.5 + int.from_bytes(os.urandom(1)) / 100))
    until_then = time.monotonic() + 15
    while time.monotonic() < until_then:
        cluster.sql(upsert(1, "repeat(md5(random()::text), 30000)"))
    assert cluster.logged("starts from epoch") == generations


def test_a_store_that_is_slow_for_all_keeps_no_newcomer_out(stack, launch):
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags(), workers=1)
    bucket.delay = lambda method, path: time.sleep(2.2 * (method == "PUT" and "/objects/" in path))
    cluster.start_newcomer("worker-1")
    until(lambda: len(cluster.shares()) == 2, "it has partitions")


# Faults on a busy cluster, and faults that overlap


def with_producers(launch):
    cluster = launch(coordinators=2, threads=1, barrier_interval="250ms")
    cluster.sql("CREATE TABLE t (id bigint, v text)")
    return cluster, [Producer(cluster, f"p{number}", 0, moves_on=False) for number in range(3)]


def assert_resume(producers):
    """Acknowledgements of the next second don't count, as they may be of a commit from before the fault."""
    began = time.monotonic()
    while any(producer.times[-1] < began + 1 for producer in producers):
        assert time.monotonic() < began + RESUME_S, [producer.errors[-3:] for producer in producers]
        time.sleep(0.05)


@pytest.mark.timed
def test_streams_resume_within_ten_seconds_of_losing_a_worker_or_the_leader_of_a_busy_cluster(launch):
    """Another table is sent all the rows that the cluster takes."""
    (cluster, producers), batch = with_producers(launch), pa.record_batch({"n": range(5000)})
    cluster.sql("CREATE TABLE events (n bigint)")
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM events WHERE {hashed(12, 'n::text')} < '1'")
    cluster.clients.callback((is_over := threading.Event()).set)

    def flood():
        while not is_over.wait(0.1):
            with contextlib.suppress(pa.ArrowException):
                stream = Stream(cluster, "events", batch.schema, os.urandom(8).hex())
                for offset in itertools.count(1):
                    stream.send_raw(batch, json.dumps({"offset": offset}))

    nodes = cluster.workers[2], cluster.leader()
    in_background(flood)
    time.sleep(4)
    for node in nodes:
        cluster.stop(node, signal.SIGKILL)
        assert_resume(producers)


@pytest.mark.timed
def test_streams_resume_within_ten_seconds_of_the_last_of_overlapping_faults(launch):
    """A worker hangs, the leader hangs as it recovers from that, and another worker dies as the standby takes over."""
    cluster, producers = with_producers(launch)
    leader = cluster.leader()
    assert_resume(producers)
    with cluster.paused(cluster.workers[1]):
        time.sleep(1.5)
        with cluster.paused(leader):
            time.sleep(1.5)
            cluster.stop(cluster.workers[2], signal.SIGKILL)
            assert_resume(producers)


# What a stall is laid to


def status(cluster):
    done = subprocess.run([BINARY, "status", "--connect", cluster.workers[0].sql], capture_output=True, text=True)
    return done.stdout + done.stderr


@pytest.mark.parametrize("held", ["objects", "commits", "etcd"])
def test_the_status_and_the_leaders_log_say_what_stalled_commits_wait_for(stack, launch, held):
    bucket = stack.enter_context(Bucket())
    relay, released = stack.enter_context(Relay(bucket.etcd_port)), threading.Event()
    cluster = launch(**bucket.flags() | {"meta": f"etcd://{relay.address}/cluster"}, workers=2)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    stack.callback(released.set)
    bucket.delay = lambda method, path: method == "PUT" and f"/{held}/" in path and released.wait()
    relay.drops = lambda *_: held == "etcd" and not released.wait()
    # A worker with nothing to store holds up no commit.
    write = in_background(patiently, cluster.sql, upsert(100)) if held == "objects" else None
    culprit = {
        "objects": r"waiting for worker-. \(.*the store.*\), worker-. \(.*the store.*\) to write",
        "commits": r"waiting for the leader's requests .*: .*the store",
        "etcd": r"the commit log (has taken|failed|doesn't answer)",
    }[held]
    until(lambda: any(re.search(culprit, line) for line in cluster.logged("no commit for")), "the leader's log says why")
    until(lambda: re.search(culprit, status(cluster)), "the status says why")
    released.set()
    if write:
        write.result()
    patiently(cluster.sql, "FLUSH")
    assert "no commit for" not in status(cluster)


# Connections that die silently, and narrow links


@pytest.mark.timed
def test_commits_resume_soon_after_a_silent_outage_of_the_bucket(stack, launch):
    """The connections that were used during the outage are lost without a word, as when a gateway loses power."""
    bucket = stack.enter_context(Bucket())
    relay = stack.enter_context(Relay(bucket.port))
    flags = bucket.flags()
    flags["environment"]["AWS_ENDPOINT"] = relay.endpoint
    cluster = launch(**flags)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100))
    relay.drops = lambda *_: True
    in_background(cluster.sql, upsert(200))
    time.sleep(3)
    relay.drops = lambda *_: False
    assert seconds_until(lambda: cluster.sql(upsert(100)), RESUME_S) is not None


@pytest.mark.timed
def test_large_writes_resume_soon_after_all_connections_to_the_bucket_are_lost(stack, launch):
    """As when a NAT forgets them, the idle ones too. New ones work at once."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags())
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100))
    # Requests that overlap leave many connections in the pools.
    bucket.delay = lambda *_: time.sleep(0.2)
    cluster.pass_commits(3)
    bucket.delay, lost_at = lambda *_: None, time.monotonic()
    bucket.drops = lambda connection, *_: connection.opened < lost_at
    assert seconds_until(lambda: cluster.sql(upsert(20_000, "repeat(md5(n::text), 30)")), RESUME_S) is not None


@pytest.mark.timed
def test_commits_resume_soon_after_the_connections_to_etcd_are_lost(stack, launch):
    """As when a NAT forgets them. New ones work at once."""
    relay = stack.enter_context(Relay(stack.enter_context(etcd()).port))
    cluster = launch(meta=f"etcd://{relay.address}/cluster")
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100))
    lost_at = time.monotonic()
    relay.drops = lambda connection, *_: connection.opened < lost_at
    assert seconds_until(lambda: cluster.sql(upsert(100)), RESUME_S) is not None


def test_a_slow_uplink_to_the_bucket_still_commits(stack, launch):
    """The uplink carries 8 Mbit/s, and one INSERT writes 21 MB."""
    bucket = stack.enter_context(Bucket())
    relay = stack.enter_context(Relay(bucket.port))
    flags = bucket.flags()
    flags["environment"]["AWS_ENDPOINT"] = relay.endpoint
    cluster = launch(**flags, memory="2GiB")
    cluster.sql("CREATE TABLE t (id bigint, v text)")
    relay.drops = Bandwidth(1_000_000, of_requests=True)
    insert = f"INSERT INTO t SELECT n, {' || '.join(['md5(random()::text)'] * 8)} FROM generate_series(1, 80000) AS n"
    assert seconds_until(lambda: cluster.sql(insert), 80) is not None, f"it never commits: {cluster.states()}"


def test_a_large_write_commits_over_a_narrow_link_to_the_bucket():
    """At 32 Mbit/s, 150 MB should take 40 s."""
    with Bucket() as bucket, Relay(bucket.port) as relay:
        relay.drops = link = Bandwidth(4_000_000, of_requests=True)
        flags = bucket.flags()
        flags["environment"]["AWS_ENDPOINT"] = relay.endpoint
        with Cluster(memory="2GiB", second_homes="off", **flags) as cluster:
            cluster.sql("CREATE TABLE t (word text)")
            writing = in_background(cluster.sql, "INSERT INTO t SELECT repeat(md5(n::text), 1000) FROM generate_series(1, 4800) AS ns (n)")
            until(lambda: writing.done() or link.carried > 330e6, "it has committed, or all was sent twice")
            assert writing.done(), f"{link.carried // 10**6} MB were sent, for 154 MB of rows"
            writing.result()


def test_a_backup_over_a_narrow_link_ends(launch):
    """At 32 Mbit/s, 150 MB should take 40 s."""
    with Bucket() as bucket, Relay(bucket.port) as relay:
        relay.drops = link = Bandwidth(4_000_000, of_requests=True)
        cluster = launch(workers=1, memory="1GiB")
        cluster.sql("CREATE TABLE t (word text)")
        for part in range(3):
            cluster.sql(f"INSERT INTO t SELECT repeat(md5(n || '-{part}'), 1000) FROM generate_series(1, 1600) AS numbers (n)")
        environment = bucket.flags()["environment"] | {"AWS_ENDPOINT": relay.endpoint}
        argv = [BINARY, "backup", "--dir", cluster.folder, "--to", "s3://bucket/backups"]
        backup = cluster.spawn_node(argv, "backup", environment)
        until(lambda: backup.poll() is not None or link.carried > 320e6, "it has ended, or sent all twice")
        backup.kill()
        assert backup.wait() == 0, f"{link.carried // 10**6} MB were sent, for 154 MB of rows"


def test_a_restore_over_a_narrow_link_ends(stack, launch, tmp_path):
    """At 8 Mbit/s, 48 MB should take 48 s."""
    bucket, cluster = stack.enter_context(Bucket()), launch(workers=1, memory="1GiB")
    cluster.sql("CREATE TABLE t (word text)", "INSERT INTO t SELECT repeat(md5(n::text), 1000) FROM generate_series(1, 1500) AS ns (n)")
    environment = bucket.flags()["environment"]
    assert cluster.spawn_node([BINARY, "backup", "--dir", cluster.folder, "--to", "s3://bucket/backups"], "backup", environment).wait() == 0
    bucket.drops = link = Bandwidth(1_000_000, of_requests=False)
    restore = cluster.spawn_node([BINARY, "restore", "--from", "s3://bucket/backups", "--dir", tmp_path], "restore", environment)
    until(lambda: restore.poll() is not None or link.carried > 96e6, "it has ended, or fetched all twice")
    restore.kill()
    assert restore.wait() == 0, f"{link.carried // 10**6} MB were fetched, for 48 MB of rows"


def test_a_backup_to_a_bucket_that_falls_silent_ends_with_an_error(stack, launch):
    """It does so in the middle of a large object."""
    bucket, cluster = stack.enter_context(Bucket()), launch(workers=1)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100_000))
    is_silent = threading.Event()
    bucket.drops = lambda _, data, is_request: (len(data) > 30_000 and is_silent.set()) or is_silent.is_set()
    argv = [BINARY, "backup", "--dir", cluster.folder, "--to", "s3://bucket/backups"]
    assert cluster.spawn_node(argv, "backup", bucket.flags()["environment"]).wait(90) != 0
    assert cluster.logged("it doesn't answer")


def test_a_backup_gets_past_a_worker_that_hangs(launch, tmp_path):
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100))
    with cluster.paused(cluster.workers[0]):
        backup = cluster.spawn_node([BINARY, "backup", "--dir", cluster.folder, "--to", tmp_path], "backup")
        assert backup.wait(60) == 0


def test_a_worker_whose_reads_break_off_after_their_first_bytes_is_left_out(stack, launch):
    cluster, relay = with_one_workers_reads_throttled(stack, launch)
    is_throttled = relay.drops

    def passes_single_bytes(connection, data, is_request):
        return not re.search(rb"bytes=(\d+)-\1\r\n", data) and is_throttled(connection, data, is_request)

    relay.drops = passes_single_bytes
    assert seconds_until(lambda: cluster.sql(upsert(3000, "'new'")), 60) is not None, f"nothing commits: {cluster.states()}"
    assert patiently(cluster.sql, "SELECT count(*) FROM t WHERE v = 'new'") == [(3000,)]
