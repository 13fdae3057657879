# Scale

## The problem

900 views on 120 workers, and a control plane good for 1,000. The design had no message for each view and pair of workers, but
only 24 workers had ever been run. We measured first, and changed what grew. [BENCHMARKS.md](../BENCHMARKS.md#scale) has the figures.

## What grew, and what was done

| what | with | now |
| --- | --- | --- |
| a manifest listed every block | the data | a long run is listed once, and then pointed to (`store/trace/manifest`): 1.75 MB became 0.6 to 0.8 |
| a manifest listed every arrangement, even for one new view | the views | if few have changed, only those are written |
| the catalog was written whole | the views | it has two layers (`store/storage/catalogs`) |
| a block for each view and pair of workers, around a row or two | views x workers x workers | a few rows travel bare (`store/batch/loose`) |
| a frame for each pair of workers and round | workers x workers | above 16 they go through a grid of relays (`node/worker/grid`), and an empty epoch has one round |
| every worker asked the log for commits | the workers | only when the leader has told of none |
| a read of one key queued behind an epoch | the load | it doesn't: p99 fell from 96 ms to 17 |

With 120 processes on 16 cores, the grid and the shorter empty epochs took a barrier from 0.52 s to 0.2, and a commit from 1.1 to 1.6 s
to 0.33. The price is that most rows cross the network twice.

## What only many machines showed

**Among many workers, some backfill always wants a barrier.** Epochs came back to back, and left the scans no time. Such a barrier
now waits for a rest of twice its length (`control/leader/cadence`).

**A slow store made itself slower.** Flushes that had piled up were each uploaded by themselves: 65 objects for each worker and
commit, and commits of 5 s. They now go together.

**All workers merge in the same second,** as their data grows alike. At 3M changes a second, every flush took 1.5 to 3 s about every
26 s, and staleness reached 7.56 s. Merges now upload one object at a time and give way to commits: 4.23 s.

**A window holds back the sender, and the receiver is the one that drowns.** The owner of a hot key was sent 207 MB in one burst,
and the commit waits for its upload. Many workers now start slowly, and all stop while one is swamped. That is a brake and not a
cure: the first seconds of 64 backfills still cost 6.45 s of staleness on 8 workers.

## Why a core scans less among 120 workers

It reaches 57% of what it does among 8. Processors are half idle: the governor holds the scans back, because commits are late. A
commit waits for the slowest of 120 uploads, and a backfill's output is part of them. The governor has one share for all, so one
slow upload or hot owner slows everybody. After a worker was lost, the governor named compaction as the limit, and the rate fell
more than tenfold towards the end; that was not profiled.

| tried | result | |
| --- | --- | --- |
| let large clusters' commits take 1.65 s before the governor cuts | 10.8 billion rows in the first minute, against 12.5; 8.28 s stale | given up |
| fetch neighbouring small blocks in one request, for recovery (`e1f95fd`) | the first epoch took 7.7 s, against 8.0 | reverted |

Not tried: a share for each worker; and a limit, kept by the receiver, on what it may be sent.

## Why a lost machine costs 13 s

4.9 s pass until it is missed. The first epoch then takes 8 s, as its partitions' new owners have none of 900 views' state in their
caches. We guessed that the number of requests was the limit, and were wrong, as the table shows. The remaining suspects are the
depth of fetches that wait for each other, and the one S3 gateway that a worker was given. Warming the heirs' caches beforehand would remove
both. On one machine, where a death is seen at once and the store is near, the same recovery takes 2.2 s.

## A thousand workers

1,008 ran, and their answers were exact. The coordinator used a quarter of a core at most, and a worker 3%. So neither is the limit.
**Lockstep is:** each round waits twice for the slowest of 1,008 processes, nine of which shared two cores, and one silent link
costs everybody a recovery. Barriers took 0.35 to 0.7 s, and at worst 2.2.

The design that would remove it, none of which is built:

1. **Overlap epochs.** A worker starts a round once its own inputs are there, even if others are an epoch behind. A pause then delays
   one result, and pauses no longer add up over rounds and epochs.
2. **Give each relation a group of workers,** as large as its size needs. Rounds run within groups, and only a commit is for all.
3. **Mend a link within its generation,** by numbering frames and sending them again.
4. Beyond about 3,000 workers, where the coordinator would fill a core: send barriers and reports through the grid's rows, and let the
   commit's record point to its list of manifests.

## What still grows

- Creating a view beside 900 takes about twice as long as beside one. What is left was not profiled.
- A worker's report lists each object that it holds: one for every 16 MB.
- Streams must reconnect at each join or drain.
- A manifest grows with the views that change: 0.6 to 0.8 MB for 900.

## Load from many machines

Shards of `seamline bench` share nothing but their flags (`bench/shard`). Each knows the whole workload, sends its part and checks its
part, and they agree on when through a table in the cluster.
