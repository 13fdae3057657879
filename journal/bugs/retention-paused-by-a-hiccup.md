# One slow read stopped a retention for twenty times as long

- **Showed as.** After a worker had paused for 1.2 s, expired rows stayed in tables of 100 rows for 20 s.
- **Found by.** A tester of the promises.
- **Cause.** The pause after a pass was twenty times its reading, which included any wait for a peer or the store.
- **Fix.** The pause goes by the quicker of the last two passes.
- **Cost.** A large table is read twice in a row at the start of a generation. Two slow passes in a row still count as a costly table.
- **Tests.** `connectors/src/expiry.rs`: `one_slow_pass_does_not_lengthen_the_pause_but_two_in_a_row_do`.
