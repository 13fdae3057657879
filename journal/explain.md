# What a view will cost, before it is built

## The problem

`EXPLAIN` showed a view's stages and no figures. An analyst could not tell a view of a second from one of an hour, nor find the operator
that made a standing view costly.

## The options

1. **The join planner's estimates.** They are of the logical plan. But what a view stores is decided later, as the plan is lowered to flows:
   sums move below joins, a `DISTINCT` becomes two aggregates, an index is shared. The join that would store 10M rows stores 5,000. Not built.
2. **Running the real flows on samples.** Two samples of 16,384 rows out of 10M have about 27 matches, and after a second join none. Not built.
3. **A dry run of the flows,** which we chose (`dataflow/explain/estimate.rs`). Filters and projections run on the samples, so their selectivity and
   time are measured, and the samples are packed to find their size. A join keeps the left sample and puts some right row beside each, so it never runs dry.
   It shares its two estimators with the planner (`core/statistics.rs`), and has four constants for the engine's own time.

`EXPLAIN ANALYZE` reads the accounts that each worker keeps for each flow.

## What we got wrong

Against the benchmark's eight views over 20M rows:

| | first estimate | measured |
| --- | --: | --: |
| rows of `speeding` | 158,443 | 162,980 |
| state of `best_bid`, MiB | 39.4 | 42.1 |
| groups of `carrier_bids` | **7,889** | 191,788 |
| distinct lanes and shippers | **30,168** | 777,394 |
| processor time of `lane_market`, s | **9.4** | 1.1 |

- **The estimator of Haas and Stokes misses the tail of skewed keys,** here by 25 times, and the planner had been using it too. A sample in which rows
  collide more often than even keys would is now extrapolated by Heaps' law. A unit test holds both kinds within a factor of three.
- **A sample is a few whole partitions.** So two relations that are stored by the join key have samples with the same keys, and seem to match 40 times too often.
  Such a join is now estimated from its distinct keys.

The time is that of an idle cluster. Under load, a backfill has only the processor time that standing views leave.
