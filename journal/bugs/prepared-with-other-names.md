# A prepared statement gave one column's values under another's name

- **Showed as.** After a column was dropped and one of the same type added, a prepared `SELECT *` returned the new columns under the old names.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Only the types of its result were compared with those that the client had been told.
- **Fix.** The names are too.
- **Also checked.** Cursors keep their own commit. A subscriber's columns are compared by name.
- **Cost.** Such a statement gets `0A000`, as in PostgreSQL.
- **Tests.** `test_a_prepared_statement_doesnt_give_one_columns_values_under_anothers_name`.
