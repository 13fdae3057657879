"""A column `"T"` is not filled from data's `t`, if its table has a `t` too."""

import pyarrow as pa
import pyarrow.parquet as pq


def test_a_listed_column_does_not_get_the_values_of_its_namesake(launch, folder):
    cluster = launch(workers=1, external=folder)
    cluster.sql('CREATE TABLE readings (id int, t int, "T" int)')
    (folder / "json").write_text('{"id": 1, "t": 5}\n{"id": 2, "T": 20}\n')
    files = {"parquet/a": {"id": [1], "t": [5]}, "parquet/b": {"id": [2], "T": [20]}}
    files |= {"folders/t=5/a": {"id": [1]}, "folders/T=20/t=5/b": {"id": [2]}}
    for name, columns in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns), folder / f"{name}.parquet")
    for path, format in [("json", "json"), ("parquet", "parquet"), ("folders", "parquet")]:
        cluster.sql("TRUNCATE readings", f"""COPY readings (id, "T") FROM '{folder}/{path}' (FORMAT {format})""")
        assert cluster.sql('SELECT id, "T" FROM readings ORDER BY id') == [(1, None), (2, 20)], path
