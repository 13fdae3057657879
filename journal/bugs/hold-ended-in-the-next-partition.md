# A backlog that was applied at once ended where the next unseen partition had come

- **Showed as.** One partition was dropped while a backlog was read. Soon afterwards another came and went. An epoch had the rows that its transaction wrote to other tables, and not the partition's own.
- **Found by.** A tester of another fix.
- **Cause.** [The hold](partition-came-and-went.md) ended at the first commit *past* the place of the check that had begun it, and that can be any later transaction.
- **Fix.** The batch ends at that very place, before the message that passes it. The place is read in the same statement as the shapes, so the catalog there is the one that was checked. What comes later gets the next hold.
  To extend the hold instead would let frequent truncations keep it from ever ending.
- **Open.** A commit is logged a moment before it is visible, or longer if it waits for a standby. A partition that comes in that moment of the check, and goes before the next, is still missing from that one epoch.
- **Cost.** None.
- **Tests.** `test_a_backlog_that_is_applied_at_once_does_not_end_where_the_next_partition_has_come`. Its second case shows what is open.
