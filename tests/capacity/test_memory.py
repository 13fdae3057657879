"""`--memory` and `--cache` are real bounds, as the operating system sees them."""

import collections
import contextlib
import subprocess
from pathlib import Path

import pyarrow as pa
import pytest

from harness import PATIENCE_S, Stream, in_background, patiently, refused, until
from harness.memory import peak_of, within_memory
from harness.postgres import program

MEMORY_MIB = 256
ROW = "id bigint PRIMARY KEY, key int, n bigint, text text"


@pytest.fixture
def cluster(launch):
    """One worker, which must stay within a quarter more than its memory."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB", cache="64MiB")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        yield cluster


def rows_between(first, last):
    """About 100 bytes each, which don't compress, and all with one `key`."""
    text = "md5(id::text) || md5((-id)::text)"
    return f"SELECT id, 7, 0, {text} FROM generate_series({first}, {last}) AS ids (id)"


def load(cluster, rows):
    cluster.sql(f"CREATE TABLE t ({ROW})")
    for first in range(0, rows, 200_000):
        cluster.sql(f"INSERT INTO t {rows_between(first + 1, min(rows, first + 200_000))}")


def copy(cluster, first, rows):
    with cluster.connect() as connection, connection.cursor().copy("COPY t FROM STDIN") as data:
        for start in range(first, first + rows, 10_000):
            data.write("".join(f"{id}\t7\t0\t{id:080}\n" for id in range(start, start + 10_000)))


def test_statements_that_are_too_large_fail_alone_and_large_ones_take_turns(cluster):
    load(cluster, 0)
    for clause in "ON CONFLICT DO NOTHING", "RETURNING id":
        with refused("54000", "split it"):
            cluster.sql(f"INSERT INTO t {rows_between(1, 10**9)} {clause}")
    with refused("54000", "split it"):
        cluster.sql("INSERT INTO t VALUES " + ", ".join(f"({id}, 7, 0, '')" for id in range(1_000_000)))
    for copying in [in_background(copy, cluster, first, 250_000) for first in range(0, 3_000_000, 250_000)]:
        copying.result(PATIENCE_S)
    for statement in ["UPDATE t SET n = 1", "DELETE FROM t", "UPDATE t SET text = repeat(text, 40) WHERE id < 100000"]:
        with refused("54000", "split it"):
            cluster.sql(statement)
    assert cluster.sql("SELECT count(*), sum(n), max(length(text)) FROM t") == [(3_000_000, 0, 80)]


def test_edits_that_scan_a_large_table_lose_no_increment(cluster):
    load(cluster, 600_000)
    statements = [f"UPDATE t SET n = n + 1 WHERE id % 100 < {1 + client % 2}" for client in range(8)]
    for client in [in_background(cluster.sql, *[statement] * 3) for statement in statements]:
        client.result(PATIENCE_S)
    assert cluster.sql("SELECT n, count(*) FROM t WHERE n > 0 GROUP BY 1 ORDER BY 1") == [(12, 6000), (24, 6000)]
    with refused("22012"):
        cluster.sql("DELETE FROM t WHERE 1 / (id - 500000) > 0")
    cluster.sql("DELETE FROM t WHERE random() < 0.1")
    assert 535_000 < cluster.value("SELECT count(*) FROM t") < 545_000


def test_a_random_condition_decides_each_row_once_for_each_statement_also_if_the_row_changes_meanwhile(cluster):
    load(cluster, 600_000)
    deletes = [in_background(cluster.sql, "DELETE FROM t WHERE random() < 0.5") for _ in range(2)]
    while not all(delete.done() for delete in deletes):
        cluster.sql("UPDATE t SET n = n + 1 WHERE id = ANY (ARRAY[" + ",".join(map(str, range(0, 600_000, 30))) + "])")
    [delete.result() for delete in deletes]
    [(changed, others)] = cluster.sql("SELECT count(*) FILTER (WHERE id % 30 = 0) AS changed, count(*) FILTER (WHERE id % 30 > 0) FROM t")
    assert 4500 < changed < 5500 and 142_000 < others < 148_000


