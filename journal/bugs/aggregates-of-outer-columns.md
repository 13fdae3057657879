# An aggregate of an outer query's columns was computed in the subquery

- **Showed as.** A row for each outer row in place of one; or `42803` for a valid query.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Whose aggregate it is was judged from its bound arguments, which show neither `ORDER BY` nor the inside of a subquery, and only
  after the clause had been checked.
- **Fix.** Each scope counts the references to its columns. A call belongs to the innermost one whose count rose while its operands were
  bound (`of_own_rows`).
- **Also checked.** `FILTER`, `WITHIN GROUP`, `t.*` and `GROUPING`.
- **Cost.** These get `0A000`.
- **Tests.** `test_an_aggregate_of_outer_columns_alone_belongs_to_the_outer_query`,
  `test_a_subquery_may_read_an_aggregate_of_its_outer_query`; `cases/groups.txt`.
