# Ordinary SQL that was refused

Analysts' first views had calendars, ages in days and helper functions, and their tables had `time` and `char(2)`. All of these were added in the SQL layer, with no new
operator in the engine.

| construct | how | instead of |
| --- | --- | --- |
| `current_date` in each row | If every use of a clock drops the minutes, the view reads `max(date_trunc(..., now()))` in its place. That changes once a day or an hour (`sql/rel/clock.rs`). | Allowing any `now()`, which would rewrite the whole view at each commit. |
| `generate_series` of columns | An array, unnested. A value's limit of 64 MiB bounds what one row can ask for. | An operator of its own, which only rows that yield millions would need. |
| `WITH RECURSIVE` in a read | Each step is a read of its own, by lookups if it can be. A correlated one carries the outer row's values as further columns. | DataFusion's operator, which runs one plan many times, while our scans are streams that are opened once. |
| A function in SQL | Inlined. It is stored as a relation, and so has its owner, dependents, cascades and transactions for nothing. | A second kind of object, with all of those again. The price is one function to a name. |
| `char(n)` | Stored without its padding, so that it is its own key, and joins with text without a copy. | Stored padded, as in PostgreSQL. |
| Rows, ranges and points | Taken apart where they are written. A range's test is then two inequalities. | Types, which every door, connector and function would have to know. |
| `timestamp(p)` | The column rounds what is written. | A parameter of the type, for the same reason. |

Still refused: a recursive materialized view, which needs a dataflow with a loop; over eight full joins in a chain, as each doubles the plan; `NaN` in a `numeric(p,s)` and infinite dates,
which every kernel of those types would have to test for; and dates with the day first.
