# The check after an upgrade left some of Debezium's false values readable

- **Showed as.** A default in place of NULL, an approximated interval or a false null array was read without an error: in flattened events until the check reached it, or for good if its message had expired; and in a store of format 31, if its message had expired or the table skips rejects.
- **Found by.** Reading the code.
- **Cause.** Those cases were exempt, to spare sound tables.
- **Fix.** [One rule](../debezium-declarations.md#stored-tables) for all tables of events. An expired null also counts in a `jsonb` column whose schema shows an array.
- **Tests.** `test_debezium_declarations.py`, from `test_flattened_events_are_not_read_before_they_have_been_checked` on.
