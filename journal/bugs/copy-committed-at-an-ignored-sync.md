# A `COPY` committed at a `Sync` that it had ignored

- **Showed as.** Its rows stayed although a later statement of the pipeline failed.
- **Found by.** A tester of clients, a model.
- **Cause.** A statement before a `Sync` counted as the last of its request.
- **Fix.** A `COPY` that ignores the `Sync` takes that back.
- **Cost.** Such a `COPY` is held until the real `Sync`, as in any pipeline.
- **Tests.** `test_a_sync_that_a_copy_ignores_commits_nothing`.
