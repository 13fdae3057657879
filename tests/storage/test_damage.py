"""A damaged store or a full disk gives a clear error, never wrong rows, and spares all that doesn't depend on it."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import PATIENCE_S, Cluster, Oracle, Stream, Upstream, churn, in_background, known_issue, outcome, patiently, recover, shows_bug
from harness import refused, seamline, seconds_until, until
from harness.bucket import Bucket
from harness.following import agree, await_error, catch_up
from harness.kafka import Mock
from harness.loads import USUAL
from harness.readback import Readback
from shop import CUSTOMERS, ORDERS, WITNESSES, orders
from clients.test_subscribe import Subscriber

REGIONS = {"regions": "SELECT region, count(*) FROM customers GROUP BY region"}


def flip_bits(path):
    path.write_bytes(bytes(byte ^ (at % 97 == 96) for at, byte in enumerate(path.read_bytes())))


def truncate(path):
    path.write_bytes(path.read_bytes()[:8])


def make_unreadable(path):
    path.unlink()
    path.symlink_to(path.name)


def harm_a_table(cluster, oracle, harm):
    """Harms the stored rows of the table `secrets`, but not those of `customers`, whose feed it returns."""
    [feed] = oracle.load(CUSTOMERS)
    oracle.create_views(REGIONS)
    oracle.check_at_rest()
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)")
    with harming_what_is_stored(cluster, harm):
        insert_secrets(cluster, 0)
    feed.connect()
    return feed


@contextlib.contextmanager
def harming_what_is_stored(cluster, harm):
    """Harms the rows that the block stores, and starts the cluster again with empty caches."""
    folder = cluster.folder / "store/objects"
    earlier = set(folder.iterdir())
    yield
    cluster.kill()
    objects = [path for path in set(folder.iterdir()) - earlier if path.stat().st_size > 30_000]
    assert objects, "the rows are that large, unlike manifests and catalogs"
    for path in objects:
        harm(path)
    cluster.wipe_node_folders()
    cluster.start()


def insert_secrets(cluster, first):
    rows = (f"({n}, '{os.urandom(50).hex()}')" for n in range(first, first + 3000))
    cluster.sql(f"INSERT INTO secrets VALUES {', '.join(rows)}")


def node_errors(cluster):
    return " ".join(error for [error] in cluster.sql("SELECT error FROM seamline.nodes WHERE error IS NOT NULL"))


def recoveries(cluster):
    return len(cluster.logged("can't go on"))


HARMS = {"flipped": (flip_bits, "XX001", "damaged"), "short": (truncate, "XX001", "damaged")}
HARMS["gone"] = (Path.unlink, "58P01", "missing")
with_each_harm = pytest.mark.parametrize(("harm", "sqlstate", "saying"), HARMS.values(), ids=HARMS)


@with_each_harm
def test_statements_that_read_damaged_rows_fail_alone(cluster, oracle, harm, sqlstate, saying):
    feed = harm_a_table(cluster, oracle, harm)
    with churn(feed):
        for statement in ["SELECT * FROM secrets", "UPDATE secrets SET word = ''", "DELETE FROM secrets WHERE id = 7"]:
            with refused(sqlstate, saying):
                patiently(cluster.sql, statement)
        oracle.check_as_writes_flow(epochs=2)
    until(lambda: saying in node_errors(cluster), "seamline.nodes tells of it")
    assert recoveries(cluster) == 0


@with_each_harm
@pytest.mark.parametrize("placement", ["owner", "other"])
def test_a_backfill_that_reads_damaged_rows_fails_alone(cluster, oracle, placement, harm, sqlstate, saying):
    feed = harm_a_table(cluster, oracle, harm)
    with churn(feed):
        cluster.create_view("shouted", "SELECT upper(word) FROM secrets", placement=placement)
        until(lambda: cluster.view("shouted").state == "failed", "the view has failed")
        assert saying in cluster.view("shouted").error
        with refused("55000", saying):
            cluster.sql("SELECT * FROM shouted")
        oracle.check_as_writes_flow(epochs=2)
    assert recoveries(cluster) == 0


def test_compaction_goes_on_around_a_damaged_run(cluster):
    """Nothing else reads this view's rows, as its flow only adds to them."""
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)")
    insert_secrets(cluster, 0)
    with harming_what_is_stored(cluster, flip_bits):
        cluster.sql("CREATE MATERIALIZED VIEW shouted AS SELECT id, upper(word) AS word FROM secrets")
    for first in range(3000, 30_000, 3000):
        insert_secrets(cluster, first)
    until(lambda: cluster.logged("left out of compactions"), "a compaction has met the damage")
    insert_secrets(cluster, 30_000)
    assert cluster.value("SELECT count(word) FROM secrets") == 33_000
    with refused("XX001"):
        cluster.sql("SELECT count(word) FROM shouted")
    assert recoveries(cluster) == 0

    cluster.sql("DROP MATERIALIZED VIEW shouted", "CREATE MATERIALIZED VIEW shouted AS SELECT upper(word) FROM secrets")
    assert cluster.value("SELECT count(upper) FROM shouted") == 33_000


@with_each_harm
def test_a_write_over_damaged_rows_fails_alone_and_the_table_can_be_dropped(cluster, oracle, harm, sqlstate, saying):
    """The first such write costs a recovery, after which the cluster knows to look before it admits one."""
    feed = harm_a_table(cluster, oracle, harm)
    replace = "INSERT INTO secrets VALUES (7, 'open sesame')"
    with refused(sqlstate, saying):
        patiently(cluster.sql, replace)
    recover(feed)
    so_far = recoveries(cluster)

    def insist(worker):
        with cluster.connect(worker) as connection:
            while (state := outcome(connection, replace).sqlstate) in (sqlstate, "57P03"):
                pass
        return state

    writers = [in_background(insist, worker) for worker in range(3)]
    with churn(feed):
        stream = Stream(cluster, "secrets", pa.schema({"id": pa.int32(), "word": pa.utf8()}))
        stream.send(1, [(7, "open sesame")])
        with pytest.raises(flight.FlightError, match=saying):
            stream.acknowledgement()
        oracle.check_as_writes_flow(epochs=2)
        cluster.sql("DROP TABLE secrets")
        assert [writer.result(PATIENCE_S) for writer in writers] == ["42P01"] * 3
        oracle.check_as_writes_flow(epochs=2)
    assert recoveries(cluster) == so_far


