# Dumps whose scripts failed, or left things out

- **Showed as.** A view on the rejects of a renamed table was lost; a grantee's grant became the owner's; grants on rejects, functions and sinks were
  missing without a word.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** Tables of rejects, functions and sinks were hidden from `pg_dump`, and `SET SESSION AUTHORIZATION` was refused.
- **Fix.** A table of rejects is dumped with the option `rejects_of`, which names the existing one. Functions are in `pg_proc` for `pg_dump`. A sink
  is dumped as a rule; the script warns of it and doesn't create it, as it would take its topic from the original and empty that. A restoring session
  takes `SET SESSION AUTHORIZATION` for `SET ROLE`.
- **Also checked.** That gives no role which `SET ROLE` wouldn't. A retention on rejects.
- **Cost.** None.
- **Tests.** `test_a_dump_keeps_a_table_of_rejects_and_a_grantees_grant`, `test_a_dump_has_the_functions_and_the_sinks`.
