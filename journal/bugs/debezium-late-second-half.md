# A clock decided whether a change of key kept its large value

- **Showed as.** A reject, if the insertion came over 300 ms after its deletion, as on a busy machine.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The insertion could take values only from a deletion in its own batch.
- **Fix.** A batch that ends with such a deletion keeps the row in memory, and the next batch repeats the deletion. See [the
  options](../key-changes.md).
- **Also checked.** A cut before and behind the tombstone; values that came through an earlier change of key; a row that was out of date, which gives
  none.
- **Cost.** Such a batch waits for a commit, and looks up one row. Debezium's headers spare ordinary deletions that, as does `replica_identity =
  'full'`.
- **Tests.** `test_a_change_of_key_keeps_its_large_value_however_late_its_second_half_is`,
  `test_a_late_second_half_takes_no_value_from_a_row_that_was_out_of_date`.
- **What failed.** A second tester had Debezium repeat the deletion, which then found no row, and a loaded array turned NULL. Now an immediate repeat is
  dropped, and a new key without an old row is doubted: `test_a_loaded_array_does_not_turn_null_by_a_crash_between_the_halves`.
