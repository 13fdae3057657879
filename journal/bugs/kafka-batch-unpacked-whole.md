# One Kafka batch took a worker past its memory, at each restart

- **Showed as.** A batch of 400 kB on the broker, and 400 MB unpacked, took a worker of 256 MiB past 400. With zstd, one of over 100 MB left its table `down` for good.
- **Found by.** The developer of [a related fix](compressed-kafka-backlog.md).
- **Cause.** librdkafka unpacks a producer's batch whole, and has no setting against that.
- **Fix.** A batch that would grow over 32 times, or past 1 MiB, reaches the consumer still packed, and is unpacked one message at a time (`connectors/kafka/packed.rs`).
  Refusing it would have stopped the table for good. Unpacking it into a mapped file would have left librdkafka a record in memory for each of its messages.
- **Also checked.** gzip, lz4 and zstd; a restart in the middle of such a batch, whose witness is then inside it; one message that is larger than memory.
- **Cost.** Each compressed batch is unpacked twice; this was not measured. A compressed message over a sixteenth of `--memory` goes to the rejects, without its bytes.
  A batch of over 16 MiB in a format before Kafka 0.11, or at zstd's three highest levels, leaves its table `down`.
- **Tests.** `test_one_kafka_batch_that_unpacks_to_more_than_memory_stays_within_memory`, `test_a_kafka_message_that_unpacks_to_more_than_memory_is_rejected_alone`,
  `test_a_table_goes_on_from_the_middle_of_a_kafka_batch_that_is_unpacked_in_pieces`.
