# A coordinator that restarted while its store was unmounted founded a new cluster

- **Showed as.** Tables were gone, and the cluster was open to all. What it acknowledged was hidden once the disk was mounted again, and nothing
  committed until its coordinator was restarted by hand.
- **Found by.** A tester of the operator's tools. A tester of the fix then found the four ways past it, below.
  Another found that after a fresh start with fewer workers, `up` refused to grow again: it now removes the notes of all nodes that it has ever run.
- **Cause.** An empty mount point looks like a new store, and only a running process knew which cluster it had served.
- **Fix.** Each node [notes that in its own folder](../identity.md#an-empty-mount-point). After a restart, a folder store with no cluster's label is an outage to
  it, and it helps to found no other cluster there. A coordinator exits once its log has another cluster's commits, so that it is restarted.
- **Also checked.** With the log elsewhere, a restarted coordinator now waits too, and no longer exits. A store may still be moved, or replaced by a copy or a
  restored one, which now has its label from the start.
- **Ways past it.** Each lost acknowledged rows, and each came of a note or a label that said too little.
  - A coordinator and a worker without notes founded a cluster, which the others joined once it had committed. Now a node stays out of any that was founded after its
    note was written. Workers too exit once the log is another cluster's, where they had waited for ever.
  - The store was named by a link on its own disk, so the note seemed to be another store's. Now it also has the path as given.
  - An old copy beneath the mount had the cluster's label, and was served, even by running nodes. Now [each term has a label](../identity.md#an-old-copy-beneath-the-mount), and a
    node needs that of the last one that committed. After a restart it does without only while the store's mount point is still one. No worker follows a leader whose commit is older than one that it has heard of.
  - That copy was itself mounted at the same point, which so stayed a mount point. Now the note has the number of mounts there, and fewer count as an unmount.
- **Second fix.** Counting mounts failed in a container, and for a copy from within the last term. Now the note has the last commit, a store without that needs
  [`--accept-rollback`](../identity.md#an-old-copy-beneath-the-mount), and nothing looks at mounts. A coordinator that `up` has started founds no cluster when it restarts.
- **Cost.** A rollback or a fresh start takes that flag once. Each commit overwrites a small file on each node.
- **Tests.** `test_nodes_that_restart_while_their_store_is_unmounted_wait_for_it`,
  `test_up_starts_afresh_where_its_store_was_only_if_it_is_told_to`, `test_a_worker_with_a_note_stays_out_of_a_cluster_that_nodes_without_have_founded`,
  `test_up_grows_again_after_a_fresh_start_with_fewer_workers`, `test_a_store_that_is_named_by_a_link_on_its_own_disk_is_waited_for`, `test_an_old_copy_beneath_the_mount_is_not_served`,
  `test_an_old_copy_that_is_itself_mounted_beneath_the_mount_is_not_served`, `test_running_workers_follow_no_leader_of_a_copy_from_earlier_in_the_same_term`, `test_nodes_with_notes_serve_a_store_that_an_operator_has_put_in_place`.
