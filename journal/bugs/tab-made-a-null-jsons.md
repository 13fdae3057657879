# Another producer's `null` before a tab became JSON's null

- **Showed as.** `IS NULL` was false for a `jsonb` column, if the message was laid out with tabs.
- **Found by.** A tester of the connectors' fixes, a model.
- **Cause.** One tab was [a sink's mark](json-null-read-back.md) for JSON's null.
- **Fix.** The mark is eight spaces and tabs, which alternate as in no indentation or alignment. A header would be lost in a reject.
- **Cost.** Seven more bytes for each such value. A producer that copies a sink's bytes still has the mark, as it should.
- **Tests.** `test_another_producers_null_is_sqls_however_it_is_aligned`.
