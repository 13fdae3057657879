# The closing recipe left rows out

- **Showed as.** A row without a day was never counted. A late row that had been counted left the total when its day was closed.
- **Found by.** A tester of the guides, a model.
- **Cause.** NULL failed the view's `HAVING`. And `INSERT ... SELECT` reads one epoch, and commits at a later one.
- **Fix.** Rows without a day stay open. **The late rows are still an open bug.** These designs were thought through, and not built:
  - Marking or moving the rows in SQL needs a writable table, and miscounts a row that is sent again.
  - A commit on condition that no other has come since the read starves under any steady writes.
  - The owners could check a digest of the view's selected rows at the commit. That would fix it, but a statement has to ask for it,
    as by `FOR SHARE`, since others must not conflict over rows that they have only read.
- **Tests.** `test_a_sale_without_a_day_is_counted`; `test_closing_a_day_keeps_the_late_rows_that_were_counted_while_it_was_open`, a known issue.
