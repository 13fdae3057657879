# One file whose reads hang stopped unrelated views and reads

- **Showed as.** Once a backfill met it, no view on that worker was built or caught up, even after that one was dropped.
- **Found by.** A tester, a model.
- **Cause.** Each read of a file keeps a thread until it ends, and a backfill makes many at once.
- **Fix.** Four reads of one file run at a time, and an abandoned one keeps its turn. A file that is put back gets new turns (`store/bucket/file_reads.rs`).
- **What is left.** Several such files could still take all threads, until [a later fix](many-hung-objects-stopped-backfills.md).
- **Cost.** A task for each read from a folder. Its time was not measured.
- **Tests.** `test_a_file_that_hangs_under_a_backfill_stops_no_other_view`.
