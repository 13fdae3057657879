# A string that failed had refreshed a followed table

- **Showed as.** After `REFRESH TABLE f; SELECT 1 / 0`, the table had been copied again, and was unreadable meanwhile.
- **Found by.** A tester of the promises, a model.
- **Cause.** The refresh ran at once, so that later statements could read the table.
- **Fix.** It is held for the commit, unless a later statement needs the table.
- **Also checked.** `TRUNCATE log; REFRESH TABLE f; INSERT INTO log SELECT * FROM f` still works.
- **Cost.** A string that reads the table and then fails has still refreshed it, and its error says so.
- **Tests.** `test_a_string_that_fails_has_not_refreshed_a_followed_table`.
