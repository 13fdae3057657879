# A Kafka table that met damage said `running` at each retry

- **Showed as.** Its state flickered between `down` and `running`.
- **Found by.** Not recorded.
- **Cause.** Each retry found the topic sound, and said so before its first batch had failed again.
- **Fix.** The damage is reported until a batch gets through.
- **Also checked.** A followed table is stopped for damage, and stays so.
- **Cost.** None.
- **Tests.** `test_a_kafka_table_stays_down_for_as_long_as_it_meets_damage`.
