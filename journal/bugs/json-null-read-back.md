# A JSON sink that was read back turned JSON's null into NULL

- **Showed as.** `'null'::jsonb` came back as NULL, also in an array.
- **Found by.** A tester of the connectors, a model.
- **Cause.** `to_json` writes both as `null`.
- **Fix.** The sink puts [a mark of white space](tab-made-a-null-jsons.md) behind JSON's null, and a table takes that for the value. Other readers see the same JSON as before. To leave NULL's member out would have changed every other producer's `null`; a header would be lost in a reject.
- **Cost.** Rows that were sent earlier stay until they change, or the sink compares all.
- **Tests.** `test_jsons_null_is_not_read_back_as_sqls`.
