# Time to ready: what was left after the kernels

**The problem.** Ordinary views took 2.5 to 5 times as long as DuckDB, and the goal is 2. All figures are of 2 workers of 2 threads, with TPC-H and TPC-DS at scale 3.

## Where the time went

By the workers' threads, on a crowded machine, one run each. TPC-DS already had the first half of the changes below.

| core-seconds | four cores for the whole time | backfills, with their storing | epochs | planning and clients | the rest of the work | idle or taken by others |
| --- | --: | --: | --: | --: | --: | --: |
| TPC-H, under its load | 71 | 26 | 11 | 1 | 6 | 27 |
| the everyday views | 124 | 87 | 1 | 1 | 8 | 27 |
| `peers/stateful.sql` | 56 | 33 | 1 | 0 | 4 | 18 |
| TPC-DS | 267 | 109 | 14 | 9 | 23 | 111 |

A filter of four columns should take about 4 ns a row, and took 30. Merely finding a wide table's blocks takes 5.6.

## What changed

No change was timed by itself, as the machine moved times by more than any of them gains. Each has the share of a profile that it went after, which bounds its gain.

| cost | share | change |
| --- | --- | --- |
| the kernel clears pages that a backfill's last stage had given back | 10 to 37% of views with much state | Freed memory is kept for 15 s while there is plenty. [Epochs gain nothing by that](fused-flows.md). |
| a call of `memcpy` for each string that is gathered or packed | 14 to 40% of views of text | copies of a fixed size (`core/take`) |
| a runtime filter misses the cache | 8% of TPC-H | a blocked Bloom filter, of 10 bits a key where it had 32 |
| a sum of floats or numerics waits for one cache miss at a time | 30% of such views | The additions have a loop of their own. |
| grouping by a text of a large broadcast side reads each row's string | 50% of `star` | The dictionary is numbered once its rows have paid for that. |
| strings of over 16 bytes are grouped through a map of boxes | 5% of `outer_joins` | Up to 40 bytes are integers. |
| limbs of wide products, casts, and comparisons of decimals | 20% of q1, 23% of q6 | loops without a branch or a test for NULL |
| a filter unpacks all its columns, and decodes their dictionaries | 34% of q12 | The most selective conjuncts go first, and test a dictionary's entries. |
| the calendar | 35% of `months` | A function of one date is evaluated once for each day in a vector. |
| weights that are all 1 are written, filtered and gathered | a third of compacting, in shared scans | They are slices of one constant (`core/ones`). |
| the planner hashes the same samples again and again, on one thread | 23% of the time of 14 short TPC-DS views | Keys are hashed once, and counts are remembered. |

## The result

Three runs of each build in turn, side by side on six cores each of an idle 32-core VM, under each suite's load. "Before" is `7e8a4b5b`, and "after" is that with these changes.

| seconds | before | after | DuckDB |
| --- | --: | --: | --: |
| TPC-H | 10.0, 11.6, 10.9 | 8.5, 8.4, 7.9 | 2.2 to 2.6 |
| the first 18 everyday views, as the runs were cut short | 19.6, 20.4, 16.9 | 15.3, 15.8, 15.1 | |
| `peers/stateful.sql`, 40M rows | 10.5, 9.0, 8.6 | 8.3, 8.1, 8.2 | 3.1 to 3.8 |
| the eight views, 50M rows | 4.25, 4.26, **2.98** | 3.29, 3.32, 3.05 | |
| the first six views of `peers/run payments --rows 3000000` | 6.5, 6.9, 5.3 | 3.2, 3.8, 2.8 | 0.5 to 0.6 |
| 900 standing views, 50M rows | 90, 94, 88 | 73, 72, 74 | |

All views were exact, but the everyday ones' verdicts were lost with the end of their runs. **Twice DuckDB is still missed.**

## Beyond memory

`peers/run tickets` was written after the profiles above, and nothing was tuned for it. **Its first result misses by far** the goal of twice DuckDB's time plus 0.5 s. That was with `--rows 8000000`, which made a store
of 3.2 GB for two workers of 512 MiB, with half of these changes, and on a crowded machine and disk. The cluster took only 76 to 87% of the 25,000 changes a second, and epochs had most of its time.

| view | seconds | DuckDB |
| --- | --: | --: |
| `backlog` | 6.5 | 0.03 |
| `by_product` | 35.0 | 0.09 |
| `mentions` | 16.5 | 0.56 |

Those were exact. The run was stopped after two more minutes, in which the fourth view had given no result. [Random keys](random-keys.md) has the causes.

## Wrong guesses

- **That q21 had become twice as slow.** One run had taken 3.25 s. Six here took 0.59 to 1.24. The load deletes a random nation and puts it back; if that is the query's, every row of the view changes. That is the likely cause.
- **That sums of terms lost their time to a mispredicted branch.** Without the branch they took as long, and half of it at one load.
- **That a dictionary pays at 16 entries for each row so far.** For a large one that is several times the work of numbering the rows, so it is now 2.

## What is left

- A stored row is dealt, sorted, packed, unpacked, merged and packed again, for 150 to 250 ns on a crowded machine. No part of that has a tenth.
- Under load a view waits for its [trial](trials.md), which is a whole data epoch: 70 to 110 ms in TPC-H, more than DuckDB takes for half of the queries.
- A broadcast's hash table is built on one thread, while the steps wait.
- Each step ships all its groups, and there are two steps for each thread.
- A `min` or `max` of tens of thousands of even groups still stores every row.
