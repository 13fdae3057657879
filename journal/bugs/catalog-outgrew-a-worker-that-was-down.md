# The catalog could outgrow a smaller worker that was down

- **Showed as.** While a worker of 256 MiB was down, definitions were accepted that only the larger ones could hold.
- **Found by.** Not recorded: it was among the known issues.
- **Cause.** The limit went by the workers that were connected.
- **Fix.** The leader remembers the smallest workers, and each commit has them as of its generation's start (`SmallestWorkers` in `core/commit.rs`). One that is lost counts until it is back,
  or the workers together have as much memory as they had with it.
- **Also checked.** A worker that has drained, has never had partitions, or is too small for the catalog already, doesn't count once it has gone. So one that is stopped with `SIGTERM` isn't protected.
  A first version counted any worker that had connected, and a tester, a model, showed that a stray one then stopped all definitions. The error now names the lost worker.
- **Cost.** A commit names the smallest workers. A lost worker that is never replaced keeps the limit where it was.
- **Tests.** `test_the_catalog_stays_small_enough_for_a_worker_that_is_down`, and the three that follow it.
