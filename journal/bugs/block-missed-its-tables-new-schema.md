# A block missed a revocation on its table's new schema

- **Showed as.** After `SET SCHEMA b` and `REVOKE USAGE ON SCHEMA b`, an open `READ ONLY` block read on.
- **Found by.** A tester of rights, a model.
- **Cause.** Only the schema that the table had in the block's catalog was asked.
- **Fix.** A revocation on its present schema counts too. Demanding `USAGE` there was tried, and stopped blocks whose table was merely archived. Nothing records where a dropped table was last, so a revocation on any schema counts for one that is dropped.
- **Cost.** A block that reads in a dropped schema gets `42501` after its grantee has lost `USAGE` of an unrelated one.
- **Still open,** as a tester of the fixes found: the table is dropped or moves again, and its first schema stays. A cure must store where it has been. Counting every schema's revocations would end readers of any moved, dropped or replaced relation for unrelated ones.
- **Tests.** The last three of `test_revoked_usage.py`.
