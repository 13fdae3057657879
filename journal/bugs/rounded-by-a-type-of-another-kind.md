# A sink let a type of another kind round or cut a value

- **Showed as.** The `jsonb` `1.005` was committed to a `numeric(5, 2)` as `1.01`, the number `1.6` to an `interval(0)` as 2 s, and `2020-01-01 10:00` to a `time` without its date.
  A `name` cut `jsonb`, `bytea` and arrays.
- **Found by.** Two testers of clients and connectors.
- **Cause.** Values were compared only for a list of pairs of types. But they travel as text, so any type can be read as any other.
- **Fix.** The receiver's type alone decides whether values are compared. A time must also keep the zone, and be sent no date, nor nanoseconds, which a tester of the fix got through.
- **Also checked.** A bare number is in the unit of an interval column's last field, so `5` fits an `interval minute`. As text it used to hold the sink.
- **Left open.** Ranges, composites and the types of extensions have [their own entry](rounded-in-a-part.md). Text isn't compared with what an `oid` or a `point` makes of it.
- **Cost.** Such a sink is `down` while it has such a value, and such a column costs a comparison for each new row.
- **Tests.** `test_a_type_of_another_kind_rounds_and_cuts_nothing`, `test_a_receiver_rounds_no_nanoseconds`.
