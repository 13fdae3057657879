# The token of a replaced table fenced the newer producer

- **Showed as.** After a schema swap, the older producer's late stream was applied, and the newer one got `ABORTED`.
- **Found by.** A tester of clients and files, a model.
- **Cause.** Each table counted its tokens from 1, and took any that was no lower than its latest.
- **Fix.** Tokens are drawn from the epoch, and only the latest passes. A table that has given out none keeps the newest that it has been shown.
- **Also checked.** Restarts.
- **Cost.** A producer must ask for a new token if another has been given one for the table that now has the name.
- **Tests.** `test_a_token_of_a_table_that_has_been_replaced_fences_nothing`, `test_tokens_keep_their_order_on_a_table_that_has_given_out_none`.
