"""TPC-H: its queries, and its tables as the `tpchgen` crate's command makes them."""

import re
import subprocess
from pathlib import Path

import pyarrow as pa
from pyarrow import parquet


def queries_in(name):
    return dict(re.findall(r"^-- (\w+)\n(.*?);", (Path(__file__).parent / f"{name}.sql").read_text(), re.S | re.M))


QUERIES = queries_in("queries")

KEYS = {
    "region": ["r_regionkey"],
    "nation": ["n_nationkey"],
    "supplier": ["s_suppkey"],
    "customer": ["c_custkey"],
    "part": ["p_partkey"],
    "partsupp": ["ps_partkey", "ps_suppkey"],
    "orders": ["o_orderkey"],
    "lineitem": ["l_orderkey", "l_linenumber"],
}

SQL_TYPES = {pa.int32(): "int", pa.int64(): "bigint", pa.date32(): "date", pa.decimal128(15, 2): "numeric(15,2)"}


def generate(scale, folder):
    """Writes a Parquet file for each table, and returns their rows."""
    subprocess.run(["tpchgen-cli", "parquet", "-s", str(scale), "-o", folder], check=True, capture_output=True)
    tables = {name: parquet.read_table(Path(folder) / f"{name}.parquet") for name in KEYS}
    plain = lambda field: (field.name, field.type if field.type in SQL_TYPES else pa.utf8())  # noqa: E731
    return {name: rows.cast(pa.schema(map(plain, rows.schema))) for name, rows in tables.items()}


def columns(rows):
    return {field.name: SQL_TYPES.get(field.type, "text") for field in rows.schema}
