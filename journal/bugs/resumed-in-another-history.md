# A subscriber resumed from an epoch of another history

- **Showed as.** In a restored cluster, `SINCE` an epoch after the backup was accepted. The subscriber kept rows that were gone, and missed
  others.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The restored cluster used those epochs again.
- **Fix.** [Each leader skips epochs](../identity.md#epochs-that-clients-hold), and `SINCE` an epoch outside the commit's lineage gets
  `72000`.
- **Also checked.** A store that is put back to a snapshot, and a copy. From an epoch before the fork, a subscriber still resumes.
- **Cost.** Epochs jump by millions at each new leader. A commit grows by about 20 bytes for each of the last 256 leaders, and a subscriber
  that was away for more starts again.
- **Tests.** `test_a_subscriber_cannot_resume_in_a_restored_cluster_from_an_epoch_after_the_backup`.
