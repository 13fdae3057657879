# A running maximum, and IGNORE NULLS, over one long series

**The problem.** `max(x) OVER (ORDER BY at)` on 3M rows was refused, while a running count was ready in a second. A count of the rows before a segment can be added up from the runs of
the LSM tree. A maximum can't, as a later run may retract it, so the window computed its whole partition. `last_value(x IGNORE NULLS)` has the same shape.

## Options

| | |
| --- | --- |
| Cut the series into buckets of time; take each one's maximum; join the running maximum of those back | Not built. The width needs a sample, which an empty table lacks, and an order by text has no buckets. |
| A second arrangement, ordered by the value | Not built. For a rising series, the maximum before a place is found only after passing all later rows. |
| **A bound for each stored segment, and a best-first search** | Built (`dataflow/operator/window/distant`). It stores nothing, and takes any order. |

The rows that the search finds are put at the ends of the segment, as if they were adjacent. So the operator needn't know the function, and one rule serves
`min`, `max`, `first_value`, `nth_value`, `last_value`, and `lag` and `lead` without NULLs, in both directions.

A distinct count over an unbounded frame reads no few rows. It is rewritten instead: a second window marks each value's first occurrence, and the marks are counted (`sql/rel/idioms/first_occurrences`).
`EXCLUDE` cuts a frame into up to three parts, whose ends never go back, so each kernel still takes one pass.

## Measured

3M events, two workers of one thread on four cores, a debug build with optimizations, no load, single runs. Each view sums the window's result by device. DuckDB 2.0 had two threads.
A change's cost is the processor time of both workers for one statement, of which about 11 ms are spent without any view.

| | ready, s | DuckDB | an appended row, ms | a row updated anywhere, ms |
| --- | --: | --: | --: | --: |
| a running count, for comparison | 0.94 | 0.36 | 18 | 423, as all later results change |
| a running maximum | 1.42 | 0.36 | 17 | 15 |
| a running minimum | 0.96 | 0.33 | 15 | 19 |
| a maximum of the rest of the series | 0.90 | 0.34 | 15 | 17 |
| `last_value` without NULLs, in 20 series | 1.20 | 0.33 | 17 | 16 |
| `lead` without NULLs | 0.60 | 0.38 | 12 | 11 |
| `count(DISTINCT)` over three minutes | 0.72 | 1.28 | 12 | 8 |
| a running `count(DISTINCT)` | 1.25 | 2.15 | 15 | 39 |
| `count(DISTINCT)` of a partition | 0.39 | 0.19 | 14 | 42 |
| a sum with `EXCLUDE CURRENT ROW` | 0.73 | 0.45 | 15 | 13 |

**A limit that was too high.** A function could first read 1,024 distant rows. With `nth_value(x, 700)` over 200,000 rows, deleting 200 scattered rows took 3.3 s, and
half of all rows 17 s, where computing the partition whole takes 0.1 s and 1.6 s. Each place that changes costs about 20 µs for each distant row, so the limit is 32.

**What stands in the way.** One worker stores a series. Updating 2,000 scattered rows of 200,000 takes 0.3 s under a running maximum, and took 0.05 s when that was computed whole. Bounds are kept in memory only, so the first change after a restart or a merge reads one column of the new segments.
Rows that have been deleted are read again by each search that their bounds attract, until a merge drops them.
