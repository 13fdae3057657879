# A copy held up every `CREATE INDEX CONCURRENTLY` in its database

- **Showed as.** During a copy, `CREATE INDEX CONCURRENTLY` on an unrelated table waited until the copy had ended, and so did `DROP INDEX CONCURRENTLY` on the copied one.
- **Found by.** A tester, a model.
- **Cause.** A copy gave way only to those who waited for its lock on a relation. These wait for its transactions to end: the reader's, and that of the connection which keeps the snapshot.
- **Fix.** The reader gives way to them too. The snapshot is handed to a new transaction, which imports and exports it. PostgreSQL lists the transactions that it waits for only once, so the migration goes on, and so does the copy.
- **Rejected.** Giving the snapshot up would start the copy over at each such migration, and a long one might never end.
- **Also checked.** The new index may lack rows of the old snapshot, but a copy scans the heap. If a TOAST table's index is rebuilt and lacks a value, that is an error, and the copy starts over. That case was only read.
- **Cost.** One more small query, four times a second during a copy.
- **Tests.** `test_a_copy_holds_up_no_concurrent_migration_and_keeps_its_snapshot`.
