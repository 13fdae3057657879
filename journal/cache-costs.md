# What small blocks cost, and getting it back

## The problem

After [the paged layout](paged-storage.md) replaced mapped files, a cluster whose tables were a little larger than its memory
[took half the changes a second](commit-clock.md#old-against-new-on-tables-larger-than-memory), and built views half as fast.

**Wrong guess:** *reading and checksumming whole blocks is the cost.* In profiles of both engines on the same workload, copying from the kernel and
checksums were 3% of the time at saturation, and 4% of a scan. So a checksum for each column, which would let a scan read only its own, was not built: it could
save about 2% on these tables. The causes were these, in order of size.

| cause | how it showed | cure |
| --- | --- | --- |
| `min` and top N unpacked the first rows of *all* keys again for each batch of unread blocks of *any* key | 44% of the epochs' time | Only keys with unread blocks are unpacked in that loop. Rows that sort after the `n`th of any run are pruned by one column, before the others are touched (`store/read/heads.rs`). |
| A full cache kept the process at the mark where freed memory goes back to the kernel at once | page faults were 8% of a scan | Two marks: the cache shrinks at the lower, and memory is purged at the higher (`seamline/resident.rs`). |
| The cache was charged for its blocks' lengths, and not for their allocations | 1 GB more resident than the cache and all else | Blocks aim at 30 KiB, to fit a size class of 32; they are copied to their exact size, and charged for their class. |
| Scans passed through the cache, a block and a system call at a time | 5% of a scan | A scan of more than the cache holds reads adjacent blocks in one call, from files that stay open, has the device read ahead, and bypasses a full cache. |
| Binary searches ran in step only within a block, which often has one key | 20% of the epochs' time | 64 blocks are searched in step (`store/read/probes.rs`). The gain is small: 13% remains. |
| Keys and footers in the cache fragmented the allocator's small size classes | `malloc` was 8% of a scan, and had been 2% | Short keys and partition lists are inline. It is now 4%. |

```sh
seamline bench --scenario load-steps --workers 2 --threads 1 --rows 300000000 --check-one-copy --standing 60 --copies 2 --together --seed 5
```

One run each, on one 8-core EPYC VM, with the files on its disk and in the kernel's cache. All were exact. The third column also has that day's other changes to scans, plans and commits.
In the first and the third, one worker's cache was on a loop device, as the disk was too small. On another VM `ddf6b6f` had 52.5 s, 536,000 and 93 s, so machines differ by a third.

| | mapped (`ddf6b6f`) | paged, at first (`961e5b8`) | now (`989a164`) |
| --- | --: | --: | --: |
| capacity, changes a second | 402,000 | 281,000 | 508,000 |
| the 60 standing views, s | 63 | 75 | 70 |
| the 16 new views, under 20% and 90% of that capacity, s | 88 | 143 | **187** |
| most staleness, s | 3.6 | 9.9 | **14.5** |

**Capacity is back; the new views under load are not.** Their load is a share of the capacity, so it is now the highest of the three. At 20%, epochs take a third of the cores where
they took a fifth, and read 600 MB a second: what they look up is larger than the cache, which is half of `--memory`, while the mapped engine used all of the machine's 32 GB. The
backfills' own threads also work about twice as long as they did. In 15 s of their profile, reading pages was 5%, and hash aggregation and partitioning were half, so look there next.
**The 5 s were broken** while the load was 90%, at 457,000 changes a second against the mapped engine's 362,000. Afterwards staleness was 3.7 s at most.
With `-- --freshness 2500ms`, the old cadence, it still reached 10.4 s, and `region_daily_2` was refused.
At the mapped engine's own load (`--capacity 402000`, on a third VM that measured 440,000) the new views took 153 s, exact, at 3.6 s of staleness at most.

## A small worker had no cache

With `--memory 640MiB` the cache sat at its least, 20 MiB, and an update took three reads or more.

- **Its controller wound up.** Every 20 ms it took the process's excess from the cache. But what the cache frees stays resident for seconds, so an excess of
  10 MiB emptied it in half a second. It now counts what the cache has held since the last purge, and so gives up an excess once.
- **Huge pages round up each thread's heap,** by about 100 MiB in all. Coordinators, and workers of under 1 GiB, do without them.
- **The eviction policy could learn nothing.** An epoch looks each part up once, and misses more parts than CLOCK-Pro remembers, so nothing ever proved hot.
  The indexes that lookups use now have a tier of their own, of up to three quarters of the cache (`store/storage/memory.rs`).

**A broadcast join rescans its large side for each change to its small side.** Beyond memory that was 3 GB from the disk in each epoch, and `region_daily` was refused.
The planner now chooses a partitioned join for a table that takes over half of `--memory`. A table that grows to that later keeps its plan.

## State of ten times the memory

One worker of two threads, in a control group of 768 MiB that also counts the kernel's cache, with 7 to 7.4 GiB of state. The load is 1,560 changes a second for each core.
*All* of them are updates or deletes of any text key, where Quarrymint has a twenty-fifth. There are 30 standing views, and not its 900, which would take an hour to build here.

```sh
seamline bench --workers 1 --threads 2 --memory 640MiB --rows 100000000 --rate 3120 --variant scattered --check-one-copy
```

| | the eight views, s | most staleness, s | most memory, MiB | answers |
| --- | --: | --: | --: | --- |
| a few commits earlier | 89.7 | 2.83 | 492 | exact |
| `989a164` | 76.5 | 2.78 | 483 | exact |
| again | 74.0 | 3.24 | 485 | exact |
| again | 89.1 | 3.23 | 486 | exact |
| the standard narrow rows, 6.5 GiB: `--rows 240000000 --rate 15600` and no variant | 89.4 | 3.32 | 482 | exact |

At `--rate 10000`, before the planner's rule, the disk was saturated at 1.2 GB a second and `region_daily` was refused.

**Reads for a cold update.** Among twenty runs it takes at most three with an empty memory cache, and under 1.4 once the indexes fit (`store/read/tests.rs`). In these runs we could only count all reads together,
with those of the views, merges and scans: about 17,000 a second, or 5.5 for each change. While backfills run, their buffers still leave this small worker's cache 20 to 100 MiB, less than its 120 MiB of indexes.

**A disk cache of half the state** (`-- --cache 3700MiB`). At first no new view was ready in four minutes: each missing index fetched its whole segment, 600 MB a second in all. A full disk cache now fetches
any small share of a segment part by part, which is 3,000 requests and 140 MB a second. The load is then carried, but takes most of the machine: `speeding` and `carrier_bids` took 64 and 80 s instead of 4 and 6, staleness once reached **9.8 s**,
and the worker 637 MiB. `best_bid` had not caught up after five minutes, when we stopped the run, so no answers were checked.

## In memory

`seamline bench --workers 3 --threads 2 --rows 100000000 --rate 75000 --check-one-copy`, alternately on one VM: the eight views took 5.16, 4.81 and 6.19 s at `ddf6b6f`, and
4.56, 4.18 and 4.70 s at `989a164`. The 30 standing views took about 4 s, and now take 5.

Three runs each of the variants, with fresh seeds and a few commits before `989a164`, were all exact. Each has a steady phase and then the new views, on 2 workers of 2 threads:

| flags, after `--scenario steady --check-one-copy` | most staleness, s | the new views, s |
| --- | --- | --- |
| `--variant retention --rows 50000000 --rate 133000 --standing 24 --seconds 100` | 2.89, 2.61, 2.86 | 5.7, 7.6, 8.0 |
| `--variant scattered --rows 40000000 --rate 100000 --standing 30 --seconds 60` | 4.07, 3.06, 3.59 | 21.0, 15.4, 15.4 |

## From empty caches

```sh
peers/on-s3 --workers 2 --threads 2 --rows 100000000 --rate 50000 --scenario cold-cache --check-one-copy   # with --second-homes off
```

In two runs the eight views took 21.4 and 25.2 s from empty caches, and 5.6 and 6.0 s from warm ones: **3.8 and 4.2 times as long, where the aim is 2.** Both were exact, and reached 5.7 s of staleness.
The standing views' small joins are now broadcast, so the first change to a carrier fetches all three large tables in one epoch, whichever the new view needs. That is the likely cause, and was not isolated.

A page that has to wait now reads the first blocks of all its runs together, and fetches its segments and the next page's at once; it used to wait for each run in turn.
Writes to the disk cache are on the blocking pool. Opening a file is the one call that can still hold up an epoch's thread.
