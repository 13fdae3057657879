# A join or a drain gave partitions to workers whose caches were cold

- **Showed as.** With a slow path to the bucket, writes were committed over 5 s late after a worker joined or was drained.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A worker called itself warm once its fetches stopped halving, or failed, and a join went ahead after five minutes anyway. A drain that
  ran out of time kept its even shares, although only the second homes were warm.
- **Fix.** A worker is warm when a fetch of the latest commit takes under a second. Unless it could fetch all its gain in that time, merges then pause,
  and it must be warm once more. A join has no deadline. A drain turns to the second homes after 6 s, or once an heir expects to be late. A handover's fetches start small,
  so that the second homes don't go cold behind them (`control/leader/handover.rs`).
- **Also checked.** A rebalance is a handover too. A newcomer that stays cold holds up another for a minute at most. Damaged segments keep nobody
  from joining. With `--second-homes off`, or if a worker and its second home leave together, a late drain still goes to cold workers.
  **Still open:** with 1 MB a second for all workers together, one drain in two was just over 5 s late. The next generation took 5 s to open,
  probably as its manifests queued behind prefetches.
- **Cost.** A worker stays `joining` until it keeps up with the commits, [if need be from its peers](a-slow-newcomer-never-got-its-share.md). Merges pause for up to 8 s in 24. After a late drain
  shares are uneven for a minute or more. `Barrier` and `Warmed` have a new field each.
- **Tests.** `test_a_drain_keeps_the_five_seconds_although_the_bucket_is_slow`, `test_a_join_keeps_the_five_seconds_although_the_bucket_is_slow`; six
  in `control/scenarios/membership.rs`, and two in `node/worker/prefetch.rs`.
