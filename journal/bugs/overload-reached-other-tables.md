# One table's overload shed another's views, and had tiny views refused

- **Showed as.** A burst of 12 s left a cheap view of another table 29 s stale. Beside a stream that was 1.6 times too fast, a view of 1,000 idle rows got `53000`. Both came with [the fix of hidden overloads](backpressure-hid-an-overload.md), and were never released.
- **Found by.** A tester of that fix, a model.
- **Cause.** A claimed rate displaced the youngest of all views. A new view's steps were queued strictly behind those of the shed views, and an unfinished scan was reason enough to refuse it.
- **Fix.** A claim displaces only its table's readers (`control/load`). Behind shed views, a new one takes turns (`dataflow/runtime/scheduler.rs`). It is refused early only if it is behind a busy table.
- **Also checked.** A tiny view with a rate limit, one of a trickle, and one of 300,000 idle rows.
- **Cost.** A large view of an idle table waits out its 50 s.
- **Tests.** `test_a_load_that_never_fitted_sheds_no_view_of_another_table`, `test_a_load_that_never_fitted_sheds_the_youngest_views_and_has_a_new_one_refused_at_once`.
