"""A table that has its history goes on with a topic, under its views, with no row lost or doubled."""

import re
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import patiently, refused, until
from harness.kafka import await_offsets, await_state

NOON_MS = 1_777_636_800_000


@pytest.fixture
def cluster(launch):
    return launch(workers=2)


def attach(cluster, broker, **options):
    cluster.sql(f"ALTER TABLE t SET {broker.source('t', **options).removeprefix('WITH ')}")


def create(cluster, key=""):
    cluster.sql(f"CREATE TABLE t (id int {key}, n int)", "INSERT INTO t VALUES (1, 0), (2, 0)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")


def messages(*ids, n=0):
    return [({"id": id}, {"id": id, "n": n}) for id in ids]


def await_ids(cluster, ids):
    read = "SELECT id FROM v ORDER BY id"
    until(lambda: [id for (id,) in patiently(cluster.sql, read)] == ids, f"the view has {ids}")


def test_a_topic_is_attached_at_offsets(cluster, mock):
    create(cluster)
    mock.create("t", 2)
    mock.send("t", messages(1, 3))
    mock.send("t", messages(2), partition=1)
    for start_at, saying in ("0=1", "partitions 0 to 1"), ("0=1, 1=2", "ends at offset 1"), ("soon", "must be"):
        with refused("22023", saying):
            attach(cluster, mock, start_at=start_at)
    attach(cluster, mock, start_at="0=1, 1=1", on_error="skip")
    await_ids(cluster, [1, 2, 3])
    cluster.kill()
    mock.send("t", [*messages(4), b"{"], partition=1)
    cluster.start()
    await_ids(cluster, [1, 2, 3, 4])
    until(lambda: cluster.sql("SELECT source_offset FROM t_rejected") == [(2,)], "the bad message is rejected")
    with refused("42809", "its source writes"):
        cluster.sql("INSERT INTO t VALUES (5)")
    cluster.sql("DROP TABLE t CASCADE")
    assert cluster.sql("SELECT * FROM pg_tables WHERE schemaname = 'public'") == []


def test_a_topic_is_attached_at_a_time(cluster, tansu):
    """Row 2 is in the history, though it follows a newer message. Row 5 is as old, but came too late for that."""
    create(cluster)
    tansu.create("t", 2)
    for id, ms in (1, -5), (3, 0), (2, -1), (4, 7):
        tansu.send("t", messages(id), timestamp=NOON_MS + ms)
    attach(cluster, tansu, start_at=datetime.fromtimestamp(NOON_MS / 1000, UTC))
    await_ids(cluster, [1, 2, 3, 4])
    tansu.send("t", messages(5), partition=1, timestamp=NOON_MS - 1)
    await_ids(cluster, [1, 2, 3, 4, 5])


def test_another_start_takes_each_message_once(cluster, tansu):
    """Row 4 lies behind row 5, and is older."""
    create(cluster)
    tansu.create("t", 1)
    for id in 3, 5, 4, 6:
        tansu.send("t", messages(id), timestamp=NOON_MS + id - 5)
    attach(cluster, tansu, start_at="0=3")
    await_ids(cluster, [1, 2, 6])
    noon = datetime.fromtimestamp(NOON_MS / 1000, UTC)
    for start_at, ids in (noon, [5, 6]), ("0=1", [4, 5, 6]), ("latest", [4, 5, 6]), ("earliest", [3, 4, 5, 6]):
        cluster.sql(f"ALTER TABLE t SET (start_at = '{start_at}')")
        assert [id for (id,) in cluster.sql("SELECT id FROM v ORDER BY id")] == [1, 2, *ids]
    cluster.sql("ALTER TABLE t RESET (start_at)", "SET background_ddl = true", "ALTER TABLE t SET (start_at = '0=0')")
    cluster.kill()
    tansu.send("t", messages(7))
    cluster.start()
    await_offsets(cluster, {"t/0": 4})
    await_state(cluster, "running")
    await_ids(cluster, [1, 2, 3, 4, 5, 6, 7])

    tansu.delete("t")
    tansu.create("t", 1)
    tansu.send("t", messages(8))
    assert "start_at" in await_state(cluster, "stopped")
    cluster.sql("ALTER TABLE t SET (start_at = 'earliest')")
    await_ids(cluster, [1, 2, 3, 4, 5, 6, 7, 8])


