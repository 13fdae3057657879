# A connection that PostgreSQL ended was reported as a wrong option

- **Found by** `seamline chaos --sources`, seed 4101.
- **Showed as.** `CREATE TABLE` got `22023`, "terminating connection due to administrator command". The same statement then succeeded.
- **Cause.** Every failure to look the table up became `22023`.
- **Fix.** A connection that is ended or lost gives `08006`. [A later fix](connection-cut-while-it-opened.md) covers one that is still opening, and `CREATE SINK`.
- **Tests.** `test_a_lookup_that_the_server_breaks_off_is_not_blamed_on_the_options`.
