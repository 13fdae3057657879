# Large transactions in a row delayed the other tables of their slot

- **Showed as.** A row of an unrelated followed table waited until a costly view had caught up with the transaction before the last.
- **Found by.** Not recorded; it was a known issue.
- **Cause.** A table takes no second bulk change while its views trail from the first. A slot is one ordered log, so all its tables waited.
- **Fix.** A table that shares its slot is not backpressured. Its views trail alone. If their backlog grows by half meanwhile, that is an overload, and doesn't fail them after ten minutes.
- **Cost.** Such views are not whole again between two large transactions, but only after the last. Their backlog is kept here, and not in the upstream log.
- **Still open.** That breaks the promise that a costly view rejoins or fails within ten minutes. Holding the slot would break its other half, that the view trails alone.
  To keep both, a view would have to be readable at an older epoch as it catches up, which it isn't. `test_a_view_is_whole_at_times_while_large_transactions_keep_coming_through_a_shared_slot` shows it.
- **Tests.** `test_large_transactions_in_a_row_leave_the_other_tables_of_their_slot_fresh`, `further_bulk_changes_through_a_shared_slot_fail_no_view_and_one_that_is_too_costly_still_does`.
