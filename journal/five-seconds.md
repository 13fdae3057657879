# The five seconds: measure, keep a reserve, say no

> Each rule says how it was built, or that it wasn't. [The promise still breaks](#what-admission-came-to) where the live load alone is too much, and
> `tests/capacity/test_freshness.py` shows that as an expected failure. Six sections have measurements, of which [the last](#a-machine-whose-speed-varies) is the newest; the rest is argument, and says where it is weak.

## The problem

Two rounds of tuning ([near-capacity](near-capacity.md), [busy-cluster](busy-cluster.md)) left the promise broken, because nothing in the loop bounds time. An epoch is
bounded in bytes. A view's budget grows with the epoch. Admission looks at the last intake, without the newcomer, and gives up looking after 30 s of
backpressure. The governor never goes below a sixteenth, and covers only scans. A view that trails has one way back, however long that is.

## What a prototype showed

The prototype was `ea64f08` with three switches. *Paced* let large merges have an eighth of one thread at the epochs' priority, in place of their fuel. *Strict* also
charged every step to the governor, took its share to zero, stopped backfills and admission while intakes took over two thirds of the time, and refused a view after 30 s of
that, or after 5 s once the cluster had been full for 30.

Each run is `seamline bench --workers 2 --threads 1 --rows 100000000 --check-one-copy --standing 60`. Six ran side by side on an otherwise idle 32-core EPYC VM, on five
cores each, with one seed and one capacity: 498,000, 494,000 and 531,000 changes a second in the three rounds. **They shared a disk,** and in the third round uploads took
over 4 s in all six at once, so that round says little. Runs were interrupted after 140 to 160 s of load; 12 of the 18 had not ended by then, or were still checking their views. The six that had were exact.

| | most staleness, s | views refused | share of the time in intakes: at first, and at its highest |
| --- | --- | --- | --- |
| `heavy-load-control --seconds 130` | **9.2, 6.1, 12.4** | | 63 to 73%, then 93 to 96% |
| the same, paced | **6.9, 6.0, 12.3** | | 63 to 75%, then 92 to 96% |
| `heavy-load --views region_daily --copies 8 --private` | **7.7, 13.8, 19.8** | 1, 0, 1 of 8; and 1, 4, 3 ready | 62 to 81%, then 100% |
| the same, strict | **6.1, 6.3, 14.5** | 8, 7, 7 of 8 | 67 to 79%, then 94 to 100% |
| the same, strict, at half of the capacity | 4.4, 4.3, **11.9** | **6, 1, 5** of 8 | 59 to 63%, then 83 to 93% |
| `load-steps --copies 2 --together`, strict | **6.4**, 4.8, **10.5** | 10, 7, 14 of 16 | 56 to 58%, then 81 to 93% |

1. **Stopping backfills and refusing views takes away most of what they cost.** Heavy load was then about as stale as its control, but nearly all its views were refused.
2. **That is not enough, as the control fails by itself.** As its tables grow, its longest intakes go from under 2.5 s to between 3 and 4 s. Pacing the merges helped in one round of three. So the wrong guess was
   *that bursts of merges are the cause*: they only come on top of a cost that has grown.
3. **The share of the time in intakes, at today's cadence, can't be what admits a view.** Half of the capacity and 70% of it start out nearly alike, so a limit of two thirds refused views that fit. Much of an intake's cost is fixed, and the
   cadence *shortens* the period as intakes grow, until from about 1.2 s they run back to back whatever the load.
4. **Refusing must be quick.** Eight refusals in turn took about two minutes, probably because each view first entered the catalog, waited, and left again. By then the load alone was too much.

## What admission came to

Each run is `seamline bench --workers 2 --threads 1 --rows 100000000 --check-one-copy --standing 60` with a fresh seed, on a 32-core EPYC VM with rules 1, 5 and 6, and without rules 2, 3, 4 and 7. In three rounds, six, seven and six clusters ran side by side, on five, four
and four cores each, most with their data in memory. Their capacities, 327,000 to 569,000 changes a second, show that they disturbed each other. In the second and third round large merges were paced (rule 8), but where the table says not.
An asterisk marks a run that was interrupted, after 190 to 370 s. All others were exact.

| most staleness, s | first round | second | third | views refused |
| --- | --: | --: | --: | --- |
| `heavy-load-control --seconds 130`, not paced | **7.49** | **9.14** | 4.44 | |
| the same, paced | | **8.16** | 4.57 | |
| `heavy-load --views region_daily --copies 8 --private` | **6.78**, and a new view trailed | **9.15** | **5.45**\* | 1, 8 and 0 of 8 |
| the same at 250,000, 203,000 and 203,000 a second: 73, 43 and 36% of capacity | **8.33** | 4.09 | **5.21** | none |
| `load-steps --copies 2 --together` | **7.77** | **6.88** | **5.93**\* | none |
| `--copies 4 --private` | **9.13**\* | **5.49**\* | | none, but only 19 of 32 were ready |
| `--copies 2 --private --scenario slow-store` | **8.91** | **5.65**\* | | none; 16 and 12 of 16 were ready |

**So these commands don't keep the five seconds.** Views that don't fit are refused, but the control fails by itself: its intakes go from 1.3 s to 3 s for ten seconds or more while the views' own time stays the same, and the store's folder grows as it does
in a large merge. No rule of admission can help that, and pacing those merges didn't. In the first two rounds the clusters were late at about the same time, and in the third neither control was, so the machine may have had a part. The other runs' peaks were not traced.

The standard run, on 16 cores, refused no view and was at most 1.54 and 1.63 s stale. Its views took 13.5 s in all, against 8.5 s for `ea64f08` beside it, since each now waits for changes to be measured on. With an intake brought forward after
twice the length of the last, in place of three times, they took 10.2 s.

## With quotas and shadows

Each run is `seamline bench --workers 2 --threads 1 --rows 100000000 --check-one-copy --standing 60 --capacity 500000` with a fresh seed, on four cores of a 32-core EPYC VM, with its data in memory. The workers have two of those cores.
The builds had more logging, and switches for the experiments below. Rounds A and B are of `77195af`, with seven clusters side by side. Rounds C and D are of `7adc7de`, with five and four. **So the commit and the crowding changed together,**
and each round had a new VM but for D. Fewer than eight runs were made of each command. The capacities that were measured ran from 268,000 to 901,000 changes a second.
An asterisk marks a run that was interrupted, after 250 to 290 s, and so was not checked. All others were exact, but for the one that a refusal ended.

| most staleness, s | A | B | C | D | new views |
| --- | --: | --: | --: | --: | --- |
| `heavy-load-control --seconds 130` | **77.8**\* | **79.1**\* | 4.52 | | |
| the same, with its data on disk | **59.8**\* | | | | |
| `heavy-load --views region_daily --copies 8 --private` | **33.7** | | | **10.99** | 7 of 8 refused, both times |
| those views at `--rate 250000`, half of the capacity | | **12.4** | 4.72 | | B: **the first was refused,** which ended the run. C: all 8 ready |
| `load-steps --copies 2 --together` | **16.1**\* | | | **8.45**\* | A: 1 refused, none ready. D: all 16 ready |
| `--copies 4 --private` | | | **6.89**\* | | 19 of 32 ready, none refused |
| `--copies 2 --private --scenario slow-store` | | | **5.43**\* | | all 16 ready |
| the standard run, with no flags, on 12 cores | | | | 1.55 | all 8 ready, in 7.5 s in all |

**So four of these commands missed the five seconds in every run,** and the control and half of the capacity kept them only on the less crowded machine. These experiments on the control were not kept:

| most staleness, s | A | B | C | D |
| --- | --: | --: | --: | --: |
| no large merges (runs pile up, to 81) | **94.4**\* | | | |
| a quarter of the fuel | **78.5**\* | | | |
| four cores for the workers, in place of two | **27.5**\* | | | |
| no quota | | **51.6**\* | | |
| no quota, and 10 GiB for each worker | | **9.37**\* | | |
| no change to `carriers`, and so no rescans | | **9.95**\* | | |
| the same, and no quota | | **6.76**\* | | |
| broadcast joins replaced at once (`max_rescan` of 1 ms) | | | 3.77 | |
| the same, and no quota | | **8.15**\* | | |
| `--unprotected` | | | | **6.34**\* |

Threads' running and waiting times were sampled from `/proc` ten times a second, and set against each intake. Two causes add up.

1. **An episode is a large merge that shares a core with the epoch.** In round A, intakes went from 1.2 s to 3.1 s. Meanwhile the storing thread went from 0.02 s an intake to 1.2 s, and the epoch's thread waited 1.7 s for a core, up from 0.15 s.
   With four cores it waited about 0.2 s at most, for the first two minutes. It is not the disk: episodes come with the data in memory too, and no flush of a control took over 0.8 s. A merge's own time is largely the copying of its output into new pages.
2. **Rescans take the reserve.** The standing views' broadcast joins take 0.25 s of an intake at first, and 0.5 to 0.7 s two minutes later. Profiles show the runtime filter, and more and more reads that miss the memory cache. Rule 7 doesn't replace them, as it
   reckons 1.5 ns a row, which comes to well under its 250 ms. With the joins replaced, intakes in round C stayed at about 0.8 s, where the control's grew from 1.1 s to 1.6 s. In round B, all four runs without rescans or with more memory caught up after each episode, and the other two did not.

**What to try next** is to judge a broadcast join by the time that its rescans have taken. That rests on two runs, and what it costs the standard run was not measured. It would not cure `--copies 4 --private`, whose intakes grow from 0.5 s to 2 s
at 100,000 changes a second while those joins' part stays at 0.2 s, with views that were all admitted.

**Not explained.** In several runs of rounds A and B, staleness rose by a second each second for 20 s or more while intakes were short and nearly empty, with and without quotas. That fits ordinary views that trail, and a table that is overwhelmed.
It was logged only in rounds C and D, where it didn't happen, and no view was stopped. Nor is it settled whether the quotas make an overload worse: each pair of runs was staler with them (79 against 52 s, and 10 against 7 s).

## Rescans and cores

Five things changed.

1. **The planner takes a broadcast join only up to 16M scanned rows for each thread,** down from 32M. Beside a live load a rescan takes 5 to 8 ns a row, and not 1.5. This gained the most.
2. **Broadcast joins are judged by the time that their rescans take** (`dataflow/host/rescan_times`): 200 ms for all of an epoch's together, twice in a row. By itself this was not enough, as a cluster near its capacity has no room to build the shadows.
3. **The background is suspended while it keeps an epoch from a core** (`seamline/node/priority`). In some intakes the epoch's thread waited for up to 1 s, while `SCHED_IDLE` threads ran for 0.4 s. We take it that the kernel had left both workers' epochs on one core.
4. **Large merges give way to epochs,** until they are behind by what 1 GiB of writes pays for (`store/state/fuel`). The one pair of runs with and without this showed no difference. But with a quarter of that allowance, a run went from 5.7 to 16.6 s once merges competed again.
5. **A slow machine makes no ordinary view trail.** Views were stopped once they had taken 1.5 s and the wall clock showed 3 s, and their tables then counted as overwhelmed. A quota aims at those very 1.5 s, so a merge on the same core was enough.
   That fits the staleness that rose beside nearly empty intakes. It is shown on the virtual clock only, as the runs that had it were not logged. In round E no view was stopped, although intakes took up to 4.2 s.

The commands and the machine are as in the last section, with four to six clusters side by side. **Each figure is a run, and no command has had eight.** An asterisk marks one that was interrupted, after 200 to 350 s with its loading, and so was not checked.
All others were exact, but for the one that a refusal ended. These runs had all five changes: G with more logging, H at `647154b`, and I at `e75b02f`. None refused a view.

| most staleness, s | G | H | I | new views ready by the end |
| --- | --: | --: | --: | --- |
| `heavy-load-control --seconds 130` | | 4.44 | 3.53 | |
| `heavy-load --views region_daily --copies 8 --private` | 3.85\*, 4.39\* | | 3.65\*, 3.72\* | 1, 1, 7 and 6 of 8 |
| those views at `--rate 250000`, half of the capacity | 3.55\* | 4.13 | | 4 and 8 of 8 |
| `load-steps --copies 2 --together` | **7.02**\*, 4.89\* | 4.31 | 3.71, 3.77, 3.66\* | all 16, but for one run with none |
| `--copies 4 --private` | 3.41\* | 3.55\* | 3.75\* | 18, 30 and 28 of 32 |
| `--copies 2 --private --scenario slow-store` | | 4.20 | 4.24\* | all 16 |
| the standard run, with no flags, on 12 cores | | | 1.97 | all 8, in 9.8 s in all |

In the run that missed, intakes took 1.8 to 2.3 s at 90% of the given capacity, and new views were stopped from ten seconds after the jump. The standard run's views took 7.5 s in round D, on another VM; the two were not run side by side.

These came before. Round E had changes 2 and 5, and 4 with a quarter of its allowance. Round F had all of 2, 4 and 5. *Strict* stops the background in every intake, and calls a cluster full at 0.7.

| most staleness, s | E | F | F, strict | F with change 1 | the same, strict |
| --- | --: | --: | --: | --: | --: |
| the control | 4.06\*; 3.90\* without change 4 | | | | |
| `heavy-load` | **16.6**, 7 refused | **9.57**\*, 8 refused | **15.3**\*, 6 refused | 4.13\* | 3.78\* |
| the same, with shadows that are never stopped | **9.95**\*, 3 refused | | | | |
| half of the capacity | 3.96\* | | 4.72, **1 refused** (full at 0.7 only) | 3.76 | |
| `load-steps` | **7.70**\* | **7.78**\* | | 4.82\* | 3.94\* |
| `--copies 4 --private` | 4.42\* | | | | 3.54\* |
| `slow-store` | **5.04**\* | | | 4.18\* | 4.57\* |
| the standard run | 2.20, in 11.8 s | | | | |

**What lost.** A limit of 0.7 refused a view at half of the capacity, and didn't save the heavy load. Shadows that are never stopped didn't either.

**What is still wrong.** A table that outgrows its broadcast joins *under* a heavy load is in the position of rounds E and F: the shadows wait for room that only they could make. And in an overload, a quota keeps intakes at about 2 s,
so their fixed cost is paid more often and the backlog drains more slowly than with longer ones. That is the price of keeping other tables fresh, and it was kept.

**Floods that begin together** now share one intake: once all tables' writes have filled it, only a table with little in it takes more (`node/worker/turnstile`). With ten, no view trailed in two runs of two, but one reached 4.2 s.

## Runs to their end

Most runs above were cut short, which made the promise look better than it is. These, of `be624ef`, were not interrupted, and took 225 to 864 s with their loading. Each is
`seamline bench --workers 2 --threads 1 --rows 100000000 --check-one-copy --standing 60 --capacity 500000` with a fresh seed, on four cores of a 32-core EPYC VM, with its data in memory and each epoch logged.
They ran on three VMs, up to six clusters side by side, and one's loading fell into the others' runs. At least 15 GB of memory stayed free, but only 6 GB for the runs marked †.

| | within 5 s | most staleness of each run, s (seed) | new views |
| --- | --- | --- | --- |
| `heavy-load-control --seconds 130` | 8 of 8 | 3.44† (714663728), 3.41† (3348621785), 3.56 (4173478689), 3.42 (793410271), 3.88 (4043934217), 3.52 (1884125371), 3.56 (1630622598), 4.60 (2513676003) | |
| the same for 450 s | 1 of 1 | 3.94 (1260801828) | |
| `heavy-load --views region_daily --copies 8 --private` | **1 of 8** | **34.65**† (2609296780), **11.25**† (48843619), **23.94**† (3655116435), 4.02 (4093963497), **15.48** (1119958425), **22.98** (1676736598), **12.68** (66835513), **7.74** (863676489) | 1, 1, 1, 0, 3, 3, 2 and 2 refused |
| those views at `--rate 250000`, half of the capacity | 2 of 2 | 3.73 (3122237742), 4.10 (3149974541) | none refused |
| `load-steps --copies 2 --together` | **7 of 8** | 3.54† (634114465), 3.71 (4001971412), 3.46 (1304959681), **5.02** (2331184570), 3.57 (3099441916), 3.60 (4000236731), 3.63 (1765505976), 3.42 (1592681936) | none refused |
| `--copies 4 --private` | **2 of 8,** and one at the limit | **5.94**† (3133684138), **8.26**† (4212268449), 4.30 (251480496), 4.75 (962169171), **9.08** (1939410722), **22.54** (2093524413), **26.92** (1210605113), 5.00 (2435468916) | 30, 30, 32, 32, 28, 28, 28 and 27 of 32 ready |
| `--copies 2 --private --scenario slow-store` | 8 of 8 | 3.85† (1264028636), 4.31 (3556721028), 4.08 (3180993647), 4.76 (3134998243), 3.89 (3411346652), 4.00 (1714311588), 4.14 (1692393454), 4.30 (341918507) | none refused |

Six runs of `--copies 4 --private` were ended by a refusal, and so were not checked. All others were exact. At `f13f1ff`, one run in two of `heavy-load` and of `--copies 4 --private` had missed, at 8.8 and 11.9 s.
As always, the figures leave out the start of `heavy-load`, its control and `load-steps`, where the benchmark saturates the cluster for 10 s to measure its capacity, and staleness goes over 5 s.

**Why they miss.** Each epoch was set against the running and waiting times of one worker's threads. This is the run that reached 34.65 s, and the long control at the same load:

| seconds of load | tables, GB | new views ready | mean intake, s | the control's | the epoch's thread runs, and waits for a core | the storing thread runs | most staleness, s |
| --- | --: | --: | --: | --: | --- | --: | --: |
| 31 to 62 | 2.9 | 1 | 0.9 | 0.9 | 36%, 6% | 23% | 3.3 |
| 186 to 217 | 4.0 | 6 | 1.0 | 1.0 | 41%, 10% | 23% | 3.6 |
| 248 to 279 | 4.6 | 7 | 1.2 | 1.2 | 50%, 13% | 20% | 3.6 |
| 279 to 310 | 4.8 | 7 | 1.7 | 1.1 | 65%, 28% | 23% | 6.2 |
| 310 to 341 | 4.8 | 7 | 2.2 | 1.1 | 47%, 52% | 43% | 18.1 |

1. **The reserve isn't there.** Load counts only the intakes. Storing and merging take a fifth of each worker's core, and serving clients a twentieth. So at a load of 0.8 the core is full, where [the bound](#the-bound) counts on a quarter to spare.
2. **Views that fitted become dearer.** The last were let in at intakes of 1.2 to 1.5 s, a load of 0.6 to 0.75. Then intakes went on growing, with the tables. In `--copies 4 --private`, the four copies of `best_bid` alone took about half a core of the two.
3. **A full core gets slower.** The epoch waits for its core, and in the worst stretches the storing thread takes twice its share. That fits merges in arrears, which no longer give way; arrears were not logged.

All twelve misses of these two commands came after about five minutes of load or more. In each, no view trailed, backfills had all but stopped, and the next view was refused.
**So creation is throttled and refused, but too late, and the promise is broken.** The live load alone is not the cause: without the new views it stayed within 3.9 s for 450 s, although its intakes grew to 1.3 s. That is one run, and the clusters beside them may have hastened the misses.

**No fix was made.** A lower limit [was tried](#rescans-and-cores): 0.7 refused a view at half of the capacity, and didn't save the heavy load. Counting the storing thread in the load would be the next step, but it would probably refuse
views at half of the capacity too unless the limit rose with it, and no test at admission foresees a view that grows dearer. That needs a way to take back a view that is ready.

Other commands that had missed were run again beside these, with the flags of their drills in `tests/faults/test_drills.py`:

| | `be624ef` | `ea64f08`, beside it |
| --- | --- | --- |
| a jump to 90% with 300M rows | **7.45 s;** exact | |
| `--scenario overload`, seed 2570710698 | **112 s behind and rising,** three minutes after the load fell to 70% | |
| the same, seeds 1169943525 and 31476968 | recovered after 123 s, and then 3.62 s | recovered after 123 s, and then **7.37 s** |
| 900 views on six cores, interrupted after about 200 s of load | **5.44 s,** in the first 20 s, and then 4.55; barriers of 1.6 to 2.0 s | **5.21 s;** barriers of 1.5 to 2.3 s |

**The hour with 900 views has not been repeated.** Two tries on four cores of a machine that other work had filled fell behind from the start, and were stopped after 25 and 21 minutes, 1,194 and 926 s stale. They say nothing of a quiet one.
The runs from empty caches, on 120 workers and with all TPC-H views were not repeated either.

The standard run, with no flags and its data in memory, ran alone on all 32 cores, the two commits in turn. All were exact, and had all 8 views ready.

| commit | seeds | views ready in all, s | most staleness, s | most memory of a worker, MiB |
| --- | --- | --: | --: | --: |
| `be624ef` | 3374528067, 4013362220, 3350337538 | 7.26, 6.67, 8.22 | 1.49, 1.44, 1.32 | 2,336, 2,305, 2,287 |
| `ea64f08` | 3831915789, 2178919383, 1521804398 | 7.25, 6.83, 6.81 | 1.80, 1.49, 1.78 | 2,299, 2,233, 2,278 |

The medians differ by 6%, which is less than the runs do. At `f13f1ff`, `--scenario small-memory` took 17.9 s, with 2.93 s of staleness and 844 MiB.

## A machine whose speed varies

Two tests failed now and then, and both for one reason: **a virtual machine's speed is not constant.** On one thread the same row took from 15 to 23 µs, and on two a view took from 1.8 to 3.9 µs a change, within one minute and on cores
that nothing else of ours used. We take it that the host's hyperthreads are shared. Both rules took the speed of the moment for the speed to come.

- **Quotas.** Two intakes are filled before the first shows its cost. At 1.5 s each, a machine that became 1.6 times as slow used up the five seconds. An intake now takes a second. With the worker stopped for 8 ms in every 20 from the
  middle of a flood on, five runs of six had gone over 5 s; now none of six did, and the worst had 4.5 s.
- **Admission.** Eight views that were created together on a fast machine filled it to 0.76 with seven, quite rightly. It then slowed to half, and their table fell 13 s behind. So the views of the last 45 s now count twice, as far as the load has really
  risen by them. One view may still have all the room, none is charged more than ten times its own cost for them, and a view that waits is not refused before those 45 s are over.

| option | why it lost |
| --- | --- |
| Count each measured maintenance half as much again | Tried, and that was the run with seven: the load soon shows the true cost, and the margin goes to the next view. It would also refuse one costly view on an idle cluster. |
| Call a cluster full at 0.5 | It refuses views at half of the capacity, as [0.7 did](#rescans-and-cores). |
| Put back a part of the next intake when the last was long | All that is admitted goes into one epoch, with its offsets. Too large a change for what it gains. |

**What it cost.** `f7367f9` and `1b1b45d` ran in turn on one 32-core VM, three rounds each, with four clusters side by side on cores of their own and the flags of [the runs above](#runs-to-their-end). Each cell has the rounds in order.

| | before: most staleness, s | after | before: all views ready in, s | after |
| --- | --- | --- | --- | --- |
| half of the capacity, two clusters | 3.55, 3.35; 3.17, 3.57; **11.5, 23.1** | 3.13, 3.31; 4.28, 3.84; **12.3, 12.9** | 97, 98; 84, 94; one refused in each | 87, 89; 109, 137; 234, and one not ended in 430 s |
| `heavy-load-control --seconds 130` | 3.40; 3.30; **15.2** | 3.37; 4.46; **11.7** | | |
| the standard run, on 16 cores | 1.65; 1.97; 2.91 | 2.02; 1.86; 2.68 | 10.1; 10.5; 17.1 | 9.1; 9.0; 11.8 |

In the first two rounds nothing was refused, and the standard run lost nothing. At half of the capacity the slowest view took 36 s in one round, against at most 21 s. In the third round the VM's host was busy, its cores waited for
187 and 42 s instead of under 5, and **both commits missed the five seconds, even with no new view.** The load that is offered doesn't fall when the machine slows down.

**What remains.** A cluster that has been filled to 0.8 over some minutes still falls behind if its machines then become a quarter slower, and a flood goes over 5 s at about 2.3 times.

## The bound

Let *P* be the time from one intake to the next, *T* an intake's length, and *U* the time from its end until it is committed. A change waits for one intake and runs in the next, so
**staleness is at most *P* + *T* + *U*,** provided that each intake takes all that waits for its table. With *P* at most 2 s and a second for *U*, the promise holds if *T* is at most 2 s.

*T* is a fixed part *F*, plus a part that grows with the changes, and so with *P*. Hence: if an intake takes at most 1.6 s when they come 2 s apart, then everything may become a quarter dearer, and the
cluster still keeps up at that period. No model of *F* is needed for that. The rules keep *T* under 2 s for what the cluster can foresee (2 and 3), cut off what it can't (4), and admit no view into the reserve (5 and 6).

They can't bound *U* when the store stalls, or help a table whose own writes and views need more than the machine has. There, producers are pushed back, and no view is admitted.

## What is measured

| | what it is | where |
| --- | --- | --- |
| **load** | *T* / *P*, as a moving average over 4 s, with *P* taken as 2 s at most. An intake that a `FLUSH` or a setting has brought forward counts as if it had come on time, so that statements don't fill a cluster; an epoch of statements counts for its length over 2 s. It is 1 while a worker is congested. | the leader, from its own clock |
| a view's **maintenance** | The processor time of a catch-up after its scan, for each change, times the rate at which its tables change, over the worker's threads. The worst worker's counts. If the first changes show over 0.05, it lets about 2 s of them gather and is timed again, so that a fixed cost counts as it would on a busy cluster. It is 0 unless its tables have been changing for 2.5 s, by 250 rows a second on that worker. | `runtime/maintenance.rs`, reported in `BuildProgress` |
| a table's **cost** | Seconds for an intake, as fixed + rows × per-row. The wall time of the puts is shared out by rows, and that of the flows by the views' processor time. | each worker, in `runtime/pacing.rs` |

A cost's fixed part comes from the line through two samples, of which one has at least twice the other's rows; until then it is zero. Against noise, two thirds of the time, up to a second, count as
per-row whatever the line says; and the older sample takes the time of any later one with about its rows, in case the machine's speed has changed. A view that no sample covers counts for 3 µs a row. Each worker tells all others in the epoch's first frame how many rows it has put into each table, and they run in step.
So all come to about the same costs, with no help from the leader, and keep them across a recovery.

## The rules

**1. Costly intakes come 2 s apart.** The interval is what `--freshness` leaves, or 4 *T* if that is longer, but at most 2 s. So load means what the bound needs, the fixed part is paid less often, and a busy cluster has idle time for merges.
*Deletes* the rule of half the promise in `Cadence::interval`.

**2. An intake takes a second of rows, fairly between tables.** Each pair of a worker and a table is a queue. All queues have one limit in seconds: the highest at which the last intake would have fitted (max-min fairness).
A write waits *before* it is admitted, so all that is admitted still goes into the next epoch. A batch that spans tables waits in order with all of them. A write that exceeds its quota by itself goes in alone, one in each epoch.
Fixed costs are left out, as [counting them](busy-cluster.md#statements-in-a-flood) kept a cluster behind for good. A table at its quota pushes back on its own producers only, and calls for the next intake.
Bytes remain a bound on memory alone, and the inbox no longer grows.

**3. A write of over 1.5 s is a bulk change.** Its table's readers trail, as after a `TRUNCATE`, and no other view waits.
- If the table's own part fits, the write is applied in one epoch. Its readers get 1.5 s of each thread in all, and those that haven't finished by then trail. So a cost that was overestimated makes no view trail.
- A source's transaction of more than one batch is [**staged**](sources.md#staging). Its parts are resolved, one at a time, against the table and its *stage*, an arrangement that no manifest lists, and the resulting *changes* go to the latter.
  The batch with the offsets then moves the runs (`State::move_rows`). Changes add, so this works with keys too. An upstream `TRUNCATE` swaps runs as well. A failure forgets the stage. Clients' writes are not staged.
- Until a commit has those readers whole again, the table is *overwhelmed*: it has a quarter of its quota, calls for no intake, and takes no larger write. That is what pushes back on a stream of bulk changes.

*Deletes* `Inlet::hold_commits`, `Command::HoldForSource` and `open_transactions`.

**4. Views share each limit of an epoch, so it holds for any number of them.** No view is stopped for its processor time in an epoch's first second, nor within its *slice*: half a second divided by the number of views, and its usual time, up to 16 ms.
- What views take beyond 10 µs a change comes out of one second. It falls to a quarter of that once the flows have run for two seconds by the wall clock, not counting pauses of the process.
- All that they take comes out of 3 s for each thread, which is three times what rule 2 aims at; or out of 1.5 s, for a bulk change. Once the latter has passed by the wall clock, half of it is enough.
- A flow's scans may wait 1.5 s for the bucket, with 200 ms at most for one request, so that an outage is nobody's fault. Lookups aren't counted: they grow with the changes, and so come under rule 2.
- Edits share one second by the wall clock. Once it is spent, the workers vote to postpone the rest, and the next two commits take only cheap edits. Those that have waited longest take turns with the newest.
- Pages of reads run on a pool of their own, and those of large or costly reads on another, at the lowest priority. Each has its own turns at the store. Only a first page and a read of a few keys stay where they are, for a few milliseconds.

The first plan was one deadline by the wall clock, after which a view had four times its own cost. It lost on paper: after a pause, or a long wait for a peer, a view whose cost varies, as with a rescan, would trail; and four times a full intake is 6 s.

**5. The governor reaches zero.** New views take no steps, to scan or to catch up, while load is over 0.8 or staleness is over 4.5 s. Their shipments and merges then end for want of input. Otherwise the scans' share follows
staleness, around a set point of 4 s, and starts again from a sixteenth. Backpressure shows as load, and no longer as staleness.
- A stop for staleness lasts 10 s at most. If that hasn't helped, the store is slow by itself, which is no reason to refuse every view.
- Catch-ups are stopped, but not throttled: a view that needs a tenth of a core could never be built on a sixteenth. Ready views that trail are not stopped at all, as the promise is about them too. Nor are a paused view's catch-ups, as its backlog would have no bound.
- **A view that is 10 s behind doesn't scan.** So scanning is progress only for a view that keeps up, and the backlog of one that doesn't is bounded by the 50 s after which it is refused.
  Of the views that have only to catch up, the oldest goes first, so that some get in when not all can.
- **The disk cache has two classes.** An object is *hot* for 600 commits after an epoch has read or written it, or a merge of a ready relation, or a second home. Other objects have the free room, or an eighth of the cache, and evict only each other.

**6. A view enters only if load + maintenance is at most 0.8.** The leader adds the maintenance of each view that it lets in to the load at once, so forty can't all be given the same room. Any number that fit enter in one barrier.
- For 45 s after a view has entered, it and those that follow it [count twice](#a-machine-whose-speed-varies).
- A view whose tables are changing has to meet some changes first. If intakes are short, one is brought forward for that.
- A view waits for room for 50 s, with `throttled_by` = `live load`. Then it gets `53000`, with the load, its maintenance, and what to do. **If the cluster is full, each further `CREATE` is refused at once** until it no longer is, before it enters the catalog.
- A trailing view had its room, and rejoins as before. So had one that is built again because of damage. A replacement gets no credit for the view that it replaces, as both run for a while.
- **Probation was not built.** The plan was to run a view on a busy cluster in three intakes while it is unreadable, and take it out again if load passed 0.8. It would catch what processor time doesn't show: waits for the store, and the
  view's flushes and merges. The reserve has to cover those. A client that calls `FLUSH` without pause also makes the load seem lower than it is.

**7. A view starts again when that is cheaper than going on.** This is built, and [shadows](shadows.md) has the rule. The leader builds the view again under no name, in three cases.
- It trails, and a quarter more changes wait for it than its inputs now have rows; or its catching up has proved hopeless. Its own catching up stops, and it fails only if the shadow does too.
- It has a broadcast join whose rescans take, or would take, over 200 ms, or whose small side has an eighth of the memory. This is judged **as the table grows,** while the view is still fresh.
- It reads a view that a user replaces. It is built on the replacement, and all are swapped in one commit.

**8. Large merges are paced** (tried, [without a clear gain](#what-admission-came-to), and not kept; they now [give way to epochs](#rescans-and-cores) instead). Fuel still says how much they may do at the epochs' priority, but they take at most an eighth of the threads' time for it. An arrangement with twice the fan-in in one tier is in *debt*: its merges are not paced, and load counts as 1.
So the argument in `store/state/fuel.rs` that merges keep up still holds, and no view enters a cluster that looks idle only because it has put its merges off. The evidence for this rule is thin: build it last, and keep it only if the control gains.

**9. Partitions go only to a warm worker.** A worker is warm when a pass of prefetching takes under a second. Then the barriers pause merges, whose output would be cold, and it must be warm once more within 8 s; if not, merges go on for 16 s, and it starts over.
One that could fetch all its gain in a second needs no pause.
A newcomer stays `joining` until then, with the reason in `seamline.nodes`, and after a minute others join without it. One that gets no warmer from the bucket [copies from the owners](rebalancing.md#a-slow-path-to-the-bucket). A drain that isn't warm after 6 of its 10 s, or that won't be at the rate so far, warms the second homes instead, and goes to them, as a failure does.
A handover's fetches start small: at full size they filled a slow path for 20 s, and the second homes went cold behind them. *Deletes* `JOIN_PATIENCE`, and the test of halving in `catch_up`.

In all, eleven named constants go, with five special cases, and about fifteen figures come. So the loop gets no smaller. The gain is that its main figures are times, which follow from the bound.

## Each test against the rules

Worked by hand, from the tests' own figures. Names are shortened.

| test | rule | why it passes |
| --- | --- | --- |
| `new_views_that_are_each_affordable` | 5, 6 | Each has a maintenance of 4 µs × 60,000 a second / 2 threads = 0.12. Three enter at once, and two more after 45 s. The rest are refused. |
| `a_backfill_leaves_the_disk_cache` | 5 | The live table's 100 MB or so are hot after the control, and the scan has the rest of 192 MiB. |
| `a_limited_view_that_cannot_keep_up` | 5 | It needs three cores and has one. It is 10 s behind soon after its keys change, scans no more, and is refused 50 s later; the test allows 70. |
| `one_large_insert` | 3 | 4M rows × 20 views × 1 µs is far over an intake. The table's own part is under a second, and its views trail after 1.5 s. |
| `a_drop_gets_through_an_overload` | 3 | Each batch costs 4 s, and so is a bulk change. Epochs stay short, and the stream waits for its views. |
| `a_rescan_from_the_store` | 4, 7 | The join has been replaced as its table passed half of the memory. If not yet, it trails after 1.5 s of waits. |
| `any_number_of_runaway_views` | 4 | A second for the first, and 0.55 ms for each of the other 899. Checkpoints come about every 0.25 ms, so the epoch takes under 2 s. |
| `costly_updates_at_once` | 4 | One edit, of 2 s at most, in every third commit. |
| `many_readers` | 4 | Epochs no longer queue behind pages. |
| `a_large_transaction_upstream` | 2, 3 | It is staged, and commits go on. The control's small transactions are held to the quota. |
| `a_trailing_view_comes_back` | 7 | 600,000 changes wait, and the table has no rows. |
| `the_reader_of_a_replaced_or_truncated_relation` | 7 | Replaced: the reader is built before the swap. Truncated: both views are built anew over no rows, in turn, which takes about four early commits. |
| `a_window_over_a_long_partition`, `catching_up_on_one_large_key`, `truncating_the_small_side` | 7 | More changes wait than rows are left, so nothing catches up. A deletion of under half of one large key still does, and still has to be loaded in slices. |
| `a_broadcast_join_whose_table_has_grown` | 7 | **The closest.** A rescan takes 0.4 s from the start, so the replacement begins with the view's life and is ready early in the fill. One that began only when the view trailed would be too late. |
| `a_drain_...`, `a_join_...` | 9 | The drain falls back on the second homes, and **still misses at times**. The newcomer gets partitions only with under a second left to fetch. |
| the standard run refuses no view | 6 | Its staleness of under 2 s means short intakes, which rule 1 spaces to a load of a quarter. So each view is ready at once. |
| half of the capacity refuses none | 1, 6 | [Measured](#what-admission-came-to), at 36, 43 and 73%. |
| `a_heavy_load_alone` | 1, 7, 8 | **Not shown, and it may well still fail.** See below. |

**The control at 70% is the open risk.** No rule of admission helps a cluster with no new view. What may help is that rule 7 replaces the standing views' broadcast joins, whose rescans are a fixed cost that grows with the tables (30% of the views' time in
[one profile](many-views.md#from-30-views-to-3000)), and that rule 1 pays the fixed cost less often. Neither has been measured. If they aren't enough, the cluster is overloaded at that point, and only a cheaper epoch will do. The same goes for the hour with 900 views.

## Tests on the virtual clock

In `control/src/scenarios`, unless another place is named.

| rule | what must be pinned |
| --- | --- |
| 1 | In `cadence.rs`: intakes of 0.9 and 1.5 s come 2 s apart; short ones keep to `--freshness`. This replaces `costly_intakes_are_spaced_out_as_far_as_half_of_the_promise`. |
| 2 | Beside the quota, as a pure function: a flood leaves another table its whole share; a fixed cost of 3 s doesn't shrink the quota; a cluster that is behind catches up. |
| 3 | A table takes no second bulk change while readers trail from the first. In `dataflow/tests/engine`, under recoveries: a staged write appears whole at one commit, or not at all. |
| 4 | In `budget.rs`: 900 runaway views take about 2 s; waits are charged; a view at its usual cost survives them, and any a pause. In `rest.rs`: the turns of edits. |
| 5 | A full cluster stops a backfill, until it has room; intakes of 1.5 s, a short flood and flushes don't; staleness does, but not for good. |
| 6 | Of forty views at 0.12, three enter and later two, or none if the machine has slowed down; cheap ones all enter in one barrier; none enters unmeasured, or by a recovery; a full cluster refuses a view, and the next at once; a bulk load that ends doesn't. In `maintenance.rs`: the samples. |
| 7 | Each of the three cases makes one replacement; its refusal leaves the old view; readers swap in the same commit; a `DROP` or a user's replacement cancels it. |
| 8 | Debt keeps a view out. In `fuel.rs`, on a paused clock: the eighth holds, and doesn't in debt. |
| 9 | A cold newcomer never gains partitions; a late drain goes to the second homes; paused merges resume. |

## The order of work

**First, in one small commit,** the fields that the pieces share, with neutral values: `Barrier::{bulk, leaving, superseded, costs, pauses_merges}`, `EpochReport::{costs, wants_bulk, has_merge_debt}`,
`BuildProgress::{upkeep, lag, waiting_rows, input_rows}` and `Overrun::Probation`. Then four pieces, which can be built side by side. Each is listed with its most valuable step first, and each step can land alone.

| piece | steps | files and types |
| --- | --- | --- |
| **A. Admission** | rule 1 and the load; measure half of the capacity; rule 6 without probation; rule 5; probation | `control`: a new `builds/load.rs`, `leader/cadence.rs`, `builds/{admission,governor,mod}.rs` (`Conditions`, `Obstacle`), `leader/generation.rs`. `dataflow`: `runtime/{scheduler,shipment,view}.rs` (`Pass`) |
| **B. The epoch** | rule 4 for views, with the costs; rule 2; rule 3 in one epoch; edits | `dataflow`: a new `host/cost.rs`, `host/{budget,meter}.rs`, `runtime/{round,evolve}.rs`, `write/{mod,edit,search}.rs`. `node`: `worker/inbox.rs`, and a new `worker/quota.rs` |
| **C. Starting again** | rule 7 for waiting changes; for outgrown joins; readers before the swap | `control`: a new `builds/rebuild.rs`, `catalog/commands.rs` (`replace`, `swaps`). `core/plan.rs`. `dataflow`: `runtime/evolve.rs` (`swap`), `View::report` |
| **D. Neighbours** | the readers' pool; rule 9; the cache's classes; staging; rule 8 | `dataflow/selection.rs`, `Host`. `control/leader/{handover,mod}.rs`, `node/worker/prefetch.rs`. `store/storage/disk.rs`, `store/state/fuel.rs`. For staging: `core/inlet.rs`, `connectors/postgres/spool.rs`, `dataflow/write/mod.rs`, `store/state/replace.rs` |

Probation would need no new state of a view. The catalog has it ready, and the commit lists it as trailing with no earlier whole result, as it does a view that overran its first epoch. Such a view has no scan positions in that commit, so `resume` must
give it `Backfill::covering` as of the commit's epoch. To measure, run at most two clusters on a machine, and pass one `--capacity`.

## What it will cost

- **Refusals.** A cluster over 0.8 takes no new view, and that includes any beside a bulk load of over 50 s, however far its backfill had come.
- **Time to ready.** One more intake for each view on changing tables, or about three for a costly one; up to 2.5 s just after a long bulk load. `CREATE OR REPLACE` also builds the view's readers, and holds their state twice meanwhile.
- **Usual staleness** on a busy cluster goes from about 2.7 s to 3.5 s, so one sudden long epoch has less room than it had.
- **Throughput in a flood** is lower, as epochs no longer grow to 3 s. A `DROP` then waits for up to two intakes, which is over the 2 s that `--scenario jam` allows.
- **A large write** makes its own table's views trail, where they used to hold up all others; and a staged one holds up the other tables of its slot.
- **A broadcast join** that is replaced stores its large side, even if its small side never changes. `region_daily` [has taken 230 ms](busy-cluster.md#where-the-time-went) for a rescan, so watch for replacements that slow the standard run.
- **Formats:** barriers, reports, `Overrun` in commits, and the flag of a staged write.

## Options that lost

| option | why |
| --- | --- |
| Tune the governor again | It steers by staleness, which rises only once the reserve is gone, and a ready view can't be taken back. |
| Admit by the share of time at today's cadence | Measured above: it refuses at half of the capacity. |
| Admit by *T* alone, as now | 900 views with time to spare and 40 that fill the machine have the same *T*. |
| Predict a view's cost from its plan | [It took 20 constants](trailing.md), and was wrong both ways. A catch-up is the real work. |
| Probation for every view | The standard run's views take a second each, and would take four. |
| Make ready views trail when load rises | It breaks the promise for views that people read, to keep it for others. It remains only for a view that overruns its own cost. |
| Stage every large write | Most are large only for their views, and trailing exists. |
| Commit each table by itself | It would isolate floods fully, but a read of two tables would no longer see one epoch. |
| Replace a broadcast join once it trails | Its readers would wait for the whole backfill. |
| Less fuel for merges | [Tried](busy-cluster.md#what-is-still-wrong): merges fell behind, and nothing was gained. |
