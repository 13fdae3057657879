# `truncated_at` brought back the rows of an incremental snapshot

- **Showed as.** After the remedy for a rejected truncation, the table had all rows of an earlier incremental snapshot again.
- **Found by.** A tester of 0.33.0, a model, with real Debezium.
- **Cause.** That snapshot's events have no `lsn`, and only events with one were compared with the truncation.
- **Fix.** An event without one is compared by its time.
- **Also checked.** That time is by Debezium's clock, and the truncation's by the database's, so this rests on the requirement that clocks are roughly right.
- **Cost.** None.
- **Tests.** `test_truncated_rows_of_an_incremental_snapshot_do_not_come_back`.
