# Starting a view from another's state

## The problem

A sum by state scanned 80M bids, although a standing view held that sum by carrier and state in 200,000 rows. No batch engine has such state to start from.

## The options

| | why not |
| --- | --- |
| Rewrite the query to read the other view | It would depend on that view for ever: a `DROP` would be refused, and it would trail and fail with it. Nor does a view's result have the counts behind its `avg` |
| Copy the other's state as of one epoch, and go on from the tables' backlogs | A second rule for backfills. And a join's own inputs, which are built first, are not as of that epoch |
| Keep a dropped donor until its readers are done, as an index is | A view that is dropped because it is too costly would go on costing, and its reader would never finish |
| **Feed the arrangement from the donor until the view joins the epochs** (`core/seed`) | chosen |

Only the last was built. Operators keep no state, and in the epochs all flows are as of one moment. So a ready view can change what feeds it between two epochs, as it
already does for [indexes](sharing.md). The backfill is the usual one, of another input; the simulation's check of its invariant needed no change.

- **Matching is between arrangements** (`dataflow/graph/seed`), so it sees sums and counts before they become averages, and the pairs behind a `count(DISTINCT)`.
- **The leader decides at each barrier,** when no epoch runs and it knows which views are whole. So only a view that was never readable can be restarted.
- **Errors.** A donor's errors don't say which expression or row they came from. Nothing that can fail is taken from it, and the new view's own such expressions
  are evaluated again. So `sum(a * b)` of integers is not rolled up. Checking that the donor has no errors would do only if none could arrive in the epoch of the move.
- **Nothing is put off.** The view has all its state when it is ready. So `min` and top N, which keep every row, gain nothing.

## What it came to

Seconds to ready under the standard load (200M rows, 4 workers of 2 threads on a VM of 8 cores), medians of four. DuckDB had a VM of the same kind to itself.

| new view | from | Seamline | DuckDB |
| --- | --- | --: | --: |
| bids and their sum by state | `carrier_bids` | 0.058 | 0.242 |
| the sum of won bids by carrier | `carrier_bids` | 0.057 | 0.199 |
| pings by region and month | `region_daily` | 0.063 | 0.355 |
| pings over 123 km/h by carrier | `speeding` | 0.060 | **0.033** |
| the bids of 1,000 shipments | the index of `best_bid` | 0.083 | **0.025** |
| the sum of bids by shipment, 20M groups | the same | 1.97 | **0.82** |

The first four take under 0.1 core-seconds: the rest is the barriers and commits that any view needs, about 50 ms. So where DuckDB needs less than that, it wins.
The last has to store 20M groups twice, as sums and as a result.
