# A view and its query tested different rows against `now()`

- **Showed as.** Over a subquery with a join, `at + 100 / miles * interval '1 day' < now()` failed as a query, while the view had rows. `VERIFY` said that they differ, and `SHOW FAILING ROWS` listed rows of a readable view.
  The reverse showed once it was looked for: `at > now() AND 100 / miles > 0` failed the view on an old row, and those two statements found nothing wrong in the query.
- **Found by.** A tester, a model.
- **Cause.** In a read the time is a constant, so the test is pushed to its table. In a view it stays above the join that brings the time.
- **Fix.** A view checks a test that can fail as early as the read does (`sql/rel/clock_tests.rs`). If the failure doesn't depend on the time, a copy without the clock does that, and the view's state is as before.
  If it does, the tests move and the clock follows. In the reads that stand for a view, a test of the clock guards only what it guards in the view.
- **Not chosen.** Moving every test of the clock to where the read has it. A test of a group's key would then keep all rows in order of time, and not just the groups.
  So a view may still give an error on a row that a read drops by its time first, which SQL leaves open. It names the row, and `VERIFY` agrees.
- **Also checked.** `OR`, `BETWEEN`, ages, `current_date` as a value, the condition of an outer join, and plain views. A tester, a model, found that the first fix left out subqueries with a test of the clock of their own, and `DISTINCT`; and that in a correlated subquery such a test failed the view on rows that match no outer row.
- **Still open.** A further tester found that a nested test of the clock in the `ON` of a `LEFT JOIN` still hides the error.
- **Cost.** Such a value is computed twice. An upgrade builds the views again that have a test which can fail above the clock; one whose query fails is then unreadable too.
- **Tests.** `test_a_view_that_compares_with_now_fails_when_its_query_does`, `test_verify_has_the_clock_guard_only_what_it_guards_in_the_view`.
