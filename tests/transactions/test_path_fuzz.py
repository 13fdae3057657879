"""Random transactions come out as in PostgreSQL, on each path that size, protocol, rights and isolation can choose.

Some run beside a *rival*, another session's write. Both must then get the answers, and leave the rows, that PostgreSQL
gives if it runs them in one order or the other. So timing decides only which outcome is seen, never whether it passes.

SEAMLINE_TRANSACTION_SEEDS sets how many seeds are run.
"""

import contextlib
import functools
import os
import random
import time

import psycopg
import pytest

from harness import in_background, team, until
from harness.pipelines import answer, pipeline

#: On a worker of 128 MiB, a session holds two insertions of so many rows, but neither three nor one update.
LARGE = 1500
SMALL = 6
#: One worker searches so many rows in the background.
LONG = 200_000
PAD = "repeat('x', 4000)"
TABLES = {"keyed": "k int PRIMARY KEY", "keyless": "id serial, k int", "log": "k int PRIMARY KEY"}
#: Transactions only add to `hits`, so their order makes no difference to it.
COLUMNS = "state int, n int DEFAULT 0, hits int DEFAULT 0, pad text"
CONTENTS = "; ".join(
    [f"SELECT state, count(*), sum(k), sum(n), sum(hits) FROM {table} GROUP BY 1" for table in TABLES]
    + ["SELECT count(DISTINCT id) FROM keyless"]
)
#: What PostgreSQL needs to replace a row, as a plain `INSERT` does here.
REPLACES = "/* replaces */", "ON CONFLICT (k) DO UPDATE SET state = excluded.state, n = 0, hits = 0"
REPLACES_PAD = "/* replaces the pad */", "ON CONFLICT (k) DO UPDATE SET pad = excluded.pad"
#: A string's rival starts once this shows in `pg_stat_activity`. PostgreSQL runs them in turn, and needn't wait.
PAUSE = ["SET LOCAL application_name = paused", "SELECT pg_sleep(1)"]
NO_PAUSE = "pg_sleep(1)", "pg_sleep(0)"
CONFLICT, TOO_LARGE = "40001", "54000"


def definition(table):
    return f"CREATE TABLE {table} ({TABLES[table]}, {COLUMNS})"


