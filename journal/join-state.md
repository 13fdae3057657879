# Joins that store and compute less

**The problem.** Four joins of `peers/stateful.sql` took 3 to 9 times DuckDB's time. `EXPLAIN ANALYZE` gave each flow's part, and so each change's gain by itself.
Figures are core-seconds at 40M rows, from one run each on a crowded machine. They leave out merging and storing. Maintenance was checked for exactness, but not timed.

| change | flows of | before | after | state, MiB |
| --- | --- | --: | --: | --- |
| bound a join's size by counts of 4,096 hash buckets, and not by looking up each key (`9e9de3a0`) | `tracked_bids`' guard | 2.3 | 0.5 | the same |
| merge dense keys of one or two integers without branches (`2c2aa3e7`) | `tracked_bids`' join | 2.4 | 1.7 | the same |
| find text keys by hash, behind a Bloom filter (`f061fb4d`) | `same_reference`'s probe | 1.9 | 0.8 | the same |
| group join (`84744f4f`) | `shipment_facts`' two aggregates and two joins | 2.8 | 0.9 | 126 to 72 |
| store a broadcast's input by the key that it has (`c8a5c96a`) | `shipment_facts`' last scan | 0.8 | 0.7 | the same |
| broadcast the small side of a range join (`da618dfb`) | all of `bids_in_tier` | 2.0 | 2.5 | 50 to 0.3 |

- **The guard.** The product of the two sides' row counts would be cheaper still, but passes 2^63 at three billion rows each. Buckets cost one more stage.
- **The range join** gained no time as measured: a third went into an iterator that followed each row's chain of matches. The commit has a loop without such branches instead,
  which was not timed. The planner had also credited a range join with summing its left side first, which it can't.
- **The group join** first evaluated the groups' expressions only for matched rows, which hid the errors of the others. Leaving such joins unfused cost every sum of integers its group join. Now the aggregate's own flow also evaluates them, and stores only a count.
  Where the aggregate is small beside its scan, as in TPC-H's q10 and q13, the whole view took a third more, and untouched queries up to a quarter more; we couldn't tell that from noise.

## Tried, and taken back

Charging a broadcast for its key's strings (`0637b7f6`, undone by `654a6231`) was meant to give `same_reference` a partitioned join. It didn't change that plan, and
would have taken broadcasts from small tables with text keys. Such a view gives up its broadcast once its [rescans](rescans.md) have cost a backfill.

## What is left

- `lane_references` stores 167 MiB of distinct text. A fifth of its time is copying, and nothing else has over 4%.
- A step hashes its first 65,536 rows even if none repeats, which is about 15% of `same_reference`.
- TPC-DS has a flat profile too. Its dearest views group by many text columns of a broadcast table.
