# A keyed Kafka table had other rows after `REFRESH TABLE`

- **Showed as.** With timestamps 100 and 50 in one partition and 70 in another, or with a tie, the order of reading decided.
- **Found by.** A model that read the project's own documents.
- **Cause.** Each message was compared with the last one applied.
- **Fix.** A stamp keeps the key's highest timestamp in its partition. Ties go by `lsn`, and then by partition (`kafka/stamps.rs`). Comparing each
  partition's last message was not built, as it needs the losers' rows.
- **Also checked.** Restarts. Older tables of stamps have no `lsn`, and go by partition alone.
- **Cost.** An uncached key is also looked up if its message is no newer than its own partition's forgotten ones.
- **Tests.** `test_the_order_of_reading_does_not_matter_although_timestamps_fall_or_tie`.
