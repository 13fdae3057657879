"""Every kind of relation meets every kind of statement, from several clients at once, through crashes and rescaling.

All relations have the columns `k`, `g` and `x` and share a few names, so any statement may hit any kind of thing.
A seed fixes each client's choices, but not how the clients interleave.
`CROSSING_SEEDS=0..20` tries other seeds, and `CROSSING_ROUNDS` runs each for longer.
"""

import contextlib
import os
import random
import signal
import urllib.request
from collections import Counter

import psycopg
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import Stream, Upstream, in_background, patiently, until
from harness.kafka import Mock

# CROSSING_SEEDS and CROSSING_ROUNDS try more interleavings: a bug has shown in only 2 runs of 30. Off to keep the suite
# short. Turn them on after a change to DDL or the catalog. No journal entry names them; journal/bugs.md has that bug.
SEEDS = range(*map(int, os.environ.get("CROSSING_SEEDS", "0..1").split("..")))
ROUNDS = int(os.environ.get("CROSSING_ROUNDS", 5))
CLIENTS, STATEMENTS = 3, 40
SHAPES = [{}, {"early_commit": "off", "commit_every": 3, "barrier_interval": "10ms"}, {"workers": 2, "partitions": 64}]

NAMES = [*"abcdefghijmnopqstuvw", "a_rejected", '"Q ""q"""', "n" * 63]
NOUNS = {"r": "TABLE", "m": "MATERIALIZED VIEW", "v": "VIEW", "i": "INDEX"}
RELATIONS = """SELECT quote_ident(relname), relkind FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = 'public' AND relname NOT LIKE '%pkey' ORDER BY 1"""
KEYED = "(k int PRIMARY KEY, g int, x int)"
ROWS = "SELECT i, i % 7, i % 11 + 1 FROM generate_series({0}, {0} + {1}) i"

QUERIES = [
    "SELECT * FROM {a}",
    "SELECT k, g, 100 / x AS x FROM {a} WHERE g < 5",
    "SELECT g AS k, count(*)::int AS g, max(x) AS x FROM {a} GROUP BY g",
    "SELECT l.k, r.g, r.x FROM {a} l JOIN {b} r ON l.x = r.k WHERE r.g = l.g",
    "SELECT l.g AS k, min(r.k) AS g, sum(r.x % 3)::int AS x FROM {a} l JOIN {b} r ON l.k = r.g GROUP BY l.g",
    "SELECT DISTINCT l.k, r.g, l.x FROM {a} l FULL JOIN {b} r ON l.k = r.x",
    "SELECT k, g, x FROM {a} l WHERE NOT EXISTS (SELECT 1 FROM {b} r WHERE r.g = l.k)",
    "SELECT k, g, (SELECT max(x) FROM {b}) AS x FROM {a}",
    "SELECT k, g, rank() OVER (PARTITION BY g ORDER BY k)::int AS x FROM {a}",
    "SELECT DISTINCT ON (g) k, g, x FROM {a} ORDER BY g, x DESC, k",
    "SELECT k, g, x FROM {a} ORDER BY x, k, g LIMIT 5",
    "SELECT k, g, x FROM {a} UNION SELECT x, g, k FROM public.{b}",
    "SELECT DISTINCT k % 50 AS k, g, u AS x FROM {a}, unnest(ARRAY[x, g]) u",
    "SELECT k, g, (jsonb_build_object('x', x) ->> 'x')::int AS x FROM {a}",
    "SELECT k, g, x FROM {a} WHERE timestamp '2000-01-01' + k * interval '1 year' < now()",
    "WITH c AS (SELECT * FROM {a}) SELECT k, g, x FROM c EXCEPT ALL SELECT k, g, x FROM {b}",
    "SELECT 1 AS k, 2 AS g, 3 AS x",
]

