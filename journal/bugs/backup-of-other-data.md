# A backup said "Backed up", and had other data or none

- **Showed as.** After a machine went back to a snapshot, later backups couldn't be restored. One to `gs://backups/prod` went to a folder
  `gs:`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** An object counted as copied if the destination had its name, which such a store uses again. Any unknown URL was taken for a
  folder.
- **Fix.** An object counts as copied if the latest backup names the same checksums, or if it is read back and has them. Otherwise the
  backup is refused. So is any other kind of URL.
- **Also checked.** A restore that is resumed goes the same way. `s3:/backups` was a folder too, also for `--store` and `--meta`. With
  another cluster's `--store`, or the `--dir` of a copied folder, the wrong cluster was backed up.
- **Cost.** A backup reads the latest one's manifests, and what an interrupted one has left. A store that was put back may need a new
  destination.
- **Tests.** `test_a_backup_that_succeeds_after_the_machine_went_back_to_a_snapshot_can_be_restored`,
  `test_a_backup_to_an_unknown_kind_of_url_is_refused`, `test_a_backup_is_of_the_cluster_that_was_named`,
  `no_commit_is_backed_up_for_another_of_the_same_number`.
