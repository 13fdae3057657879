# A view's window function could build values of any size

- **Showed as.** One row of 150 kB under a running `array_agg` over 5,000 rows took a worker of 256 MiB past 512.
- **Found by.** The developer of [a related fix](huge-row-of-a-view.md).
- **Cause.** Only a window's input was counted. Its values were bounded by the 256 MiB of a column, whatever the memory.
- **Fix.** Functions that repeat or join values announce their size before they build them. They run under a limit, and the copies of their values are asked of the ledger.
- **Also checked.** `first_value`, `min`, `max` and `lag` pick their values in one place, which announces them too.
- **Cost.** A view fails with `53000` if one partition's values are over a quarter of `--memory`, or don't fit with their copies.
- **Tests.** `test_a_window_function_that_copies_a_wide_value_to_every_row_stays_within_memory`.