#: With their weights. `a` and `b` exist, `new` may, and `noun` is mostly that of `a`.
DEFINITIONS = {
    "CREATE TABLE {new} (k int PRIMARY KEY, g int DEFAULT 3, x int); INSERT INTO {new} {rows}": 4,
    "CREATE TABLE {new} (k int, g int, x int DEFAULT 1 + 1); INSERT INTO {new} {rows}": 2,
    "CREATE TABLE {new} {source}": 3,
    "CREATE MATERIALIZED VIEW {new} AS {query}": 14,
    "CREATE OR REPLACE MATERIALIZED VIEW {a} AS {query}": 6,
    "CREATE VIEW {new} AS {query}": 4,
    "CREATE OR REPLACE VIEW {a} AS {query}": 2,
    "CREATE INDEX {new} ON {a} ({column})": 3,
    "CREATE INDEX ON {a} ({column}) INCLUDE (x)": 2,
    "ALTER {noun} {a} RENAME TO {new}": 6,
    "ALTER {noun} {a} RENAME x TO y": 1,
    "ALTER {noun} {a} RENAME y TO x": 2,
    "ALTER {noun} {a} SET backfill_rate_limit = {rate}": 3,
    "DROP {noun} {a}": 4,
    "DROP {noun} IF EXISTS {a}, {b} CASCADE": 2,
}
OTHERS = {
    "SET backfill_rate_limit = {rate}": 3,
    "SET background_ddl = {switch}": 2,
    "SET share_indexes = {switch}": 1,
    "SET backfill_placement = 'other'": 1,
    "INSERT INTO {a} {rows}": 4,
    "INSERT INTO {a} (k) SELECT k + 1 FROM {b} LIMIT 20 ON CONFLICT DO NOTHING": 2,
    "UPDATE {a} SET x = (x + 1) % 12, g = DEFAULT WHERE k % 9 = 0": 2,
    "DELETE FROM {a} WHERE x = 0 OR k % 13 = 1": 3,
    "SELECT * FROM {a} WHERE {column} = 3": 2,
    "{query}": 2,
    "VERIFY MATERIALIZED VIEW {a}": 2,
    "REFRESH MATERIALIZED VIEW {a}": 1,
    "SHOW CREATE TABLE {a}": 1,
    "EXPLAIN MATERIALIZED VIEW {a}": 1,
    "EXPLAIN CREATE MATERIALIZED VIEW {new} AS {query}": 1,
    "EXPLAIN CREATE INDEX ON {a} (g)": 1,
    "EXPLAIN SELECT * FROM {a} WHERE g = 1": 1,
}
#: The kinds of relation that a statement with these words is for.
FITTING = {"MATERIALIZED": "m", "VIEW": "v", "INDEX": "rm", "rate": "mi", "INTO": "r", "UPDATE": "r", "DELETE": "r"}


def is_fair(error):
    """Whether a client may have brought this on itself, while no node fails."""
    if error.sqlstate == "40003":
        return "statement timeout" in str(error) or "dropped while the statement waited for it" in str(error)
    return error.sqlstate in ("57014", "53000", "40001") or (error.sqlstate or "")[:2] in "0A 22 23 25 2B 42 55".split()


class Client:
    def __init__(self, cluster, sources, seed):
        self.cluster, self.sources, self.random = cluster, sources, random.Random(seed)
        self.worker = self.random.randrange(100)

    def run(self, through_faults):
        with contextlib.suppress(psycopg.OperationalError) if through_faults else contextlib.nullcontext():
            with self.cluster.connect(self.worker) as self.connection:
                self.connection.execute("SET background_ddl = on")
                for _ in range(STATEMENTS):
                    self.relations = dict(self.connection.execute(RELATIONS))
                    try:
                        self.random.choices([self.statement, self.block, self.copy, self.stream], [20, 3, 1, 1])[0]()
                    except psycopg.Error as error:
                        print("  refused:", error.sqlstate, str(error).splitlines()[0])
                        assert is_fair(error) or through_faults and error.sqlstate in (None, "57P03", "40003")
                        self.connection.rollback()

    def name(self, kinds="rmvi"):
        """Mostly that of a relation of one of these kinds."""
        fitting = [name for name, kind in self.relations.items() if kind in kinds and "_rejected" not in name]
        others = list(self.relations) + NAMES[:3]
        return self.random.choice(fitting if fitting and self.random.random() < 0.85 else others)

    def text(self, templates):
        pick, free = self.random.choice, [name for name in NAMES if name not in self.relations]
        [template] = self.random.choices(list(templates), templates.values())
        if len(free) < 4 and "{new}" in template:
            template = "DROP {noun} {a} CASCADE"
        fitting = [kinds for words, kinds in FITTING.items() if words in template]
        a = self.name(*fitting[:1])
        kind = self.relations.get(a, "r") if self.random.random() < 0.9 else pick(list(NOUNS))
        return template.format(
            a=a,
            b=self.name(),
            new=pick([*free, pick(NAMES)]),
            noun=NOUNS[kind],
            query=pick(QUERIES).format(a=self.name("rmv"), b=self.name("rmv")),
            rows=ROWS.format(self.random.randrange(200), self.random.randrange(200)),
            source=pick(self.sources),
            column=pick("kgx"),
            rate=pick([0, 100, 1000, "DEFAULT", "DEFAULT"]),
            switch=pick(["on", "on", "off"]),
        )

    def execute(self, text):
        print(text)
        self.connection.execute(f"SET statement_timeout = {self.random.choice([300, 1000])}; {text}")
        self.connection.execute("RESET statement_timeout")

    def statement(self):
        self.execute(self.text(DEFINITIONS | OTHERS))

    def block(self):
        """Another session does something between what a block has bound and its end."""
        self.connection.execute(self.random.choice(["BEGIN", "BEGIN", "BEGIN", "BEGIN READ ONLY"]))
        a = self.name("rmv")
        self.connection.execute(f"DECLARE c CURSOR FOR SELECT * FROM {a}")
        for _ in range(self.random.choice([1, 1, 2, 3])):
            self.execute(self.text(DEFINITIONS | OTHERS).split(";")[0])
        meddling = self.random.choice(["DROP {} {} CASCADE", "ALTER {} {} RENAME x TO y", "ALTER {} {} RENAME y TO x"])
        self.cluster.sql(meddling.format(NOUNS[self.relations.get(a, "r")], a), worker=self.worker + 1)
        self.connection.execute("FETCH ALL c")
        self.execute("COMMIT")

    def copy(self):
        with self.connection.cursor().copy(f"COPY {self.name()} TO STDOUT") as copy:
            rows = [bytes(row) for row in copy]
        with self.connection.cursor().copy(f"COPY {self.name('r')} FROM STDIN") as copy:
            copy.write(b"".join(rows[:20]))

    def stream(self):
        schema = pa.schema(dict.fromkeys("kgx", pa.int32()))
        with contextlib.suppress(pa.ArrowInvalid, flight.FlightUnavailableError):
            stream = Stream(self.cluster, self.name("r").strip('"'), schema, str(self.random.random()), self.worker)
            stream.send(1, [(k, 1, 2) for k in range(10)])
            self.statement()
            stream.send(2, [(k, 2, 3) for k in range(10)])
            stream.await_offset(2)


