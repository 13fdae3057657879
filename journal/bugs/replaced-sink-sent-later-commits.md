# A sink's replaced worker sent later commits than its successor

- **Showed as.** A row, a tombstone with an earlier epoch, and the row again, for a key that was never deleted.
- **Found by.** The outside check; reproduced by a tester of the promises, a model.
- **Cause.** The worker that was cut off learnt of new commits through its clients' reads, and sent them. Its successor, at an earlier commit, undid
  them.
- **Fix.** A sink takes only commits of its own generation.
- **Also checked.** Sinks to PostgreSQL share that code.
- **Cost.** None.
- **Tests.** `test_a_worker_that_is_cut_off_sends_no_rows_for_its_successor_to_undo`.
