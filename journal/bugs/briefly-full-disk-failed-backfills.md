# A disk that was full for a moment failed the backfills

- **Showed as.** `53000`, and the view stayed `failed`.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** One reading of the free space decided.
- **Fix.** What backfills store counts at once, and what others take only after 20 to 40 s (`control/builds/space.rs`).
- **Cost.** None.
- **Tests.** `test_a_disk_that_is_full_for_a_moment_fails_no_backfill`.
