# A coordinator that restarted while its store was unmounted founded a new cluster

- **Showed as.** Tables were gone, and the cluster was open to all. What it acknowledged was hidden once the disk was mounted again, and nothing
  committed until its coordinator was restarted by hand.
- **Found by.** A tester of the operator's tools.
- **Cause.** An empty mount point looks like a new store, and only a running process knew which cluster it had served.
- **Fix.** Each node [notes that in its own folder](../identity.md#an-empty-mount-point). After a restart, a folder store with no cluster's label is an outage to
  it, and it helps to found no other cluster there. A coordinator exits once its log has another cluster's commits, so that it is restarted.
- **Also checked.** With the log elsewhere, a restarted coordinator now waits too, and no longer exits. A store may still be moved, or replaced by a copy or a
  restored one, which now has its label from the start. If all nodes have also lost their own folders, nothing is left to tell by.
- **Cost.** To start afresh in an emptied folder, the nodes' notes must be removed, as the message says. `up` does that itself if its default store has been removed.
- **Tests.** `test_nodes_that_restart_while_their_store_is_unmounted_wait_for_it`,
  `test_up_refuses_an_empty_mount_point_but_starts_afresh_once_its_default_store_is_removed`.
