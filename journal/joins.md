# Joins: statistics, and no stored intermediate results

## The problem

The eight public views have one join at most, and were near DuckDB. TPC-DS was 9 times slower in all, and 14 times for the
median query. `EXPLAIN` showed why. Every join partitioned both inputs by its key, so a fact table joined to five dimensions
was sorted, sent, flushed and scanned again five times. The order of joins came from keys
and from how the query was written: `orders JOIN clicks JOIN promos` formed 500M pairs before it met the one promotion.

## Knowing the sizes

| option | why not, or why |
| --- | --- |
| distinct counts and ranges kept with each run | Every flush pays for them, they need a rule for each function, and they miss correlations. Not built. |
| **a sample, taken when a statement is planned** | Rows are hash-partitioned, so one partition is a random sample already. Filters are simply run on it. |

The sample has 16,384 rows of each relation. Planning, which is done twice, took 13 ms for TPC-DS's q3 and 100 to 290 ms for q72
(eleven tables) on a busy machine.

A join's selectivity is the share of the pairs of two samples that match. The textbook formula needs one of two assumptions, and
TPC-DS breaks both: `date_dim` has 73,049 days, of which the facts use 1,823. Assuming equal domains puts `d_year = 2000` at 0.5% of
the facts, and it is 20%; assuming containment puts `d_moy = 11` at 100%, and it is 8%.

A view outlives its statistics. So they are ignored while all tables are under 10,000 rows, an empty table counts as the largest,
and no answer depends on them. Unique keys are derived from the operators alone (`sql/rel/unique.rs`).

## Storing nothing between joins

A **broadcast join** keeps its small side on every worker, and is one more transform of the large side's scan. A star join is
then one pass, as in DuckDB, and no key is too hot for it. The backfill rule is unchanged: the output is a sum over the scanned
rows. A **reduced** join broadcasts only the small side's keys, to drop most of the large side before it is stored or grouped; that
works for keys that repeat. Only unique sides are broadcast, so that [weights can't overflow](bugs.md#weights-wrap) unnoticed.

The price is paid when the small side changes, as the large side isn't stored by that key.

| option | cost when the view is created | cost of a change to the small side |
| --- | --- | --- |
| an index on the large side (the partitioned join, which remains) | a sort of the large side, for each join | a lookup |
| a scan for each view | none | 1 to 2 ns for each row of the large side, for each view, in each such epoch |
| **one scan for all views** | none | the same, once for each key column |

The second was rejected on paper: by estimate, 99 TPC-DS views have some 300 such joins, which is 9 s of processor time in an epoch that
changes all dimensions. The views that need a scan in the same epoch put their keys together (`dataflow/broadcast/shared.rs`). The
planner takes a broadcast join only up to 32M scanned rows for each thread (now [16M](five-seconds.md#rescans-and-cores)), and above that the index.

## What it came to

These are the figures of `a6becf5`. [Later work](join-rewrites.md) has newer ones.

`peers/run tpc tpcds`, at scale 10 on 8 cores, with all tables changing.

| seconds | partitioned joins only (`ddf6b6f`, one run) | `a6becf5`, three runs | DuckDB |
| --- | --: | --: | --: |
| q3, two dimensions | 1.35 | 0.14, 0.14, 0.12 | 0.03 |
| q21, 133M rows of inventory | 3.19 | 0.23, 0.31, 0.27 | 0.03 |
| q61, six dimensions | 2.11 | 0.34, 0.32, 0.36 | 0.05 |
| q72, a reduced join | refused | 1.97, 2.23, 2.89 | 0.24 |
| q4, a numeric quotient for each row | 16.5 | 5.72, 5.82, 4.68 | 0.58 |

The median query went from 37 times DuckDB to 6, and the target is 3. What is left, by one run without load:

- **Waiting.** The cores were idle for 36% of the run, and for about half of a short query. A view has up to eleven stages, and each ends with a shipment and a barrier.
- **Unpacking and probing,** in the short queries; **grouping by many text columns** (q4, q67); and **numerics** without a scale.

The price in upkeep shows with all 99 views kept: five cores of eight, under a load that changes every dimension every second or two. Much of that any
plan must pay, as one store is joined with a hundredth of the facts. How much is rescans we have not measured, nor the stored bytes of each design.

## What went wrong

- **A lost change after a recovery.** Each worker trims a replicated arrangement's backlog by its own partitions' epochs. I took the
  whole backlog from one old owner's manifest, and a partition from another owner then missed a change. One seed in about 700 of the engine's
  random histories showed it; each epoch is now taken from whichever manifest has it.
- **Cutting an epoch's update by partitions** for several threads assumes that all inputs are partitioned alike. An update in which a
  replicated input has changed stays whole.
- **The first cost model scanned the ten-row table and looked up the facts,** as a table in place seemed to need no further stage. That
  left a join to ten threads at most.
- **The second counted rows and not bytes.** It broadcast 570,000 rows with six text columns for TPC-H's q10. Counting text took the 22 queries from 22 s to 17 on one VM,
  but q10 is still slower than with partitioned joins.
- **A quarter of a scan's time was NULL bits,** copied one at a time. The public benchmark has no NULLs in the columns that it joins on.

## Left for later

- A view keeps its plan. If its large side grows a hundredfold, a change to the small side takes long enough for the view to trail.
  It should then get an index in the background.
- A table that is still empty gets partitioned joins, as before.
- Joins aren't reordered across a subquery's select list.
