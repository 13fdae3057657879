# A sink in another cluster deleted the rows of a live sink's topic

- **Showed as.** The same `CREATE SINK` in a second cluster, or in a restored backup, sent tombstones for the original's rows, and stopped the original. So did a new sink that had the former name of a live one.
- **Found by.** An independent tester, a model.
- **Cause.** A topic belonged to any sink with the name in its first message. And a running sink overwrote every older sink's messages, so a topic that was empty at `CREATE SINK` had no protection at all.
- **Fix.** [Ownership by ids](../sink-ownership.md), checked at `CREATE SINK` and in each round. Any other topic takes `take_over`.
- **Cost.** A restored or moved cluster needs the option once for each sink, and then sends all rows again.
- **Tests.** `tests/connectors/test_sink_ownership.py`, `test_a_sink_does_not_take_the_topic_of_a_live_one_that_has_had_its_name`.
