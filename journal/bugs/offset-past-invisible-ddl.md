# A table's offset passed DDL that its rows didn't show

- **Showed as.** Now and then, a table had reached the log's end after `DROP TABLE` of a partition, and still gave that partition's rows for
  up to a second.
- **Found by.** Not recorded.
- **Cause.** A commit is in the log a moment before it is visible. A check waits for the transactions that it was sent, but one that has only
  DDL isn't sent, and a keepalive passed it.
- **Fix.** If a batch ends where the log does, its check first waits for transactions that hold a lock for DDL on a followed table or type.
  If the log is longer, so is any position that a client could read once the DDL is visible.
- **Also checked.** A renamed enum label. PostgreSQL doesn't show whether a transaction is committing, so one that is idle or waits for a
  lock isn't waited for, one that waits for a standby is, and any other for 2 s.
- **Cost.** One more query for each batch. While DDL on a followed table is at work and nothing is logged, the last batch is 2 s late.
- **Tests.** `test_an_offset_does_not_pass_ddl_that_is_logged_but_not_yet_visible`.
