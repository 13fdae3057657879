# Backpressure hid an overload, so all views fell behind together

- **Showed as.** Views 18 s stale and falling further behind, with none shed. So it was for any load that began above the capacity, or jumped there.
- **Found by.** Tracing [a rolling restart](../disturbances.md). The load that never fitted was a known issue.
- **Cause.** Views were shed only if a table's steady rate made epochs long, and that rate was easily missing. It stayed behind when a producer got another home. It was lost after eight "long" windows,
  and at a load of 0.7 every window was long, as it spanned two epochs. A stream that had never kept up had none. And epochs of 2 to 2.25 s neither cleared a backlog nor shed a view.
- **Fix.** Rates follow their producers, and long epochs are counted one by one. A stream claims the pace at which it came until it was first held back (`node/worker/inflow.rs`).
  The leader judges an epoch by the rows that were offered, and counts their wait (`control/load`). The youngest views are on trial after any long epoch without a reserve.
- **Also checked.** Floods, on one table and on ten, still make no view trail.
- **Cost.** A bulk load of up to three times what its table's views take now makes the youngest trail, where it used to be pushed back. Nothing at the server [tells the two apart](../disturbances.md#a-load-or-a-flood). The protocol between nodes changed.
- **Tests.** `test_a_load_that_never_fitted_sheds_the_youngest_views_and_has_a_new_one_refused_at_once`, `under_a_load_that_never_fitted_the_oldest_views_are_fresh_and_the_youngest_trail`,
  `a_slowdown_after_a_long_heavy_load_is_no_flood`, and those of `inflow.rs`.
