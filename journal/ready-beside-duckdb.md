# Time to ready beside DuckDB: little memory, and keys of text

## The problem

TPC-H, TPC-DS and the peers' workloads had not been timed since [the waiting was taken out](less-waiting.md). The figures below are of incremental release builds, with 2 workers of 2 threads, and DuckDB on the same four cores.
The machine had two to six times as many runnable threads as cores, and the same binary's totals moved by up to a half from run to run. Core-seconds are the workers' whole time until the view was ready, the live load's upkeep included.

| before any change, under load, one run each | seconds | DuckDB | core-seconds | DuckDB | of ours in steps |
| --- | --: | --: | --: | --: | --: |
| TPC-H at scale 2, 3 GiB a worker | 7.0 | 2.7 | 12.9 | 5.2 | 65% |
| TPC-DS at scale 2, 3 GiB | 35.9 | 9.6 | 64.0 | 19.4 | 62% |
| payments, 3M rows, 3 GiB | 3.5 | 1.3 | 9.6 | 2.7 | |
| tickets, 3M rows, 3 GiB | 1.8 | 0.9 | 4.4 | 2.2 | |
| **tickets, 3M rows, 512 MiB** | 5.3 | 0.9 | 14.7 | 2.2 | 68% |
| **payments, 10M rows, 3 GiB: its three joins and `by_status`** | 8.2 | 1.3 | 25.1 | 3.6 | |

DuckDB had 2.5 GB in all of them. The views that lost most:

