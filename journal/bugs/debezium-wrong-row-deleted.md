# Debezium's deletions removed the wrong rows

- **Showed as.** Under `REPLICA IDENTITY USING INDEX`, row 0 went in place of row 1. When deferrable keys were shifted, only the last row was left.
- **Found by.** A tester of the connectors, a model.
- **Cause.** A deletion went by its key alone, which Debezium had made up, or which two rows shared.
- **Fix.** Where an event shows more of the row that it meets, the stored row is looked up, and a difference leaves a reject
  (`kafka/format/expectation.rs`). Comparing every deletion was not built: each batch would wait for a commit, and repeats would be rejected.
- **Also checked.** The default and the full identity, with a row 0 and with defaults, leave no reject.
- **Cost.** Batches with a change of key, or with the deletion of a key of zeros or of a row from the same transaction, wait for a commit.
- **Tests.** `test_a_deletion_whose_key_is_made_up_or_shared_leaves_a_reject`.
