# A test of a `jsonb` column panicked, and ended its view

- **Showed as.** `53000`, "index out of bounds", from `CREATE MATERIALIZED VIEW` or after a `TRUNCATE`, for a column with NULLs and few
  values.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A block's dictionary has an empty entry for its NULLs. A batch without NULLs was tested once for each entry, that one too, and
  an empty string is no `jsonb`.
- **Fix.** A function is shown only values that some row has. The other entries reach it as NULLs (`core/dictionary.rs`, `used_entries`).
- **Also checked.** Numerics, intervals and arrays have no empty value either, and take the same path. The only other reader of entries is
  the combiner, which numbers their bytes and never interprets them.
- **Cost.** One pass over the codes of each such batch.
- **Tests.** `test_a_view_can_test_a_jsonb_column_with_nulls_and_few_values`,
  `test_a_ready_view_that_tests_a_jsonb_column_survives_truncate`.
