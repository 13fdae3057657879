# Cursors and portals outlived a rollback to a savepoint

- **Showed as.** After `ROLLBACK TO`, a suspended portal went on returning the rows of an `INSERT` that had been undone, and a cursor's name stayed in use.
- **Found by.** Not recorded.
- **Cause.** Only the end of a transaction closed them.
- **Fix.** A transaction numbers its savepoints, and each cursor and portal notes how many had been made. `ROLLBACK TO` closes the later ones.
- **Also checked.** Savepoints that were released in between; cursors `WITH HOLD`, of this transaction and of earlier ones.
- **Cost.** None.
- **Tests.** `test_writes.py`: `test_rolling_back_to_a_savepoint_closes_the_cursors_declared_since`, `test_a_portal_returns_no_rows_of_a_write_that_has_been_rolled_back`.
