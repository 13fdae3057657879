"""No request to the bucket keeps commits waiting for long. `crates/node/tests/cluster/deadlines.rs` has more forms."""

import functools
import threading
import time
import zlib

import pyarrow as pa
import pytest

from harness import PATIENCE_S, RESUME_S, Cluster, Stream, in_background, patiently, seconds_until, until
from harness.bucket import Bucket
from harness.fake_s3 import FakeS3, error
from harness.relay import Relay

#: The most that fits in one packet.
PACKET_BYTES = 1400
#: What the names of these objects have in them.
CATALOGS, PROBES = "-4294967295-", "-4294967293-"


def upsert(rows):
    return f"INSERT INTO t SELECT n, md5(random()::text) || md5(random()::text) FROM generate_series(1, {rows}) n"


@pytest.mark.timed
def test_commits_resume_soon_after_large_packets_to_the_bucket_were_lost(stack, launch):
    """Each worker uploads about a megabyte. The connections that lose a packet stay silent, and all others work."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags())
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100))
    bucket.drops = lambda _, data, is_request: is_request and len(data) > PACKET_BYTES
    in_background(cluster.sql, upsert(60_000))
    time.sleep(3)
    bucket.drops = lambda *_: False
    assert seconds_until(lambda: cluster.sql(upsert(100)), RESUME_S) is not None


@pytest.mark.timed
def test_commits_resume_soon_after_an_outage_of_a_bucket_that_was_slow_before(stack, launch):
    """Each request of three commits takes 2 s. Then the gateway loses power, and a quick one follows after 7 s."""
    bucket = stack.enter_context(Bucket())
    cluster = launch(**bucket.flags())
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    stream = Stream(cluster, "t", pa.schema([("id", pa.int64()), ("v", pa.string())]))
    bucket.delay = lambda *_: time.sleep(2)
    for offset in (1, 2, 3):
        stream.send(offset, [(key, str(offset)) for key in range(100)])
        stream.await_offset(offset)
    bucket.delay, back_at = lambda *_: None, time.monotonic() + 7
    bucket.drops = lambda connection, *_: connection.opened < back_at
    stream.send(4, [(key, "4") for key in range(100)])
    time.sleep(7)
    assert seconds_until(lambda: cluster.sql(upsert(100)), RESUME_S) is not None


def test_commits_get_past_a_name_for_which_the_bucket_answers_no_request(stack, launch):
    """In turn: a worker's upload, an object that the leader looks for, a catalog, a copy of the log, and a notice."""
    bucket, released = stack.enter_context(Bucket()), threading.Event()
    cluster = launch(**bucket.flags(), workers=2)
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    stack.callback(released.set)
    hung = {}

    def hang(kind, method, path):
        if method == kind[0] and kind[1] in path and PROBES not in path:
            hung.setdefault(kind, path)
        if path in list(hung.values()):
            released.wait()

    kinds = [
        ("PUT", "/objects/"),
        ("HEAD", "/objects/"),
        ("PUT", CATALOGS),
        ("PUT", "/commits/"),
        ("HEAD", "/takeovers/"),
    ]
    for number, kind in enumerate(kinds):
        bucket.delay = lambda *request, kind=kind: hang(kind, *request)
        for statement in upsert(3000), f"CREATE TABLE IF NOT EXISTS other{number} (n int)":
            took = seconds_until(functools.partial(cluster.sql, statement), PATIENCE_S / 2)
            assert took is not None, f"{hung}: {cluster.states()}"
        assert kind in hung
    assert patiently(cluster.value, "SELECT count(*) FROM t") == 3000


def test_a_worker_that_is_told_to_slow_down_for_all_but_its_probes_is_left_out(stack, launch):
    bucket = stack.enter_context(Bucket())
    cluster, relay = launch(**bucket.flags(), workers=2), stack.enter_context(Relay(bucket.port))
    cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    cluster.restart("worker-1", environment={"AWS_ENDPOINT": relay.endpoint})
    until(lambda: len(cluster.shares()) == 2, "both have partitions")

    def throttle(connection, data, _is_request):
        path = data.split(b" ", 2)[1].decode() if data.startswith(b"PUT /") else ""
        if ("/objects/" in path or "/spares/" in path) and PROBES not in path:
            connection.client.sendall(b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return True

    relay.drops = throttle
    assert seconds_until(lambda: cluster.sql(upsert(100)), PATIENCE_S) is not None, cluster.states()
    assert cluster.logged("worker-1 is left out")


# What only looks stuck


def generations(cluster):
    return len(cluster.logged("starts from epoch"))


def test_a_write_gets_through_a_narrow_path_that_compresses():
    """As a VPN or a file system may. A twin of zeros would overtake any real upload there."""
    with FakeS3() as s3, Cluster(**s3.flags(), workers=1, barrier_interval="250ms") as cluster:
        cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100))
        real, before = s3.answer, generations(cluster)

        def answer(method, target, headers, body):
            time.sleep(len(zlib.compress(body, 1)) / 120_000)
            return real(method, target, headers, body)

        s3.answer = answer
        cluster.sql(upsert(20_000))
        assert generations(cluster) == before


@pytest.mark.parametrize("refusal", [(503, "SlowDown"), (500, "InternalError")], ids=["503", "500"])
def test_some_seconds_of_throttling_for_one_key_fail_no_write(refusal):
    with FakeS3() as s3, Cluster(**s3.flags(), workers=1, barrier_interval="250ms") as cluster:
        cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)", upsert(100))
        real, before, refused_until = s3.answer, generations(cluster), {}

        def answer(method, target, *rest):
            is_workers = method == "PUT" and "/objects/" in target and CATALOGS not in target and PROBES not in target
            is_chosen = is_workers and (not refused_until or target in refused_until)
            if is_chosen and time.monotonic() < refused_until.setdefault(target, time.monotonic() + 6):
                return error(*refusal)
            return real(method, target, *rest)

        s3.answer = answer
        cluster.sql(upsert(3000))
        assert generations(cluster) == before


def test_a_twin_leaves_the_room_of_a_full_bucket_to_the_upload():
    """The bucket has room for one large object, from when the first twin asks for it."""
    with FakeS3() as s3, Cluster(**s3.flags(), workers=1, barrier_interval="250ms") as cluster:
        cluster.sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
        real, has_room, large_bytes = s3.answer, threading.Event(), 500_000

        def answer(method, target, headers, body):
            if method == "PUT" and len(body) > large_bytes:
                if PROBES in target:
                    has_room.set()
                if not has_room.is_set() or any(len(data) > large_bytes for data, _ in list(s3.objects.values())):
                    return error(403, "QuotaExceeded")
            return real(method, target, headers, body)

        s3.answer = answer
        assert seconds_until(lambda: cluster.sql(upsert(15_000)), PATIENCE_S) is not None
