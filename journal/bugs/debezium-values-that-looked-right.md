# Some of Debezium's false values were served

- **Showed as.** NULL for a large array, a default for NULL, and 30.4375 days for a month, with no error.
- **Cause.** A value was rejected only if the table's rows or history made it suspect.
- **Fix.** [Each such value is rejected until an option declares the safe setting](../debezium-declarations.md).
- **Tests.** `test_debezium_declarations.py`, `test_a_null_array_needs_a_declaration_though_no_large_one_was_seen`, `test_a_value_that_no_message_shows_to_be_false_is_not_served`.
