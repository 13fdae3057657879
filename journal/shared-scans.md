# Views that start together share their scans

All figures are of the 900 standing views of `seamline bench`, created 75 at a time on 2 workers of 2 threads, without live changes. Each is one run, on four cores of a
machine whose load average was 60 to 110, so differences under a fifth mean little.

## The problem

They took 122 s over 20M rows, where DuckDB takes 62 s to run the same queries in turn. Over only 200,000 rows they still took 25 s. So much of the cost did not follow the rows:

- A page ended with its partition. So each stage of each view paid 1,024 times for finding a page, parsing its filter's constants and reading the clock.
- A step took a quarter of what its view had *left*. One view's steps start together, and are equal. With many views each had one step at a time, so they shrank, and each shipped all its groups again.
- Each commit wrote a record for each partition of each unfinished flow, as their counts of rows differ.

Of the 434 core-seconds at 20M rows, 17% found and unpacked pages, 12% read small groups in an index, 9% hashed, 8% compared and filtered, and 7% created the views.

## What changed

| | seconds | core-seconds | of those, in the background |
| --- | --: | --: | --: |
| `dc78ed2b` | 122 | 434 | 296 |
| pages that span partitions, equal steps, shared scans, and comparisons by vectors | 66 | 242 | 172 |
| and small groups, compact positions and the other [kernels](kernels.md) | 54 | 198 | 130 |

The changes in one row were not timed apart. Profiles say what each took off the work that it touches, in core-seconds:

| change | work | before | after |
| --- | --- | --: | --: |
| pages span partitions (`backfill/walk`), and are shared | finding pages | 39 | under 3 |
| shared scans (`backfill/shared_scan`) | unpacking vectors | 35 | 9 |
| the same | finding an index's keys | 20 | 5 |
| small groups are added up once for all views, and then filtered (`Reduce::scan_small`) | `min` and `DISTINCT` over an index, with finding keys | 45 | 5 |
| counts of rows are stored apart from positions | making checkpoints | 7.3 | 4.4 |

A page starts at one partition, and grows fourfold while the flow has cost little. Otherwise a costly flow over a small table would meet all of it in its first page.

[An earlier trial](vectors.md) found that sharing gained a tenth, for eight unselective views, and feared that views would wait for each other. Now none waits: a step takes along
up to 15 flows that have yet to scan the same partitions. Each keeps its own positions, ends and epochs, so the backfill's rule is as it was.

## Not built

**Sharing the grouping.** Of 75 views about five have one table and key, and each passes 27% of the rows. Grouping all rows once would replace 135% by 100%. It would pay with
all 900 at once. The fused operator of epochs doesn't serve, as it ships each batch's groups, where a scan adds up millions of rows first.

## What is left

- The goal of 150 s over 140M rows has not been measured, and these figures make it unlikely.
- A shared page is unpacked whole, and so has left the processor's second cache when the next view reads it. Comparing takes 1.3 ns a value there. Smaller shared pages are untried.
- Creating a view checks the whole catalog and lowers every possible donor: about 20 core-seconds for 900.