def test_one_key_of_a_join_and_one_group_may_be_larger_than_memory_and_the_cache(cluster):
    rows, folder = 4_000_000, Path(cluster.workers[0].dir) / "cache"

    def cached_mib():
        with contextlib.suppress(FileNotFoundError):
            return sum(file.stat().st_blocks for file in folder.iterdir()) >> 11
        return 0

    with peak_of(cached_mib) as cached:
        load(cluster, rows)
        cluster.sql("CREATE TABLE keys (key int PRIMARY KEY, least text)", "INSERT INTO keys VALUES (7, 'g')")
        join = "SELECT count(text) FROM keys LEFT JOIN t ON keys.key = t.key AND text >= least"
        cluster.sql(f"CREATE MATERIALIZED VIEW matched AS {join}")
        cluster.sql("CREATE MATERIALIZED VIEW lowest AS SELECT key, min(text) FROM t GROUP BY key")
        assert cluster.value("SELECT * FROM matched") == 0
        cluster.sql("UPDATE keys SET least = '8'", f"DELETE FROM t WHERE text = '{cluster.sql('SELECT * FROM lowest')[0].min}'")
        assert cluster.value("SELECT * FROM matched") == cluster.value("SELECT count(*) FROM t WHERE text >= '8'") > 0
        assert cluster.sql("SELECT * FROM lowest") == cluster.sql("SELECT 7, min(text) FROM t")
    assert cluster.value("SELECT count(*) FROM t") == rows - 1
    assert cached[0] <= 64 * 1.25


def test_many_lookups_may_miss_the_disk_cache_at_once(launch):
    cluster, views = launch(workers=1, memory=f"{MEMORY_MIB}MiB", cache="8MiB"), range(40)
    load(cluster, 1_000_000)
    cluster.sql("CREATE TABLE wanted (id bigint PRIMARY KEY)")
    join = "SELECT count(*), sum(length(text)) FROM wanted JOIN t ON t.id = wanted.id + {}"
    creates = [f"CREATE MATERIALIZED VIEW found{view} AS {join.format(view)}" for view in views]
    for creating in [in_background(cluster.sql, create) for create in creates]:
        creating.result(PATIENCE_S)
    with within_memory(cluster.workers[0], MEMORY_MIB):
        for first in range(1, 4):
            cluster.sql(f"INSERT INTO wanted SELECT generate_series({first * 100}, 999999, 4000)")
            for view in views:
                assert cluster.sql(f"SELECT * FROM found{view}") == [(250 * first, 250 * first * 64)]


@pytest.mark.timed
@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(md5(md5(id::text))) FROM generate_series(1, 3000000) AS ids (id) GROUP BY id % 1000",
        "SELECT id FROM generate_series(1, 3000000) AS ids (id) WHERE md5(md5(id::text)) < '0001'",
        "COPY (SELECT 1e300::float8 / id, 1e-9::float8 / id FROM generate_series(1, 3000000) AS ids (id)) TO STDOUT",
    ],
    ids=["grouping", "filtering", "printing"],
)
def test_a_long_read_takes_only_the_time_that_epochs_leave(cluster, query):
    def ticks():
        """The time that the worker's threads have had on a processor, outside the kernel, by whether they run long reads."""
        ticks_by_kind = collections.Counter()
        for thread in Path(f"/proc/{cluster.workers[0].pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name, _, fields = (thread / "stat").read_text().rpartition(")")
                ticks_by_kind[name.endswith("long-reads")] += int(fields.split()[11])
        return ticks_by_kind

    before = ticks()
    subprocess.run([program("psql"), cluster.workers[0].sql, "-c", query], stdout=subprocess.DEVNULL, check=True)
    taken = ticks() - before
    assert taken[True] > taken[False]


def test_a_read_that_outgrows_its_room_to_spill_fails_by_itself(cluster):
    with refused("53200", "no more room"):
        cluster.sql("SELECT count(*) FROM (SELECT DISTINCT md5(id::text) FROM generate_series(1, 5000000) ids (id)) it")
    assert cluster.value("SELECT count(*) FROM (SELECT DISTINCT id FROM generate_series(1, 1000) ids (id)) it") == 1000


