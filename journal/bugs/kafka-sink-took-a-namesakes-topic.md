# A Kafka sink took the topic of a live namesake in another schema

- **Showed as.** `staging.s` deleted all keys of `prod.s`.
- **Found by.** A tester of the connectors' fixes, a model.
- **Cause.** [An earlier fix](kafka-sink-in-a-renamed-schema.md) compared names without their schemas.
- **Fix.** Another schema counts only if the writer is known to be gone: the message has this cluster's tag, in a header of its own, and the catalog has no sink of that name.
- **Cost.** 26 bytes a message, before compression. If the topic's first message is from an earlier release or from before a restore, the sink needs the name in it, with its schema.
- **Tests.** `test_a_sink_does_not_take_the_topic_of_its_namesake_in_another_schema`, `test_a_sink_does_not_take_the_topic_of_its_namesake_in_another_schema_of_another_cluster`.
