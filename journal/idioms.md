# Idioms: spellings that made a view do far too much

**The problem.** Ordinary views stopped advancing under 400 new rows a second, or were refused, though each has a cheap equivalent.
`(array_agg(x ORDER BY t))[1]` gathered its whole group for each change. `count(*) OVER (PARTITION BY k)` under a `DISTINCT` or a top 1 rewrote every row of
the partition, only for the next operator to drop them. `HOP` copied a row into 480 windows before counting it.

## Where to rewrite

| option | |
| --- | --- |
| In the binder, by how a call is written | Misses an array that is subscripted in an outer query. Reads would be rewritten too, so `VERIFY` could not see a mistake. Weighed on paper. |
| New operators in the engine | One for each idiom, each with its state and its model. Weighed on paper. |
| **On a view's tree, after ties are broken** (`sql/rel/idioms`) | Chosen. The rewrites keep the tie-breaking keys, so a view still agrees with the read that verifies it. |

Two analyses serve all of them. *Demand* goes down the tree, and says how many of an array's first elements are read. *Deferral* comes up it, and
describes a relation as some rows and the steps still to be taken for each: a join to a partition's summary, or the repeats of a `HOP`. An aggregate or a top N then goes before those steps.

Three idioms are about joins. A correlated `max(t)` takes the plan of `ORDER BY t DESC LIMIT 1`. An open end of a range is an infinite position. `(a, b) NOT IN` is an
equi-join for each set of columns that may be equal, in reads too.

## What each gains

Processor seconds of one view over 1M rows, on two workers with a thread each. Upkeep is that of two appends of 100 rows. These are single runs of optimized debug builds, side by side on
a crowded machine, where a repeat has differed by a factor of two. Trust only the large ratios.

| view | build, before | after | upkeep, before | after |
| --- | --: | --: | --: | --: |
| length of `array_agg`, 5 groups | 1.43 | 0.04 | 6.3 | 0.001 |
| its first element | 1.10 | 0.54 | 4.9 | 0.006 |
| `string_agg(DISTINCT)` | 0.63 | 0.12 | 0.78 | 0.002 |
| latest row with its partition's count | 0.33 | 0.16 | 1.9 | 0.005 |
| shares by windows under `DISTINCT` | 0.17 | 0.06 | 0.59 | 0.005 |
| `max` over partitions of 1,000 rows | 0.30 | 0.32 | 0.047 | 0.030 |
| eight filtered distinct counts | 2.26 | 0.50 | 0.013 | 0.004 |
| `HOP` of 24 windows | 12.5 | 0.18 | 0.005 | 0.004 |
| `to_char` as a key, with two distinct counts | 4.69 | 0.41 | 0.004 | 0.002 |

`to_char` needed no rewrite. It parsed its template for each row; now it does so for each batch, and writes each day once.

## What it costs

The same views with some five rows in each group:

| view | build, before | rewritten |
| --- | --: | --: |
| first element; first three; distinct list | 1.99; 1.97; 1.67 | 1.15; 2.16; 1.92 |
| `HOP` of 2 windows | 1.99 | 1.94 |
| `max` over a partition | 0.36 | 0.86 |
| `first_value`; under `DISTINCT` | 0.35; 0.37 | 1.49; 0.71 |
| count of the rows above their partition's average | 0.88 | 1.68 |

**Making every such window a join was a wrong guess.** A window stores its rows once, and a join to a top 1 stores them twice, which small partitions never repay. So a window stays one where
a sample shows at most 32 rows in a partition. A summary reads its own copy of the input, so a join or an aggregate below it may be computed twice. That was not measured.

## Left as they were

- `SELECT *, count(*) OVER (PARTITION BY k)` with nothing above it: every row of the partition does change.
- `sum(x / n)` above such a window, and a `LIMIT` above a value of it that can fail, whose errors would be lost.
- Elements of `json_agg`, and `split_part` of a `string_agg`.
- A list or a percentile over `HOP`.
