# A few very wide rows were copied three times at once

- **Showed as.** Seed 2 of the fuzzer of sizes took a worker of 256 MiB to 351, once in many runs.
- **Found by.** CI.
- **Cause.** A view's output of under 48 rows travelled row by row, however wide. Its owner merges all such pieces in one step, which the limits on large changes didn't cover.
  In a run that reached 313 MiB, twelve rows of 4 MB held 223.
- **Fix.** Output of over 256 KiB travels as blocks, which are kept as they are, and merged a page at a time (`dataflow/exchange.rs`).
- **Also fixed.** A stream's digest unpacked a dictionary of strings a second time. Settled totals are now announced to the ledger before they are unpacked.
- **Cost.** More runs in memory until the flush, where rows are wide.
- **Tests.** `test_the_few_very_wide_rows_that_views_make_are_not_all_copied_at_once`: 201 to 207 MiB before, 129 to 143 after.
