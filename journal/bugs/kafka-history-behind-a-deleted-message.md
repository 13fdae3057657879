# A Kafka table goes on in another history once its last message has been deleted

- **Showed as.** A topic was restored, or made anew on a broker without ids, and retention passed the table's offset before it looked again. The table kept the rows of one history, and added those of the other.
- **Found by.** The developer of [a related fix](upstream-gone-back-in-time.md).
- **Cause.** The offset's only witness is the message at it.
- **Fix.** Offsets that were deleted unread stop the table. So does the deletion of its last message, if the brokers have no topic ids, unless the user declares `topic_identity = 'name'`.
  What remains is another history under the same id, trimmed exactly to the table's offset or compacted there.
- **What failed.** We built a fix for a part of that: the witness also had its message's leader epoch, and a later message with a lower one stopped the table. On librdkafka's mock broker, that caught a topic made anew after
  three elections, also behind a gap, and let the same history go on. But that build failed the test of 520 Kafka tables in five runs of seven, with requests timing out, and the one before it in none of three. The machine was
  overloaded, and we found no way for the change to cause it; nor could we rule that out, or try it on a real Kafka. It also changed the stored witness. So it was withdrawn, and later built again (`kafka/feed.rs`).
- **Open.** With an equal epoch, no fix is possible after retention. Take a table that has read the offsets 0 to 2. In one history, three more messages follow. In the other, the topic is made anew, and gets three other messages and then
  the same three. Both are trimmed to offset 3. The first table must go on, or else every quiet topic would stop its table; the second must stop. We built both on the mock, and compared its answers: the partition's `Metadata`; `ListOffsets` for the start,
  the end and a time; `Fetch` at 2 to 5; and `OffsetForLeaderEpoch` for 0 to 3. All were equal, byte for byte. The consumer group's offset is no witness either: it is told late, expires, and may be reset by anyone.
  Compaction keeps the epochs' ends, so there `OffsetForLeaderEpoch` might tell more. That has not been tried.
- **Cost.** A quiet topic on brokers older than Kafka 2.8 needs that declaration.
- **Tests.** `test_a_table_notices_another_history_whose_first_messages_are_gone`, `test_a_table_notices_another_history_by_its_earlier_leader`.
