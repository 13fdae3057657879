# A backfill that met many hung objects stopped all others

- **Showed as.** With five files of one table hanging under one backfill, no view on a sound table was built. In a bucket it took more objects.
- **Found by.** A tester, a model.
- **Cause.** Two things that all backfills share ran out. In a folder, four reads of each file took all 15 threads of their pool. Anywhere, the requests kept their lane's 32 turns and its bytes.
- **Fix.** Background work first has a file's first byte read on a thread of no pool (`store/bucket/file_reads.rs`). And it now tells a hang as epochs do, by verdicts of its own, and then waits in a lane for hangs (`store/storage/store.rs`).
- **Failed first.** The lane alone. It mended a bucket, and in a folder no verdict came, as no thread was left to reach one.
- **Still open.** A step that waits keeps its slot, which stands for its memory. Six such views take all slots. The scheduler would have to give such steps up, and begin them again later.
  A file that hangs only after its first byte still takes four threads.
- **Cost.** A short-lived thread whenever background work begins to read an idle file of a folder; its time was not measured. A background read that is silent for a second now makes a hang's small requests. One more reader's bytes can be in flight after a hang.
- **Tests.** `test_many_files_that_hang_under_a_few_backfills_stop_no_other_view`, `test_many_objects_that_hang_in_a_bucket_under_backfills_stop_no_other_view`.
