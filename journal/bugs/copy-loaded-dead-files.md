# `COPY` loaded the dead files of Delta Lake and Iceberg tables

- **Showed as.** A Delta table with 2 live rows loaded as 8, and deleted rows came back. So it was with an Iceberg table's `data/`.
- **Found by.** An independent tester, a model.
- **Cause.** A folder's load skips names that begin with `_` or `.`, and so the very log that says which files are live.
- **Fix.** No file is loaded from beneath a folder with a marker of Delta Lake, Iceberg or Hudi, whichever path or link leads to it.
- **Cost.** In a bucket, the load's own listing shows the markers beneath the path. Each folder above it, up to `--external`, takes three listings of one page, all at once.
- **What can't be seen.** If `--external` lies within a table, the marker is out of reach. Hudi marks its partitions too. For the others, a root named `data` or like a partition is refused if its files are named as those formats' are,
  which also refuses a plain partition of Spark's until `--external` is widened. Parquet's footers don't help there: Spark writes the same with and without Delta, and an exported snapshot may keep Iceberg's field ids.
- **Tests.** `tests/loading/test_lakes.py`. Its Delta tables are written by `deltalake`; those of Iceberg and Hudi are only laid out as their specifications say.
- **Files outside the table's folder,** where Iceberg's `write.data.path` puts them, have no marker above them. pyiceberg 0.12 and DuckDB 1.5 were seen to write field ids, a UUID in the name, and nothing else of Iceberg's;
  Java's writer adds `iceberg.schema`, by its source. Either is now refused, unless the statement says `PLAIN_FILES`. Field ids alone would also have refused plain files, as DuckDB's `FIELD_IDS` and Protobuf's writer make them.
