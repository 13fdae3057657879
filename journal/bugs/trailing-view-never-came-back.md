# A view that trailed worked through changes that had cancelled out, or kept a plan that it had outgrown

- **Showed as.** A self-join stayed unreadable for minutes after its table was emptied. The readers of a replaced or truncated relation trailed for longer than a backfill
  takes, or failed. A broadcast join whose table had grown tenfold trailed for good.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Catching up was the only way back, and a plan was for life.
- **Fix.** The view is built again in a [shadow](../shadows.md), whose state it then takes over. A replaced view's readers are built so before the swap.
- **Also checked.** Drops, renames, replacements and recoveries while a shadow is built; views that have the old state as a seed; a reader that overruns the epoch of its swap.
- **Cost.** A view's state is held twice meanwhile. `CREATE OR REPLACE` also takes as long as its readers' backfills, and is refused if one of them is. Replacements that have readers
  are swapped in one at a time. An outgrown join stores its large side. A hopeless view fails later. The formats of the catalog and of reports change.
- **Open.** The test of the outgrown join still failed on a debug build and a crowded machine, and has not been run otherwise.
- **Tests.** `tests/capacity/test_catching_up.py`, `control/src/scenarios/shadows.rs`, and the simulation.
