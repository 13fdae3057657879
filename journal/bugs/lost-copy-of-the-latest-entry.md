# The loss of the newest file in `commits/` stopped a cluster, and the way on lost a write

- **Showed as.** The log and all objects were sound, but each coordinator exited, and `rebuild-log` took the log for another history's. With the log emptied, it
  went back to the entry before, and an acknowledged row was gone.
- **Found by.** A tester of the operator's tools.
- **Cause.** A missing copy is how a log is fenced, so no coordinator may write it again. And a rebuild only ever went by the copies.
- **Fix.** `rebuild-log` goes by the log's latest entry if that has the number after the newest copy, has that copy's commit in its history, is of a term that has
  written to this store (that copy, or the pulse), and has all its objects there. The fence and the wait are as in any rebuild. The coordinator's error names the remedy.
- **Also checked.** A rebuild elsewhere leaves a copy with the old log's number or a higher one, so that log is still refused. An older copy of the store is further behind,
  or lacks the objects, or has no trace of the term. The fence still fails on any copy that has appeared since the rebuild began, also one below its own entry.
- **Left open.** A tester made a copy as `rsync` can, with all objects and without the latest entry. Given that as `--store`, `rebuild-log` takes the original's log, and stops that cluster until it is run there. No row is lost,
  so the older bug is the worse. Asking that the store has a fingerprint at that location was tried, and refused the original too: only sources, sinks and backups give it one.
- **Cost.** It still takes an operator. A store that has lost two or more of its newest copies, or the only one that a rebuild or a restore has just left, or that of a claim without a pulse, is still refused, as an older copy of the store is. No fix for that was tried.
- **Tests.** `test_lost_log.py`: `test_a_store_that_has_lost_its_copy_of_the_logs_latest_entry_keeps_that_commit`, `test_a_copy_of_a_store_that_is_behind_does_not_take_the_log_over`.
  `store/src/log/tests.rs`: `a_log_whose_latest_copy_is_lost_keeps_its_commit`, `no_log_that_is_ahead_is_taken_over_by_a_store_that_it_was_not_written_for`.
