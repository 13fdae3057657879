# `GRANT UPDATE` didn't reach an open stream

- **Showed as.** `INVALID_ARGUMENT` for an existing key, 6 s after the grant.
- **Found by.** A tester of clients and files, a model.
- **Cause.** Whether a stream may replace rows was decided as it was opened.
- **Fix.** The producer's home decides it for each batch of a stream that couldn't then.
- **Tests.** `test_a_grant_of_update_reaches_an_open_stream`.
