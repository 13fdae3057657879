"""Random sizes of rows, values, columns, defaults, views and crowds, on a small worker that is restarted now and then.

The worker must stay within its memory, refuse only with a code for what is too large, and lose nothing. Each seed fills one
table through one way in. For 100 fresh seeds: `SIZE_FUZZ=100 pytest tests/capacity/test_size_fuzz.py -n 4`. To repeat some: `SIZE_FUZZ=17..20`.
"""

import contextlib
import json
import os
import time
from random import Random

import psycopg
import pyarrow as pa
import pytest
from confluent_kafka import Producer

from fuzz import seeds
from harness import Stream, Upstream, in_background, known_issue, outcome, patiently, shows_bug, until
from harness.kafka import Tansu
from harness.memory import peak_of, resident_mib, shows_excess_memory, within_memory

MEMORY_MIB = 256
STEPS = 12
#: The most that one step adds to the table, as rows and as bytes.
MAX_ROWS, MAX_BYTES = 200_000, 200 << 20
TOO_LARGE = {"53000", "53200", "54000", "54001"}
#: A view that trails or has failed says so, and a read that is too slow is stopped.
UNANSWERED = TOO_LARGE | {"55000", "57014"}

QUERIES = [
    "SELECT * FROM t",
    "SELECT id, text || text || id AS long FROM t",
    "SELECT key, count(*), max(text) FROM t GROUP BY key",
    "SELECT key, count(DISTINCT text || id) FROM t GROUP BY key",
    "SELECT key, string_agg(text, '' ORDER BY id) FROM t GROUP BY key",
    "SELECT key, percentile_disc(0.5) WITHIN GROUP (ORDER BY text) FROM t GROUP BY key",
    "SELECT id, lag(text) OVER (PARTITION BY key ORDER BY id) FROM t",
    "SELECT id, text, count(*) OVER (PARTITION BY key) FROM t",
    "SELECT DISTINCT ON (key) key, text FROM t ORDER BY key, id DESC",
    "SELECT id, text FROM t ORDER BY text, id LIMIT 1000 OFFSET 1000",
    "SELECT a.id, b.text FROM t a JOIN t b ON b.id = a.key",
    "SELECT a.id, a.text, b.text AS other FROM t a LEFT JOIN t b ON b.id = a.id + 1",
    "SELECT id, unnest(ARRAY[text, text, text]) FROM t",
]


def size(random, most):
    """From 1 to `most`, with every order of magnitude as likely as any other, and the highest more so."""
    return int(max(1, most) ** min(1, random.uniform(0, 1.2)))


class Door:
    """A way into the table `t`. Each row has an `id`, the `key` `id % keys`, and a `text` of `width` letters."""

    max_width, max_bytes = 4 << 20, MAX_BYTES
    #: Whether statements may change the table's rows and columns.
    is_plain = True

    def __init__(self, stack, cluster, columns, folder):
        self.cluster = cluster
        cluster.sql(f"CREATE TABLE t ({columns})")

    def run(self, statement):
        with self.cluster.connect() as connection:
            return accepted(outcome(connection, statement), TOO_LARGE)

    def put(self, ids, keys, width):
        """Returns whether the rows were taken."""
        rows = f"SELECT id, id % {keys}, repeat('x', {width}) FROM generate_series({ids[0]}, {ids[-1]}) ids (id)"
        return self.run(f"INSERT INTO t (id, key, text) {rows} ON CONFLICT (id) DO UPDATE SET text = excluded.text")

    def delete(self, ids):
        return self.run(f"DELETE FROM t WHERE id BETWEEN {ids[0]} AND {ids[-1]}")


class Copy(Door):
    def put(self, ids, keys, width):
        try:
            with self.cluster.connect() as connection, connection.cursor().copy("COPY t (id, key, text) FROM STDIN") as copy:
                for number in ids:
                    copy.write(b"%d\t%d\t%s\n" % (number, number % keys, b"x" * width))
        except psycopg.Error as error:
            if error.sqlstate not in TOO_LARGE:
                raise
            return False
        return True


