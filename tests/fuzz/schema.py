"""Small tables with few distinct values and many NULLs, so that rows meet, tie and repeat."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

#: The types that a column of each kind may have. Values of one kind are equal only if they look alike.
TYPES = {
    "int": ["smallint", "int", "int", "bigint"],
    "decimal": ["numeric(8,2)"],
    "float": ["double precision"],
    "text": ["text", "varchar(8)"],
    "bool": ["boolean"],
    "date": ["date"],
    "time": ["timestamptz"],
}
KINDS = ["int"] * 5 + ["text"] * 2 + ["decimal", "float", "bool", "date", "time"]
KEYS = 12


@dataclass(frozen=True)
class Column:
    """Or any expression."""

    sql: str
    kind: str


def literal(random, kind):
    """Floats are quarters, whose sums are exact. Times are about now, so that they pass while the test runs."""
    now = datetime.now(UTC)
    return {
        "int": lambda: f"({random.randrange(-1, 5)})",
        "decimal": lambda: f"({random.randrange(-2, 6) * 0.75:.2f})",
        "float": lambda: f"({random.randrange(-2, 6) / 4})::float8",
        "text": lambda: random.choice(["'a'", "'b'", "'ab'", "''", "'B c'", "'é'", "'NULL'"]) + "::text",
        "bool": lambda: random.choice(["true", "false"]),
        "date": lambda: f"date '{now.date() + timedelta(days=random.randrange(-4, 2))}'",
        "time": lambda: f"timestamptz '{now.replace(microsecond=0) + timedelta(seconds=random.randrange(-4, 5))}'",
    }[kind]()


class Schema:
    def __init__(self, random, prefix):
        self.random = random
        #: The columns of each, of which `id` is always the first, and is in its key if it has one.
        self.tables = {}
        self.definitions = []
        for name in (f"{prefix}_t{number}" for number in range(random.randrange(2, 5))):
            kinds = ["int", "int", *random.choices(KINDS, k=random.randrange(1, 5))]
            self.tables[name] = [Column(f"c{index}" if index else "id", kind) for index, kind in enumerate(kinds)]
            parts = [f"{column.sql} {random.choice(TYPES[column.kind])}" for column in self.tables[name]]
            parts += random.choice([[], ["PRIMARY KEY (id)"], ["PRIMARY KEY (id)"]])
            self.definitions.append(f"CREATE TABLE {name} ({', '.join(parts)})")

    def value(self, column):
        if column.sql == "id":
            return str(self.random.randrange(KEYS))
        return "NULL" if self.random.random() < 0.2 else literal(self.random, column.kind)

    def insert(self, table, count):
        rows = (f"({', '.join(map(self.value, self.tables[table]))})" for _ in range(count))
        return f"INSERT INTO {table} VALUES {', '.join(rows)} ON CONFLICT DO NOTHING"

    def change(self, table):
        """Inserts, updates or deletes a few rows, and now and then all."""
        random = self.random
        where = "true" if random.random() < 0.1 else f"id % {random.randrange(2, 6)} = {random.randrange(2)}"
        column = random.choice(self.tables[table][1:])
        return random.choice(
            [
                self.insert(table, random.randrange(1, 5)),
                self.insert(table, random.randrange(1, 5)),
                f"UPDATE {table} SET {column.sql} = {self.value(column)} WHERE {where}",
                f"DELETE FROM {table} WHERE {where}",
            ]
        )