def test_many_clients_may_stop_fetching(cluster):
    load(cluster, 600_000)
    with contextlib.ExitStack() as stack:
        for _ in range(80):
            rows = stack.enter_context(cluster.connect()).cursor().stream("SELECT * FROM t")
            next(stack.enter_context(contextlib.closing(rows)))
        assert cluster.value("SELECT count(text) FROM t") == 600_000


def test_many_streams_may_send_large_batches_at_once(cluster):
    load(cluster, 0)
    rows = 50_000

    def produce(number):
        for offset in range(1, 3):
            first = (2 * number + offset) * rows
            columns = [pa.array(range(first, first + rows)), *others]
            streams[number].send_raw(pa.record_batch(columns, schema), f'{{"offset": {offset}}}')
        streams[number].await_offset(2)

    schema = pa.schema({"id": pa.int64(), "key": pa.int32(), "n": pa.int64(), "text": pa.utf8()})
    others = [pa.repeat(pa.scalar(value, field.type), rows) for value, field in zip([7, 0, "x" * 80], list(schema)[1:])]
    streams = [Stream(cluster, "t", schema, f"p{number}") for number in range(60)]
    for producing in [in_background(produce, number) for number in range(len(streams))]:
        producing.result(PATIENCE_S)
    assert cluster.value("SELECT count(*) FROM t") == 2 * rows * len(streams)


def test_a_change_that_yields_more_than_memory_leaves_its_view_to_catch_up(cluster):
    load(cluster, 2_000_000)
    cluster.sql("CREATE TABLE keys (key int PRIMARY KEY, name text)", "INSERT INTO keys VALUES (7, 'old')")
    cluster.sql("CREATE MATERIALIZED VIEW named AS SELECT id, text, name FROM t JOIN keys USING (key)")
    cluster.sql("CREATE MATERIALIZED VIEW names AS SELECT name, count(*) FROM named GROUP BY name")
    cluster.sql("CREATE MATERIALIZED VIEW bystander AS SELECT name FROM keys")
    cluster.sql("UPDATE keys SET name = 'new'")
    assert cluster.value("SELECT name FROM bystander") == "new"
    assert cluster.sql("SELECT * FROM names") == [("new", 2_000_000)]
    assert not cluster.logged("can't go on")


def test_a_partition_of_a_running_window_need_not_fit_in_memory(cluster):
    load(cluster, 0)
    running = "SELECT id, text, row_number() OVER w AS n, lag(id) OVER w FROM t WINDOW w AS (PARTITION BY key ORDER BY id)"
    cluster.sql(f"CREATE MATERIALIZED VIEW before AS {running}")
    wide = "INSERT INTO t SELECT id, 7, 0, repeat(md5(id::text), 100) FROM generate_series({}, {}) AS ids (id)"
    for first in range(0, 60_000, 4000):
        patiently(cluster.sql, wide.format(first + 1, first + 4000))
    cluster.sql(f"CREATE MATERIALIZED VIEW after AS {running}", "DELETE FROM t WHERE id = 59000")
    for view in ["before", "after"]:
        query = f"SELECT count(*), max(n), sum(id - n) AS shifted, sum(id - lag) AS gaps FROM {view}"
        until(lambda: cluster.sql(query) == [(59_999, 59_999, 1000, 59_999)], f"{view} has the deletion")


def test_a_partition_of_a_window_that_outgrows_memory_fails_only_its_view(cluster):
    load(cluster, 0)
    ranked = "SELECT id, text, dense_rank() OVER (PARTITION BY key ORDER BY id) FROM t"
    cluster.sql(f"CREATE MATERIALIZED VIEW ranked AS {ranked}")
    wide = "INSERT INTO t SELECT id, 7, 0, repeat(md5(id::text), 100) FROM generate_series({}, {}) AS ids (id)"
    for first in range(0, 60_000, 4000):
        patiently(cluster.sql, wide.format(first + 1, first + 4000))
    until(lambda: cluster.view("ranked").state == "failed", "the view fails")
    with refused("53000", "a single row or group"):
        cluster.sql(f"CREATE MATERIALIZED VIEW again AS {ranked}")
    assert cluster.value("SELECT count(*) FROM t") == 60_000
