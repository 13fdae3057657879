# A copy of a store reached the nodes of its original

- **Showed as.** A `DELETE` in a copy emptied the original's table. A copy's worker got the original's partitions, and stopped its commits.
  A restored cluster read through the original's workers, and got `57P03`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A copy's log names the original's leader and workers, and no link said which cluster it was for.
- **Fix.** A leader heeds only the nodes that it has admitted, and other links need both ends to have the same [timeline](../identity.md).
- **Also checked.** Commands and streams reached the original too, and a copy's coordinator stood by for the original's leader. All links
  are listed in the journal.
- **Cost.** A worker that no leader has admitted reads from the store, and passes on no writes or streams.
- **Tests.** `test_a_delete_in_a_copy_of_the_store_spares_the_original`,
  `test_a_worker_of_a_snapshot_of_the_store_does_not_stop_the_original`,
  `test_the_coordinator_of_a_copy_takes_over_although_the_originals_leader_answers`,
  `test_a_restored_cluster_does_not_read_through_the_workers_of_its_original`.
