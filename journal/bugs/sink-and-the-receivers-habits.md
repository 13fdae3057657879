# A sink depended on the receiver's settings and names

- **Showed as.** With `array_nulls = off`, a NULL element arrived as the string `NULL`. A sink to a table named `changes`, `net` or `sums` stopped for good.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Connections fixed how values are printed, but not how they are read. The sink's own names hid a table that was named without its schema.
- **Fix.** Connections also set `array_nulls` and `xmloption`. The receiving table is always named with its schema.
- **Also checked.** `standard_conforming_strings`, `track_counts` and `transform_null_equals`; columns with the names of the sink's own. The temporary table also hid
  a table named `changes` from the user's triggers, so such tables now begin with `seamline_`.
- **Cost.** None.
- **Tests.** `test_a_null_in_an_array_arrives_whatever_the_receivers_settings`, `test_a_receiving_table_may_have_any_name`.
