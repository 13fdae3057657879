# A worker that mounted the store at another path left out its share of the sources

- **Showed as.** A Kafka table lacked that worker's partitions, and said `running`. If it was the first worker, all sources were detached.
- **Found by.** A tester of the operator's tools. A tester of the fix found that one start of a coordinator from a new path then ended all sinks and the chain of backups for good,
  and then that sinks were also ended by a failed `CREATE` of a source on a worker at a new path that had not been admitted yet.
- **Cause.** Each worker judged by a fingerprint that has its own path in it, and skipped the sources of any other. Only the first worker said so.
- **Fix.** Admission proves that a node has the leader's store. If their locations differ, the one that is new to the store gets an *alias*, by which it gives
  the other's fingerprint, also after a restart or a failover. It is named after the marker, so no copy can use it. It is written once, at the latest when the
  location's fingerprint is first used, so nothing that has recorded one is ever orphaned. And a worker that skips a source all the same reports it as `down`.
  Statements that need the fingerprint first wait for the worker's admission.
- **Options that lost.** *Refusing the node:* such mounts are ordinary, and harmless without sources. *A fingerprint without the path:* a snapshot of a
  file system keeps inodes and times. *The leader's fingerprint, only in memory:* a failover would look like a move. *The leader's always wins:* that was the first fix,
  and overwrote the one that sinks and backups had recorded. *The older wins:* the same, once a store that was moved is mounted at its old path too.
- **Cost.** Two more requests to the store for each fingerprint, and a changed message of admission. Two paths that were each used before they met stay
  apart, as may several new ones that come at once; the sources then say so.
- **Tests.** `test_copies.py`: `test_a_worker_that_mounts_the_store_at_another_path_reads_its_share_or_says_why_not`,
  `test_sources_sinks_and_backups_go_on_when_a_coordinator_leads_from_another_path`,
  `test_statements_that_fail_on_a_worker_at_a_new_path_before_it_is_admitted_stop_no_source_or_sink`.
