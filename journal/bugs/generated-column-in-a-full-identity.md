# Following a table could make its updates fail on PostgreSQL 18

- **Showed as.** With `REPLICA IDENTITY FULL` and a generated column, every `UPDATE` and `DELETE` of the table upstream failed for as long as it was followed.
- **Found by.** A tester of clients and connectors.
- **Cause.** From 18 on, PostgreSQL refuses those if a published table's identity has a generated column that isn't published. `check_followable` didn't know that rule.
- **Fix.** It does, for the table and for each partition. Such a table is refused, and one that becomes so stops and leaves the publication.
- **Also checked.** Stored and virtual columns, on 18.4. A key that has a generated column was refused already.
- **Cost.** On 18 such a table needs a primary key and the default identity. After DDL that makes it so, its updates fail until it has stopped, as when it loses its key.
  To publish generated columns would lift that for stored ones alone, and would change the columns of the log for all tables.
- **Tests.** `test_a_generated_column_in_a_full_identity_is_not_published_from_postgresql_18_on`.
