# One rule for slow workers

**Problem.** Four detectors took partitions from slow workers: [weights](stragglers.md), and [readings](fail-slow.md) of pauses, uploads and links. Each acted before any view was late.
On [120 machines](day-on-120.md) sound workers were left out 17 times, and each eviction chilled caches and lost a bulk shuffle. As 120 processes, the worker that took the `CREATE`s was left out for its pauses.

## Each against its absence

All runs are on the virtual clock, so they repeat. The mechanisms were turned off by switches in the leader, which were not kept.

**The simulation:** three workers, twelve partitions, the usual clients, and one fault for 120 s. Work takes no time there. Each cell has the seconds for which the last commit's barrier was over 5 s old,
with seeds 6500000, 6500002 and 6500006, and without their storms.

| fault | weights and readings | readings | weights | neither | times only |
| --- | --- | --- | --- | --- | --- |
| one worker's uploads take 2.5 s times its share | 4, 0, 0 | 0, 0, 0 | 5, 2, 8 | 101, 110, 112 | 63, 42, 34 |
| one worker's uploads take 1.8 s | 0, 1, 0 | 0, 0, 0 | 16, 26, 4 | 91, 16, 47 | 65, 15, 25 |
| one worker's links are narrow | 4, 0, 0 | **0, 0, 0** | 105, 111, 108 | 105, 111, 108 | **107, 116, 112** |
| one worker is paused for four fifths of the time | 0 | 0 | 0 | 0 | 0 |
| all uploads take 1.8 s | 108, 39, 56 | the same | the same | the same | 102, 14, 49 |
| all links are narrow | 115, 114, 115 | the same | the same | the same | 115, 116, 113 |

*Times only* is the rule below without its parts for links and uploads. A change to the nodes gives a seed another story, which is why it differs from *neither* in the last two rows.

**Work that takes time** (`node/tests/cluster/slow_workers.rs`): six workers at half of capacity, one of which is slow for 180 s. With a *hot key*, whoever owns the first partition is the slow one.
Each cell has the peak staleness of any view, the seconds for which one was late, and the new generations. No reading shows this kind of slowness.

| | weights | nothing | the rule |
| --- | --- | --- | --- |
| 2 times slower | **10, 5,** 2 | 172, 167, 0 | 52, 85, 4 |
| 3 times | 180, 175, 0 | 180, 175, 0 | 52, 169, 2 |
| 5 times | 181, 176, 0 | 181, 176, 0 | 181, 176, 0 |
| a hot key, 2 times | **162, 157,** 2 | 92, 87, 0 | 92, 87, 2 |
| a hot key, 3 times | 180, 175, 0 | 180, 175, 0 | 180, 175, 2 |

## The first attempt

