# A copy never ended on a table with frequent DDL

- **Showed as.** A table that was truncated or altered more often than it takes to read stayed `copying`, and its views gave `55000`.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** A copy gave way to DDL by dropping its only connection, and its snapshot with it.
- **Fix.** One connection keeps the snapshot, and a reader that has given way is followed by another, behind its last row. After a
  truncation the table takes the snapshot's offset, and is ready once the log has brought that truncation.
- **Also checked.** Partitioned tables; a rewrite that looks like a truncation, for which the log has none, so the copy starts over; readers
  of a paused worker, which the next session ends.
- **Cost.** A copy takes four connections instead of two. One that meets a rewrite (`VACUUM FULL`), or a change of its partitions, still
  starts over.
- **Tests.** `test_a_copy_ends_though_ddl_comes_more_often_than_the_table_takes_to_read`,
  `test_a_copy_that_gives_way_halfway_has_each_row_once`.
