# Compaction left a Debezium table with an old large value

- **Showed as.** A row with its newest small values and an older large one, which upstream never had.
- **Found by.** A tester of the promises, a model.
- **Cause.** A gap counted as harmless since a later message replaces the removed one. One with a placeholder replaces only a part.
- **Fix.** A key's first message behind a gap is rejected if it omits a value (`kafka/gaps.rs`, [design](../kafka-gaps.md)).
- **Also checked.** Flattened events, null arrays, fixed partitions, a reject that is decoded again, and transactions' markers.
- **Cost.** One request to the brokers for each batch with a new gap. An aborted transaction in a compacted topic may cause needless rejects.
- **Tests.** `test_an_omitted_value_is_not_taken_from_before_a_gap`, `test_a_transactions_marker_is_no_gap`.
