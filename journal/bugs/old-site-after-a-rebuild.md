# A site that was cut off served its old epoch after the log was rebuilt elsewhere

- **Showed as.** Nodes and their etcd lost the bucket, and a new site acknowledged writes after `rebuild-log`. The old workers went on answering from
  their caches, without those writes, for as long as the cut lasted.
- **Found by.** A tester of the operator's tools.
- **Cause.** A worker trusted its log for as long as it had a link to a leader, however long ago either had reached the store.
- **Fix.** A read needs a [lease](../commit-log.md#readers-of-a-log-that-was-given-up) of 10 s, which each commit renews, or else one request to the store.
  A rebuild fences the old log, and then waits the lease out.
- **Also checked.** Errors such as a missing table, `current_epoch()`, subscriptions, sinks and `/ready` need the lease too. Logins, `/metrics` and queries of the
  cluster's status don't, as they explain an outage; on an old site they are as of its last commit. The lease is timed by the monotonic clock, which a suspended machine stops.
- **Cost.** Cached rows can be read only for the first 10 s of an outage of the store, and after that `/ready` gives 503 and subscribers must resume. `rebuild-log` takes 11 s longer.
- **Tests.** `test_a_site_that_is_cut_off_from_the_bucket_serves_no_old_epoch_after_a_rebuild_elsewhere`.
