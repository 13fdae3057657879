# A retention that had been put right went on deleting

- **Showed as.** Rows that the new retention keeps were deleted, long after the `ALTER TABLE` had returned.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A pass computes its cutoff once, and its deletions were checked only against the table's columns.
- **Fix.** They are bound to the retention too.
- **Also checked.** `RESET (retention)` and another `retention_column` fail the same premise.
- **Cost.** None.
- **Tests.** `test_a_longer_retention_stops_the_deletions_of_the_shorter_one`.
