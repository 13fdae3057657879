# A retention deleted the new rows of a stream west of UTC

- **Showed as.** With a retention of ten minutes on a `timestamp`, rows with a western producer's local time were deleted as they came.
- **Found by.** A reading of the code, by a model.
- **Cause.** Streams name no zone, and were taken to be in UTC.
- **Fix.** A producer's clock has reached the newest time in the table. That bounds how far west it is, and each pass goes by that zone too, unless the retention has any zone (`connectors/expiry.rs`).
- **Also checked.** To assume the most westerly zone always would keep every such table's rows for 12 hours more. To demand a zone would refuse tables that work.
- **What is left.** [Several zones in one table](../undecidable.md).
- **Cost.** A pass first reads that column, until it meets a recent time. In a table that has had no rows for an hour, rows expire up to 12 hours late.
- **Tests.** `test_a_retention_keeps_what_is_recent_by_the_clocks_of_a_stream`.
