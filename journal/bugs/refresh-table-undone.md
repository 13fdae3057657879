# `REFRESH TABLE` succeeded, but the old table was still followed

- **Showed as.** After a swap by renaming upstream, the table had the old one's rows.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The connector's next check overwrote the new settings with its own. During a copy, the command was skipped.
- **Fix.** A source counts its refreshes, and its connector's commands are bound to that count. A refresh starts any copy over.
- **Also checked.** A first copy; the connector's changes of state and of types; two refreshes at once.
- **Cost.** The stored catalog has the count.
- **Tests.** `test_refresh_table_copies_the_table_that_now_has_the_name`, `test_refresh_table_is_not_ignored_while_the_table_is_being_copied`.
