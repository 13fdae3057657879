# One node that restarted with a newer binary stopped the running cluster

- **Showed as.** Between the steps of an upgrade, a worker restarted and took a read. The old coordinator exited with `0A000`, and all old workers gave `57P03`. A newer binary's backup could not be restored by the old one.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** Whoever passed an entry on decoded it, and encoded it again in its own format: a reader that appends an undecided commit, and a backup.
- **Fix.** Both keep the entry's bytes (`store/log/mirror`, `store/backup`).
- **Also checked.** A leader that restarted with the newer binary claimed the log at once, to the same effect. Now a coordinator that finds an older log, and workers of another release, first watches the store for 10 s for their leader. Waiting for those workers to go would have stopped the upgrade of a copy of their store for ever. `rebuild-log` makes a new entry, and so still writes its own format.
- **Cost.** One more read of the log for each claim. An upgrade waits 10 s if an old worker was left running.
- **Tests.** `tests/storage/test_mixed_releases.py`.
