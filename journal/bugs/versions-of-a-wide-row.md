# Replacing one wide row again and again took a worker past its memory

- **Showed as.** A stream of rows of 1 MiB with one key took a worker of 64 MiB to 88 MiB.
- **Found by.** Not recorded.
- **Cause.** Each run has the row's new version and a retraction of the old. To find the row that a write replaces, all versions were unpacked, and only then added up.
- **Fix.** A lookup compares rows of 16 KiB or more in place, and unpacks only those that don't cancel (`store/read/lookup.rs`). The peak is now 58 MiB.
- **Also checked.** Joins and aggregates look rows up through the same code. Merges already cut their pages by bytes.
- **Cost.** None.
- **Tests.** `test_a_producer_is_pushed_back_whichever_worker_its_rows_go_to`, `test_the_versions_of_wide_rows_cancel_exactly`.
