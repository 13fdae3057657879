"""A Flight batch under an old offset counts once if it is a repeat, and is refused if it is anything else."""

import contextlib
import json
import signal
import uuid
from decimal import Decimal

import pyarrow as pa
import pytest
from pyarrow import flight

from harness import Stream, in_background, patiently, until
from harness.releases import release_of_format_33

IDS = pa.schema({"id": pa.int64()})


@pytest.fixture
def cluster(launch):
    cluster = launch()
    cluster.sql("CREATE TABLE t (id bigint)")
    return cluster


def produce(cluster, batches, first=1, token=None):
    """One run of a producer, which waits for each batch to be acknowledged."""
    with contextlib.closing(Stream(cluster, "t", IDS, token=token)) as stream:
        for offset, batch in enumerate(batches, first):
            stream.send(offset, [(n,) for n in batch])
            stream.await_offset(offset)


def send(cluster, offset, columns, table="t"):
    batch = pa.record_batch(columns)
    with contextlib.closing(Stream(cluster, table, batch.schema)) as stream:
        stream.send_raw(batch, json.dumps({"offset": offset}))
        stream.await_offset(offset)


def count_to(cluster, last, worker=0):
    """Sends batches that each hold their own offset, without waiting in between."""
    stream, numbers = Stream(cluster, "t", IDS, worker=worker), pa.record_batch({"id": range(last + 1)})
    acknowledging = in_background(stream.await_offset, last)
    for offset in range(1, last + 1):
        stream.send_raw(numbers.slice(offset, 1), json.dumps({"offset": offset}))
    acknowledging.result()


def next_offset(cluster, **question):
    """The offset, and the fencing token."""
    client = flight.connect(cluster.workers[1].flight)
    [answer] = client.do_action(("next_offset", json.dumps({"table": "t", "producer": "p"} | question).encode()))
    start = json.loads(answer.body.to_pybytes())
    return start["offset"], start["token"]


def ids(cluster):
    return [n for [n] in cluster.sql("FLUSH", "SELECT id FROM t ORDER BY id")]


def refusal(saying):
    return pytest.raises(pa.ArrowInvalid, match=saying)


@pytest.mark.parametrize("after_a_crash", [False, True])
def test_control_the_same_batches_sent_again_count_once(cluster, after_a_crash):
    produce(cluster, [[1], [2, 3]])
    if after_a_crash:
        cluster.kill()
        cluster.start()
    produce(cluster, [[1], [2, 3], [4]])
    assert ids(cluster) == [1, 2, 3, 4]


def test_a_producer_that_starts_over_with_new_rows_loses_none_that_is_acknowledged(cluster):
    produce(cluster, [[1]])
    with refusal("other rows.*its next is 2"):
        produce(cluster, [[2]])
    assert ids(cluster) == [1]
    produce(cluster, [[2]], *next_offset(cluster))
    assert ids(cluster) == [1, 2]


def test_every_batch_of_a_long_stream_is_compared_after_a_crash_and_with_other_workers(cluster):
    count_to(cluster, 1000)
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.flags["workers"] = 2
    cluster.start()
    for offset in [1, 128, 129, 500, 896, 897, 1000]:
        with refusal("other rows.*its next is 1001"):
            send(cluster, offset, {"id": [offset + 1]})
    count_to(cluster, 1200, worker=1)
    assert ids(cluster) == list(range(1, 1201))


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["drained", "killed"])
def test_earlier_pages_of_digests_outlast_a_worker(cluster, how):
    count_to(cluster, 1000)
    cluster.stop(gone := cluster.workers[-1], how)
    until(lambda: gone.name not in cluster.shares(), "the others have its partitions")
    patiently(cluster.sql, "FLUSH")
    for offset in range(1, 1000, 128):
        with refusal("other rows.*its next is 1001"):
            send(cluster, offset, {"id": [0]})
        send(cluster, offset, {"id": [offset]})
    assert ids(cluster) == list(range(1, 1001))


