# A subquery in a list after `IN` changed how the other items were compared

- **Showed as.** For a `real`, `r IN (0.1, (SELECT max(r) FROM t))` missed the row with 0.1, and `NOT IN` had it. So with an outer query's column or `count(*)` in the subquery's place.
- **Found by.** A tester of another fix.
- **Cause.** Several constants in such a list take one type with the left side. A constant was whatever read no column, and the binder has a column for each subquery and aggregate. In PostgreSQL it is
  whatever names no column of its own `SELECT`.
- **Fix.** `in_list` goes by the names that an item has looked up, as aggregates do to find their query. A window's `PARTITION BY` and `ORDER BY` don't count.
- **Also checked.** `name`; an item that names a column and is folded to a constant; a subquery that is a key of `GROUP BY`, which counts as a column even if it is uncorrelated.
- **Cost.** None.
- **Tests.** `test_whatever_names_no_column_of_its_query_is_a_constant_after_in`.
