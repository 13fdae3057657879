# A Kafka tombstone that compaction removed before it was read left its row

- **Showed as.** A table was down while a key was deleted and its tombstone was removed. It went on behind the gap, with that key's row and no reject.
- **Found by.** Not recorded.
- **Cause.** librdkafka passes over missing offsets in silence, whether compaction has removed them or they are a transaction's markers.
- **What failed.** We first had a table with updates and deletions report each gap between two messages. The missing tombstone then got its reject, but the row stayed, as a gap names no key.
  And on Tansu, ten transactions of one message each gave nine false rejects, in a compacted topic that had lost nothing. So it was undone.
- **Fix.** Go by time, as Kafka's contract does. Each offset is committed with the time at which its partition was last read to its end. A gap in a compacted topic stops the table if that is longer ago than `delete.retention.ms`.
  `REFRESH TABLE` then reads the topic again. A topic whose settings can't be read counts as compacted, with the default of a day.
- **Cost.** A request for the partitions' ends each second, and an offset committed every ten seconds for an idle partition. After a long outage, a gap that was only a marker or a replaced row stops the table too.
- **Tests.** `test_kafka_gaps.py`: `test_a_tombstone_that_was_compacted_away_leaves_no_row`. A relay makes the gap, since no broker that we have compacts.
