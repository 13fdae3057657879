# Serializable strings had torn reads and write skew

- **Showed as.** Two queries saw different epochs. Two strings that queried and then wrote both committed, as did two that passed over a row by `ON
  CONFLICT`. A row came between a `CREATE TABLE AS` and a `DELETE`, and was lost.
- **Found by.** Testers of transactions, promises and clients, all models.
- **Cause.** Only blocks pinned an epoch; only written rows were checked; and `RETURNING` asked whether the level was `SERIALIZABLE`, where all else
  took `REPEATABLE READ` too.
- **Fix.** There is one test, `is_isolated`. A string pins its first query's epoch, and can't both query and write (`gateway/session/isolation`). Rows
  that `ON CONFLICT` passes over are checked at the commit.
- **Also checked.** After an `ALTER TABLE`, where no predicate fits, an isolated `UPDATE` or `DELETE` runs at the commit, as a bulk statement.
- **Cost.** An isolated string that queries and writes gets `0A000`, as such a block does.
- **Tests.** `tests/transactions/test_isolation.py`.
