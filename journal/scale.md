# Scale

## The problem

900 views on 120 workers, and a control plane good for 1,000. The design had no message for each view and pair of workers, but
only 24 workers had ever been run. We measured first, and changed what grew. [past-runs](past-runs.md#scale) has the figures.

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

**Hundreds of waiting sessions kept their worker busy.** Each asked the leader for the status of all views, every second. That
worker's scans, at the lowest priority, then came last by half a minute. They now share one answer.

## The receiver is the one that drowns

A window holds back the sender. The owner of a hot key was sent 207 MB in one burst, and the commit waits for its upload. These
are 64 views at once on 8 machines, each with copies of its own:

| design | most staleness, s | seconds for all |
| --- | --: | --: |
| many workers start slowly, and all stop while one is swamped (`7f00fe9`) | 6.45 | 77 |
| receivers report room, and the leader clears senders (`f0574ea`, chosen) | 3.99 | 53 |

The first was a brake that came on when the harm was done. In the second a finished step waits with its sender, and counts as
running, so nothing about commits changed. Small output goes unasked. The second run also had other changes: scans at idle
priority, and a request that is slow only because it shares a full link is no longer made twice.

We thought through two others, and built neither. Receivers could grant room in their frames; but a step needs all its receivers
at once. Commits could name an older checkpoint of the unfinished views; but the epochs would still carry the burst.

**Room is each worker's own, and the store is everybody's.** 120 processes on 24 machines, with two for the store, reached 5.71 s
in their first commit. We take it that each trusted a speed that it had measured while the others were idle. So many now start with
a sixteenth of the share, and not a quarter. That change has not been measured.

## Why a core scans less among 120 workers

It reached 57% of what it did among 8. Processors were half idle: the governor held the scans back, because commits were late. A
commit waits for the slowest of 120 uploads, and a backfill's output is part of them. A sixth of all shipments also go to the owner
of one lane, which among 120 is twenty times its share.

| tried | result | |
| --- | --- | --- |
| let large clusters' commits take 1.65 s before the governor cuts | 10.8 billion rows in the first minute, against 12.5; 8.28 s stale | given up |
| room, and one index for all views that want it, which sends the hot lane once | 8 machines scan three times as fast | not run on 120 machines |

## A lost machine

It takes 4 to 5 s to be missed. The first epoch then needs the lost partitions' state for 900 views, and no cache has it. These are
from 8 machines and 3 for the store, with a worker frozen amid 320 or more backfills:

| design | what happened |
| --- | --- |
| each lookup fetches its own blocks, and those that miss the same share a request (`87d0964`) | thousands of requests at once; the store's probes went unanswered, and healthy workers were left out. Four more generations, and 48 s without a commit |
| 32 requests at a time, each taking in its neighbours while it waits (`5bfcb1d`, chosen) | one generation, and 23 s. Each of 7 heirs fetched about 400 MB, at 35 MB a second |

**We had guessed that the number of requests was the limit,** tried joining them (`e1f95fd`), and given that up as it gained 0.3 s.
Their number does matter, but to the store's health. The time is that of the bytes: a small view's block spans all its owner's
partitions, so every heir fetches nearly all of it. Smaller blocks would make manifests several times larger. A standby that keeps a
copy of one worker's cache, and takes over all its partitions, would remove the wait; it is not built.

**Backfills then stood still for minutes,** held back by `compaction`. A batch of small merges fetched its thousands of cold
blocks one by one, while new runs piled up. They are now fetched together (`340e0fe`).

## Creating a view beside 900

A profile shows no one cause. A creation is some five epochs and two commits, and each walks all views or arrangements a dozen
times. Building and comparing manifests was 13% of the processor time, and no other walk over 3%. These are for a creation and a
drop, on a crowded machine, in three runs each:

| | beside one view | beside 900 | with unchanged arrangements compared by pointer (`8ad13ea`) |
| --- | --- | --- | --- |
| processor time, ms | 28 to 33 | 53 to 61 | 50 to 53 |
| until the view is ready, ms | 27 to 32 | 34 to 41 | 37 to 43 |

The earlier design, of layered catalogs and partial manifests, had removed the bytes. This one gains a tenth of the processor
time, and nothing that a user would see. Parity would need every walk to be over the changed views alone.

## Reads of one key during backfills

Their p99 is 14 ms under the standing load, and about 35 during backfills, on machines of two cores. An intake then takes 0.5 to
0.9 s in place of 0.25, and keeps both cores busy; a read passes through several threads on two machines, and may wait at each.

| tried | p99 during backfills, ms |
| --- | --- |
| scans at the lowest `nice`, on 8 machines | 34.1, 33.5 |
| scans at idle priority (`d72e455`) | 35.3 |
| on one crowded machine: the kernel's usual time slices | 18.7, 20.7, 22.1 |
| the same, with slices of 0.1 ms for the threads that serve reads; not built in | 28.0, 13.0, 18.5 |

## A thousand workers

1,008 ran, and their answers were exact. The coordinator used a quarter of a core at most, and a worker 3%. So neither is the limit.
**Lockstep is:** each round waits twice for the slowest of 1,008 processes, nine of which shared two cores, and one silent link
costs everybody a recovery. Barriers took 0.35 to 0.7 s, and at worst 2.2.

The design that would remove it, of which only the third is built:

1. **Overlap epochs.** A worker starts a round once its own inputs are there, even if others are an epoch behind. A pause then delays
   one result, and pauses no longer add up over rounds and epochs.
2. **Give each relation a group of workers,** as large as its size needs. Rounds run within groups, and only a commit is for all.
3. **Mend a link within its generation,** by numbering frames and sending them again: see [failover](failover.md#one-silent-link).
4. Beyond about 3,000 workers, where the coordinator would fill a core: send barriers and reports through the grid's rows, and let the
   commit's record point to its list of manifests.

## What still grows

- A worker's report lists each object that it holds: one for every 16 MB, which is about 60 KB a commit for 160 GB.
- Streams must reconnect at each join or drain.
- A manifest grows with the views that change: 0.6 to 0.8 MB for 900.

## Load from many machines

Shards of `seamline bench` share nothing but their flags (`bench/shard`). Each knows the whole workload, sends its part and checks its
part, and they agree on when through a table in the cluster.
