# An alias with a path gave NULL

- **Showed as.** `field_aliases = 'lat=position.lat'` was accepted, and the column was NULL.
- **Cause.** An alias was only ever the name of a top-level field, and each field went to one column.
- **Fix.** Paths are followed in values and in their schemas (`format/path.rs`). A column that gets a path after its rows were read, or had one before the upgrade, is withheld if a message may have had its first field.
- **Of the same kind.** An alias that named another column's field was ignored, and now works. These had no effect, and are refused: `truncated_at` without Debezium's events, `unavailable_value` without a key,
  an unknown column in `partial_columns`, an empty alias, and a unit or a mode for a column whose type has none.
- **Tests.** `test_kafka_paths.py`, `test_declarations_that_do_not_fit_the_table_are_refused`.
- **Other notations.** `$.position.lat`, `/position/lat` and `points[0].lat` gave NULL too, and are refused by `CREATE` and `SET`.