class Case:
    """Some tables, a transaction on them, how it is sent, and any rival."""

    #: What the block first runs, and rolls back to a savepoint. PostgreSQL is spared those.
    undone = ()
    #: What another session runs once both have ended.
    sequel = (CONTENTS,)

    def __init__(self, seed, size, has_rival):
        self.random, self.size, self.last_key, self.names = random.Random(seed), size, 0, 0
        self.table = self.pick("keyed", "keyed", "keyless")
        self.form = self.pick("string", "pipeline", "block")
        self.is_isolated = self.form != "block" and self.random.random() < (0.7 if has_rival and size == SMALL else 0.3)
        self.may_update = self.random.random() < 0.7
        self.setup = [f"DROP TABLE IF EXISTS {', '.join(TABLES)}", *map(definition, TABLES)]
        self.setup += [self.insert(self.table, size, "k % 2" if size == SMALL else 0)]
        self.setup += [f"GRANT SELECT, INSERT, DELETE, TRUNCATE ON {', '.join(TABLES)} TO PUBLIC"]
        self.statements, self.rival, self.rival_follows = self.transaction(seed), None, None
        if has_rival:
            self.add_rival()

    def __str__(self):
        mode = f"{self.form}, isolated: {self.is_isolated}, may update: {self.may_update}"
        return "\n  ".join([mode, f"undone: {self.undone}", *self.statements, f"rival: {self.rival}"])

    def pick(self, *choices):
        return self.random.choice(choices)

    def rows(self, table, first, last, state=0, key="k"):
        return (
            f"INSERT INTO {table} (k, state, pad) SELECT {key}, {state}, {PAD} FROM generate_series({first}, {last}) k"
        )

    def insert(self, table, count, state=0):
        self.last_key += count
        return self.rows(table, self.last_key - count + 1, self.last_key, state)

    def where(self):
        state = f"state = {self.pick(0, 1, 1)}"
        return "WHERE " + self.pick(state, state, state, f"k = {self.pick(1, 2)}", f"k > {self.last_key - 3}", "k <= 2")

    def query(self):
        return f"SELECT state, count(*), sum(n) FROM {self.table} {self.where()} GROUP BY 1"

    def add_hits(self, where):
        return f"UPDATE {self.table} SET hits = hits + more FROM (SELECT 2 AS more) o {where}"

    def write(self, may_update):
        table, where, count = self.table, self.where(), self.pick(2, self.size)
        returning = self.pick("", "", "RETURNING k, state") if (self.size, table) == (SMALL, "keyed") else ""
        choices = [f"DELETE FROM {table} {where} {returning}"] * 2 + [None] * 2
        if may_update:
            choices += [f"UPDATE {table} SET state = 1 - state, n = n + 1 {where} {returning}"] * 3
            choices += [self.add_hits(where)]
        if table == "keyed":
            choices += [f"{self.rows(table, 1, count, 1)} ON CONFLICT DO NOTHING"]
        if table == "keyed" and may_update:
            action = self.pick("ON CONFLICT (k) DO UPDATE SET n = keyed.n + 5", REPLACES[0])
            choices += [f"{self.rows(table, 1, count, 1)} {action}"]
        return self.pick(*choices) or self.insert(table, count, self.pick(0, 1))

    def definitions(self, seed):
        self.names += 1
        table, name = self.table, f'"{seed} {self.names}"'
        if not self.may_update:
            return [f"TRUNCATE {table}"]
        return self.pick(
            [f"TRUNCATE {table}"],
            [f"TRUNCATE {table} RESTART IDENTITY"],
            [f"ALTER TABLE {table} ADD {name} int DEFAULT 3"],
            [f"ALTER TABLE {table} ADD {name} int"],
            [f"DROP TABLE {table}", definition(table)],
            [f"CREATE INDEX {name} ON {table} (n)"],
            [f"CREATE TABLE {name} AS SELECT k, state FROM {table}", f"SELECT sum(k), sum(state) FROM {name}"],
        )

    def failure(self):
        """Statements of which one fails, whatever the later ones do to its rows."""
        if self.may_update or self.table != "keyed":
            return ["SELECT 1 / 0"]
        first, count = self.last_key + 1, self.pick(1, 3) * self.size
        taken = self.pick(self.rows("keyed", 1, count), self.rows("keyed", 0, count, key=f"{first} + k % {count}"))
        self.last_key += count
        return [taken, self.pick("DELETE FROM keyed", "DELETE FROM keyed", "TRUNCATE keyed", self.query())]

    def transaction(self, seed):
        if self.is_isolated and self.size == SMALL and self.random.random() < 0.15:
            return [self.query() for _ in range(3)]
        statements, savepoints = [], 0
        if self.size == LARGE and self.may_update and self.form != "block" and self.random.random() < 0.6:
            # All rows have state 0, so a statement may match none until another has run.
            pair = [f"DELETE FROM {self.table} {self.where()}", f"UPDATE {self.table} SET state = 1 - state"]
            statements += self.pick(pair, pair, pair[::-1])
        for _ in range(self.random.randint(1, 5 if self.size == SMALL else 3 - len(statements))):
            kind = self.random.random()
            if kind < 0.25:
                statements += self.definitions(seed)
            elif kind < 0.4:
                found = f"SELECT k, state FROM {self.table} {self.where()}"
                copy = f"INSERT INTO log (k, state) {found} ON CONFLICT DO NOTHING"
                statements.append(self.pick(self.query(), self.query(), copy))
            else:
                statements.append(self.write(self.may_update))
            if self.form == "block" and self.random.random() < 0.5:
                statements.append(
                    self.pick("SAVEPOINT s", *["ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s"] * savepoints)
                )
                savepoints += {"SAVEPOINT s": 1, "RELEASE s": -1}.get(statements[-1], 0)
        if self.size == LARGE:
            last = self.pick(self.table, self.table, "log")
            statements += [
                self.insert(last, count) for count in self.pick([2 * LARGE, LARGE], [2 * LARGE, LARGE], [3 * LARGE], [])
            ]
            statements += ["ROLLBACK TO s"] * self.pick(0, savepoints > 0) + [self.write(self.may_update)]
        return statements + (self.failure() if self.random.random() < (0.1 if self.may_update else 0.5) else [])

    def add_rival(self):
        """Under READ COMMITTED it only counts or claims a row, as other overlaps need not be serializable."""
        if self.is_isolated:
            self.rival = self.write(may_update=True)
        elif self.random.random() < 0.5:
            self.rival = f"UPDATE {self.table} SET hits = hits + 1 WHERE k <= 2"
            self.statements[:0] = [self.add_hits("")] * self.may_update
        else:
            self.rival = f"DELETE FROM {self.table} WHERE k = 5 AND n = 7"
            self.setup.append(f"UPDATE {self.table} SET n = 7 WHERE k = 5")
            self.statements.insert(0, self.rival)
        self.rival_follows = self.random.randrange(len(self.statements))


