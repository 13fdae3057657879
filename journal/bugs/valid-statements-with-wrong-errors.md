# Some valid statements got errors

- **Showed as.** `DROP TABLE IF EXISTS` in a missing schema, a skipped `CREATE TABLE AS`, `EXISTS (SELECT)`, `(VALUES (1))`, a comparison after `BETWEEN`, a nested `NATURAL JOIN`, and `corr` of huge numbers.
- **Found by.** A tester of SQL, a model.
- **Cause.** Gaps in the parser's library; checks made before the skip; a product that overflowed before its root was taken.
- **Fix.** Each runs now. An identity column's options get `0A000`.
- **Cost.** An existing view keeps its plan for `corr` until it is replaced.
- **Tests.** `test_valid_sql_is_no_syntax_error`, `test_a_statement_that_is_skipped_raises_no_error`, `test_a_correlation_of_huge_numbers_does_not_overflow`.
