# A field in another case displaced the one with a Kafka column's name

- **Showed as.** For a column `v`, the message `{"v": 1, "V": 9}` stored 9.
- **Found by.** A tester of clients and connectors.
- **Cause.** Names match in any case, and the last member that matched won.
- **Fix.** A member with the column's very name goes first, also if it is null. Keys and Debezium's rows are read by the same function.
- **Cost.** None that was measured.
- **Tests.** `test_a_field_in_another_case_does_not_displace_the_one_with_the_columns_name`.
