# Rows of an unlogged partition never arrived if it then passed through a tablespace that was dropped

- **Showed as.** [The same loss](move-taken-for-a-truncation.md), if the partition moved back and the server's last tablespace of its own was dropped, all before the next check.
- **Found by.** The test of the earlier fix.
- **Cause.** That fix rested on seeing the tablespace. `reltablespace` is no help, as it is 0 again by then.
- **Fix.** New files prove a `TRUNCATE` only if every index has a later one from the same transaction, and if upstream's statistics count no dropped tablespace.
- **Cost.** A server that has dropped a tablespace has the second copies of one that has any, until its statistics are reset. A `TRUNCATE` also costs one if a new partition, or one without a TOAST table, is altered or indexed before the next check.
- **Left open at first.** A partition that moves in a transaction that also moves or rebuilds all its indexes, as `REINDEX TABLE` does, looks truncated if the statistics are off, late, or reset as by a crash. `relpages` and `reltuples` can't tell, as `ANALYZE` sets them and an emptied partition has none.
- **Tried and undone.** To take no file for proof of a `TRUNCATE`, and so copy again after each one of a partition that is new or has no TOAST table. The lost rows then arrived, with moved indexes and with rebuilt ones.
  But a table that took five seconds to copy, and was truncated and filled every few, started over each time and was still unreadable after two minutes; without the change it is ready in seconds. That is ordinary work, and so the worse bug.
  Not tried: to look for the truncation in the log, where an earlier one would pass for it.
- **Later.** The log [must have the truncation](../partition-boundaries.md#a-truncation-or-an-unlogged-load), which replaced the statistics.
- **Tests.** `test_rows_of_an_unlogged_partition_arrive_though_it_has_been_in_a_tablespace_that_is_gone`.
