"""Streams in, over Arrow Flight: in order, whole, and exactly once."""

import contextlib
import json
import signal
import threading
import time
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest
from pyarrow import flight

from harness import LAGGING_COMMITS, PATIENCE_S, Clock, Delete, Stream, Table, in_background, patiently, until
from harness.relay import Relay

LOG = pa.schema({"n": pa.int64()})
PAIRS = pa.schema({"id": pa.int32(), "note": pa.utf8(), "_delete": pa.bool_()})


@pytest.fixture
def cluster(launch):
    """`log` has no key, so a batch that applied twice would show."""
    cluster = launch(**LAGGING_COMMITS)
    cluster.sql("CREATE TABLE log (n bigint)", "CREATE TABLE pairs (id int PRIMARY KEY, note text)")
    return cluster


def log_stream(cluster, offsets, worker=0, producer="p"):
    """Opens a stream, and sends batches that each hold their own offset."""
    stream = Stream(cluster, "log", LOG, producer, worker)
    for offset in offsets:
        stream.send(offset, [(offset,)])
    return stream


def logged(cluster):
    return [n for [n] in cluster.sql("FLUSH", "SELECT n FROM log ORDER BY n")]


def invalid_argument(saying):
    return pytest.raises(pa.ArrowInvalid, match=f"(?is)invalid argument.*{saying}")


def test_columns_of_every_type_are_matched_by_name(cluster):
    values = {
        "boolean": True,
        "int": -(2**31),
        "bigint": 2**63 - 1,
        "double precision": 0.1,
        "numeric(12,2)": Decimal("-1234567890.12"),
        "text": "é😀",
        "date": date(1969, 12, 31),
        "timestamp": datetime(2500, 1, 1, 1, 2, 3, 456789),
    }
    table = Table("t", {f"c{index}": sql_type for index, sql_type in enumerate(values)}, ["c1"])
    rows = [tuple(values.values()), (None, 0, *[None] * 6)]
    cluster.sql(table.definition())

    stream = Stream(cluster, "t", pa.schema(reversed(table.schema())))
    stream.send(1, [row[::-1] for row in rows])
    stream.await_offset(1)
    assert cluster.sql("SELECT * FROM t ORDER BY c1", worker=1) == rows


def test_rows_apply_in_order_within_a_batch_and_between_batches(cluster):
    stream = Stream(cluster, "pairs", PAIRS)
    stream.send(1, [(1, "old"), (1, "new"), (2, "gone"), Delete((2, "ignored")), Delete((3, None)), (3, "back")])
    stream.send(2, [(4, "gone"), (5, "old"), Delete((6, "never there"))])
    stream.send(3, [])
    stream.send(4, [Delete((4, None)), (5, "new")])
    stream.await_offset(4)
    assert cluster.sql("SELECT * FROM pairs ORDER BY id") == [(1, "new"), (3, "back"), (5, "new")]


def test_every_epoch_holds_a_prefix_of_whole_batches_from_each_producer(cluster):
    def produce(worker):
        stream = Stream(cluster, "log", LOG, f"p{worker}", worker)
        offset = 0
        while len(seen) < 6:
            offset += 1
            stream.send(offset, [(3 * offset + worker,)] * 100)
            time.sleep(0.005)
        stream.await_offset(offset)

    def check():
        with cluster.connect(len(seen)) as connection:
            connection.execute("BEGIN READ ONLY")
            offsets = dict(connection.execute("SELECT producer, last_offset FROM seamline.source_offsets"))
            counts = dict(connection.execute("SELECT n, count(*) FROM log GROUP BY n"))
        assert counts == {3 * n + w: 100 for w in range(3) for n in range(1, offsets.get(f"p{w}", 0) + 1)}
        seen.add(sum(offsets.values()))
        return len(seen) >= 6

    seen = set()
    producers = [in_background(produce, worker) for worker in range(3)]
    until(check, "six epochs have been checked")
    for producer in producers:
        producer.result(PATIENCE_S)


