# Standing loads, and where the time goes near capacity

Shedding, and with it the standing loads, have **since been replaced** by [one rule for overload](overload.md).

All real runs had two to four cores of a 32-core VM whose others were full of compilers. They shared its disk, and its speed varied by half.

## A finite load, or an endless one

A stream that sends twice the capacity for ten seconds should be held back. One that does so for good should shed the youngest views, so that the oldest stay within 5 s.
For ten seconds both bring the same bytes at the same times, and by then the second's rows are 5 s late. So no rule is right for both.

| option | why not |
| --- | --- |
| Shed as soon as any stream's backlog endangers the promise, as before | [A load of ten seconds made views unreadable](bugs/paced-load-shed-views.md). |
| Shed only for producers that the table has kept up with | A load that never fitted would leave all views behind for good. |
| Wait for 25 s by the wall clock | The outcome would follow the machine's speed, and a mild overload would wait as long as a gross one. |
| **Shed for producers that the table has kept up with, and for others after 12 s of their own schedule** | chosen |

The last is the only one of the new three that was built. **The 12 s are a choice, and nothing derives them:** they lie between the ten of `test_paced_load.py` and what `test_overload.py` allows a second producer. That is 16 on paper, but under 12 on a slow day.

While a newcomer is held back, the table's steady producers must not be. They had taken turns with it batch by batch, so small batches lost. Their rows now have kept room, and skip the line.
At first a batch that had begun to wait couldn't use that room later. Its producer then stood still for a whole epoch, behind its own reservation.

## The return after half speed

We took the 62 to 95 s of [the last runs](disturbances.md#half-speed-on-one-worker) for a regression, caused by failed trials. **That was a wrong guess.**
The test means to have a load of 0.7, but measures the views' cost once, for two seconds. These runs also read each view's `cpu_seconds`. A minute at half speed does about 29 s of work, so the return needs (60 × load − 29) / (1 − load afterwards).

| build | load at half speed, and afterwards | the return needs, s | it took, s | the oldest view at most, s |
| --- | --- | --: | --: | --: |
| `a824b545` | 0.82, 0.78 | 91 | 93 | 4.7 |
| | 0.89, 0.81 | 126 | 127 | **5.5** |
| with a backoff for failed trials | 0.73, 0.66 | 44 | 39 | 4.8 |
| | 0.84, 0.77 | 93 | 111 | 4.9 |
| | 0.85, 0.81 | 118 | over 130 | 4.8 |

Views had 98% of the thread during each return, and none took over 7% more time than the oldest, which never trailed. So no order of work returns them much sooner.
Five more runs, whose loads were not read, took 56, 102 and 56 s without the backoff, and 89 and 47 s with it.

The backoff paused for 4 to 16 s after a failed trial, unless the load fell, and gave trials 2.25 s to finish. In twelve starts on the virtual clock it gained 1 to 2 s of 50 to 80, so it was taken out.
Those starts did show [why the oldest views were late](bugs/slowdown-near-capacity-hit-the-oldest.md). With that fix, all twelve reach 4.4 to 4.6 s.

## A heavy load

Each row is one run of two workers with a thread each and 60 standing views, with each epoch and each thread's time logged.

| run | measured capacity, thousand changes a second | most staleness, s | |
| --- | --: | --: | --- |
| `heavy-load-control` at `a824b545` | 392 | 4.63 | exact, and no view trailed |
| the same | 512 | 3.45 | the same |
| `overload` over 30M rows, at `a824b545` | 1,405 | **77** | stopped at 11 GB on disk, unchecked |
| `heavy-load --views region_daily --copies 8 --private --capacity 500000`, with most of these changes | 393 | **12.6** | the same, with four views ready and none refused |

- **The capacity that is measured doesn't last.** In the third run an epoch took 1.1 to 1.5 µs for a change while it was measured, and mostly 1.5 to 4 µs from then on. So "70%" was about all that the cluster could take, or more.
  Epochs got 60% of a core at first, and 30 to 59% later. Merges and the writing of files rose from about 10% to as much as 45%.
- **Shedding gained nothing there.** Half of an epoch is the tables' own writes. After six views were shed, those took up to twice as long, while the views' backlog was being stored and their steps took up to 18% of a core.
- **In the fourth run the disk was to blame.** When it was late, epochs took 1.2 to 1.7 s, but publishing a commit took 2.5 to 3.6 s.

So the run of 168 s was not repeated, and nothing here fixes it. Two things are left to try: no steps for shed views while steady writers wait, and merges that can't fall into arrears during a flood.

## Refusals

Seven costly views over 20 to 50,000 rows that were updated again and again were all refused within 70 s. The one that waited for ten minutes was not reproduced.
By the code it takes a backlog that hovers, or that loses a quarter again and again.

## A seed that changed its story

With these changes the simulation's seed 5640141 [again](long-runs.md) meets the known issue of a tiny cache. With no changes coming, one worker has read the bucket 20,000 times and takes 2 s for each step, so two views miss their minute.
