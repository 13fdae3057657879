# Views whose state didn't fit could keep a cluster from starting

- **Showed as.** Only in tests, as no way is known to change a [fingerprint](../fingerprints.md). With two such views, recoveries without
  end. With one whose rows had another layout, a panic at each start.
- **Found by.** Not recorded.
- **Cause.** An epoch blames one view, and the leader mended it for one generation only. If another stopped that generation's first epoch, the
  mending was undone and forgotten. And a worker took over a view's runs before it compared fingerprints.
- **Fix.** The leader mends each such view in every generation until a commit is published. A worker takes over nothing of a view whose
  fingerprint differs.
- **Also checked.** Damage that two views meet in a first epoch goes the same way. A ready view has no stored fingerprint, so another layout
  there is still a broken invariant.
- **Cost.** None.
- **Tests.** `views_that_each_stop_a_first_epoch_are_mended_together`,
  `rows_that_other_flows_stored_in_another_layout_do_not_keep_a_worker_from_starting`.
