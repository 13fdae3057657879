# One rule for overload

**Problem.** When the steady load no longer fitted, the leader [shed the youngest views](shedding.md). That needed suspects, reservations, ranks for returning views, and [claimed rates](standing-loads.md) to tell an overload from a flood.
On real machines it [gained nothing](standing-loads.md#a-heavy-load): shedding eleven views took a change from 2.01 to 1.99 µs, since views share most of their work in an epoch and catch up without that sharing.
It also chose the wrong victims. Two cheap new views fell 51 s behind, while 75 wasteful older ones stayed fresh.

**Chosen.** Writers are held back, new views are refused, and the status says so. A view lags alone only beyond its own budget or its owner's. [docs/freshness.md](../docs/internals/freshness.md) has the argument.

## With and without shedding

These are the tests of `node/tests/cluster/load.rs`, on the virtual clock, run against both builds. Two workers have ten equal views at 70% of capacity. Views share no work there, which favours shedding.

| for 60 s | | with shedding | without |
| --- | --- | --: | --: |
| the stream at 150% of capacity | views that became unreadable | 6 | **0** |
| | most staleness of the oldest view, s | **4.6** | 22.5 |
| | of the worst view, within that minute | 54 | **22.5** |
| | all fresh again after, s | 124 | **108** |
| half speed | views that became unreadable | 6 | **0** |
| | most staleness of the oldest; of the worst | **4.5**; 61 | 20.6; **20.6** |
| | all fresh again after, s | 56 | **41** |
| | a young view of another table, with 1% of the load | 58 | **4.4** |
| a fifth of the speed, from 50% | views that became unreadable | 10 | **0** |
| | most staleness of the oldest; of the worst | **5.6**; 61 | 38; **38** |
| | all fresh again after, s | 49 | **37** |

The arithmetic allows no less than 100 s in the first case. **What is lost is that the oldest views of an overloaded table stayed fresh.** An admin who wants that limits the others' owners.

## What backpressure needed

Deleting shedding alone left long epochs, and those made every view overrun its budget. The changes below were found one after another with the same tests, and not measured apart.

- **A ceiling on steady rows.** A table's credits covered 2.25 s of its steady rate at any cost, until eight long epochs in a row took that rate away. Steady rows now share 2 s, less the fixed cost, by the same max-min rule as floods.
  That replaces the count of long epochs. 2.25 times the flood's quota would not do: a hot queue among many small ones would be held back although all fit.
- **Rows stay behind until they fit.** Admitted batches used to stay out of an epoch only once. At a fifth of the speed, epochs took 3.8 s, then 1.9 s, and then all that had stayed: 5.2 s.
  They now stay while half of the inbox is free. We first blamed the estimate of the fixed cost, and guarded that against a change of speed. It changed nothing in these runs.
- **Budgets allow for the machine.** The limits grow with the slowdown that the least affected tenth of the other views show, up to five times. A view that takes its usual time for each change isn't stopped for the epoch's total either.
  A fixed loop as a witness was not built: it would miss a machine whose memory is slow. The price is that rows which are costly for every view at once hold one epoch for up to 9 s, where it was 3.
  A slowdown that begins within an epoch, after a cheap view has finished, still looks like costly rows. At four times, seven of ten views have then trailed.
- **A usual time is no excess.** It used to count for a second at most. A worker at a fifth of the speed, whose five views each took their usual 1.15 s, had the last one stopped. It now counts up to twice the median view's.
- **What is usual outlasts a small epoch.** One of 14 rows had left views no time for the next, of 261.

## Load is processor time

An epoch's share of the wall clock followed the leader's own spacing: it is 0.71 for any epoch between 0.94 and 1.43 s, whatever the cores do. On 120 machines they were three quarters idle.
The load is now the time for which the epoch has the busiest worker's cores, as the executor counts it. Pauses count, and waits don't. The wall clock only keeps a guard at 90%, as epochs don't overlap.
Flushes and merges are not counted yet, as a backfill's would pass for standing load.

## When to refuse

Until a load ends, nothing tells a finite one from an endless one. At first a new view was refused at once whenever writers had been held back for 25 s. That refused two views which were created 32 s into a bulk load of 52 s,
and which the build with shedding had ready after 36 and 43 s. Now the cluster must also be over 5 s behind its producers' steady rates, which no load on top of those causes. Any other view has its usual 50 s.
The price is that a stream which has never fitted, or has outgrown the cluster, has a new view refused after those 50 s. With shedding it was refused at once, by a guess at the stream's pace from its first batches.
[A later change](admission-at-the-edges.md) brought that down to 15 s for a stream that has never fitted.

## Limits for owners

| option | why not |
| --- | --- |
| All of an owner's views trail beyond the limit | At 105% of it, none would ever be readable again. |
| A part of the limit for each worker | A hot key would use up one worker's part, far below the limit. |
| One token bucket for epochs and steps | Steps keep it empty, so each costly epoch would take out another view. |
| **The costliest views trail until the rest fit; a second bucket holds back their steps** | chosen |

On the virtual clock, four views that want 1.5 cores under a limit of 0.75 took 0.76. Two of them trailed, and another team's stayed within 3.5 s, whichever were older. With no limit in effect, all eight were 23 s stale, in the same two minutes.
On a real worker with one thread, six views at twice a limit of 0.13 cores were never over 1.6 s ahead of it in a minute: a burst of 0.65 s, and two steps.
After the limit was lifted on the virtual clock, the two needed 229 s to catch up on 150 s, twice what the spare time allows; that was not traced.

In the first build a view that was taken out rejoined at the next barrier, as it had missed no change yet. It now waits until its owner is within the limit.
