# A Kafka sink's tombstone deleted a live row whose key was spelt otherwise

- **Showed as.** Readers lost rows if a sink was created again with another key after a large `DELETE`; and if two rows had the keys `1.0` and `1.00`,
  and one went.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The predecessor's keys were sampled from the last 100 messages, which were all tombstones. Repeated keys were found by their bytes.
- **Fix.** The sample goes back until it has keys. Keys are checked for repeats as SQL compares them.
- **Also checked.** `0` and `-0`; a key with an index.
- **Cost.** With a `numeric`, a float or an `interval` in the key, each round reads the keys once more.
- **Tests.** `test_a_successor_with_another_key_is_refused_though_the_last_messages_are_tombstones`,
  `test_a_sink_is_down_while_two_rows_spell_one_key_differently`.
