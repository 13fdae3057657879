# A Debezium update turned a large `bytea` into NULL

- **Showed as.** With `binary.handling.mode=base64`, an update of another column stored NULL for 6 kB of bytes.
- **Found by.** A tester of 0.33.0, a model, with real Debezium.
- **Cause.** In that mode and in `base64-url-safe`, Debezium sends null and no placeholder. Only arrays, decimals and bits were suspected of that.
- **Fix.** Once such a column has had a large value, its nulls are in doubt as an array's are.
- **Also checked.** Without a schema, a large `bit(n)` in a `text` column looks like any text, which has a placeholder. The reference now says that bits are noticed only by a schema.
- **Cost.** A real NULL in such a column needs `replica_identity = 'full'`.
- **Tests.** `test_a_null_for_bytes_in_base_64_that_have_been_large_is_rejected`.
