# What an epoch costs for each view

**Problem.** Under 900 views a change costs 31 to 35 µs, against a goal of 15. A data epoch of 1,000 rows costs a worker 151 ms, against a goal of 60.
**Both goals are still missed.** This entry has the profile, what was taken out, and what would have to go next.

## Where the time goes

Shares of all `perf` samples with call stacks, of `e863ec0b`, one run each on a crowded machine. *Steady* is `seamline bench --scenario steady --standing 900 --workers 2 --threads 2 --rate 25000`
at 2M rows, and *diverse* the same with `--variant diverse` at 1M. The last two columns are single data epochs, with second homes.

| % of the processor time | steady | diverse | 6 workers, 1,000 rows each | 18 workers, 6,000 rows each |
| --- | --: | --: | --: | --: |
| fused filters, keys and sums | 7 | 20 | 6 | 9 |
| taking bundles apart, and packing each view's block | 7 | 7 | 7 | 8 |
| lookups and reading the heads of groups | 15 | 23 | 7 | 7 |
| the rest of the flows and the writes | 13 | 15 | 15 | 20 |
| the epoch's own task, which is serial | 6 | 3 | 8 | 6 |
| flushes and manifests, with the writes of all objects | 12 | 6 | 10 | 9 |
| looking for merges that are due | 2 | 1 | 5 | 3 |
| merges | 9 | 11 | 9 | 3 |
| following two neighbours | 0 | 0 | 21 | 16 |
| clients, links, the coordinator and timers | 28 | 14 | 12 | 19 |
| **in all** | **34 µs** | **56 µs** | **172 ms** | **206 ms** |

- **The profile is flat.** No function of the engine has 4%. Most samples are cache misses, on the many small objects of views that were last visited a second ago.
- **The last row of threads alone is 10 µs a change,** much of it for the benchmark's own reads. So 15 µs leaves 5 for all views, where they take 24.
- **A run costs 45% of a small epoch after the epoch has ended:** it is flushed, listed, decoded and fetched by two neighbours, and merged. That is about 75 µs for each of 1,043 runs.

## Options

| design | what it would take out | why not, or not yet |
| --- | --- | --- |
| Hash tables for hot state | at most the lookups: 7 to 23% | Sums [look nothing up](pending-totals.md) already, and top-Ns have [cut-offs](fused-flows.md). Most other keys are seen once. |
| A write-ahead log of each commit's small blocks, with a run for each arrangement only every eighth commit | about 20% of a small epoch, by an estimate | Each view still has a block, and readers of a manifest must still make runs of them. |
| Store the bundles themselves as that log, and take them apart only to merge or to read | about a third of a small epoch, and 15% of a change, by an estimate | It is the only one that removes a view's objects. But a read by key would unpack the keys of several commits, and recovery, trailing, settling and the blame for damage each need a second path. [Built later](write-ahead-log.md). |
| **Keep the runs, and stop visiting what hasn't changed** | see below | |

## What was built

| change | where |
| --- | --- |
| What follows from an arrangement's stored runs is kept until they change: its part of the manifest, that no merge is due, and the sizes that deferring goes by. The map of arrangements is copied on write | `store/state/stored` |
| An epoch finds its flows from the changed arrangements, in an index that changes only with the views | `dataflow/runtime/topology` |
| A small trace is merged whole, without finding a page, and a tiny one without a task | `store/state/whole` |
| A top-N reads a changed group once, and not before and after the changes | `store/read/changed_heads` |
| One NULL among the keys or in a block no longer sends all keys down the slow search | `store/read/probes` |
| A thread's processor time costs a system call once in 100 µs, and not four times for each view | `seamline/node/thread_clock` |
| A merge's inputs leave the memory cache after three commits, and not with the last run of their object | `store/state/replaced` |
| A second home ignores runs that a folded delta only spells out again | `store/storage/wanted` |
| A view's rows in a bundle have a header of about 5 bytes, and not 16 | `store/bundle` |

## Measured

`002a0250` and the same with these changes, as release builds. Each pair ran at the same time on the same cores of a crowded machine, where slow epochs come less often
and a change therefore costs less than on a quiet one. Every run of `seamline bench` was exact.

| | before | after | goal |
| --- | --- | --- | --- |
| µs a change, steady, on two seeds | 24.9, 23.0 | 23.3, 22.2 | 15 |
| bytes written for a change, which follow the commits' pace | 444, 431 | 414, 422 | 400 |
| a worker's peak memory, MiB | 1,223, 1,129 | 960, 1,034 | |
| µs a change, diverse, at 500,000 rows | 44.5 | 41.8 | 35 |
| a worker's peak memory there, MiB | 1,717 | 1,223 | |
| ms for a data epoch of 1,000 rows, on each of 6 workers, under `perf` | 192 | 178 | 60 |
| kB that each sends for it | 601 | 568 | |
| the same on 18 workers with 6,000 rows each, in runs apart | 2,211 | 2,110 | |

The changes were not built one by one. Each one's own gain is that of the functions that it changes, in samples of the same runs:

| samples | steady, before | after | small epochs, before | after |
| --- | --: | --: | --: | --: |
| looking for due merges (memos) | 113 | 59 | 447 | 257 |
| making manifests (memos) | 99 | 69 | 355 | 299 |
| the epoch's own task (the index of flows, and memos) | 217 | 163 | 602 | 550 |
| merging (small traces whole) | 349 | 250 | 610 | 505 |
| the heads of groups (one reading) | 146 | 108 | 126 | 102 |
| the thread's clock | 49 | 16 | 157 | 50 |
| a second home's wanted segments | | | 414 | 365 |
| taking bundles apart (varints: a **loss**) | 123 | 133 | 286 | 333 |
| fused flows, as a control | 304 | 302 | 433 | 445 |
| all | 4,272 | 3,889 | 8,335 | 7,685 |

- The search among NULLs matters only in the diverse run, where the slow search had 4% of the time. It was not measured by itself.
- The smaller cache shows in memory, and not in page faults.
- The varints are for 120 workers, where a view has a row or two for each owner and the old header was over half of its bytes. That size was not measured.

## Wrong guesses

- **Memos were to make the look for due merges nearly free.** It fell by a third. Half of what is left is the visit itself: a lock and a few cache lines for each of 3,600 arrangements, four times a commit. A queue of changed arrangements would end that.
- **An incremental release build was taken to be as fast as a whole one.** It ran untouched code about a tenth slower, which hid the whole gain in the first comparisons.
- **A data epoch on 24 machines used 1.2 of 5 cores, which looked like serial code.** But in a sample of five workers, four were busy for 120 to 390 ms of its 830, and the one with the most stolen time for 650 to 880.
