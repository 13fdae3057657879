# A test failed on a row that a `MATERIALIZED` query had left out

- **Showed as.** `WITH s AS MATERIALIZED (... WHERE at > now() - interval '1 day') SELECT ... WHERE ref::int > 0` gave `22P02` as a view, from an old row. So did a subquery with `OFFSET 0`.
- **Found by.** A tester of other fixes.
- **Cause.** Both of PostgreSQL's fences were ignored. A comparison with `now()` or a subquery is a join here, and the outer test went down beneath it.
- **Fix.** Both put up the fence that [a trailing view's query](errors-of-a-trailing-view.md) has. A query that reads an outer one's columns, or that has an order, is left as it was.
- **Cost.** Joins aren't reordered across a fence. As in PostgreSQL, a `MATERIALIZED` query now raises the errors of columns that nobody reads.
- **Tests.** `test_a_query_raises_no_error_of_a_row_that_was_left_out_behind_a_fence`, `test_a_fence_changes_no_rows`.
