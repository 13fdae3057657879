# Many Kafka tables took a worker past its memory

- **Showed as.** Sixty tables with a backlog each took a worker of 256 MiB far past it, and would again at each restart.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** Each consumer had a queue of 16 MiB and a dozen batches of 2 MiB, outside any sum, and kept its buffers when idle.
- **Fix.** All consumers share a quarter of the memory, by the size of their batches (`connectors/kafka/share.rs`). A queue holds four fetches. What no share can shrink is bounded by a limit on tables.
- **Also checked.** Consumers that take turns would need no limit, but a paused one can't see that messages have come, so idle tables would have made the others late.
- **Cost.** `53000` for more than one Kafka table for each 16 MiB of `--memory`. That goes by the worker that runs the statement, and statements at the same moment can each take the last place.
  Shorter queues may cost throughput; this was not measured.
- **Tests.** `test_many_kafka_tables_stay_within_memory`.
