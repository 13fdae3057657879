# A small worker rejected Kafka messages that the others would take

- **Showed as.** A worker with `--memory 4MB`, a typo, joined workers of 4 GB. A valid message of 300 KB in its partitions went to the rejects without its bytes,
  and its offset was committed. After a first fix, that still happened while the larger workers restarted.
- **Found by.** A tester of the operator's tools.
- **Cause.** The limit on a compressed message is a share of the reader's own memory, but the verdict is for good.
- **Fix.** Each commit names the largest workers, with their memory. They count while they are away, until each is back with less or a member has as much. A message is rejected
  only if it is too large for them too. Otherwise the small worker stops before it, and the table is `down`, with the reason, until a larger one reads the partition.
- **Options that lost.** Keeping smaller workers out, as unequal ones are ordinary. A least `--memory`, which only moves the line.
  Going by the present members, or by what the leader remembers, loses the message in a rolling restart. So did naming only one of equals, if that returned first and smaller.
- **Left open.** A view's limits on one row or group are still each worker's own.
- **Cost.** In a cluster of unequal workers, such a message holds up the table's partitions on that worker. So it does after the largest has gone for good,
  until a worker is given enough, or one of that name joins with less. The protocol and the log's format have one more field.
- **Tests.** `test_memory_sums.py`: `test_a_small_worker_rejects_no_kafka_message_that_a_larger_one_would_take`, `test_a_kafka_message_waits_for_a_larger_worker_while_that_is_away`, `test_a_kafka_message_waits_for_either_of_two_equal_workers`.
