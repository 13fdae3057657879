# Merges and backfills took the epochs' cores

- **Showed as.** Intakes of 1 s took 2 to 3 s for a while, as their thread waited for a core.
- **Found by.** The benchmark.
- **Cause.** Large merges ran at the epochs' priority, in the midst of them. And epochs waited for a core even while `SCHED_IDLE` threads had one.
- **Fix.** Large merges burn fuel only between epochs, unless they are in arrears. The background is suspended while it runs and urgent threads wait.
- **Also checked.** A suspension ends once the urgent threads are idle, or after 2 s, so nothing can wait for it for good. The gain from the merges alone [was not shown](../five-seconds.md#rescans-and-cores).
- **Cost.** Backfills are slower on a busy worker. With no idle time, large merges start up to 1 GiB of writes later.
- **Tests.** `a_merge_gives_way_to_an_epoch_until_that_ends_or_merges_are_in_arrears` in `store/tests/state.rs`; `seamline/node/priority.rs`.
