# Backfills on many threads took a worker past its memory

- **Showed as.** Three backfills on 32 threads took a worker of 256 MiB past 512.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Two steps ran for each thread, each with a fixed share of the memory. Each writer of runs had three pages under way for each thread. And each thread keeps a stack and a heap.
- **Fix.** Steps wait for free memory and have accounts ([the design](../views-in-the-ledger.md)). A writer's pages stay within one flush. A worker has at most one thread for each 32 MiB.
- **Also checked.** Steps that other workers send, and the parts of a split step, wait in the same place.
- **Cost.** `--threads` is lowered on a small worker. At most 8 steps run at once up to 2 GiB, and one more for each 256 MiB above. A view fails with `53000` if one row or group finds no room for half a minute. Speed was not measured.
- **Tests.** `test_backfills_on_many_threads_stay_within_memory`.
