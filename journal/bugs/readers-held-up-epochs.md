# Many readers made every view late, and slow ones stopped all backfills

- **Showed as.** 250 clients with one half-second `SELECT` each left a view over 5 s stale. As many slow `SELECT`s as a worker has threads
  kept trailing views from catching up, and new ones from being built.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Pages of reads ran on the epochs' threads, and large or costly ones on the backfills'. They took their turns at the bucket too.
- **Fix.** Short reads and long ones each have their own threads (`Host::reading`, `Host::long_reading`) and their own turns at the store. A first
  page or a read of a few keys still doesn't queue, but now only for a few milliseconds of work.
- **Also checked.** The planner's samples and the estimates of `EXPLAIN` also ran on the epochs' threads, and have moved. Slow reads still hold up
  other long reads.
- **Cost.** Twice `--threads` more threads, and up to 1/16 of `--memory` more in flight from the store. Short reads now compete with epochs for
  cores through the kernel.
- **Tests.** `test_many_readers_cost_no_freshness`, `test_slow_reads_keep_no_view_from_catching_up_or_being_built`.
