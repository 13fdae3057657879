# A Kafka batch that failed its checksum was stored

- **Showed as.** With one bit of a fetched batch flipped, `1000` was committed as `9000`, and the table said `running`.
- **Found by.** A tester of clients and connectors.
- **Cause.** Brokers leave the check to the consumer, and librdkafka makes it only on request.
- **Fix.** It is requested. The error ends the session, and the next reads again from the committed offset, so the batches behind the damaged one wait for it.
- **Cost.** A CRC of each batch, which was not measured. A batch that is damaged on the broker keeps its table `down` until a sound replica serves it, or it is deleted.
- **Tests.** `test_a_batch_that_fails_its_checksum_is_read_again`.