def test_a_view_whose_state_is_damaged_is_built_anew_with_the_views_on_it(cluster):
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)")
    insert_secrets(cluster, 0)
    with harming_what_is_stored(cluster, flip_bits):
        cluster.sql(
            "CREATE MATERIALIZED VIEW firsts AS SELECT id % 10 AS digit, min(word) FROM secrets GROUP BY 1",
            "CREATE MATERIALIZED VIEW first AS SELECT min(min) FROM firsts",
        )
    patiently(cluster.sql, "INSERT INTO secrets VALUES (-7, ''), (3007, '')")
    cluster.await_ready("firsts", "first")
    assert cluster.value("SELECT * FROM first") == ""
    expected = cluster.sql("SELECT id % 10, min(word) FROM secrets GROUP BY 1 ORDER BY 1")
    assert cluster.sql("SELECT * FROM firsts ORDER BY 1") == expected
    assert cluster.logged("is damaged")


@known_issue("A view that is built anew loses its history, also where its own rows were sound.")
def test_a_subscriber_resumes_after_the_view_beneath_its_own_was_built_anew(cluster):
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)")
    insert_secrets(cluster, 0)
    subscriber = Subscriber("counted")
    with harming_what_is_stored(cluster, flip_bits):
        cluster.sql("CREATE MATERIALIZED VIEW firsts AS SELECT id % 3 AS g, left(min(upper(word)), 8) FROM secrets GROUP BY 1")
        cluster.sql("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM firsts")
        subscriber.catch_up(cluster)
    with contextlib.suppress(psycopg.OperationalError):
        insert_secrets(cluster, 3000)
    patiently(cluster.sql, "FLUSH")
    cluster.await_ready("firsts", "counted")
    with shows_bug("72000"):
        assert subscriber.catch_up(cluster) == {(3,): 1}


def test_the_readers_of_a_damaged_index_are_built_anew(cluster):
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)", "CREATE TABLE asked (word text PRIMARY KEY)")
    insert_secrets(cluster, 0)
    with harming_what_is_stored(cluster, flip_bits):
        cluster.sql("CREATE INDEX by_word ON secrets (word)")
    for name, test in [("low", "id < 1000"), ("high", "id >= 1000")]:
        # With a limit it starts on the table, and meets the index only once it is ready.
        cluster.create_view(name, f"SELECT id FROM secrets JOIN asked USING (word) WHERE {test}", rate=10**6)
    cluster.await_ready("low", "high")
    cluster.pass_commits(2)
    words = ", ".join(f"('{word}')" for [word] in cluster.sql("SELECT word FROM secrets"))
    patiently(cluster.sql, f"INSERT INTO asked VALUES {words}")
    cluster.await_ready("by_word", "low", "high")
    assert [cluster.value(f"SELECT count(*) FROM {name}") for name in ["low", "high"]] == [1000, 2000]
    assert cluster.logged("is damaged")


def test_views_recover_by_themselves_from_objects_that_were_missing_for_a_while(cluster):
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)", "CREATE TABLE asked (id int PRIMARY KEY)")
    hidden = {}
    with harming_what_is_stored(cluster, lambda path: (hidden.update({path: path.read_bytes()}), path.unlink())):
        insert_secrets(cluster, 0)
        cluster.sql(
            "CREATE MATERIALIZED VIEW told AS SELECT id, word FROM asked JOIN secrets USING (id)",
            "CREATE MATERIALIZED VIEW counted AS SELECT count(word) FROM told",
        )
    patiently(cluster.sql, "INSERT INTO asked SELECT generate_series(0, 99)")
    until(lambda: cluster.view("counted").state == "failed", "the views have failed")
    for path, content in hidden.items():
        path.write_bytes(content)
    until(lambda: cluster.view("counted").state == "ready", "they have been built again")
    assert cluster.value("SELECT * FROM counted") == 100


#: So far into a value that no manifest has it, and only the object with the rows does.
MARKED = "x" * 100 + "MARKER"


def harm_marked_rows(cluster, harm):
    """Harms the objects that have MARKED rows, and starts the cluster again with empty caches."""
    cluster.kill()
    objects = [path for path in (cluster.folder / "store/objects").iterdir() if b"MARKER" in path.read_bytes()]
    assert objects
    for path in objects:
        harm(path)
    cluster.wipe_node_folders()
    cluster.start()


def assert_goes_through(seconds, cluster, statement):
    assert seconds_until(lambda: cluster.sql(statement), seconds) is not None, f"{statement}: {cluster.states()}"