class Subscriber:
    """Takes a relation's rows now, and its changes later."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.rows, self.epoch = cluster, name, Counter(), None

    def check(self):
        with self.cluster.connect() as connection:
            rows = Counter(connection.execute(f"SELECT * FROM {self.name}"))
            [[now]] = connection.execute("SELECT current_epoch()")
            since = f"SINCE {self.epoch}" if self.epoch else ""
            connection.execute(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {self.name} {since}")
            while True:
                batch = connection.execute("FETCH ALL c WITH (timeout = '20ms')").fetchall()
                for epoch, weight, *row in batch:
                    self.rows[tuple(row)] += weight
                    if weight == 0 and epoch >= now:
                        self.epoch = epoch
                        assert self.rows == rows, self.name
                        return self


@contextlib.contextmanager
def unless(*excuses):
    try:
        yield
    except psycopg.Error as error:
        print("excused:", error)
        if not any(excuse in str(error) for excuse in excuses):
            raise


def look_everywhere(cluster):
    views = "views indexes backfill_partitions sources source_offsets nodes commits users dependencies storage"
    tables = "class attribute attrdef index constraint rewrite depend tables views matviews indexes"
    names = [f"seamline.{it}" for it in views.split()] + [f"pg_{it}" for it in tables.split()]
    cluster.sql(*(f"SELECT * FROM {name}" for name in [*names, "information_schema.columns"]))
    urllib.request.urlopen(f"{cluster.workers[0].http}/metrics").read()


def look_up(cluster, name):
    """What a key or an index finds is what a scan does."""
    with cluster.connect() as connection:
        scan = connection.execute(f"SELECT * FROM {name}")
        rows = scan.fetchall()
        for place, column in enumerate(scan.description):
            if column.type_display == "int4":
                found = connection.execute(f"SELECT * FROM {name} WHERE {column.name} = 3")
                assert Counter(found) == Counter(row for row in rows if row[place] == 3), name


def check(cluster, sources, subscribers):
    """Once nothing holds them back, all views get ready, and all ways to read a relation agree."""
    look_everywhere(cluster)
    [[lsn]] = sources.upstream.sql("SELECT pg_current_wal_lsn() - '0/0'")
    until(lambda: sources.have_arrived(cluster, lsn), "the sources have caught up")
    unfinished = "SELECT quote_ident(name) FROM seamline.views WHERE state IN ('queued', 'backfilling')"
    for [name] in cluster.sql(unfinished):
        with unless("does not exist"):
            cluster.sql(f"ALTER MATERIALIZED VIEW {name} SET backfill_rate_limit = DEFAULT")
    until(lambda: not cluster.sql(unfinished), "all views are built")
    # A CREATE that times out leaves its view failed, if another session has built on it meanwhile.
    is_explained = "error LIKE '%has failed' OR error = 'its creation was cancelled'"
    assert not cluster.sql(f"SELECT * FROM seamline.views WHERE state = 'failed' AND NOT ({is_explained})")

    for name, kind in cluster.sql(RELATIONS):
        cluster.sql(f"SHOW CREATE {NOUNS[kind].replace('INDEX', 'TABLE')} {name}")
        with unless("division by zero", "has stopped following", "has failed"):
            if kind == "m":
                assert cluster.sql(f"VERIFY MATERIALIZED VIEW {name}") == [], name
            if kind != "i":
                look_up(cluster, name)
            if kind in "rm":
                # The name may be another relation's by now.
                with unless("start again from a snapshot"):
                    if name in subscribers:
                        subscribers.pop(name).check()
                subscribers[name] = Subscriber(cluster, name).check()


def crash(cluster):
    cluster.kill()
    cluster.start()


def join(cluster):
    cluster.join("worker-new")
    until(lambda: "worker-new" in cluster.shares(), "the new worker has its share")


def depose(cluster):
    leader = cluster.leader()
    cluster.stop(leader, signal.SIGKILL)
    cluster.revive(leader)


def drain(cluster):
    cluster.stop(cluster.workers[-1], signal.SIGTERM)


def lose(cluster):
    worker = cluster.workers[-1]
    cluster.stop(worker, signal.SIGKILL)
    cluster.revive(worker)
    until(lambda: worker.name in cluster.shares(), "the worker has its share again")


class Sources:
    """A topic, and a database whose tables keep changing. One is dropped now and then, which stops its mirrors."""

    def __init__(self, broker, upstream):
        self.upstream = upstream
        broker.create("rows", 4)
        broker.send("rows", [b"not json", *({"k": k, "g": k % 7, "x": k % 11 + 1} for k in range(100))])
        upstream.sql(f"CREATE TABLE t {KEYED}", "INSERT INTO t " + ROWS.format(1, 99))
        upstream.sql("CREATE TABLE bag AS TABLE t", "ALTER TABLE bag REPLICA IDENTITY FULL")
        upstream.sql(f"CREATE TABLE fickle {KEYED}")
        # By default its reject would make the tables unreadable, and so would reading it while `x` is renamed.
        topic = broker.source("rows", on_error="skip", partial_columns="x")
        self.clauses = [f"{KEYED} {topic}", f"(k int, g int, x int) {topic}"]
        self.clauses += map(upstream.source, ["t", "bag", "fickle"])

    def stir(self):
        self.upstream.sql(*(f"UPDATE {table} SET x = x % 11 + 1 WHERE g = 3" for table in ["t", "bag"]))

    def stop_some(self):
        self.upstream.sql(f"DROP TABLE fickle; CREATE TABLE fickle {KEYED}; INSERT INTO fickle TABLE t")

    def have_arrived(self, cluster, since):
        """Whether each table that still runs has the whole topic, or the log up to `since`."""
        behind = f"""SELECT 1 FROM seamline.sources s LEFT JOIN seamline.source_offsets o USING (table_name)
            WHERE state <> 'stopped' GROUP BY table_name, connector, state HAVING state <> 'running'
            OR coalesce(max(last_offset), 0) < CASE connector WHEN 'kafka' THEN 100 ELSE {since} END"""
        return not cluster.sql(behind)


@pytest.fixture
def sources():
    with Mock() as broker, Upstream() as upstream:
        yield Sources(broker, upstream)


@pytest.mark.parametrize("seed", SEEDS)
def test_any_statement_may_meet_any_relation(launch, sources, seed):
    cluster, subscribers = launch(coordinators=2, **SHAPES[seed % len(SHAPES)]), {}
    for name in "ab":
        cluster.sql(f"CREATE TABLE {name} {KEYED}", f"INSERT INTO {name} {ROWS.format(0, 300)}")

    def start(phase, through_faults=False):
        clients = [Client(cluster, sources.clauses, f"{seed} {phase} {number}") for number in range(CLIENTS)]
        return [in_background(client.run, through_faults) for client in clients]

    def finish(clients):
        until(lambda: sources.stir() or all(client.done() for client in clients), "the clients are done")
        [client.result() for client in clients]

    for number in range(ROUNDS):
        generations = len(cluster.logged("starts from epoch"))
        finish(start(number))
        look_everywhere(cluster)
        assert len(cluster.logged("starts from epoch")) == generations, cluster.logged("can't go on")

        sources.stop_some()
        clients = start(f"{number} beside a fault", through_faults=True)
        cluster.pass_commits(5)
        [join, drain, lose, depose, crash][number % 5](cluster)
        finish(clients)
        patiently(check, cluster, sources, subscribers)
        assert not cluster.logged("panicked at")
