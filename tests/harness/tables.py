"""Tables that can make up their own rows."""

from collections.abc import Callable
from dataclasses import dataclass

import pyarrow as pa

ARROW_TYPES = {
    "boolean": pa.bool_(),
    "int": pa.int32(),
    "bigint": pa.int64(),
    "double precision": pa.float64(),
    "numeric(12,2)": pa.decimal128(12, 2),
    "numeric(15,2)": pa.decimal128(15, 2),
    "text": pa.utf8(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us"),
}


@dataclass
class Table:
    """Its keys are numbered. It starts with the even ones, so that a new key can be put between any two."""

    name: str
    #: The SQL type of each column.
    columns: dict[str, str]
    key: list[str]
    #: How many rows it starts with.
    size: int = 0
    #: From a source of randomness and a key's number, a row with that key.
    row: Callable = None

    def definition(self):
        columns = ", ".join(f"{name} {sql_type}" for name, sql_type in self.columns.items())
        return f"CREATE TABLE {self.name} ({columns}, PRIMARY KEY ({', '.join(self.key)}))"

    def schema(self):
        return pa.schema({name: ARROW_TYPES[sql_type] for name, sql_type in self.columns.items()})

    def key_of(self, row):
        return tuple(row[list(self.columns).index(name)] for name in self.key)
