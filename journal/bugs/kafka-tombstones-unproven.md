# Deleted rows stayed where nothing dated a gap

- **Showed as.** A table went on with a deleted row: after a load and an attach, after an old backup of the first release, and under a slow clock.
- **Found by.** Testers of the promises and of operations, both models.
- **Cause.** A partition without a stored time counted as complete now, and the time since was the difference of two wall clocks.
- **Fix.** A gap stops the table unless it is shown to be young (`kafka/tombstones.rs`, [design](../kafka-gaps.md)). An accepted loss goes by offsets.
- **Also checked.** A partition that was empty before the outage, and a start by time that lies just behind a gap.
- **Cost.** Across machines, only half of `delete.retention.ms` counts.
- **Tests.** The first four in `test_kafka_compaction.py`.
