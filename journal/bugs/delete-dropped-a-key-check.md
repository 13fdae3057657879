# The check that a key is free depended on the path

- **Showed as.** For a user without `UPDATE`, `INSERT` of a taken key and then `DELETE` committed, and the old row stayed. A large `INSERT` merged its own repeated keys. A full block's `INSERT` of a serial and a given key always got `40001`.
- **Found by.** A tester of transactions, a model.
- **Cause.** The check was a flag on the resulting row. A deletion dropped it, a load stripped it, and a staging table had one flag for all its rows.
- **Fix.** The statement itself looks its keys up, and the flag stays on a deletion. A load keeps it, and has a staging table for each kind of key.
- **Also checked.** `TRUNCATE`, bulk deletions, spills, `COPY` from files, and a key that another session takes before the commit.
- **Cost.** Such a user's inserts in a transaction cost a lookup. A key that repeats one of an earlier statement is still reported only by a later read or the commit, and not at all if the table is truncated first, which leaves neither row.
- **Tests.** `test_no_later_statement_hides_that_a_key_was_taken`, `test_a_key_must_stay_free_although_its_row_is_deleted_again`, `test_an_insert_of_any_size_may_not_repeat_a_key`, `test_a_block_of_any_size_replaces_a_row_beside_a_new_serial_number`.
