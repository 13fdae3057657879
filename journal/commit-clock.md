# Commits that clock themselves, and one controller

## The problem

An idle cluster was up to 2.5 s stale, because every tenth barrier committed. That spent half of the promise on a timer. The other half
was guarded by a control loop that never measured staleness: it steered by five proxies, and each failed run had added a rule to it
([governor](governor.md), [near-capacity](near-capacity.md), [intakes](intakes.md)). And a cluster that had fallen behind came back slowly or
never, as no worker's epoch could pass 16 MiB.

## The commit clock

Staleness peaks at the time between two intakes plus the second commit's latency. So the next commit is due when `--freshness`, less the
last latency, has passed, and goes once the last is durable (`control/leader/cadence.rs`). Costly intakes are spaced to take a quarter of
the time, as far as 2.5 s of staleness allows. Only regular commits are intakes, unless an inbox fills.

**A commit needn't be decided before its intake.** At saturation a barrier used to have to say, a whole epoch ahead, whether it would commit. If
the last upload was 50 ms from done, it couldn't, and three rules paused and hurried barriers to avoid that. Now the intake goes at once, and an
empty epoch commits it when it has ended. That costs a few milliseconds, and made a second barrier in flight needless. With one in flight, a
pause or a drop is in the very next barrier, so the message that overtook barriers to stop scans went too.

## One controller

The leader knows when each committed intake was sent, and so how stale the views are. Changes that wait in their producers it can't see, and takes
to be as old as the backpressure. The governor integrates the error: `share *= 2 ^ (2 * (3 s - staleness) * seconds)`, between 1/16 and 1.

| | at `ddf6b6f` | now |
| --- | --- | --- |
| what it steers by | commit latency, epoch length, backpressure, memory, runs in a trace | staleness |
| ways to hold a backfill back | processor time, steps at once, steps at a scanner, a window by share, a window by flush speed, room and clearance, a queue for slack, a stop behind a stuck commit, the brake | processor time, by the share, which is 0 behind a stuck commit. Waiting output is bounded, as every queue is |
| ways to ask for a barrier | hurry, make room, nudge, await, call for an intake | `ask(need)`. A `FLUSH` can also force the next one to be an intake |
| named constants: cadence, governor, scheduler, inbox | 4, 11, 5, 2 | 4, 2, 3, 4; and 3 for [shipments](shipments.md) |
| lines without tests: cadence, governor, scheduler, inbox | 234, 138, 328, 215 | 234, 47, 299, 257 |
| lines: room, clearance and the brake; shipments and ingesting | 163; none | none; 258 |

So there are far fewer rules, and no fewer lines. Memory and compaction need no symptom of their own: the first becomes backpressure, the second
longer epochs, and both are staleness. Many workers no longer start a backfill at a small share. That guarded the commit's flush, which a backfill no
longer uses; we have not run 120 workers since.

## Larger epochs for a cluster that is behind

An epoch's cost is far from linear in its size. On 2 workers of 1 thread, with 100M rows and 60 standing views, a saturated cluster took 502,000 and
534,000 changes a second with inboxes of 16 MiB, and 712,000, 721,000 and 784,000 with inboxes that grew to 64 MiB (`b8fb4f5` and `b5757d4`; five 4-core VMs).

| the inbox's capacity | found, one run each |
| --- | --- |
| fixed | after 150% of capacity for a minute, and then 70%: within 5 s again after 145 s |
| in proportion to staleness beyond 2.5 s (`b5757d4`) | after 62 s, from a load 42% higher. But at 70% for minutes, staleness swung between 4.5 and 9.7 s |
| doubling in 20 s while it is full, and halving as slowly (`bbc995d`, chosen) | after 3, 5 and 10 s. For the load of 70%, see below |

The second forgot its size whenever it had caught up, and so had to fall behind again to get it back. It also reached 64 MiB within seconds, where an
epoch takes 3 s: every burst then makes statements wait, and the benchmark measures a "capacity" at which the 5 s can't be kept. A large inbox costs nothing
while it isn't full, so the third keeps it. **The slow growth also keeps the benchmark's measured capacity near that of 16 MiB,** so its loads of 70% and 90% are
lower than the second design's, though no lower than they were.

## What it came to

At `52dbd77`, on 8-core EPYC VMs whose speeds differ, with `--rows 100000000 --check-one-copy`. Every run that ended was exact.

`seamline bench --workers 3 --threads 2`, a VM to itself:

