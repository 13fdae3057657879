# `serial` repeated or skipped numbers after `ROLLBACK TO`

- **Showed as.** A number was given twice; a new table began at 3.
- **Found by.** A tester, a model.
- **Cause.** A transaction's private counters outlived the `CREATE TABLE` or `RESTART IDENTITY` that had begun them.
- **Fix.** Before each statement, only the counters that the draft has begun are kept (`Serials::keep_only`).
- **Also checked.** The keys that were given by hand go with their counter. `Held::sources` and `Held::predicates` grow only outside blocks, so no
  savepoint can undo them.
- **Tests.** `test_a_restart_that_was_rolled_back_gives_no_number_twice`, `test_a_new_table_does_not_inherit_the_counter_of_one_that_was_rolled_back`.
