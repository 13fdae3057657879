# Broadcast joins' rescans took a busy cluster's reserve

- **Showed as.** At 70% of capacity, intakes grew with the tables until views were 5 to 79 s stale.
- **Found by.** The benchmark.
- **Cause.** The planner and the workers reckoned 1.5 ns for a rescanned row. It takes 5 to 8, and the limit was for each view alone.
- **Fix.** Workers time their rescans, and rebuild the views with a real share once all together take 200 ms. The planner's limit is 16M rows a thread, down from 32M.
- **Also checked.** The estimate remains, for a first rescan. A pass that many views share is kept. Shadows still can't be built on a full cluster. [All runs](../five-seconds.md#rescans-and-cores).
- **Cost.** Joins over 16M to 32M rows a thread are partitioned: they store their large side, and take longer to build.
- **Tests.** `dataflow/host/rescan_times.rs`. The planner's limit shows only in `test_a_heavy_load_alone_keeps_the_five_seconds` and the benchmark.
