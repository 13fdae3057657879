# A Debezium update could store a placeholder, or leave its old row behind

- **Showed as.** `__debezium_unavailable_value` replaced a large value. An update whose `before` had another key left two rows.
- **Found by.** The audit of `ea64f08`.
- **Cause.** `after` was taken as it was, and `before` ignored.
- **Fix.** An omitted value is taken from `before`, or else from the stored row. If there is no such row, the message is rejected, with the
  remedy (`kafka/omitted.rs`). A change of key deletes the old row, and both halves are rejected together.
- **Also checked.** The placeholder as bytes, in arrays of text, numbers or UUIDs, and in a map. In a `c` event, as Debezium sends for a new
  key, it is rejected.
- **Cost.** A lookup for each such update, whose batch first waits for the ones before it to commit.
- **Open.** A placeholder that Debezium was configured to spell otherwise is an ordinary value, and no reader of the messages can do better. We ran Debezium 3.6.3 on PostgreSQL 15, with `unavailable.value.placeholder=omitted`,
  schemas and `column.propagate.source.type`. One update left a large `note` alone, and the next set it to `'omitted'`. The first must keep the old value, and the second must not. Their keys, schemas, `before` and `after` were equal, and neither had
  headers; only times, transaction ids and places in the log differed. The word occurs nowhere but in the value. Only an option that names the spelling could tell it, and there is none.
- **Tests.** `test_a_debezium_update_is_applied_or_rejected`,
  `test_an_update_that_omits_a_value_is_rejected_though_its_rows_deletion_has_not_committed`.
- **Since then.** `unavailable_value` names another placeholder, and a change of key keeps omitted values. See [the design](../debezium.md); its tests are in `test_debezium_events.py`.
