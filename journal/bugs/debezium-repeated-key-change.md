# A change of key that Debezium repeated took another row's large value

- **Showed as.** After Debezium was killed, a row had the value of the new row under its old key, with no reject.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The insertion took its omitted values from whichever row the deletion before it had removed.
- **Fix.** The table remembers the positions of its last 16 changes of key, and a bound on all others. One that isn't sure to be new keeps the values
  that the new key has, and is rejected if that has no row (`kafka/format/key_changes.rs`). Skipping events by position was not built: transactions of
  one millisecond may commit in another order than they wrote, and tombstones have no position.
- **Also checked.** Events from before an attach, a snapshot or the upgrade count as repeats. A rejected change of key now stays one when it is
  decoded again.
- **Cost.** A change of key beside an omitted value, between an export and the attach, is rejected.
- **Tests.** `test_a_change_of_key_that_is_repeated_takes_no_other_rows_value`,
  `test_a_change_of_key_that_an_attached_table_may_have_had_takes_no_other_rows_value`.
