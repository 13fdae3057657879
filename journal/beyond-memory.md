# More data than the machines have memory

The first sections describe memory-mapped files, which [a cache of our own](paged-storage.md) has since replaced.

All runs here are on two workers, each an EPYC VM of one core and 4 GiB, with `--memory 1GiB` and 25,000 changes a second.
Their disks are fast: a page comes in 30 to 50 µs. [past-runs](past-runs.md#more-data-than-the-machines-have-memory) has the last runs.

## The first two attempts

| at `f4b8911` | 800M rows, 21 GB | 220M `wide` rows, 38 GB, 3,000 changes a second |
| --- | --- | --- |
| most memory, MiB | 2,149 | 781 |
| most staleness, s | 420, and rising | 19.5 |
| new views | none ended | two small ones, exact |

They found that [the kernel's read-ahead](bounds.md#the-page-cache) is ruinous. Their retried "non-partial response" errors from
SeaweedFS never came back, and stay unexplained.

## Push-back was local

The next load of 800M rows ran the slower worker out of memory. It pushed back on its own producers, but got half of the other's
rows; see [bugs](bugs.md). That may be the 2,149 MiB above, which we can't show. With the fix, and flushes on threads of their own,
no worker passed 530 MiB.

## One fault at a time

A lookup faulted its pages in one by one, on the thread that epochs wait for. A small program on the same machines:

| random reads of a mapped file | a second | processor time of each, µs |
| --- | --: | --: |
| a page, by a fault | 22,000 | 25 |
| a page, 256 asked for at once | 160,000 | 5.6 |
| 128 KiB, the same | 22,000 | 43 |

So searches are now halved in step, with all their next pages asked for together (`store/read/approach.rs`), and unpacking asks for
just the wanted rows and columns (`store/block/paging.rs`). Scans used to ask for whole blocks. The eight views in turn, over
the same 800M rows on the same machines, one run each; that without came second, after a restart and with 3% more rows:

| | without | with (`60184b1`'s change) |
| --- | --: | --: |
| faults a second on an epoch's thread, sampled while `best_bid` is built | 2,700 to 7,400 | 10 to 280 |
| all eight, s | 279 | 175 |
| most staleness while they were built, s | **7.19** | 3.45 |

Wrong guess: *to ask for a page that is there costs nothing.* With no backfill, the epochs' thread went from about 12% of the core
to 19%, and `perf` showed the kernel looking up pages that it had. So `mincore` says which pages are there.

A thread that has not read from the disk for 10 s asks for nothing, so data that fits pays nothing. At 150M rows on three workers,
alternately, the eight views took 5.33, 5.45, 5.01 and 5.14 s before these changes, and 5.59, 4.71, 5.06 and 4.59 s after.

## Four more causes

Whole runs still passed 5 s, by up to 35 s while large views were read. So we kept 900M rows and 38 views under load, and switched
each remedy on in the running workers. The figures are by eye from lines of 5 s, about a minute's worth each, and the machines' own speed wanders.

**A long read ran at the epochs' priority.** Only its scan was in the background. Printing, grouping and sorting were not, and they are most of
it. No plan says what a query will cost, so a read moves to idle threads once it has taken 0.2 s (`sql/read/effort.rs`, `4ab8bc7`). The checks,
which read 88M and 70M rows, had cost **8.45 s** of staleness. A `COPY` of the 88M then left it at 3.5 s, as it was with no read.

**`mincore` was believed for 4 s** (`1deba96`), which did harm. A page that every epoch needs is nearly always missed first within those
seconds, and so by a fault. Asked afresh each time, and only about the span that is wanted, the epochs' thread has 10 to 400 faults
a second instead of 1,000 to 4,000.

**A search read all the keys near its own.** Each worker has 512 partitions and each arrangement up to twenty runs, so the keys of one epoch
touched about every page of keys in all of them. Now a block remembers every 512th key that it has had to read (`store/block/fences.rs`,
`d4136e5`). Nothing is stored, and blocks that are in memory have none. Strings that share their first eight bytes gain nothing.

**Scans pushed out what epochs need.** Wrong guess: *the kernel keeps the pages that are used.* Under `MADV_RANDOM` it disregards use. So while
lookups miss, a scan gives back the pages that it brought in, with `MADV_PAGEOUT` (`1034462`).

| the epochs' thread, % of the core, on each worker | under the load alone | while two tables are scanned |
| --- | --: | --: |
| no fences | 43, 38 | 52, 48 |
| fences | 33, 26 | 43, 37 |
| and scans give their pages back | | 36, 33 |
| fences, and each view's large runs merged into one or two | 33, 28 | |

The last row lost: the merges took 85 s and gained nothing, so runs are merged as before. Filters were not built, as the keys that cost most
have rows in several runs.

**Data that fits pays little.** Four pairs of standard runs at 100M rows, on a crowded machine, took 284, 310, 318 and 275 s of processor time
without these changes, and 283, 307, 304 and 257 s with them. A `SELECT *` of 8M rows took 1.3 to 1.5 s of it before, and 1.4 to 1.5 s after. But
a long read now waits for others: with the machine overloaded, a large `DISTINCT` took 8 to 15 s instead of 3 to 5.

## What is still wrong

- **A merge of medium size shares the core evenly with the epochs.** At `4e43d9d` and 900M rows, epochs took half of the one core. During the checks, three of
  them took 4 s instead of about 2, and staleness reached **7.58 s**. Each time the storing thread had 16 to 21% of one worker's core over 5 s instead of 3%, and
  the commit had twice its objects, while long reads had 2% at most. A remedy would be for merges to rest while lookups miss. It has not been tried.
- **At 1,200M rows, epochs take 45 to 60% of the one core,** and read 10,000 to 16,000 pages a second. That leaves no reserve: staleness was about 4 s for minutes,
  and twice passed 5. The 5.79 s came just after `best_bid` became ready, when something at the usual priority took a fifth of one core. That looks
  the same, but we weren't watching that thread. The 5.05 s came as we started a monitor on the workers.
- **A merge of a whole table's 6 GB takes most of the background's time** for two minutes, so backfills wait. In those runs the standing views took
  318 and 363 s to build, and in one without such a merge 131 s.
- **A restarted worker checksums a whole block on its first use.** The seconds after two restarts were 6.3 and 7.9 s stale.
- Fences take a byte for every 64 rows, which `--memory` doesn't count.

Dirty pages were no trouble: they stayed at about 300 MiB at most, half of where the kernel throttles.

## Earlier runs, which went worse

| | 800M rows, in turn | 800M, `--together` | 1,200M, in turn |
| --- | --- | --- | --- |
| engine | `73b5ab2` + `60184b1` | `0930598` + `1deba96` | `0930598` + `1deba96` |
| the eight views, s | 175 | 557 | four in 535; stopped during the fifth |
| most staleness meanwhile, s | 3.45 | **6.92** | **7.06** |
| and while they were checked | **9.7** | **35** | |

These had twice the views (`--copies 2`), and came before `1deba96`:

| run | what happened |
| --- | --- |
| in turn | All checked views were exact, but **9.6 s** during the thirteenth, just as we copied files to the workers and profiled them. At most 4.4 s otherwise. |
| in turn, on other machines | At most 3.4 s through the eleventh. The twelfth waited for room, with the cores 70% busy, and then there were spikes of 5.6 to **10.6 s**. In two of them a core was full at an unchanged load and rate of reads; we don't know why. Stopped. |
| all at once | At most 3.62 s in 17 minutes of building, with 12.3 GB of views' state. But four views were still waiting for room after seven minutes, neither ready nor refused. Stopped. |

## What one epoch may yield

One dimension row that joins with 2M facts took a worker of 256 MiB to about 1 GB, and so did a window's partition of wide rows.

An epoch's output could spill, but every later round would have to read it from the disk, and the commit would still wait for it
all. The backfill already does such work in bounded steps, off the barrier's path. So a flow that yields too much ends the
generation, and the next begins with that view queued again, as for damage (`dataflow/host/surplus.rs`). The write is then repeated, and
commits. If the backfill can't do it either, the view fails. Only this design was built; both tests now stay under 220 MiB.

A scan reserves as much for a window's partition as a change would. Otherwise a view could be built, and overflow, for ever.
