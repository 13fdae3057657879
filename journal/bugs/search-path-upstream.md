# Another user of a database could have code run as a source's or a sink's user

- **Showed as.** A user who may create functions in `public` added `concat(text, xid)`, and the check of the catalog called it as the owner
  of the followed tables. A sink likewise called a stranger's `generate_series` and `<`, and fired the triggers of a `seamline_sinks` that a
  stranger had created first.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Connections kept the user's `search_path`, on which the closest overload wins.
- **Fix.** `Connection::open` sets the path to `pg_catalog, pg_temp`. The user's path comes back only to look up the names in the options,
  and for the receiver's triggers once a statement is bound. A sink stores its tables' full names, and checks the owner of `seamline_sinks`
  whenever it connects.
- **Also checked.** All connections to PostgreSQL go through that one function. A followed table that is turned into a view fails the copy's
  check of its file, and row security is off. A role's `lock_timeout` and `quote_all_identifiers` are now overridden too. Kafka's client
  runs no code that a broker names.
  With that path alone, a table couldn't be copied if an index's function called another without its schema. So the copy's scan names the
  schema of all that it uses, and runs on the user's path, as those functions then do.
- **Cost.** One more round trip for each connection. A receiver's `BEFORE ... FOR EACH STATEMENT` trigger must name its objects' schemas. A
  `seamline_sinks` of an unrelated user is refused. Sinks' stored settings changed.
- **Tests.** `test_no_other_user_of_the_database_can_have_code_run_as_the_sources_user`,
  `test_no_other_user_of_the_receiver_can_have_code_run_as_the_sinks_user`,
  `test_a_followed_tables_functions_use_the_users_search_path_and_the_copy_does_not`.
