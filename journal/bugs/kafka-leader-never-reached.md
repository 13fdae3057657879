# A Kafka table said `running` while a partition's leader could not be reached

- **Showed as.** The table lacked that partition's rows, with no error, if nothing had been read of it yet.
- **Found by.** A tester of clients and connectors.
- **Cause.** librdkafka keeps dialling in silence. Only a lost connection was noticed, or a witness that didn't come, and a partition without an offset has none.
- **Fix.** A consumer asks each leader of its partitions for the topic's id until that has answered once, and the table is `down` meanwhile.
- **Also covered.** A partition that moves to a broker that can't be reached.
- **Cost.** One request to each leader. While one is silent, that worker's other partitions of the table are up to 3 s late, as they already were while a witness didn't come.
- **Tests.** `test_a_leader_that_cannot_be_reached_is_reported_though_nothing_was_read_of_its_partition`.
