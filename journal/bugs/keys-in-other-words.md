# Subtotals were wrong where two keys were one value in other words

- **Showed as.** With `ROLLUP (id, +id)`, or `NOT id = 1` in the list of `ROLLUP (id, id <> 1)`, a subtotal had a value where PostgreSQL has NULL, or the reverse.
- **Found by.** Not recorded.
- **Cause.** The binder folds `+id` and `(SELECT id)` to `id`, so two keys became one. And PostgreSQL's planner folds `NOT` and `= false` before it looks for keys, which the binder didn't.
- **Fix.** Values are compared in that folded form. Where the answer depends on which words PostgreSQL takes for the same, the query is refused.
- **Also checked.** `NOT` over `AND`, `OR`, `IN`, `BETWEEN` and `IS NULL`; `coalesce(id)`; `substring` beside `substr`. A plain `GROUP BY` is never refused for this.
- **Cost.** `0A000` for grouping sets with one value as two differently written keys.
- **Tests.** `test_keys_that_are_nearly_one_are_blanked_out_as_in_postgres`.
