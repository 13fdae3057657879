"""Random lives of views on a real cluster, against PostgreSQL: what the simulation never sends, amid unfinished backfills.

`FUZZ_LIVES=100 pytest tests/views/test_lifecycles.py -n 4` lives that many long ones, on fresh seeds. A test is named after its seed, and
`FUZZ_SEEDS=7..8` runs seed 7 again. A seed fixes the choices but not their timing, so a failure may not come again. It prints the
statements that led to it.

PostgreSQL gets each write and each change of a table. It gets the views at each checkpoint, as plain ones. Every query has a number in
its text, by which `pg_matviews` tells which query a view has just then; so a replacement may land at any time.
"""

import contextlib
import itertools
import os
import re
import signal
import threading
import time
from collections import Counter, namedtuple
from dataclasses import dataclass, field
from random import Random

import psycopg
import pytest
from harness import LAGGING_COMMITS, PATIENCE_S, in_background, outcome, patiently, until
from harness.oracle import assert_same

STEPS = 120 if {"FUZZ_LIVES", "FUZZ_SEEDS"} & set(os.environ) else 50
#: A column is in use, or has just gone; a relation is being replaced, has failed or has just gone; the replacement would read itself.
REFUSALS = {"2BP01", "42703", "40001", "55006", "55000", "42P01", "42P17"}

