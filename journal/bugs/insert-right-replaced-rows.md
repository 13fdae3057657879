# A user with only `INSERT` could overwrite any row

- **Showed as.** `INSERT INTO pay VALUES (1, 0)` changed another's row.
- **Found by.** A reviewer of the defaults, a model.
- **Cause.** Inserting a key replaces its row, and took no other privilege.
- **Fix.** Without `UPDATE`, all of a put's keys are marked as those of serial numbers are, so their owners refuse it if one is taken (`23505`). A
  stream's batch is then one transaction with its offset, and its producer's position waits for the outcome. A look at the last commit instead would
  have missed rows that are written meanwhile.
- **Also checked.** `RETURNING`, strings, blocks, drivers' batches, `COPY`, bulk loads, rival streams, and a batch that deletes a key and inserts it
  again.
- **Cost.** Such a stream into a table with a key has one batch in each commit: 300 small ones took 7.5 s, against 0.5 s with `UPDATE`, on a busy
  machine and a development build. Within one bulk load, the last row of a key still wins over that
  load's own.
- **Tests.** `test_statements_replace_a_row_only_with_update`, `test_a_stream_replaces_a_row_only_with_update`.
