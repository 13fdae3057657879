# Keys that change at random, beyond memory

**The problem.** The first run of `peers/run tickets` [took 6.5 to 35 s a view](time-to-ready.md#beyond-memory), and then stalled. The figures here are of 5M rows, which make 720 MB on each of two workers
of 512 MiB, under 25,000 changes a second. The machine and its disk were crowded, and each figure is of one run unless it says otherwise. `mentions` and `team_hours` were not ready after 25 s, with the cores
about 40% idle during the first.

## The roofline is the disk's

| random reads, 128 at once | 4 KiB | 8 KiB | 32 KiB | 1 MiB, 8 at once |
| --- | --: | --: | --: | --: |
| a second | 57,000 | 52,000 | 18,000 | 900 |
| µs of the kernel for each | 15 | 17 | 46 | 830 |

An upsert needs its old row, so the load takes 23,000 reads a second at least. In blocks of 30 KiB that is all that the disk has. Direct reads saved processor time, and served no more.
A scan of `messages` reads 1.1 GB, which is 1.2 s of the whole disk. DuckDB keeps the few columns of most of these queries in memory.

## Four causes

1. **Each change read a block of 30 KiB.** A worker whose disk cache holds twice its memory cache now writes blocks of a quarter of that, for keys of text or UUIDs (`store/state/writer.rs`).
2. **Bloom filters passed 3% in each run.** They now grow with the rows, to 16 bits a key for rows of 192 bytes. Loading the tables read 10.9 GB, and with both changes 2.0.
3. **A cheap view failed its trial again and again.** A full inbox called for the data epochs, so each was judged against its own period. A trial that came just after one had a period of about its own length, and so a
   load of nearly 1, where the true one was 0.35. A trial now has at least the slot of the data epoch before it (`control/leader/cadence.rs`). `mentions` went from over 15 s to 3.2.
4. **The planner broadcast to a table beyond memory,** if that had under 2M rows for each thread. Every change to `agents` then read 1.1 GB, and `team_hours` never caught up. `4eb09556` partitioned such a join, and the figures below include that. **It was taken back:** a join in which 2M rows share one key was then refused on a small worker. So this cause remains.

The load alone, over 12 s:

| | MB a second from the device | share of the time in epochs | workers' cores |
| --- | --: | --: | --: |
| blocks of 7.5 KiB, 16 bits | 358 | 0.40 | 1.4 |
| blocks of 30 KiB | 577 | 0.53 | 1.5 |
| blocks of 3.75 KiB | 349 | 0.54 | 1.8 |
| filters of 8 bits | 407 | 0.54 | 1.7 |

**The price** of small blocks is [up to twice the processor time](paged-storage.md#the-sizes-of-blocks-compared) in scans, or more for many columns. That is why they keep 512 bytes for each column. Integer keys keep
large blocks, as they mostly change while they are recent; those that change at random gain only the filters.

| seconds | before | after | DuckDB |
| --- | --: | --: | --: |
| `backlog` | 1.4 | 0.6 | 0.01 |
| `by_product` | 1.7 | 1.2 | 0.06 |
| `mentions` | over 25 | 3.2 | 0.30 |
| `team_hours` | over 25 | 4.6 | 0.06 |
| `long_threads` | | 6.0 | 0.26 |
| `last_seen` | | 5.9 | 0.01 |
| `reach` | | 1.9 | 0.03 |
| `by_plan`, `unanswered`, `effort` | | **over 25** | 0.08, 0.19, 0.52 |

DuckDB's times here are without a limit on its memory. **The goal is still missed.** The last three are built in 3, 8 and 10 s, and then fail their trials: after a minute of load the upserts alone take 0.6 to 0.7 of the time,
and each of these views 0.15 to 0.3 more. The recent runs have outgrown the memory cache by then, and the inbox holds only 1.1 s of changes, so epochs can't become fewer and share more reads.
`by_plan` also still broadcasts to `tickets`, which would fit in memory by itself.

`peers/run tickets --rows 8000000` now took all of its load, and its first four views were exact. But they took 2.8, 1.8, **31.5** and 22.2 s, at a load average of 180 on 32 cores.
A second look had 22.7 and 14.2 s for the last two. `mentions` scanned for 8 s beside a large merge, with the disk full at 600 MB a second, and then failed three trials. A merge that has no fuel still takes the disk
whenever a core is idle, as nothing gives reads a priority.

## In memory

`payments` at 5M rows. Its data epochs took 35 to 55% of the time, most of it to find and unpack old rows. These are the core-seconds of 800,000 upserts, with one or two changes switched off at a time:

| all on | all off | filters of 8 bits | strings searched by `memcmp` | all keys resolved at once |
| --: | --: | --: | --: | --: |
| 3.10, 3.03 | 3.86 | 3.98 | 3.54 | 3.09 |

A call in each comparison had kept the cache misses of searches in step from overlapping (`store/read/probes.rs`).

## Two changes of scheduling that were taken back

All figures after the changes include these two, and those of the next section. The commit `store: take back two changes of scheduling` removes them. With them, seed 6500017 of the simulation had a
[slow worker](fail-slow.md) that was not left out in 30 s. They probably only gave that seed another story, in which the detector has a gap; **that was not traced.**

**Large merges gave way to backfills,** until writes of 256 MiB were in arrears. They have 16 times a backfill's weight, so a view that meets one waits for its end.
Seven views took 7.4, 11.5 and 10.3 s, against 10.1, 12.3 and 9.3 in turn: within the noise in all. But `by_category`, which twice met a merge, took 0.5, 1.3 and 0.7 s against 2.8, 0.7 and 2.7.
The merges are the tables' own and are only later, which once let an arrangement reach 13 runs, where the most had been 10.

**A joining view's last step** runs on one thread for each flow, for up to 0.6 s of its trial. It was cut as other catching up is. That was not timed alone.

## What gained nothing

These are in the commits `store: try settling ties of strings, blocks' ceilings, and touching footers ahead` and `dataflow: resolve puts a slice of keys at a time`, and were removed.

| core-seconds | of | with | without |
| --- | --- | --: | --: |
| finishing a sort of strings by comparing within its ties | `payers` | 1.16 to 1.34 | 1.17, 1.38 |
| a block remembers its highest key, so a scan needn't read its key column | `by_status` | 0.10 to 0.18 | 0.11 to 0.19 |
| touching the footers of all blocks ahead, and sizing a string buffer first | the upserts | 3.03, 3.10 | 3.22 |
| resolving 2,048 keys at a time, to stay in the processor's cache | the upserts | 3.03, 3.10 | 3.09 |

Not built: long values in pages of their own. Scans would read a fifth, but each upsert would take two reads, which this disk doesn't have.
