# A followed table kept deleted rows where PostgreSQL logs a default as NULL

- **Showed as.** On 15.3, a table with `REPLICA IDENTITY FULL` had once been given a column with a default. Its older rows stayed here after they were updated or deleted, and the source said `running`.
- **Found by.** A tester of clients and connectors.
- **Cause.** Such rows take the value from the catalog, and the server sends NULL instead: 15.5 and 16.1 do, and 14.11, 15.6 and 16.2 don't. The deletion then named a row that isn't there, or another one.
- **Fix.** On those releases a shape has the stored defaults. An old row's NULL becomes the default if the table has no NULL in that column, and otherwise the table is copied again. [The options](../sources.md#values-that-the-log-leaves-out).
- **Also checked.** A key that has such a column. A rewrite that clears the default while its rows are still in the log. A trigger that returns `OLD`, which gives the *new* row that NULL under any identity.
- **Found by a tester of this fix.** A regression: any `BEFORE UPDATE` trigger counted, so a table with the usual one for `updated_at` was copied without end. Now one counts only if its function may return `OLD`: PL/pgSQL that names it
  other than for a field, a comparison, a conversion or a deletion, or C that isn't known. And a key's default was lost if the identity was `FULL` only between two checks; a key's is now kept under any identity.
  The next tester found that `OLD.*` had passed for a field; it no longer does. The one after found that a function named like `keep_row` passed for `ROW`, and that a trigger that only logs `OLD.*` now counted. The first is mended. A cure for the second hid a `RETURN OLD` behind a comment, and was undone.
- **Left open at first.** A trigger that returns `OLD`, and comes and goes between two checks, isn't seen. One that only might still puts each updated NULL in doubt. To look the row up upstream settles nothing once it has changed again;
  only the stored row could, which the connector doesn't have. Neither was built.
- **Tried, and undone.** A table's first trigger sets `relhastriggers`, which outlasts it. So a table with that flag and no trigger was taken to have had one that returns `OLD`. That gave the right rows in the plain case. They stayed wrong if the table had any other trigger,
  as for a foreign key, or was analyzed before the check, which clears the flag. And a table whose last foreign key had been dropped was copied again and again as NULLs were written.
- **Cost.** Only on those releases: a scan of the column at each session if the table has no key, and a second copy for each NULL in doubt, which on a busy table may be one after another. The reason says how to end that.
  Everywhere, the digest reads `pg_trigger` and those functions' rows too, and a link's stored JSON has one more field.
- **Later.** All of that was deleted. On those releases a column with a stored default is refused, and the error names `VACUUM FULL` and the upgrade.
- **Tests.** `test_a_column_whose_default_would_be_logged_as_null_is_refused_until_the_table_is_rewritten`, `test_a_followed_table_never_takes_a_default_that_is_logged_as_null`. They imitate the defect on any release.
