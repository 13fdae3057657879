# TRUNCATE of a small table with many views stopped all commits

- **Showed as.** After a `TRUNCATE` of 30,000 rows under 900 views, an unrelated view was 11 to 16 s stale. Under 4,000 views nothing committed for over 72 s.
- **Found by.** A tester, a model, on the release's binary.
- **Cause.** All those views trail, and take small steps. Between epochs a worker waited for a barrier or for a step to finish, but looked for the barrier only if no step had. To start one step, its scheduler sorted all unfinished views anew.
  Once that took longer than a step, one had always finished, and the worker never saw the next barrier.
- **Fix.** The worker yields before each pass over its views, and so looks for a barrier (`Dataflow::idle`). One pass puts the views in order once, however many steps it starts, and asks no view again that had none to start (`dataflow/runtime/scheduler`).
- **Where else we looked.** Steps that start during an epoch already let the epoch go first. Three things in an epoch grew with the square of the views, and no longer do: forgetting the graphs of dropped or altered relations, lowering again after each view's move to an index,
  and finding the readers of views that are swapped together.
- **Cost.** None that we measured. The order of steps is the same.
- **Tests.** `test_truncating_a_table_with_2000_views_leaves_an_unrelated_view_fresh` shows the stall only on cores that are not crowded, as steps must finish quickly.
  `a_step_that_has_finished_does_not_keep_a_worker_from_looking_for_a_barrier` needs no clock, and catches the planted mistake `steps_starve_the_barriers`.
