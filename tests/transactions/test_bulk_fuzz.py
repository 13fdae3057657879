"""Random transactions give PostgreSQL's answers at the sizes where they spill, are staged, or run in bulk.

SEAMLINE_TRANSACTION_SEEDS sets how many seeds are run.
"""

import os
import random

import pytest

from harness.oracle import tags

#: On a worker of 128 MiB, a session can't hold an update of so many rows, and holds one insertion of them but not two.
ROWS = 9000
TABLES = {"keyed": "PRIMARY KEY", "keyless": ""}
TOTALS = "SELECT state, count(*), sum(k), sum(n) FROM {} GROUP BY 1 ORDER BY 1"


class Statements:
    def __init__(self, seed):
        self.random, self.last_key = random.Random(seed), 0

    def insert(self, table, count, state=0):
        """Its keys are new, as PostgreSQL replaces no row."""
        self.last_key += count
        keys = f"generate_series({self.last_key - count + 1}, {self.last_key})"
        return f"INSERT INTO {table} SELECT k, {state}, 0, repeat('x', 1000) FROM {keys} k"

    def write(self, table):
        old, new = self.random.sample(range(2), 2)
        where = f"WHERE state = {old}" + self.random.choice(
            ["", "", " AND k % 1000 = 0", f" AND k > {self.last_key - 3}"]
        )
        return self.random.choice(
            [
                self.insert(table, self.random.choice([3, ROWS]), new),
                f"UPDATE {table} SET state = {new}, n = n + 1 {where}",
                f"UPDATE {table} SET state = 1 - state",
                f"UPDATE {table} SET n = n + (SELECT 2) {where}",
                f"DELETE FROM {table} {where}",
                f"DELETE FROM {table} {where}",
            ]
        )

    def transaction(self, table):
        statements = [self.write(table) for _ in range(self.random.randint(2, 4))]
        last = self.random.choice([table, "log"])
        statements += [self.insert(last, ROWS), self.insert(last, ROWS), self.write(table)]
        if self.random.random() < 0.2:
            statements.insert(self.random.randrange(len(statements)), f"TRUNCATE {table}")
        return "; ".join(statements if self.random.random() < 0.8 else ["BEGIN", *statements, "COMMIT"])


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEAMLINE_TRANSACTION_SEEDS", "1"))))
@pytest.mark.parametrize("table", TABLES)
def test_large_transactions_come_out_as_in_postgres(launch, postgres, table, seed):
    cluster, statements, committed = launch(workers=2, memory="128MiB"), Statements(f"{table} {seed}"), 0
    with cluster.connect() as ours, postgres.empty_schema() as theirs:
        for _ in range(10):
            setup = ["DROP TABLE IF EXISTS log, " + table]
            setup += [f"CREATE TABLE {it} (k int {TABLES[table]}, state int, n int, pad text)" for it in (table, "log")]
            for statement in *setup, statements.insert(table, ROWS):
                assert tags(ours, statement) == tags(theirs, statement)
            string = statements.transaction(table)
            told = tags(ours, string)
            # Some orders of large statements are beyond the documented limits, and must then change nothing.
            if told == "54000":
                ours.execute("ROLLBACK")
            else:
                assert told == tags(theirs, string), string
                committed += 1
            for query in map(TOTALS.format, [table, "log"]):
                assert ours.execute(query).fetchall() == theirs.execute(query).fetchall(), string
    assert committed > 0
