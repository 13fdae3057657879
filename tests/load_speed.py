"""Measures `COPY` from files: `SEAMLINE=target/release/seamline python tests/load_speed.py [millions of rows]`."""

import os
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from harness import Cluster
from harness.staleness import Pulse

TYPES = {"int64": "bigint", "double": "float8", "string": "text", "timestamp[us]": "timestamp"}


def made_up(first, count, is_wide):
    """Rows of 4 columns or of 20. A few accounts are far busier than the rest."""

    def below(limit, skew=1):
        return pc.cast(pc.floor(pc.multiply(pc.power(pc.random(count), skew), limit)), pa.int64())

    ids = pa.array(range(first, first + count))
    at = pc.add(pc.multiply(ids, 1000), 1_777_636_800_000_000).cast(pa.timestamp("us"))
    columns = {"id": ids, "account": below(1e6, 4), "amount": below(1e4), "at": at}
    for n in range(4 * is_wide):
        columns |= {f"n{n}": below(1e9), f"x{n}": pc.random(count)}
        columns |= {f"kind{n}": below(50, 2).cast(pa.string()), f"code{n}": below(1e15).cast(pa.string())}
    return pa.table(columns)


def processor_seconds(cluster):
    stats = [Path(f"/proc/{node.pid}/stat").read_text().rsplit(")")[-1].split() for node in cluster.nodes]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def measure(folder, format, key, months):
    """Loads each month into one table, while another table's view is watched."""
    flags = {"workers": 2, "memory": "512MiB", "partitions": 1024, "barrier_interval": "250ms"}
    with Cluster(external=folder, **flags) as cluster:
        columns = ", ".join(f"{field.name} {TYPES[str(field.type)]}" for field in months[0].schema)
        cluster.sql(f"CREATE TABLE t ({columns}{', PRIMARY KEY (id)' * key})")
        pulse, path = Pulse(cluster), f"{folder}/month"
        for number, month in enumerate(months):
            if format == "csv":
                pyarrow.csv.write_csv(month, path, pyarrow.csv.WriteOptions(include_header=False))
            else:
                pyarrow.parquet.write_table(month, path, row_group_size=122_880)
            pulse.peak, began, before = 0, time.monotonic(), processor_seconds(cluster)
            cluster.sql(f"COPY t FROM '{path}' (FORMAT {format})")
            seconds, spent = time.monotonic() - began, processor_seconds(cluster) - before
            print(
                f"{format=} columns={month.num_columns} {key=} month={number} rows={len(month)} {seconds=:.1f}", end=" "
            )
            print(f"rows_per_core_second={len(month) / spent:.0f} staleness_s={pulse.peak:.1f}", flush=True)
        expected = sum(map(len, months)), sum(pc.sum(month["amount"]).as_py() for month in months)
        assert cluster.sql("SELECT count(*), sum(amount) FROM t") == [expected]


if __name__ == "__main__":
    for is_wide in False, True:
        count = int(float([*sys.argv, 10][1]) * 1e6) // (5 if is_wide else 1)
        months = [made_up(month * count, count, is_wide) for month in range(2)]
        for format, key in ("parquet", False), ("parquet", True), ("csv", True):
            with tempfile.TemporaryDirectory() as folder:
                measure(folder, format, key, months if key else months[:1])
