# Workers whose hosts give them a third of their cores

## The problem

The [second day on 24 machines](day-on-24.md#what-stands-in-the-way) failed because some worker always got about 1.7 of its 5 cores. These are its samples and logs from second 200 to 260. Epochs took 1.53 s, 2 s apart.

| | a sound worker (17) | the slowest (4) |
| --- | --: | --: |
| during data epochs: cores in user code; in the kernel; stolen | 0.88; 0.45; 0.02 | 1.04; 0.72; 2.52 |
| between them | 0.45; 0.47; 0.10 | 0.49; 0.72; 2.51 |
| MB/s received during them; between them | 45; 23 | 48; 45 |
| its epoch's time on the executor, s for each core | 0.27 | 1.12 |

- **The executor gave away cores that didn't exist.** Its weights applied only once all five cores had turns. Whenever an epoch used fewer, merges, steps and following had the rest. If that work went on as it did between epochs, it took over half of what the host gave. The samples don't name threads.
- **Following fell into the epochs.** After each commit worker 4 fetched about 50 MB, for 1 to 2 s, while its next epoch ran.
- **A host may cap the whole machine, or slow each core.** In spans of 0.2 s, worker 11 got 1.73, 1.79 and 1.79 cores when it asked for 2.5, 3.6 and 4.5. That is a cap. Worker 19 got 0.79, 1.23 and 2.26, which is none. Only under a cap can an order of work help.

## An epoch goes first on a starved worker

A worker already [measures its speed](slow-workers.md#starvation). From a reading under 75% until three above, the executor applies its weights whenever an epoch works, however many cores are without a turn (`store/executor/queue`).
Steps and following then get a thirty-second of the epoch's time, and small merges a half. So nothing stops, and all go on at full speed while the epoch waits for its peers. Flushes and short reads are as before.

Two additions were built with it, behind a switch that is gone: keeping the cores for 10 ms after an epoch's last turn, in place of 0.5; and letting an epoch save up 2 s of each core, so that merges wait for its end.

**On a real process.** One worker with four threads was confined by `taskset` to two cores, which compilers shared: it got 0.7 and 0.3 cores in the two runs. It had 300 views and 6,000 changes a second, and a costly view was always being built.
The switch went through the variants in turns of 10 s, for 168 s, which gave each 18 to 39 data epochs. Each cell has the two runs. Under a cap, an epoch's length is the first column over the cap; wall times mean little on that machine.

| for each data epoch | the whole process's processor time, ms | of which the backfill's | of which the epoch's own, % | wall time, mean, s |
| --- | --- | --- | --- | --- |
| before | 200, 307 | 54, 54 | 48, 46 | 0.35, 1.04 |
| **the weights apply** | **136, 240** | **9, 11** | **62, 52** | 0.21, 0.86 |
| and 10 ms are kept | 142, 215 | 9, 13 | 63, 52 | 0.24, 0.87 |
| and 2 s are saved up | 142, 338 | 6, 97 | 65, 38 | 0.29, 1.39 |

The shorter epochs also had 13 to 15% fewer changes, so the third column is the fair one: it makes an epoch **23 and 12% shorter** for the same work. The additions gained nothing that these runs show, and were removed. The 97 ms were not traced.

**Without a backfill there was no gain:** 63% before and 64% after, with two workers, a bucket and second homes. Tables of 1.5 million rows have few merges, 4% of an epoch's time, and following costs little on a loopback.
So the case that failed on 24 machines, with merges and following, **has not been reproduced on real processes.** That run and another were also spoilt by workers that were left out, at a load of up to 175 on 32 cores.

**In a model.** The real queue was driven by one imagined worker with five cores, on a virtual clock. Each second of changes costs 0.45 s in an epoch of twelve rounds, 0.25 s of merges and 0.4 s of following, of which three quarters lie outside the executor.
Clients take 0.15 cores, and epochs come 1.5 s apart. Those shares are guesses from the table above. A sound worker's epoch takes 0.26 s.

| an epoch, s; with a backfill: the same, and the cores that it gets | before | the weights apply | and both additions |
| --- | --- | --- | --- |
| a cap of 1.7 cores, and an epoch can use three | 0.86; 0.86, 0.48 | **0.57; 0.64,** 0.47 | 0.54; 0.48, 0.47 |
| the same, and it can use all five | 0.58; 0.66, 0.47 | 0.58; 0.65, 0.47 | 0.54; 0.48, 0.47 |
| each core at 40%, and it can use three | 0.60; 0.60, 1.21 | 0.60; 0.60, **0.94** | 0.60; 0.60, 0.86 |

With both additions and a backfill, following fell behind for good. **The last row is the price:** where each core is slow by itself, the rule gains nothing, and a backfill loses a fifth of its speed.

## Lateness no longer keeps second homes cold

The leader held back the filling of cold second homes while views were late or the cluster was full. It made an exception once it had found a slow worker, but among several it seldom finds one.
After the loss at second 269, 307 of the 356 attempts to fill one from second 290 to 380 fetched nothing. At second 411 six workers were still cold, by 0.3 to 3 GB, and the next failover then took 13 s for one epoch.

That rule is deleted, with its exception. Cold second homes now wait only during a handover, and for up to 15 s while a busy cluster catches up with a new generation. A fill is background work, so a starved worker puts it behind its epochs by itself.
**Neither the gain nor the cost was measured.** The leader's stories show only that the hold ends. The rule dates from [rolling restarts](disturbances.md), where it was not enough by itself, and the parts of it that concern those remain.

The test that required a full cluster to hold them after 20 s is replaced by two: they are held after 6 s, and released once the cluster has caught up or 15 s have passed.

## What was left

| option | why |
| --- | --- |
| Nothing else runs from a barrier to the epoch's end | A starved worker that isn't the slowest would waste its waits, and an epoch that a peer stalls would stop all merges. |
| The rule always applies, without a reading | It would cost every sound worker what the model's last row shows. |
| A slow worker's steps run at its second homes | Not built. It would speed up new views, but no longer the epochs, of which steps now take about a twentieth. |
| Larger epochs once views are late | Not built. They had grown to 2.7 s already, and the slow worker is short of time for the rows too. |
| A cold second home fetches its largest runs first | Not built, but likely to pay. Worker 8 was sound and not held back. From second 84 to 242 it fetched 512 MiB five times, at about 17 MB/s, and always lacked 1.3 GB or more: merges replace the smallest runs, which it takes first. |

## What stands in the way

**An order of work makes no capacity.** Worker 4 used 1.6 cores on average, and got 1.8 when it asked for all five. With its epochs first they may take a third less time, but merges and following then fill the gaps.
Only following can fall behind without harm to the epochs. So such a worker still has next to nothing for a backlog or a backfill. That takes shares which follow speed, or a cheaper share: the kernel has 44% of its time.

## Later checks

- **On 24 machines** [the day](day-on-24.md#what-the-third-and-fourth-runs-show) now ends with all views ready and exact, but late. A worker counted as starved for up to 80% of it, and new views waited far longer for the last worker's scan. Three minutes after a loss, two workers' second homes were still cold.
- **On one machine,** `tools/bench/day.py` with eight workers on four shared cores passed, with all views exact and at most 4.6 s stale. So did `test_under_a_cpu_quota_backfills_advance_and_ready_views_stay_fresh`.
- **`--scenario disturbed` did not settle** after `kill` or `half-speed`, and `rolling-restart` was stopped after 170 s, with twelve threads on those four cores. The machine's load was near 200, its capacity varied threefold, and no earlier release ran beside it. So that shows nothing either way.
- **The hold on second homes also ends once a recovering cluster loses ground,** before its 15 s. They are then filled just when it has the least time. The two new tests don't cover that.

## Still to be measured

- On a quiet machine, against the last release: `seamline bench --scenario disturbed` with `rolling-restart`, `kill` and `half-speed`, as in BENCHMARKS.md. Second homes are now filled while views are late, which may prolong that.
- The same starved hosts with the rule and without it. At the level `debug`, "its supply of processor time has changed" shows when the rule applies.
- All tests marked `timed`, above all those of slow workers and drains in `tests/capacity/test_freshness.py`. On a crowded machine every worker counts as starved.
  A worker at a cap also reads a higher speed once fewer turns run, so it may be left out later than before.
- The simulation's nine hundred seeds. Its regression seeds and 6500000 to 6500019 pass, as do the tests of the leader, the executor and the cluster on the virtual clock.

## After the release's benchmarks

With one of six workers at half speed, [two runs of three failed](figures-of-0.33.md), and in one the new view was not ready after two minutes. Runs of earlier releases had settled.
Our guess is that the starved worker now keeps up with its epochs, so it isn't left out, and has next to nothing for its scans. [On 24 machines](day-on-24.md#where-new-views-time-goes) the last worker's scans were slow too.
Nobody has run the same hosts with and without the rule. That comparison comes first, and the rule should go if it loses.
