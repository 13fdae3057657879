# A scan of very large rows, during their merge, took a worker past its memory

- **Showed as.** With rows of 10 MB, a worker of 256 MiB took up to 332 if a query read the table while its runs were being merged.
- **Found by.** A test of the suite.
- **Cause.** Each reader held several rows beside the one that it wanted. A page unpacked and sorted its rows just to count them.
  A query's position was as large as a row, and was copied several times. A merge packed up to three such pages at once.
- **Fix.** A query's position is cut to 64 KiB where it can be, and a page with one row from each block is cut by comparing in place (`store/read/page.rs`).
  A page that meets such a row is cut after each run, as a block from every run could get its query `53200`.
  The writer finishes a page of over four segments' size before it reads the next (`store/state/writer.rs`).
- **Also checked.** All scans, backfills, flushes and merges share the paging. A backfill's position is still a whole row.
- **Cost.** Rows of over 8 MiB are merged on one thread.
- **Tests.** `test_rows_far_larger_than_a_segment_are_merged_a_few_at_a_time`, which failed now and then; `a_page_of_very_large_rows_doesnt_take_one_from_every_run`.
