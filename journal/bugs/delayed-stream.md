# A stream that the network delayed fenced its successor

- **Showed as.** The older stream's row was committed after the newer one's had been acknowledged.
- **Found by.** A tester of the promises, a model.
- **Cause.** Streams were ordered by their arrival.
- **Fix.** `next_offset` commits and returns a fencing token, which a stream has in its path (`node/worker/producers`). It is stored in the row after
  the producer's ring of digests. Without a token no fix is possible: a delayed stream brings the same bytes, at the same time, as a new one that has
  just been opened.
- **Also checked.** Tokens outlast a restart.
- **Cost.** `next_offset` waits for a commit, and opening a stream reads one more row.
- **Tests.** `test_a_stream_that_arrives_after_its_successor_is_fenced`.
