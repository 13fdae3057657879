# A `TRUNCATE` took away the checks of earlier statements

- **Showed as.** Two transactions were both given the same row by `DELETE ... RETURNING`.
- **Found by.** A tester of transactions, a model.
- **Cause.** The writes to a table that was later truncated or dropped were discarded, with their checks.
- **Fix.** Writes that rest on committed rows are still made, before the commands of the same commit (`gateway/session/held/commit`).
- **Also checked.** `DROP TABLE`, altered tables, and spills, which discarded them too.
- **Cost.** The owners do that work, within the usual limits.
- **Tests.** `test_a_row_is_deleted_once_although_the_block_then_truncates_its_table`,
  `test_a_row_is_deleted_once_whatever_then_becomes_of_its_table`.
