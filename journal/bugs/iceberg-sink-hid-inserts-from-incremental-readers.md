# Incremental readers of an Iceberg sink missed inserted rows

- **Found by.** A tester, a model, who read Iceberg's specification and its Java scan against the sink.
- **Showed as.** After 40 inserts of ten rows, pyiceberg's `incremental_append_scan` gave 310 rows, without an error.
- **Cause.** A commit that merged small files put the new rows into the merged file, and was an `overwrite`. Such readers take only `append` snapshots.
- **Fix.** Such a commit has [two snapshots](../iceberg-sink-readers-and-owners.md): a `replace`, and an `append` with just the new rows.
- **Elsewhere.** Each write of all rows hid its new ones in the same way: after a lost file, a long outage, a new column, another program's commit, or for a sink that was created again. Those now keep the new rows apart too.
- **Cost.** Up to a third more snapshots and manifests for a relation that only grows. A write of all rows hashes them, and without the changes also reads the table.
- **Tests.** `test_each_inserted_row_is_read_once_through_compactions_and_kills`, `test_each_inserted_row_is_read_once_when_all_rows_are_written_again`.
