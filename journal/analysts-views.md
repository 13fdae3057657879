# Analysts' views of wide rows: kernels for JSON, quotients and keys of text

## The problem

Views that nobody had tuned for were [far from DuckDB's time](ready-beside-duckdb.md). So two new schemas of 6M rows were written, with UUIDs and texts as keys, decimals and JSON:
a shop with 16 views, which was profiled, and a taxi fleet with 12, which was timed only at the end. Under 20,000 random updates a second, the shop's views took 22.8 core-seconds, upkeep included, against DuckDB's 7.0.

All figures are of release builds with 2 workers of 2 threads and 2 GiB, on four cores. The machine had five runnable threads for each core, so wall times mean nothing, and equal runs differed by up to a third in processor time.
The new build was incremental, and the old one was not.

## What changed

No value and no stored format changed. Each figure is the median of three creations without live load, with the old and the new build in turn. Each view was chosen to show one change.

| change | view of 2.8M rows | core-seconds before | after |
| --- | --- | --: | --: |
| A chain of `->` and `->>` on `jsonb` is followed in place, and a cast of `true` or `false` makes no copy (`scalar/members`) | four fields of one document | 1.07 | 0.67 |
| Quotients are summed in 128 bits, without big integers (`scalar/quotients`) | `sum(total / 100.0)` | 0.70 | 0.43 |
| They are compared so too, and not written out as keys first | `discount / total > 0.01`, and its average | 0.83 | 0.52 |
| `LIKE '%x%'` searches a batch's bytes in one pass, and `lower` maps them in one | two such filters | 0.48 | 0.37 |
| `extract` and `to_char` of a day's fields are evaluated once for each day (`scalar/days`) | groups by both | 0.34 | 0.26 |
| `total - coalesce(discount, 0)` has one scale, and so is summed in decimals (`bind/expr/choices`) | monthly totals | 0.42 | 0.26 |
| A `max` beside a computed text or a sum of floats is [truncated](truncation.md). Its sample is now evaluated within a limit on memory, where it was not evaluated at all. | 72 groups; it stores 0.3 MiB where it stored 8.2, by `EXPLAIN` | 0.90 | 0.76 |
| Dense lookups of strings are a merge of integers, not a gallop of comparisons (`read/intersect`) | `NOT EXISTS` on UUIDs | 1.29 | 1.04 |
| All cache lines of a group's totals are prefetched | sums of products, by category and brand | 0.72 | 0.57 |

The last four rows are of a build that also had three smaller changes, which were not timed apart: strings are hashed in one loop, UUIDs are gathered without their offsets, and a page's bounds are compared with
a string in place. Their functions had 2%, 3% and 1.5% of the steps' time. **Views that store every row show no gain from them:** 2.38 and 2.61 for each user's first and last order, 0.86 and 0.98 for daily users, and 1.58 and 1.63 for each user's latest order.
A search for one character in `split_part` showed none either (0.80 and 0.78).

A join of four tables took 1.41 before and 2.20 after. Its plan varies with the planner's sample, and those two plans were not noted. Under load, with equal plans, the old build had 31,000 samples and the new one 22,000, in a run that was cut short.

## The schemas that were not profiled

| core-seconds without load, the mean of two creations of each view | before | after | DuckDB |
| --- | --: | --: | --: |
| the fleet's 12 views | 17.7 | 16.2 | 9.9 |
| the 10 views of `peers/run payments`, at 4M rows | 8.0 | 7.6 | 3.8 |

DuckDB ran at another time, and its figure is of the quickest of three runs. Of the fleet's views, the three of sums, JSON and quotients gained 18 to 40%, and three others lost 4 to 13%.
Eleven had DuckDB's rows. The twelfth averages a quotient, which DuckDB gives as a float, so it could not be compared; `tests/language/test_shortcuts.py` compares such sums with PostgreSQL.

## What failed

- **Unpacking a lookup's scattered rows 128 blocks at a time,** so that their pages stay in the TLB. Upkeep alone took 0.75, 0.94 and 0.92 core-seconds in 4 s before, and 1.39, 1.03 and 0.89 after. It was withdrawn; the figures above are of a build that still had it.
- **Rewriting `total - coalesce(discount, 0)` wherever it stands.** That [confused keys of `GROUP BY`](bugs/sum-taken-for-a-key.md), so only the argument of a sum or an average is rewritten now. The figure above is from before that.
- **Wrong guess:** that the joins were planned badly. With `broadcast_joins = never`, three of them took 7.4 core-seconds against 7.2.

## What is left

**Twice DuckDB's time is still missed.** The gains are in expressions, and the largest gaps are in state.

- A `min` and a `max` of one column store two sorted copies. That view takes seven times DuckDB's processor time. Reading both ends of one copy would need a backward search for the last live row.
- The join of four tables may broadcast 560,000 UUIDs of a table that changes all the time. Six such creations under load did not end within 50 s, where others took 2 to 4 s each. [A likely cause](busy-small-sides.md) was traced later.