class Overtaken(Case):
    """A string whose rival commits after its last write has been counted, and before any answer has been sent."""

    def transaction(self, seed):
        self.form, self.may_update, self.is_isolated = "string", True, False
        where = self.pick("", "WHERE state = 0", "WHERE k > 1")
        updates = [
            self.add_hits(where),
            f"UPDATE {self.table} SET hits = hits + (SELECT count(*) + 2 FROM log) {where}",
            f"UPDATE {self.table} SET hits = hits + 2 {where}",
        ]
        return [self.pick(*updates), *self.pick([], ["TRUNCATE log"], [self.insert("log", 2)]), *PAUSE]

    def add_rival(self):
        self.rival = f"UPDATE {self.table} SET hits = hits + 1 WHERE k <= 2"


class RolledBack(Case):
    """A block that has undone all its work when its rival commits. Nothing of that may show."""

    def transaction(self, seed):
        self.form, self.may_update, self.is_isolated = "block", True, False
        self.table = self.pick(self.table, "keyless")
        start = self.pick(self.definitions(seed), [f"TRUNCATE {self.table} RESTART IDENTITY"])
        self.undone = [*start, self.insert(self.table, 1), self.write(True)]
        self.rival_start = self.pick(start, start, self.definitions(seed))
        return [self.pick(self.write(True), self.insert(self.table, 2)) for _ in range(2)]

    def add_rival(self):
        self.rival, self.rival_follows = "; ".join([*self.rival_start, self.insert(self.table, 20)]), -1


class Searched(Case):
    """A block that updates a table beside loads of others. The table is so long that the rival's rows are searched
    for in the background. It finds none, and then runs again."""

    def rows(self, *arguments):
        return super().rows(*arguments).replace(PAD, "NULL")

    def transaction(self, seed):
        self.form, self.may_update, self.is_isolated = "block", True, False
        statements = [f"UPDATE {self.table} SET state = 1 WHERE k <= {self.random.randint(140_000, 160_000)}"]
        self.setup += ["DROP TABLE IF EXISTS wide, w, x, y, z; CREATE TABLE wide (k int, state int, pad text)"]
        self.setup += [Case.rows(self, "wide", first, first + 2999) for first in range(0, 30_000, 3000)]
        for name in "wxyz":
            load = f"INSERT INTO {name} SELECT k, pad FROM wide"
            self.setup += [f"CREATE TABLE {name} (k int PRIMARY KEY, pad text)"]
            self.setup += [f"INSERT INTO {name} SELECT k, {PAD} FROM generate_series(1, 30000, {self.pick(20, 22)}) k"]
            statements += [f"{load} {REPLACES_PAD[0]}"]
        return statements

    def add_rival(self):
        self.rival = self.pick(f"DELETE FROM {self.table}", f"UPDATE {self.table} SET n = 1") + " WHERE state = 1"
        self.rival_follows, self.sequel = len(self.statements) - 1, (self.rival, CONTENTS)


def answers(connection, string):
    cursor = connection.execute(string)
    found = [answer(cursor.pgresult)]
    while cursor.nextset():
        found.append(answer(cursor.pgresult))
    return found


