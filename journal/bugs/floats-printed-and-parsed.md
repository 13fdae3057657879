# Avro's floats lost digits in `numeric` columns and in unions

- **Showed as.** 1234567.875 became 1234567.900, and 2147483648 became 2147483600. Parquet gave the exact values.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Only whole floats, and those for `double precision`, were widened before they were printed. A union of several types had no description.
- **Fix.** Every float is widened, and a union counts as one of floats if it has no other fractions.
- **Also checked.** An integer in such a union. Protobuf and Connect's schemas share the conversion. In a union with `double` too, a float still has
  its shortest digits.
- **Cost.** A `float` of 19.99 is 19.989999771118164 in a `numeric` without a scale.
- **Tests.** `test_values_are_converted_by_their_own_types`.
