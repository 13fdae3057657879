# A Kafka tombstone that compaction removes before it is read leaves its row

- **Showed as.** A table was down while a key was deleted and its tombstone was removed. It went on behind the gap, with that key's row and no reject.
- **Found by.** Not recorded.
- **Cause.** librdkafka passes over missing offsets in silence, whether compaction has removed them or they are a transaction's markers.
- **Fix.** None. We built one that had a table with updates and deletions report each gap between two messages, as it does what retention has deleted. The missing tombstone then got its reject, but the row stayed, as a gap names no key.
  And on Tansu, ten transactions of one message each gave nine false rejects, in a topic that had lost nothing. That topic had `cleanup.policy = compact`, so asking for the policy wouldn't have spared it. To stop the table
  in place of the reject would stop all such topics. So it was undone.
- **Open.** A fix may be possible, but this was not tried: to read the whole topic again after a suspect gap, and delete the rows whose keys it no longer has. It must know when a gap is suspect, or each transaction would set it off. That takes
  `delete.retention.ms`, which Tansu didn't name for that topic, while librdkafka's mock gave no settings at all. And where retention deletes too, a missing key may only be old, and a sound row would go. We had no real Kafka to try it on.
- **Cost.** None.
- **Tests.** `test_kafka.py`: `test_a_tombstone_that_was_compacted_away_leaves_no_row`, which is expected to fail.
