# A block's `INSERT` was refused at middling sizes

- **Showed as.** `54000` in dbt's incremental models, which passed with fewer rows and with more.
- **Found by.** A tester of transactions, a model.
- **Cause.** An insertion became a bulk load only beyond the whole limit, not beyond what its block had left.
- **Fix.** One that doesn't fit is staged (`must_stage`).
- **Also checked.** `COPY` takes the same path.
- **Tests.** `test_a_block_deletes_rows_and_inserts_any_number`.
