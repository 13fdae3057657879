# A view was listed as ready, and then as backfilling

- **Found by** `seamline chaos`, seed 4101, on a crowded machine.
- **Showed as.** One read of `seamline.views` said `ready`. For three more seconds others said `backfilling`, and the view gave `55000`.
- **Cause.** A listing reads the log, and then asks the leader. If a commit came in between, it took the leader's word that the view was ready. But a view that
  [fails its trial](read-before-its-first-whole-commit.md) is `Ready` to the leader too.
- **Fix.** Only the log says that a view is ready.
- **Tests.** `a_listing_that_a_commit_overtakes_calls_no_view_ready_that_has_failed_its_trial`.
