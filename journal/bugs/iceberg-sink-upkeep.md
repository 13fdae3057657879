# An Iceberg sink ignored others' rules for its table's files

Found by a tester before the sink's release, by reading Iceberg's specification and then trying each case.

| showed as | cause | fix |
| --- | --- | --- |
| With `gc.enabled = false`, eight commits deleted 92 files. That property is how a table says that something else shares its files. | It wasn't read. | The sink then expires and deletes nothing. |
| While pyiceberg expired the snapshots, 13 commits left 79 files that nothing needed. | Only the sink's own expiry started a sweep. | A sweep follows any change in the number of expired snapshots. |
| A snapshot of all rows had no `DELETED` entries, and said `deleted-records = 0`. A reader of changes would take each row for a new one. | It never read its parent's manifests. | It lists the parent's files, if a sink has written them and their manifests can be read. |

- **Tests.** `test_files_go_whoever_expires_their_snapshots_unless_the_table_forbids_it`, `test_a_snapshot_of_all_rows_names_the_files_that_it_replaces`.
