# `IF NOT EXISTS` didn't wait in a block with another change

- **Showed as.** `COMMIT` returned, and the view gave `55000`.
- **Found by.** A tester of the promises, a model.
- **Cause.** The block held a plain command.
- **Fix.** The statement waits for the view or index that has the name (`gateway/session/held/views`).
- **Tests.** `test_if_not_exists_waits_for_an_unfinished_view_in_a_block_with_another_definition`.
