# What expressions cost in a backfill

Processor seconds for a view of one aggregate over 10M rows, on one worker of 4 threads; DuckDB has the same rows in its own table. Each is the median of three on a
busy machine, where untouched cases moved by up to 75% between runs. So only the large differences mean anything.

| expression | before | after | DuckDB |
| --- | --: | --: | --: |
| `sum(price)`, which only scans | 0.18 | 0.20 | 0.02 |
| `sum(round(price / qty, 2))` | 4.89 | 0.30 | 0.41 |
| `sum(CASE ...)` of three decimals | 1.51 | 1.00 | 0.10 |
| `count(*) FILTER` with a `CASE` of texts | 1.34 | 0.65 | 0.19 |
| ... with `IN` of 3 texts | 1.01 | 0.33 | 0.17 |
| ... with `IN` of 12 integers | 0.98 | 0.24 | 0.07 |
| ... with `LIKE '%ab%special%c%'` | 1.10 | 0.55 | 0.59 |
| ... with `substring(note, 1, 2) = 'ab'` | 1.11 | 0.62 | 0.15 |
| ... with `~ '.*[0-9]{4}a.*'` | 3.17 | 2.10 | 1.78 |
| `upper`, `||` and a cast to text | 2.19 | 1.28 | 0.81 |
| **not improved:** `price / qty > 100` | 2.96 | 3.30 | 0.14 |
| `avg(price / 7.0)` | 6.05 | 6.79 | 0.08 |
| `sum(price * (1 - disc) * (1 + disc))` | 0.39 | 0.69 | 0.05 |
| `sum(extract(year FROM day))` | 0.46 | 0.56 | 0.04 |

**A wrong guess.** We expected the time in `IN` and `LIKE` themselves. The profile had half of it in `FILTER`: a `CASE` over booleans, for which Arrow's `zip` copies each
stretch of a row or two by itself. Booleans are now chosen with bit operations, and a `CASE` makes one choice fewer.

**Division** has a scale for each value in PostgreSQL, and so takes a `numeric`; DuckDB divides floats. Under `round(..., n)` the scale is known again, and one integer
division gives PostgreSQL's twice-rounded result (`scalar/math.rs` says when). A bare quotient still takes the slow path, which is the largest gap left.