def test_the_guide_to_loading_runs(launch, tansu, tmp_path):
    """The topic has all 100 orders, and the files have those before May."""
    may = int(datetime(2026, 5, 1, tzinfo=UTC).timestamp())
    orders = [{"id": id, "total": id / 4, "placed_at": datetime.fromtimestamp(may + id - 60, UTC)} for id in range(100)]
    (tmp_path / "orders").mkdir()
    for first in 0, 30:
        pq.write_table(pa.Table.from_pylist(orders[first : first + 30]), tmp_path / f"orders/{first}.parquet")
    tansu.create("orders", 2)
    for id, order in enumerate(orders):
        tansu.send("orders", [order | {"placed_at": str(order["placed_at"])}], id % 2, (may + id - 60) * 1000)
    guide = (
        (Path(__file__).parents[2] / "docs/reference/loading.md").read_text().replace("s3://lake/shop", str(tmp_path))
    )
    # That section's examples run in test_iceberg_tables.py.
    guide = re.sub(r"(?s)## Delta Lake and Iceberg\n.*?\n## ", "", guide)
    cluster = launch(external=tmp_path)
    cluster.sql(
        *re.findall(r"(?s)```sql\n(.*?)```", guide.replace("kafka-1:9092", tansu.settings["bootstrap.servers"]))
    )
    until(lambda: cluster.sql("SELECT * FROM revenue") == [(100, 4950 / 4)], "the view has each order once")


def test_latest_is_where_the_topic_ended_when_it_was_set(cluster, mock):
    mock.send("t", messages(1, 2))
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, n int) {mock.source('t', start_at='latest')}")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    cluster.kill()
    mock.send("t", messages(3))
    cluster.start()
    await_ids(cluster, [3])
    cluster.sql("ALTER TABLE t RESET (start_at)")
    await_ids(cluster, [1, 2, 3])


def test_messages_change_the_history_and_nothing_else_removes_it(cluster, mock):
    create(cluster, "PRIMARY KEY")
    cluster.sql("INSERT INTO t VALUES (0, 0)")
    mock.send("t", [*messages(1, 3, n=1), ({"id": 2}, None)])
    attach(cluster, mock, format="upsert-json")
    await_ids(cluster, [0, 1, 3])
    for statement in "REFRESH TABLE t", "ALTER TABLE t SET (format = 'json')":
        with refused("0A000", "start_at"):
            cluster.sql(statement)
    mock.send("t", messages(3, n="bad"))
    until(lambda: cluster.sql("SELECT 1 FROM t_rejected"), "the bad message is rejected")
    with refused("22000", "t_rejected"):
        cluster.sql("SELECT * FROM v")
    mock.send("t", messages(3, n=2))
    cluster.sql("ALTER TABLE t SET (start_at = '0=1, 1=0, 2=0, 3=0')")
    assert cluster.sql("SELECT * FROM v ORDER BY id") == [(0, 0), (1, 1), (3, 2)]


def test_a_block_that_the_topic_has_overtaken_writes_nothing(cluster, mock):
    create(cluster)
    mock.send("t", messages(3))
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO t VALUES (9)")
        attach(cluster, mock)
        with refused("40001", "given a source"):
            connection.execute("COMMIT")
    await_ids(cluster, [1, 2, 3])


def test_only_a_table_that_could_have_been_created_so_is_given_a_topic(cluster, mock):
    create(cluster)
    cluster.sql("CREATE TABLE s (id serial)")
    cluster.sql("CREATE TABLE t_rejected (id int)", f"CREATE TABLE k (id int) {mock.source('t')}")
    for table, sqlstate in {"v": "42809", "s": "22023", "t": "42P07", "k_rejected": "42809"}.items():
        with refused(sqlstate):
            cluster.sql(f"ALTER TABLE {table} SET {mock.source('t').removeprefix('WITH ')}")
    with refused("22023", "kafka"):
        cluster.sql("ALTER TABLE t SET (connector = 'postgres')")


def test_a_truncation_upstream_empties_no_other_table(cluster, mock):
    """`other` has the id that the rejects of `t` would have had, had it been created with its topic."""
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE other (id int)")
    cluster.sql("INSERT INTO t VALUES (1)", "INSERT INTO other VALUES (7)")
    mock.send("t", [({"id": 2}, b"{")])
    attach(cluster, mock, format="debezium-json", on_error="skip")
    until(lambda: cluster.sql("SELECT 1 FROM t_rejected"), "the bad message is rejected")
    cluster.sql("ALTER TABLE t SET (truncated_at = '1000/5')")
    assert (cluster.sql("SELECT * FROM t"), cluster.sql("SELECT * FROM other")) == ([], [(7,)])
