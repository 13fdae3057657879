"""Tables with few distinct values and many NULLs, so that rows meet, tie and repeat. Most are small."""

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
#: How many values of `id` a table has, and about how many rows.
SIZES = [12] * 5 + [60, 60, 500]
#: The lengths of wide texts, which differ only in their last character.
WIDTHS = [70, 70, 3000, 30000]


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
        self.size = random.choice(SIZES)
        #: The (table, column) pairs that hold wide texts too, and those with many distinct integers.
        self.wide, self.diverse = set(), set()
        for name in (f"{prefix}_t{number}" for number in range(random.randrange(2, 5))):
            kinds = ["int", "int", *random.choices(KINDS, k=random.randrange(1, 5))]
            self.tables[name] = [Column(f"c{index}" if index else "id", kind) for index, kind in enumerate(kinds)]
            types = {column.sql: random.choice(TYPES[column.kind]) for column in self.tables[name]}
            self.wide |= {(name, column) for column, ty in types.items() if ty == "text" and random.random() < 0.4}
            self.diverse |= {(name, column) for column, ty in types.items() if "int" in ty and random.random() < 0.6}
            parts = [f"{column} {ty}" for column, ty in types.items()]
            parts += random.choice([[], ["PRIMARY KEY (id)"], ["PRIMARY KEY (id)"]])
            self.definitions.append(f"CREATE TABLE {name} ({', '.join(parts)})")

    def value(self, table, column):
        random = self.random
        if column.sql == "id":
            return str(random.randrange(self.size))
        if random.random() < 0.2:
            return "NULL"
        if (table, column.sql) in self.wide and random.random() < 3 / self.size:
            return f"repeat('w', {random.choice(WIDTHS)}) || '{random.choice('ab')}'"
        if (table, column.sql) in self.diverse:
            return f"({random.randrange(-1, self.size // 3 + 1)})"
        return literal(random, column.kind)

    def insert(self, table, count):
        rows = (f"({', '.join(self.value(table, column) for column in self.tables[table])})" for _ in range(count))
        return f"INSERT INTO {table} VALUES {', '.join(rows)} ON CONFLICT DO NOTHING"

    def change(self, table):
        """Inserts, updates or deletes a few rows, and now and then all."""
        random = self.random
        modulus = random.randrange(2, random.choice([6, self.size // 2]))
        where = "true" if random.random() < 0.1 else f"id % {modulus} = {random.randrange(2)}"
        column = random.choice(self.tables[table][1:])
        return random.choice(
            [
                self.insert(table, random.randrange(1, 5)),
                self.insert(table, random.randrange(1, 5)),
                f"UPDATE {table} SET {column.sql} = {self.value(table, column)} WHERE {where}",
                f"DELETE FROM {table} WHERE {where}",
            ]
        )
