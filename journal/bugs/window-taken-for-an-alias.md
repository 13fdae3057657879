# `WINDOW` was taken for a column's alias

- **Showed as.** `SELECT sum(1) OVER w WINDOW w AS ()` got `42601`.
- **Found by.** The tester of the promises.
- **Cause.** The parser let that word follow a value as its name, which shows only where there is no `FROM`.
- **Fix.** It needs `AS` to be a name, as in PostgreSQL (`parse/dialect.rs`).
- **Cost.** None.
- **Test.** `test_a_window_clause_may_follow_the_select_list`.
