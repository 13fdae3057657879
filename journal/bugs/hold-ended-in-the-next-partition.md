# A backlog that was applied at once ended where the next unseen partition had come

- **Showed as.** One partition was dropped while a backlog was read. Soon afterwards another came and went. An epoch had the rows that its transaction wrote to other tables, and not the partition's own.
- **Found by.** A tester of another fix.
- **Cause.** [The hold](partition-came-and-went.md) ended at the first commit *past* the place of the check that had begun it, and that can be any later transaction.
- **Fix.** The batch ends at that very place, before the message that passes it. The place is read in the same statement as the shapes, so the catalog there is the one that was checked. What comes later gets the next hold.
  To extend the hold instead would let frequent truncations keep it from ever ending.
- **A second case.** A commit is logged a moment before it is visible, or longer if it waits for a standby. A partition that came in that moment of the check, and went before the next, was still missing from that one epoch.
  Now, if a transaction that the check didn't see has rows of a table that no check knows, the hold is given up for the next check's. Truncations alone don't bring that about.
- **Left open at first.** A table that is attached with its rows in that moment, and gets none afterwards, puts nothing into the log, so that fix doesn't reach it. Any transaction that the check didn't see could be such a one. To give up the hold for each of them
  would, under steady writes, be to extend it; that was not built.
- **Cost.** In the second case, the tables wait until the log has been read past the partition's drop.
- **Later.** [Boundaries](../partition-boundaries.md) closed that, and the same gap for an unlogged load that commits during a check.
- **Tests.** `test_a_backlog_that_is_applied_at_once_does_not_end_where_the_next_partition_has_come`. Its second case used to withhold the drop until an epoch had the backlog, and so ruled out
  waiting for the drop. Now it also goes on once the cluster has given up the silent stream, committed and been read. It still fails without the fix.
