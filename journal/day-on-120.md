# The whole day on 120 workers

## The questions

Written before the runs. [The rehearsal](rehearsal.md) lost its verdicts, refused three views, and its joiners took twenty minutes.

1. **24 workers of 5 cores,** the smallest cluster in which those things happened. Do joiners now get their partitions within minutes, over real links and while merges replace what they fetch?
   Is every view admitted after the drain, and does each get a verdict in a few minutes? This run is also what the next is compared with: the same build, machines and share of the load.
2. **120 such workers.** 32 cores can carry neither 3M changes a second nor 5 billion rows. Are all views exact and admitted through the five faults, and how stale do they get
   when the slowest of 120 machines paces each epoch? What grows with the number of workers: the exchange, the leader, the bucket, or the worker with the hottest key?
   The first run added three: is the hottest key's worker still the slowest once top Ns spread that key, do deletions keep up, and does etcd?
3. **The 120 again,** with the same questions. The first try was given up before its day began, for two faults that only 120 show.

**The day on 120 failed.** [BENCHMARKS.md](../BENCHMARKS.md#the-whole-day-on-120-workers) has each figure beside its goal. Here is why, as far as we know.

Each run was made once, on virtual machines whose speeds differ by up to a factor of two, and whose traffic goes through tunnels. They took 87, 175 and 615 core-hours.
The engine was `78d33489` with `22a765f1` and `6717f590`. The first try on 120 also had `f88b3264` and `f96fcbd6`, and the second `0b4300ae` too.

## Before: joiners and verdicts

- The rehearsal's joiners fetched small runs first, which merges replace within seconds. So they gained only about 10 MB/s. They now begin with the largest (`6717f590`).
- What they lacked also jumped by 4 GB, again and again. When one was passed over, the other's place on the ring moved. Places are now kept (`22a765f1`).
- The checks run at rest, so that all share one replay of the changes. Filtering before joining, in batches, and not slicing small results made the oracle 2.2 times as quick on one machine.

## 24 workers

All 47 views were exact, and none was refused. Their checks took 190 s on 32 cores.

Both joiners first had everything after under two minutes; the rehearsal's needed nine or more. Each also had a gateway of its own, so no gain is that of one change.
But the drain came just then, and the new leader after it. They got their partitions after 320 and 400 s, against 20 minutes.

**One plan explains the late views, and probably the rehearsal's refusals.** `new_three_way_join_5` joins the scan of `tracking` with a broadcast of `carriers`, so each epoch's twenty changes to those rescan it.
It took 2.1 cores, where its siblings took 0.2 to 0.5. With it and 22 workers, data epochs took 1.5 s, and the last ten views waited for up to 203 s.
At each join its cold rescan overran the first epoch, and it trailed: that is the 44 s of staleness. In the rehearsal too, one new view took 0.36 s of each epoch. No run has had `4eb09556`, which may change such plans.

The run also showed three things that would not have fitted five times over:

| seen on 24 | changed | on 120 |
| --- | --- | --- |
| The hottest carrier has 14% of the bids, and spreading began at 20%. Its owner flushed 1.7 times the median worker's bytes, for some forty top Ns with private state. | `f96fcbd6`: those spread each key with more than a worker's share. | Still 1.7 times; we had computed 4.5. |
| SeaweedFS deletes a request's keys in turn, so requests of 1,000 timed out. | `f88b3264`: 128 requests of 32 keys. | Not enough; see below. |
| Each new session reads the log, and each load host checked each worker's health five times a second. etcd sent 2 MB/s, which grows with the square of the workers. | `9b083d66`: only workers in use are checked. | 4 to 6 MB/s before the live load |

**A wrong guess:** that those top Ns shared an index. Created 75 at a time, most are planned before the others are in the catalog, so the limit of four private copies doesn't hold.

## 120 workers, first try: two hot spots in the bucket

- **All nodes probed one key.** SeaweedFS serves a key's requests in turn, at 15 ms each there. So nearly every worker failed its pings from the bulk load on, and 72,000 requests queued up. Each node now has a key of its own (`0b4300ae`).
- **One gateway made all deletions,** and told 125 others of each. Its link was full at 110 to 170 objects a second, of some 350. A balancer now spreads them (`552173b5`).

We tried to mend the second in the running cluster, by replacing two gateways. That was a mistake. Some pings then passed, so the 91 workers whose pings didn't were left out, and we gave up.
Nothing limits how many workers may be left out for failed probes. In the second try no deletion timed out, and the rows loaded in 80 s instead of 120.

## Second try: sound workers were left out, one after another

**The standing views took 606 s,** against 122 on 24. Nine top Ns were not spread, as they keep all their rows or build an index. In one bulk shuffle their hottest key's owner got 766 MB, where another worker got 189, and all waited 32 s for it.
Its 119 senders shared its link at 2 MB/s each, so the leader took that link for narrow. The key went to a neighbour, which was left out in its turn, and each time the shuffle was lost.
We limited two views' scan rates by hand. All 120 were back when the day began.

In all, that rule left out a worker 17 times. `141a78c5` compares an end's links together. It has a unit test and passes the simulation, but **has not run on many machines.**

| the first 72 s of the day | 24 workers | 120 |
| --- | --: | --: |
| a worker's changes in a data epoch | 50,000 | 56,000 |
| a data epoch, ms | 430 | 1,035 |
| the median worker's own time in it | 210 | 395 |
| the slowest worker's | 318 | 675 |
| an epoch without data, ms | 10 to 40 | 100 to 135 |
| staleness at the median, s | 2.2 | 4.0 |

So epochs took half of the time although workers used 1.2 of their 5 cores. No function of ours had over 5% of a typical worker's busy time. The leader took under a core.
A worker spent over 60% of an epoch in exchanges; we did not separate the network's part of that from waiting for the slowest. The bucket's hosts were busy too, some at over 90%.

| seconds | |
| --: | --- |
| 72 | The fourth new view, a plain filter, begins. For the next 40 s no second bulk shuffle ends; we don't know who held it up. Neither it nor any later view becomes ready. |
| 105 | The hottest key's owner waits 10 s for the bucket, and a new generation follows. Staleness reaches 21.5 s, and falls to 5.4. |
| 145 | A worker is slowed, and is left out ten seconds later. Two seconds before, its neighbour has been left out as narrow. |
| 155 | So some partitions have lost their owner and their second home. The first epoch takes **35 s** from cold caches. A ready view overruns it, and trails to the end. |
| 197 to 418 | Four more neighbours are left out as narrow, and one is destroyed. Two more epochs take over 30 s. Then the youngest views are shed, until over 130 trail. |
| 625 | After the drain, 111 workers are left. The tables and 769 views are 3 s behind. The leader is killed, and the next has a generation 2 s later. |
| 791 | The load ends. No join has ended since 155 s, so neither the joiners nor those left out have partitions. |
| 1,060 | At rest, 47 views still trail, 37 backfill, and six more workers have been left out. We stop, as the budget is nearly spent. |

We started the checks by hand for the views that could be read. Standing views of five families were exact. The other two, and the three ready new views, trailed and have no verdict.

## What to do next

1. Run it again with `141a78c5`. Most of the above seems to follow from that one rule, though the day was already over 5 s before it.
2. Leave no worker out for slowness while its second home is cold or gone.
3. Let a handover end for those who are warm. It now needs all of some forty new owners within one pause of merges, and each generation begins it anew.
4. One bulk shuffle at a time makes all backfills wait for one hot key. Spread those keys in indexes too.