| view | seconds | DuckDB | cause |
| --- | --: | --: | --- |
| `refund_chain`, 10M rows, 1 GiB | not ready after a minute | 0.59 | broadcasts a million accounts, which change all the time |
| `latest`, the same | not ready after a minute | 0.86 | [the tables' upkeep leaves it no room](#why-latest-is-not-ready) |
| `payers`, the same | 8.7 | 0.51 | 4 core-seconds of steps wait behind the tables' upkeep. This run and the next were being profiled |
| `largest`, the same | 7.2 | 0.10 | likewise; and a table beyond memory is not [truncated](truncation.md), so every row is stored |
| `by_country`, the same | 4.1 | 0.35 | broadcasts the accounts |
| TPC-DS q67 | 3.5 | 0.84 | stores each level of a rollup with five texts, and all levels again for a rank |
| TPC-DS q4 | 2.4 | 0.37 | sums quotients as numerics, and groups six times by seven texts of the customer |
| `effort`, 512 MiB | 1.9 | 0.24 | page faults |
| TPC-DS q47 | 1.7 | 0.30 | stores its groups for three windows and two joins |
| TPC-DS q78, q72, q14, q59 | 0.8 to 1.4 | 0.1 to 0.5 | |
| TPC-H q18 | 0.9 | 0.29 | sorts and stores 3M groups, of which a hundred pass |

So with ample memory no cause stands out, and the large gaps are in little memory and in plans.

## A small worker spent half of its time on page faults

Below 768 MiB a worker gives freed pages back at once whenever it holds more than its memory less 192 MiB, and a full cache keeps it there. Each buffer of each page of a scan was then faulted in anew:
1.4M faults for the ten views of tickets at 512 MiB, against 24,000 at 3 GiB. The kernel had 48% of the samples.

| option | |
| --- | --- |
| shrink the cache, so that the process stays below that mark | Not built. It takes 64 of the cache's 160 MiB from upkeep. |
| let the allocator keep freed memory for some milliseconds | Not built. It has no bound in bytes, and small blocks settle in what is kept, which is why the mark exists. |
| **a pool of whole large blocks, bounded in bytes** | Built (`seamline/block_pool`). It is emptied above the high-water mark, so the peak doesn't rise. |

| tickets at 512 MiB, one binary | core-seconds | page faults | peak, MiB |
| --- | --: | --: | --: |
| no pool | 11.0 | 1.39M | 431 |
| **16 MiB** | 7.5 | 0.62M | 423 |
| 32 MiB | 7.2 | 0.51M | 416 |
| 32 MiB, kept above the high-water mark too | 7.8 | 0.47M | 424 |

With all changes of this entry, two pairs in turn took 17.1 and 11.8 core-seconds before, and 13.0 and 8.2 after. Their times to ready were 5.8 and 4.0 s, against 4.6 and 2.9.

## Large broadcasts

The planner charged a probe 5 ns or so, whatever its key and its table. Among a million UUIDs it takes over 100, and that table is built again whenever its runs change, which under load is at each catch-up.

| payments at 10M rows, seconds; core-seconds | as it was planned | `broadcast_joins = never` | as it is planned now |
| --- | --: | --: | --: |
| `by_category` (20,000 merchants), 3 GiB | 0.57; 1.6 and 0.52; 1.5 | 0.89; 2.5 | 0.56; 1.4 |
| `by_country` (a million accounts), 3 GiB | 2.4; 7.3 and 1.8; 5.2 | 1.1; 3.1 | 1.1; 3.6 |
| `refund_chain` (both), 3 GiB | 5.1; 16.0 and 2.4; 7.2 | 1.7; 5.1 | 2.2; 6.4 |
| `by_country`, 1 GiB | 4.1; 12.6 and 10.5; 33.2 | 2.1; 7.0 | 1.9; 6.4 |
| `refund_chain`, 1 GiB | not ready, and 9.0; 25.0 | 3.6; 12.9 | 5.9; 17.4 |

Where a cell has two runs, the second was made next to that of the last column. `refund_chain` still stores its rows once more than it need, to probe the merchants.

Two rules were added (`sql/rel/joins/cost`). A key of text or a UUID pays for its cache misses and for a second build, by the share of its rows beyond 250,000. And no side is broadcast whose rows take over a sixteenth
of the memory, as the worker then builds no hash table, and searches runs for each row. The second rule was not timed by itself. Stored views keep their plans.

**What it costs:** such a join now stores sums or rows of its large side, 68 MiB against 38 for `by_country`, and each change to that side is sent and stored. In return a change to the small side needs no rescan or local index.

**With ample memory the old plan is now the quicker,** as the table above compared it without the new hash table of strings. These runs are of one later binary, in which `broadcast_joins = always` gives the old plan, on four cores with priority over other work:

| `by_country`, seconds to ready, the two plans in turn | broadcast | as it is planned now |
| --- | --: | --: |
| 3 GiB, accounts never change | 0.61 | 1.2 |
| 3 GiB, 4,900 accounts change a second | 0.77, 0.59, 0.87, 1.0 | 1.5, 2.3, 1.4, 1.3 |
| 1 GiB, the same | 1.9, 10.5, over 45, 44.7 | 4.9, 5.1, 7.9, 3.4 |
| cores for the view's upkeep at 3 GiB: accounts never change; they do | 0.03; 0.21 | 0.06; 0.12 |

The rule stays: it costs a factor of two at 3 GiB, and prevents a collapse at 1 GiB. Telling the cases apart needs the small side's rate of change and the cluster's idle time.
On that copy of the tables `refund_chain` had one plan and one time, 1.6 to 1.9 s at 3 GiB, with and without the rules. So its gain above is not general.

**Wrong guess:** that memory alone decided it. With three times the memory and busy cores the broadcast still lost. It also matters how often the small side changes, which the planner doesn't know. Keys of integers are costed as before.

## Kernels

Each gain is read from the milliseconds that `perf` counted in its own functions, in one pair of runs. Sorting and grouping, which did not change, moved by up to a fifth between the two.

| change | workload | before | after |
| --- | --- | --: | --: |
| Decimals are compared with a constant as two halves. The compiler had made scalar code of the `i128`. | TPC-DS | 542 | 125 |
| A hash table of strings has a tag beside each row number, where it had a Bloom filter, slots and an array of hashes. | `by_category` | 310 | about 180 |
| A vector's blocks have their footers and their first values prefetched together. | TPC-H; TPC-DS; tickets | 907; 2,325; 130 | 762; 2,228; 81 |

**No total shows these:** TPC-H took 14.2 core-seconds before and 14.5 after, TPC-DS without load 45.9 and 51.8, and tickets at 3 GiB 4.1 and 3.9. By the table they are worth about 2% of either suite.

**Withdrawn:** not searching a block that its index shows to lie within the page. Keys took 637 ms to spell before, and 681 after. The figures "after" are of a build that still had it.

## Why `latest` is not ready

It was created five times at 1 GiB, under 50,000 random updates a second. Three times it was ready in 5.6 to 9.1 s, and twice not after 45 s. In the first of those two it had caught up after 6 s, and then failed one trial after another.

| seconds of each period of 1.4 s | |
| --- | --: |
| applying the tables' changes, in the load's first 45 s | 0.3 to 0.8 |
| the same afterwards, with or without the view | 0.8 to 1.7 |
| the view, in its trials | 0.2 to 0.6 |

So the cluster is at the 80% up to which views are admitted, and later beyond it. Why the tables became dearer was not traced: their runs went from 9 to 16, and the machine was shared.
In a profile of one attempt that succeeded, epochs had 35% of the samples, flushes and merges 28%, and the view's steps 33%. Reading blocks from the disk cache and checking them was a fifth of the epochs' time, and no other function had over 6% of it.
Admitting the view would only make it late. What has to fall is the cost of finding the old row for an update.

## What stands in the way

- **Twice DuckDB's time is still missed,** by all of these but tickets with ample memory.
- **Beyond memory, upkeep takes the cores.** With 50,000 random updates a second on 10M rows and 1 GiB, epochs, flushes and merges had 58 to 62% of the workers' time. No change to a step helps a view that gets so little.
- **A block has all columns.** `team_hours` reads and verifies every message's body for three narrow columns. Reading only those needs a checksum for each column, and blocks large enough for a column to fill pages of the disk.
- **A block of a wide table has a few hundred rows,** so finding it in the cache and getting to its columns take about a fifth of TPC-H's steps.
- **A stored row is still dealt, sorted, packed, merged and packed again.** Feeding the next stage from the shuffled pieces, partitioning by a key's prefix and joining a dimension's texts last were not tried.