def test_an_object_that_cannot_be_read_stops_only_what_needs_it(launch):
    """It gives an I/O error, as on a bad sector or for an archived object."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE other (id int PRIMARY KEY)", "CREATE TABLE harmed (id int PRIMARY KEY, word text)")
    cluster.sql(f"INSERT INTO harmed SELECT n, '{MARKED}' FROM generate_series(1, 100) AS numbers (n)")
    harm_marked_rows(cluster, make_unreadable)
    cluster.sql("INSERT INTO other VALUES (1)")

    in_background(cluster.sql, "INSERT INTO harmed VALUES (7, '')")
    time.sleep(2)
    assert_goes_through(45, cluster, "DROP TABLE IF EXISTS harmed")
    assert_goes_through(15, cluster, "INSERT INTO other VALUES (2)")


def stall_a_write_on_an_object(bucket, launch):
    """The bucket never answers for the rows of `secrets`, which an epoch then waits for."""
    cluster, old = with_a_cold_view_in(bucket, launch)
    has_hung = threading.Event()
    bucket.drops = lambda _, data, __: data.startswith(b"GET /") and data.split()[1].decode() in old and not has_hung.set()
    in_background(cluster.sql, "INSERT INTO secrets VALUES (7, '')")
    assert has_hung.wait(PATIENCE_S)
    return cluster


def test_a_drop_gets_past_an_object_whose_reads_hang(stack, launch):
    cluster = stall_a_write_on_an_object(stack.enter_context(Bucket()), launch)
    assert_goes_through(45, cluster, "DROP TABLE IF EXISTS secrets CASCADE")
    assert_goes_through(15, cluster, "INSERT INTO asked VALUES (1)")


@pytest.mark.timed
def test_an_object_whose_reads_hang_stops_only_what_needs_it(stack, launch):
    cluster = stall_a_write_on_an_object(stack.enter_context(Bucket()), launch)
    assert_goes_through(10, cluster, "CREATE TABLE IF NOT EXISTS other (id int)")


def test_an_object_whose_reads_hang_halfway_stops_only_what_needs_it(stack, launch):
    cluster, old = with_a_cold_view_in(bucket := stack.enter_context(Bucket()), launch)
    has_hung = threading.Event()

    def pass_only_first_bytes(connection, data, is_request):
        if is_request:
            connection.is_old = data.startswith(b"GET /") and data.split()[1].decode() in old
        elif connection.is_old and len(data) > 1000:
            connection.client.sendall(data[:1000])
            has_hung.set()
            return True

    bucket.drops = pass_only_first_bytes
    in_background(cluster.sql, "INSERT INTO secrets VALUES (7, '')")
    assert has_hung.wait(PATIENCE_S)
    assert_goes_through(10, cluster, "CREATE TABLE IF NOT EXISTS other (id int)")


def test_a_file_whose_reads_hang_fails_its_statements_and_serves_again_once_it_is_put_back(launch):
    """It is a FIFO, whose `open` blocks for good."""
    cluster, hidden = launch(workers=1), {}
    cluster.sql("CREATE TABLE other (id int PRIMARY KEY)", "CREATE TABLE harmed (id int PRIMARY KEY, word text)")
    cluster.sql(f"INSERT INTO harmed SELECT n, '{MARKED}' FROM generate_series(1, 100) AS numbers (n)")
    harm_marked_rows(cluster, lambda path: (hidden.update({path: path.read_bytes()}), path.unlink(), os.mkfifo(path)))
    with cluster.connect() as connection:
        read = lambda: outcome(connection, "SELECT max(word) FROM harmed").sqlstate  # noqa: E731
        until(lambda: outcome(connection, "INSERT INTO harmed VALUES (7, '')").sqlstate == "58030", "the write has failed")
        patiently(cluster.sql, "INSERT INTO other VALUES (1)")
        assert read() == "58030"
        for path, content in hidden.items():
            (copy := cluster.folder / "copy").write_bytes(content)
            copy.replace(path)
        until(lambda: read() is None, "it can be read again")


def test_a_file_that_hangs_under_a_backfill_stops_no_other_view(launch):
    cluster = launch(**USUAL | {"workers": 1, "threads": 2})
    cluster.sql("CREATE TABLE cold (id int PRIMARY KEY, word text)", "CREATE TABLE other (n int)")
    cluster.sql("INSERT INTO cold SELECT n, md5(n::text) FROM generate_series(1, 500000) n", "FLUSH")
    time.sleep(3)  # Merges end, so that the largest file is no garbage.
    cluster.sql("INSERT INTO other VALUES (1)")
    cluster.kill()
    cluster.wipe_node_folders()
    largest = max(cluster.files("store/objects"), key=lambda file: file.stat().st_size)
    largest.unlink(), os.mkfifo(largest)
    cluster.start()
    cluster.create_view("stuck", "SELECT count(*) FROM cold WHERE word LIKE '%0%'")
    time.sleep(5)
    cluster.sql("SET statement_timeout = '30s'", "CREATE MATERIALIZED VIEW small AS SELECT sum(n) FROM other")


def test_silence_that_singles_no_object_out_is_not_taken_for_damage(stack, launch):
    """First no read of an object is answered, and then only the smallest are, as with a wrong MTU."""
    cluster, _ = with_a_cold_view_in(bucket := stack.enter_context(Bucket()), launch)
    bucket.drops = lambda _, data, __: data.startswith(b"GET /bucket/cluster/objects/")
    in_background(cluster.sql, "INSERT INTO asked VALUES (7)")
    time.sleep(7)
    bucket.drops = lambda _, data, is_request: not is_request and len(data) > 1400
    time.sleep(8)
    bucket.drops = lambda *_: False
    patiently(cluster.sql, "FLUSH")
    assert not cluster.logged("is unreadable")


def test_a_path_on_which_new_connections_stall_is_not_taken_for_damage(stack, launch):
    """As when a NAT is full. Those in the pool still carry the probes."""
    cluster, old = with_a_cold_view_in(bucket := stack.enter_context(Bucket()), launch)
    # Requests that overlap leave many connections in the pool.
    bucket.delay = lambda *_: time.sleep(0.2)
    cluster.pass_commits(3)
    bucket.delay, since = lambda *_: None, time.monotonic()
    is_old_read = lambda data: data.startswith(b"GET ") and data.split()[1].decode() in old  # noqa: E731
    bucket.drops = lambda connection, data, _: connection.opened > since or is_old_read(data)
    in_background(cluster.sql, "INSERT INTO asked VALUES (7)")
    time.sleep(9)
    bucket.drops = lambda *_: False
    patiently(cluster.sql, "FLUSH")
    assert not cluster.logged("is unreadable")


def answer_reads(bucket, status, is_affected):
    """Has the bucket answer with `status` to the reads of objects whose paths are affected."""

    def answer(connection, data, is_request):
        if is_request and data.startswith(b"GET /bucket/cluster/objects/") and is_affected(data.split()[1].decode()):
            connection.client.sendall(f"HTTP/1.1 {status} No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode())
            return True

    bucket.drops = answer


def with_a_cold_view_in(bucket, launch):
    """A cluster whose view needs stored rows at the next write to `asked`, and the paths of all objects so far."""
    cluster, paths = launch(**bucket.flags(), workers=1), set()
    bucket.delay = lambda method, path: method == "PUT" and paths.add(path)
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)", "CREATE TABLE asked (id int)")
    insert_secrets(cluster, 0)
    cluster.sql("CREATE MATERIALIZED VIEW told AS SELECT id, word FROM asked JOIN secrets USING (id)")
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    cluster.sql("FLUSH")
    return cluster, {path for path in paths if not path.endswith("/probe")}


@pytest.mark.parametrize("status", [400, 403])
def test_objects_that_a_bucket_refuses_fail_only_their_readers_until_it_relents(stack, launch, status):
    cluster, old = with_a_cold_view_in(bucket := stack.enter_context(Bucket()), launch)
    answer_reads(bucket, status, old.__contains__)
    with refused("58030", "is unreadable"):
        patiently(cluster.sql, "SELECT max(word) FROM secrets")
    cluster.sql("CREATE TABLE other (id int)", "INSERT INTO other VALUES (1)")
    answer_reads(bucket, status, lambda _: False)
    assert cluster.value("SELECT count(word) FROM secrets") == 3000


@pytest.mark.parametrize(
    ("status", "are_all_affected"), [(403, True), (503, False), (500, False)], ids=["all are denied", "some are throttled", "some fail"]
)
def test_an_outage_of_reads_is_not_taken_for_damage(stack, launch, status, are_all_affected):
    cluster, old = with_a_cold_view_in(bucket := stack.enter_context(Bucket()), launch)
    answer_reads(bucket, status, lambda path: are_all_affected or path in old)
    in_background(cluster.sql, "INSERT INTO asked VALUES (7)")
    time.sleep(15)
    answer_reads(bucket, status, lambda _: False)
    patiently(cluster.sql, "FLUSH")
    assert cluster.logged("the store failed") and not cluster.logged("is unreadable")


def test_a_lost_object_does_not_stop_a_cluster_that_has_a_view_on_now(launch):
    """The built-in clock's row shares an object with the latest rows of a table."""
    cluster = launch(workers=1, barrier_interval="250ms", freshness="30s", commit_every=40)
    cluster.sql("CREATE TABLE other (id int PRIMARY KEY, at timestamptz)", "CREATE TABLE harmed (id int PRIMARY KEY, word text)")
    cluster.sql("CREATE MATERIALIZED VIEW recent AS SELECT * FROM other WHERE at > now() - interval '1 hour'")
    cluster.sql(f"INSERT INTO harmed VALUES (1, '{MARKED}')")
    harm_marked_rows(cluster, Path.unlink)

    assert_goes_through(25, cluster, "DROP TABLE IF EXISTS harmed")
    assert_goes_through(25, cluster, "INSERT INTO other VALUES (1, now())")


