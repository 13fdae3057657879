# After an added column, JDBC and asyncpg failed the same query for good

- **Showed as.** A connection that had run `SELECT * FROM t` got `0A000` for it from an `ALTER TABLE` on, until it was closed. Against PostgreSQL the application sees no error.
- **Found by.** A tester of clients and connectors.
- **Cause.** Both drivers cache statements, and drop one only if the error's routine is `RevalidateCachedQuery`. Errors had no routine.
- **Fix.** That error has it. But the drivers then send the whole request again, which PostgreSQL has rolled back and Seamline hasn't. So it is left out if the transaction has a write that remains in effect.
- **Also checked.** A write with `RETURNING *` is refused before it changes anything, and so is written once.
- **Cost.** None. A cached string that writes and then reads the changed columns still fails each time, with a detail that says what remains.
- **Tests.** `test_asyncpg_prepares_a_statement_anew_once_its_columns_have_changed`, `test_no_driver_is_told_to_repeat_a_request_that_has_written`.
