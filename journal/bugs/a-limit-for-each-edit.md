# Costly updates added up in one epoch, and a random condition scanned its table there

- **Showed as.** Twenty costly `UPDATE`s of one row made every view late. So did a `DELETE` with `random()` in its condition, on 8M rows.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** An epoch ran all waiting edits, each with a limit of its own. A search in the background tested each row again in the epoch, which a volatile condition can't bear, so those had no search.
- **Fix.** An epoch's edits share a second by the wall clock, and the rest are postponed; the next two commits take only cheap ones (`dataflow/write/rest.rs`). A statement with a volatile condition takes its search's word for the
  rows that haven't changed since, and tests only the others (`dataflow/write/search.rs`).
- **Also checked.** `ON CONFLICT` and the deletions of a retention are edits too. Two equal statements don't share one search's draws.
- **Cost.** Costly edits at once take longer in all. `clock_timestamp()` in the condition on a large table is the time of the search.
- **Tests.** In `tests/capacity/test_freshness.py`, those of costly updates, of a cheap one between them, and of deletions at random; `test_a_random_condition_decides_each_row_once_for_each_statement_also_if_the_row_changes_meanwhile`.
