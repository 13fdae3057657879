# A stale read waited after `RENAME COLUMN`

- **Showed as.** With `allow_stale_reads`, a read of a trailing view waited for it to catch up.
- **Found by.** A tester of the core, a model.
- **Cause.** Its last whole result counted only if the columns were equal, names included.
- **Fix.** Only their types are compared.
- **Also checked.** A replacement has another version.
- **Cost.** None.
- **Tests.** `test_a_stale_read_does_not_wait_after_a_column_is_renamed`.
