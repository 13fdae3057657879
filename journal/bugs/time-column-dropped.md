# The time column of a `TUMBLE` or `HOP` could be dropped under its view

- **Showed as.** The `ALTER TABLE` or the replacement succeeded, and the view put rows in a NULL window, or lost them.
- **Cause.** The binder found that column without noting that the view uses it.
- **Fix.** It notes it.
- **Also checked.** The other ways to name a column: expressions, `*`, `USING`, `NATURAL`, aliased joins and grouping keys. All note it.
- **Cost.** Dropping, renaming or retyping it now gets `2BP01`, as for any other column in use.
- **Tests.** `test_the_time_column_of_a_window_can_not_be_taken_from_under_its_view`.
