# Windows seek in all their changed partitions at once

**The problem.** A window of [bounded reach](order-within-a-key.md) had two ways to take a change. It computed a partition of up to 512 rows whole. In a longer
one it made several small reads for each change, which took 80 µs. So `lag` grew ten times dearer as its partitions grew from 10 rows to 600.

| option | |
| --- | --- |
| A lower limit for whole partitions | Both ways cost the same at the limit, so neither is the cure. |
| Keep each partition's last rows apart | It serves only appends, and is more state. |
| A fixed number of rows from each run, and more if they were too few | It unpacks rows in proportion to the runs, and must guess for frames of peers or values. |
| **Walk outward from each change, merging the runs where they lie** | Chosen, and the only one that was built (`store/read/neighbours.rs`). |

The walks thin each partition to the rows within twice the reach of a change, and the code for short partitions takes those as if they were all. Results at
the edges are then wrong, but equally so before and after the change, so they cancel. Unread blocks are fetched for all partitions together.

A running sum or a rank keeps the rows from its first change to the end, and gets the total before them from the partition's. Changes far from the end,
frames that reach to the end, and partitions that a backfill has cut still go the old ways.

## Figures

Measured as for [selection by rank](selection-by-rank.md#figures): one run of debug builds. The backfill is unchanged.

| function | rows in a partition | µs for an inserted row: before | after |
| --- | --: | --: | --: |
| `lag` | 10 | 9 | 9 |
| `lag` | 100 | 26 | 7 |
| `lag` | 1,000 | 231 | 9 |
| `lag`, inserts at scattered places | 200,000 | 262 | 12 |
| sum of 20 rows before | 100 | 28 | 16 |
| sum of 100 rows before | 1,000 | 206 | 94 |
| sum of an hour, which has 4 rows | 1,000 | 138 | 11 |
| sum of 30 days, which have all rows | 100 | 31 | **59** |
| running sum | 100 | 32 | 15 |
| running sum | 1,000 | 365 | 12 |

**What it costs.** A frame of values that covers its whole partition is walked for nothing, which nearly doubles its cost.
