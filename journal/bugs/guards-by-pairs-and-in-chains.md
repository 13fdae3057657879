# `CASE` didn't guard a subquery by an outer join's pairs, or late in a chain

- **Showed as.** An error from a subquery that no row reaches, if its guard depended on which rows an outer join pairs, or read the results of more than three subqueries that guard each other.
- **Found by.** The developer of [a related fix](guards-missed-join-keys.md).
- **Cause.** An outer join's subqueries are computed beside one side, before there are pairs. And a guard copies the subqueries that it reads, with their guards, so chains were cut off.
- **Fix.** A row is first marked with whether it has a partner with which it reaches the subquery (`guard_by_pairs`). Deep in a chain, a guard reads a *stand-in*: a copy that gives NULL in
  place of each error, and so needs no guard of its own. Where the two differ, the query fails anyway. It keeps its original's ids, and so breaks the [ties](../ties.md) of a `LIMIT` or a window alike.
  If all of a join's keys have subqueries, those are joined first, so that the pairs can be found by them (`attach_keys`).
- **Also checked.** Random outer joins and chains, as reads and as views, against PostgreSQL. Two early forms of the fix made working reads far slower: a stand-in that sorts or multiplies rows was computed
  for all rows, and so now has a guard after all, which reads no other such stand-in; and the marks could be joined back by only some of their keys.
- **Refused.** In these the subquery is computed for more rows. Its errors become `0A000`, which says that they may be false (`Reach::is_loose`). Refusing the query outright would stop the many whose subqueries never fail.
  - `random()` in a guard. A guard reads a copy of the outer query, which would draw other numbers. We built a fix for the select list: a window numbered the rows, and each call became a function of that number and a seed.
    The test passed, but both copies must number alike, and so sort all rows by all columns that are read. On rows of 200 bytes, `LIMIT 1` went from 0.06 to 12 s for 1M rows, and from 0.7 to 42 s for 3M; a count went from 0.5 to 22 s, and from
    3.7 to 48 s (a dev build, a busy machine, one run each). That hits every read with `random()` beside a subquery that merely could fail, so it was removed.
  - A chain whose plan would pass 2,500 operators with stand-ins, as each guard has a copy of all before it. 17 simple subqueries can guard another, and 25 can't; fewer if they sort or multiply rows.
- **Cost.** One more join of the two sides for each such guard, and one more copy of a subquery for each later guard that reads it. A plan near the limit of 5,000 operators may now pass it, and so may a read near its limit of memory.
  An uncorrelated stand-in is computed even if no row reaches it.
- **Tests.** `test_a_guard_holds_wherever_it_stands`, `test_the_pairs_of_an_outer_join_guard_a_subquery`, `test_each_of_a_long_chain_of_subqueries_is_reached_by_its_own_rows`,
  `test_any_subquery_late_in_a_chain_guards_the_next`, `test_a_guard_late_in_a_chain_sees_ties_broken_as_the_query_does`, `test_pairs_guard_a_subquery_though_the_joins_only_key_has_another`,
  `test_a_costly_subquery_late_in_a_chain_is_computed_only_for_its_own_rows`, `test_a_guard_by_pairs_does_not_pair_rows_by_its_own_columns_alone`.