@pytest.mark.parametrize("folders", ["objects", "*s"], ids=["one copy", "both copies"])
def test_a_cluster_that_has_lost_its_first_object_can_still_count(launch, folders):
    """That object has the one row from which an aggregate without GROUP BY starts."""
    cluster = launch(workers=1)
    # With rows elsewhere, the first object can't be a manifest that is still in use.
    cluster.sql("CREATE TABLE t (id int)", "CREATE TABLE other (id int)", "INSERT INTO other VALUES (1)")
    cluster.pass_commits(3)
    cluster.kill()
    for first in (cluster.folder / "store").glob(f"{folders}/*-0-0"):
        first.unlink()
    cluster.wipe_node_folders()
    cluster.start()
    assert_goes_through(30, cluster, "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t")
    assert cluster.sql("SELECT * FROM counted") == [(0,)]


def test_dropping_a_harmed_table_leaves_no_damage_behind(launch, tmp_path):
    """Its stream's offsets shared the lost object."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE harmed (id int PRIMARY KEY, word text)")
    stream = Stream(cluster, "harmed", pa.schema({"id": pa.int32(), "word": pa.utf8()}))
    stream.send(1, [(1, MARKED)])
    stream.acknowledgement()
    harm_marked_rows(cluster, Path.unlink)

    patiently(cluster.sql, "DROP TABLE harmed")
    cluster.pass_commits(10)
    assert cluster.sql("SELECT * FROM seamline.source_offsets") == []
    backup = seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups")
    assert backup.returncode == 0, backup.stderr


def follow_and_harm(cluster, upstream, words):
    """Follows a table of 3,000 rows for each of the `words`, or an empty one for None, and harms the rows that are MARKED.
    The table `t` must be among them."""
    for table, word in words.items():
        upstream.sql(f"CREATE TABLE {table} (id int PRIMARY KEY, word text)")
        if word is not None:
            upstream.sql(f"INSERT INTO {table} SELECT n, '{word}' FROM generate_series(1, 3000) n")
        cluster.sql(f"CREATE TABLE {table} {upstream.source(table)}")
    # The offsets move on, and are merged into other objects.
    for key in range(12):
        upstream.sql(f"INSERT INTO t VALUES ({-key}, '')")
        catch_up(cluster, upstream)
    time.sleep(2)
    harm_marked_rows(cluster, lambda path: path.write_bytes(path.read_bytes().replace(b"MARKER", b"MARKET")))


def test_a_source_that_writes_over_damaged_rows_costs_one_recovery(launch):
    with Upstream() as upstream:
        cluster = launch(workers=1)
        cluster.sql("CREATE TABLE other (id int)")
        follow_and_harm(cluster, upstream, {"t": MARKED, "sound": None})
        upstream.sql("UPDATE t SET word = '' WHERE id = 7")
        time.sleep(15)
        assert recoveries(cluster) <= 3, patiently(cluster.sql, "SELECT state, error FROM seamline.sources")
        stream = Stream(cluster, "other", pa.schema({"id": pa.int32()}))
        for offset in range(1, 21):
            stream.send(offset, [(offset,)])
            stream.await_offset(offset)
        upstream.sql("INSERT INTO sound VALUES (1)")
        until(lambda: cluster.sql("SELECT id FROM sound") == [(1,)], "the other table of the slot has moved on")
        assert any("is damaged" in (error or "") for (error,) in cluster.sql("SELECT error FROM seamline.sources"))


def test_a_large_transaction_that_truncates_a_damaged_table_costs_no_recovery(launch):
    """Its parts are tried against the committed rows, as another table's damage has been met."""
    with Upstream() as upstream:
        cluster = launch(workers=1, memory="256MiB")
        follow_and_harm(cluster, upstream, {"first": MARKED, "t": MARKED, "sound": ""})
        upstream.sql("UPDATE first SET word = '' WHERE id = 7")
        patiently(await_error, cluster, "first", "stopped")

        rows = "INSERT INTO t SELECT n, repeat('x', 200) FROM generate_series(40000, 1, -1) n"
        upstream.sql(f"TRUNCATE t; {rows}; DELETE FROM sound")
        until(lambda: cluster.logged("broke off") or not patiently(cluster.sql, "SELECT * FROM sound"), "it has come")
        assert not cluster.logged("broke off")


def test_the_sinks_of_a_damaged_table_go_on_once_it_is_truncated(stack, mock, launch):
    cluster, receiver = launch(workers=1), stack.enter_context(Upstream())
    mock.create("out", 1)
    cluster.sql(
        "CREATE TABLE secrets (id int PRIMARY KEY, word text)",
        f"CREATE SINK to_table FROM secrets {receiver.source('t')}",
        f"CREATE SINK to_topic FROM secrets {mock.source('out', primary_key='id')}",
    )
    topic = stack.enter_context(Readback(mock, "out"))
    with harming_what_is_stored(cluster, Path.unlink):
        insert_secrets(cluster, 0)
        until(lambda: len(topic.poll()) == 3000 and receiver.sql("SELECT 1 FROM t"), "both have the rows")
        cluster.sql("FLUSH")
    patiently(cluster.sql, "TRUNCATE secrets", "INSERT INTO secrets VALUES (1, 'new')")
    until(lambda: receiver.sql("TABLE t") == [(1, "new")], "the receiver has the new row")
    topic.await_rows([(1, "new")])


