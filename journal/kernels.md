# Kernels for filters, numerics and wide rows of strings

Figures are from a crowded machine, on four cores. Shares are from profiles.

## Filters

In core-seconds, while [900 views](shared-scans.md) are built over 20M rows:

| change | before | after |
| --- | --: | --: |
| A comparison with a constant is a test of a range, compiled for AVX2 and AVX-512 (`sql/scalar/compare`). Arrow's isn't vectorized | 19 | 6 to 9 |
| A double that is compared with a constant other than zero isn't copied to make its key | 4 | 0 |
| Columns are compacted straight from the mask (`core/filter`) | 22 | 14 |

We had expected the last to gain fourfold. It now waits for memory.

## Numerics

`sum(coalesce(CAST(amount_cents AS numeric(18, 2)), 0) + 1)` has a scale for each row, so each became a big integer, was encoded and decoded, and took three lookups in a hash table.
The binder could have split such a sum by scales, as it does a plain `CASE`. But that doubles the expression with each choice, and does nothing for stored `numeric` columns or numbers in JSON.
So sums, differences, products and choices are tried in 64-bit integers first (`sql/scalar/small_numerics`), and a sum's common buckets are arrays (`store/batch/combiner/term_totals`).

| medians of five, by carrier | seconds | core-seconds |
| --- | --- | --- |
| that sum, of 8M rows: both changes | 1.11 to 0.52 | 3.03 to 1.19 |
| a sum of 10M doubles: the arrays alone | 0.47 to 0.45 | 1.09 to 0.87 |

Quotients still take big integers.

## Wide rows with random keys

`peers/run payments` has UUID and text keys that change at random, decimals, JSON and 22 columns. **Its first result,** with 5M rows, 100,000 changes a second, 2 workers of 2 threads, and the load on the same cores:
six views were exact after 0.6, 2.7, 3.3, 4.3, 5.3 and 67 s, where DuckDB takes 0.03 to 0.44. Four were refused. The scans were not the cause, as the tables alone filled the cores:

| share, before and after | work | change |
| --: | --- | --- |
| 15%, about 4% | packing strings: a block has under 300 rows, and hashed 257 strings before it gave up on a dictionary | it judges by the repeats among a few dozen, in one small table |
| 10%, about 8% | sorting, in which a row and its retraction stay tied through every column | a column that is equal within all ties is skipped |
| 10%, 10%: no clear gain | unpacking old rows, one cache miss after another | scattered rows are read in tight loops, so that misses overlap |
| 3%, under 1% | parsing UUIDs | no allocations |

With all of this entry's changes none was refused, and all were exact; but only two met the goal of twice DuckDB's time plus 0.5 s. One run each, in seconds, before
the single executor and truncated groups. The machine's load differed between the runs.

| view | first | then | DuckDB |
| --- | --: | --: | --: |
| `by_status` | 0.60 | 0.85 | 0.03 |
| `by_account` | 66.58 | 0.73 | 0.22 |
| `net_by_merchant` | 4.33 | 0.67 | 0.07 |
| `by_channel` | 5.26 | 6.95 | 0.45 |
| `by_category` | 3.27 | 0.43 | 0.09 |
| `by_country` | refused | 4.32 | 0.26 |
| `refund_chain` | refused | 5.53 | 0.39 |
| `payers` | refused | 3.31 | 0.38 |
| `largest` | 2.69 | 2.80 | 0.03 |
| `latest` | refused | 8.53 | 0.49 |

## Two columns of forty

The goal is 1.3 times the cost in a narrow table, and **it is missed.** A wide block has few rows, so its fixed costs count. Finding a page no longer looks at every column of each block. With that and
pages that span partitions, a row from the memory cache took 35 ns, where a narrow one took 15 to 18. Before, it took 45 to 60; and from the disk cache 140 to 180.

Only another layout closes that gap. Groups of columns would multiply the reads of each write, which bind when tables outgrow memory. A second, columnar copy in large runs would double their size. Neither was built.
