# The columns that a view reads through `TUMBLE` or `HOP` could be dropped under it

- **Showed as.** The `ALTER TABLE` or the replacement succeeded. The view then put rows in a NULL window, lost them, or summed NULLs.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A view's columns in use were those that its expressions name. The time column is no expression, and the others got new
  variables on their way through the call.
- **Fix.** Both count as named. And whatever column a view's plan reads is in use, however the binder came to it.
- **Also checked.** The other ways to name a column: `*`, `USING`, `NATURAL`, `ASOF`, aliased joins, `WITH` and grouping keys. All note it.
- **Cost.** Dropping, renaming or retyping such a column now gets `2BP01`, as for any other in use.
- **Tests.** `test_the_time_column_of_a_window_can_not_be_taken_from_under_its_view`,
  `test_a_view_of_time_windows_uses_just_the_columns_that_it_names`.