def test_a_batch_whose_digest_is_gone_is_refused(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (id bigint)")
    count_to(cluster, last := 2**18 + 129)
    with refusal(f"too old.*its next is {last + 1}"):
        send(cluster, 128, {"id": [128]})
    for offset in [129, last - 1]:
        send(cluster, offset, {"id": [offset]})
        with refusal("other rows"):
            send(cluster, offset, {"id": [0]})
    assert cluster.value("SELECT count(*) FROM t") == last
    cluster.sql("DROP TABLE t")


def test_a_repeat_counts_once_in_another_layout_and_after_the_table_has_changed(cluster):
    cluster.sql("CREATE TABLE u (n int, word text, gone text)")
    batch = {"n": pa.array([1, None], pa.int32()), "word": ["a", None], "gone": ["x", "y"]}
    send(cluster, 1, batch, "u")
    cluster.sql("ALTER TABLE u ADD added int DEFAULT 7", "ALTER TABLE u DROP gone", "ALTER TABLE u ALTER n TYPE bigint")
    send(cluster, 1, batch, "u")
    words = pa.DictionaryArray.from_arrays([2, 0], [None, "unused", "a"])
    gone = pa.array(["x", "y"], pa.string_view())
    send(cluster, 1, {"gone": gone, "_delete": [False, None], "word": words, "n": [1, None]}, "u")
    with refusal("other rows"):
        send(cluster, 1, batch | {"word": ["a", ""]}, "u")
    assert cluster.sql("SELECT * FROM u ORDER BY n") == [(1, "a", 7), (None, None, 7)]


def test_asking_for_the_next_offset_fences_the_producers_stream(cluster):
    offset, token = next_offset(cluster)
    assert offset == 1
    stream = Stream(cluster, "t", IDS, token=token)
    stream.send(1, [(1,)])
    stream.await_offset(1)
    assert (next_offset(cluster, producer="another")[0], next_offset(cluster)[0]) == (1, 2)
    with pytest.raises(pa.ArrowException, match=r"(?i)aborted"):
        stream.send(2, [(2,)])
        stream.await_offset(2)
    for question, saying in [({"table": "nowhere"}, "nowhere"), ({"producer": 1}, "the body of next_offset")]:
        with refusal(saying):
            next_offset(cluster, **question)


ID, OTHER_ID = uuid.UUID(int=1), uuid.UUID(int=2)
#: For each type, forms of one value, and then another value.
FORMS = {
    "time": (
        [
            pa.array([5], pa.time32("s")),
            pa.array([5000], pa.time32("ms")),
            pa.array([5_000_000], pa.time64("us")),
            ["00:00:05"],
        ],
        pa.array([5], pa.time32("ms")),
    ),
    "time[]": (
        [pa.array([[5]], pa.list_(pa.time32("s"))), pa.array([[5000]], pa.list_(pa.time32("ms"))), [["0:0:5"]]],
        pa.array([[5]], pa.list_(pa.time32("ms"))),
    ),
    "uuid": ([[str(ID)], pa.array([ID.bytes], pa.binary(16)), [ID.hex]], [str(OTHER_ID)]),
    "numeric(5, 2)": ([[Decimal("1.501")], [Decimal("1.50")], [Decimal("1.5")]], [Decimal(15)]),
    "numeric": ([["1.5"], [Decimal("1.5")]], ["15"]),
    "interval": ([["1 hour"], ["01:00:00"]], ["1 day"]),
}


def test_a_repeat_may_have_any_form_that_its_columns_take(cluster):
    for number, (type, (forms, other)) in enumerate(FORMS.items()):
        table = f"t{number}"
        cluster.sql(f"CREATE TABLE {table} (id bigint, x {type})")
        for form in forms:
            send(cluster, 1, {"id": [1], "x": form}, table)
        with refusal("other rows"):
            send(cluster, 1, {"id": [1], "x": other}, table)
        cluster.sql(f"ALTER TABLE {table} DROP COLUMN x")
        for form in forms:
            send(cluster, 1, {"id": [1], "x": form}, table)
        assert cluster.sql(f"SELECT * FROM {table}") == [(1,)]


def test_the_same_batch_is_a_repeat_whatever_type_its_column_has_now(cluster):
    retypings = [
        ("uuid", "text", str(ID)),
        ("text", "interval", "1 hour"),
        ("numeric(5, 2)", "numeric", Decimal("1.505")),
    ]
    for number, (old, new, value) in enumerate(retypings):
        table = f"t{number}"
        cluster.sql(f"CREATE TABLE {table} (id bigint, x {old})")
        send(cluster, 1, {"id": [1], "x": [value]}, table)
        cluster.sql(f"ALTER TABLE {table} DROP COLUMN x, ADD COLUMN x {new}")
        send(cluster, 1, {"id": [1], "x": [value]}, table)
        with refusal("other rows"):
            send(cluster, 1, {"id": [2], "x": [value]}, table)
        assert cluster.sql(f"SELECT id FROM {table}") == [(1,)]


def test_a_batch_from_before_the_digests_went_by_type_can_be_repeated(launch):
    batch = {f"x{number}": forms[0] for number, (forms, _) in enumerate(FORMS.values())}
    with release_of_format_33():
        cluster = launch(workers=1)
    cluster.sql(f"CREATE TABLE t ({', '.join(f'{name} {type}' for name, type in zip(batch, FORMS, strict=True))})")
    send(cluster, 1, batch)
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    send(cluster, 1, batch)
    with refusal("other rows"):
        send(cluster, 1, batch | {"x0": pa.array([6], pa.time32("s"))})
    assert cluster.value("SELECT count(*) FROM t") == 1
