# A `LIMIT` doesn't end an endless recursion that is joined

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** `SELECT n FROM r JOIN docks ON id = n LIMIT 2`, where `r` counts for ever, runs until it is cancelled. So does `EXISTS` over `r`. PostgreSQL answers at once.
- **Likely cause,** from reading. The join buffers its output until it has a whole batch, and `EXISTS` reads all rows.
- **Open.** No fix has been tried. A proposal: have the join pass on what it has whenever its input waits.
- **Tests.** `test_a_limit_ends_an_endless_recursion_that_is_joined`, expected to fail.
