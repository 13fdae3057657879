# From Debezium, `interval[]` was always NULL, and a point had Java's digits

- **Showed as.** NULL with no reject; `-5.0E-4` for `-0.0005`.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Debezium leaves such a column out, which looked like one that upstream has yet to add. The point's numbers were copied as text.
- **Fix.** An event without such a column is rejected. A point is printed as PostgreSQL prints floats.
- **Also checked.** Arrays of bits or of a domain are left out too, but their type here doesn't show it. The guide lists them.
- **Cost.** None.
- **Tests.** `test_an_array_of_intervals_which_debezium_leaves_out_is_not_null`, `test_a_table_of_the_common_types_equals_upstream`.
