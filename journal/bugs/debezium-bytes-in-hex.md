# Debezium's bytes in hex were read as base 64

- **Showed as.** With `binary.handling.mode=hex`, the four bytes `deadbeef` were stored as `75e69d6de79f`.
- **Found by.** A tester of clients and connectors.
- **Cause.** Hex digits are also valid base 64, which is Debezium's default, and all that was expected.
- **Fix.** A `bytea` that the message's schema calls a `string`, and that has only hex digits in lower case, is rejected. The default mode calls it `bytes`.
- **Cost.** The mode `base64` also calls it a `string`, so the few of its values that look like hex are rejected too: one in 256 of three random bytes, one in 65,536 of six. The default mode sends the same text, and loses none.
- **Open.** Without a schema no reader of the messages can do better: `"deadbeef"` is also what the default mode sends for those six bytes.
- **Tests.** `test_bytes_in_hex_are_rejected_though_they_look_like_base_64`; `test_bytes_in_hex_without_a_schema_are_not_stored_as_others` is expected to fail.
- **Since then.** Without a schema that says `bytes`, `binary_mode` must now be declared, and the test for hex digits is gone. See [the design](../debezium.md); its tests are in `test_debezium_events.py`.
