# Three kinds of read get `53200` in place of spilling

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** With 256 MiB and a million rows, `ORDER BY body OFFSET 999999` works, and fails with `LIMIT 1`. A sort of a million groups fails, where either alone passes. `count(DISTINCT note)` fails, where a count of a `SELECT DISTINCT` passes.
- **Likely cause,** from reading. DataFusion probably pushes the limit back into a sort that can't spill, past the guard in `sql/src/read/lower.rs`. The other two are untraced.
- **Open.** No fix has been tried. A proposal: keep a large limit out of the sort, and plan a distinct count as two groupings.
- **Tests.** `test_a_large_read_spills`, `test_a_sort_of_many_groups_spills`, expected to fail.
