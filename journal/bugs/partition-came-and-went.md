# Epochs lacked the rows of a partition that came and went between two checks

- **Showed as.** While Seamline was down, a partition was attached or created, and later detached or dropped. The epochs of the backlog in between lacked its rows.
- **Found by.** Not recorded.
- **Cause.** Rows from before an `ATTACH` aren't sent, and later ones name a table that no check has seen. The parent's rows in `pg_class`, `pg_attribute`, `pg_index` and `pg_partitioned_table` keep their `xmin`;
  only a `DEFAULT` partition changes the last.
- **Fix.** Upstream's statistics count the rows that are deleted from `pg_inherits`. A partitioned table's shape has that count, and the time when statistics were last reset. When either changes, the log up to its end is
  admitted at once, as after a truncation, so no epoch falls in between. The rows at the end are right as they are, so nothing is copied again.
- **Also checked.** A partition whose rows are in the log; a crash upstream, which resets the count; another table's partition. `pg_stat_reset()` hid the drop until the database's own time of reset was read too.
- **Left open at first.** The fix fails with `track_counts = off`, and if the check comes before the connection has reported the drop: up to ten seconds, or longer if it goes straight on to a long transaction. Before PostgreSQL 15, the count
  is read only when a session starts or the catalog has changed. An event trigger would be exact, but takes a superuser. To admit *every* backlog at once would make a bulk load of each recovery, and still miss what happens within one check; it was not built.
- **Cost.** The count is the whole database's. So where a partitioned table is followed, any dropped partition, and any crash or reset of statistics upstream, has the unread log applied like one transaction. Without a backlog, a row then took 0.3 to 0.9 s to arrive, against 0.2 to 0.6 s
  (20 such tables, a dev build, a busy machine). A link's stored JSON has one more field, which may be absent.
- **Later.** [Boundaries](../partition-boundaries.md) replaced the statistics, and closed that.
- **Tests.** `test_no_epoch_of_a_backlog_lacks_rows_that_were_removed_later`, `test_a_crash_upstream_does_not_hide_a_partition_that_came_and_went`,
  `test_a_reset_of_statistics_does_not_hide_a_partition_that_came_and_went`, `test_another_tables_partition_is_dropped_without_a_second_copy`, `test_a_partition_that_came_and_went_is_noticed_without_statistics`.
