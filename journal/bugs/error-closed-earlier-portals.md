# An error under a savepoint closed the portals from before it

- **Showed as.** A loop over an asyncpg cursor, or a JDBC result with a fetch size, got `34000` after it had caught the error of a nested transaction.
- **Found by.** A tester of clients and connectors.
- **Cause.** A request that ended in a failed block closed all portals.
- **Fix.** It closes those that `ROLLBACK TO` the innermost savepoint would. The others give `25P02` until the block is rolled back.
- **Also checked.** Declared cursors survived already. Without a savepoint, all portals are still closed at once.
- **Cost.** A failed block keeps the memory of those portals.
- **Tests.** `test_a_portal_outlives_an_error_under_a_later_savepoint`.
