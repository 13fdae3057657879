# A few keys displaced more rows than memory holds

- **Showed as.** An `INSERT`, a Flight batch or an upstream `UPDATE` of some kilobytes took a worker to gigabytes. A stream or a source brought it again after each restart.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** A write was charged its table's average row. Its epoch then held all old rows, and all the blocks that they were found in.
- **Fix.** [Old rows are read in slices, and large changes are spilled](../row-sizes.md) to the store within the same epoch.
- **Also checked.** `ON CONFLICT`, the check of unique keys, a `DELETE` by keys, a truncation upstream, the lookups of joins, aggregates, top-N and windows, wide rows scattered among narrow ones,
  pages over runs of unlike rows, and views that catch up on rows far wider than those that are left. All had the fault.
- **Cost.** Frames have new fields. The views on a table that spills trail, and nothing commits while that epoch runs. `ON CONFLICT DO UPDATE` has the limit of an `UPDATE` (`54000`),
  and any `ON CONFLICT` takes one row for each 320 bytes of `--memory`.
- **Tests.** `tests/capacity/test_row_sizes.py`, under "The rows that a write replaces". Half of the simulation's seeds send puts in passes, and spill them.
