# A Debezium update could store a placeholder, or leave its old row behind

- **Showed as.** `__debezium_unavailable_value` replaced a large value. An update whose `before` had another key left two rows.
- **Cause.** `after` was taken as it was, and `before` ignored.
- **Fix.** An omitted value is taken from `before`, or else from the stored row. If there is no such row, the message is rejected, with the
  remedy (`kafka/omitted.rs`). A change of key deletes the old row, and both halves are rejected together.
- **Also checked.** The placeholder as bytes, in arrays of text, numbers or UUIDs, and in a map. In a `c` event, as Debezium sends for a new
  key, it is rejected.
- **Cost.** A lookup for each such update, whose batch first waits for the ones before it to commit. A placeholder that Debezium was configured to spell otherwise is still an ordinary value:
  the message is the same as that of an update to that text, so nothing can tell them apart.
- **Tests.** `test_a_debezium_update_is_applied_or_rejected`,
  `test_an_update_that_omits_a_value_is_rejected_though_its_rows_deletion_has_not_committed`.
