# Everyday SQL without new operators

## The problem

Of 60 views that a freight team would write, 23 were refused. Many lacked only a construct that analysts take for granted:
`QUALIFY`, `WITH TIES`, `arg_max`, `bit_or`, `try_cast`, `to_char` with a sign, a test for a geofence.

## The choices

A new operator would need its own state, backfill and recovery. So each construct is written in terms of those that exist.

| construct | chosen | not chosen, and why |
| --- | --- | --- |
| `QUALIFY` | A filter above the windows, so a bound on a rank becomes the same top N as in a subquery. | Reserving the word: tables and aliases called `qualify` are valid PostgreSQL. |
| `WITH TIES` | `rank() <= offset + count`, then the offset. | |
| `bit_or`, `bit_and`, `bit_xor` | One sum of terms, with a count for each bit. A negative number counts its zero bits, so that -1 has one term. | A `sum` for each bit: 64 aggregates, whatever the values. |
| `arg_max` | A `max` of the key and the value as one string of bytes. It works in windows and grouping sets too. | A percentile's pick, which keeps each group on one worker; a top 1 joined to the other aggregates. |
| `try_cast` | The existing "NULL on error". For text it resumes parsing after each bad value. | Halving a failed batch, which takes two evaluations a row if all rows are bad. |
| `TABLESAMPLE` | A hash of the key, so that a deletion meets its insertion's fate. | Hashing the values of a table without a key. That was tried: 20,000 equal rows gave a sample of none. Equal rows are now numbered first. |
| points and polygons | Functions of coordinates and of a polygon's text. | Types, which every connector and wire format would have to know. |

`SHOW FAILING ROWS` reuses the search for the row that a view's error names. Each operator's branch must skip the rows that fail beneath it.

The alternatives were rejected by argument, and not measured.

## Figures

`tests/everyday_speed.py`: 3M rows, two workers of two threads, on four cores of a busy machine. In seconds; the worse of two runs, but for DuckDB the better.

| view | DuckDB | a read | ready |
| --- | --- | --- | --- |
| `QUALIFY row_number() = 1`, 50,000 groups | 0.22 | 0.52 | 0.17 |
| `WITH TIES` | 0.11 | 0.61 | 0.07 |
| `bit_or` and `bit_and`, 50,000 groups | 0.06 | 2.48 | 0.29 |
| `bit_xor`, 5 groups | 0.01 | 0.44 | 0.24 |
| `arg_max`, 50,000 groups | 0.07 | 0.38 | 0.29 |
| `arg_min`, 5 groups | 0.01 | 0.19 | 0.39 |
| `try_cast`, half of the rows bad | 0.14 | 0.27 | 0.17 |
| `to_char` (DuckDB: `format`) | 0.18 | 0.90 | 0.53 |
| `to_number` (DuckDB: a cast) | 0.05 | 1.04 | 0.74 |
| `make_timestamptz` | 0.10 | 0.38 | 0.62 |
| `json_value`, with making the document | 0.10 | 1.69 | 0.99 |
| `TABLESAMPLE`, of a table with a key | 0.01 | 0.07 | 0.43 |
| a polygon and a distance (DuckDB: only trigonometry) | 0.03 | 0.32 | 0.22 |

One changed row cost at most 5 ms of processor time more than with no view, which is within the noise. The first run's updates left most
views' columns as they were, so only the second counts for that. The one-off read of `bit_or` with many groups is the outlier, and has not been profiled.

## What a second look found

Some 400 statements were compared with PostgreSQL and with the last release.

- A user's own `arg_max(a, b)` silently became the aggregate. A user's function now comes before those that PostgreSQL 15 lacks.
- By an output's name, `QUALIFY` could put an aggregate into an aggregate, which panicked, or draw a second `random()`. Both are refused.
  It was also missed after `timestamp with time zone`, and mistaken for the alias in `jsonb_to_record(j) qualify (a int)`, which broke a stored view.
- `REPEATABLE ($1)` ignored its seed. `FETCH FIRST (expression)`, with the parentheses that query builders add, was a syntax error.
- `upper` of a column of type `name` still lost its collation: the conversion to text only relabels a column.
- `SHOW FAILING ROWS` failed on a correlated subquery, whose copy of the outer rows has the same column ids; and it showed no row and no error if a view beneath had failed.
- The new templates were counted as a revision, so an upgrade made every view with `to_char(at, 'YYYY-MM')` unreadable for its backfill. Yet of 4,800 random
  calls that the last release took, none gave another result or message. Only NaN, long floats and computed templates differ, so an upgrade now picks views by their SQL.

## What is not built

**`infinity` in dates and timestamps.** The greatest integer would store, compare and sort correctly. But `a - b` and `extract` of timestamps
count as unable to fail, which lets the planner move them and lets `extract` give a decimal. With `infinity` the first fails in PostgreSQL 15, and the
second gives a value that no decimal holds. So the plans of the commonest expressions of time would change, and every writer of
Parquet, Avro, JSON and the binary protocol would need a rule. A followed column with such values can be read as `text`, and `try_cast` makes NULL of them.