def test_an_acknowledgement_comes_only_after_its_epoch_is_committed(cluster):
    clock = Clock(cluster)
    with cluster.commits_held():
        acknowledgement = in_background(log_stream(cluster, range(1, 51)).acknowledgement)
        clock.pass_barriers(30)
        assert not acknowledgement.done()
        assert cluster.sql("SELECT * FROM log") == cluster.sql("SELECT * FROM seamline.source_offsets") == []

    acknowledged = acknowledgement.result(PATIENCE_S)
    [(rows, epoch)] = cluster.sql("SELECT count(*), current_epoch() FROM log", worker=1)
    assert rows >= acknowledged["offset"] and epoch >= acknowledged["epoch"]
    assert (acknowledged["epoch"],) in cluster.sql("SELECT epoch FROM seamline.commits")


def test_a_stream_never_brings_a_commit_forward(launch):
    """Commits fall due by the clock, and a busy machine skips barriers. So here none is due, and only statements ask for any."""
    cluster = launch(commit_every=100_000, freshness="600s")
    cluster.sql("CREATE TABLE log (n bigint)")
    stream = log_stream(cluster, [])
    for offset in (1, 2):
        stream.send(offset, [(offset,)])
        acknowledging = in_background(stream.await_offset, offset)
        # That is 20 barriers, and a half as many again.
        time.sleep(1.5)
        assert not acknowledging.done()
        until(lambda: offset in logged(cluster), "a statement has had it committed")
        acknowledging.result()


def test_a_producer_that_has_finished_sending_still_gets_its_acknowledgement(cluster):
    stream = log_stream(cluster, [1, 2, 3])
    stream.writer.done_writing()
    stream.await_offset(3)
    stream.writer.close()


def test_offsets_already_applied_are_skipped_and_acknowledged_on_any_worker(cluster):
    log_stream(cluster, [1, 2, 3]).await_offset(3)
    assert log_stream(cluster, [2], worker=1).acknowledgement()["offset"] in (2, 3)
    log_stream(cluster, range(1, 6), worker=2).await_offset(5)
    log_stream(cluster, [1], producer="another").await_offset(1)
    assert logged(cluster) == [1, 1, 2, 3, 4, 5]
    offsets = cluster.sql("SELECT table_name, producer, last_offset FROM seamline.source_offsets ORDER BY 3")
    assert offsets == [("log", "another", 1), ("log", "p", 5)]


def test_a_table_made_again_starts_at_offset_one_again(cluster):
    log_stream(cluster, [1, 2, 3]).await_offset(3)
    cluster.sql("DROP TABLE log", "CREATE TABLE log (n bigint)")
    assert cluster.sql("SELECT * FROM seamline.source_offsets") == []
    log_stream(cluster, [1]).await_offset(1)
    assert logged(cluster) == [1]


def test_a_gap_is_refused_and_what_came_before_it_is_kept(cluster):
    with invalid_argument("offset"):
        log_stream(cluster, [2]).await_offset(2)
    with invalid_argument("offset"):
        log_stream(cluster, [1, 2, 4]).await_offset(4)
    assert logged(cluster) == [1, 2]


@pytest.mark.parametrize("worker", [0, 1])
def test_a_newer_stream_fences_the_older(cluster, worker):
    older = log_stream(cluster, [1])
    older.await_offset(1)
    newer = log_stream(cluster, [2], worker)
    newer.await_offset(2)
    with pytest.raises(pa.ArrowException, match="(?i)aborted"):
        older.send(3, [(666,)])
        older.await_offset(3)
    newer.send(3, [(3,)])
    newer.await_offset(3)
    assert logged(cluster) == [1, 2, 3]


def test_a_stream_without_batches_fences_the_older_through_a_loss(cluster):
    names = [f"p{number}" for number in range(8)]
    older = [Stream(cluster, "log", LOG, name) for name in names]
    for stream, name in zip(older, names):
        stream.send(1, [(1,)])
        stream.await_offset(1)
        newer = Stream(cluster, "log", LOG, name)
        newer.writer.done_writing()
        assert newer.reader.read() is None
        newer.writer.close()
    for name in "worker-1", "worker-2":
        cluster.stop(cluster.node(name), signal.SIGKILL)
    until(lambda: set(cluster.shares()) == {"worker-0"}, "the last worker has taken over")
    for stream in older:
        with pytest.raises(pa.ArrowException, match="(?i)aborted|unavailable"):
            stream.send(2, [(666,)])
            stream.await_offset(2)
    assert logged(cluster) == [1] * len(names)


