# Margins: why shedding fed itself, and where two seconds went

## The problem

With [trials](trials.md), `load-steps` had reached 76 s and `heavy-load` 425 s. Two tests of freshness had no margin: forty costly new views reached 5.0 s in two runs of three, and a flood 4.4 and 4.6 s.
We logged each epoch and step, and set them against the running and waiting times of a worker's threads, from `/proc`.

The guess was that views which trail lose their fusion, and so cost more than they did. **That was not the cause in these runs:** their epochs are too large to be fused at all.

## What the logs showed

| finding | change |
| --- | --- |
| A view that was shed counted as an *unmeasured* reader of its tables, at 3 µs a row. With nine out, epochs shrank from 500,000 changes to 90,000 and ran back to back, at a fifth of the capacity. For ten seconds no view caught up at all. | Only the readers of a bulk change count so. |
| Trailing views were a few seconds behind, and yet stayed out for over a minute. Their bulk shuffles took 2.2 s, in a lower class than their steps, and a view must be within 5 s to try an epoch. | Bulk shuffles go ahead of all steps. |
| A view on trial runs last, but its last step runs *first*. One took 1.6 s, within the deadline, and the older views then took their 1.3 s. | The others' usual time is set aside from the deadline. |
| The task that reports an upload was in the epochs' class. In a flood it queued behind the next epoch's tasks. This was found by reading, once the epochs' times fell 1.2 s short of the staleness. | It is in that of flushes. |
| In a flood, commits still came 2 s apart, and so often only after every second data epoch. | One that has run is committed as soon as `--freshness` asks. |
| A catch-up ran on one thread. | It is cut for all. |

The two tests then reached 3.3 to 3.8 s, and 2.9 to 3.2 s. The third change is what cured the first, and the next two the second. They were not measured apart.

**The benchmark overstates how long views trail.** In one run all were back after 22 s, and its figure rose to 47 s. We take it that its probe was still computing a view from upstream, as a transaction's later reads of trailing views do.

## A deadline in reserve

From a load of 0.25 on, data epochs came 2 s apart. At 70% of capacity staleness was then 3.5 s at best, and one epoch of 2.6 s broke the promise and began the shedding. But most of those epochs' cost is for their rows.
Now a period and an epoch together take 2.25 s, as long as that leaves two sevenths of the time spare.

**That has a price where the cost is fixed.** With epochs of 0.7 s whatever their size, the spare time falls from 65% to 55%, and with 1 s from 50% to 29%. Below 0.45 s and above 1.43 s nothing is lost.

## Measured

Each figure is one run of `seamline bench --workers 2 --threads 1 --standing 60 --check-one-copy` with a fresh seed. Six or seven ran side by side on an otherwise idle 32-core EPYC VM, on four cores each.
An asterisk marks one that was interrupted, and so not checked. All others were exact, and none refused a view.

| most staleness, s (views ready) | 20M rows, the table's changes | 100M rows, the same | 100M rows, with the reserve |
| --- | --- | --- | --- |
| `heavy-load --views region_daily --copies 8 --private` | 4.45 (8) | 4.07\* (2 in 175 s) | 3.33\* (2 in 175 s) |
| `load-steps --copies 2 --together` | **12.65** (16) | 4.87 (16) | **5.03** (16) |
| `--copies 4 --private` | 3.29 (32) | | 2.74\* (32) |
| `slow-store --copies 2 --private` | 3.41 (16) | | 3.72 (16) |

**`load-steps` still misses, though no view trails.** Its capacity is measured before any new view exists, and with large merges put off. With 20M rows nearly all sixteen views are ready before the jump, so "90%" is
well over what the cluster can take. With 100M rows it is about all of it.

## What lost

Both were switches in the builds above.

| option | most staleness, s |
| --- | --- |
| Let new views go on while the cluster is full, and trust the executor's weights. While a worker waits for its peers, its backfills take the cores that those share with it. | `heavy-load` **47.5**\*, `load-steps` **20.2** |
| A weight of 10 for merges, in place of 32 | `heavy-load` 4.47\* |

## The day

[The day at the target's density](who-goes-first.md#a-day-at-the-targets-density), with seed 852132219 and on a crowded machine, reached 3.19 s before the reserve. All 40 views were exact, and the 6.26 s during the checks did not recur.
Views took 17 s at the median and 53 s at most. Of the four cores, epochs took 0.7, merges and flushes 0.35, and the benchmark's reads, mostly of `seamline.views`, 0.55. Steps got 1.5, and their scans need 172 s of a core in 150 s.

After the burst, views counted as behind only because their long scans held partitions. That put them in strict order, in which no scan is shared. Now only a view that is behind for the cost of its changes does that.
With that and the reserve, the same seed reached 3.05 s, and views took 3.9 s at the median and 47 s at most. All were exact. That is one run each, and the crowding varied.

## What remains

- A step that is starved keeps its partitions, and its claim to memory. Of forty costly views, the oldest has waited 35 s for scans that it shared with younger ones.
- With a disk cache of half the state, lookups take from 0.5 to 2.7 s an epoch. On a crowded machine that test failed one run of three before these changes, and five of eleven with some or all of them.
  On an idle one, in nine runs each side by side, it reached 2.6 to 2.8 s before and 2.0 to 2.6 s after. There the forty views reached 3.8 to 4.0 s, and the flood 3.0 to 3.1 s, in three runs.
