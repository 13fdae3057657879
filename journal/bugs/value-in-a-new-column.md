# A value in a column that was added between two inserts was lost

- **Showed as.** Both inserts of a block or a pipeline succeeded, but the second one's value became the default.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Their rows were concatenated with the first one's columns.
- **Fix.** A block gives all its rows the table's latest columns. A pipeline begins another write when the columns change.
- **Also checked.** A widened column, a `COPY`, and a table that is swapped under a pipeline, whose inserts are now bound again.
- **Cost.** A pipeline keeps its inserts' syntax until they commit, so one of unprepared inserts commits after about 100 kB of SQL.
- **Tests.** `test_a_value_in_a_column_that_was_added_between_two_inserts_is_stored`,
  `test_inserts_that_wait_in_a_pipeline_go_to_the_table_that_has_the_name_by_then`.
