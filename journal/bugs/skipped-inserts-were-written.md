# Inserts that a pipeline called skipped were written

- **Showed as.** The first of three inserts got `40003`, and the driver said that the others were not run. All three were committed, so a client that sent those two again had them twice.
- **Found by.** A tester of clients and connectors.
- **Cause.** Consecutive inserts are one write, whose error is given to the first. That is right only for an error that says that nothing has happened.
- **Fix.** The protocol has one error for a request, so a `40003` for several inserts ends the connection. That leaves all unanswered statements in doubt, as they are.
- **Also checked.** The answers before it still arrive. A single insert, and a block's `COMMIT`, keep their connection.
- **Cost.** Such a client must connect again.
- **Tests.** `test_no_insert_of_a_pipeline_is_called_skipped_if_it_may_have_been_written`.
