# An overload that a stranger had left behind ran as a source's or a sink's user

- **Showed as.** After `REVOKE CREATE ON SCHEMA public`, a trigger's `lower(...)` found the stranger's function again.
- **Found by.** A reader of the journal, a model.
- **Cause.** [The path](strangers-overload-in-a-tables-function.md) left out only the schemas in which a stranger may create now.
- **Fix.** It also leaves out those in which a stranger owns a function or an operator.
- **Also checked.** The copy of a followed table uses the same path.
- **Cost.** That query of the catalog also scans `pg_proc` and `pg_operator`.
- **Tests.** `test_no_other_user_can_have_code_run_through_a_trigger_of_the_receiving_table`.
