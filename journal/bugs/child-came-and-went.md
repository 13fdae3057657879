# Epochs lacked the rows of an inheriting child that came and went, or of a partition whose detachment was pending

- **Showed as.** While Seamline was down, a partition was created, filled and then hidden by a `DETACH CONCURRENTLY` that didn't finish. Or a table inherited from a plain one, and was dropped. The backlog's epochs lacked those rows.
- **Found by.** A tester of another fix.
- **Cause.** [That fix](partition-came-and-went.md) counted only rows that are deleted from `pg_inherits`, and only for partitioned tables. A pending detachment updates the row.
- **Fix.** A shape's `departures` also has the versions of the rows in `pg_inherits` that name no member, the count for any table with `relhassubclass`, and a plain table's own version, which changes with that flag.
  So neither a pending detachment nor a table's first child depends on statistics.
- **Also checked.** `ANALYZE`, which clears the flag again; a table that had a child before it was followed.
- **Cost.** After any DDL that changes a plain table's row in `pg_class`, the log that is still unread is applied like one transaction. Without a backlog that is next to nothing. A link's stored JSON always has `departures`.
- **Later.** [Boundaries](../partition-boundaries.md) replaced the statistics.
- **Tests.** `test_no_epoch_of_a_backlog_lacks_the_rows_of_a_partition_whose_detachment_is_pending`, `test_no_epoch_of_a_backlog_lacks_the_rows_of_a_child_that_came_and_went`.
