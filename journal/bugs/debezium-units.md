# Debezium's times were read in the wrong units

- **Showed as.** An interval of an hour was stored as a million hours, and a `timestamp(3)` of 2023 as one of January 1970.
- **Found by.** A tester of clients and connectors.
- **Cause.** A number for an interval was read as SQL reads it, in seconds. Timestamps had one unit for the whole table, although Debezium chooses by each column's precision.
- **Fix.** Each column has the unit that the message's `schema` names, in arrays too. An interval without one counts microseconds.
- **Also checked.** A second tester found that a `Date` for a `timestamp` column had no unit, and that a field in another case could lend a column its own; both are mended. A decimal that the schema says is in base 64 is rejected, as some such texts had been stored as numbers.
  A message without a schema, after one with. It says nothing of its timestamps' units, so `time_unit` still decides there. Debezium itself was not run.
- **Cost.** A schema is compared with the last message's, and parsed if it differs. A decimal in base 64 is rejected for a `text` column too.
- **Tests.** `test_debeziums_times_are_read_in_the_units_that_it_names`, `test_a_decimal_in_base_64_is_rejected_though_it_looks_like_a_number`.
- **Since then.** There is no default unit any more, and decimals in base 64 are decoded. See [the design](../debezium.md); its tests are in `test_debezium_events.py`.
