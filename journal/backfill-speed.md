# Where a backfill's time went

The baseline took 6.5 s for the eight views over 20M rows, about seven times DuckDB. It could not run 200M rows at all:
its store and caches passed 31 GB while it was still loading. This is what we changed, in order.

Figures marked *busy* come from `perf` on 100M rows, on a machine with a load average of 25 to 80. Code that we had not
touched moved by up to 20% between such runs, so they show only large effects. [past-runs](past-runs.md) has the quiet ones.

## A block format of our own

**Problem.** Raw Arrow IPC spends 8 bytes on a weight of 1, and 16 on a small sum. A backfill's every row is copied to a
peer, the bucket and the cache, and the disk took 680 MB a second.

**Options.** Parquet is as small as packing, but looked keys up 6 to 12 times slower ([state-store.md](state-store.md)).
So we packed each column to a fixed width, with no codec, and search it in place. The baseline commit is the IPC design.

**What we hadn't planned.** We meant to pack only stored runs. Packing runs in memory too left one form for the store,
the exchange and replicas, and removed the only `unsafe` decoding. A read-ahead's output now crosses a barrier as bytes.

**A step between values.** `date_trunc('day', ...)` has 45 bits of range and 365 values. That overflowed the sort's word,
and comparison sorts came to a quarter of `region_daily`'s scan (*busy*: 2.9 of 11.7 core-seconds). Values now lie on a grid.

## Less state

- **Summing before a join.** `region_daily` arranged every ping by carrier, and a change to the hottest carrier rejoined
  14% of them in one epoch. Sums are columns that a join can carry as it carries weights, so the pings are now one row for
  each carrier and day. A rewrite into two aggregates would have cost a stage and two arrangements more. Only
  expressions that can't fail are moved, since early they also meet rows without a match.
- **Counting by weights.** `min(x), count(*)` kept two arrangements of every row. A block can sum any range of its weights
  in constant time, so the count comes from the arrangement that the minimum needs anyway.

## The sort

It was a third of all scan time. Sorting words alone, in ns for each:

| words | `sort_unstable` | `sort` | radix, 8 bits | radix, 11 bits |
| --- | --: | --: | --: | --: |
| 524,288, random | 17.8 | 26.2 | 16.4 | 14.1 |
| 65,536, random | 14.6 | 18.7 | 8.2 | 6.9 |
| 65,536, in 8 sorted stretches | 14.8 | 11.7 | 8.1 | 6.8 |

So batches are sized for the CPU's cache, and even merges go by radix. **A wrong guess:** we suspected that this CPU
forbade speculative loads past stores, and unrolled the scatter to suit. It didn't, and that gained nothing. The rest of
the cost was loops over groups of one to four rows, which mispredict; sums are now differences of running totals.

## Adding up an aggregate's rows: sorting or hashing

Both were built, and timed alternately in one process on 1M rows with Zipf keys. Medians of 15, in ns for each row:

| group by | rows out, sorted / hashed | sort each batch | hash |
| --- | --: | --: | --: |
| lane, equipment | 19,929 / 19,929 | 65 | **41** |
| carrier, state | 104,898 / 104,898 | 88 | **66** |
| carrier, day | 691,544 / 421,708 | **54** | 119 |

We had expected hashing to win wherever it shrinks the output. It loses once its table leaves the cache, even counting
an estimated 90 ns downstream for each row that it saves. So a flow hashes until most of a batch is new, and then sorts. The
design that sorted twice instead is in commit `8effd06`.

## Tried, with no effect that we could measure

Sort batches of 65,536 against 524,288 rows, pages of 32,768 against 131,072, and a later return of freed memory. All
were within the noise of a busy machine.

## From 2.6 times DuckDB to 1.2

At 100M rows the cluster spent 63 core-seconds on the eight views (*busy*), and no function had over an eighth of it. A
quarter was the standing views' upkeep, which has [its own entry](intakes.md). Shared indexes ([sharing](sharing.md)) and
the [lane](lane.md) came at the same time, and have a part in the gain. Changes in one commit were not timed apart.

**Loops** (`935a65d`; with intakes, 63 core-seconds became 41).
- Packing, unpacking and digits are compiled for AVX2 and AVX-512 too, and chosen at run time.
- Words that come in few sorted stretches are merged from both ends without a branch. We had sent merges by radix because
  the standard library's was slower.
- If a sample says that the key will leave many ties, the next column joins the first sort.
- Sparse keys are halved in on sixteen at a time, so that their cache misses overlap. That replaced interpolation.

**Pigeonholes** (`ffe4a40`). We tried other sizes on an idle machine, expecting smaller pages to win by staying in the
cache. Seconds for all eight at 100M rows, one run each:

| as it was | steps of 1M rows, not 4M | sorts of 262,144 | hashing until 80% are new | pages of 32,768 | blocks of 1 MiB |
| --: | --: | --: | --: | --: | --: |
| 6.21, 5.73 | 5.92 | 6.02 | 6.18 | **7.02** | **7.44** |

Only the two that made pages smaller had an effect, and it was the wrong way. So the cost was for each page *and run*: a
scan left hundreds of pieces with some 64 rows in each partition, and finding those missed the cache again and again. Now rows are
dealt into 16 ranges of partitions before they are sorted. A sort is as small as before, and a piece is 16 times as dense.
Finding pages fell from 2.3 core-seconds to 0.6, and flushes from 6.6 to 3.9 (*busy*).

**Strings** (`e4f1293`). Ranking every distinct string is a comparison sort, so when a sample has many, their bytes are the
digits. Text keys were 1.58 times as far from DuckDB as the standard ones, and are now 1.08.

**Considered, and not built.** Flushing pieces unmerged would save a sort, but leave a new view with dozens of runs for its
first updates to search.

## What is left

- A row of a large join or aggregate is still sorted three times: by the scan, by the flush, and by the next stage.
- [Vectors](vectors.md) goes on from here: dictionary strings, the hash table, and shared scans.
