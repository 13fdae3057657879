# A view's reader could test the values of hidden rows

- **Showed as.** A test that is large only `WHEN id = 2 AND pay > 73511` got `53200`, or `53000` in a materialized view, just if that hidden row met it. And where a view's own cast failed on a hidden row,
  the reader could narrow its `WHERE` until it knew which row that is, and what it holds.
- **Found by.** A tester, a model. The second was listed in the reference.
- **Cause.** A copy of the reader's test crossed the barrier with its errors caught, but no handler catches a limit. Any test that crossed also decided which rows the view's own expressions met.
- **Fix.** [A stricter barrier](../security-barriers.md#restricted-readers) for whoever may not read the tables beneath.
- **Also checked.** A long constant in a `CASE` and `try_cast` of a growing value count as unable to fail, and so crossed too. So did the reader's values that a view sums before its joins, and the planner's trials on samples.
- **Cost.** For such a reader, tests with regular expressions, `||` or long constants run after the view's joins. If the view has a test or a key that can fail, no key is looked up through it.
  An upgrade builds such readers' materialized views again.
- **Tests.** `test_restricted_readers.py`; `test_a_restricted_readers_view_no_longer_tests_hidden_rows`.
