"""The sqllogictest files in `sql/`. Each runs with its views created before their data, and again with them created after.

PostgreSQL runs them too, which shows that the answers written there are its own.
"""

import re
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness import outcome

FILES = sorted((Path(__file__).parents[1] / "sql").glob("*.slt"))
CREATE_VIEW = re.compile(r"CREATE MATERIALIZED VIEW (\w+)")


@dataclass
class Record:
    head: list
    sql: str
    rows: list

    def check(self, connection, kind="MATERIALIZED VIEW"):
        result = outcome(connection, self.sql.replace("MATERIALIZED VIEW", kind))
        assert result.sqlstate == (self.head[2].strip("()") if self.head[1] == "error" else None), f"{self.sql}\n{result}"
        show = lambda value: "NULL" if value is None else value.decode() or "(empty)"  # noqa: E731
        assert sorted(" ".join(map(show, row)) for row in result.rows or []) == sorted(self.rows), self.sql


def records(path, engine):
    """Only `statement ok`, `query <types> rowsort`, `error (<sqlstate>)` and `onlyif` are understood."""
    for block in re.sub(r"^#.*\n", "", path.read_text(), flags=re.M).strip().split("\n\n"):
        head, _, body = block.strip().partition("\n")
        if head.startswith("onlyif"):
            if head != f"onlyif {engine}":
                continue
            head, _, body = body.partition("\n")
        sql, _, rows = body.partition("\n----")
        yield Record(head.split(), sql, [" ".join(row.split()) for row in rows.strip().splitlines()])


@pytest.mark.parametrize("path", FILES, ids=lambda path: path.stem)
def test_the_answers_are_those_of_postgres(postgres, path):
    with postgres.empty_schema() as connection:
        for record in records(path, "postgresql"):
            record.check(connection, "VIEW")


@pytest.mark.parametrize("path", FILES, ids=lambda path: path.stem)
def test_views_created_before_their_data(cluster, path):
    with cluster.connect() as connection:
        for record in records(path, "seamline"):
            record.check(connection)


@pytest.mark.parametrize("path", FILES, ids=lambda path: path.stem)
def test_views_created_after_their_data(cluster, path):
    """Each view is made anew for each query that reads it."""
    views = {}
    with cluster.connect() as connection:
        for record in records(path, "seamline"):
            if (created := CREATE_VIEW.match(record.sql)) and record.head[1] == "ok":
                views[created[1]] = record
                continue
            read = [name for name in views if re.search(rf"FROM {name}\b", record.sql)]
            for name in read:
                views[name].check(connection)
            record.check(connection)
            for name in read:
                connection.execute(f"DROP MATERIALIZED VIEW {name}")
