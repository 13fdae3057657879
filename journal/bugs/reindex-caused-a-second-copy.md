# `REINDEX CONCURRENTLY` had a table copied again

- **Showed as.** After it, a table with `REPLICA IDENTITY FULL` and its views gave `55000` for a whole copy.
- **Found by.** A tester, a model.
- **Cause.** With that identity the log doesn't show a time without a key, so a key that was created anew means a second copy. It was known by its index's OID, which that statement changes.
- **Fix.** A key has also had no break if its constraint is the same.
- **Also checked.** A key that is dropped and added again has a new constraint, and still costs a copy. With another identity, the index isn't compared.
- **Cost.** None.
- **Tests.** `test_a_table_with_a_full_identity_is_copied_again_only_if_its_key_has_had_a_break`.
