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

## Wrong guesses

- **Two samples of one table are not independent.** They have the same rows, so a self-join looked far less selective than it is.
- **Thinning a sample by taking every n-th row** is not random, as rows come in key order. It separated the rows of an order, so that
  TPC-H's q18 expected as many groups as rows.
- **A semi-join reduction isn't free when it keeps most rows.** A reduced copy of a `WITH` query can't be shared, and is computed a second time. A
  reduction must now drop half the rows.
- **A faster scan doesn't make q67 faster.** One changed store rewrites a hundredth of its groups, and the load changes one every second or two. Whether it took 11 s or 60
  depended on whether catching up outran that. Rescans now use all threads while a view catches up.
