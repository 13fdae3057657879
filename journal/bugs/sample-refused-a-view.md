# The planner's sample refused a view that fits

- **Showed as.** `53200` at `CREATE`, for a join whose filter computes 50 KB for each row.
- **Found by.** A tester of the core, a model.
- **Cause.** The filter was evaluated on the whole sample at once.
- **Fix.** Samples are evaluated in parts, as a read's batches are.
- **Also checked.** The keys of groups.
- **Cost.** None.
- **Tests.** `test_the_planners_sample_refuses_no_view_that_fits`.
