# A view of a join on `OR` served rows where its query fails

- **Showed as.** `posts JOIN tags ON tags.id = first OR tags.id = second::int`, with one `second` of `'2.0'`, gave `22P02` as a query. The view left that post out, padded it under `LEFT JOIN`,
  or listed it under `NOT EXISTS`. So did `IN (a, b::int)` and `= ANY (ARRAY[a, 10 / n])`.
- **Found by.** Two testers, both models.
- **Cause.** A view splits such a join into one for each equality. A key that can fail was made NULL on failure, and the error was left to the join's test. A NULL key forms no pair, so no test met it.
- **Fix.** The rows on which an expression of one input fails are [tested against the other input](../errors-of-or-joins.md), by a join that gives no rows.
- **Also checked.** Tests before and between a choice's keys, keys of either side, a shared key, a test before the `OR`, nested joins and recursive terms, by random conditions under changes.
  Band joins, array joins and moving bounds also make values NULL on failure, and each keeps a test that such a row reaches.
- **Cost.** If a key or a test before it can fail, the backfill scans the other input two or three times more. Nothing more is stored while no row fails, unless that input is computed,
  an inequality guards the key, or the join is in a recursive term.
  In a read, an expression of both rows now fails only for pairs whose keys are equal. An upgrade builds the views again that have a join whose condition can fail, and an `OR`, `IN` or `ANY`.
- **Tests.** `test_errors_of_joins.py`; `test_the_views_that_format_33_had_wrong`.
