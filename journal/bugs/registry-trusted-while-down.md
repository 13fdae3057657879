# A reused id was misread while the registry was down or slow

- **Showed as.** Swapped values, for good.
- **Found by.** The developer of [a related fix](registry-reused-an-id.md), a model.
- **Cause.** A check that failed counted as passed, and a slow one was followed by a pause without checks. We had called that undecidable, but the table can wait.
- **Fix.** It waits, `down` and readable, as it always did for a new schema or after a recovery. The pauses are gone.
- **Cost.** A registry's outage holds up all its tables. A consumer writes at most five batches for each answer.
- **Tests.** `test_a_message_waits_while_the_registry_cannot_be_asked_about_its_id`, which replaces one that expected the table to go on; `test_a_slow_registry_is_asked_about_every_batch`.
