# A join of ten rows waited for another view's long backfill

- **Showed as.** It stayed `queued` until the other was ready.
- **Found by.** A tester of the core, a model.
- **Cause.** Both wanted an index on one small table, and an index is shared only once the whole view that builds it is ready.
- **Fix.** The worker that passes on a view samples those inputs that others are indexing. For a small one the view builds its own index, and the copies are merged afterwards, as ever.
- **Also checked.** A large index is still waited for, and so for all of its view.
- **Cost.** A sample of each such input at `CREATE`, and a new field in the catalog.
- **Tests.** `test_a_small_join_does_not_wait_for_a_backfill_that_builds_its_index`.