#: Every relation has the bigints a, b and c. `{0}` and `{1}` are relations, and `{test}` is a filter. Joins are with relations that have one
#: row for each a, as `{1}` and `{2}` have, so that no view grows large. With each shape: whether it keeps that, if `{0}` has it.
SHAPES = [
    ("SELECT a, b, c FROM {0} WHERE {test}", True),
    ("SELECT a, b, 100 / (c - 99) AS c FROM {0} WHERE {test}", True),
    ("SELECT x.a, y.c AS b, x.c FROM {0} x {join} {1} y ON y.a = x.b WHERE 100 / (x.c - 99) < -1", True),
    ("SELECT x.a, y.c AS b, x.c FROM {0} x {join} {1} y ON y.a = x.b - 100 / (x.c - 99) % 3", True),
    ("SELECT x.a, y.c AS b, x.c FROM {0} x LEFT JOIN {1} y ON y.a = x.b AND y.c > 100 / (x.c - 99) + 50", True),
    ("SELECT x.a, y.b, z.c FROM {0} x JOIN {1} y ON y.a = x.b JOIN {2} z ON z.a = y.b - 100 / (x.c - 99) % 2", True),
    ("SELECT a, b, c FROM {0} x WHERE {negated} EXISTS (SELECT FROM {1} y WHERE y.a = x.b AND y.c > 100 / (x.c - 99) + 50)", True),
    ("SELECT c AS a, b, sum(b::float8)::bigint AS c FROM {0} GROUP BY b, c", False),
    ("SELECT b AS a, count(*) AS b, sum(b::float8)::bigint AS c FROM {0} GROUP BY b", True),
    ("SELECT b AS a, count(*) AS b, sum(c)::bigint AS c FROM {0} WHERE {test} GROUP BY b", True),
    ("SELECT c AS a, b, sum(a)::bigint AS c FROM {0} WHERE {test} GROUP BY b, c", False),
    ("SELECT c AS a, count(*) AS b, sum(a)::bigint AS c FROM {0} GROUP BY c", True),
    ("SELECT count(*) AS a, count(c) AS b, sum(a)::bigint AS c FROM {0} WHERE {test}", True),
    ("SELECT b AS a, min(a) AS b, max(c) AS c FROM {0} WHERE {test} GROUP BY b", True),
    ("SELECT a, max(b) AS b, min(c) AS c FROM {0} GROUP BY a", True),
    ("SELECT b AS a, count(DISTINCT a) AS b, count(*) AS c FROM {0} WHERE {test} GROUP BY b", True),
    ("SELECT max(a) AS a, min(b) AS b, count(DISTINCT c) AS c FROM {0}", True),
    ("SELECT DISTINCT c AS a, b, b AS c FROM {0} WHERE {test}", False),
    ("SELECT a, b, c FROM {0} WHERE {test} ORDER BY c, a DESC, b LIMIT 40", True),
    ("SELECT DISTINCT ON (b) a, b, c FROM {0} WHERE {test} ORDER BY b, c, a", True),
    ("SELECT a, b, c FROM (SELECT a, b, c, rank() OVER (PARTITION BY b ORDER BY c) AS r FROM {0} WHERE {test}) w WHERE r <= 3", True),
    ("SELECT a, b, lag(c) OVER (PARTITION BY b ORDER BY a, c) AS c FROM {0}", True),
    ("SELECT a, b, count(c) OVER (PARTITION BY c % 3 ORDER BY a) AS c FROM {0} WHERE {test}", True),
    ("SELECT x.a, y.c AS b, x.c FROM {0} x {join} {1} y ON y.a = x.b", True),
    ("SELECT x.a, y.b, x.c FROM (SELECT a, b, c FROM {0} WHERE {test}) x {join} {1} y ON y.a = x.a", False),
    ("SELECT x.a, x.b, y.c FROM {0} x {join} (SELECT a, b, c FROM {1} WHERE {test}) y ON y.a = x.c", True),
    ("SELECT x.a, y.b, z.c FROM {0} x {join} {1} y ON y.a = x.b {join} {2} z ON z.a = x.c", True),
    ("SELECT y.b AS a, count(*) AS b, sum(x.c)::bigint AS c FROM {0} x JOIN {1} y ON y.a = x.b GROUP BY y.b", True),
    ("SELECT x.c AS a, y.b, count(*) AS c FROM {0} x JOIN {1} y ON y.a = x.b GROUP BY 1, 2", False),
    ("SELECT a, b, c FROM {0} x WHERE {negated} EXISTS (SELECT FROM {1} y WHERE y.a = x.c AND {test})", True),
    ("SELECT a, b, c FROM {0} x WHERE {negated} EXISTS (SELECT FROM {1} y WHERE y.c = x.b)", True),
    ("SELECT a, b, c FROM {0} WHERE c {negated} IN (SELECT a FROM {1})", True),
    ("SELECT a, b, c FROM {0} WHERE c > (SELECT avg(c) FROM {1})", True),
    ("SELECT x.a, x.b, y.a AS c FROM {0} x JOIN {1} y ON x.a BETWEEN y.a * 90 AND y.a * 90 + y.b", False),
    ("SELECT a, b, c FROM {0} WHERE {test} UNION ALL SELECT a, c, b FROM {1}", False),
    ("SELECT 7::bigint AS a, 3::bigint AS b, 60::bigint AS c WHERE {negated} false", True),
    ("SELECT a, b, c FROM {0} EXCEPT ALL SELECT a, b, c FROM {1} WHERE {test}", False),
    *[("SELECT x.a, x.b, y.c FROM {0} x JOIN {1} y ON y.a = x.b UNION ALL SELECT x.a, x.b, y.c FROM {0} x JOIN {2} y ON y.a = x.c", False)] * 3,
]
TESTS = ["true", "true", "c > 20", "c > 50", "c > 50", "c > 20 AND b < 10", "c < 70", "b < 10", "b <> 3", "a > 500", "c IS NOT NULL"]
#: Adds no row, and so PostgreSQL is spared it. But one row in `gate` makes the view trail for a second or two, and another makes it fail.
GATE = """ UNION ALL SELECT 0, 0, 0 FROM gate WHERE regexp_count(repeat('a', CASE id WHEN {0} THEN slow END), 'a*b|a') < 0
    UNION ALL SELECT length(s), 0, 0 FROM (SELECT DISTINCT repeat('x', 100000) || o AS s
    FROM gate, unnest(string_to_array(repeat(',', fat), ',')) WITH ORDINALITY u (e, o) WHERE id = {0}) z"""
