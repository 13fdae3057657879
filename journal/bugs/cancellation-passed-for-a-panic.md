# A cancellation passed for a panic

- **Showed as.** As a generation ended, a worker logged at the level `debug` that a local index had "met an internal error: a panic". The index then counted as failed, so its views' rescans no longer waited for it. No answer was wrong.
- **Found by.** The logs of [the third day on 24 machines](../day-on-24.md#the-third-run), where it happened once. In the fourth it happened 17 times.
- **Cause.** Work that is abandoned stops by unwinding its stack. The guard that lays a panic to one view caught that too, and the task went on with its next job.
- **Fix.** The guard passes a cancellation on (`dataflow/host/panics.rs`). That covers all its callers.
- **Cost.** None known.
- **Also checked.** The reader of Parquet files already passes cancellations on.
- **Tests.** `work_that_is_abandoned_has_not_failed`.
