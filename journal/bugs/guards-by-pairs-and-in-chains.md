# `CASE` didn't guard a subquery by an outer join's pairs, or late in a chain

- **Showed as.** An error from a subquery that no row reaches, if its guard depended on which rows an outer join pairs, or read the results of more than three subqueries that guard each other.
- **Cause.** An outer join's subqueries are computed beside one side, before there are pairs. And a guard copies the subqueries that it reads, with their guards, so chains were cut off.
- **Fix.** A row is first marked with whether it has a partner with which it reaches the subquery (`guard_by_pairs`). Deep in a chain, a guard reads a *stand-in*: a copy that gives NULL in
  place of each error, and so needs no guard of its own. Where the two differ, the query fails anyway.
- **Also checked.** Random outer joins and chains, as reads and as views, against PostgreSQL.
- **Open.** Each gives an error in place of an answer, never a wrong row; `test_a_guard_holds_wherever_it_stands` has the first two.
  - `random()` in a guard. A guard reads a copy of the outer query, which would draw other numbers. To draw the same, it would have to number the rows, in a window over all of them. That
    would turn large reads that work into `53200`, so it was not built.
  - A chain in which the fourth subquery or a later one has a `LIMIT`, a window or an `unnest`, as a stand-in might break ties otherwise; or whose plan would pass 2,500 operators.
  - A guard by pairs where the join's only key has a subquery, as that would form all pairs.
- **Cost.** One more join of the two sides for each such guard, and one more copy of a subquery for each later guard that reads it. A plan near the limit of 5,000 operators may now pass it.
- **Tests.** That one, `test_the_pairs_of_an_outer_join_guard_a_subquery`, `test_each_of_a_long_chain_of_subqueries_is_reached_by_its_own_rows`.
