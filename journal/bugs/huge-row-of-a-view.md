# One row of a view could be larger than memory

- **Showed as.** A view with many large values took a worker to gigabytes for one row, and again after each restart.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Each value was limited to 64 MiB, but nothing added them up, and a view's memory was counted only once its rows were made.
- **Fix.** [Filters and projections are measured as they run](../row-sizes.md). A batch that takes too much is halved, and a single row fails its view.
- **Also checked.** Batches too small to be sampled, the sample itself, and the conditions of filters and joins. Window functions are not measured yet.
- **Cost.** A view fails with `53000` if one row takes over an eighth of `--memory` to compute, beyond four times the row that it is computed from.
- **Tests.** `test_many_large_values_in_one_row_of_a_view_stay_within_memory`, `test_a_view_whose_one_row_is_larger_than_memory_fails_alone`, `test_a_few_rows_with_many_large_values_are_computed_in_parts`.
