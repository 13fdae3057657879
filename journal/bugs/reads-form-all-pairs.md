# `SELECT` and `VERIFY` form all pairs for as-of, band and `OR` joins

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** An `ASOF JOIN` of 200,000 rows with 3,400 is a view in 0.2 s. As a query it filled 1 GiB of spill files and got `53200`. So did `VERIFY` of 2 million rows against 41.
- **Likely cause,** from reading. The rewrites that avoid the pairs are applied only to views, and `sql/src/read/lower.rs` has no range join.
- **Open.** No fix has been tried. A proposal: give reads those rewrites, or a range join.
- **Tests.** `test_an_as_of_join_can_be_read_and_verified`, expected to fail.
