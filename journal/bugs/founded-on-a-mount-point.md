# A coordinator founded a new cluster on an empty mount point

- **Showed as.** With the store unmounted and the nodes' folders wiped, tables gave `42P01`. Rows that were then confirmed were hidden once the store was back.
- **Found by.** A checker of the promises, a model.
- **Cause.** An empty store was taken for leave to found a cluster, unless the coordinator had `--resume`.
- **Fix.** That leave is a file in the store, which `seamline init` and `up` write. See [identity.md](../identity.md).
- **Also checked.** `--accept-rollback` still founds one, as it says that the store was emptied on purpose.
- **Cost.** One more command for a new cluster that is started by hand.
- **Tests.** `test_a_coordinator_founds_a_cluster_only_in_a_store_that_was_initialized`.
