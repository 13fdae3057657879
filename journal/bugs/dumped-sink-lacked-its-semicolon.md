# A dump with a sink failed at the statement after it

- **Showed as.** A syntax error on restoring, and the first `GRANT` was lost.
- **Found by.** A tester of the fixes, a model.
- **Cause.** `pg_dump` copies a rule's text as it is given, and adds no `;`. The test of sinks in dumps had its sink last.
- **Fix.** `pg_get_ruledef` ends its statement, as in PostgreSQL.
- **Cost.** None.
- **Tests.** `test_a_dump_has_the_functions_and_the_sinks`.
