# Join rewrites: fewer rows stored between stages

**The problem.** With [broadcast joins](joins.md) a star join is one scan. What remained slow were queries that store many rows between
two stages, as a stored row is sorted, sent, flushed and read again, at some twenty times the cost of a probe. `EXPLAIN ANALYZE` of the
slowest TPC-DS and TPC-H views showed a few shapes, each with a textbook rewrite. None looks at a name or a constant.

| shape | rewrite | its upkeep and state |
| --- | --- | --- |
| `GROUP BY c.id, c.name, ...` above a join to `c` | Group by the foreign key first, then join (`sql/rel/group_early`). | A change to `c` costs one group, not its rows. The groups have narrow keys, but are stored once more for the join. |
| `ROLLUP` of many columns | Each set adds up the groups of the next larger set, and not the finest groups. | The same state, in a few more stages. |
| `INTERSECT`, `EXCEPT` | One aggregate that counts each side's copies. | One arrangement for both sides. |
| `DISTINCT` under a semi-join, `GROUP BY` a unique key, `LIMIT` of a single row | Dropped (`sql/rel/redundant`). | Less of both. |
| a `LEFT JOIN` whose NULLs a later join rejects | An inner join, which can be reordered. | The same. |
| a join of points with ranges that has a hot key, or none | A bucket of the points becomes one more key (`sql/rel/joins/buckets`). | A range is stored once for each bucket that it touches, up to a bound. |

Below the planner, a scan now tests the small sides' keys on the packed key column, and unpacks the other columns only for the rows that pass: a
*runtime filter* (`store/read/filter`). A rescan uses the same filter, on all threads, and one pass serves every view and key column that needs it in an
epoch (`dataflow/broadcast/shared`). None of this stores anything.

## What it came to

[past-runs](past-runs.md#tpc-ds-and-tpc-h) has the totals, which include the [shorter stages](stage-latency.md) and that hour's work on scans. The
designs were not timed one by one, so the costs above are by reasoning, and only the sums are measured.

| | `961e5b8`, one run, s | `00dbe26`, median of three, s | DuckDB, s | stored, MB | what it waits for |
| --- | --: | --: | --: | --: | --- |
| TPC-DS q67 | 16.7 | 11.7 | 1.97 | 625 | sorting and storing millions of groups with text keys |
| TPC-DS q4 | | 6.6 | 0.73 | 433 | a numeric quotient for each row, and its exact sum |
| TPC-DS, the median | | 0.33 | 0.08 | | the scan; 40 ms of planning; some seven stages |
| TPC-H q18 | | 2.9 | 0.31 | 504 | storing the totals of 15M orders |
| TPC-H q10 | | 1.03 | 0.27 | 166 | |
| TPC-H q15 | | 0.27 | 0.06 | 7 | |

The slowest queries now spend their time on state that a view must keep and a query needn't. The slowest everyday views have no join: they are exact
sums of floats, quotients for 15M groups, and minimums.

**Keeping every view is still the weak case.** With 50 TPC-DS views, an epoch that changed every dimension took 2.5 s before the pass was shared. With 97 it
still takes 2.2 to 3.2 s, q67 trails for minutes, and new views wait. The costliest are those where one small row reaches many results, which any plan must
rewrite (q67, and q6 and q65, which compare with a group's average), and then the rescans. A standing view that rescans in most epochs should
get an index in the background. That is not built.

**Join order.** On a running cluster, `orders JOIN clicks JOIN promos` over 1M orders and 1M clicks was ready in 0.05 to 0.08 s in all six orders.

## Wrong guesses

- **Two samples of one table are not independent.** They have the same rows, so a self-join looked far less selective than it is.
- **Thinning a sample by taking every n-th row** is not random, as rows come in key order. It separated the rows of an order, so that
  TPC-H's q18 expected as many groups as rows.
- **A semi-join reduction isn't free when it keeps most rows.** A reduced copy of a `WITH` query can't be shared, and is computed a second time. A
  reduction must now drop half the rows.
- **A faster scan doesn't make q67 faster.** One changed store rewrites a hundredth of its groups, and the load changes one every second or two. Whether it took 11 s or 60
  depended on whether catching up outran that. Rescans now use all threads while a view catches up.
- **A multiplicative hash is linear,** so evenly spaced keys collided all together in the runtime filter. That cost only speed.
- **`WHERE x = x` is not always true.** Grouping early could leave such a test among one join's inputs, where it was dropped, and NULLs passed. The fuzzer found it.
- **An aggregate without keys has a row even if the join is empty,** so it can't be grouped early. The fuzzer found that too.

## A gap in the simulation

A mistake planted in a chain of broadcast joins (`broadcast_changes_meet_twice`) passed the simulation's seeds 0 to 500 and 1000000 to 1000200. It needs two
small sides of one scan to change in the same epoch, for the same row, which random plans seldom arrange. Since `32a1d16` some seeds draw mostly such joins.
Its workers also have one thread, so only the engine's tests cut a rescan among threads.
