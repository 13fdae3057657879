# Avro and Protobuf values changed on their way through JSON

- **Showed as.** A timestamp in `jsonb` lost its zone; 19.99 became −26297.63; a renamed field in a union was NULL; a list of Google's enums was base
  64; bytes in `jsonb` became a number; 5.0 didn't fit an `int`; a `float` lost digits.
- **Found by.** A tester of the connectors, a model.
- **Cause.** What the schema said of a value was not passed on with its text.
- **Fix.** Instants end in `+00`. A record is a decimal only if its schema has bytes there. Each branch of a top-level union is described by itself.
  Google's enums are built in. Numbers are converted by their value (`kafka/format/value.rs`).
- **Also checked.** The same through Kafka Connect's JSON schemas. Without a schema, a `value` of digits needs `decimal_mode`.
- **Cost.** A text that was made from a timestamp differs between older and newer rows, until `REFRESH TABLE`.
- **Tests.** `test_values_are_converted_by_their_own_types` and the two after it,
  `test_googles_enums_keep_their_elements_and_its_timestamps_their_zone`.
