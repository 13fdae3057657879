# Acknowledged rows went to another store

- **Showed as.** Rows that were gone after a restart: a folder had been unmounted for 3 s, or one worker still named the old copy of a moved
  store.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A process proved its store once, by an entry of the log that a copy has too.
- **Fix.** [The leader looks](../identity.md#is-it-the-same-store) for a fresh file of each node's in each term, and for each commit's new
  objects. A folder without the cluster's id is out of reach.
- **Also checked.** A store that is swapped for a copy under a running worker lost rows in the same way. An unmounted folder also made
  objects seem missing, and got a new marker, which detached all sources.
- **Cost.** A commit takes one more round trip to the store, with a `HEAD` for each new object and one more. A node takes two more to join a
  new leader. The store has the folders `cluster` and `proofs`. Entries of the log, and the protocol, have changed.
- **Tests.** `test_a_store_folder_that_is_away_for_a_moment_loses_nothing`,
  `test_a_worker_that_still_names_the_old_copy_of_a_moved_store_gets_no_partitions`,
  `test_nothing_is_acknowledged_that_a_worker_has_written_to_a_copy_of_the_store`. The simulation's fault `Astray`, and its mistake
  `objects_taken_on_trust`.
