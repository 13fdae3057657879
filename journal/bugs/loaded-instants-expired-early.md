# A load from a westerly session lost live rows to a retention

- **Showed as.** A session in Los Angeles loaded instants from Parquet or Delta Lake into a `timestamp` with a retention of two hours in UTC. Rows that were seconds old were deleted.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The guard against such local times saw only bound expressions, and a load converts its values outside them.
- **Fix.** The binder gives the load's target the guard's verdict. A file's column, an `INT96` or a partition's value of instants that goes into the retention's column then gets the same `22023` as an `INSERT`.
- **Also checked.** A `date` column too. Text drops its offset as in PostgreSQL, and Flight takes no instants for such a column.
- **Cost.** Such a load is refused.
- **Tests.** `test_a_westerly_session_loads_no_instants_into_a_retentions_column`.
