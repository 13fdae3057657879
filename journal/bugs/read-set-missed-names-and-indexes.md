# The read set forgot reads at a new index, and missed a swap

- **Showed as.** `SELECT * FROM q; CREATE INDEX ...; TRUNCATE q` removed a row unseen. A string copied one table and emptied another that had just got its name.
- **Found by.** A tester of the fixes, a model.
- **Cause.** Any command that ran at once ended the read set. It also had the ids of what was read, but not the names.
- **Fix.** Only `FLUSH` and a new materialized view end it; an index is held. Each query's binding is checked at the commit.
- **Also checked.** `REFRESH` of a ready view, a replaced plain view, and queries after a definition.
- **Tests.** `test_a_statement_that_could_run_at_once_keeps_the_reads_before_it`, `test_a_name_that_comes_to_mean_other_rows_is_a_conflict`.
