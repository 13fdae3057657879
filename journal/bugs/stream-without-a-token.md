# A delayed stream without a token wrote after its producer was fenced

- **Showed as.** A producer asked for `next_offset`. An older stream of it, without a token, then arrived, fenced the successor, and wrote.
- **Found by.** A tester of the promises, a model.
- **Cause.** [Tokens](delayed-stream.md) ordered only the streams that had one.
- **Fix.** Once a producer has had a token, a stream without one is refused and fences nothing. The token was stored already, so that holds for earlier stores too.
- **Also checked.** Restarts, `TRUNCATE`, and a table that is replaced. An open stream without a token outlasts a rename that is undone, so it now looks for a token that was given out under its name meanwhile.
- **Cost.** A program that asked for `next_offset` and ignored the token must pass it on.
- **Tests.** `test_fencing_tokens.py`: `test_a_producer_that_has_had_a_token_writes_nothing_without_one`, and the two after it.