It was held back until [overload](overload.md) no longer shed views, and until it had an answer for a worker that is paused. [Starvation](#starvation) is that answer.

A worker goes once commits have been late for 10 s, it alone is the cause, its second homes are warm, and no other has gone for slowness in five minutes (`control/leader/slowness.rs`). Otherwise the operator is told.

- **Weights are deleted.** They win at half speed, lose with a hot key, and beside readings add only late time. From a third of the speed on they never act, as views are shed first and the epochs then look harmless.
- **The reading of links is kept, as it clearly wins.** Without it a narrow link stops the cluster, and nobody can say whose it is. It is also the detector that erred on 120 machines, so it now only names a cause:
  a commit must have waited for 4 s, where it was 1 s, and the limits on second homes and on five minutes apply. It has not run on many machines since.
- **The reading of uploads is kept on the same terms.** It was deleted at first, as times show slow uploads too, if later. But in seed 6000018 each epoch made many uploads in turn, and was given up for a drop
  before it ended. Hardly any rows were committed for 150 s, and the worker stayed.
- **The reading of pauses is deleted, at a price.** For one really slow worker it is better than the rule, which by design lets views be late for 10 s, and again at each relapse.
  [The benchmark](disturbances.md) kept 5 s at half speed by it, and can't be expected to now. A worker that runs for 3 ms in 600 is now left to its probe: a write took 7.7 s instead of 3.6, in one run on a crowded machine.
  What is gained is that a busy worker isn't taken for a paused one. The virtual clock shows no pauses from load, so that rests on the runs with 120 workers, and was not measured here.
- **A verdict by times ends the generation with a commit,** so it fails no statement.
- **The gate** no longer grades charges, nor stops waiting for cold second homes after a minute. It used to forget a worker that had waited 16 minutes for its partitions, which then no longer counted towards the third.

| not chosen | why |
| --- | --- |
| five minutes between any two evictions, also of one worker | A worker that returns after 15 s and is still slow would stay for five minutes; or else a mended one would stay out for as long. So it may go again, unless another has been the cause meanwhile, which points to a hot key. |
| a verdict by times within an epoch | One large write with a hot key would fail, and have its worker left out. |
| counting writers that are held back as lateness | A flood to one key would do the same. |

The count of late commits lasts until partitions move, as a slow worker's epochs may be given up. At first each generation began it afresh, and the columns *times only* and *the rule* are from then.
The first table was not measured again with the final code.

## Starvation

The reading of pauses was quick and sometimes wrong. The rule of ten seconds is safe and slow. What the first lacked is a measure that a worker's own work can't move.

| option | why not |
| --- | --- |
| Keep the late sleeps, and require that commits wait for that worker alone | The worker that takes the `CREATE`s is both late to wake and awaited. |
| Each epoch's time on cores against its threads' processor time | The worker's other threads take the cores from those, so a busy worker seems starved again. |
| A probe that computes | It competes with a busy worker's threads, and not with an idle witness's. |
| **The processor time of the whole process, over the time for which its tasks have the executor's cores** | chosen |

It rides on the report that workers send twice a second, so the task that slept is gone. A worker is compared with the slowest of the others, and not with their median: among 120 processes on crowded cores, one is
always well below the median. The price is that two workers which are starved together both stay.

A worker that is left out has no work, and so no reading. It keeps a core busy for 0.2 s of each 0.5 until it has recovered. At first it was compared with the slowest member then too; one member's low readings let it back three times in 180 s.

Six workers at half of capacity on the virtual clock, of which one is slow for 180 s:

| | most staleness, s | late for, s | new generations |
| --- | --: | --: | --: |
| paused for half of the time | **3.8** | 0 | 1 |
| paused for four fifths | **4.3** | 0 | 1 |
| a processor that is 3 times slower, which only the rule of ten seconds sees | 12.4 | 68 | 6 |
| 5 times slower: the same as four fifths, without the reading | 19.6 | 121 | 6 |
| all six 3 times slower for 60 s, which is what no rule at all would give | 25.8, and rising | 52 | 0 |
| rows of one partition 3 times dearer, for 150 s | 129 | 141 | 4 |

In the second table above, the first attempt had 52 and 181 s for processors that are 3 and 5 times slower. That gain is from holding back writers in place of shedding, and from budgets that allow for a slow machine.

## Uploads of under two seconds were never counted

In seed 6500000 one worker's uploads took 1.8 s, and epochs that spilled made several in turn. It stayed in for over 30 s, until three late commits had been timed.
The comparison with witnesses had never counted one of its uploads. A suspect reports every 500 ms, and its upload had to outlast the witnesses' by 500 ms, so each next report came 10 to 20 ms too early.
The margin is now 400 ms. That still depends on when reports fall; a worker that reported each slow upload as it ends would not.

## Second corrections

**A worker at half speed came back while it was still slow.** With three workers on a core each, it returned as its probation of 15 s ended, and then stayed for 18 s: views were 21 s stale. There were two causes.

- It read 65% and not 50%, as its process's time between epochs was counted too. That is barely under the two thirds that count as starved. Only epochs count now. The highest of its three readings was then 54, 59 and 67% in three evictions, so the margin is still thin.
- That alone did not keep it out, as we had guessed it would. The loop that measures a worker which is left out yields all the time, and the executor doesn't count a pause between two polls. One high reading then ended the measuring.
  The loop now goes by the wall clock, and ends after three high readings.

With `--variant sliding` and 5M rows, one run each on a crowded machine: before, the worker came back once while slow, there were four changes of generation, and views were 3.5 s stale. Now it stays out, with two changes and 3.3 s.

**A narrow path for uploads.** At 200 kB a second each commit takes longer than the last, so by the time that one had waited for 4 s, views were 8 s stale. Two uploads that witnesses have outrun now suffice once a commit has waited for 1 s.
The worker then went after 3.8 s in three runs of four, and after 8.6 s in the fourth. A worker whose probe has failed reported no overdue uploads, so that an outage is left to the probes; but its probe had only waited behind those uploads.
It now goes on reporting if a slow upload has just succeeded. In ten runs it went after 3.8 to 6.3 s. Views were about 4 s stale in the six quickest, and 5.1 to 5.6 s in the other four.
That leaves the case in which the very first slow upload is large, as after a late commit. The probe then fails before any slow upload has succeeded. In eight runs on a crowded machine the worker went after 5.5 to 10.3 s,
and views were up to 13 s stale. So it remains a known issue. The worker would have to see that an upload is making progress.

**A bulk load.** On 24 machines a sound worker went, as commits had "waited for it alone for 5s of 13s". All commits were late by the load, and the 5 s were one request to the store. The worst commit now doesn't count, where the first didn't.
We first required three commits that had each waited for it alone. But with two in flight, the second of them hides the wait.

**Cold second homes** kept a worker for 52 s while it stopped all commits. Waiting helps only while commits go on, so it ends after 5 s without one. A worker that merely makes commits late still waits for warm caches.

**Crowded hosts.** A worker was compared with the others' latest readings, however old, and an idle worker has none that is new. Only readings from the same span count now. If another worker gets under two thirds too, the suspect must have a third of that.
Both are tested only in the leader's stories. We have not reproduced the evictions at a load of 200, where the worker may really have had less than its peers.

## What is still wrong

- **A worker with a slow processor returns to a whole share,** as nothing shows that while it is idle. Each return costs another ten seconds of lateness, until its probation has doubled a few times.
- **Costly rows look like a slow processor.** Time for more rows than the median worker's is excused, but time for dearer ones is not. So one worker in five minutes can go for them, once views are late.
  In the last row above that does harm: two views overrun their budgets on the next owner, and don't catch up.
- The simulation has no executor, so starvation is tested only on the virtual clock and in the leader's stories.
- A worker that passed its probes and let no epoch end was never left out. It now has [a deadline](commit-deadlines.md).
