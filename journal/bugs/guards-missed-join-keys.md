# `CASE` didn't guard the joins within a subquery

- **Showed as.** An error from a subquery that no row reaches, if what failed was the key of a join, a test of a full join, or in a view a
  comparison with a further subquery.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** A guard holds a test back by making it read the guard's column. Keys were exempt, as they would no longer have been keys, and a
  comparison's bound must have one row.
- **Fix.** A key that can fail reads copies of its columns, which are computed from rows that are there only while some row reaches the
  subquery (`gate_joins` in `sql/rel/guard.rs`). A bound is NULL meanwhile, or if the guard is correlated is compared row by row. A subquery
  of one side of an outer join is computed only while a row of the other side passes its guard (`guard_across`).
- **Also checked.** Filters, lists, groups, windows, sorts, set operations and `unnest` were guarded already. Two references to a `WITH`
  query do break its ties alike. Outer joins' pairs, long chains and `random()` have [their own entry](guards-by-pairs-and-in-chains.md).
- **Cost.** One more copy of the outer query for each input with such a key, in a guarded subquery, and of one side of an outer join for
  each subquery of the other that it guards. A view gets `0A000` for guarded arithmetic on `now()` that is out of range.
- **Tests.** The end of `cases/guards.txt`; `test_one_side_of_an_outer_join_guards_a_subquery_of_the_other`;
  `test_all_references_to_a_with_query_break_its_ties_alike`.
