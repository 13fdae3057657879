# A serializable statement ran without isolation

- **Showed as.** With `default_transaction_isolation = serializable`, two `INSERT ... WHERE NOT EXISTS` both inserted.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The level counted only inside a block.
- **Fix.** Outside one, a write that reads a relation is refused too. Other writes are applied in one order, to the latest rows.
- **Also checked.** `SET TRANSACTION ISOLATION LEVEL` after a write or a read was accepted (now `25001`); the modes of a second `BEGIN` were
  dropped; `ROLLBACK TO` kept `READ ONLY`; `SHOW` called `serializable` by another name. `CREATE TABLE ... AS` writes only what nobody has read.
- **Cost.** That refusal (`0A000`).
- **Tests.** `test_writes.py`: `test_a_serializable_statement_is_isolated_or_refused`, `test_the_mode_of_a_transaction_is_honoured_or_refused`.
