# A Kafka key that began with a brace was rejected

- **Showed as.** With `upsert-json` and a key of one `text` column, messages and tombstones with the key `{u1}:cart` went to the rejects.
- **Found by.** A tester of clients and connectors.
- **Cause.** Whatever began with a brace was read as an object.
- **Fix.** That is now so only if a quoted name, the closing brace alone, or nothing follows it. An object that was cut short is still rejected.
- **Cost.** A key such as `{id: 1}`, which is no JSON, is now its column's value, like any other text.
- **Tests.** `test_a_key_in_braces_that_is_no_object_is_the_value_of_its_column`.
