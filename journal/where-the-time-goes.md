# Where the time goes

## The questions

Written before the runs. On one machine no byte crosses a network, workers share their cores, and 32 cores carry a tenth of the load.

1. **Two workers.** Do the scripts work?
2. **24 workers,** each with 42M rows and 25,000 changes a second under 900 views. Stored shipments have never run over real links. Do the standard run's eight views become ready, and in what time?
   If not, the next run would show nothing more, and is not made.
3. **120 such workers.** How long does each view take, beside the limit of that hardware? In each phase, when have half, 90% and all of the workers finished? Are they busy, held up by a few, or waiting, and for what?

**The tables are of 24 workers, not 120.** The third run [never began](#the-run-on-120-that-never-began). The tables had 1 billion rows and 23 GB, not 4 TB, as a machine's disk holds no more.

## Before the redesign

One run of `e863ec0b`, with the commands of [large-runs.md](../docs/large-runs.md#where-the-time-goes) and seed 24. Workers had 5 cores, and each had a host of 4 for the bucket. They were virtual machines of uneven speed, with a tunnelled network.
The eight views were created in turn under 600,000 changes a second. All were exact, and so was one standing view of each family.

**They took 24.5 s, which is 20 times the limit.** On two workers with the same share each, they took 14.1 s.

| view | ready, s | the limit, s | MB that a worker must read | MB that it emitted | core-seconds of its steps | epochs |
| --- | --: | --: | --: | --: | --: | --: |
| speeding | 1.76 | 0.10 | 84 | 2.0 | 0.18 | 8 |
| carrier_bids | 3.67 | 0.22 | 218 | 12.7 | 0.71 | 12 |
| best_bid | 2.63 | 0.37 | 269 | 26.4 | 0.46 | 11 |
| lane_market | 3.25 | 0.10 | 357 | 1.9 | 1.56 | 13 |
| region_daily | 3.08 | 0.09 | 336 | 0.6 | 0.74 | 11 |
| lane_shippers | 4.74 | 0.19 | 34 | 10.4 | 0.41 | 18 |
| lane_top_loads | 2.76 | 0.08 | 84 | 0.0 | 0.01 | 9 |
| bid_depth | 2.60 | 0.08 | 33 | 0.0 | 0.02 | 8 |
| **in all** | **24.5** | **1.2** | | | 4.1 | 90 |

*The limit* is one durable commit, plus the longer of reading and sending. The commit is the run's quickest upload and its quickest publication, 28 and 47 ms. Reading is the needed columns at their declared widths, at the 19 GB/s that one core of such a machine
read from memory. Sending is what the steps emitted, at a link's [90 MB/s](rehearsal.md). Today's operators would add 1.1 s in all, on the 3.7 cores that the standing load leaves.

The phases, summed over the eight views. Each counts from when all workers had ended the one before. The shares are percent of the workers' cores, until 90% had ended the phase; those from "for an epoch" on are idle.

|  | half, s | 90% | last | computing | sending | on disk | stolen | for an epoch | for an upload | for other workers | for the rest | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| defined | 2.52 | 2.61 | 2.84 | 22 | 7 | 0 | 9 | 53 | 3 | 2 | 4 | worker 9 (2), worker 19 (2) |
| stage 1: scanned | 0.65 | 1.56 | 1.91 | 48 | 8 | 0 | 5 | 3 | 2 | 30 | 3 | worker 9 (4), worker 4 (1) |
| stage 1: delivered | 0.85 | 1.43 | 2.88 | 11 | 8 | 0 | 7 | 12 | 18 | 32 | 12 | worker 13 (3), worker 9 (2) |
| later stages: scanned | 2.66 | 2.90 | 3.16 | 20 | 8 | 0 | 8 | 35 | 7 | 6 | 17 | worker 19 (3), worker 9 (1) |
| later stages: delivered | 1.29 | 1.46 | 1.77 | 16 | 7 | 0 | 8 | 33 | 1 | 10 | 25 | worker 19 (2), worker 9 (1) |
| admitted | 4.88 | 4.99 | 5.06 | 24 | 7 | 0 | 9 | 56 | 1 | 2 | 1 | worker 13 (2), worker 6 (2) |
| committed and read | 6.87 | 6.87 | 6.87 | 10 | 7 | 0 | 9 | 18 | 15 | 0 | 41 |  |
| in all | 19.71 | 21.81 | 24.49 | 19 | 7 | 0 | 8 | 33 | 7 | 6 | 18 | worker 9 (12), worker 19 (10) |

- *Computing* is the worker's process, with the standing views, which take 14 of those 19%. *Sending* is all else that the machine ran: the kernel's network and the tunnel. *Stolen* is what its host gave to others.
- A worker waits *for an epoch* while it runs one, mostly for its peers' frames; *for other workers* once it has ended the phase; and *for the rest* while no barrier has come, or the leader or the reader is at work.
- A worker logs a finished step only between epochs, so "scanned" can be late by the rest of an epoch.

**The long tail is 2.7 s, or 11%.** The last workers had no more work: changes and emitted bytes were within 1% on all 24. They had slower machines. The hosts of workers 9 and 19 took 0.6 and 1.2 of their 5 cores, against 0.2 at the median. There was no fault.

| single requests, ms | typical | the slowest 1% |
| --- | --: | --: |
| staleness, at each 0.2 s | 2,400 | 4,400 |
| a data epoch | 610 | 1,060 |
| an epoch without data | 41 | 115 |
| a worker's upload | 162 | 562 |
| the leader's publication | 105 | 305 |

**So the machines mostly waited, and coordination has to change.** The first stage's scans take 8% of the time. A view needs 11 epochs, and any of them can queue behind a data epoch, in which the median worker is busy for 170 of 610 ms.
The trial takes 21%, and the commit with the first read 28%.

Building the 900 standing views took 108 s, and there the bucket is the bound: its hosts moved 140 MB/s each way, while the workers used 2.1 of their 5 cores.

## The run on 120 that never began

253 machines were started. The programs, 370 MB for each, failed to reach 20 of them in five minutes, and 6 in another five. Those few hardly answered their peers either. The cluster waited for all 120 workers and for each one's own gateway, so it never formed.
We gave it back after 16 minutes and 329 core-hours, with no result, to keep enough for the whole day. Two of those minutes were our own mistake: we waited for the benchmark without first reading whether every machine had started.

Next time: send each machine only its own program, compressed. Borrow a few more machines than are needed, time a trivial command on all, and write the lists of hosts from those that answered quickly.

## After the redesign

**The question,** written before the run: on the same 24 workers, how much of the waiting has gone, where is the rest, and where does each second of staleness go?

One run of `66cd7d5c`, as above, on other machines. All views were exact. **The eight took 75 s, and views were up to 35 s stale,** because one machine's disk stalled again and again. **The three views that met no fault took 9.7 s, against 9.6 before,** and a limit of 0.7.

| view | ready, s | before | |
| --- | --: | --: | --- |
| speeding | 17.28 | 1.76 | worker 18's disk stalls |
| carrier_bids | 3.32 | 3.67 | |
| best_bid | 3.08 | 2.63 | |
| lane_market | 3.31 | 3.25 | |
| region_daily | 37.72 | 3.08 | it stalls again, and is left out |
| lane_shippers | 3.82 | 4.74 | on 23 workers, as the rest |
| lane_top_loads | 2.14 | 2.76 | |
| bid_depth | 4.61 | 2.60 | |

The phases of those three:

|  | half, s | 90% | last | computing | sending | on disk | stolen | for an epoch | for an upload | for other workers | for the rest | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| defined | 0.69 | 0.73 | 0.78 | 30 | 10 | 0 | 5 | 47 | 2 | 2 | 4 | worker 9 (1), worker 15 (1) |
| stage 1: scanned | 1.83 | 1.94 | 2.39 | 49 | 8 | 0 | 4 | 32 | 1 | 4 | 1 | worker 9 (3) |
| stage 1: delivered | 0.67 | 1.58 | 1.83 | 15 | 8 | 1 | 4 | 10 | 24 | 30 | 7 | worker 9 (2), worker 17 (1) |
| later stages: scanned | 1.20 | 1.23 | 1.24 | 17 | 8 | 0 | 4 | 25 | 2 | 9 | 34 | worker 15 (1), worker 9 (1) |
| later stages: delivered | 0.77 | 0.81 | 0.84 | 22 | 9 | 1 | 7 | 40 | 3 | 4 | 15 | worker 15 (1), worker 23 (1) |
| admitted | 0.44 | 0.48 | 0.50 | 14 | 8 | 0 | 6 | 57 | 6 | 8 | 0 | worker 15 (3) |
| committed and read | 2.13 | 2.13 | 2.13 | 8 | 7 | 0 | 5 | 10 | 14 | 0 | 56 |  |
| in all | 7.72 | 8.89 | 9.71 | 23 | 8 | 0 | 5 | 25 | 9 | 9 | 21 | worker 9 (7), worker 15 (6) |

In the first run their admission took 1.85 s, and the commit with the first read 2.62. So those two gained 1.8 s, and the stages lost as much. The last were again slow machines: worker 9's host took 1.1 of its cores.

**Staleness,** over 35 commits without a fault, by the leader's [phases](../docs/reference/watching.md#where-staleness-comes-from). Each figure is the median over those commits, in ms.

| phase | the median worker | 90% | the last |
| --- | --: | --: | --: |
| the period between data epochs | | | 1,573 |
| the epoch | 711 | 725 | 737 |
| of that, a worker's own work | 218 | 356 | 539 |
| sorting and packing | 22 | 38 | 63 |
| the upload | 181 | 333 | 503 |
| the leader's lookups, mirror and log | | | 83 |
| **in all** | | | **3,033,** and 4,113 at most |

A read adds 3 ms for the log, and 62 if it needs another worker's manifest (282 at most). TCP's timeouts were rare, so lost packets don't explain the exchanges: workers wait there for the slowest.

## What stands in the way

1. **A commit waits for a worker's cache.** Worker 18's disk was busy all the time, and single requests took over 15 s. Commits waited for them, although the bucket has all that a commit needs.
2. **The slow worker stayed for 52 s** after the first stall began. The leader had found it after 12 s, but its second homes were cold, as the 900 views had just been built. When it went, no commit came for over 10 s, and dozens of top Ns trailed.
3. **A worker was left out during the bulk load,** whose commits are late by nature. That load took 96 s, against 48 before, and the standing views 155 against 108. The machines differed too, so not all of that is the eviction's.
4. **A stage still ends on the timer.** After the first stage of `carrier_bids`, barriers came 213 to 265 ms apart, and the next stage began 470 ms after a typical worker had finished. A stage over 20,000 groups then waits out a data epoch, as no step starts during one. (That gap turned out to be [the slowest upload](waiting-for-a-view.md).)
5. **The slowest worker sets each epoch.** The median one works for 218 of 711 ms. A period is about twice an epoch, so that is most of the staleness too.
6. **Processor time,** once the waiting is gone: [costly views](backfill-costs.md) take twice DuckDB's, with a flat profile.

In both runs the leader logged that a few objects had been "repaired from their other copy". That was [a race with the collector](bugs/scrubber-restored-collected-objects.md). The first three are dealt with in [stalled disks](stalled-disks.md) and [slow workers](slow-workers.md#second-corrections), which have not run on many machines.
