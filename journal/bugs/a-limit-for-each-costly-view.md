# Many costly views, or one that waited for the store, held an epoch for any length of time

- **Showed as.** One row that was costly for 900 views made an unrelated view over 5 s stale. So did one change to the small side of a broadcast join whose large side was not cached.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Each view had a 64th of a second whatever the others took, and waits were not counted. Views that trailed also each had their own copy of all partitions' scan positions, which took seconds to make and to commit.
- **Fix.** The least that a view gets is an equal part of half a second, and its usual time. The allowance shrinks when the wall clock shows a crowded machine. A flow's scans may wait 1.5 s for the bucket (`dataflow/host/budget.rs`, `store/storage/waits.rs`).
  Views that begin to trail together share their positions, in memory and in the manifest.
- **Also checked.** A view's last step as it joins has the same budget. All scans go through one function, so long windows and large keys count as rescans do. A pause of the process or an outage of the store counts for a quarter of a second at most.
- **Cost.** A view that must scan much from a cold cache now trails for a while. Commits have a new cause of trailing, and manifests a new layout of scan positions.
- **Tests.** `test_any_number_of_runaway_views_hold_an_epoch_for_about_two_seconds`, `test_a_rescan_from_the_store_holds_up_no_other_view`, and the unit tests of those two files.
