# A sink let a cascade take the receiver's data from rows that stayed

- **Showed as.** A row's key changed, and other rows of the receiving table referred to it by another column, with `ON DELETE CASCADE`. They lost their own columns, and the rows that referred to them.
- **Found by.** A tester of [another fix](sink-destroyed-the-receivers-own-data.md).
- **Cause.** The old row's deletion took them along. The sink found them missing, and inserted them again in the same transaction, as it may in a table with nothing of its own.
- **Fix.** In a table with data of its own, only a row that was missing in the first round may be inserted. Any other has been removed by the transaction itself, which then doesn't commit. The sink is `down`, names the row, and says how to go on.
- **Not chosen.** To update the old row in place, by the column that is referred to, would give one row's data to what may be another. To save and restore the own columns wouldn't bring back other tables' rows. Neither was built.
- **Also checked.** A row that is updated in that epoch; a table without a key, which cascades by a column of its own; a cascade that takes only new rows, which holds up nothing.
- **Cost.** Such a sink is `down` until the foreign key no longer cascades, even if the rows had nothing to lose. When all rows are sent and some must be deleted or updated, the new ones are also noted in a temporary table.
- **Tests.** `test_rows_keep_their_own_columns_when_their_parent_gets_another_key`, `test_a_cascade_that_takes_only_new_rows_and_those_that_go_holds_up_nothing`.
