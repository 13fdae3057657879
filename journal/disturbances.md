# Disturbances and overload, traced

## The problem

No run of `seamline bench --scenario disturbed` had ended with its new view ready after a rolling restart, a slow worker or a lost zone. Its tables grow eightfold, so the guess was that they outgrew the cluster.

**That guess was wrong.** Without a disturbance, epochs took 0.6 s at the start and after two minutes.

## What the traces showed

We logged each epoch, and each thread's processor time. In a rolling restart the epochs' own threads went from 1.8 cores to 2.3, but epochs took over three times as long.
Merges, fetches and the cache's writes went from 1.4 cores to about 3, of six. Then four things followed.

1. Each join waited up to 15 s for the cluster to have time to spare, which it lacked for want of that worker.
2. In one run no view was shed, though all were 18 s stale. Reading showed how [steady rates get lost](bugs/backpressure-hid-an-overload.md).
3. In the others, views were shed, and got 0.4 cores to catch up on. Merges in idle time got twice that, as no step starts during an epoch.
4. The new view stood still behind them.

## The runs

Each is one run at [the benchmark's size](../BENCHMARKS.md#machines-that-fail-slow-down-come-and-go). The cluster had six cores to itself, but compilers filled twenty others, and its speed varied by a third.
So one run says little, and the rows for a lost zone can't be compared. A run was stopped, and counts as failed, at 28.5 GB in memory or 14 GB on disk. Each build adds to the one above it.

| build | disturbance | thousand changes a second | it lasted, s | most staleness, s | the end |
| --- | --- | --: | --: | --: | --- |
| `c3fd426b` | none | 427 | | 3.4 | ready, exact |
| | none, for 110 s | 525 | | 5.4 | ready, exact |
| | rolling restart, `--variant sliding` | 326 | 44 | 3.0 | ready, exact |
| | half speed, `--variant sliding` | 307 | 45 | 2.8 | ready, exact |
| | half speed | 559 | 45 | 5.5 | ready, exact |
| | lost zone | 556 | | 45 | **stopped;** 26 views trailed |
| | rolling restart | 525 | over 93 | 18 | **stopped;** none was shed |
| | rolling restart | 525 | over 130 | 61 | **stopped;** 26 trailed |
| rates follow producers, joins stop waiting, cold second homes are held | rolling restart | 525 | 86 | 62 | **stopped;** 37 trailed |
| large merges are held, shed views queue steps, none is shed early in a handover | rolling restart | 525 | 52 | 4.1 | ready, exact |
| | lost zone | 525 | | 2.8 | ready, exact |
| | half speed | 525 | 45 | 4.6 | ready, exact |
| | rolling restart, with a simulation on its cores by mistake | 525 | 69 | 6.9 | ready, exact |
| | rolling restart | 558 | 56 | 4.4 | ready 57 s after it, exact |
| | half speed | 614 | 45 | 4.7 | ready, exact |

Holding second homes alone was not enough. The three changes of each build were not measured apart, and the last build shed no view in these runs, so they say nothing of its steps.

### At `dfd7ec73`

One run each, in this order, with the store in memory. The six workers and the load shared six cores, which nothing else used. A day of 24 workers ran on ten others.

| disturbance | thousand changes a second | most staleness, s | the end |
| --- | --: | --: | --- |
| none | 491 | 3.0 | ready, exact |
| lost zone | 446 | 3.5 | ready, exact |
| half speed | 420 | 3.5 | ready, exact; settled after 5.7 s |
| kill | 506 | 4.1 | ready, exact |
| rolling restart, which lasted 71 s | 484 | **54** | **failed:** still 54 s stale a minute later; unchecked |
| lost zone | 522 | **5.3** | **failed:** still 5.3 s stale a minute later; unchecked |
| join | | 3.3 | ready, exact |

During the two that failed, a compiler filled the machine's other sixteen cores, and may have slowed these. That was not shown, and neither run was repeated or traced. So a rolling restart at half of capacity can still leave a cluster behind.

## A load or a flood

A producer that is held back looks the same whether it is a little too fast or endlessly so. Only the last option was built.

| option | why not |
| --- | --- |
| Shed views whenever a table has been behind for long | Every bulk load would make nearly all views unreadable. |
| See whether a producer speeds up once it is let go | The connection's buffers make every producer seem to. |
| Read ahead, and time the arrivals | It takes seconds of each stream in memory. |
| **Take its pace until it was first held back, up to three times what the views take** | chosen |

The first version timed that pace by the wall clock. A batch that was let in as an epoch ended then made a load of 1.27 seem 0.87, and nothing was shed. The clock now stops while writes wait.
On the virtual clock, jumps to loads of 1.2, 1.4 and 1.5 leave the oldest views at most 4.2, 4.2 and 4.3 s stale.

## Half speed on one worker

This is the long test of `tests/capacity/test_overload.py`, whose limits are 5 s and 60 s.

| build | the oldest view at most, s | all were back after, s | in rank |
| --- | --- | --- | --- |
| `c3fd426b` | 5.2, 5.2, 5.4, 5.2 | 40, 51, 57, 53 | 2 of 4 |
| earlier trials, and steps by rank | 4.8, 4.7, 4.8, 5.3, 4.7 | 95, 62, 70, 66, 64 | all that were looked at |
| a failed trial of return waits 6 s, not 2 | 4.6, 5.1, 4.7, 4.6 | 45, 53, 74, 39 | 4 of 4 |

At a load of 0.70 the return must take 40 s, and at 0.75 it must take 60 s; the test's load is no more exact than that. But trials that are stopped waste time too, and the oldest shed view now
catches up early enough to have many. The longer wait was undone, as it delays a return by as much once there is room.

## Near capacity

One run each, side by side on cores of their own, with the flags of the drills.

| scenario | most staleness, s | |
| --- | --: | --- |
| `load-steps`, at `--capacity 500000` | 2.6 | All 16 views were ready. This machine takes twice that capacity. |
| `heavy-load-control` | **168** | In a minute, 70% of the measured capacity had become all of it. Seven views were shed, and three were still out two minutes later; then 40 were. It was stopped. |
| the same, with a compiler on its cores | **226** | Exact, but it caught up only at rest. |
| `overload` | | Stopped as it began, for want of time. |

## What remains

- A shed view catches up alone, without the work that it shares in an epoch. Near capacity, it therefore may not return.
- One epoch's work is still unbounded in the ways that [the known issues](../docs/known-issues.md#the-five-seconds) list.
- A view whose rows take over 10 µs each can be stopped for its own cost as an overload begins, whatever its rank.
- In one of two runs, nothing was shed when a second producer overloaded a table. That was not traced. A claim is measured once, from a few batches, which two producers may make uneven.
