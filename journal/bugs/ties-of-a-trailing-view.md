# A transaction read other rows of a trailing view than the view has

- **Showed as.** Two reads of a view with a `LIMIT` differed at one epoch, and neither was what the view held.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Such a read computes the view's query, and did so as any one-off read, which breaks ties by chance.
- **Fix.** The query of a materialized view breaks ties by all its columns, before the statement around it is planned.
- **Also checked.** Reads of only some columns, copies of the view in one statement, windows, and a trailing view on another. The query now
  also sees a followed table's columns in the types that the view was made with.
- **Cost.** Such a read sorts by more columns. The catalog's format changes.
- **Tests.** `test_a_transaction_reads_a_trailing_view_as_the_view_has_it`,
  `test_a_transaction_computes_a_trailing_view_with_the_types_that_it_was_made_with`.
