# A serializable `CREATE TABLE AS` committed an outdated read

- **Found by.** A tester, a model, on 0.33.0.
- **Showed as.** One transaction fills `cache` from `orders`, while another adds an order and runs `DROP TABLE IF EXISTS cache`. Both commit, and the cache has the old count. It takes no fault, and failed in four runs of four.
- **Cause.** A transaction that had read one epoch and touched no committed relation skipped its checks, as it might as well have run at that epoch. But others have seen the absence of its table since. A `CREATE TABLE AS` that was sent alone had no read set at all.
- **Fix.** Under `SERIALIZABLE`, only a transaction that creates temporary tables skips the checks. `REPEATABLE READ` promises no serial order, and keeps the shortcut.
- **Not chosen.** A count in the catalog of the `IF EXISTS` that found nothing would have refused less. But an absence is also seen through the search path, by `DROP SCHEMA`, and by a name that is used and given up again, and each would need a count of its own.
- **Cost.** A serializable copy of a table that keeps changing now has conflicts, as `INSERT ... SELECT` has. A long one gets `40001`.
- **Tests.** `tests/transactions/test_serializable_creations.py`.
