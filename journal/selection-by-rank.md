# Percentiles and modes that don't read their groups

**The problem.** An ordered-set aggregate was a window over its whole group, which each epoch computed twice. The median of three million rows
was refused, and five medians over them never caught up with 400 new rows a second.

| option | |
| --- | --- |
| Counts of values, read whole | Cheap only while there are few distinct values. |
| Remember each group's percentile, and step from it | State in the operator, which a backfill step could not rewind. |
| A tree of counts by prefixes of the value | It would spread a group over the workers. But each change is written once for each level, and text has no even prefixes. |
| **Bisect the runs by their weights** | Chosen, and the only one that was built. It stores nothing but the values, with their counts as weights. |

Segments and blocks already know the sums of their weights, and no row's total is negative. So the weight before a place rises with the place, and
is found without merging the runs (`store/read/rank.rs`). A percentile is then one more reading of `GROUP BY`, like `min`. Its arrangement is private,
as a shared index behind a filter has no ranks. Weights that have wrapped, in a join that has overflowed, don't rise; where that is possible, all rows are read.

The mode needs no selection: it is the first of a group's counts, arranged by frequency (`dataflow/graph/aggregate.rs`).

## Figures

A million rows, then four inserts of 1,000; two workers of one thread. One run of each, side by side, of **debug builds on a crowded machine**, so only
large ratios mean anything. Both figures are the view's processor time.

| view | rows in a group | backfill, s: before | after | µs for an inserted row: before | after |
| --- | --: | --: | --: | --: | --: |
| median | 10 | 0.82 | 0.74 | 21 | 11 |
| median | 1,000 | 0.71 | 0.27 | 311 | 25 |
| median | 200,000 | 0.43 | 0.19 | 274 | 4 |
| nine deciles | 10 | 5.51 | 2.54 | 98 | 69 |
| mode | 10 | 0.62 | 0.41 | 14 | 7 |
| mode | 200,000 | 0.30 | **0.50** | 148 | 4 |

The mode of nearly distinct values stores them twice, and so is dearer to build. All values of one group still lie on one worker.