class Flight(Door):
    #: A larger batch is refused.
    max_bytes, offset = 48 << 20, 0

    def __init__(self, stack, cluster, columns, folder):
        super().__init__(stack, cluster, columns, folder)
        self.types = {"key": pa.int32(), "text": pa.string()} | {it.split()[0]: pa.int64() for it in columns.split(",")[3:]}

    def send(self, columns):
        batch = pa.record_batch({name: pa.nulls(len(columns["id"]), type) for name, type in self.types.items()} | columns)
        stream = Stream(self.cluster, "t", batch.schema)
        try:
            stream.send_raw(batch, json.dumps({"offset": self.offset + 1}))
            stream.await_offset(self.offset + 1)
            self.offset += 1
            return True
        except pa.ArrowInvalid as error:
            assert "MiB" in str(error), error
            return False
        finally:
            stream.close()

    def put(self, ids, keys, width):
        texts = pa.DictionaryArray.from_arrays(pa.repeat(pa.scalar(0, pa.int8()), len(ids)), ["x" * width])
        return self.send({"id": pa.array(ids, pa.int32()), "key": pa.array([it % keys for it in ids], pa.int32()), "text": texts})

    def delete(self, ids):
        return self.send({"id": pa.array(ids, pa.int32()), "_delete": pa.repeat(True, len(ids))})


class Kafka(Door):
    max_width, is_plain = 900_000, False

    def __init__(self, stack, cluster, columns, folder):
        self.broker = stack.enter_context(Tansu(folder))
        self.broker.create("t", 1)
        large = {"batch.size": 10**8, "message.max.bytes": 10**8, "queue.buffering.max.messages": 0, "linger.ms": 200}
        self.broker.producer = Producer(self.broker.settings | large | {"compression.type": "zstd"})
        cluster.sql(f"CREATE TABLE t ({columns}) {self.broker.source('t', format='upsert-json')}")

    def put(self, ids, keys, width):
        self.broker.send("t", (({"id": it}, b'{"key": %d, "text": "%s"}' % (it % keys, b"x" * width)) for it in ids))
        return True

    def delete(self, ids):
        self.broker.send("t", (({"id": it}, None) for it in ids))
        return True


class Followed(Door):
    is_plain = False

    def __init__(self, stack, cluster, columns, folder):
        self.upstream = stack.enter_context(Upstream())
        self.upstream.sql(f"CREATE TABLE t ({columns})")
        cluster.sql(f"CREATE TABLE t {self.upstream.source('t')}")

    def run(self, statement):
        self.upstream.sql(statement)
        return True


def accepted(result, refusals):
    assert result.sqlstate in {None, *refusals}, result.message
    return result.sqlstate is None


