# Everyday views

The standard run was at 1.2 times DuckDB, but it sums only integers. So we wrote [22 views](../tests/tpch/everyday.sql) of other kinds,
and looked for those furthest from DuckDB by processor time. Most took 1 to 6 times as much, and those with a `numeric` up to 80.

Seconds below are medians of three runs; [past-runs](past-runs.md#tpc-ds-and-tpc-h) has later totals. Figures marked *busy* are core-seconds for 12M rows,
from one run on a crowded machine. Changes in one commit were not timed apart.

## Numerics (`4678d5f`)

A quotient's scale depends on its operands, so it can't be a decimal of fixed width. Each was a big integer on the heap, printed
and parsed again between any two operators.

| view | before | after | what changed |
| --- | --: | --: | --- |
| `quotients` | 5.67 | 1.37 | Integers of up to 128 bits stay off the heap, and are stored only where an expression ends. |
| `averages` | 2.75 | 1.27 | The same, for 4.5M groups. |
| `deviations` | 11.97 | 1.46 | A float was printed, to be squared as a numeric. Its square is now two exact terms. |
| `months` | 1.88 | 0.52 | `CASE ... ELSE 0` has two scales, which made it a numeric. Each scale now has a sum of its own. |

Giving both branches one scale would have been simpler, but PostgreSQL shows `0`, and not `0.00`, for a group that took only the `ELSE`.
Sums of floats are now added up by hashing too. That took `float_sums` from 3.8 to 3.2 (*busy*), and its seconds stayed within the noise.

## Ranking a whole table (`3dbbdaa`)

`ORDER BY ... LIMIT` and an overall `max` put every row under one key, so one worker merged and held them all. Rows are now spread
over 128 keys, and only each key's best meet. `top_overall` went from 1.11 to 0.69, and `extremes_overall` from 1.09 to 0.75.

It takes more processor time, 2.6 against 1.7 to 2.3 and 3.0 against 1.7 to 1.9 (*busy*), and one more stage. An epoch reads the head of
every key that it changes, which we didn't time. So it is done only for limits of up to 100, and not over groups.

## One filtered view widened an index

Q12 took 20 times DuckDB after the queries before it, but 3 times the processor time alone. It needs one line in 200. As an earlier view had
built an index by the same key, it built a wider one of all lines: the rule of [renting or buying](sharing.md) held only while there was none.
With that mended (`369a418`), Q12 went from 2.26 to 0.41 and Q14 from 1.66 to 0.19.

## Joins

In the same commit, a join filters a page before it sorts it. And if its right side is small and filtered, it reads that first, and unpacks
only the left rows that match. Q8, Q9, Q17 and Q18 took 7 to 16% less (*busy*), which is hardly more than the noise; Q21 took 10% more.
`star`, where all rows match, took 14% more, so a whole relation is not read first. Even so it went from 0.96 s to 1.24 on the quiet machine,
and we have not found whether this is why.

**A wrong guess:** we expected more. Most of such a view's time goes into arranging the large side, which this leaves as it was.

## Tried, and taken back

Hashing stops once half of a batch is new, which it is at first even for 200,000 groups. Going on while the table fits in the cache
(`3dbbdaa`, undone by `6500321`) left `distinct_rows` at 0.51 against 0.42.

## What is left

- A window, or a join that could fan out, is tried on live changes for 3 s, however soon it is built.
- `min` and `max` of one column keep two arrangements of every row, where one could be read from both ends.
- A join of many tables has a stage for each, and its profile is flat: sorts, packing and copies.
