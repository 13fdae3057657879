# One spare whose read hung ended all mending of spares

- **Showed as.** Neither it nor any later loss was mended, and nothing was logged.
- **Found by.** A tester of the core, a model.
- **Cause.** The scrub's reads had no deadline.
- **Fix.** A copy that takes over 10 s to read is replaced by its twin.
- **Cost.** A very slow read costs a needless write.
- **Tests.** `test_a_spare_that_hangs_is_made_again`.
