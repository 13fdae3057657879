# A serializable string that copied and emptied a table lost a row

- **Showed as.** `CREATE TABLE archive AS SELECT * FROM q; TRUNCATE q` committed, and a row that was inserted meanwhile was in neither table. And `ALTER; UPDATE; ALTER; UPDATE` of one row got `54000`.
- **Found by.** A tester of transactions, a model.
- **Cause.** Reads were not checked, so strings that both read and wrote were refused; but no command counted as a write. An `UPDATE`'s own check didn't fit an altered table.
- **Fix.** [One read set](../ordered-transactions.md) takes every read, and the commit checks it.
- **Also checked.** `DROP`, `DROP COLUMN` and renames; lookups, indexes, views, pending totals and large tables; values that change places; busy writers.
- **Cost.** A read is made twice, and a third time if its relation has changed. A string that rebuilds a table from a busy one can now have a conflict.
- **Tests.** `test_no_definition_removes_a_row_that_came_after_its_table_was_read`, `test_an_isolated_string_alters_and_updates_a_table_in_turns`, and the others of `test_isolation.py`.
