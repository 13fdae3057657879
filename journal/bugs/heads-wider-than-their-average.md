# A top N asked for room by its average row

- **Showed as.** A `LIMIT 2000` whose best 400 rows had 160 KB each, among 99,000 narrow ones, took a worker of 128 MiB to 243.
- **Found by.** The fuzzer of sizes, with the seed 76304429.
- **Cause.** The size of a group's first rows was estimated from all its rows. They were then unpacked and sorted in a step that can't be stopped.
- **Fix.** That step reserves the real size first (`store/read/heads.rs`). If the ledger refuses, the work counts as overdrawn: the view trails, is tried alone, and only then fails.
- **Also checked.** `min` and `max` read their rows the same way.
- **Cost.** A view whose best rows fitted only beyond `--memory` now fails, and says so.
- **Tests.** `test_a_top_n_whose_best_rows_are_far_wider_than_the_others_stays_within_memory`. The seed itself was not run again.
