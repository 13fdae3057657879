# Local indexes: broadcast joins without rescans

**The problem.** A change to the small side of a [broadcast join](joins.md) [rescanned](rescans.md) the large side. That was the one cost of an epoch that followed the size of a table which
nobody had changed: 10 of 62 µs a change at 80M rows, and half of all bytes read beyond memory. Two timers and an estimate decided when a view was built again with partitioned joins, and views that shared a pass never were.

## Options

| option | a new view | a change to the small side | |
| --- | --- | --- | --- |
| sum the large side by the join key first, always | [2.5 times the backfill](rescans.md#broadcast-or-sums-by-the-join-key) of `region_daily` | its groups | Lost before, and does nothing for a join without sums, or for a star. |
| no broadcast if the small side is busy | [6 times as long](joins.md#what-it-came-to) for the median query of TPC-DS, whose dimensions all change | its rows | Not built. |
| a shadow with partitioned joins, at the first change | as it is, and then a second backfill, which the next view waits behind | its rows | Not built. It stores the facts once for each join of each view. |
| an index in the catalog, partitioned by the join key | as it is, and then a shuffle of the table | its rows, all on one worker | Not built. Each change to the table is then sent, flushed and merged again, and a hot key has one owner. |
| a local index of pointers to rows | as it is | a block for each row | Lost on paper: ten carriers have 16,000 of 80M rows, which lie in about 40% of the blocks. |
| **a local index with copies of the columns that views read** | as it is | a page for each key and fragment, and its rows | Built. |

## The design

The index is a cache that is derived from immutable segments (`store/read/local_index`), as a join's hash table is derived from runs. So it needs no catalog entry, no stored format and no message,
and stored views get it as they are. A *fragment* has the rows of some segments in the order of a 16-bit hash of the key, by a counting sort. Each row names its segment and its partition. A search takes from fragments
what they have of the trace at hand, and rescans the rest, so it is right whatever has been merged, moved or lost.

**It is paid for by use** (`dataflow/runtime/indexer`). Each commit with a search earns the right to copy a share of the table, at about the cost of one rescan. No clock is read, and a small side that rests costs nothing.

At first each share was copied as it was earned, and the figures below are of that. But new views then shared their cores with it. The eight views of `seamline bench --workers 2 --threads 2 --memory 2GiB --rows 20000000 --rate 12500`
took the workers 6.8, 5.4 and 5.3 s, against 5.0, 4.1 and 4.1 before; about a tenth is due to an incremental build. So an index now starts only once all that it lacks is paid for. **That rule's gain was not measured.**

**A key that comes from an earlier join** is followed back through that join's small side (`dataflow/operator/snowflake`). Such a change used to take every row of the large side through all transforms.

The limit of 200 ms in two epochs running is gone. Rent is still counted, but not while an index is on its way.

## Figures

One run each, on a machine with two to three times as many runnable threads as cores, with the store and the disk cache on a tmpfs. They are the worker's processor time and the bytes of its read calls, over 25 s. Both runs with an index were exact.

| `seamline bench --scenario steady --views speeding --check-one-copy --seed 1 --workers 1` | | rescans | local indexes |
| --- | --- | --: | --: |
| `--standing 90 --threads 4 --memory 4GiB --rows 50000000 --rate 25000` | µs a change | 15.5 | 12.1 |
| | of those, in epochs | 9.1 | 5.5 |
| | of those, building indexes | | 0.6 |
| | the views' cores | 0.18 | 0.08 |
| `--standing 900 --threads 2 --memory 1GiB --rows 10000000 --rate 2500 --variant scattered` | µs a change | 428 | 348 |
| | kB read for a change | 211 | 108 |
| | most staleness, s | 34, and the new view was refused | 4.0 |

## What is left

- **The first changes still rescan,** and so do the first after a restart or a move. So the planner's limits on the large side stay, and so does the estimate by which a view whose table has grown is built again.
- A search walks the list of the table's segments, and reads a page of each fragment for each key. Both grow with the table, by one entry for some 50,000 rows and one page for about a million.
- A key with many rows costs them all. Only rent moves such a view to sums by the join key.
- A key that is computed from an earlier join's columns, or that can fail, is still rescanned. The small side between two joins is scanned whole.
- Indexes take the disk cache's free room, and are not built once that is full.
