# Rows that were loaded into an unlogged partition never arrived

- **Showed as.** A partition was made unlogged, loaded and made logged again between two checks. The table lacked those rows for good, and
  said `running`.
- **Cause.** A new file counted as harmless unless a column had been altered too.
- **Fix.** A partition whose file is not its first or its known one has the table copied again, unless that file provably came from
  `TRUNCATE`.
- **Also checked.** A new partition, a truncation before the load, and a deletion that a later `CLUSTER` covers. PostgreSQL refuses to make
  a published plain table unlogged.
- **Cost.** `VACUUM FULL`, `CLUSTER` or a rewriting `ALTER` of a partitioned table now costs a second copy, since the catalog can't tell
  them from `SET LOGGED`.
- **Tests.** `test_rows_loaded_into_a_partition_while_it_was_unlogged_arrive`.
