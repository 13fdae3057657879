# A slow scanner held a backfill to its own speed

- **Showed as.** With a `--backfill-only` worker that ran 1% of the time, a backfill of 23 s had scanned a sixth of its rows after 76 s.
- **Found by.** A tester of views' progress, a model, at `586a21a3`.
- **Cause.** Steps went to scanners first, and had no deadline. Their partitions fell behind, which stopped the owner's scans too.
- **Fix.** After 3 s the owner runs the step as well, and the first result counts (`dataflow/request`). A scanner that loses gets no steps for 30 s. A plain deadline
  would have dismissed sound scanners whenever the store is slow for all.
- **Also checked.** The parts of a split partition are hedged too.
- **Cost.** A step that takes over 3 s on a sound scanner is partly computed twice.
- **Tests.** `test_a_scanner_that_hardly_runs_holds_no_backfill_up`.
