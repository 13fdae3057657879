# Rows against their own group's aggregate

**The problem.** We wrote 42 views of a new schema, of rides, and timed them under 20,000 changes a second on 8M rows. One kind was never ready:
`fare > 1.9 * (SELECT avg(fare) ... same city)` was built in 1.4 s, and refused after 50 s. Each change moves its city's average, so every epoch tested all rows again.
A bound that isn't correlated already had an operator that keeps the rows in order.

## Options

| | |
| --- | --- |
| A range join, from the bound to infinity | Not built. A moved range is retracted and inserted, so it costs all rows that pass. |
| Rounding the bound, so that it moves seldom | Not built. It needs a second, exact test, and a bound on the edge flaps. |
| Recognising it in the binder, as for the uncorrelated case | Not built. It would miss joins, windows and views on views. |
| **Giving that operator a key, after joins are planned** | Built (`sql/rel/moving_bounds`). |

The join stays, which stores the passing rows twice. In exchange, errors and outer joins need no new rule: a group whose bound fails, or is missing, is tested as written.

`abs(x - mean) / deviation > 3` can't be solved exactly in floats. It is solved with a margin, and only the rows beyond that meet the real test (`sql/rel/tolerances`).

## Measured

Two workers of two threads, single runs on a crowded machine, all exact.

| seconds until ready | before | after | DuckDB |
| --- | --: | --: | --: |
| the correlated average, 5.6M rows | refused | 1.01 | 0.06 |
| the same as a window | not run | 0.85 | 0.05 |
| above a group's 99th percentile, 2M rows | not run | 0.28 | 0.04 |
| a cross join to the mean and the deviation | not run | 0.36 | 0.02 |
| `abs(x - mean) > 1.72 * deviation` | not ready in 20 s, without tolerances | 0.30 | 0.02 |

The limit of 256 rows in a group is a guess. One group's rows lie on one worker, as a window's do.

**A wrong answer before it landed:** an independent model's fuzzer compared a column that was also the key. A layout has each column in its order once, so the operator compared the next column instead.

## What else those views showed

`min`, `max` and a sum by 360,000 riders took 3.4 s, against DuckDB's 0.37; three extremes by city and hour 2.7 s, against 0.09. Each extreme stores all rows. Sessions by two windows took 7.0 s, against 1.25. None of that is mended.

Of 100 expressions, those on `numeric` were furthest from DuckDB, which computes them in floats. Casts from floats, rounding, remainders and rounded quotients now stay in machine integers.
`round(km::numeric, 1)` went from 1,010 ms for a million rows to 198, and `(fare / 3)::float8` from 709 to 479. The machine was busier for the second run, where a bare column took 104 ms and not 72; `floor(fare / 5)` and a bare
quotient showed no gain in it. `ln` of a numeric still takes 11 µs.
