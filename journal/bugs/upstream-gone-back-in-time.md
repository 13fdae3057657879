# A table went on from an offset in another history of its upstream

- **Showed as.** After PostgreSQL was restored from a snapshot of its disk, a table said `running`, kept undone rows, and skipped new
  transactions up to its old offset. A Kafka table did the same with a restored broker, and with a topic that was made anew on a broker
  without topic ids.
- **Found by.** The audit of `ea64f08`, and in part the developers, before it.
- **Cause.** An offset was only a number, and the new history issues the same numbers.
- **Fix.** Each offset commits with a [witness](../sources.md#an-offset-counts-in-one-history). PostgreSQL's log is read from the slot's
  start, and a table whose witness differs, or whose offset is beyond the log's end, is copied again. A Kafka table fetches its last message
  again before it reads on, also after any lost connection, and after each batch where there are no ids; it stops if that differs.
- **Also checked.** A copy's offset has no transaction yet, so it is bound to the server's start. The slot doesn't move until all witnesses
  are checked. librdkafka logs a connection that it loses after a minute's pause, or to a timeout, only when it debugs, so it always does.
  An ordinary crash upstream, which sets the slot back, costs no copy. A last message that retention or compaction has removed
  has [its own entry](kafka-history-behind-a-deleted-message.md).
- **Cost.** The table of offsets has a fourth column. A session is sent the log from the slot's start. A Kafka table pauses for a second
  when a broker's connection is lost, and on brokers before 2.8 has a second client and one more fetch for each batch.
- **Tests.** `test_a_table_notices_that_upstream_has_gone_back_in_time`, `test_a_restart_of_upstream_has_no_table_copied_again`,
  `test_a_table_notices_that_its_broker_has_gone_back_in_time`,
  `test_a_topic_that_is_made_anew_stops_its_table_though_the_broker_has_no_ids`.
