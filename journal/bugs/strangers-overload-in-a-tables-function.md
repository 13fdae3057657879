# A stranger's overload could run through a table's own function

- **Showed as.** The function of a followed table's index, or of a receiving table's trigger, called another without a schema. A user who may create in `public` added a closer
  overload, and it ran as the source's or the sink's user.
- **Found by.** Not recorded.
- **Cause.** Statements that use the table ran on the user's whole search path, as leaving it had made [ordinary tables unusable](receivers-functions-off-their-path.md).
- **Fix.** They run on the schemas of that path in which no stranger may create (`connectors/postgres/path.rs`), chosen anew for each statement.
- **Also checked.** Rights by `PUBLIC`, by a group that takes `SET ROLE`, and rights that come while a sink is connected. Looking for strangers' objects, instead of their rights, would
  refuse less, but a stranger could create one just after the look. What a stranger left behind before losing the right has [its own entry](overload-left-behind.md).
- **Cost.** One more query of the catalog for each such statement, in the same round trip. Where strangers may create in `public`, as is the default before PostgreSQL 15,
  a function that names something there without the schema now fails. A sink is then `down`, and a copy stops until `REFRESH TABLE`; the error says what to do.
  That goes for tables too, though only functions and operators can be overloaded, as PostgreSQL has one path for all. It is a known issue:
  `test_a_trigger_finds_its_table_in_a_schema_where_strangers_may_create`. Temporary views would give back the tables alone, but would keep their owners from altering or dropping them.
- **Why it stays.** Seamline's own statements already name the schema of all they use, so the hole is only in the text of the table's functions, and any path on which
  they find `public.audit` also finds a stranger's `public.lower(varchar)`. Nor can a look for such overloads be made to hold: `CREATE FUNCTION` takes no lock that an ordinary
  user could block, names are bound in the latest catalog whatever the isolation level, and an overload that has run can be dropped before a second look. The cure is
  the receiver's: `ALTER FUNCTION ... SET search_path`, or `REVOKE CREATE ON SCHEMA`. The sink then goes on by itself, and has lost nothing.
- **Tests.** `test_no_other_user_can_have_code_run_through_the_function_of_an_index`, `test_no_other_user_can_have_code_run_through_a_trigger_of_the_receiving_table`.
