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

## The fourth run

**The question,** written before the run. In the third, a few starved hosts set every epoch, and each move of partitions had one long epoch. Which misses are the hosts', and which stay when a worker has room?
So workers get machines of 8 cores, and keep their 5 threads and their limits on memory and disk. Nothing else differs but the seed.
