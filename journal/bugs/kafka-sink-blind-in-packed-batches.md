# A Kafka sink didn't know its own messages in a batch that compressed well

- **Showed as.** `22023`, for the messages of another producer, when a sink was created again on a mirror of its topic.
- **Found by.** A tester of the connectors, a model.
- **Cause.** A batch that [we unpack ourselves](compressed-kafka-backlog.md) kept only Debezium's headers. The sink's own codec avoids that, but a mirror or a broker may choose another.
- **Fix.** The headers that name a message's sink and cluster are kept too.
- **Cost.** Two more passes over the headers of each such message.
- **A slip in the fix.** A tester of it, a model, took a worker of 256 MiB to 966 with headers of 300 kB, which were kept but not counted. They are now: `test_large_headers_in_the_batches_of_several_partitions_stay_within_memory`.
- **Tests.** `test_a_sink_knows_its_messages_in_batches_that_were_compressed_anew`.
