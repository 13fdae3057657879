# An Iceberg sink never committed to a sorted table that it had taken over

- **Found by.** Two testers, both models.
- **Showed as.** `CREATE SINK` succeeded, and the sink stayed `down` with the catalog's 400.
- **Cause.** The new schema lacked a column of the table's sort order, which a catalog refuses.
- **Fix.** The same request then makes the table unsorted. An order whose columns all stay is left alone.
- **Elsewhere.** The partition spec names columns too, but a partitioned table is refused at once.
- **Test.** `test_a_sorted_table_is_taken_over`.
