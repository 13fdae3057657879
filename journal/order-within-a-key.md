# Order within a key: range joins, as-of joins and long windows

**The problem.** An arrangement is sorted, but joins and windows used only its key. A join on a time range formed all pairs of each key
and tested them; the price as of each order did that and then ranked the pairs; `ON a OR b` had no key at all. A window recomputed the
whole partition for each change, and refused one that didn't fit in memory.

## Range joins

Any two opposite inequalities between the sides say that two ranges overlap: `BETWEEN`, a band and an overlap test are one case.

| option | |
| --- | --- |
| Add a bucket of time to the key of a plain join | No new operator, and a hot key would spread. But it needs one width for all ranges, and `valid_to = '9999-12-31'` has none. |
| Buckets of several widths | Each point is stored once for each width. |
| An interval tree | State in the operator, which a backfill step could not rewind. |
| **Sort each key by the length of a range, in powers of 16, then by its start** | Chosen: the ranges of one length that overlap a probe are a slice of that order. |

Only the last was built (`dataflow/operator/range_join`). Both sides are treated alike, a point being a range of length 0. The SQL layer
maps numbers and times to 64-bit positions, which only have to keep their order, as the original tests still decide. A key with few rows
for each probe is read whole, and a longer one by seeks, whose pages double while the probes are dense.

## As-of joins and `OR` need no operator

A price is the latest up to `t` just when its time is at most `t` and the next price's is not. So a window (`lag`) gives each price the
end of its range, and a range join does the rest (`sql/rel/as_of.rs`); `LIMIT n` is `lag(n)`. `DISTINCT ON` keeps its top N above such
a join, which now feeds it only the candidates. The price is that a new price splits a range, and so visits the orders since the price before.

`ON a OR b` is a union of equi-joins, the second without the pairs of the first (`sql/rel/or_join.rs`).

## Windows

The SQL layer declares a window's *reach*: so many rows, peers or values either way. The engine computes the same opaque functions over a
*segment* of the partition, and keeps the results that are out of reach of its ends (`dataflow/operator/window`). So the scan can stop
anywhere, and the backfill rule is unchanged.

A running sum reaches back to the start. Storing each row's result would have made the operator read its own output, and sums by blocks
would cost every write. But a change to a running sum alters all *later* rows anyway. So we keep one total for each partition, and get the sum
before a segment as that total less the later rows: nothing is read for a row that is appended. A backfill needs the earlier rows for each page. We
expected that to be quadratic with a negligible constant, one column being read. But a block holds all columns, and a partition of 190 MB on a worker of
256 MiB read its own start dozens of times. The totals of each stored segment are now cached.

`dense_rank`, `ntile`, `percent_rank`, `cume_dist`, `string_agg`, and `min`, `max` or `first_value` over an unbounded frame still take whole partitions.
So does a `RANGE` of months, as a later row can then have an earlier frame.

**A wrong guess.** We took a frame's start to lie before its row, and its end after. The model's random frames found `2 FOLLOWING AND
UNBOUNDED FOLLOWING` within 80 seeds.

## Figures

`peers/run ordered`: 10M orders of 1,000 skewed products and 1M customers, 100,000 prices and 1M sales, with 1,000 orders and 10 prices
arriving each second. Four workers of two threads, and DuckDB on its own tables, on the same 8 cores; four such sets ran side by side on a quiet
machine. Medians of three, taken alternately, of `ddf6b6f` and of `1c112d5`. A query was given up after 12 s.

| view | before: ready, s | upkeep, cores | after: ready, s | upkeep, cores | DuckDB, s |
| --- | --: | --: | --: | --: | --: |
| price as of, by a subquery | over 12 | | 0.96 | 0.014 | 0.37 |
| price as of, by `DISTINCT ON` | over 12 | | 1.32 | 0.016 | 0.36 |
| within a time range | over 12 | | 0.70 | 0.035 | over 12 |
| a band of 10 minutes | refused | | 1.37 | 0.139 | 0.42 |
| a band with no key | refused | | over 12 | | 0.80 |
| `ON a OR b` | refused | | 0.61 | 0.002 | 0.11 |
| `lag`, partitions of 10 | 3.34 | 0.013 | 0.69 | 0.011 | 0.52 |
| `lag`, of 5,000 to 300,000 | 0.89 | 0.455 | 0.64 | 0.078 | 0.28 |
| running sum, partitions of 10 | 3.46 | 0.014 | 0.93 | 0.012 | 0.67 |
| running sum, of 5,000 to 300,000 | 5.16 once, twice over 12 | 0.693 | 0.64 | 0.106 | 0.72 |
| running sum, one partition | refused | | 1.86 | 0.002 | 0.47 |
| sum of 100 rows, of 5,000 to 300,000 | 0.83 | 0.535 | 0.81 | 0.119 | 0.45 |

DuckDB was given `ASOF JOIN`, buckets for the band and a union for `OR`: as written, the last two took it over 40 s for 2M orders. Every answer
equalled DuckDB's by a digest; that of the time range was checked only at 2M orders. The 2.5 s saved on short partitions are not this design's:
views with windows used to be tried for 3 s. The old runs' failures may have slowed the queries after them.

The band with no key built a seek for each probe and level, six million for a page, though it was going to read nearly all rows. Dense probes now
make one range for each level; a debug build on a busy machine then took 7 s, and 6.4 s of processor time to DuckDB's 5.6. It still ran on one worker.
Since `9dec6f2` a bucket of time [is added to the key](join-rewrites.md) where one side is points: 0.52 s to DuckDB's 0.72, in one run.

A change to a long partition costs about 80 µs. It makes small reads of its own, which have since been [batched across partitions](neighbours-of-a-change.md).
