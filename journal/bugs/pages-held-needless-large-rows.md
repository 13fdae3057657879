# A page held several very large rows to give one

- **Showed as.** While rows of a fourteenth of `--memory` were merged, scans got `53200`, and a worker of 256 MiB took up to 367.
- **Found by.** Not recorded: it was among the known issues.
- **Cause.** A page read three blocks to learn where it ended, and copied a whole row into a key for each comparison. A merge also unpacked and packed each row, and made two more keys of it.
- **Fix.** Among very large rows, segments' bounds decide a page's end before anything is read (`store/read/page.rs`). A row's key is written only as far as the key that it is compared with.
  A block of one such row is stored again as it is.
- **Also checked.** All scans, backfills and merges share the paging. A top N unpacked a row of every block that it had read, and now compares wide rows in place (`store/read/heads.rs`).
- **Cost.** A page searches each large run's list of segments once more.
- **Tests.** `test_a_scan_finds_room_while_very_large_rows_are_merged`, `test_a_crowd_reads_wide_rows_while_views_of_their_one_group_are_built`.
