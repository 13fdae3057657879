# A Kafka sink of small rows stayed `down` on a topic with a small `max.message.bytes`

- **Showed as.** Rows of 1 kB never reached a topic that takes 100 kB.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The limit is on batches. librdkafka fills those to 1 MB, and doesn't split one that is refused.
- **Fix.** Each refusal quarters the size for the sink's next producer, unless one row alone was too large. Reading the limit would take a right that sinks don't need.
- **Cost.** Such a sink is `down` for a few seconds after each recovery, once it has a large batch.
- **Tests.** `test_rows_of_one_kilobyte_reach_a_topic_that_takes_a_hundred`.
