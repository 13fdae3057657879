# A backfill took up the scan positions of other flows after a view that it reads was replaced

- **Showed as.** 420,452 rows for 400,000, if the new upstream view was deeper. If it was shallower, every worker panicked, and again at
  each start.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Broadcast joins shared a scan only if they ran in the same round, which depends on the upstream views' depth. Positions go by
  the flow's number.
- **Fix.** Flows are formed by stages, and get their rounds last. State and positions carry a [fingerprint](../fingerprints.md) of their
  flows.
- **Also checked.** All that lowering reads of upstream: keys (a replacement inherits them), widths, types, indexes and donors. A move to
  another index, or off seeds, lowered only the view itself again, and now also lowers its readers.
- **Cost.** Manifests have a fingerprint for each view that is being built or trails, which changes their format. A view with broadcast
  joins may have fewer flows.
- **Tests.** `test_a_backfill_counts_each_row_once_when_a_view_that_it_reads_is_replaced_by_a_deeper_one`,
  `test_workers_live_when_a_view_that_a_backfill_reads_is_replaced_by_a_shallower_one`,
  `scan_positions_are_never_taken_up_by_other_flows_than_made_them`, `a_view_does_not_run_on_once_its_input_has_another_key`, and
  `tests/views/test_lifecycles.py`.
