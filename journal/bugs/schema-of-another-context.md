# A message was read by another schema with the same id

- **Showed as.** A message with id 7 and amount 500 was stored with the two swapped.
- **Found by.** A tester of the connectors, a model.
- **Cause.** Ids were looked up without a subject, and so in the registry's default context. A schema was also cached for good, though a
  registry that is set up anew reuses its ids.
- **Fix.** Keys and values are each looked up under their topic's subject, and references in their schema's context. An id in use is looked
  up again each second, and its messages are rejected once it has stood for two schemas.
- **Also checked.** Protobuf; subjects that are named after records; a registry that is down when an id is looked up again. All against a
  mock whose rules were read from Confluent's source, and no real registry.
- **Left open.** A message has only the id. So a reused one is read by the old schema until the next lookup, and by the new one after a
  recovery. A lookup for each batch would close the first gap, but would stop all tables whenever the registry is down.
- **Cost.** One request a second for each schema in use on each worker, kept to about a twentieth of the decoder's time.
- **Tests.** `test_a_message_is_read_by_the_schema_of_its_own_context`, `test_references_are_found_in_the_context_of_their_schema`,
  `test_an_id_that_the_registry_gives_to_another_schema_is_not_read_by_the_old`.
