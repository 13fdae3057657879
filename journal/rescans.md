# Rescans: rent, then buy

**The problem.** A change to the small side of a [broadcast join](joins.md) rescans the large side. With nine of the benchmark's small joins, at 25,000 changes
a second, the views took 69 ms of processor time a second at 5M rows, and 292 at 50M. Nothing ended that until an epoch's rescans took 200 ms on every thread.
And each view hashed its small side anew in each epoch, or searched its runs for every key.

All figures are from a machine with five to ten times as many runnable threads as cores, with 2 workers of 2 threads. They are processor times, as times to ready meant nothing there.

## Broadcast, or sums by the join key

At `f5b0a632`, in one run each. *Summed* is `SET broadcast_joins = never`. Each cell has the milliseconds a second of the views' flows, and then all that they add to the workers, with storing.

| | as planned | summed |
| --- | --: | --: |
| 9 views, 5M rows | 69; 85 | 17; 53 |
| 90 views, 5M rows | 272; 385 | 139; 326 |
| 9 views, 50M rows | 292; 295 | 17; 34 |
| 90 views, 50M rows | 565; 732 | 158; 365 |
| backfill of those 90 at 50M, s | 64 | 65 |
| backfill of `region_daily` at 50M, s | 1.2, 1.8, 1.7 | 3.4, 3.8, 4.8 |

Sums cost the same at any size, but 4 ms a second for each view, and for `region_daily` 2.5 times the backfill. A rescan is shared, and is free while the small side rests.
So neither always wins, and only the running view knows how often its small side changes.

| option | |
| --- | --- |
| always sum first | Lost on `region_daily`, and does nothing for a join without sums. |
| keep the broadcast, and look changed keys up in a shared index | Not built. By estimate it is the cheapest for many views. But one worker then does all of a hot key's work, for every view, and each join key stores the table again. |
| **rescan until that has cost a backfill, then build partitioned joins** | Built in `7d50c03b`, and [taken out again](#what-was-kept). It replaced the limit of 200 ms, and charged a shared pass evenly. The view pays for a second backfill, once. |

## What each change gains

- **The planner charges a scan's first broadcast join for fetching its rows again.** At 50M rows, one of the nine views is broadcast, where six were. Their flows take 37 and 35 ms a second,
  against 119 and 114, and their backfills 7.6 s against 7.8. The workers' whole time hardly differed in that run: 212 and 243, against 237 and 242. Its load may not have reached its rate.
  No plan of TPC-H or of the everyday views changes, at scale 3.
- **A hash table is chosen by all the rows that probe it,** and is cached under the runs that it was built from (`dataflow/broadcast/build_side`). A self-join of 5M shipments on a text
  took 7.0 and 6.0 s to backfill, against 11.0 and 14.4. A partitioned join takes 3, so that plan is still the wrong one. TPC-H's q5, q8, q9, q14 and q19 are unchanged within the noise.
- **Buying** was not timed by itself. It moves a view from the first column above to the second.

These three together, in one exact run each of `seamline bench --workers 2 --threads 2 --memory 8GiB --rate 25000 --standing 90 --scenario steady`, side by side:

| ms a second | the nine small joins, before | after | both workers, before | after |
| --- | --: | --: | --: | --: |
| 5M rows | 41 | 37 | 471 | 448 |
| 50M rows | 179 | 123 | 712 | 644 |

At 50M, two of the nine were still broadcast when the measurement ended, after 26 s.

## Wrong guesses

- **Building hash tables was not most of a view's cost.** With the cache, 30 views over 2M rows took 97, 118 and 117 ms for a commit of 22,500 inserts and ten changed keys. Without it they took 97, 82 and 103.
  A profile had 43% of the epochs' time in allocating. A shared pass kept one batch for each page, of a row or two, and every view filtered each. `45be60d0` coalesced them.
  That showed no gain either, in debug builds: the scans of ten views took 46 and 54 ms a commit, against 42 and 61. What allocates so much is still unknown.

## What was kept

The planner's charge and the hash tables. Buying starts many more shadows, each a second backfill, and neither the timed tests nor a long run had tried that.
It is the next thing to measure on quiet cores. The coalescing went too, as it showed no gain. So the limit of 200 ms stands, and rescans below it go on.

Shadows are still needed for an outgrown join, and can't be built on a full cluster. The estimate for a first rescan remains too.

## Buying, again

Once flows were [fused](fused-flows.md), the rescans of the few views that were still broadcast took 3.7 of 62 µs a change at 50M rows, in one profile. So buying came back, beside the limit of 200 ms and in
a smaller form (`dataflow/host/rescan_times`). Its gain by itself has still not been measured. Views that share a pass widely never buy, as their shares are below a partitioned join's upkeep.

[Local indexes](local-indexes.md) have since replaced most rescans, and the limit of 200 ms.
