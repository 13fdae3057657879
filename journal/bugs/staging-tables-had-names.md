# Others could reach uncommitted and temporary rows

- **Showed as.** Another user read and deleted the rows of a `CREATE TABLE AS` before its commit. A stream wrote to a session's temporary table.
- **Found by.** Testers of rights and of transactions, both models.
- **Cause.** A staging table was an ordinary table, and Flight took any schema.
- **Fix.** `Catalog::find` passes over staging tables, and `pg_catalog` omits them and others' temporary tables. Flight refuses temporary schemas.
- **Also checked.** `seamline.storage` still shows their sizes, as operators must account for space.
- **Tests.** `tests/security/test_private_tables.py`, `test_no_stream_writes_to_a_sessions_temporary_table`.