class Story:
    def __init__(self, random, cluster, door):
        self.random, self.cluster, self.door = random, cluster, door
        #: The width of each row that the table must have, by its id.
        self.widths, self.views, self.added = {}, [], 0

    def ids(self, most):
        first = self.random.choice([0, self.random.randint(0, max(self.widths, default=0)), max(self.widths, default=0)])
        return range(first, first + size(self.random, most))

    def put(self):
        width = size(self.random, self.door.max_width)
        ids, keys = self.ids(min(MAX_ROWS, self.door.max_bytes // width)), size(self.random, MAX_ROWS)
        print(f"{ids}, {keys} keys, {width} bytes each")
        if self.door.put(ids, keys, width):
            self.widths |= dict.fromkeys(ids, width)

    def delete(self):
        print(ids := self.ids(MAX_ROWS))
        if self.door.delete(ids):
            self.widths = {number: width for number, width in self.widths.items() if number not in ids}

    def add_column(self):
        if self.door.is_plain:
            self.added += 1
            print(width := size(self.random, min(60_000, 4 * MAX_BYTES // (len(self.widths) + MAX_ROWS // 4))))
            self.door.run(f"ALTER TABLE t ADD added{self.added} text DEFAULT '{'y' * width}'")

    def create_views(self):
        print(query := self.random.choice(QUERIES), count := size(self.random, 8))
        with self.cluster.connect() as connection:
            connection.execute("SET background_ddl = true")
            for name in (f"v{len(self.views)}" for _ in range(count)):
                if accepted(outcome(connection, f"CREATE MATERIALIZED VIEW {name} AS {query}"), TOO_LARGE):
                    self.views.append(name)

    def crowd(self):
        print(queries := self.random.choices(QUERIES + [f"SELECT * FROM {view}" for view in self.views], k=size(self.random, 40)))
        self.read_at_once(queries)

    def read_at_once(self, queries):
        def read(query):
            with self.cluster.connect() as connection:
                connection.execute("SET statement_timeout = '5s'")
                accepted(outcome(connection, f"SELECT max(length(second::text)) FROM ({query}) q (first, second)"), UNANSWERED)

        for reading in [in_background(read, query) for query in queries]:
            reading.result()

    def check(self):
        expected = [(len(self.widths), sum(self.widths), sum(self.widths.values()))]
        query = "SELECT count(*), coalesce(sum(id), 0) AS ids, coalesce(sum(octet_length(text)), 0) AS widths FROM t"
        if self.door.is_plain:
            assert patiently(self.cluster.sql, query) == expected
        else:
            until(lambda: patiently(self.cluster.sql, query) == expected, "the table has all its rows")


def play(seed, stack, cluster, tmp_path, watch):
    """Plays a seed's story, with each life of the worker in the context `watch()`."""
    random = Random(seed)
    columns = "id int PRIMARY KEY, key int, text text" + "".join(f", c{it} bigint" for it in range(size(random, 300) - 1))
    door = [Door, Copy, Flight, Kafka, Followed][seed % 5](stack, cluster, columns, tmp_path)
    story, steps = Story(random, cluster, door), STEPS
    print(type(door).__name__, columns.count(",") + 1, "columns")
    while steps:
        with watch():
            story.check()
            for _ in range(life := random.randint(1, steps)):
                step = random.choice([story.put] * 4 + [story.delete, story.add_column, story.create_views, story.create_views, story.crowd])
                print(step.__name__, end=" ")
                step()
                story.check()
        if steps := steps - life:
            print("restart")
            cluster.kill()
            cluster.start()


#: One for each way in. Most that go through Kafka or a followed table take gigabytes of disk, and these two don't.
SEEDS = [0, 1, 2, 1138, 934]


# SIZE_FUZZ tries further seeds: 4 of 68 failed at `be624ef`. Off because those took 30 minutes, and some take gigabytes
# of disk. Turn it on after a change to how memory is counted. See journal/long-runs.md.
@pytest.mark.parametrize("seed", seeds(os.environ["SIZE_FUZZ"]) if "SIZE_FUZZ" in os.environ else SEEDS)
def test_no_size_takes_a_worker_past_its_memory_or_loses_a_row(stack, launch, tmp_path, seed):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    play(seed, stack, cluster, tmp_path, lambda: within_memory(cluster.workers[0], MEMORY_MIB))


# LONG_DRILLS shows a known issue here: these seeds have taken a worker of 256 MiB to 333, and past 512. Off because
# they take minutes. Turn it on when you work on that issue. See journal/long-runs.md.
@pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS")
@known_issue("a followed table of wide rows under many views takes a worker past its memory", strict=False)
@pytest.mark.parametrize("seed", [76304414, 76304429])
def test_the_seeds_that_have_taken_a_worker_past_its_memory(stack, launch, tmp_path, seed):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    with shows_excess_memory(cluster):
        play(seed, stack, cluster, tmp_path, contextlib.nullcontext)


# What other seeds have found, in small

COLUMNS = "id int PRIMARY KEY, key int, text text"


@known_issue("a string_agg over rows of 900 KB slows its table's source to a few rows a second", strict=False)
def test_a_string_agg_over_wide_rows_leaves_their_source_twenty_rows_a_second(stack, launch, tmp_path):
    """From the seed 3."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    door = Kafka(stack, cluster, COLUMNS, tmp_path)
    door.put(range(5000), 5000, 400)
    cluster.sql(*(f"CREATE MATERIALIZED VIEW v{it} AS {QUERIES[4]}" for it in range(3)))
    until(lambda: cluster.value("SELECT count(*) FROM t") == 5000, "the narrow rows are in")
    door.put(range(5000, 5040), 1000, 900_000)
    began = time.monotonic()
    until(lambda: cluster.value("SELECT count(*) FROM t") == 5040, "the wide rows are in")
    with shows_bug():
        assert time.monotonic() - began < 2


def test_a_crowd_reads_wide_rows_while_views_of_their_one_group_are_built(stack, launch, tmp_path):
    """From the seed 4."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    door = Followed(stack, cluster, COLUMNS, tmp_path)
    story = Story(Random(4), cluster, door)
    with within_memory(cluster.workers[0], MEMORY_MIB):
        door.put(range(24), 1, 4 << 20)
        story.widths = dict.fromkeys(range(24), 4 << 20)
        story.check()
        cluster.create_view("counted", QUERIES[7])
        cluster.create_view("joined", QUERIES[4])
        story.read_at_once(3 * QUERIES)
        story.check()


def test_the_few_very_wide_rows_that_views_make_are_not_all_copied_at_once(launch):
    """From the seed 2. The two views get 88 MiB."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql(f"CREATE TABLE t ({COLUMNS})")
    cluster.sql(*(f"CREATE MATERIALIZED VIEW v{it} AS SELECT id + {it} AS id, repeat(text, key) AS text FROM t" for it in range(2)))
    with peak_of(lambda: resident_mib(cluster.workers[0])) as peak:
        cluster.sql("INSERT INTO t SELECT id, 36000, md5(id::text) FROM generate_series(1, 40) ids (id)")
        for view in ["v0", "v1"]:
            until(lambda: not cluster.view(view).trailing, "it has caught up")
            assert cluster.value(f"SELECT sum(length(text)) FROM {view}") == 40 * 36000 * 32
    assert peak[0] < 0.75 * MEMORY_MIB


def test_a_top_n_whose_best_rows_are_far_wider_than_the_others_stays_within_memory(launch):
    """From the seed 76304429."""
    cluster = launch(workers=1, memory="128MiB")
    cluster.sql(f"CREATE TABLE t ({COLUMNS})", "INSERT INTO t SELECT id, 1, '' FROM generate_series(1000, 100000) ids (id)")
    for first in range(0, 400, 40):
        cluster.sql(f"INSERT INTO t SELECT id, 0, repeat(md5(id::text), 5000) FROM generate_series({first}, {first + 39}) ids (id)")
    with within_memory(cluster.workers[0], 128), cluster.connect() as connection:
        connection.execute("SET statement_timeout = '12s'")
        accepted(outcome(connection, "CREATE MATERIALIZED VIEW v AS SELECT * FROM t ORDER BY key, id LIMIT 2000"), UNANSWERED)


def test_many_wide_rows_that_differ_only_at_their_ends_stay_within_memory(launch):
    """From the seed 185518979. It passes if they differ at their starts."""
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql(f"CREATE TABLE t ({COLUMNS})", "CREATE MATERIALIZED VIEW v AS SELECT id, text FROM t ORDER BY text, id LIMIT 1")
    with within_memory(cluster.workers[0], MEMORY_MIB):
        for first in range(0, 30, 3):
            cluster.sql(f"INSERT INTO t SELECT id, 0, repeat('x', 4000000) || id FROM generate_series({first}, {first + 2}) ids (id)")
        with cluster.connect() as connection:
            connection.execute("SET statement_timeout = '20s'")
            read = outcome(connection, "SELECT id FROM v")
        assert not accepted(read, UNANSWERED) or read.rows == [(b"0",)]
    assert read.sqlstate is None, read.message


def test_a_scan_finds_room_while_very_large_rows_are_merged(launch):
    cluster = launch(workers=1, memory=f"{MEMORY_MIB}MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, text text)")

    def write():
        with cluster.connect() as connection:
            for id in range(12):
                connection.execute("INSERT INTO t VALUES (%s, %s)", (id, os.urandom((MEMORY_MIB << 20) // 28).hex()))

    with within_memory(cluster.workers[0], MEMORY_MIB):
        writing, scans = in_background(write), []
        while not writing.done():
            with cluster.connect() as connection:
                scans.append(accepted(outcome(connection, "SELECT max(md5(text)) FROM t"), {"53200"}))
        writing.result()
        assert cluster.value("SELECT count(*) FROM t") == 12
    assert all(scans)
