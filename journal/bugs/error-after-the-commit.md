# A statement that failed had written its rows

- **Showed as.** `INSERT ... RETURNING` got `0A000` or `57014` though its rows were committed, so that a retry wrote them twice.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Its result was compared with the prepared one, reserved in memory and sent under the timeout, all after the commit.
- **Fix.** The first two come before the write. After it nothing interrupts the rows, and any other error becomes `40003`.
- **Also checked.** The console had the same timeout. An interrupted `REFRESH` of a view or a table got `57014` and went on, and a session that was
  terminated while its write waited got `57P01`: both now get `40003`. `CREATE` of a view or a source drops what it made before it fails. `CREATE TABLE ... AS`
  and `COPY` end with their commit. The earlier statements of a string stay in effect, as its error says.
- **Cost.** `statement_timeout` doesn't bound the sending of a committed write's rows.
- **Tests.** `test_writes.py`: `test_a_write_with_returning_that_fails_has_written_nothing`, `test_a_session_that_is_terminated_during_its_write_is_not_told_that_nothing_happened`.
