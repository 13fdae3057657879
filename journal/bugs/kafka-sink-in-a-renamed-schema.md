# A Kafka sink couldn't be created again after its schema's rename

- **Showed as.** `22023`, for the messages of a sink of another name.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Messages are signed with the name that the sink had at first, with its schema.
- **Fix.** The schema no longer counts, [if the writer is gone](kafka-sink-took-a-namesakes-topic.md).
- **Cost.** A namesake in another schema can take over the topic of a sink that is dropped, as one in the same schema could.
- **Tests.** `test_a_sink_can_be_created_again_after_its_schema_was_renamed`.
