# `IS NULL` of a followed composite value ignored its fields

- **Showed as.** `WHERE home IS NOT NULL` gave a row with `('Main St', NULL)`, and `IS NULL` missed one with `(NULL, NULL)`.
- **Found by.** A tester of clients and connectors.
- **Cause.** A composite was one of the types that are only held as text, and that text was tested. PostgreSQL tests each field.
- **Fix.** Composites have a type of their own, whose tests look for empty fields in the printed form.
- **Cost.** A column whose composite type has no fields can't be followed, as it prints like one NULL field. The tests take a regular expression for each row.
- **Tests.** `test_a_composite_value_is_tested_for_null_by_its_fields`.
