# An empty select list hid an outer column named `?column?`

- **Showed as.** `EXISTS (SELECT WHERE "?column?" > 1)` was false for all rows.
- **Found by.** A tester of SQL, a model.
- **Cause.** The parser is given `FROM (SELECT 1)` there, whose column has that name.
- **Fix.** It is given a row without columns.
- **Cost.** None.
- **Test.** `test_valid_sql_is_no_syntax_error`.
