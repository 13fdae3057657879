# A sink went on from another history's epoch

- **Showed as.** After the cluster's disk was rolled back, the sink skipped changes until the numbers had caught up, and kept rows that no longer existed.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The receiver recorded a bare epoch, and a later one was taken for a successor's work.
- **Fix.** It records a position, with its timeline. The sink takes its snapshot after locking the record, and sends all rows unless that
  snapshot's lineage contains the position.
- **Also checked.** A copy or a restore, whose lineage has the positions before the fork, is kept away by the owner in the catalog.
- **Cost.** One whole copy after a rollback, or after 256 changes of leader without a transaction.
- **Tests.** `test_a_sink_notices_that_its_cluster_has_gone_back_in_time`.
