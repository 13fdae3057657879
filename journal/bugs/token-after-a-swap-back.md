# After tables were swapped back, the older Flight token won

- **Showed as.** The older producer's batch was applied, and the newer one got `ABORTED`.
- **Found by.** A tester of clients, a model.
- **Cause.** Tokens were kept by table, but producers know tables by name.
- **Fix.** The latest is kept for the name too, and a table adopts it. A rename ends the streams that have a token, even if it is undone.
- **Cost.** One more row is read as a stream opens. It is never deleted: there is one for each name and producer that has had a token.
- **Tests.** The last three of `test_fencing_tokens.py`.
