# `/api/sql` counted only the rows of a write that it showed

- **Showed as.** With a `limit` of 2, a `DELETE ... RETURNING` that removed 50 rows had the tag `DELETE 2`.
- **Found by.** A tester of clients and connectors.
- **Cause.** The tag counted the rows in the answer, as it does for a query.
- **Fix.** A write's rows know their number, and its tag has that.
- **Cost.** None.
- **Tests.** `test_a_write_whose_rows_are_cut_short_counts_all_that_it_wrote`.