#: Columns beside a, b and c, which come and go: a type with a value for a number, and then a wider type with a larger value.
EXTRAS = [
    ("bigint", "({} % 29)::bigint", "bigint", "({} % 31)::bigint"),
    ("int", "(mod({}, 99999) - 700)::int", "bigint", "{} * -3000000000"),
    ("varchar(9)", "{}::varchar(9)", "text", "'more than nine ' || {}"),
    ("numeric(9,1)", "mod({}, 99999)::numeric(9,1)", "numeric(30,1)", "({} * 1e20)::numeric(30,1)"),
]
#: A view with this column has too much for one step once its table is truncated, and so is swept.
WIDE = "repeat(md5(a::text), 250)"
NOUNS = {"t": "TABLE", "v": "MATERIALIZED VIEW", "i": "INDEX"}
CHURNED = "a % 37 = 5"
#: `<7>` in its text stands for the relation with that number. Its recipe is its shape and its inputs, for a twin.
Query = namedtuple("Query", "text columns recipe is_unique gate upstream")


@dataclass(eq=False)
class Relation:
    """Its name is `t7` or `v7`, with a suffix once it is renamed."""

    number: int
    name: str
    query: Query = None
    key: str = None
    size: int = 0
    extras: dict = field(default_factory=dict)


class Subscriber:
    """Keeps a copy of a view by the order of its columns. It resumes after an error, and now and then for no reason."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.connection, self.epoch, self.columns, self.copy = cluster, name, None, None, None, Counter()

    def catch_up(self):
        """Returns its copy and a read of the columns that it was first told of; or nothing, after an error that is in order."""
        try:
            if not self.connection:
                self.connection = self.cluster.clients.enter_context(contextlib.closing(self.cluster.connect()))
                self.connection.execute(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {self.name}" + (f" SINCE {self.epoch}" if self.epoch else ""))
            latest, pending = self.cluster.value("SELECT current_epoch()"), Counter()
            while pending or not self.epoch or self.epoch < latest:
                news = self.connection.execute("FETCH ALL c WITH (timeout = '20ms')")
                self.columns = self.columns or [column.name for column in news.description[2:]]
                for epoch, weight, *row in news:
                    pending[tuple(row)] += weight
                    if weight == 0:
                        self.copy.update(pending)
                        assert not -self.copy, f"a subscriber of {self.name} is to take away rows that it never had"
                        self.copy, self.epoch, pending = +self.copy, epoch, Counter()
            return self.copy, Counter(self.cluster.sql(f"SELECT {', '.join(self.columns)} FROM {self.name}"))
        except psycopg.Error as error:
            assert error.sqlstate in (None, "22012", "42703", "42P01", "53200", "55000", "57P01", "57P03", "72000"), error
            self.leave()
            if error.sqlstate in ("42703", "42P01", "72000"):
                self.epoch, self.columns, self.copy = None, None, Counter()

    def leave(self):
        self.connection = self.connection and self.connection.close()


class Life:
    def __init__(self, seed, cluster, postgres):
        self.random, self.cluster, self.postgres = Random(seed), cluster, postgres
        self.numbers, self.log, self.began = itertools.count(1), [], time.monotonic()
        self.relations, self.queries, self.states, self.busy = {}, {}, {}, set()
        #: Whether a view has been dropped since the last look, whether a node is being stopped, and whether the test has ended.
        self.may_go = self.is_rough = self.is_over = False
        self.calm, self.subscribers = threading.Lock(), []

    def note(self, text):
        self.log.append(entry := [f"{time.monotonic() - self.began:7.2f}", text])
        return entry

    def run(self, *statements, tolerated=REFUSALS):
        """Whether they succeeded. They go to any worker."""
        entry = self.note("; ".join(statements) + ";")
        try:
            patiently(lambda: self.cluster.sql(*statements, worker=len(self.log)))
            return True
        except psycopg.Error as error:
            entry.append(f"-- {error.sqlstate}: {str(error).splitlines()[0]}")
            assert error.sqlstate in tolerated or self.is_rough, entry

    def both(self, table, *statements):
        """Runs them as one transaction on a table, which they call `<>`; and in PostgreSQL too, unless they were refused."""
        block = ["BEGIN", *statements, "COMMIT"] if len(statements) > 1 else statements
        if done := self.run(*(it.replace("<>", table.name, 1) for it in block)):
            self.postgres.execute(";".join(it.replace("<>", f"r{table.number}", 1) for it in statements))
        return done

    def look(self):
        """Learns which views there are, with which queries and in which states."""
        self.states = dict(patiently(self.cluster.sql, "SELECT name, state FROM seamline.views"))
        listed = dict(patiently(self.cluster.sql, "SELECT matviewname, definition FROM pg_matviews"))
        views = {int(re.search(r"\d+", name)[0]): name for name in listed if "__" not in name}
        gone = [it for it in self.views() if it.number not in views]
        assert self.may_go or not gone, f"{gone[0].name} has vanished"
        self.relations, self.may_go = {number: it for number, it in self.relations.items() if it not in gone}, False
        for number, name in views.items():
            view = self.relations.setdefault(number, Relation(number, name))
            view.name, view.query = name, self.queries[int(re.search(r" q(\d+)\b", listed[name])[1])]
        return listed

    def views(self):
        return [it for it in self.relations.values() if it.query]

    def tables(self):
        return [it for it in list(self.relations.values()) if not it.query]

    def is_ready(self, relation):
        return not relation.query or self.states.get(relation.name) == "ready"

    def pick(self, relations):
        """One that no other statement of this step is about. Those that views read are likelier, and most if those are unfinished."""
        read = [self.relations[it] for view in self.views() for it in view.query.upstream * (1 if self.is_ready(view) else 5)]
        chosen = self.random.choice([it for it in relations + read if it in relations and it not in self.busy])
        self.busy.add(chosen)
        return chosen

    def named(self, text):
        return re.sub(r"<(\d+)>", lambda found: self.relations[int(found[1])].name, text)

    def depth(self, relation):
        return 1 + max([0, *(self.depth(self.relations[it]) for it in relation.query.upstream)]) if relation.query else 0

    def query(self, besides=None):
        random, number = self.random, next(self.numbers)
        usable = [it for it in self.relations.values() if it is not besides and self.depth(it) < 4]
        unique = [it for it in usable if (it.query.is_unique if it.query else it.key == "a")]
        inputs = [random.choices(some, [1 if self.is_ready(it) else 0.15 for it in some])[0] for some in (usable, unique, unique)]
        shape, twins = random.choice(SHAPES), [it.query.recipe for it in self.views() if set(it.query.recipe[1]) <= set(usable)]
        if twins and random.random() < 0.4:
            twin, inputs = random.choice(twins)
            shape = twin if random.random() < 0.6 else shape
        names, join = [f"<{it.number}>" for it in inputs], random.choice(["JOIN", "LEFT JOIN"] * 2 + ["FULL JOIN", "RIGHT JOIN"])
        added = [name for name, kind in inputs[0].extras.items() if "%" in kind[1]]
        names[0] = f"(SELECT a, {added[0]} AS b, c FROM {names[0]})" if added else names[0]
        body = re.sub(r"\{0\}(?! x)", "{0} x", shape[0]).format(*names, join=join, test=random.choice(TESTS), negated=random.choice(["", "NOT"]))
        columns = {name: name for name in "abc"}
        for name in random.sample(["d", "e", "f"], random.choice([0, 0, 1, 2])):
            columns[name] = random.choice(EXTRAS)[1].format(random.choice("abc"))
        columns |= {"wide": WIDE} if random.random() < 0.1 and self.cluster.flags["partitions"] == 4 else {}
        columns, gate = random.sample(list(columns.items()), len(columns)), GATE.format(number) if random.random() < 0.12 else ""
        text = f"SELECT {', '.join(f'{value} AS {name}' for name, value in columns)} FROM (({body}){gate}) q{number}"
        is_unique = shape[1] and inputs[0] in unique and join in ("JOIN", "LEFT JOIN")
        upstream = [int(it) for it in re.findall(r"<(\d+)>", text)]
        self.queries[number] = Query(text, [name for name, _ in columns], (shape, inputs), is_unique, gate, upstream)
        return self.queries[number]

    def build(self, statement):
        """Most builds are paused part-way. One without a limit, which may be seeded or start on an index, is paused at some stage."""
        random, rate = self.random, self.random.choice(["DEFAULT"] * 7 + [0, 300, 1000, 3000, 3000, 10000])
        broadcast = random.choice(["auto", "always", "always", "never"])
        settings = {"background_ddl": "on", "backfill_rate_limit": rate, "broadcast_joins": broadcast}
        settings |= random.choice([{}] * 4 + [{"share_indexes": "off"}, {"backfill_placement": "other"}])
        name, delay = re.search(r"[vi]\d+\w*", statement)[0], random.uniform(0, 0.03) if rate == "DEFAULT" else random.uniform(0.1, 0.5)
        pauses = rate != 0 and random.random() < (0.5 if rate == "DEFAULT" else 0.8) and not self.is_rough

        def act():
            creating = in_background(self.run, *(f"SET {setting} = {value}" for setting, value in settings.items()), statement)
            if pauses:
                time.sleep(delay)
                successors = self.cluster.sql(f"SELECT name FROM seamline.views WHERE starts_with(name, '{name}__')")
                self.set_rate(successors[0].name if successors else name, 0)
            creating.result()

        return act

    def set_rate(self, name, rate):
        self.run(f"ALTER {NOUNS[name[0]]} {name} SET backfill_rate_limit = {rate}")

    def revive(self, name, *rates):
        if self.states.get(name) == "failed" and name[0] == "v":
            self.run("SET background_ddl = on", f"REFRESH MATERIALIZED VIEW {name}")
        for rate in rates:
            time.sleep(0.2 if rate == 0 else 0)
            self.set_rate(name, rate)

    # Each of these makes its choices, and returns what is then to be done, at the same time as up to two others.

    def create_table(self, key=None, size=1500):
        number, source = next(self.numbers), self.tables() and key is None and self.pick(self.tables())
        table = Relation(number, f"t{number}", key=key, size=size, extras={"k": self.random.choice(EXTRAS[1:])} if key == "k" else {})

        def act():
            if source:
                self.run(f"CREATE TABLE {table.name} AS SELECT a, b, c FROM {source.name} WHERE a < {size}", tolerated=())
                self.postgres.execute(f"CREATE TABLE r{number} AS SELECT a, b, c FROM r{source.number} WHERE a < {size}")
            else:
                more = [f"k {kind[0]}" for kind in table.extras.values()] + [f"PRIMARY KEY ({key})"] * bool(key)
                self.both(table, f"CREATE TABLE <> ({', '.join(['a bigint, b bigint, c bigint', *more])})")
                self.both(table, self.insert(table, 0, size))
            self.relations[number] = table

        return act

    def insert(self, table, first, count, every=1, random=None):
        x, y, z = ((random or self.random).randrange(1, 50) for _ in range(3))
        values = {"a": "i" if table.key in ("a", "k") or every > 1 else "i / 2 * 2", "b": f"(i * {x} + {y}) % 23"}
        values["c"] = f"nullif((i * {z} + {x}) % 99, {y})"
        values |= {name: kind[1].format("i") for name, kind in table.extras.items() if name == "k" or x % 2}
        rows = f"SELECT DISTINCT ON (1, 2) {', '.join(values.values())} FROM generate_series({first}, {first + count}, {every}) i ORDER BY 1, 2, 3"
        conflict = f" ON CONFLICT ({table.key}) DO UPDATE SET c = excluded.c" if table.key else ""
        return f"INSERT INTO <> ({', '.join(values)}) {rows}{conflict}"

    def write(self):
        random, table = self.random, self.pick(self.tables())
        first, count = random.randrange(table.size), random.choice([0, 3, table.size // 10, table.size // 2])
        some = random.choice([f"a BETWEEN {first} AND {first + count}", f"a % 11 = {first % 11}", f"b = {first % 23}"])
        changes = [f"c = (a + {first}) % 99", f"c = {random.choice(['NULL', 99])}"] + [f"b = (b + {first}) % 23"] * (table.key != "b, a")
        edits = [f"UPDATE <> SET {random.choice(changes)} WHERE {some}", f"DELETE FROM <> WHERE {some}"]
        statement = random.choice([self.insert(table, max(1, first - count // 2), count), random.choice(edits)])
        return lambda: self.both(table, statement)

    def truncate(self):
        table = self.pick(self.tables())
        refill = self.random.random() < 0.85 and self.insert(table, 0, table.size)
        return lambda: self.both(table, "TRUNCATE <>") and refill and self.both(table, refill)

    def alter_table(self):
        random, table, new = self.random, self.pick(self.tables()), f"x{next(self.numbers)}"
        kind, old = random.choice(EXTRAS), random.choice([*table.extras, None])
        others = {name: it for name, it in table.extras.items() if name != old}
        changes = {f"ADD COLUMN {new} {kind[0]} DEFAULT {random.choice(['NULL', '4'])}": others | {new: kind}}
        if old:
            changes = {f"ALTER COLUMN {old} TYPE {table.extras[old][2]}": others | {old: table.extras[old][2:] * 2}}
            changes |= {} if old == "k" else {f"DROP COLUMN {old}": others, f"RENAME COLUMN {old} TO {new}": others | {new: table.extras[old]}}
        change, after = random.choice(list(changes.items()))
        statements = [f"ALTER TABLE <> {change}"] + ["TRUNCATE <>"] * (random.random() < 0.08)

        def act():
            table.extras = after if self.both(table, *statements) else table.extras

        return act

    def create_view(self):
        query = self.query()
        return self.build(f"CREATE MATERIALIZED VIEW v{next(self.numbers)} AS {self.named(query.text)}")

    def replace(self):
        query = self.query(besides=(view := self.pick(self.views())))
        return self.build(f"CREATE OR REPLACE MATERIALIZED VIEW {view.name} AS {self.named(query.text)}")

    def create_index(self):
        on = self.pick(list(self.relations.values()))
        others = [*on.extras, *(on.query.columns if on.query else [])]
        key = self.random.choice(["a", "b", "c", "b, c", "b, c, a", *others])
        return self.build(f"CREATE INDEX i{next(self.numbers)} ON {on.name} ({key}){self.random.choice(['', '', ' INCLUDE (a)'])}")

    def drop(self):
        name, cascade = self.random.choice(list(self.states)), " CASCADE" * (self.random.random() < 0.3)
        if name[0] == "v":
            self.may_go = bool(self.pick([it for it in self.views() if it.name == name.split("__")[0]]))
        return lambda: self.run(f"DROP {NOUNS[name[0]]} {name}{cascade}")

    def rename(self):
        it = self.pick(list(self.relations.values()))
        name = f"{it.name.split('_')[0]}_{next(self.numbers)}"
        return lambda: self.run(f"ALTER {NOUNS[name[0]]} {it.name} RENAME TO {name}") and setattr(it, "name", name)

    def resume(self):
        name = self.random.choice([it for it in self.states if self.states[it] != "ready"])
        rates = self.random.choice([["DEFAULT"], ["DEFAULT"], [2000], [5000, 0], [5000, 0]])
        return lambda: self.revive(name, *rates)

    def subscribe(self):
        """One comes, or one leaves until the next checkpoint."""
        if self.subscribers and self.random.random() < 0.4:
            # One that has no connection may be about to make its first, in this very step.
            leaving = self.random.choice(self.subscribers)
            return leaving.leave if leaving.connection else lambda: None
        view = self.pick([it for it in self.views() if self.is_ready(it)])
        self.subscribers.append(subscriber := Subscriber(self.cluster, view.name))
        self.note(f"-- SUBSCRIBE {view.name}")
        return subscriber.catch_up

    def burden(self):
        """Makes a view trail, or fail."""
        query, fat = self.pick([it for it in self.views() if it.query.gate]).query, self.random.random() < 0.4
        number = re.search(r"id = (\d+)", query.gate)[1]

        def act():
            self.run(f"INSERT INTO gate VALUES ({number}, {'0, 1000' if fat else '16000, 0'})")
            time.sleep(1.5 * fat)
            self.run(f"DELETE FROM gate WHERE id = {number}")

        return act

    def fault(self):
        """Strikes while this step's statements about views run, and often just after a TRUNCATE, while the views trail."""
        cluster, random = self.cluster, self.random
        kind = random.choice(["restart", *["join"] * (len(cluster.workers) < 4), *["kill", "drain"] * (len(cluster.workers) > 1)])
        node, emptied = random.choice(cluster.workers), random.sample(self.tables(), random.randrange(2))
        for table in emptied:
            self.both(table, "TRUNCATE <>")
        time.sleep(0 if emptied else random.expovariate(20))
        self.note(f"-- {kind} {node.name if kind in ('kill', 'drain') else ''}")
        if kind == "join":
            cluster.join(f"worker-x{next(self.numbers)}")
        elif kind == "restart":
            cluster.kill()
            cluster.start()
        else:
            cluster.stop(node, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
        until(lambda: self.run("FLUSH"), "the cluster commits again")
        for table in emptied:
            self.both(table, self.insert(table, 0, table.size))

    def churn(self):
        """Keeps changes in flight whatever else goes on. PostgreSQL doesn't get them, as each checkpoint deletes these rows."""
        for random in map(Random, itertools.takewhile(lambda _: not self.is_over, itertools.count())):
            table = random.choice(self.tables())
            edits = [self.insert(table, 5, table.size, 37, random), f"DELETE FROM <> WHERE {CHURNED} AND b < 12"]
            with self.calm, contextlib.suppress(psycopg.Error):
                self.cluster.sql("SET statement_timeout = 5000", random.choice(edits).replace("<>", table.name, 1))
            time.sleep(0.02)

    def step(self, weights):
        self.look()
        self.busy, self.is_rough, acts = set(), self.random.random() < 0.06, []
        if self.is_rough:
            weights = {it: weights[it] for it in (self.create_view, self.replace, self.resume, self.create_index, self.drop)}
        for choose in self.random.choices(list(weights), list(weights.values()), k=self.random.choice([1, 1, 2, 3])):
            with contextlib.suppress(IndexError):  # There is nothing to choose from.
                acts.append(choose())
        running = [in_background(act) for act in acts]
        if self.is_rough:
            self.fault()
        for it in running:
            it.result()
        self.is_rough = False
        if self.random.random() < 0.1:
            with self.calm:
                self.check()

    def check(self, is_last=False):
        """Every view that is ready equals PostgreSQL's, and its subscribers' copies. A read may use an index, and in a transaction computes a view that trails.
        Returns whether all could be read, as one may have failed meanwhile."""
        for deleting in [in_background(self.both, table, f"DELETE FROM <> WHERE {CHURNED}") for table in self.tables()]:
            deleting.result()
        listed, failing = self.look(), set()
        ready = list(filter(self.is_ready, self.relations.values()))
        columns = lambda it: ", ".join(it.query.columns).replace("wide", "md5(wide)") if it.query else "*"  # noqa: E731
        tests = ["true"] * 4 + [f"{column} = {self.random.randrange(23)}" for column in "abc" if not is_last]
        reads = {it: f"SELECT {columns(it)} FROM <> WHERE {self.random.choice(tests)}" for it in self.random.sample(ready, len(ready))}
        with self.cluster.connect(len(self.log)) as connection:
            connection.execute(f"SET statement_timeout = {int(PATIENCE_S * 500)}")
            is_block = not is_last and self.random.random() < 0.3 and connection.execute("BEGIN READ ONLY")
            ours = {it: outcome(connection, read.replace("<>", it.name)) for it, read in reads.items()}
        self.subscribers = [it for it in self.subscribers if it.name in listed or it.leave()]
        followed = [(it.name, it.catch_up()) for it in self.subscribers]
        self.note(f"-- a checkpoint{', in a transaction' if is_block else ''}")
        if self.look() != listed or any(it.sqlstate == "57P03" for it in ours.values()):
            return self.check(is_last)
        for name, (copy, read) in filter(lambda it: it[1], followed):
            assert copy == read, f"a subscriber of {name} has {list(copy - read)[:5]} and lacks {list(read - copy)[:5]}"
        with self.postgres.transaction(force_rollback=True):
            for it in sorted(self.relations.values(), key=self.depth):
                if it.query:
                    text = re.sub(r"<(\d+)>", r"r\1", it.query.text.replace(it.query.gate, ""))
                    self.postgres.execute(f"CREATE VIEW r{it.number} AS {text} OFFSET 0")
                    # Which rows an expression meets depends on the plan. So a view that may fail isn't judged until the bad rows are gone.
                    bad_rows = f"SELECT FROM r{it.query.upstream[0]} WHERE c = 99" if "100 /" in text else None
                    if failing & set(it.query.upstream) or bad_rows and self.postgres.execute(bad_rows).rowcount:
                        failing.add(it.number)
                if it in ours and it.number not in failing and ours[it].sqlstate not in ("55000", "25P02", "53200"):
                    theirs = outcome(self.postgres, reads[it].replace("<>", f"r{it.number}"))
                    assert_same(ours[it], theirs, f"{reads[it].replace('<>', it.name)} -- {it.query and self.named(it.query.text)}")
        return all(it.sqlstate != "55000" for it in ours.values())

    def live(self):
        self.run("CREATE TABLE gate (id int PRIMARY KEY, slow int, fat int)")
        for key, size in [("a", 3000), ("a", 30), ("", 1500), (self.random.choice(["b, a", "k"]), 1500)]:
            self.create_table(key, size)()
        in_background(self.churn)
        weights = {self.write: 12, self.create_view: 20, self.replace: 16, self.resume: 16, self.truncate: 7, self.alter_table: 7, self.rename: 3}
        weights |= {self.create_index: 4, self.drop: 7, self.subscribe: 5, self.burden: 2, self.create_table: 0.5}
        for _ in range(STEPS):
            self.step(weights)
        with self.calm:
            for table in self.tables():
                self.both(table, "UPDATE <> SET c = 98 WHERE c = 99")
            until(self.finish, "all views are ready")

    def finish(self):
        self.look()
        for [name] in self.cluster.sql("SELECT name FROM seamline.views WHERE state = 'failed' OR throttled_by IN ('paused', 'rate limit')"):
            self.revive(name, "DEFAULT")
        return all(state == "ready" and "__" not in name for name, state in self.states.items()) and self.check(is_last=True)


def seeds():
    # FUZZ_LIVES tries fresh seeds, and FUZZ_SEEDS chosen ones, both with longer lives: 9 of 327 failed at `be624ef`.
    # Off because those took 90 minutes. Turn them on after a change to how views are built, replaced or dropped, or to
    # repeat a failure. See journal/long-runs.md.
    if lives := os.environ.get("FUZZ_LIVES"):
        first = Random(os.environ.get("PYTEST_XDIST_TESTRUNUID")).randrange(10**9)  # All workers must draw the same.
        return range(first, first + int(lives))
    return range(*map(int, os.environ.get("FUZZ_SEEDS", "0..2").split("..")))


@pytest.mark.parametrize("seed", seeds())
def test_every_view_equals_its_query_whatever_is_done_to_it(launch, postgres, seed):
    random = Random(-seed)
    flags = random.choice([{}, {}, {"barrier_interval": "250ms"}, LAGGING_COMMITS | {"barrier_interval": "10ms"}])
    cluster = launch(workers=random.choice([2, 3]), **random.choice([{"memory": "96MiB", "partitions": 4}, {}, {"partitions": 64}]), **flags)
    with postgres.empty_schema() as mirror:
        life = Life(seed, cluster, mirror)
        try:
            life.live()
        except BaseException:
            print(f"FUZZ_SEEDS={seed}..{seed + 1}", *(" ".join(entry) for entry in life.log), life.states, *cluster.logged("panicked at")[:3], sep="\n")
            raise
        finally:
            life.is_over = True
