"""Nothing takes effect on whatever has come to have its name, or after its right is gone."""

import contextlib
import time

import pyarrow as pa
import pytest
from pyarrow import flight

from harness import Delete, Stream, outcome, patiently


def clean_up(cluster, meanwhile):
    cluster.sql(
        "CREATE SCHEMA old; CREATE TABLE old.orders (k int)",
        "CREATE SCHEMA live; CREATE TABLE live.orders (k int); INSERT INTO live.orders VALUES (1), (2)",
    )
    with cluster.connect() as block:
        block.execute("BEGIN")
        block.execute("DROP SCHEMA old CASCADE")
        cluster.sql(meanwhile, worker=1)
        return outcome(block, "COMMIT").sqlstate


def test_a_block_drops_no_schema_that_has_since_been_given_the_name(cluster):
    told = clean_up(cluster, "ALTER SCHEMA old RENAME TO older; ALTER SCHEMA live RENAME TO old")
    with cluster.connect() as reader:
        read = outcome(reader, "SELECT count(*) FROM old.orders")
    assert read.rows == [(b"2",)], (told, read.message)


def test_control_a_block_drops_its_schema_beside_another_rename(cluster):
    assert clean_up(cluster, "ALTER SCHEMA live RENAME TO previous") is None
    assert cluster.value("SELECT count(*) FROM previous.orders") == 2


def shadow(cluster, pause_s):
    cluster.sql("CREATE TABLE orders (k int); INSERT INTO orders VALUES (1), (2), (3)")
    with cluster.connect(0) as analyst, cluster.connect(1) as other:
        analyst.execute("CREATE TEMPORARY TABLE orders AS SELECT * FROM orders WHERE k = 1")
        with cluster.paused(cluster.workers[0]):
            time.sleep(3)
            patiently(other.execute, "CREATE TEMPORARY TABLE unrelated (x int)")
            time.sleep(pause_s)
        patiently(cluster.sql, "FLUSH")
        told = outcome(analyst, "DELETE FROM orders")
    assert patiently(cluster.value, "SELECT count(*) FROM public.orders") == 3, told


def test_a_delete_from_a_temporary_table_never_empties_the_permanent_one(cluster):
    shadow(cluster, pause_s=28)


def test_control_a_temporary_table_outlasts_a_short_pause(cluster):
    shadow(cluster, pause_s=1)


def stream_beside_temporary_table(cluster, path):
    cluster.sql("CREATE TABLE mine (k int PRIMARY KEY)")
    with cluster.connect() as owner:
        owner.execute("CREATE TEMPORARY TABLE mine (k int PRIMARY KEY); INSERT INTO mine VALUES (1)")
        [pid] = owner.execute("SELECT pg_backend_pid()").fetchone()
        with contextlib.suppress(pa.ArrowException):
            stream = Stream(
                cluster, path.format(pid), pa.schema([("k", pa.int32()), ("_delete", pa.bool_())]), worker=1
            )
            stream.send(1, [(2,), Delete((1,))])
            stream.acknowledgement()
        assert owner.execute("SELECT k FROM mine").fetchall() == [(1,)]


def test_no_stream_writes_to_a_sessions_temporary_table(cluster):
    stream_beside_temporary_table(cluster, "pg_temp_{}.mine")


def test_control_a_stream_writes_to_the_permanent_table(cluster):
    stream_beside_temporary_table(cluster, "mine")
    assert cluster.value("SELECT k FROM mine") == 2


def rotate_under_a_stream(launch, *after_renaming):
    cluster = launch(barrier_interval="250ms")
    cluster.sql("CREATE TABLE events (k int); CREATE TABLE archive (k int)")
    stream, acknowledged = Stream(cluster, "events", pa.schema([("k", pa.int32())])), set()
    with cluster.connect() as connection:
        stream.send(1, [(1,)])
        acknowledged.add(stream.acknowledgement()["offset"])
        stream.send(2, [(2,)])
        time.sleep(0.05)
        connection.execute("ALTER TABLE events RENAME TO closed; CREATE TABLE events (k int)")
        for statement in [*after_renaming, "INSERT INTO archive SELECT * FROM closed"]:
            connection.execute(statement)
        with contextlib.suppress(pa.ArrowException):
            acknowledged.add(stream.acknowledgement()["offset"])
        connection.execute("DROP TABLE closed")
    assert acknowledged <= {row.k for row in cluster.sql("SELECT k FROM archive UNION SELECT k FROM events")}


def test_no_batch_is_acknowledged_into_a_table_once_another_has_its_name(launch):
    rotate_under_a_stream(launch)


def test_control_a_rotation_with_a_flush_keeps_every_batch(launch):
    rotate_under_a_stream(launch, "FLUSH")


@pytest.mark.parametrize(
    "change",
    [
        "REVOKE INSERT ON s.t FROM ana",
        "DROP OWNED BY ana; DROP USER ana",
        "ALTER TABLE s.t RENAME a TO c; ALTER TABLE s.t RENAME b TO a; ALTER TABLE s.t RENAME c TO b",
        "ALTER SCHEMA s RENAME TO old; CREATE SCHEMA s; CREATE TABLE s.t (a int, b int)",
        "UPDATE other SET n = 2; REVOKE INSERT ON s.t FROM ana",
    ],
)
def test_a_batch_in_flight_is_committed_no_later_than_a_change_that_would_refuse_it(launch, monkeypatch, change):
    monkeypatch.setenv("PGPASSWORD", "secret")
    cluster = launch(workers=1, barrier_interval="250ms")
    cluster.sql("CREATE USER seamline PASSWORD 'secret' ROLE admin")
    cluster.sql(
        "CREATE ROLE ana LOGIN PASSWORD 'secret'",
        "CREATE SCHEMA s; CREATE TABLE s.t (a int, b int); CREATE TABLE other AS SELECT 1 AS n",
        "GRANT USAGE ON SCHEMA s TO ana; GRANT INSERT ON s.t TO ana; CREATE VIEW counted AS SELECT count(*) FROM s.t",
    )
    client, batch = (
        flight.connect(cluster.workers[0].flight),
        pa.record_batch([pa.array([1], pa.int32())] * 2, ["a", "b"]),
    )
    options = flight.FlightCallOptions(headers=[client.authenticate_basic_token("ana", "secret")])
    writer, answers = client.do_put(flight.FlightDescriptor.for_path("s.t", "p"), batch.schema, options)
    with cluster.connect() as admin, contextlib.suppress(pa.ArrowException), contextlib.closing(writer):
        writer.write_with_metadata(batch, b'{"offset": 1}')
        answers.read()
        writer.write_with_metadata(batch, b'{"offset": 2}')
        time.sleep(0.05)
        admin.execute(change)
        at_the_change = admin.execute("SELECT * FROM counted").fetchall()
    assert cluster.sql("FLUSH", "SELECT * FROM counted") == at_the_change
