# A worker that mounted the store at another path left out its share of the sources

- **Showed as.** A Kafka table lacked that worker's partitions, and said `running`. If it was the first worker, all sources were detached.
- **Found by.** A tester of the operator's tools.
- **Cause.** Each worker judged by a fingerprint that has its own path in it, and skipped the sources of any other. Only the first worker said so.
- **Fix.** Admission proves that a node has the leader's store. If their locations differ, the node then stores an *alias*, by which the store gives
  the leader's fingerprint there too, also after a restart or a failover. It is named after the marker, so no copy can use it. And a worker
  that skips a source all the same reports it as `down`.
- **Options that lost.** *Refusing the node:* such mounts are ordinary, and harmless without sources. *A fingerprint without the path:* a snapshot of a
  file system keeps inodes and times. *The leader's fingerprint, only in memory:* a failover would look like a move.
- **Cost.** One more request to the store for each fingerprint, and a changed message of admission. A coordinator that leads from a path
  that no node has joined from now makes the cluster count as moved, until `ADOPT SOURCES`.
- **Tests.** `test_copies.py`: `test_a_worker_that_mounts_the_store_at_another_path_reads_its_share_or_says_why_not`.
