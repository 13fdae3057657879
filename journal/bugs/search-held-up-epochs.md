# The search of a DELETE ran a costly condition inside epochs, and stopped all commits

- **Showed as.** After a `DELETE` on a large table, even one that had ended, one inserted row for which its condition was costly
  stopped all commits for a quarter of an hour. Nothing could be cancelled.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A search tests each epoch's new rows within the epoch, and did so under no budget.
- **Fix.** All searches share a quarter of an edit's budget in each epoch. Rows that are left untested are kept as candidates. The
  statement tests every candidate again under its own budget, and the workers vote on that, so it stays exact.
- **Also checked.** The rows of the statement's own epoch had the same fault, and have such a budget too. The scan runs in the
  background, and stops when its search is dropped. Each edit still has a budget of its own, so those of one epoch add up.
- **Cost.** An edit with a costly condition, beside heavy writes to its table, may get `54000` or `53200` where it used to slow the epochs.
- **Tests.** `test_the_condition_of_a_delete_that_has_ended_holds_up_no_later_epoch`,
  `test_a_costly_test_in_a_delete_of_a_large_table_holds_up_no_commit`, `test_a_row_that_a_search_had_no_time_to_test_is_not_overlooked`.
