# Deleting the row with key 0 blocked its table

- **Showed as.** A false reject about `REPLICA IDENTITY USING INDEX`: without schemas, beside a `NOT NULL` column with a default; and when Debezium
  repeated the deletion.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The default that Debezium makes up passed for a logged value. And a repeat was known only by the latest position, which a later commit
  with a lower `lsn` had replaced.
- **Fix.** Values count as those of a unique index only if some of them identify another row (`kafka/holders.rs`), and not if an identity is declared. An
  event is sure to be new only above the highest time or `lsn` so far.
- **Also checked.** Rows of the same batch; a restart before the repeat; a real `USING INDEX` without schemas, which is still rejected.
- **Cost.** Without schemas, such a deletion scans the table. If it has any field that the table doesn't list, it is rejected unless an identity is declared: a second tester showed that even a 0 there may be an index's value (`tests/connectors/test_debezium_identity.py`).
- **Tests.** `test_without_schemas_the_deletion_of_key_zero_is_doubted_only_if_it_names_one_other_row`,
  `test_a_repeated_deletion_blocks_nothing_though_a_later_commit_wrote_first`.
- **What failed.** The first fix looked for one row with all the values. A second tester showed that an index's value beside a made-up default then
  deleted row 0 in silence: `test_without_schemas_a_made_up_default_does_not_hide_a_made_up_key`.
