# The schema in `live.orders.id` was ignored

- **Showed as.** Within a subquery over `archive.orders` it was that table's column. A `DELETE` that named another schema's column deleted
  rows, and a join of the two tables got `42712`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Names in scope had no schema, and only the last two parts of a reference were read.
- **Fix.** One module says which column a name means (`sql/bind/columns.rs`). A view stores where its text names a relation before a column,
  and after a rename those places get an alias that nothing else in the text has.
- **Also checked.** `t.*`, `UPDATE`, `ON CONFLICT`, `RETURNING` and `WITH` queries go by the same rule. The schema of a function in `FROM`
  was ignored too, and the alias of any relation with one column called `value` stood for that column.
- **Cost.** Stored views have a new field. A schema before an alias, or a wrong one, is now `42P01`, as in PostgreSQL.
- **Tests.** `test_a_schema_before_a_column_says_which_table_is_meant`, `test_a_delete_that_tests_another_schemas_column_is_refused`,
  `test_a_qualifier_finds_only_what_it_finds_in_postgres`, `test_views_tell_namesakes_apart_after_renames`.