def test_a_stream_that_was_left_at_a_hung_worker_does_not_fence_the_newer_one(cluster):
    first = log_stream(cluster, [1])
    first.await_offset(1)

    def resumes():
        with contextlib.suppress(flight.FlightUnavailableError):
            stream = log_stream(cluster, [2], worker=1)
            return stream.await_offset(2) and stream

    with cluster.paused(cluster.workers[0]):
        Stream(cluster, "log", LOG, client=first.client).send(2, [(2,)])
        newer = until(resumes, "the producer has gone on elsewhere")
    with contextlib.suppress(flight.FlightUnavailableError):  # The worker joins again.
        for offset in range(3, 100):
            newer.send(offset, [(offset,)])
            time.sleep(0.01)
        newer.await_offset(99)


def test_a_stream_that_was_left_at_a_hung_worker_writes_nothing_after_a_recovery(launch):
    """The successor's stream has ended with its generation, so there is none to lose to."""
    cluster = launch(workers=3)
    cluster.sql("CREATE TABLE log (n bigint)")
    first = log_stream(cluster, [1])
    first.await_offset(1)

    def resumes():
        with contextlib.suppress(flight.FlightUnavailableError):
            return log_stream(cluster, [2], worker=1).await_offset(2) or True

    with cluster.paused(cluster.workers[0]):
        older = Stream(cluster, "log", LOG, client=first.client)
        for offset in [2, 3]:
            older.send(offset, [(offset,)])
        until(resumes, "the producer has gone on elsewhere")
        cluster.stop(cluster.workers[2], signal.SIGKILL)
        patiently(lambda: cluster.sql("FLUSH", worker=1))
    with contextlib.suppress(pa.ArrowException):
        older.await_offset(3)
    assert patiently(cluster.sql, "FLUSH", "SELECT count(*) FROM log") == [(2,)]


@pytest.mark.parametrize("restarted", [0, 1])
def test_a_stream_that_was_left_at_a_hung_scanner_writes_nothing_after_its_home_has_restarted(launch, restarted):
    """Neither of the two has then seen a generation end."""
    cluster = launch(workers=2)
    cluster.sql("CREATE TABLE log (n bigint)")
    scanner = cluster.start_newcomer("scanner", backfill_only=True)
    until(lambda: ("scanner", "backfill-only", 0, None) in cluster.states(), "it is listed")
    client = flight.connect(scanner.flight)
    warming = Stream(cluster, "log", LOG, "other", client=client)
    warming.send(1, [(0,)])
    warming.await_offset(1)
    with cluster.paused(scanner.process):
        older = Stream(cluster, "log", LOG, client=client)
        for offset in [1, 2]:
            older.send(offset, [(offset,)])
        time.sleep(1)
        log_stream(cluster, [1]).await_offset(1)
        cluster.stop(worker := cluster.workers[restarted], signal.SIGKILL)
        cluster.revive(worker)
        patiently(cluster.sql, "FLUSH")
    with contextlib.suppress(pa.ArrowException):
        older.await_offset(2)
    assert patiently(logged, cluster) == [0, 1]


def test_a_stream_that_the_network_has_delayed_makes_the_newer_one_lose_no_row(cluster):
    """It fences that one, as it looks just like a successor that starts by resending. So each step must be an error."""
    with Relay(int(cluster.workers[1].flight.rpartition(":")[2])) as relay:
        client, is_open = flight.connect(f"grpc://{relay.address}"), threading.Event()
        client.wait_for_available(PATIENCE_S)
        relay.drops = lambda *_: not is_open.wait()
        older = Stream(cluster, "log", LOG, client=client)
        older.send(1, [(1,)])
        newer = log_stream(cluster, [1])
        newer.await_offset(1)
        is_open.set()
        older.send(2, [(666,)])
        older.await_offset(2)
        with pytest.raises(pa.ArrowException, match="(?i)aborted"):
            newer.send(2, [(2,)])
            newer.await_offset(2)
        with invalid_argument("its next is 3"):
            log_stream(cluster, [2]).await_offset(2)
        log_stream(cluster, [3]).await_offset(3)
    assert logged(cluster) == [1, 3, 666]


