# `view_cpu_limit` is hardly enforced for rows that SQL writes

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** Under repeated `INSERT`, `COPY` or `UPDATE`, a view with a limit of 0.02 cores took 0.4 to 1.1 cores, and seldom trailed. Over Arrow Flight, with a `FLUSH` after each batch, it trailed after 0.8 s of processor time. That was meant as the test's control, but a later run took 3 s where 1.4 are allowed, so it is marked too.
- **Likely cause,** from reading. `control/src/load/owners.rs` makes views trail only in a data epoch, and by what they took in that one. Statements mostly run in other epochs.
- **Open.** No fix has been tried. A proposal: add up each view's time since the last data epoch.
- **Tests.** `test_an_owners_limit_holds_however_the_rows_arrive`, expected to fail.
