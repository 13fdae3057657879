# A worker that was back counted as gone

- **Showed as.** A `COPY` from files failed with "the worker is out of reach", after a worker was killed and started again at once.
- **Cause.** The leader named the live workers only at its next tick, but could start a generation before that. The load used up its restarts in between.
- **Fix.** It names them whenever one arrives.
- **Tests.** `test_a_load_appears_whole_or_never_while_nodes_are_killed`.
