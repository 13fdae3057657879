# `(SELECT ... LIMIT 2) OFFSET 1` gave other rows

- **Showed as.** A query that limited before it sorted or skipped.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Clauses after a parenthesis were applied to the result. In PostgreSQL they are the inner query's own.
- **Fix.** They are gathered through all parentheses before any is bound (`Clauses` in `sql/bind/query/mod.rs`).
- **Also checked.** `WITH`, `FETCH`, set operations, subqueries, and an `ORDER BY` of columns that the list lacks. `OVER (w)` dropped the
  frame of `w`, and is now `42P20`, as are two windows with one name.
- **Cost.** A clause that is given twice is `42601`, as in PostgreSQL.
- **Tests.** `test_clauses_after_a_query_in_parentheses_are_its_own`; `cases/syntax.txt`.