def or_sqlstate(function, *arguments):
    try:
        return function(*arguments)
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def block(session, statements, pauses, undone):
    """The same as `pipeline`, between BEGIN and COMMIT."""
    found = []
    with session.transaction():
        if undone:
            session.execute("; ".join(["SAVEPOINT start", *undone, "ROLLBACK TO start"]))
            pauses[-1]()
        for place, statement in enumerate(statements):
            found += answers(session, statement)
            if place in pauses:
                pauses[place]()
    return found


def run(cluster, session, other, case):
    """What the transaction and any rival are told."""
    told = {}

    def rival():
        told["rival"] = or_sqlstate(answers, other, case.rival)

    def string():
        told["own"] = or_sqlstate(answers, session, "; ".join(case.statements))

    for it in session, other:
        it.execute(f"SET default_transaction_isolation = '{'serializable' if case.is_isolated else 'read committed'}'")
    if case.form != "string":
        send = functools.partial(block, undone=case.undone) if case.form == "block" else pipeline
        told["own"] = or_sqlstate(send, session, case.statements, {case.rival_follows: rival})
    elif PAUSE[0] in case.statements:
        running, is_paused = in_background(string), "SELECT 1 FROM pg_stat_activity WHERE application_name = 'paused'"
        until(lambda: running.done() or other.execute(is_paused).fetchall(), "the string pauses")
        rival()
        running.result()
    elif case.rival:
        with cluster.commits_held():
            both = []
            for send in rival, string:
                both.append(in_background(send))
                time.sleep(0.05)
        for it in both:
            it.result()
    else:
        string()
    other.execute("RESET default_transaction_isolation")
    return told


def in_turn(postgres, case, order):
    """What PostgreSQL tells those that run in this order, and the rows that they leave. It keeps none of that."""
    strings, told = {"own": "; ".join(case.statements), "rival": case.rival}, {}

    def send(name):
        with postgres.transaction():
            return answers(postgres, strings[name].replace(*REPLACES).replace(*REPLACES_PAD).replace(*NO_PAUSE))

    with postgres.transaction(force_rollback=True):
        postgres.execute("; ".join(case.setup))
        for name in order:
            told[name] = or_sqlstate(send, name)
        return told, [answers(postgres, it) for it in case.sequel]


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEAMLINE_TRANSACTION_SEEDS", "1"))))
@pytest.mark.parametrize(
    "kind, size, count, has_rival",
    [
        pytest.param(Case, SMALL, 100, False, id="small-alone"),
        pytest.param(Case, SMALL, 100, True, id="small-rival"),
        pytest.param(Case, LARGE, 30, False, id="large-alone"),
        pytest.param(Case, LARGE, 30, True, id="large-rival"),
        pytest.param(Overtaken, LARGE, 5, True, id="overtaken"),
        pytest.param(RolledBack, SMALL, 20, True, id="rolled-back"),
        pytest.param(Searched, LONG, 1, True, id="searched"),
    ],
)
def test_transactions_come_out_as_in_postgres(launch, postgres, monkeypatch, kind, size, count, has_rival, seed):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster, differences, refusals = team.set_up(launch(workers=1 if size == LONG else 2, memory="128MiB")), [], 0
    # Some orders of large statements are beyond the documented limits. Whatever is refused must change nothing.
    excuses = [CONFLICT] * has_rival + [TOO_LARGE] * (size == LARGE)
    with cluster.connect() as owner, cluster.connect(1) as other, contextlib.closing(postgres.empty_schema()) as theirs:
        sessions = {True: owner, False: team.log_in(cluster, "ana")}
        owner.prepare_threshold = other.prepare_threshold = theirs.prepare_threshold = None
        for number in range(count):
            case = kind(f"{size} {has_rival} {seed} {number}", size, has_rival)
            other.execute("; ".join(case.setup))
            told = run(cluster, sessions[case.may_update], other, case)
            refusals += told["own"] in excuses
            told = {name: it for name, it in told.items() if it not in excuses}
            ours = told, [answers(other, it) for it in case.sequel]
            if all(ours != in_turn(theirs, case, order) for order in (told, reversed(told))):
                differences.append(f"{number}: {case}\n  here: {ours}\n  there: {in_turn(theirs, case, told)}")
    assert not differences, "\n".join(differences)
    assert refusals < count * (0.75 if has_rival else 0.5)
