"""No load turns instants into local times that its table's retention would delete early."""

from datetime import UTC, datetime

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import refused

FORMS = {
    "parquet": ("parquet", lambda rows, path: pq.write_table(rows, path)),
    "int96": ("parquet", lambda rows, path: pq.write_table(rows, path, use_deprecated_int96_timestamps=True)),
    "delta": ("delta", lambda rows, path: deltalake.write_deltalake(path, rows)),
    "delta_partition": ("delta", lambda rows, path: deltalake.write_deltalake(path, rows, partition_by="at")),
}


@pytest.mark.parametrize("type", ["timestamp", "date"])
def test_a_westerly_session_loads_no_instants_into_a_retentions_column(launch, folder, type):
    cluster, now = launch(workers=1, external=folder), datetime.now(UTC)
    cluster.sql(f"""CREATE TABLE t (id int, at {type}, other timestamp)
        WITH (retention = '2 hours', retention_column = 'at', retention_timezone = 'UTC')""")
    instants = pa.array([now], pa.timestamp("us", "UTC"))

    def load(zone, name, format="parquet", columns="id, at"):
        cluster.sql(f"SET TIME ZONE '{zone}'", f"COPY t ({columns}) FROM '{folder}/{name}' (FORMAT {format})")

    for name, (format, write) in FORMS.items():
        write(pa.table({"id": [1], "at": instants}), folder / name)
        with refused("22023", "would be deleted early"):
            load("America/Los_Angeles", name, format)
        load("UTC", name, format)
        load("Asia/Tokyo", name, format)

    # Local times are stored as they come, and other columns take instants.
    pq.write_table(pa.table({"id": [1], "at": [now.replace(tzinfo=None)], "other": instants}), folder / "local")
    load("America/Los_Angeles", "local", columns="id, at, other")
    assert cluster.value("SELECT count(*) FROM t") == 2 * len(FORMS) + 1
