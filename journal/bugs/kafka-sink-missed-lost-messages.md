# A Kafka sink never sent again what its topic had lost

- **Showed as.** After records were deleted, the topic had one of four rows, and the sink was `running`.
- **Found by.** A checker of the promises, a model.
- **Cause.** A checkpoint had only the partitions' ends. So it missed a loss at the front, and one at the end that later messages had covered.
- **Fix.** It also has their starts, and a digest of each one's last message. That is looked for on each connection, before any read-back, and every 10 s. If either differs, all rows are compared.
- **Also checked.** A checkpoint of an earlier release has no starts, so a topic that has ever been trimmed is compared once.
- **Cost.** A hash for each message, and one fetch for each partition every 10 s. On a topic that isn't compacted, comparing takes up to a tenth of the sink's time.
- **Tests.** `tests/connectors/test_kafka_sink_faults.py`.
