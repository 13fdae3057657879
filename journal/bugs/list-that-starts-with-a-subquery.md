# A list after `IN` couldn't start with a subquery

- **Showed as.** `42601` for `id IN ((SELECT min(id) FROM t), (SELECT max(id) FROM t))`, and for `id IN ((SELECT 1) + 1)`.
- **Found by.** A tester of another fix.
- **Cause.** `sqlparser` first tries to read a query after `IN (`. A subquery in parentheses is one, and it doesn't go back when more follows.
- **Fix.** `parse/grammar.rs` looks at what follows the first parentheses. Unless that continues a query, it puts a mark before them, at which the attempt fails, and which an expression skips.
  To parse `IN` in the dialect instead would have meant copying its left side, however deep that is.
- **Also checked.** Rows, doubled parentheses, casts; `IN ((...) UNION (...))` and `IN ((...) LIMIT 2)` are still queries.
- **Cost.** None.
- **Tests.** `test_a_list_after_in_may_start_with_a_subquery`.
