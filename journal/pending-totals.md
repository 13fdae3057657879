# Sums that are finalized when read

**Problem.** With 900 views, most are a `GROUP BY` of counts and sums. For each changed group an epoch stored three rows (the change of its totals, its old row and its new one),
and looked its totals up in about eight runs, only to retract the old row. By a profile, lookups and the final step took about a quarter of all processor time, and flushes and merges a seventh more.

## Options

Only the last was built, so the others have arguments and no figures.

| design | against it |
| --- | --- |
| Cache the totals in hash tables | It saves the lookups, and none of the stored rows. It is cold after a failover, when the cluster has least to spare. |
| Never store such a view's rows | Each view on it would repeat the lookups, and none could join it in place. A subscriber's old values would need every later change. |
| Two modes in the catalog, with a backfill between them | The first subscriber or reader of a large view would wait for that backfill. |
| Each worker drops the rows while the view is small | A bulk load makes it large at once, and then the rows can't come back within an epoch. |
| **Keep the rows, and a bounded arrangement of totals that they lack** | Reads merge two arrangements. Groups that change only once are written twice, so such a view backs off. |

In the chosen design no mode is stored. Every partition keeps one invariant, whoever owned it and whatever it decided, so recovery, moves and trailing needed no change.

**Errors were the hard part.** One failing group must fail every read of the view, so only a final step that can't fail may be left to reads. But `sum(int)` is cast to `bigint`.
The first idea was to bound a sum by its group's weight. That is wrong for sums of sums, and for stored totals that no real state ever had. Each run now records its largest sum, from its blocks' ranges.

## Measured

`seamline bench --workers 2 --threads 2 --memory 8GiB --rows 5000000 --rate 25000 --scenario steady --seconds 36`, at `e515f8d6` and `2c74e8d3` in turn, on fresh seeds.
Four such clusters ran at a time on a quiet 32-core VM, each with eight cores. All runs were exact.

| views | µs a change, before | after | bytes a change, before | after |
| --- | --- | --- | --- | --- |
| 900 | 67, 60, 70 | 51, 52, 50 | 1,079, 1,043, 1,044 | 823, 784, 934 |
| 900, with `--variant text-keys` | 110, 104, 117 | 73, 71, 73 | 2,897, 3,062, 3,095 | 1,935, 1,871, 1,924 |
| 30 | 16.0, 16.3, 17.0 | 15.2, 15.7, 15.4 | 136, 127, 125 | 116, 114, 116 |
| 7 | 13.2, 13.6, 14.4 | 13.7, 14.5, 13.6 | 94, 94, 90 | 90, 95, 96 |

With 900 views, peak staleness fell from 2.8 to 2.9 s to 1.8 to 2.2 s. Reads of a view of 50,000 groups, after 30 commits of skewed changes, showed no difference beyond the noise of a crowded machine:
1.2 to 1.4 ms of processor time by key before and 1.1 to 1.4 after; 6.2 to 6.6 ms for a scan before and 5.0 to 6.5 after. Recovery, and settling hundreds of views at once, were not measured.

## Wrong guesses, and what is left

- **We expected 1.5 times, and got 1.3.** Barriers took about half as long, but cheaper epochs come more often, and part of the gain went into freshness.
- **Seven views already cost 13.6 µs a change,** of which their flows take under 2. The rest is ingestion, the tables, and the benchmark's own reads. A goal of 20 µs needs that floor to fall too.
- **Manifests are about 110 of the bytes,** by their size and number: 1 MiB for each worker and commit, written twice.
- Not deferred: sums of floats and of unconstrained numerics, `round(avg(x), 2)`, aggregates without a key, and anything with `min` or `max`.
- Each view still filtered, grouped, sorted and stored by itself. [Fusing](fused-flows.md) came next.
- **Against `0a942d44` the whole gain is only [about 9%](past-runs.md#beside-the-release),** on another VM that had two clusters and not four. Whether that is the machine, or other changes that took
  some of it back, was not traced.
