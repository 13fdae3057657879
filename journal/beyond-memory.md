# More data than the machines have memory

All runs here are on two workers, each an EPYC VM of one core and 4 GiB, with `--memory 1GiB` and 25,000 changes a second.
Their disks are fast: a page comes in 30 to 50 µs. [BENCHMARKS.md](../BENCHMARKS.md#more-data-than-the-machines-have-memory) has the last runs.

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
to 19%, and `perf` showed the kernel looking up pages that it had. Now `mincore` says which pages of a block are there, and is
believed for 4 s (`1deba96`). That was not timed by itself.

A thread that has not read from the disk for 10 s asks for nothing, so data that fits pays nothing. At 150M rows on three workers,
alternately, the eight views took 5.33, 5.45, 5.01 and 5.14 s before these changes, and 5.59, 4.71, 5.06 and 4.59 s after.

## What is still wrong

- **The pages that lookups keep coming back to outgrow the page cache.** At 1,200M rows, once `best_bid` and `lane_market` are there,
  a worker reads 12,000 to 25,000 pages a second, and its epochs take 35 to 65% of the core. The backfill gets next to nothing,
  and staleness still passes 5 s. Each key is looked for in every run, as there are no filters or fences.
- **3,000 to 9,000 of those reads are single faults again,** in searches, where 800M rows before `1deba96` had a few hundred. Four seconds
  may be too long to believe `mincore` when pages go so fast, so that commit may do harm here. The two were not compared at one size.
- **A restarted worker checksums a whole block on its first use.** The seconds after two restarts were 6.3 and 7.9 s stale.

Dirty pages were no trouble: they stayed at about 300 MiB at most, half of where the kernel throttles.

## Runs that went worse

These had twice the views (`--copies 2`), and came before `1deba96`.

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
