"""A Parquet file loads although one page of each of its columns doesn't fit in a worker's memory."""

import numpy
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROWS = 140_000


@pytest.mark.parametrize("page_rows", [20_000, ROWS])
def test_many_columns_of_ordinary_pages_load(launch, folder, page_rows):
    """Each of the floats' columns has a dictionary of 1 MiB."""
    cluster, floats = launch(workers=1, memory="256MiB", external=folder), numpy.random.default_rng(1)
    columns = {f"c{it}": numpy.arange(ROWS) + floats.random(ROWS) / 2 for it in range(70)}
    others = {"list": [[id] * (id % 3) for id in range(ROWS)], "word": [f"word {id:020}" for id in range(ROWS)]}
    table = pa.table({"id": range(ROWS), "unused": range(ROWS)} | columns | others)
    pq.write_table(table, file := folder / "wide.parquet", max_rows_per_page=page_rows)
    cluster.sql(
        f"CREATE TABLE t (id int, word text, list int[], {', '.join(f'{name} float8' for name in columns)})",
        f"COPY t FROM '{file}' (FORMAT parquet)",
    )
    file.unlink()
    whole = " AND ".join(f"floor({name}) = id" for name in columns)
    whole += " AND substr(word, 6)::int = id AND cardinality(list) = id % 3 AND coalesce(list[1], id) = id"
    assert cluster.sql(f"SELECT count(*), sum(id) FROM t WHERE {whole}") == [(ROWS, sum(range(ROWS)))]
