# Names that were swapped between two checks gave a table wrong values

- **Showed as.** Two new enum labels swapped names, and rows kept the old ones. A column that had its unfollowed neighbour's name for one
  update got that neighbour's value.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** The log has the names of its time, and was compared only with the catalog of now.
- **Fix.** A link keeps the names of earlier checks until the slot has passed them. A row whose label or column is ambiguous between then
  and now has the table copied again (`postgres/names.rs`).
- **Also checked.** A neighbour that is dropped before or after the swap; partitions with an order of their own; a check that is ahead of
  the log. Enums inside arrays and composite types already had the table copied again at any change.
- **Cost.** A second copy if two labels are added and one is used before the next check; or if a followed column is altered, one before it
  is dropped and a row is written, all between two checks. Links' stored form changed.
- **Tests.** `test_names_that_are_swapped_between_two_checks_mislead_no_row`, and a new kind of DDL in `test_cdc_fuzz.py`.
