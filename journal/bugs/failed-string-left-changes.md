# A string that failed had removed rows

- **Showed as.** Its `REFRESH TABLE` had run, or its `DELETE` had been committed before a `CREATE INDEX`.
- **Found by.** A tester of the promises, a model.
- **Cause.** A change of a source ran at once, and an index was treated as a view.
- **Fix.** Both are held. The commit waits for the copy or the index. `REFRESH TABLE` of a followed PostgreSQL table still runs at once, as that table
  is to equal its upstream anyway; holding it too broke scripts that then read it.
- **Also checked.** `ALTER TABLE ... SET` takes the same path.
- **Cost.** A string needs a `FLUSH` before it reads a Kafka table that it has refreshed.
- **Tests.** `test_a_string_that_fails_after_a_refresh_has_removed_no_row`, `test_a_string_that_fails_after_a_new_index_has_deleted_nothing`.
