# A bulk statement met rows that its transaction had replaced

- **Showed as.** A large `UPDATE` divided by a zero that an earlier `INSERT` had replaced. After a small `UPDATE` in a block, or 65 deletions in a string, it got `54000`; so did many loads.
- **Found by.** A model, reading the code. The refusals were a known issue.
- **Cause.** The rows that a session holds were always written last.
- **Fix.** A [withdrawal](../ordered-transactions.md#order) checks and deletes their keys first.
- **Also checked.** Savepoints, alterations and tables without a key, by the fuzzer.
- **Cost.** Those rows are not computed again at the commit, so a concurrent update of one is a conflict.
- **Tests.** `test_a_large_update_does_not_meet_a_row_that_its_block_has_replaced`, `test_a_string_deletes_more_rows_than_it_can_hold_in_many_statements`.
