# Debezium's arrays of bits and of domains were always NULL

- **Showed as.** NULL in every row, with no reject.
- **Found by.** A tester of the connectors, a model.
- **Cause.** We believed that both are left out, like a column that upstream has yet to get. A look at a real message showed that an array of bits is there: its schema says one string of bits, and its value is null.
- **Fix.** Such a field is rejected for an array column. So is an event that happens while the table follows, and lacks an array that the table was created with and no event has had.
- **Left open.** Bits without schemas, and a domain [until such an event](../undecidable.md).
- **Cost.** A table that is created with an array before upstream has it needs `ignored_columns` until then.
- **Tests.** `test_an_array_that_debezium_leaves_out_is_not_taken_for_null`.
