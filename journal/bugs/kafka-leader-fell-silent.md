# A Kafka table said `running` for a minute after a partition's leader had fallen silent

- **Showed as.** The table lacked that partition's new rows, with no error.
- **Found by.** Not recorded.
- **Cause.** A failure to learn the partitions' ends was ignored, and a leader that had answered once was not asked again.
- **Fix.** After such a failure, each leader is asked again (`kafka/consumer.rs`).
- **Also checked.** A failure that passes reports nothing, as the leaders then answer.
- **Cost.** None.
- **Tests.** `test_a_leader_that_falls_silent_is_reported_soon`.
