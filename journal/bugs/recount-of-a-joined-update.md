# A large `UPDATE ... FROM` skipped rows

- **Showed as.** Lost increments, for the rows that others had changed before its commit.
- **Found by.** A tester of transactions, a model.
- **Cause.** It is a compare-and-swap whose only guard is its promised count. The recount of bulk statements took that away.
- **Fix.** A statement that comes with a promised count is never recounted (`answer_to_recount`).
- **Also checked.** `DELETE ... USING`, subqueries and small statements that a spill turns into bulk ones take the same path.
- **Cost.** Such a statement now conflicts, and runs again.
- **Tests.** `test_a_large_update_from_another_table_loses_no_increment`.
