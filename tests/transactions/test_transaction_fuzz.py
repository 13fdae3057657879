"""Random transactions give PostgreSQL's answer to each statement, and leave its rows in the tables and in their views.

SEAMLINE_TRANSACTION_SEEDS sets how many seeds are run.
"""

import os
import random

import psycopg
import pytest

from harness import outcome
from harness.oracle import Outcome, assert_same

#: Each table's key. All have the same columns.
KEYS = {"single": "k", "paired": "s, k", "keyless": None}
VIEWS = {
    "totals": "SELECT s, count(*), sum(n) FROM keyless GROUP BY s",
    "joined": "SELECT k, single.n, paired.s FROM single JOIN paired USING (k)",
}


def definition(table):
    key = f", PRIMARY KEY ({KEYS[table]})" if KEYS[table] else ""
    return f"CREATE TABLE {table} (k int, s text NOT NULL, n int{key})"


class Statements:
    """A plain `INSERT` replaces a row where PostgreSQL refuses it, so those get keys that have never been used."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.last_key = 100

    def pick(self, *choices):
        return self.random.choice(choices)

    def key(self):
        return self.pick(self.random.randrange(8), self.random.randrange(8), self.last_key - self.random.randrange(4))

    def rows(self, is_new):
        for _ in range(self.random.randint(1, 4)):
            self.last_key += is_new
            yield self.last_key if is_new else self.key(), self.pick("a", "b"), self.pick(None, 0, 1, 2, 3, 7)

    def values(self, is_new, may_repeat=True):
        rows = self.rows(is_new) if may_repeat else {row[0]: row for row in self.rows(is_new)}.values()
        return ", ".join(str(row).replace("None", "NULL") for row in rows)

    def where(self, may_fail=True):
        return "WHERE " + self.pick(
            f"k = {self.key()}",
            f"k = {self.key()} AND s = 'a'",
            f"k IN ({self.key()}, {self.key()}, {self.key()})",
            f"k >= {self.key()}",
            f"n % 3 = {self.random.randrange(3)}",
            "n IS NULL",
            "s = 'b' AND n < 5",
            "6 / n > 2" if may_fail else "n > 2",
            "true",
        )

    def write(self):
        table = self.pick(*KEYS)
        target = f"({KEYS[table]})" if KEYS[table] else ""
        update = f"DO UPDATE SET n = {table}.n + excluded.n" + self.pick("", f" WHERE {table}.n < 4")
        proposed = self.values(False, may_repeat="WHERE" not in update)
        # A statement can fail in one way at most, whatever the order of its rows.
        setting = self.pick("n = n + 1", "n = k", "n = 1", "n = NULL", "n = 12 / n", "k = -1", "s = nullif(s, 'b')")
        statement = self.pick(
            f"INSERT INTO {table} VALUES {self.values(bool(KEYS[table]))}",
            f"INSERT INTO {table} VALUES {self.values(False)} ON CONFLICT DO NOTHING",
            f"INSERT INTO {table} VALUES {proposed} ON CONFLICT {target} {update if target else 'DO NOTHING'}",
            f"INSERT INTO {table} SELECT * FROM single {self.where()} ON CONFLICT DO NOTHING",
            f"UPDATE {table} SET {setting} {self.where(may_fail=False)}",
            f"UPDATE {table} SET n = n + 2 {self.where()}",
            f"DELETE FROM {table} {self.where()}",
        )
        may_return = KEYS[table] and "CONFLICT" not in statement
        return statement + (self.pick("", "", " RETURNING *", " RETURNING n + k") if may_return else "")

    def read(self):
        return self.pick(
            f"SELECT * FROM {self.pick(*KEYS)} {self.where()}",
            f"SELECT count(*) FROM {self.pick(*KEYS)}",
            "SELECT k, sum(keyless.n) FROM single JOIN keyless USING (k) GROUP BY k",
        )

    def some(self):
        return [self.pick(self.write, self.write, self.read)() for _ in range(self.random.randint(1, 7))]

    def string(self):
        statements = self.some()
        extra = self.pick(
            *[[]] * 4,
            [f"TRUNCATE {self.pick(*KEYS)}"],
            ["CREATE TABLE copied AS SELECT * FROM paired", "UPDATE copied SET n = 5 WHERE k < 4"]
            + ["INSERT INTO keyless SELECT * FROM copied", "DROP TABLE copied"],
            [
                "DROP TABLE kept",
                "CREATE TABLE kept (k int PRIMARY KEY, n int)",
                "INSERT INTO kept SELECT k, n FROM single",
            ]
            + ["ALTER TABLE kept ADD more int DEFAULT 4", "UPDATE kept SET more = n WHERE k > 3"],
            ["DROP TABLE kept", "CREATE TABLE kept AS SELECT k, n FROM keyless", "DELETE FROM kept WHERE n = 1"],
            ["UPDATE kept SET n = n + 1", "ALTER TABLE kept ADD wide bigint DEFAULT 1", "SELECT * FROM kept"]
            + ["UPDATE kept SET wide = wide + n", "ALTER TABLE kept DROP n", "ALTER TABLE kept RENAME wide TO n"],
        )
        places = sorted(self.random.randint(0, len(statements)) for _ in extra)
        for inserted, (place, statement) in enumerate(zip(places, extra, strict=True)):
            statements.insert(place + inserted, statement)
        return "; ".join(statements)


def copy(connection, table, rows):
    with connection.cursor() as cursor:
        with cursor.copy(f"COPY {table} FROM STDIN") as stream:
            for row in rows:
                stream.write_row(row)
        return Outcome(tag=str(cursor.rowcount))


def answers(cursor):
    """The tag and the rows of each statement of a string."""
    while True:
        yield cursor.statusmessage, sorted(cursor.fetchall(), key=repr) if cursor.description else None
        if not cursor.nextset():
            return


def as_string(connection, string):
    try:
        return list(answers(connection.execute(string)))
    except psycopg.Error as error:
        return error.sqlstate


def as_pipeline(connection, statements):
    try:
        with connection.pipeline():
            cursors = [connection.execute(statement) for statement in statements]
        return [list(answers(cursor)) for cursor in cursors]
    except psycopg.Error as error:
        return error.sqlstate


def run_block(ours, theirs, statements):
    script = []

    def same(statement):
        script.append(statement)
        answer = outcome(ours, statement)
        assert_same(answer, outcome(theirs, statement), ";\n".join(script))
        return answer.sqlstate is None

    same("BEGIN")
    same("SAVEPOINT s")
    for statement in statements.some() + statements.some():
        if not same(statement) or statements.random.random() < 0.1:
            same("ROLLBACK TO s")
        if statements.random.random() < 0.5:
            same("SAVEPOINT s")
        if statements.random.random() < 0.1:
            load = statements.pick(*KEYS), list(statements.rows(is_new=True))
            script.append(f"-- COPY {load}")
            assert copy(ours, *load) == copy(theirs, *load)
    same(statements.pick("COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
    return ";\n".join(script)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEAMLINE_TRANSACTION_SEEDS", "3"))))
def test_random_transactions_do_what_they_do_in_postgresql(oracle, seed):
    oracle.run(*map(definition, KEYS), "CREATE TABLE kept (k int PRIMARY KEY, n int)")
    oracle.create_views(VIEWS)
    oracle.cluster.await_ready(*VIEWS)
    statements, theirs = Statements(seed), oracle.postgres
    theirs.prepare_threshold = None
    for number in range(120):
        with oracle.cluster.connect(number) as ours:
            match statements.pick("block", "string", "pipeline"):
                case "block":
                    script = run_block(ours, theirs, statements)
                case "string":
                    script = statements.string()
                    assert as_string(ours, script) == as_string(theirs, script), script
                case "pipeline":
                    script = statements.some()
                    assert as_pipeline(ours, script) == as_pipeline(theirs, script), script
        with oracle.cluster.connect(number + 1) as reader:
            for read in (f"SELECT * FROM {relation}" for relation in [*KEYS, *VIEWS, "kept"]):
                assert_same(outcome(reader, read), outcome(theirs, read), f"{read} after {script}")
