# A flood of narrow rows made its views trail

- **Showed as.** A stream of single integers that ran flat out made a cheap view trail for "a bulk change upstream" again and again, by 6 s and more.
- **Found by.** Not recorded.
- **Cause.** An epoch was filled by the bytes of the values. With weights and hidden keys those rows' changes are seven times as large, so full epochs were
  [spilled](../row-sizes.md). Nothing pushes back on a stream for a view that trails.
- **Fix.** A row counts for 16 bytes at least where writes are cut into epochs (`RowSizes`). A full epoch's changes then fit in memory.
- **Also checked.** Streams, statements and both kinds of source all cut by `RowSizes`. An epoch may still spill if single batches are larger than it should be, or if rows
  are far wider than their table's average.
- **Cost.** Epochs hold fewer rows of under 16 bytes.
- **Tests.** `test_a_flood_of_narrow_rows_is_pushed_back_and_makes_no_view_trail`.
