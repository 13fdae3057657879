# A coordinator that slept through a rebuild went on with the old log

- **Showed as.** Two logs committed to one store, and what the old one acknowledged was not in the new. The coordinator had been paused between its
  look at the store and the copy of its next entry, or it woke while `rebuild-log` was checking the objects.
- **Found by.** Not recorded.
- **Cause.** Each side looked first and wrote afterwards, so each could miss the other. From its next copy on, the coordinator vouched for itself.
- **Fix.** Each side now writes, then looks, and only then appends. A coordinator copies its entry, and looks for the one before. A rebuild deletes the
  earlier copies, and looks for new ones. At least one sees the other, and gives up.
- **Also checked.** A claim of the log had the same gap as a commit. An entry that was copied before the pause is in the rebuilt log, so it may still be
  acknowledged. A rebuild that is interrupted, or gives up, can be run again.
- **Cost.** One more round trip to the store for each entry, for one `HEAD`.
- **Tests.** `test_a_coordinator_that_slept_over_the_copy_of_an_entry_is_fenced_by_a_rebuild_elsewhere`,
  `test_a_rebuild_elsewhere_gives_up_if_the_old_leader_wakes_meanwhile`.
