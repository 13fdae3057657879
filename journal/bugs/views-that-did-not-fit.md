# Views that didn't fit were let in, and a backfill was never stopped

- **Showed as.** Forty cheap views were created under a steady load. All became ready, and every view then fell behind without end.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Admission looked at the length of the last intake, without the newcomer, and no longer after 30 s of backpressure. The governor never went below a sixteenth, and held back only scans.
- **Fix.** The leader measures the load, and workers what a scanned view costs. It enters only if the sum leaves a fifth of the time free, and a full cluster stops new views altogether: [rules 1, 5 and 6](../five-seconds.md#the-rules).
- **Also checked.** Loads of statements; a recovery while a view waits; a slow store, a short flood, flushes and a pause, which get no view refused. A load that is too heavy [by itself](../five-seconds.md#what-admission-came-to) still breaks the promise.
- **Cost.** Beside a bulk load a new view stands still, and is refused after 50 s. A view on changing tables waits for an intake more: the standard run's took a fifth longer. A busy cluster is usually 3.5 s stale, where it was 2.7.
  Barriers and reports have new fields.
- **Tests.** `test_new_views_that_are_each_affordable_are_not_all_let_in`; `control/src/scenarios/{admission,governor}.rs`; `dataflow/src/runtime/maintenance.rs`.
