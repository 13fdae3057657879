# A large array became NULL by a change of key before an attach

- **Showed as.** A table was loaded, upstream changed a key, and the topic was attached. The `float8[]` of that row was NULL, with no reject.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The change might have been a repeat, so only the row under the new key was consulted. There was none, and the table had seen no large
  array.
- **Fix.** Without such a row, the one under the old key decides (`kafka/omitted.rs`).
- **Also checked.** A small array leaves no reject. A placeholder still takes no value from the old key, as a repeated exchange of two keys would swap
  their values.
- **Cost.** One more key to look up.
- **Tests.** `test_a_large_array_does_not_turn_null_by_a_change_of_key_before_an_attach`.
