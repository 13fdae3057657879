# A `CREATE` heeded no timeout while commits stalled

- **Showed as.** With commits held, `CREATE MATERIALIZED VIEW` with a `statement_timeout` of 1 s gave no answer for the 80 s that they were.
- **Found by.** A tester of the promises.
- **Cause.** The wait for the definition's commit couldn't be interrupted, as there is no id to drop before it.
- **Fix.** An interrupt ends that wait after a minute, with `40003`, as it does the wait for the drop. Likewise for an index, and a table with a source.
- **Cost.** After that answer the view may still come to exist, and is then not dropped.
- **Tests.** `test_backfills.py`: `test_a_create_that_has_timed_out_ends_although_commits_stall`.
