# A Kafka table read nothing while its group's coordinator was down or slow

- **Showed as.** After a restart or a recovery, a table took no message and said `running`, though all its partitions' leaders served. A coordinator that answered in 1.5 s was enough.
- **Found by.** A tester of clients and connectors.
- **Cause.** librdkafka starts no partition while a commit to the group is unanswered. The group was told every second, from before the partitions were assigned.
- **Fix.** One thread does both, in order: a consumer tells the group nothing until all its partitions have started. If it is given another after that, it ends, and the next one starts them all.
- **Not chosen.** A client of its own for the group, which takes more threads for each table on each worker. The admin call that sets a group's offsets, which shares a connection with fetches, and would hold them up.
- **Cost.** A table pauses for a second on a worker that gets a new partition.
- **Tests.** `test_a_table_does_not_wait_for_its_groups_coordinator`.
