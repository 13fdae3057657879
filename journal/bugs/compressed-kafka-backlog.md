# A Kafka backlog that compressed well took a worker past its memory

- **Showed as.** 1.7 GiB on a worker of 512 MiB, and again after each restart.
- **Found by.** The audit of `ea64f08`.
- **Cause.** librdkafka decompresses all of a fetch at once, and a fetch was 1 MiB for each partition, up to 16 MiB.
- **Fix.** A fetch is an 8,192nd of `--memory` at most, or 32 KiB. That leaves room for messages that compress a thousandfold.
- **Also checked.** librdkafka has no limit on unpacked bytes below which it would still go on. A broker always sends one whole batch, so a single batch that unpacks to more than memory is still too much.
- **Cost.** Throughput, where producers' batches are small: a worker with 1 GiB reads 128 KiB from each broker in a round trip. It was not measured.
- **Tests.** `test_a_backlog_that_compresses_well_stays_within_memory`.
