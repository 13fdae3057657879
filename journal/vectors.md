# Scans in cache-sized vectors, and hash aggregation by packed keys

## The problem

The standard run took 1.5 to 1.9 times DuckDB. A profile of the whole machine, cut by view (`perf record -a` on a VM of 8 cores; 200M rows, 4 workers of 2
threads, at `961e5b8`), gave 45 core-seconds of steps and 12 idle.

| core-seconds | where |
| --: | --- |
| 6.7 | the hash table of partial aggregation: 42 ns a row with 200,000 groups |
| 3.2 | copying strings out of a block's dictionary or a join's small side, only to number them again |
| 3.9 | idle in `best_bid`, whose shipments were stored on one thread of each worker |
| 2.3 | the kernel clearing fresh pages |

## What changed

Changes in one commit were not timed apart.

- **Vectors** (`dataflow/operator/scan`). A page of 131,072 rows made each column 1 to 2 MB, and a dozen passes each missed the cache. A page is still found
  once, and then goes through the transforms 8,192 rows at a time. [An earlier try](backfill-speed.md) with smaller *pages* had lost, as it also repeated the finding.
- **Filters first.** A leading filter's bounds skip blocks by their minimum and bit width, and other columns are unpacked only for the rows that pass.
- **Dictionary strings** (`core/dictionary`) stay codes from a block, or from a join's other side, up to the hash table. A test of one such column runs on its entries.
- **Packed keys** (`store/batch/combiner`). A key's integers are packed into one word by their ranges so far. If that word has few values it indexes the
  table directly. A group's sums share a cache line, and a count of a column without NULLs is not kept at all.
- **When to stop hashing.** It stopped once half of a batch was new, which is so at first even for 200,000 uniform groups. It now estimates the number of groups from the repeats.
- **Steps of equal size,** where they used to shrink toward the end: each step ships all its groups, so many small ones cost more than a ragged end.
- **Storing a shipment on all threads.** The writer yielded after spawning each merge. In Tokio that leaves it waiting behind that merge, where no other thread can steal it.
- **A scan of groups** merges only each key's first row in each block, and no longer all rows.

| core-seconds of steps | `961e5b8` | after |
| --- | --: | --: |
| `speeding` | 1.1 | 0.8 |
| `carrier_bids` | 6.4 | 2.9 |
| `best_bid` | 14.2 | 13.8 to 15.3 |
| `lane_market` | 9.6 | 6.8 |
| `region_daily` | 8.0 | 2.6 to 3.7 |
| `lane_shippers` | 2.1 | 2.2 |
| `lane_top_loads` | 3.3 | 2.8 to 3.1 |

Wrong guesses: *merging only the keys will make `best_bid` cheaper.* Its groups have four rows, in nearly as many runs, so there was as much to merge.
*Numbering a dictionary's entries only as rows use them saves work.* With skewed keys nearly every vector had a new one, and took the slow path.

## Larger shipments

Each shipment is a run, and a commit began one every second. So the index of `best_bid` was born as several runs, and both its own last stage and `lane_market` merged them again.
A shipment now waits for 128 MiB instead of 32, and a commit cuts a large one short only once it has waited two seconds. The price is that less of the upload overlaps the scan,
which we didn't measure against a slow bucket.

## The standard run

`seamline bench --seed 5`, on 8 cores of a quiet machine of 32, in the order old, DuckDB, new ([each view's seconds](../peers/results/vectors.json)). Every view was exact.

| | seconds for all eight | times DuckDB | most staleness, s |
| --- | --- | --: | --: |
| DuckDB on its own tables | 5.61, 4.96, 4.97 | | |
| `961e5b8` | 9.59, 8.21, 8.84 | 1.78 | 2.37 |
| vectors | 7.14, 7.79, 6.49 | 1.44 | 1.81 |
| and larger shipments (`--check-one-copy`) | 6.41, 5.49 | 1.20 | 1.32 |
| vectors, `--together`, until the last is ready | 8.55, 6.78 | 1.54 | 2.34 |

The fourth row has only two runs, and is of a prototype in which a commit never cut a large shipment short. The rule with two seconds was not timed.
`best_bid` and `lane_market` are three fifths of the total. Their profile is flat: every bid is sorted, packed, merged and stored, and then merged again.

One run each of other variants at 100M rows, old and then new without larger shipments, on a VM of 8 cores: `text-keys` 14.83 and 8.64 s, `hot-key` 3.49 and 3.14,
and `nulls` 4.91 and **6.51**. In the last, `best_bid` went from 1.52 to 2.98 and `region_daily` from 1.02 to 1.60. We have not found whether that is noise.

## The 19% between `fcbd6f1` and `ddf6b6f`

Those two had been timed on different VMs. On one VM, alternately (`seamline bench --seed 5 --check-one-copy`), `fcbd6f1` took 6.75, 7.40, 6.49 and 7.11 s, and `ddf6b6f` 6.99, 7.54,
7.32 and 6.99. The medians differ by 3%, which is well within either's range. So it was the machine, and not `18a134a`.

## Sharing one scan among views that are created together

The engine already scans a relation once for all parts of one view. So a view that is the `UNION ALL` of several queries is a shared scan of them, at
its best: with no waiting for each other, and one position. Seconds until all are ready, three runs, under the standard load:

| | created together | one shared scan |
| --- | --- | --- |
| eight filtered sums of 80M bids, with 4 to 50,000 groups | 1.88, 1.95, 1.95 | 1.76, 1.82, 1.91 |
| `carrier_bids` and `best_bid` | 2.73, 4.48, 3.67 | 3.32, 3.63, 3.42 |
| `lane_shippers` and `lane_top_loads` | 0.84, 0.86, 0.89 | 0.82, 0.81, 0.75 |

The eight sums took 11.8 core-seconds in turn, and 10.7 shared. Only finding and unpacking can be shared, and they are now a tenth of a scan that does anything with its rows.
For that, views would have to wait for each other to start, and a costly or limited one would hold back the rest. So scans are not shared. This was measured with the tables
in memory; from a cold cache, views that start together already share their fetches, but we didn't measure that.
