# A replacement waited for an unrelated one

- **Showed as.** `CREATE OR REPLACE` of a view on an empty table took as long as the readers of another replaced view took to build.
- **Found by.** A tester of the core, a model.
- **Cause.** The cluster built readers for one replacement at a time, in case two had a reader in common.
- **Fix.** One waits only if the swap of either would change what the other has built.
- **Also checked.** If a common reader is created meanwhile, the younger replacement gives up its shadows, and waits.
- **Cost.** More shadows may be built at once. Each is admitted like any backfill.
- **Tests.** `tests/views/test_replacements_at_once.py`.
