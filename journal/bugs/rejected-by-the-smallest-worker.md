# A small worker rejected Kafka messages that the others would take

- **Showed as.** A worker with `--memory 4MB`, a typo, joined workers of 4 GB. A valid message of 300 KB in its partitions went to the rejects without its bytes,
  and its offset was committed.
- **Found by.** A tester of the operator's tools.
- **Cause.** The limit on a compressed message is a share of the reader's own memory, but the verdict is for good.
- **Fix.** A generation's terms have the memory of its largest member. A message is rejected only if it is too large for that one too. Otherwise the
  small worker stops before it, and the table is `down`, with the reason, until that worker is larger or gone.
- **Options that lost.** Keeping smaller workers out, as unequal ones are ordinary. A least `--memory`, which only moves the line.
- **Left open.** While all larger workers are down, the small ones go by their own limit. A view's limits on one row or group are still each worker's own.
- **Cost.** In a cluster of unequal workers, such a message holds up the table's partitions on that worker. The protocol has one more field.
- **Tests.** `test_memory_sums.py`: `test_a_small_worker_rejects_no_kafka_message_that_a_larger_one_would_take`.
