# An array that became large in a gap turned NULL

- **Showed as.** NULL in an `inet[]`, after compaction had removed the update that made it large.
- **Found by.** A tester of the connectors, a model.
- **Cause.** [An earlier fix](debezium-true-nulls-in-older-tables.md) let a null behind a gap pass, unless the column was known to have been large.
- **Fix.** It now depends on when the gap's messages were sent. If the table was following the topic then, any array that may lack a placeholder is in doubt, also in a row that was inserted in the gap.
- **Left open.** Gaps from before the table began, which [every compacted topic has](../undecidable.md).
- **Cost.** A table that falls behind compaction needs one declaration, if it has a NULL `text[]` that has never had a placeholder.
- **Tests.** `test_an_array_whose_first_large_value_lies_in_a_gap_does_not_turn_null`. The test of an attached table had the very same messages and expected no reject. It now has its gap before the attach.
