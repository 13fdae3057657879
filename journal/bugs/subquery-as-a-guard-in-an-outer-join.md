# A subquery in an outer join's `WHEN` didn't guard one of the other side

- **Showed as.** `22012` for `a LEFT JOIN b ON a.id = b.id AND CASE WHEN a.id IN (SELECT ...) THEN (a subquery on b that can fail) END`, though no pair reached the failure. In a view, `now()` in the `WHEN` did the same.
- **Found by.** A tester of another fix.
- **Cause.** A [guard by pairs](guards-by-pairs-and-in-chains.md) reads only the two sides, and all subqueries were joined to those afterwards. So a condition on one was taken to go either way.
- **Fix.** The subqueries that such guards read are joined in an earlier round (`attach_to_sides`), with guards of their own, and are then columns like any other. There are up to three such rounds, and fewer if the plan would pass 2,500 operators.
- **Also checked.** 692 random outer joins as reads and views, against PostgreSQL and against the program before: 147 more gave its answer, none fewer, and none a wrong row. Many of the 50 that still fail count on a later test of an `AND`, which guards nothing.
- **Refused.** Longer chains, and those whose rounds would make too large a plan, as some of four subqueries do in a view. If one of their subqueries fails, the error is `0A000`.
  We took the test of a chain of six for such a case, wrongly: it failed with `54001`, as the plan without rounds passed 5,000 operators where that with three has 3,022. That one is now the last resort.
- **Cost.** A subquery that such a guard reads is computed once more for each copy of its side. A plan near the limit of 5,000 operators may now pass it.
- **Tests.** `test_a_subquery_of_an_outer_join_guards_another`, `test_a_long_chain_of_guards_holds_across_an_outer_join`.
- **Measured.** 48 random chains that PostgreSQL answers, each as a read and as a view. Before the refusals: 78 right, 10 `54001`, 8 a false `22012`. After: 81 right, 7 `54001`, 8 `0A000`.
