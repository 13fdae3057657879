# A view that repeats an expression broke when its table was renamed

- **Showed as.** `42P01` from `SELECT live.orders.id FROM live.orders ORDER BY live.orders.id`, or from a view that repeats a subquery in
  `ORDER BY`, `GROUP BY` or `HAVING`, after a rename. Once another table took the old name, the repeat read that one.
- **Found by.** Not recorded.
- **Cause.** A view learns where its text names relations while it is bound. Since [keys go by their words](grouping-keys.md), an
  expression with the words of a key or of an item of the list was not bound.
- **Fix.** While a view is defined, such a repeat is bound for its names, and the rest of the result is dropped (`refer_by_repeat`).
- **Also checked.** `DISTINCT ON`, `regclass` strings, `TUMBLE` and `HOP` of namesakes in two schemas, windows, and `WITH` queries with a
  table's name. A named window that nothing uses is never bound, before a rename or after.
- **Cost.** None.
- **Tests.** `test_an_expression_that_a_view_repeats_follows_a_rename_each_time`.
