# A recovery lost the digests of Flight batches

- **Showed as.** After any crash, join or drain, other rows under an old offset were acknowledged and dropped. Only a producer's last
  page of 128 batches was still compared. No release had this.
- **Cause.** A worker takes over only the relations that the catalog lists, and the built-in tables. Its own list of those lacked the
  table of digests. A missing page passes for one from before there were digests, so nothing failed.
- **Fix.** One list, `RelationId::BUILT_IN`, both creates those tables and takes them over.
- **Also checked.** Every other place that names a built-in table. The pages are vital, so they have replicas, and they go with their table.
- **Tests.** `test_earlier_pages_of_digests_outlast_a_worker`, `test_every_batch_of_a_long_stream_is_compared_after_a_crash_and_with_other_workers`.