def test_a_producer_that_keeps_changing_workers_applies_each_batch_once(cluster):
    """No stream waits for its acknowledgements, so each begins with batches that are applied but not committed."""

    def resend(attempt):
        stream = Stream(cluster, "log", LOG, worker=attempt % 3)
        with contextlib.suppress(pa.ArrowException):
            for offset in range(1, 10 * attempt):
                stream.send(offset, [(offset,)])

    for attempt in range(1, 10):
        resend(attempt)

    def finishes():
        with contextlib.suppress(pa.ArrowException):  # An earlier stream may have arrived later, and fenced this one.
            return log_stream(cluster, range(1, 101)).await_offset(100)

    until(finishes, "a stream has got to the end")
    assert logged(cluster) == list(range(1, 101))


def test_a_bad_batch_is_refused_whole_with_the_reason(cluster):
    ids = pa.array([1, 2], pa.int32())
    good = {"id": ids, "note": ["a", "b"]}
    first = json.dumps({"offset": 1})
    for columns, metadata, reason in [
        ({"id": ids}, first, "note"),
        (good | {"extra": [1, 2]}, first, "extra"),
        (good | {"id": ["1", "2"]}, first, "id"),
        (good | {"_delete": [0, 1]}, first, "_delete"),
        (good | {"id": pa.array([1, None], pa.int32())}, first, "null"),
        (good | {"note": ["a", "b" * (65 << 20)]}, first, "64 MiB"),
        (good, "", "offset"),
        (good, "not JSON", "offset"),
        (good, '{"offset": 0}', "offset"),
        (good, '{"offset": -1}', "offset"),
    ]:
        batch = pa.record_batch(columns)
        with invalid_argument(reason):
            stream = Stream(cluster, "pairs", batch.schema)
            stream.send_raw(batch, metadata)
            stream.await_offset(1)
    assert cluster.sql("FLUSH", "SELECT * FROM pairs") == cluster.sql("SELECT * FROM seamline.source_offsets") == []

    stream = Stream(cluster, "pairs", PAIRS)
    stream.send(1, [(1, "b" * (60 << 20))])
    stream.await_offset(1)
    assert cluster.value("SELECT length(note) FROM pairs", worker=1) == 60 << 20


def test_a_stream_into_what_is_not_a_table_is_refused_by_name(cluster):
    cluster.sql("CREATE MATERIALIZED VIEW a_view AS SELECT * FROM log")
    for name in ("nowhere", "a_view"):
        with pytest.raises(pa.ArrowException, match=name):
            stream = Stream(cluster, name, LOG)
            stream.send(1, [(1,)])
            stream.await_offset(1)


def test_a_batch_for_a_dropped_table_is_never_acknowledged(cluster):
    stream = log_stream(cluster, [1])
    stream.await_offset(1)
    cluster.sql("DROP TABLE log")
    with pytest.raises(pa.ArrowException):
        stream.send(2, [(2,)])
        stream.await_offset(2)


def test_streams_see_no_error_while_other_workers_join_drain_and_die(cluster):
    streams = [Stream(cluster, "log", LOG, f"p{number}") for number in range(8)]
    stopped = threading.Event()

    def keep_sending():
        offset = 0
        while not stopped.wait(0.01):
            offset += 1
            for stream in streams:
                stream.send(offset, [(offset,)])
        return offset

    sending = in_background(keep_sending)
    cluster.join("worker-9")
    cluster.restart("worker-1")
    cluster.stop(cluster.node("worker-2"), signal.SIGKILL)
    until(lambda: set(cluster.shares()) == {"worker-0", "worker-1", "worker-9"}, "the others have taken over")
    stopped.set()
    offset = sending.result()
    for stream in streams:
        assert [stream.acknowledgement()["offset"] for _ in range(offset)] == list(range(1, offset + 1))
    assert cluster.sql("SELECT count(*), count(DISTINCT n) AS offsets FROM log") == [(8 * offset, offset)]


def test_a_stream_to_a_dead_worker_ends_as_unavailable(cluster):
    stream = log_stream(cluster, [1])
    stream.await_offset(1)
    cluster.kill()
    with pytest.raises(flight.FlightUnavailableError):
        stream.acknowledgement()
    cluster.start()
