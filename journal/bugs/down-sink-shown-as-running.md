# After a recovery, a sink that was down showed as `running`

- **Showed as.** So it did until its next attempt had failed, which takes long with a silent receiver.
- **Found by.** Not recorded.
- **Cause.** Only the leader's generation knew of the trouble.
- **Fix.** The reason is committed as an offset of the sink, and stands until an attempt succeeds.
- **Also checked.** Sinks to Kafka share that code.
- **Cost.** A commit whenever the reason changes.
- **Tests.** `test_a_sink_that_is_down_stays_so_through_a_recovery`.
