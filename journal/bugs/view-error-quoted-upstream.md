# A materialized view's error quoted a row that its reader may not read

- **Showed as.** A role with `SELECT` only on `SELECT sum(amount::int) FROM pay` got `invalid input syntax for type integer: "confidential"`. So did the status of a sink on that view, and a transaction that computed the view while it trailed.
- **Found by.** Reading the code, before putting such errors into system views.
- **Cause.** Errors carried values by default, and the session removed them from one kind of error, which it knew by its first words.
- **Fix.** Errors [carry no values by default](../unreadable-status.md#who-sees-values).
- **Tests.** `test_a_views_error_quotes_a_row_only_to_those_who_may_read_its_table`, `test_a_transaction_that_computes_a_trailing_view_quotes_no_row_that_its_client_may_not_read`.
