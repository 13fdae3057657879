# Rows that were loaded into an unlogged partition never arrived

- **Showed as.** A partition was made unlogged, loaded and made logged again between two checks. The table lacked those rows for good, and
  said `running`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A new file counted as harmless unless a column had been altered too.
- **Fix.** A partition whose file is not its first or its known one has the table copied again, unless it has kept its TOAST table, or that
  file provably came from `TRUNCATE`. In that last case the rows may be missing until the truncation, so the log up to it is admitted at once.
- **Also checked.** A new partition, a truncation before the load, and a deletion that a later `CLUSTER` covers. PostgreSQL refuses to make
  a published plain table unlogged. A partition that is attached and dropped between two checks has [its own entry](partition-came-and-went.md).
- **Cost.** A rewriting `ALTER` of a partitioned table costs a second copy: the catalog is the same whether or not `SET UNLOGGED` and `SET
  LOGGED` came before it. So do `VACUUM FULL` and `CLUSTER` of a partition without a TOAST table. A backlog with a `TRUNCATE` of such a
  partition holds commits as one large transaction does. Links' stored form changed.
- **Tests.** `test_rows_loaded_into_a_partition_while_it_was_unlogged_arrive`,
  `test_a_partition_with_a_toast_table_is_vacuumed_without_a_second_copy`, `test_no_epoch_of_a_backlog_lacks_rows_that_were_removed_later`.
