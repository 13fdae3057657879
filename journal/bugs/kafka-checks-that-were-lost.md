# Two behaviours of Kafka tables were lost together with their tests

- **Showed as.** Setting `on_error = 'block'` left a table readable beside rejects from before its upgrade. And another producer's large array could
  no longer turn null without a declaration.
- **Found by.** A reviewer of changed tests, a model.
- **Cause.** The flag for old rejects outlasted the option. Any `upsert-json` without a schema counted as a possible flattened event.
- **Fix.** Setting that option clears the flag. A value that lacks the key's columns, or has an `__op` that isn't Debezium's, is no flattened event.
- **Also checked.** A message that equals a flattened event byte for byte still needs the declaration. The row `(1, 7)` in the first release's test is
  still expected; `(1, 1)` belongs to a test that was added below it.
- **Cost.** None.
- **Tests.** `test_only_the_rejects_since_its_upgrade_block_a_table_of_the_first_release`,
  `test_another_producers_large_arrays_turn_null_and_change_their_keys`.
