# The whole day on 120 workers, at 0.33.0

## The questions

Written before the run. [The last run of this size](day-on-120.md) was of 0.26.0, and failed. Shipments, handovers, hot keys, commits and the rules for slow workers have all been redesigned since, and have run on 24 machines at most.
One machine can carry neither 5 billion rows nor 3M changes a second, and 24 machines don't show what grows with the number of workers.

1. Does the main job end at full size, and where does its time go, beside the hardware's limit?
2. Which limits and bugs show only here?

A few machines first try the scripts. The run is stopped as soon as it has clearly failed.

## The run

One run of 0.33.0, seed 12033, with the layout and the command of [large-runs.md](../docs/large-runs.md): 120 workers of 5 cores, 120 hosts of the bucket, and 6 of the load. They were virtual machines with a tunnelled network. It took 466 core-hours, with the trial of the scripts.

**The day never began.** We stopped after 16 minutes, with 851 of the 900 standing views ready. No view was checked, so there is no table of a new view's phases. No fault was planned, and we stepped in four times.

| seconds | |
| --: | --- |
| 0 to 488 | 5 billion rows are loaded. At 0.26.0 that took 80 s. **The leader hung three times,** for 157, 98 and 22 s, each time until we killed it. Three workers were left out for their links. |
| 488 to 790 | The standing views are built, 75 at a time. 718 are ready after 166 s. Then 56 wait with `staleness` in `throttled_by`, while two thirds of the workers' cores idle. One more worker is left out. |
| 791 to 903 | **One worker's upload hangs, and nothing commits for 112 s,** until we kill that worker. |
| 928 to 968 | The same with another worker. We stop. |

## 1. The leader hangs, and no standby takes over

Its thread was at 100%, and all workers' messages lay unread in its sockets. It went on logging "waiting for worker-27 to write to the store", long after that worker had.

- `NarrowLinks::find` (`control/leader/narrow_links`) compared each slow link with all links. Run alone, it took 2 ms for three slow receivers among 24 workers, **500 ms for one among 120,** and 4 s for eight. It ran at each tick while a commit was overdue.
- `decide` (`node/coordinator/lead`) read no input once a deadline had passed. So when a tick took over its 100 ms, only ticks followed, and the commit stayed overdue for ever. The tasks beside it starved too.
- Each tick still told the standbys that it led.

**It showed on one machine too,** when the large packets of 56 workers shared 250 Mbit/s for 25 s of a bulk load. The leader was still stuck 25 s after the heal, in three runs of three, and a profile had 94% of its time in that function and what it calls. With 12 workers commits went on.
The simulation couldn't see this, as the leader's own time cost nothing on its virtual clock. [The bug's entry](bugs/leader-spins-on-slow-links.md) has the fix.

## 2. One hung upload stops all commits, and its worker is kept

The leader logged "it keeps its partitions, as another worker has gone for slowness in the last five minutes, so look for a hot key". `judge_slowness` (`control/leader/relief`) applied that objection even to a worker that blocked all commits.
Among 120 workers somebody has nearly always gone in the last five minutes.

The upload was neither answered, nor given up, nor rescued by a hedge in 120 s. Small new uploads through the same gateway then took 60 ms. A large upload failed only after 20 s plus all bytes in flight at 32 kB/s, which can be a quarter of an hour.
**Why it hung was not traced.** The host of SeaweedFS's master was starved, with a load of 32 on 8 cores, and its ring of locks kept changing. SeaweedFS serves one key's requests in turn, so a hedge under the same name may have waited behind the first.
Leaving out a worker for each such request would be no cure. An upload that a commit waits for needs a deadline, and another name or another generation.

## Where the time went

These are medians over the commits, in ms. Three figures are the median worker, 90% of them, and the last.

| | loading (23 commits with rows) | building the standing views (129 commits, without live changes) |
| --- | --: | --: |
| the period between data epochs | 3,651 | 1,700 |
| the epoch | 1,737; 2,012; 2,826 | 138; 164; 199 |
| of that, a worker's own work | 181; 454; 903 | 5; 11; 33 |
| the upload | 740; 1,277; 3,462 | 294; 614; 1,271 |
| the leader's lookups; its mirror; the log | 354; 147; 10 | 510; 310; 10 |
| **a commit's staleness; the slowest 1%** | **13,490; 25,962** | **5,092; 17,401** |

| the median worker's 5 cores | loading, with its hangs | the first 290 s of building |
| --- | --: | --: |
| computing | 0.27 | 0.97 |
| sending, and the kernel | 0.56 | 0.42 |
| on disk | 0.00 | 0.00 |
| taken by the host | 0.47 | 0.37 |
| waiting | 3.76 | 3.26 |
| workers that lost over one core to their hosts; over two | 16; 5 | 13; 2 |

So the machines mostly waited: for the slowest upload, for the leader's requests, and for the two bugs. A worker stores about 1 GB of the history, which crosses links of 90 MB/s some three times, so we estimate the limit of the load at 35 s.
**A commit was 5 s stale at the median before any live change came.** The leader's requests took 0.8 s of that, against 0.1 on 24 workers, and all of them go through the master's gateway.

## For the next run

- A minute costs 20 core-hours. Starting and copying took 5 minutes.
- Start at most 256 machines, with three spare workers and three spare hosts for the bucket. Two machines could not be reached; we destroyed them at once, as each command otherwise waits for them.
- Send each role only its own program, stripped and compressed: 45 MB for a worker, and 36 for the bucket. Try the scripts on a few machines first.
- Give SeaweedFS's master and names the hosts that lose least time, and watch them. Their trouble isn't Seamline's, but Seamline must get over it.
- Read the leader's log every half minute, and not only the benchmark's.
