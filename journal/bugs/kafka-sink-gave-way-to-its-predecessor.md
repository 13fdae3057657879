# A Kafka sink stayed `down` for its own dropped predecessor

- **Showed as.** `the newer sink "s" has taken over its topic`, after it was created again on a worker whose clock was behind.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Sinks were ranked by their creators' wall clocks.
- **Fix.** A new sink ranks above the highest signature among each partition's last messages.
- **Cost.** One more short read in `CREATE SINK`.
- **Tests.** `test_a_sink_that_is_created_again_on_a_worker_whose_clock_is_behind_runs`.
