# A Kafka batch that failed its checksum was stored

- **Showed as.** With one bit of a fetched batch flipped, `1000` was committed as `9000`, and the table said `running`.
- **Found by.** A tester of clients and connectors.
- **Cause.** Brokers leave the check to the consumer, and librdkafka makes it only on request.
- **Fix.** It is requested. The error ends the session, and the next reads again from the committed offset, so the batches behind the damaged one wait for it.
- **Also checked.** A second tester found that this made the worker abort: after a bad checksum, librdkafka parses on in the middle of the batch, and asserts on a negative length. That is now a parse error.
- **Open.** Kafka's checksum leaves out a batch's offset, so damage there still loses or doubles a message. If it is on the broker's disk, no fix is possible: the batch is then, byte for byte and at every fetch, one that a sound broker could
  have at that offset, as offsets have gaps. Damage on the way is caught by TLS. Fetching everything twice would catch most of that too, and was not tried. `test_a_batch_with_a_damaged_offset_loses_no_message` shows it.
- **Cost.** A CRC of each batch, which was not measured. A batch that is damaged on the broker keeps its table `down` until a sound replica serves it, or it is deleted.
- **Tests.** `test_a_batch_that_fails_its_checksum_is_read_again`.
