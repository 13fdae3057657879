# Updating large rows put them into every manifest

- **Showed as.** An `UPDATE` of a small column behind one of 2 MB added 4 MB to each commit's manifest, for each row, until the worker ran out of memory.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A segment could end between an old row and its new version. Its bound then had to be as long as it takes to tell the two apart.
- **Fix.** A segment ends before or after the rows that agree in their first 512 bytes, if those are few (`segment_page` in `store/state/writer.rs`).
- **Also checked.** Flushes, merges and spills share that writer. It also unpacked a row of every run for each page, and had six pages under way however large; both now go by bytes.
- **Left.** Where *many* rows agree for that long, bounds are as long as the common prefix. They [now share it](bounds-repeated-their-beginnings.md).
- **Cost.** A segment may be several times its usual size.
- **Tests.** `test_updating_a_small_column_behind_a_large_one_keeps_within_memory`, `test_rows_far_larger_than_a_segment_are_merged_a_few_at_a_time`.
