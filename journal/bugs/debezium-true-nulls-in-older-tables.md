# True NULLs blocked a table that was upgraded or attached

- **Showed as.** A false reject for a large `jsonb` that was set to NULL without schemas, and for any NULL `text[]` behind a gap.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Such a table may hold large arrays that it has never read, and that doubt was applied whatever the stored value was.
- **Fix.** It takes a stored value that is large and can be an array. Behind a gap, a null passes if the stored value is NULL
  too. At first any did, and a second tester showed that an `inet[]` which had grown in the gap then turned NULL.
- **Also checked.** A large flat JSON array stays in doubt: a `float8[]` upstream gives the same row and the same message.
- **Cost.** None.
- **Tests.** `test_without_schemas_a_large_document_from_before_the_topic_was_attached_may_turn_null`,
  `test_a_null_array_of_text_behind_a_gap_does_not_block_an_attached_table`.
