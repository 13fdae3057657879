# A Kafka sink that was created again deleted live rows for its readers

- **Showed as.** With its key's columns in another order, a table on the topic lost all rows. After partitions were added, it kept 89 of 101.
- **Found by.** A tester of the connectors, a model.
- **Cause.** A sink knew keys by their bytes, and partitions by today's count. So it sent each row under its new key, and then a tombstone for the old one, which a reader that decodes keys takes for the same.
- **Fix.** `CREATE SINK` refuses a key that is spelt otherwise than its predecessor's. A sink without a checkpoint finds the count of partitions from where the keys are (`kafka/sink/partitions`). Wherever two keys may be one to a reader, tombstones go first, with an earlier timestamp.
- **Also checked.** That order also mends a running sink whose `numeric`, float or `interval` key only changes its spelling, a change of format, and a key that a stranger has put in the wrong partition.
- **Cost.** A round that reads back, or has a key of those types, reads its changes and rows twice. A new sink reads a topic that has messages three times.
- **Tests.** `tests/connectors/test_kafka_sink_successors.py`.
