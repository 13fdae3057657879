# The whole day on 24 machines, after the redesign

## The questions

Written before the runs. On one machine no byte crosses a network, and a worker's share is a hundredth of a real one, so a join or a failover there moves almost nothing.

1. Handovers now go step by step, and a loss moves only orphans. With 42M rows and 25,000 changes a second for each worker, over real links, how long do the two joins and the drain take, and how stale do views get in each of the five faults?
2. Are all forty new views ready and exact, and where does their time go?

24 workers are the fewest for which [earlier figures](day-on-120.md) exist. The day on 120 is run only if this one holds.

## The rehearsal on one machine

One run of `43644ff5`, on twelve cores on which it had priority over builds: `tools/bench/day.py --workers 24 --rows 6000000 --rate 15000 --seconds 396`, with a hot key and a slowed store.
All forty views were exact, and ready within 3.5 s. No worker was left out, and the joins took 16 s. Views were at most 4.4 s stale, but for 5.2 s at the leader's death.

## The first run

`43644ff5`, seed 2401, with the [commands and faults of the manual](../docs/large-runs.md#the-whole-day): 1 billion rows, 600,000 changes a second, 900 views. Workers had 5 cores, and each a host of 4 for the bucket.
They were virtual machines with a tunnelled network, on crowded hosts: **at any time two to four workers got only about 1.4 of their 5 cores,** and which ones changed from minute to minute. So the run had more slow workers than the one that we slowed.

**All forty views became ready and were exact, and none was refused. Staleness missed its goal in every fault.**

| seconds | what happened | staleness: typical, s | at most |
| --- | --- | --: | --: |
| 0 to 55 | no fault | 2.5 | 3.9 |
| 55 to 144 | worker 10 lost 61% of its time to its host, was left out, and returned | 4.0 | 13.4 |
| 144 to 264 | worker 6 was slowed for 45 s, beside two slow hosts; none was left out | 3.5 | 13.6 |
| 264 to 384 | worker 12 was destroyed | 26 | 49 |
| 384 to 504 | two workers joined, in 90 and 180 s | 4.1 | 21 |
| 504 to 624 | worker 18 drained | 6.0 | 21 |
| 624 to 794 | the leader was killed | 44 | 57 |

Views took 2.4 to 114 s, and 14 at the median. These are the phases of the eight that met no fault, which took 40 s; the columns are [as before](where-the-time-goes.md#before-the-redesign), and the limit is about 1.2 s.

|  | half, s | 90% | last | computing | sending | on disk | stolen | for an epoch | for an upload | for other workers | for the rest | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| defined | 4.23 | 4.31 | 4.52 | 19 | 8 | 0 | 11 | 47 | 5 | 1 | 11 | worker 10 (3), worker 17 (3) |
| stage 1: scanned | 1.99 | 2.59 | 3.53 | 42 | 8 | 0 | 8 | 20 | 2 | 18 | 2 | worker 4 (2), worker 10 (2) |
| stage 1: delivered | 2.60 | 4.28 | 5.98 | 19 | 9 | 0 | 8 | 20 | 14 | 27 | 3 | worker 17 (3), worker 15 (2) |
| later stages: scanned | 6.39 | 7.03 | 9.04 | 23 | 8 | 0 | 8 | 33 | 6 | 7 | 15 | worker 4 (3), worker 17 (2) |
| later stages: delivered | 0.46 | 0.80 | 1.40 | 12 | 8 | 0 | 9 | 15 | 7 | 28 | 20 | worker 4 (2), worker 17 (2) |
| admitted | 3.51 | 3.62 | 3.71 | 21 | 8 | 0 | 12 | 53 | 1 | 2 | 3 | worker 4 (3), worker 17 (3) |
| committed and read | 11.47 | 11.47 | 11.47 | 14 | 8 | 0 | 9 | 32 | 9 | 0 | 28 |  |
| in all | 30.64 | 34.09 | 39.67 | 20 | 8 | 0 | 9 | 33 | 7 | 7 | 15 | worker 17 (14), worker 4 (12) |

The last were those on slow hosts. Without a fault a commit was 3.0 s stale: a period of 1.55 s, an epoch of 0.83 in which the median worker worked for 0.21, the slowest upload of 0.48, and 0.11 at the leader.

### Why the faults cost so much

1. **One slow epoch held the writers.** The generation after the loss committed within 2 s. But a worker that had gained partitions needed 3.8 s for its first epoch, so the last 37 views were stopped as having turned costly.
   That cut their tables to 3% of their streams for 8 s, while cores were idle.
2. **A stream could hardly go faster than its load.** A batch of over 16 KiB made a round trip of its own, from the worker that took it in to the producer's home. Forty a second were due, and a slow host managed 40 to 90.
   So 45 s stood queued at one producer until the load ended, where the cluster couldn't see it: its own estimate read 0 to 0.5 s. We first blamed views that trailed, and then the credits.
   But once the load had ended, that one stream came in at a flat 5 MB/s, and never called for an epoch. A delay of 15 ms between two workers [reproduces it](admission-at-the-edges.md).
3. **Slow workers stayed,** as several were slow at once, or as "the others aren't ready to take over".
4. **Commits waited for a cache's disk** again, for 10 s.
5. **Merges write six times what flushes do:** about 20 MB/s for each worker, against 3.5. Second homes fetch all of that, which is two thirds of what a worker receives.

## The second run

**The question,** written before the run: each of those five causes has had a change, tried only on one machine. On the same day, which of them are gone, and are views still exact with steps that run during epochs and with the write-ahead log?

One run, seed 2402, of the code with those changes, on other machines. **It failed, and was stopped at second 515.** By then 15 new views were ready, and 11 had been refused for overload.
No view was checked: we ended the benchmark in order to verify them at rest, and it dropped its views as it ended.

| | the first run | the second |
| --- | --: | --: |
| loading the rows; building the 900 views, s | 56; 145 | 78; 237 |
| from second 200 to 260: the median worker's cores | 0.90 | 1.05 |
| an epoch's work, ms: the median worker; the slowest | 234; 726 | 348; 1,115 |
| a commit's staleness, s | 3.6 | 4.6 |
| staleness after the machine was destroyed, s | 49 | 119, and rising |
| views that trailed | about 40 | none when we looked |
| objects "repaired" by mistake | 8 | 0 |

The machines were probably slower: on one machine, side by side, with 30M rows for one worker, a change cost 35.2 µs and 681 bytes before, and 33.7 and 613 after. So the two runs don't show what the changes gain or cost.
In particular, steps that run during epochs may hurt a worker whose idle cores exist only on paper. We have not measured that.

### What stands in the way

**Some worker always had a slow host, and such a worker can't carry a share.** It got 1.5 or 1.6 cores, and a share needs 1.05 for the process and 0.4 for the network, with nothing for backfills or a backlog.
It took three to four times as long for an epoch as the median worker, so epochs took 2 s, and the cluster took in less than the load while the median worker had three cores idle.

1. **Leaving it out doesn't help.** We killed worker 11, which had set every epoch for minutes. Then worker 14 did, and then 19, and each now had a larger share.
2. **It is seldom left out.** The rule asks that it stand out from the next slowest, and that its successors be warm. But while views are late, the leader holds back the warming of second homes, so they stay cold. After worker 11's death one successor needed 13 s for its first epoch.
3. **Shares are equal.** [Weights](stragglers.md) were deleted, as they lost to eviction with one slow worker among sound ones. That trial had no case of several slow workers that change.

So on such machines either shares must follow speed, and move within seconds; or a share must cost about half as much; or the load must be half. Most of a slow worker's time goes to work that no epoch waits for: merges, following its neighbours, and backfills.
It could put those off while it is the slowest. **The day on 120 was not run,** as it would only have more slow hosts.

## The third run

**The questions,** written before the run. Since the second, a starved worker [runs its epochs first](uneven-hosts.md), and lateness no longer keeps second homes cold. One machine can't give 24 workers their 42M rows each, real links and hosts of uneven speed.

1. On the same layout, load and faults, is the day within its goals? If not, which phase of a commit takes the seconds, and on which workers?
2. Are all forty views exact? This code has not been checked at a billion rows.
3. Does one cut of power to all machines, with the bucket and etcd, lose an acknowledged row? Processes on one machine share a page cache that outlives them. Three machines and a client answer this.

One run of `07a81d63`, seed 2403, for 104 core-hours. **All forty views were ready and exact, and none was refused. Staleness still missed its goal in every part of the day,** but its peak fell from 57 s to 20, and the cluster caught up after each fault.
The hosts were as crowded as before: on average four workers at a time lost over one core to theirs, and the worst lost 2.5 of its 5.

## The fourth run

**The question,** written before the run. In the third, a few starved hosts set every epoch, and each move of partitions had one long epoch. Which misses are the hosts', and which stay when a worker has room?
So workers get machines of 8 cores, and keep their 5 threads and their limits on memory and disk. Nothing else differs but the seed.

One run, seed 2404, for 124 core-hours. **All forty views were exact again, and staleness missed again.** Larger machines were no less starved: the worst lost 3.7 of its 8 cores on average. So the run did not remove the hosts' part, as it was meant to.
Until the leader's death commits were 0.6 to 1.4 s fresher, and the burst took a fifth of the time. The long epochs stayed.

## What the third and fourth runs show

Each ran once, on other virtual machines, whose speeds differ by up to a factor of two.

| staleness, s: median; at most | goal | the third run | the fourth |
| --- | --- | --- | --- |
| 0 to 144: no planned fault | 5 | 3.4; **6.2** | 3.0; **10.8** as a worker that had been left out returned, and then **6.2** |
| 144 to 264: a worker is slowed for 45 s | 5, and over 10 fails | 4.0; **10.2.** It was left out after 2 s | 3.0; 5.0. It stayed |
| 264 to 384: a machine is destroyed | 5, and over 10 fails | 3.6; **10.8** | 2.7; **13.9** |
| 384 to 504: the burst, and two joins | 5 | 5.0; **12.1** in the burst, and **15.6** at the joins | 3.4; **8.6** |
| 504 to 624: a drain | 5 | 4.9; **20.0** | 3.4; **15.8** |
| 624 to 794: the leader is killed | 5 | 4.1; **9.9** | 10.2; **12,** and **46** once a worker had been left out at 644 |

[BENCHMARKS.md](../BENCHMARKS.md#the-whole-day-on-24-workers) has the other figures beside their goals.
One condition was not met: **no view was in the middle of its build when the machine was destroyed.** The views' schedule begins 3 s after the trace, so that view's `CREATE` came just as the machine died.
Five views were being built at the third run's joins, and one at the fourth's failover at second 644.

### Where each second of staleness goes

These are the means of the [phases](../docs/reference/watching.md#where-staleness-comes-from) over the commits of a span, in seconds. A pair is the median worker and the slowest.

| | the third run, 0 to 144 | 624 to 794 | the fourth, 144 to 264 |
| --- | --: | --: | --: |
| the period between data epochs | 1.50 | 2.06 | 1.49 |
| the epoch | 1.04 | 1.61 | 1.00 |
| of which a worker's own work | 0.21; 0.75 | 0.43; 1.24 | 0.19; 0.69 |
| all uploads | 0.82 | 0.71 | 0.51 |
| of which a worker's requests | 0.22; 0.80 | 0.21; 0.70 | 0.16; 0.52 |
| at the leader | 0.13 | 0.11 | 0.13 |
| **a commit's staleness** | **3.5** | **4.5** | **3.1** |

The slowest worker takes three to four times as long as the median one, and the period grows with the epoch. So under 2 s are left for any fault. In the third run the median worker's part of each period grew by half over the day, while the forty views were added.

**Every move of partitions costs one long epoch,** even when nothing has failed. The leader's death moves none.

| the first data epoch, s | the third run | the fourth | what its slowest worker did |
| --- | --: | --: | --- |
| the leader's death | 1.3 | 1.6 | as usual |
| a worker is lost or left out | 3.3, 3.0 | 3.6, 8.7 | It read its new partitions from its disk: a second home isn't in memory. The 8.7 s were on a host that took 3.3 of 8 cores. |
| a join | 6.0 | 3.3, 3.8 | In the 6.0 s a joiner's disk was always busy. It fills its memory only once its disk is warm, and that one had had under 5 s. |
| a drain | 8.6 | 8.1 | It waited for the bucket. The drain's 10 s ran out while it lacked 199 and 402 MiB, as a join had changed the second homes 50 and 17 s before. |

Two things then add to that epoch.

1. **One to three views trail.** In all those epochs but one, joins or large aggregates were stopped for their processor time or their waits, which the cold caches had caused. Reads of them waited while they caught up. After the third run's drain no commit was over 14.1 s stale, and reads were 20.
2. **The backlog drains slowly.** By the code, a long epoch lowers the quotas, and steady producers then get 2.25 s of their rows into an epoch that takes 1.5 to 2.5 s. After the third run's joins, commits were back to 6 s within 14 s, and views stayed over 10 s stale for another 12.

**The 46 s were a chain.** Worker 16 was left out for slow uploads, 19 s after the leader's death; we didn't trace why they were slow. Its successor was on a starved host, and set most epochs from then on.
Three views trailed for up to 26 s, and the return of worker 16 was one more move. So leaving it out cost far more than the 5 s for which commits had waited.

### Where new views' time goes

These are the sums for the third run's first six views, which met no fault. [The columns](where-the-time-goes.md#before-the-redesign) from "computing" on are percentages of the workers' cores.

|  | half, s | 90% | last | computing | sending | on disk | stolen | for an epoch | for an upload | for other workers | for the rest | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| defined | 3.58 | 3.70 | 3.78 | 23 | 9 | 0 | 12 | 49 | 4 | 1 | 1 | worker 6 (3), worker 17 (2) |
| stage 1: scanned | 1.69 | 2.89 | 8.22 | 39 | 9 | 0 | 11 | 16 | 3 | 20 | 2 | worker 10 (2), worker 23 (2) |
| stage 1: delivered | 1.90 | 7.93 | 9.78 | 16 | 10 | 0 | 13 | 13 | 5 | 43 | 0 | worker 6 (3), worker 10 (1) |
| later stages: scanned | 2.57 | 3.40 | 15.88 | 23 | 9 | 0 | 12 | 33 | 6 | 14 | 3 | worker 23 (2), worker 6 (2) |
| later stages: delivered | 0.21 | 0.37 | 1.66 | 16 | 9 | 0 | 14 | 31 | 1 | 27 | 2 | worker 23 (2), worker 8 (1) |
| admitted | 3.13 | 3.23 | 3.31 | 24 | 10 | 0 | 12 | 48 | 1 | 2 | 3 | worker 9 (2), worker 8 (2) |
| committed and read | 6.57 | 6.57 | 6.57 | 22 | 10 | 0 | 13 | 38 | 5 | 0 | 10 |  |
| in all | 19.67 | 28.11 | 49.20 | 23 | 10 | 0 | 12 | 31 | 4 | 17 | 4 | worker 6 (11), worker 23 (7) |

**Three fifths of the time pass after half of the workers have ended a phase,** where a quarter did in the first run. In the scans the last worker took 24 s and the median one 4.3; in the first run's eight views they took 12.6 and 8.4.
That is probably the price of putting epochs first: a starved worker's backfill gets next to nothing while its epochs run, and all wait for it. No run had the same hosts without that rule, so neither its price nor its gain is measured by itself.
Five such views of the fourth run took 29 s, and 17 until half of the workers had ended each phase.

### The bucket

These are the gateways' own counters over the day. The prices are $5 for a million `PUT`s or listings, $0.40 for a million `GET`s, and $0.023 for a GB in a month. An idle cluster was not measured.

| | the third run | the fourth |
| --- | --: | --: |
| `PUT`s and listings; `GET`s a second | 103; 671 | 116; 627 |
| MB/s to the bucket; from it | 522; 657 | 530; 585 |
| live objects at the end, GB | 121 | 120 |
| dollars a month, for requests; for storage | 2,060; 3 | 2,180; 3 |

### A cut of power

Three machines each ran etcd, a host of the bucket with one copy of each object, and a worker; two had a coordinator too. A fourth ran `seamline chaos --connect --untimed` with seed 2405, and twelve clients that inserted 200 rows at a time.
All three lost their power at once, and with it what they hadn't synced. By then 430 statements had been acknowledged, 12 of them in the last second. Commits resumed 11 s after the roles were started again.

**No acknowledged row was lost.** Each worker read all 1,156 acknowledged statements whole, and none of the 12 that had failed. The checker found no violation. It was one cut.

### What to do next

The day does not hold on 24, so **it was not run on 120.** None of these has been tried.

1. **Let a handover end only when it costs nothing.** A drain could wait for its successors for as long as they gain ground, and a joiner could fill its memory before it reports itself warm. That concerns the longest epochs above.
2. **Stop no view for what cold caches cost it,** and don't lower the quotas by such an epoch.
3. **Keep a second home's hot blocks in memory,** or a failover can't stay under 8 s: 4.2 s pass until its first data epoch, which takes 3, and its commit 0.9.
4. **Let shares follow speed,** for the epochs and even more for the scans. The median worker computes for a quarter of its time.

The logs also showed [a cancellation that passed for a panic](bugs/cancellation-passed-for-a-panic.md), which is fixed.
