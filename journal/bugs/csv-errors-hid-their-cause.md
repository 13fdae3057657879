# A CSV file with semicolons or a blank line got an error that didn't name the cause

- **Found by.** A tester, a model, who loaded files as spreadsheets save them.
- **Showed as.** `missing data for column`, as in PostgreSQL.
- **Fix.** The error goes on to say that the line is blank, or which `DELIMITER` it seems to need. A blank line still fails, as it does there: in a table of one column it is a row.
- **Elsewhere.** Semicolons with decimal commas give `extra data after last expected column`, which gets the same advice. So do tabs and bars, `FORMAT text`, and `FROM STDIN`.
- **Test.** `test_a_bad_file_is_named_and_changes_nothing`.
