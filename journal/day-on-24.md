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
| defined | 4.23 | 4.31 | 4.52 | 19 | 7 | 0 | 11 | 47 | 5 | 1 | 11 | worker 10 (3), worker 17 (3) |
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
