# A SQL write on a worker that was left out waited for 6 s, and failed

- **Showed as.** `57P03`, although the worker passed streams on.
- **Found by.** The developer of [a related fix](a-worker-that-was-left-out-held-streams.md).
- **Cause.** Only scanners and joining workers passed statements on. Any other waited for a seat.
- **Fix.** One that is left out does so too (`node/worker/mod.rs`).
- **Also checked.** If it reaches no member or no leader, the write still waits for 6 s, as during any recovery. Each attempt to reach a member takes half a second at most.
- **Cost.** None.
- **Tests.** `a_worker_that_is_left_out_passes_streams_and_writes_on`.
