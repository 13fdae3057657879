# Less waiting between a scan and a readable view

## The problem

A new view took 3 to 4 times as long as DuckDB. Timelines of single creations, from the workers' debug logs, showed two kinds of view.
All figures here are of release builds with 2 workers of 2 threads under 20,000 changes a second, on a machine that other builds shared. So counts and processor times are given, and wall times only as shares.

| | TPC-H, scale 2 | 21 views that store much, 20M rows |
| --- | --: | --: |
| cores busy during a creation | 73% | 100% |
| share of the time after the last scan | 28% | 11% |
| epochs for a view | 15 | 12 |
| processor time, against DuckDB's | 15.5 s, 5.1 | 44 s, 17 |

On [real machines with 900 views](where-the-time-goes.md), a trial alone took 0.35 to 0.45 s, and each of a creation's two commits about 0.5 s.

## What changed

| change | what it gains |
| --- | --- |
| One barrier ends a stage and starts the next, once all workers have come to its end (`control/builds/stage_ends`) | A small view on 8 workers takes 4 epochs where it took 8, and 11 all-worker rounds where it took 17. |
| A view enters without a trial if its build bounds its upkeep (`dataflow/runtime/upkeep`) | None of TPC-H's 22 views had a trial, where each had one. That run was of a debug build, and all were exact. Their bounds were 0.03 to 0.8 s. |
| A second trial comes as soon as a fixed cost would fit twice | In a story about the leader, a view of 150 ms is readable within 1.25 s, where its second trial alone came after 2 s. |
| A `CREATE` that waits asks for no commit of its own where commits are slow | One commit of two. With `--slow-store` and all these changes, a small view's median was 0.98 and 0.89 s, against 1.09 and 1.05 (debug builds, twelve views in each run). It still waits for the commit in flight. |
| An aggregate's scan has one step for each thread, not two | Each step ships all its groups. Seven views of `peers/run payments` took 7.65 core-seconds where they took 8.08, and the five that only aggregate 9 to 22% less. One run each, without load. |
| A scan is cut by the threads of backfill-only workers too | A scan that fitted into the owner's slots had left the rest of theirs idle. Not timed. |
| A shadow that nobody waits for only takes turns beside new views | One that lost ground had gone strictly first, as the oldest. |

## Ending a stage

Each worker used to ask for a barrier when its own steps had ended, and the leader sent one more once all had reported that.

| option | |
| --- | --- |
| Workers agree in an epoch's frames, and attach the next stage themselves | Not built. The catalog would lag behind the scan positions, and commits would have to allow for that. |
| **Workers announce the end, and the leader starts the next stage on their word** | Built. The word can be stale, as when a new rate limit discards undelivered steps. But the backfill's rule never needed a stage to be complete, and the engine's tests now start stages at random. |
| The last stage's delivery and the view's joining in one epoch too | Not built. It saves one epoch of four, but a delivery of an earlier stage's catch-up would have to pass through the flows in that epoch. |

A worker that has received too many layers now holds back only its own scans of the next stage.

## Admission without a trial

| option | |
| --- | --- |
| Delete trials, and judge by catch-ups alone | Not built. A view is mostly done before its last stage has met a change, so it would wait for a data epoch all the same. |
| A flow's scan, times the share of its table that changes | Built first, and withdrawn. It takes new rows to cost what old ones do, which is false behind a filter on time: the scan passes nearly nothing, and the stream everything. |
| **A flow's whole scan, or two; less only if it has caught up on real changes** | Built. The figure only ever admits, and a view that it doesn't admit has a trial as before. |

The bound assumes that the stream goes on as it has for the last two seconds, which a trial assumes too. It also assumes that a change costs a flow at most 1 µs more than a scanned row. That is about what flushing and merging
one row takes, and it is all that admission knows of merges. It is too little for a lookup that reads the disk, but the state of a build of under a second is still in memory. A large relation that is only probed may not be.

**The bound misses a filter that no stored row passes yet.** A view with `WHERE at > <the moment of its creation>`, and 60,000 hashes for each row that passes, had a bound of 9 ms, and its `CREATE` succeeded.
A trial would have met such rows, and kept it out. Another view stayed within 2.1 s (debug build, one run). A filter that begins some seconds later escapes a trial too.
[Such a view now has its trial](admission-at-the-edges.md).

## What the tests found

With the changed timing, one of sixteen views that don't all fit was neither ready nor refused after five minutes. It had failed a trial, and was then excused whenever it was behind, as its backlog didn't grow.
A steady backlog now excuses only a view that has failed none.

The simulation's seed 5640141, behind a tiny cache, passes with these changes. None of them is aimed at its cause, so that is taken for another history, and not for a fix.

## Why views that store much were left alone

Of their processor time, steps sort and pack for 27%, senders merge and pack again for 15%, the kernel copies into the bucket and the disk cache for 13%, and clears pages for 7%. Scans and expressions take about 12%.

| idea | by that profile |
| --- | --- |
| Store steps' blocks unmerged, and merge once the view is ready | It saves 12%. But the next stage then looks its keys up in eight runs or more where it had two, without Bloom filters, and so do the first epochs. Lookups take 5% already. |
| Steps only partition, and the sender sorts once | About 5%, less what steps no longer add up. |
| One copy of a small group's rows for all its minimums and maximums | About 9% of those views. A group that later grows would be read whole for each change, and nothing would rebuild the view. |
| Hand up to a flush's worth over in the frames | It saves an upload and a fetch for each stage. The next commit would have to store those rows, at the cost of every view's freshness. |

None was built. **Twice DuckDB's time is still missed,** and processor time is what stands in the way: no single part of it has a third.
