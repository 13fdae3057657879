# A site that was cut off served its old epoch after the log was rebuilt elsewhere

- **Showed as.** Nodes and their etcd lost the bucket, and a new site acknowledged writes after `rebuild-log`. The old workers went on answering from
  their caches, without those writes, for as long as the cut lasted.
- **Found by.** A tester of the operator's tools. A tester of the fix found that it left out suspended machines, and `current_epoch()` in a query of the status,
  and then that a snapshot of the old log was read once that log had been rebuilt in place: by a read that was waiting for its lease, or a transaction that began with a query of the status.
- **Cause.** A worker trusted its log for as long as it had a link to a leader, however long ago either had reached the store.
- **Fix.** A read needs a [lease](../commit-log.md#readers-of-a-log-that-was-given-up) of 10 s, which each commit renews, or else one request to the store.
  A rebuild fences the old log, and then waits the lease out. A lease that follows a lapse vouches for no snapshot of an earlier generation, so the statement takes a new one.
- **Also checked.** Errors such as a missing table, `current_epoch()`, subscriptions, sinks and `/ready` need the lease too. Logins, `/metrics` and queries of the
  cluster's status don't, as they explain an outage; on an old site they are as of its last commit. The lease ends by the monotonic clock or by the wall clock, as a suspended machine stops the first.
- **A paused site.** A paused virtual machine may stop all its clocks, and then serves its old epoch for the rest of its lease. Nothing on it shows the pause, so no lease can
  help. Only asking the store for each read does, as the site can't tell the pause from an outage that has just begun.
  So each leader records its log's location in the store, and a rebuild into another demands `--old-site-is-off`. That record also lets only one of two rebuilds at once succeed.
- **Tried, and not kept.** With a look at the log and the store for every read, a test with stopped clocks passed, and none failed in the files for a lost log, failures, partial failures, damage and a slow store. So it works, and was left out for its cost:
  a small read took 3.1 ms for 1.0, with the bucket on the same machine and a dev build, and the first read in an outage waited 6 s and got `57P03`, where the lease has it answered at once.
  On a real bucket each read would take a round trip and count against its limit of requests. That was not measured, nor were the five seconds or the rest of the suite run with it.
- **Cost.** Cached rows can be read only for the first 10 s of an outage of the store, and after that `/ready` gives 503 and subscribers must resume. `rebuild-log` takes 11 s longer. If the wall clock jumps ahead, those 10 s end sooner.
  A transaction that has read only the status gets `57P03` from its first other read, if the lease has lapsed and the cluster has recovered in between.
- **Tests.** `test_a_site_that_is_cut_off_from_the_bucket_serves_no_old_epoch_after_a_rebuild_elsewhere`, `a_lease_ends_by_either_clock`,
  `test_a_snapshot_of_a_log_that_was_given_up_is_not_read_once_that_log_is_rebuilt_in_place`, `only_a_lapse_keeps_a_lease_from_reaching_back`, and
  `test_no_log_is_rebuilt_elsewhere_until_the_old_site_is_said_to_be_off`.
