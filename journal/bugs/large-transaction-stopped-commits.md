# A large transaction or a TRUNCATE upstream stopped all commits

- **Showed as.** One `INSERT` of 2M rows in PostgreSQL, or the truncation of 4M, left unrelated views over 5 s stale.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** The only way to show a transaction of many epochs whole was to commit none of them. A truncation deleted its table's rows in the same way.
- **Fix.** Its parts are [staged](../sources.md#staging) while commits go on, and the batch with the offsets moves them into the tables. A truncation
  of more than a few thousand rows swaps runs. In both cases only the tables' own readers trail. Sources can no longer hold commits.
- **Also checked.** Rows that a transaction changes again, truncations inside it, several tables, a table that is dropped meanwhile, and a kill or a drain
  in its middle. A second copy already let commits go on. Before it appears, a transaction waits for up to a minute for views that trail from the last.
  The parts behind a truncation were at first not tried for damage before they were admitted, and then ended one generation after another. Now their table stops.
- **Cost.** Such a table's views trail, where they used to stay level and hold up all others. Large transactions in a row take two commits each. A join or a drain no longer waits for the transaction, which is
  then read again. `Replay` and `Frame` have a new field, and `Command::HoldForSource` is gone.
- **Tests.** `test_a_large_transaction_upstream_leaves_unrelated_views_fresh`, `test_a_truncation_upstream_leaves_unrelated_views_fresh`,
  `test_large_transactions_change_rows_that_they_have_staged_and_one_outlasts_a_dropped_table`,
  `test_a_large_transaction_that_truncates_a_damaged_table_costs_no_recovery`, `staged_writes_appear_whole_with_their_release_and_a_recovery_forgets_them`.
