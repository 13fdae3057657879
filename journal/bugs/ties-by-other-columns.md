# A view and its recomputation broke a window's ties by other columns

- **Showed as.** `VERIFY` gave rows for a right view, and a block that computed a trailing view got other places from `row_number` than the view has.
- **Found by.** A tester of the core.
- **Cause.** Ties go by the columns that are needed above the window, and a view is bound otherwise than a read. In the read, `now()` was a literal, which folded a branch and its column away. In the view, a correlation by an expression
  was lifted over the window, with the column that it reads.
- **Fix.** In a read that stands for a view, `now()` isn't folded (`Scalar::unfolded`). A lifted expression is computed beneath the window (`rel/lift.rs`).
  A tester of the fix found that `now() - interval '1 day'` then counted as a value that can fail, and was tested too late: false errors, and all pairs of a join. So it is computed at once, and stays unfolded.
  Such a read also turns `now() - at < ...` into a cutoff, as the view does.
- **A second cause.** A view computes a comparison with `now()` or a subquery once, so if it has the same one beneath a window and above it, it needs a column less. Computing it twice was tried, and cured that. But `GROUP BY` and `DISTINCT ON`
  then no longer knew their own expressions, and ordinary views were refused, so it was undone. Now a comparison's operands count as needed wherever its result is (`add_compared`).
  Storing each view's tie-breaking columns would also serve views from before this fix, but a read that is bound anew has other ids, and `VERIFY` would take part of the plan on trust.
- **Cost.** Such reads can't narrow a scan by `now()`, which was not measured.
- **Tests.** `test_a_view_and_its_query_break_ties_by_the_same_columns`, `test_a_subquery_for_recent_rows_raises_no_error_of_an_old_one`, `test_verify_picks_recent_rows_before_it_pairs_them`.
