# Some functions lost their arguments' collation

- **Showed as.** With `c` in `COLLATE "C"`, `upper(nullif(d, c))` gave `É` for `é`, where PostgreSQL gives `é`. So did `upper(md5(c) || 'é')`.
  Columns in `"C"` and `"C.utf8"` could be compared, where PostgreSQL gives `42P22`.
- **Found by.** A comparison with PostgreSQL 18.
- **Cause.** An expression's collation was read off the calls that compute it. Those need not have the operands that were written:
  `nullif` is a `CASE` whose one result is the first argument, `md5` goes by way of bytes, and `NULL || c` is folded to NULL.
- **Fix.** The binder compares each expression with the operands that it is written with, in one place, and marks it if they
  disagree (`sql/bind/derivation.rs`). Mending `md5` and `nullif` alone would have left the next shorthand open. A conflict gives
  `42P22` where a collation is needed, and `42P21` in a sort key, a group key or a set operation.
- **Also checked.** Every function of text in PostgreSQL's catalog that Seamline has, with each argument in turn in `C`: 332 calls.
- **Cost.** `42P22` comes when a statement is bound, where PostgreSQL raises it at the first row. Stored SQL is still accepted with a
  conflict, and takes `C` as before; that includes a function's body. An upgrade builds the views again that have both a collation
  and a function that goes by letters' case or class.
- **Tests.** `test_every_function_of_text_passes_on_its_arguments_collations`,
  `test_columns_in_two_collations_meet_only_where_postgresql_lets_them`.
