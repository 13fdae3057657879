# A large value turned NULL unless its column was a known type of array

- **Showed as.** An update of another column made a `float8[]` NULL that was `jsonb` or `text` here; likewise a domain over `int[]`, large bits and a
  huge `numeric`.
- **Found by.** A tester of the connectors, a model.
- **Cause.** A null was doubted by the column's type here, and an array of integers with a schema was trusted to have a placeholder.
- **Fix.** The schema's type counts too, and without a schema the value's shape. No array is trusted before its first placeholder
  (`kafka/format/object.rs`).
- **Also checked.** Real Debezium sends null for domains over `uuid[]`, `jsonb[]`, `date[]` and `bytea[]`, and a placeholder for domains over strings.
  An attached or upgraded table hasn't seen its rows' arrays, so it looks the old row up. Flattened events with no sign of Debezium are now rejected
  when they turn a large array null.
- **Cost.** A large array that really turns NULL before any placeholder needs one declaration, also from another producer of `upsert-json`. A batch
  with lookups waits for a commit.
- **Tests.** `test_a_null_is_doubted_by_its_type_upstream`, and in `test_debezium_arrays.py` those of any column, of an attached table and of another
  producer.