def test_a_kafka_table_stays_down_for_as_long_as_it_meets_damage(stack, launch):
    broker, cluster = stack.enter_context(Mock()), launch(workers=1)
    broker.create("events", 4)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, word text) {broker.source('events', format='json')}")
    broker.send("events", [{"id": 1, "word": MARKED}], 0)
    until(lambda: cluster.sql("SELECT id FROM t"), "the message has arrived")
    harm_marked_rows(cluster, lambda path: path.write_bytes(path.read_bytes().replace(b"MARKER", b"MARKET")))
    broker.send("events", [{"id": 1, "word": ""}], 0)
    until(lambda: cluster.logged("a source is down"), "the table is down")
    time.sleep(8)
    assert patiently(cluster.value, "SELECT state FROM seamline.sources") == "down"
    assert not cluster.logged("a source is up again")


def test_a_late_kafka_message_whose_stamp_is_damaged_keeps_its_table_down_until_a_refresh(stack, launch):
    broker, cluster = stack.enter_context(Mock()), launch(workers=1)
    keys = [os.urandom(50).hex() for _ in range(3000)]
    broker.send("events", [{"id": key, "word": "new"} for key in keys], 0, timestamp=2000)
    with harming_what_is_stored(cluster, flip_bits):
        cluster.sql(f"CREATE TABLE t (id text PRIMARY KEY, word text) {broker.source('events')}")
    broker.send("events", [{"id": key, "word": "old"} for key in keys], 1, timestamp=1000)
    until(lambda: cluster.logged("a source is down"), "the table is down")
    time.sleep(4)
    assert "damaged" in patiently(cluster.value, "SELECT error FROM seamline.sources")
    assert not cluster.logged("a source is up again")
    patiently(cluster.sql, "REFRESH TABLE t")
    assert cluster.sql("SELECT word, count(*) FROM t GROUP BY word") == [("new", 3000)]


def test_a_followed_table_without_a_key_that_is_damaged_throughout_can_be_dropped(launch):
    """All its columns are its key, so manifests have the start of its rows too."""
    with Upstream() as upstream:
        cluster = launch(workers=1)
        upstream.sql("CREATE TABLE t (word text, n int)", "ALTER TABLE t REPLICA IDENTITY FULL")
        upstream.sql("INSERT INTO t SELECT 'MARKER' || n, n FROM generate_series(1, 3000) n")
        cluster.sql(f"CREATE TABLE t {upstream.source('t')}", "CREATE TABLE other (id int)")
        catch_up(cluster, upstream)
        harm_marked_rows(cluster, truncate)
        upstream.sql("DELETE FROM t WHERE n = 7")
        until(lambda: "is damaged" in str(patiently(cluster.sql, "SELECT error FROM seamline.sources")), "the table is stopped")
        patiently(cluster.sql, "DROP TABLE t", "INSERT INTO other VALUES (1)")
        assert recoveries(cluster) <= 3


@pytest.mark.parametrize("harm", [flip_bits, Path.unlink])
def test_damage_to_all_but_the_rows_loses_nothing_and_stops_no_backup(launch, tmp_path, harm):
    """Catalogs, manifests and offsets are the small objects here."""
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE secrets (id int PRIMARY KEY, word text)")
    stream = Stream(cluster, "secrets", pa.schema({"id": pa.int32(), "word": pa.utf8()}))
    stream.send(1, [(n, os.urandom(50).hex()) for n in range(3000)])
    stream.acknowledgement()
    cluster.kill()
    for path in (cluster.folder / "store/objects").iterdir():
        if path.stat().st_size < 30_000:
            harm(path)
    cluster.wipe_node_folders()
    cluster.start()
    assert cluster.value("SELECT count(word) FROM secrets") == 3000
    assert [row[-1] for row in cluster.sql("SELECT * FROM seamline.source_offsets")] == [1]
    backup = seamline("backup", "--dir", cluster.folder, "--to", tmp_path)
    assert backup.returncode == 0 and any((tmp_path / "spares").iterdir()), backup.stderr


def test_a_backup_reads_the_spare_of_an_unreadable_catalog(launch, tmp_path):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE harmed (id int)")
    with cluster.paused(*cluster.nodes):
        [catalog] = [path for path in (cluster.folder / "store/objects").iterdir() if b"harmed" in path.read_bytes()]
        make_unreadable(catalog)
    backup = seamline("backup", "--dir", cluster.folder, "--to", tmp_path)
    assert backup.returncode == 0, backup.stderr


@pytest.mark.parametrize("harm", [truncate, Path.unlink, make_unreadable])
def test_a_spare_repairs_its_twin(launch, harm):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE harmed (id int)")
    cluster.kill()
    [catalog] = [path for path in (cluster.folder / "store/objects").iterdir() if b"harmed" in path.read_bytes()]
    content = catalog.read_bytes()
    harm(catalog)
    cluster.start()
    until(lambda: catalog.is_file() and catalog.read_bytes() == content, "the catalog is whole again")


