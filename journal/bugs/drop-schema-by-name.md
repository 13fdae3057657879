# A block's `DROP SCHEMA` took another schema

- **Showed as.** After a swap of schemas, `COMMIT` dropped the one that had come to have the name.
- **Found by.** A tester of transactions, a model.
- **Cause.** Schemas have no ids, and no premise said which one the statement had seen.
- **Fix.** `DROP SCHEMA` and `ALTER SCHEMA ... RENAME` are bound to the schema's relations, or to its absence (`Premise::Members`).
- **Also checked.** Grants, owners and comments get a weaker premise, by which a schema may gain tables meanwhile. Two empty schemas can't be told
  apart.
- **Cost.** A block gets `40001` if the schema that it drops or renames gains a relation meanwhile.
- **Tests.** `test_a_block_drops_no_schema_that_has_since_been_given_the_name`.
