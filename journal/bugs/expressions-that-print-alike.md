# Two expressions that print alike were taken for one

- **Showed as.** `SELECT - -a, - -b ... ORDER BY - -b` was sorted by `a`, and with `GROUP BY` one column showed the other's values.
- **Found by.** Not recorded.
- **Cause.** [Keys go by their words](grouping-keys.md), which were read back from the printed syntax tree. That prints two signs as the
  start of a comment, and `'a''b'` as it does `'a''''b'`.
- **Fix.** The signs are kept apart, and literals, names and operators are also compared as the tree has them (`sql/parse/spelling.rs`).
- **Also checked.** Quotes in names, strings with escapes, and `OPERATOR(...)`, which prints as the plain operator and binds otherwise.
- **Cost.** None.
- **Tests.** `test_expressions_that_print_alike_are_not_taken_for_one`.
