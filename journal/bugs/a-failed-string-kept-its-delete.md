# A query string that failed kept its `DELETE`

- **Showed as.** `DELETE FROM t; INSERT INTO t VALUES (1 / 0)` left `t` empty.
- **Found by.** A review of ordinary use.
- **Cause.** Each statement of a string or a pipeline committed by itself.
- **Fix.** They are [transactions](../transactions.md).
- **Tests.** `test_a_string_of_statements_is_atomic`, `test_a_request_that_fails_has_written_truncated_and_dropped_nothing`.