| | before (`b8fb4f5`) | now |
| --- | --- | --- |
| most staleness, s | 2.76, 2.84 | 1.36, 1.22; but **2.09** on another VM, during the checks |
| the eight views, s | 4.77, 4.68 | **5.29, 4.93**, with all else that changed in between |
| p99 of a read of one key while 64 views are built, ms (`--scenario point-reads --rows 80000000 --rate 25000 --together --copies 8`) | 11.6 | 15.1, 9.5, 8.2 |

So this setting doesn't reproduce the 34 ms that eight machines had shown, and proves no gain. With `--scenario steady --seconds 20 -- --freshness F`, one run each:

| `--freshness` | most staleness under the steady load, s | commits a second | objects written a second by a worker, merges included | the eight views, s |
| --- | --: | --: | --: | --: |
| 0.5 s | 0.63 | 2.3 | 9.4 | 7.35 |
| 1 s | 1.08 | 1.1 | 4.4 | 6.26 |
| 2.5 s | 2.59 | 0.4, by the setting | 1.5 | 5.15 |

The coordinator writes one more for each commit. **Freshness costs time to ready,** probably because smaller intakes take more of the time that scans would have had.

`--workers 2 --threads 1`, two runs at a time on each VM, which disturbs both:

| flags | most staleness, s |
| --- | --- |
| `--scenario overload --standing 60 --seconds 30`, once it has recovered | 3.43, 3.97, 4.32 |
| `--scenario slow-store --copies 4` | 4.66, 4.41, 4.75 |
| `--scenario hostile --copies 2` | 2.87, 2.91, 2.84 |
| `--scenario load-steps --standing 60 --copies 2 --together` | **6.38, 5.15**, and one in which **a view was refused**. Each shared its VM with a failing run of the next row |
| `--scenario heavy-load --standing 60 --views region_daily --copies 8` | 4.30, **13.5**, one **refused** at 9.8, and five **stopped after 500 s** at 15 and more. Three of those had filled their disk |
| `--scenario heavy-load-control --standing 60 --seconds 120` | 3.46, **5.13** |
| `--scenario jam --views lane_market`, two runs | scans stopped within 0 and **2.13** s of a pause; answers took up to **3.6 s** |

**A load of 70% for minutes still breaks the promise.** The measured capacity is now 540,000 to 720,000 changes a second, so these tables of 100M rows take as many changes in four
minutes. Staleness rose as they grew, and a view that waits for idle time to catch up prolongs the run. Three of the eight had passed 5 s within the controls' two minutes. The controls were too short,
and not at the same rates, to say how much of that the new views cause. The jump to 90% held before and doesn't now; we have not separated the higher load, the shared VMs and
the new controller as its cause. Next: controls as long as the runs, with `--capacity`, at 300M rows and on VMs of their own; and letting a view that lacks little try an epoch without idle time.

## Old against new, on tables larger than memory

`seamline bench --scenario load-steps --workers 2 --threads 1 --rows 300000000 --check-one-copy --standing 60 --copies 2 --together`, each run on an 8-core VM of its own.
The workers have 4 GiB each for about 5 GB of state, and the store and their folders are in the VM's memory. "Now" is about `a6becf5`.

| | before (`ddf6b6f`), two runs | now, three runs |
| --- | --: | --: |
| the 60 standing views are ready, s | 44, 47 | **78, 76, 79** |
| capacity, changes a second | 642,000, 640,000 | **353,000, 342,000, 356,000** |
| the 16 new views' scans, s | 85, 80 | **244, 163, 145** |
| most staleness, s | 3.6, 3.5 | not reported: no run was seen to end |

**This is a regression of about half,** and it has not been bisected. Three more runs, of `heavy-load`, measured capacities of 340,000, 443,000 and 519,000.
Five of the six ended when the VM ran out of memory, with the killed worker at 3.0 of its 4 GiB; in the sixth, which we stopped, the store and the workers' copies had taken 23 of the 32 GB.

The first suspect is [the paged cache](paged-storage.md). Mapped files used as much of the machine's memory as they liked (the old workers' peak was 5.6 GiB), while a block that doesn't fit
`--memory` is now read and checksummed again. A profile is flat, though: going by addresses in a stripped binary, its highest points are the loads that gather looked-up rows and search a block, about a sixth of the foreground's time.
[Cache costs](cache-costs.md) has the causes that were found later.