def test_a_repair_spoils_no_sound_object(stack, launch):
    """A proxy says that the vital objects are missing. It garbles the first read of each spare, and each that is of all of it."""
    cluster, old = with_a_cold_view_in(bucket := stack.enter_context(Bucket()), launch)
    twins = {path: path.replace("/spares/", "/objects/") for path in old if "/spares/" in path}
    unread, garbled, stored = set(twins), set(), set()

    def mislead(connection, data, _is_request):
        method, path = data.decode("latin-1").split()[:2] if data.startswith((b"GET /", b"HEAD /", b"PUT /")) else ("", "")
        is_whole = b"range:" not in data.lower()
        if method == "PUT":
            stored.add(path)
        elif path in twins.values():
            connection.client.sendall(b"HTTP/1.1 404 No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return True
        elif method == "GET" and path in twins and (is_whole or path in unread):
            garbled.add(twins[path]) if is_whole else unread.discard(path)
            connection.client.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 7\r\nConnection: close\r\n\r\ngarbled")
            return True

    cluster.kill()
    cluster.wipe_node_folders()
    bucket.drops = mislead
    cluster.start()
    until(lambda: garbled, "a repair is tried")
    patiently(cluster.pass_commits, 3)
    assert not garbled & stored


def lose_both_copies_of_a_manifest(cluster):
    cluster.stop(worker := cluster.workers[0], signal.SIGKILL)
    for path in [*(cluster.folder / "store/spares").glob("*-0-*[0-9]")]:
        path.unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            (cluster.folder / "store/objects" / path.name).rename(cluster.folder / f"lost {path.name}")
    shutil.rmtree(worker.dir)
    worker.pid = cluster.spawn_node(worker.argv, worker.name).pid
    cluster.nodes.append(worker)


def test_the_loss_of_both_copies_of_a_manifest_stops_only_what_it_lists(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE harmed (id int PRIMARY KEY)", "INSERT INTO harmed VALUES (1)")
    lose_both_copies_of_a_manifest(cluster)
    assert_goes_through(10, cluster, "DROP TABLE IF EXISTS harmed")


@pytest.mark.parametrize("is_put_back", [True, False], ids=["put back", "all dropped"])
def test_a_lost_manifest_is_given_up_only_with_all_that_it_lists(launch, is_put_back):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE a (n int)", "CREATE TABLE b AS SELECT generate_series(1, 1000) AS n")
    cluster.sql("CREATE MATERIALIZED VIEW ready AS SELECT count(*) FROM b")
    cluster.create_view("unfinished", "SELECT n % 7, count(*) FROM b GROUP BY 1", rate=1)
    lose_both_copies_of_a_manifest(cluster)
    until(lambda: cluster.logged("it is a manifest: put it back"), "the remedy is named")
    with refused("57P03"):
        cluster.sql("DROP TABLE a")
    if is_put_back:
        for lost in cluster.folder.glob("lost *"):
            lost.rename(cluster.folder / "store/objects" / lost.name.removeprefix("lost "))
    else:
        patiently(cluster.sql, "DROP TABLE a, b CASCADE")
        patiently(cluster.sql, "CREATE TABLE b AS SELECT generate_series(1, 1000) AS n")
    assert patiently(cluster.sql, "FLUSH", "SELECT count(*) FROM b") == [(1000,)]


@known_issue("a cluster that has lost both copies of a manifest commits nothing while a table is left that it lists")
def test_a_new_table_can_be_created_beside_one_whose_manifest_is_lost(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE harmed (id int PRIMARY KEY)", "INSERT INTO harmed VALUES (1)")
    lose_both_copies_of_a_manifest(cluster)
    with shows_bug():
        assert_goes_through(10, cluster, "CREATE TABLE IF NOT EXISTS other (id int)")


@pytest.mark.parametrize("folders", [["spares"], ["spares", "objects"]], ids=["one copy", "both copies"])
def test_a_running_cluster_makes_up_for_copies_that_nothing_reads(launch, folders):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE harmed (id int)")

    def catalogs(folder):
        return [it for it in (cluster.folder / "store" / folder).glob(f"*-{2**32 - 1}-*") if has_table(it)]

    def has_table(path):
        with contextlib.suppress(FileNotFoundError):
            return b"harmed" in path.read_bytes()

    cluster.sql("SELECT * FROM harmed")
    for folder in folders:
        catalogs(folder)[0].unlink()
    until(lambda: catalogs("spares") and catalogs("objects"), "there are two copies again")
    cluster.pass_commits(2)
    cluster.kill()
    cluster.start()
    assert cluster.sql("SELECT * FROM harmed") == []


def test_a_damaged_manifest_costs_no_more_than_what_it_lists(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE harmed (id int PRIMARY KEY)", "INSERT INTO harmed VALUES (1)")
    cluster.pass_commits(3)
    cluster.stop(worker := cluster.workers[0], signal.SIGKILL)
    # The last that a worker names for a commit is its manifest, and the last one of all may not have been committed.
    objects = (cluster.folder / "store/objects").glob("*-0-*[0-9]")
    for manifest in sorted(objects, key=lambda path: [int(number) for number in re.findall(r"\d+", path.name)[-3:]])[-2:]:
        truncate(manifest)
    shutil.rmtree(worker.dir)
    worker.pid = cluster.spawn_node(worker.argv, worker.name).pid
    cluster.nodes.append(worker)
    assert_goes_through(15, cluster, "DROP TABLE IF EXISTS harmed")
    assert_goes_through(15, cluster, "CREATE TABLE other (id int)")


@pytest.fixture
def small_disk(request):
    """A folder with room for 32 MiB, unless a test gives another size."""
    with tempfile.TemporaryDirectory(prefix="seamline-disk-") as folder:
        size = getattr(request, "param", "32m")
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", folder]).returncode:
            pytest.skip("mounting a file system takes root")
        yield Path(folder)
        subprocess.run(["umount", "--lazy", folder], check=True)


def fill(disk):
    with open(disk / "ballast", "ab", buffering=0) as ballast, contextlib.suppress(OSError):
        while True:
            ballast.write(bytes(4096))


def test_a_full_store_stalls_commits_says_so_and_loses_nothing(small_disk, launch, postgres):
    cluster = launch(store=small_disk)
    with Oracle(cluster, postgres) as oracle:
        [feed] = oracle.load(ORDERS)
        oracle.create_views(WITNESSES)
        oracle.check_at_rest()

        def is_told():
            fill(small_disk)  # Again and again, as garbage collection makes a little room.
            feed.scramble_anywhere(100)
            return "No space left" in node_errors(cluster)

        until(is_told, "seamline.nodes tells of the full disk")
        oracle.check()
        (small_disk / "ballast").unlink()
        recover(feed)
        oracle.check_at_rest()


def test_a_disk_that_is_full_for_a_moment_fails_no_backfill(small_disk):
    with Cluster(store=small_disk, workers=1) as cluster:
        cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 300000) AS n")
        cluster.create_view("v", "SELECT n % 600, count(*) FROM t GROUP BY 1", rate=3000)
        cluster.await_scanned("v", 6000)

        for _ in range(5):
            for _ in range(10):
                fill(small_disk)
                time.sleep(0.1)
            (small_disk / "ballast").unlink()
            patiently(cluster.sql, "FLUSH")
        assert cluster.logged("No space left")
        patiently(cluster.pass_commits, 20)
        view = cluster.view("v")
        assert view.state != "failed", view.error


@pytest.mark.parametrize("small_disk", ["1g"], indirect=True)
def test_a_drop_during_an_outage_of_the_store_costs_no_recovery(small_disk, launch):
    """The disk is so small that a reserve is kept, but far from full."""
    cluster = launch(store=small_disk, workers=1)
    cluster.sql("CREATE TABLE t (n int)")
    until((small_disk / "reserve").exists, "room is set aside")
    generations = cluster.logged("starts from epoch")
    (small_disk / "cluster").rename(small_disk / "away")
    drop = in_background(cluster.sql, "DROP TABLE t")
    time.sleep(6)
    (small_disk / "away").rename(small_disk / "cluster")
    drop.exception()
    assert patiently(cluster.sql, "FLUSH", "SELECT * FROM pg_tables WHERE tablename = 't'") == []
    assert cluster.logged("starts from epoch") == generations


def test_a_large_transaction_and_a_second_copy_need_no_room_in_a_workers_folder(small_disk, launch):
    """What they set aside in the store instead is deleted afterwards."""
    cluster = launch(workers=2)
    for worker in cluster.workers:
        cluster.restart(worker.name, dir=small_disk / worker.name)
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY, n int, note text)")
        patiently(cluster.sql, f"CREATE TABLE t {upstream.source('t')}")
        for change in [
            "INSERT INTO t SELECT i, i, repeat(md5(i::text), 10) FROM generate_series(1, 150000) i",
            "ALTER TABLE t ALTER n TYPE int USING n % 1000",
        ]:
            upstream.sql(change)
            agree(cluster, upstream, "SELECT count(*), sum(n), min(length(note)) FROM t")
            fill(small_disk)
    until(lambda: not any(f"-{2**32 - 2}-" in file.name for file in cluster.files()), "nothing is left of them")


def test_a_drop_gets_through_on_a_full_store_and_makes_room(small_disk, launch, postgres):
    cluster = launch(store=small_disk)
    with Oracle(cluster, postgres) as oracle:
        [feed] = oracle.load(ORDERS)
        oracle.create_views(WITNESSES)
        cluster.sql("CREATE TABLE bulk (word text)")
        cluster.sql("INSERT INTO bulk SELECT md5(n::text) FROM generate_series(1, 100000) AS numbers (n)")
        until((small_disk / "reserve").exists, "room is set aside")

        def is_stuck():
            fill(small_disk)
            feed.scramble_anywhere(100)
            return "No space left" in node_errors(cluster)

        until(is_stuck, "the store is full")
        cluster.sql("DROP TABLE bulk")
        recover(feed)
        oracle.check_at_rest()

        def room():
            # Garbage collection sometimes lets the drop through first, and the reserve is then still whole.
            return shutil.disk_usage(small_disk).free + sum(file.stat().st_size for file in small_disk.glob("reserve"))

        until(lambda: room() > 10 << 20, "the table's room is free too")


@pytest.mark.parametrize("name", ["worker-1", "coordinator-0"])
def test_a_drop_gets_through_on_a_full_store_after_a_node_has_restarted(small_disk, launch, name):
    """The disk goes on being filled, so room that is freed before it is needed is lost."""
    cluster = launch(store=small_disk, workers=2)
    cluster.sql("CREATE TABLE bulk (word text)")
    cluster.sql("INSERT INTO bulk SELECT md5(n::text) FROM generate_series(1, 100000) AS numbers (n)")
    until((small_disk / "reserve").exists, "room is set aside")
    # For longer than garbage and old copies of the log take to go, as each makes a little room.
    for _ in range(130):
        fill(small_disk)
        time.sleep(0.1)
    assert "No space left" in str(cluster.sql("SELECT error FROM seamline.nodes")) or cluster.logged("No space left")

    node = cluster.node(name)
    cluster.stop(node, signal.SIGKILL)
    node.pid = cluster.spawn_node(node.argv, name).pid
    cluster.nodes.append(node)
    for _ in range(30):
        fill(small_disk)
        time.sleep(0.1)
    assert_goes_through(30, cluster, "DROP TABLE IF EXISTS bulk")


def test_a_drop_that_was_too_small_to_help_leaves_room_for_another(small_disk, launch):
    cluster = launch(store=small_disk, workers=1)
    cluster.sql("CREATE TABLE small (id int)", "CREATE TABLE bulk (word text)")
    cluster.sql("INSERT INTO bulk SELECT md5(n::text) FROM generate_series(1, 100000) AS numbers (n)")
    until((small_disk / "reserve").exists, "room is set aside")
    # For longer than garbage and old copies of the log take to go, as each makes a little room.
    for table, seconds in ("small", 13), ("bulk", 3):
        for _ in range(10 * seconds):
            fill(small_disk)
            time.sleep(0.1)
        assert_goes_through(30, cluster, f"DROP TABLE IF EXISTS {table}")
        cluster.pass_commits(2)


def test_any_number_of_drops_get_through_although_writers_wait_for_the_room(small_disk, launch):
    """None but the last frees anything."""
    cluster = launch(store=small_disk, workers=2)
    tables = [f"small_{number}" for number in range(14)]
    cluster.sql(*[f"CREATE TABLE {table} (word text)" for table in [*tables, "bulk"]])
    cluster.sql(*[f"CREATE MATERIALIZED VIEW v{digit} AS SELECT * FROM bulk WHERE word LIKE '{digit}%'" for digit in range(10)])
    cluster.sql("INSERT INTO bulk SELECT md5(n::text) FROM generate_series(1, 100000) AS numbers (n)")
    until((small_disk / "reserve").exists, "room is set aside")

    def write():
        while True:
            with contextlib.suppress(psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown):
                cluster.sql("INSERT INTO bulk SELECT md5(n::text || now()::text) FROM generate_series(1, 5000) AS numbers (n)")

    def is_stuck():
        before = cluster.value("SELECT count(*) FROM bulk")
        time.sleep(1.5)
        return "No space left" in node_errors(cluster) and cluster.value("SELECT count(*) FROM bulk") == before

    fill(small_disk)
    writers = [in_background(write) for _ in range(4)]
    for table in [*tables, "bulk"]:
        until(is_stuck, "the store is full")
        assert_goes_through(30, cluster, f"DROP TABLE IF EXISTS {table} CASCADE")
    for writer in writers:
        with pytest.raises(psycopg.errors.UndefinedTable):
            writer.result()
    assert_goes_through(30, cluster, "CREATE TABLE IF NOT EXISTS later (id int PRIMARY KEY)")
    assert_goes_through(30, cluster, "INSERT INTO later VALUES (1)")


@pytest.mark.timed
def test_a_load_that_has_filled_the_store_stops_no_commits_once_its_worker_has_died(small_disk, launch):
    """That worker has no partitions, so its death starts no generation."""
    cluster = launch(store=small_disk, workers=1)
    cluster.sql("CREATE TABLE other (id int PRIMARY KEY)")
    until((small_disk / "reserve").exists, "room is set aside")
    scanner = cluster.start_newcomer("scanner", backfill_only=True)

    def connect():
        with contextlib.suppress(psycopg.OperationalError):
            return psycopg.connect(scanner.sql, autocommit=True)

    with contextlib.closing(until(connect, "the scanner takes sessions")) as connection:
        patiently(connection.execute, "FLUSH")
        loading = in_background(connection.execute, "CREATE TABLE big AS SELECT md5(n::text) FROM generate_series(1, 20000000) n")
        until(lambda: all(sign in node_errors(cluster) for sign in ["no commit for", "No space left"]), "the load has filled the store")
        scanner.process.kill()
        assert loading.exception()
    # Rows may have to wait for the load's objects, which are kept for 20 s in case that worker still reads them.
    assert_goes_through(30, cluster, "INSERT INTO other VALUES (1)")


def test_a_block_that_drops_a_table_and_then_its_schema_gets_through_on_a_full_store(small_disk, launch):
    cluster = launch(store=small_disk, workers=1)
    cluster.sql("CREATE SCHEMA s", "CREATE TABLE s.bulk (word text)", "CREATE TABLE other (word text)")
    until((small_disk / "reserve").exists, "room is set aside")
    fill(small_disk)
    in_background(cluster.sql, "INSERT INTO other SELECT md5(n::text) FROM generate_series(1, 100000) AS numbers (n)")
    until(lambda: "no commit for" in node_errors(cluster), "the store is full")
    assert_goes_through(30, cluster, "BEGIN; DROP TABLE IF EXISTS s.bulk; DROP SCHEMA IF EXISTS s; COMMIT")


@pytest.mark.parametrize("small_disk", ["0"], indirect=True)
def test_a_file_system_that_tells_no_size_is_not_taken_for_full(small_disk, launch):
    """It has no limit, and reports no blocks at all, as many in user space do."""
    cluster = launch(store=small_disk, workers=1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    assert_goes_through(30, cluster, "INSERT INTO t SELECT generate_series(1, 100000) ON CONFLICT DO NOTHING")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
    assert cluster.value("SELECT count(*) FROM v") == 100000


def test_a_backup_to_a_full_disk_ends_with_an_error(small_disk, launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE bulk (word text)")
    cluster.sql("INSERT INTO bulk SELECT md5(n::text) FROM generate_series(1, 100000) AS numbers (n)")
    (small_disk / "ballast").write_bytes(bytes(31 << 20))
    try:
        done = seamline("backup", "--dir", cluster.folder, "--to", small_disk / "backups", timeout=60)
    except subprocess.TimeoutExpired as expired:
        assert b"No space" in (expired.stderr or b""), "after 60 s it is still running, and has said nothing"
    else:
        assert done.returncode != 0 and "No space" in done.stderr


def test_a_backup_to_a_destination_that_fails_from_the_start_ends_with_that_error(launch, tmp_path):
    """Meanwhile the leader deletes the copy of the pinned commit's entry."""
    cluster = launch(workers=1)
    (tmp_path / "origin").touch()
    done = seamline("backup", "--dir", cluster.folder, "--to", tmp_path)
    assert done.returncode != 0 and "Not a directory" in done.stderr


def test_a_full_store_can_have_its_first_backup(small_disk, launch, tmp_path):
    cluster = launch(workers=1, store=small_disk / "store", meta=tmp_path / "log")
    cluster.sql("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    with cluster.paused(cluster.leader()):  # It would delete garbage.
        fill(small_disk)
        done = seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups")
    assert done.returncode == 0, done.stderr


def test_an_object_that_a_crash_left_half_written_is_collected(launch):
    cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (word text)")
    objects = cluster.folder / "store/objects"

    def half_written():
        return [name for name in os.listdir(objects) if not re.fullmatch(r"[\w-]+", name)]

    for _ in range(10):
        writing = in_background(cluster.sql, "INSERT INTO t SELECT repeat(md5(n::text), 30) FROM generate_series(1, 30000) AS ns (n)")
        while not half_written() and not writing.done():
            pass
        cluster.kill()
        left = set(half_written())
        cluster.start()
        if left:
            break
    cluster.sql("DROP TABLE t")
    time.sleep(15)
    assert not left & set(half_written())


def test_half_written_copies_of_the_log_and_of_backups_are_collected(launch, tmp_path):
    cluster = launch(workers=1)
    (tmp_path / "objects").mkdir()
    files = copy, abandoned, in_use = [cluster.folder / f"store/commits/{1:020}-00000000#1", *(tmp_path / f"objects/1-0-{n}#1" for n in (0, 1))]
    for file in files:
        file.touch()
    os.utime(abandoned, (0, 0))
    assert seamline("backup", "--dir", cluster.folder, "--to", tmp_path).returncode == 0
    assert in_use.exists() and not abandoned.exists()
    until(lambda: not copy.exists(), "the copy is gone")


def misspell(path):
    with path.open("r+b") as file:
        changed = file.read().replace(b"ALICE", b"CLICE")
        file.seek(0)
        file.write(changed)


@pytest.mark.parametrize("harm", [misspell, lambda path: os.truncate(path, 8), os.remove], ids=["changed", "cut", "deleted"])
def test_a_cache_that_is_harmed_under_a_running_worker_costs_only_fetches(launch, harm):
    cluster = launch(workers=1, memory="64MiB")
    cluster.sql("CREATE TABLE names (id int PRIMARY KEY, name text)")
    misspelt = "SELECT count(*), count(*) FILTER (WHERE name NOT LIKE 'ALICE-%') AS wrong FROM names"
    # More than the memory cache holds, in enough commits for merges to read the harmed files.
    for end in range(20_000, 200_001, 20_000):
        cluster.sql(f"INSERT INTO names SELECT id, 'ALICE-' || repeat(md5(id::text), 6) FROM generate_series({end - 19_999}, {end}) AS ids (id)")
        for path in (Path(cluster.workers[0].dir) / "cache").iterdir():
            with contextlib.suppress(FileNotFoundError):
                harm(path)
        assert cluster.sql(misspelt) == [(end, 0)]
    cluster.kill()
    cluster.wipe_node_folders()
    cluster.start()
    assert cluster.sql(misspelt) == [(200_000, 0)]


@pytest.mark.parametrize("room", [0, 20_000], ids=["no room", "room for a part of an object"])
def test_a_full_cache_costs_only_time(small_disk, cluster, oracle, room):
    feeds = oracle.load(orders(6000))
    cluster.kill()
    (small_disk / "room").write_bytes(bytes(room))
    for worker in cluster.workers:
        cache = Path(worker.dir) / "cache"
        shutil.rmtree(cache)
        (small_disk / worker.name).mkdir()
        cache.symlink_to(small_disk / worker.name)
    fill(small_disk)
    (small_disk / "room").unlink()
    cluster.start()

    feeds[0].connect()
    with churn(*feeds):
        oracle.create_views(WITNESSES)
        oracle.check_as_writes_flow()
