# A Kafka message with a byte-order mark was rejected

- **Showed as.** A reject for invalid JSON, which looked valid.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The mark was taken for text.
- **Fix.** It is skipped before an object, in values and in keys. A key of plain text keeps it, as stored rows have.
- **Cost.** None.
- **Tests.** `test_a_byte_order_mark_before_an_object_is_skipped`.
