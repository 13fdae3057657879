# A receiving table's own functions no longer found what they named

- **Showed as.** Once connections had left the user's search path, a sink stayed `down`, or was refused, if its table had a default, a check, a domain, an
  index or a `BEFORE` statement trigger whose function names another, or a table, without a schema.
- **Found by.** Not recorded.
- **Cause.** A write returned to the user's path only at its first row. Those run earlier, some while any statement on the table is planned.
- **Fix.** All statements that use the table or its types run on the user's path (`on_users_path`), and name the schema of every function, operator and type.
- **Also checked.** A path that has a trap for each such name ahead of `pg_catalog`; foreign tables, children, generated columns and deferred keys.
- **Cost.** None.
- **Tests.** `test_a_receiving_tables_functions_use_the_users_search_path_and_the_sinks_statements_do_not`.
