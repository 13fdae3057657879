# A transaction got other errors and rows from a trailing view than the view has

- **Showed as.** A later statement of a `READ ONLY` block got `22P02` from a row that the view had joined away; and it counted the rows of a view that was failing. A view with a `LIMIT` on an ordered view had other rows.
- **Found by.** A tester of the core.
- **Cause.** Such a statement computes the view's query, which was optimized together with it: its tests went down to the tables, and the columns that it didn't read were dropped. A reader also inherited its order.
- **Fix.** The query stands behind a fence (`Rel::fenced`). Only tests that can't fail cross it, and it keeps all columns if any can fail.
- **A second cause.** A test that crosses, or a `LIMIT`, could still skip the row on which the view fails. Letting no test into a query that can fail was tried, and cured the first.
  But nearly all can, by an overflow, and a view trails because it is costly: a lookup among 22 billion pairs had not ended after 100 s. That was undone.
  Giving `40001` for every trailing view would need no computing at all, but views trail after any `TRUNCATE` or bulk load, and blocks that work would fail. So a statement that may skip rows now first has
  each trailing view beneath it computed whole, once in a transaction, and gets `40001` only if that takes over 20 s. One that plainly reads a whole view does without.
- **Cost.** Such a read computes more columns, and its joins and tests that can fail no longer narrow the view's query.
- **Tests.** `test_a_transaction_gets_the_errors_of_a_trailing_view_and_no_others`, `test_a_trailing_view_does_not_take_on_the_order_of_one_that_it_reads`.
