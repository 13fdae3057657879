# A new worker with a slow path to the bucket never got its share

- **Showed as.** It stayed `joining` for as long as the load lasted.
- **Found by.** The developer of [a related fix](partitions-went-to-cold-workers.md).
- **Cause.** Partitions go only to a warm worker, and it could warm only from the bucket, which the owners wrote to faster than it fetched.
- **Fix.** If it lacks as much as 10 s before, it [copies from the owners' caches](../rebalancing.md#a-slow-path-to-the-bucket), and once more as its generation opens (`node/worker/prefetch.rs`).
- **Also checked.** A rebalance does the same, and so do the second homes of such a worker. A drain is over before 10 s have passed. The time for manifests no longer counts against a worker, as no warming shortens it.
  A path that is too narrow for the worker's own uploads is another matter, and a known issue.
- **Cost.** The owners serve such a worker 4 MiB at a time, until it restarts, and a generation in which it gains partitions opens up to 2 s later. Workers have a new call.
- **Tests.** `test_a_join_keeps_the_five_seconds_although_the_bucket_is_slow`, `test_a_newcomer_whose_fetches_clog_its_path_to_the_bucket_joins_and_stays`, and one in `node/worker/prefetch.rs`.
